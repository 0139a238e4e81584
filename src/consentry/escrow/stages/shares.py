"""Loads a node's share of a fragment whose cells the escrow retains, and divides it into buckets.

A share is the parts that are assigned to this node. Every run assigns a part to the same node, so
its cells are on that node's disk, and the owner neither reads nor hashes them again.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence

from consentry.consent.messages import InputRequest, ReleaseRequest
from consentry.consent.resources import Resources
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.cell_pulls import CellPuller
from consentry.escrow.fetch.encrypted_requests import encrypt_request
from consentry.escrow.fetch.input_fetcher import pull_from_owner
from consentry.escrow.stages.layout import ExecutionLayout, Source
from consentry.escrow.stages.shuffle_blocks import ShuffleBlockParts
from consentry.escrow.store.retained_inputs import RetainedInputs
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import gather_or_cancel
from consentry.workers.interface import SpooledInput, StagedInput, StagedStream

# Hashes rows of a fragment, and returns them by bucket.
RowDivider = Callable[[StagedInput], Awaitable[dict[int, SpooledInput]]]


class ShareLoader:
    def __init__(
        self,
        resources: Resources,
        retained: RetainedInputs,
        execution: Execution,
        layout: ExecutionLayout,
    ) -> None:
        self._resources = resources
        self._retained = retained
        self._execution = execution
        self._layout = layout

    async def load_share(
        self, name: str, share_index: int, divide_rows: RowDivider
    ) -> ShuffleBlockParts:
        layout, workspace = self._layout, self._execution.workspace
        shares, blocks = layout.shares[name], defaultdict(list)
        own_buckets = itertools.cycle(range(share_index, layout.bucket_count, len(shares)))

        async def add_rows(owner: str, part: SpooledInput) -> None:
            if not layout.get_layout(
                name
            ).key_indexes:  # Any bucket will do, so the rows stay here.
                blocks[next(own_buckets), owner].append(part)
                return
            for bucket, rows in (await divide_rows(StagedInput(name, owner, part))).items():
                blocks[bucket, owner].append(rows)
            workspace.delete_parts([part])

        async def load_source(source: Source) -> None:
            parts = workspace.divide_part(await self._pull_source(source), layout.bucket_bytes)
            await gather_or_cancel(add_rows(source.owner, part) for part in parts)

        await gather_or_cancel(map(load_source, shares[share_index]))
        return blocks

    async def _pull_source(self, source: Source) -> SpooledInput:
        resources, execution = self._resources, self._execution
        nodes = resources.transport.rank_nodes(source.owner)
        nodes = sorted(nodes, key=lambda node: (node.index - source.node_index) % len(nodes))

        async def pull_inputs(inputs: Sequence[InputRequest], _: int | None) -> StagedStream:
            request = ReleaseRequest(encode(execution.held.permit_set), tuple(inputs))

            async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream:
                payload = await encrypt_request(resources.transport, node, request, stalled)
                stream = await execution.workspace.pull(node, payload, 1, True, stalled)
                if stream.estimates:
                    raise UnavailableError(f"{node} sent an estimate instead of a share")
                return stream

            return await pull_from_owner(resources, nodes, pull_from_node)

        request = InputRequest(source.fragment_name, source.part_range, is_repeatable=True)
        puller = CellPuller(resources, self._retained, execution, source.owner)
        return (await puller.pull_stream([request], None, pull_inputs)).parts[0]
