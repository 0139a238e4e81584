"""Remembers which escrow nodes could not reach which approver, so that later runs avoid them."""

import asyncio
from collections import Counter
from collections.abc import Iterable, Sequence

from consentry.model.identity import NodeId

_MEMORY_SECONDS = 30.0
_ESCROW_NODE_COUNT = 2  # Once this many nodes have failed, the cause is probably their network's


class UnreachablePeerCache:
    def __init__(self) -> None:
        self._times: dict[tuple[NodeId, str], float] = {}

    def record_failure(self, node: NodeId, approvers: Iterable[str]) -> None:
        now = asyncio.get_running_loop().time()
        self._times |= {(node, approver): now for approver in approvers}

    def rank_nodes(self, nodes: Sequence[NodeId], approvers: Sequence[str]) -> list[NodeId]:
        """Sort `nodes` stably: another node of the escrow, another escrow, the oldest failure."""
        oldest_time = asyncio.get_running_loop().time() - _MEMORY_SECONDS
        self._times = {link: time for link, time in self._times.items() if time > oldest_time}
        times = {
            node: time - oldest_time
            for (node, approver), time in sorted(self._times.items(), key=lambda item: item[1])
            if approver in approvers
        }
        failure_counts = Counter(node.member for node in times)
        node_counts = Counter(node.member for node in nodes)

        def is_cut_off(escrow: str) -> bool:
            return failure_counts[escrow] >= min(node_counts[escrow], _ESCROW_NODE_COUNT)

        return sorted(nodes, key=lambda node: (is_cut_off(node.member), times.get(node, 0.0)))
