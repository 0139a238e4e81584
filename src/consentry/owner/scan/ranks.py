"""Computes a stream's ranks at the scanners and on the link. See journal/order-of-service.md."""

import math
from collections.abc import Sequence

from consentry.owner.scan.tasks import OUTPUT_COST_FACTOR, ScanTask
from consentry.runtime.priority import Priority
from consentry.workers.interface import Scan

# A byte of output also costs time on the link and at the escrow.
_OUTPUT_RANK_FACTOR = 16
# Larger streams have equal sizes in every queue, so that `Priority.tie_breaker` orders them.
_RANKED_BYTES_MAX = 3 << 29
_RANKED_COST_MAX = (OUTPUT_COST_FACTOR + _OUTPUT_RANK_FACTOR) * _RANKED_BYTES_MAX
# Of the largest runs of one burst, the larger goes first: its computation will take longer.
_LEAD_SECONDS_PER_DOUBLING = 10.0


def _get_cost(task: ScanTask) -> float:
    return (task.cost + _OUTPUT_RANK_FACTOR * task.output_bytes) * task.scan.part_range_count


class StreamRanks:
    """Part ranges have similar sizes in any run, so the ranks are of the owner's whole input.

    The link ranks by the output's size, and the scanners by the work that remains.
    """

    def __init__(self, scan: Scan, tasks: Sequence[ScanTask], link_priority: Priority) -> None:
        self.scan_priority = Priority(scan.requester)
        self.output_bytes = sum(task.output_bytes * task.scan.part_range_count for task in tasks)
        self._estimated_bytes = self.output_bytes
        self._link_priority = link_priority
        self._remaining_cost = sum(map(_get_cost, tasks))
        # The escrow's size class and the contract's time are equal on all nodes of the owner.
        size_class = round(math.log2(max(self.output_bytes, 1)))
        tie_breaker = scan.created_at - _LEAD_SECONDS_PER_DOUBLING * size_class
        self.scan_priority.tie_breaker = link_priority.tie_breaker = tie_breaker
        self._update_sizes()

    def correct_output_bytes(self, task: ScanTask, excess_bytes: float) -> None:
        """Demote a stream that outgrows its estimate. `excess_bytes` may be negative."""
        self.output_bytes += excess_bytes * task.scan.part_range_count
        self._update_sizes()

    def finish_task(self, task: ScanTask) -> None:
        self._remaining_cost -= _get_cost(task)
        self._update_sizes()

    def _update_sizes(self) -> None:
        self._link_priority.size = min(self.output_bytes, _RANKED_BYTES_MAX)
        # The remaining tasks are probably underestimated too.
        excess_bytes = max(self.output_bytes - self._estimated_bytes, 0)
        cost = self._remaining_cost + (OUTPUT_COST_FACTOR + _OUTPUT_RANK_FACTOR) * excess_bytes
        self.scan_priority.size = min(cost, _RANKED_COST_MAX)
