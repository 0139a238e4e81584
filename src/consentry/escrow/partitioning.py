"""Decides whether to partition a run, and into how many partitions."""

import asyncio
from collections.abc import Mapping, Sequence

from consentry.engine.interface import Engine, StagedPart
from consentry.escrow.attempts import Execution
from consentry.escrow.slices import SizeSample, Slice
from consentry.model.consent import PARTITION_COUNT_MAX, PartitionScheme
from consentry.model.encoding import compute_digest
from consentry.model.errors import UnavailableError
from consentry.model.plan import PartitionPlan, choose_partition_plan


class OversizedInputError(UnavailableError):
    """Ends an attempt whose inputs are better computed under `scheme`."""

    def __init__(self, scheme: PartitionScheme) -> None:
        super().__init__(f"the inputs need {scheme.count} partitions")
        self.scheme = scheme


def choose_partitioning(
    plans: Sequence[PartitionPlan],
    fragment_bytes: Mapping[str, int],
    node_count: int,
    partition_bytes: int,
) -> tuple[PartitionPlan, int] | None:
    """Return a plan and the least multiple of `node_count` at which a partition is small enough."""
    choices = [
        (plan.estimate_partition_bytes(fragment_bytes, count), plan, count)
        for count in range(node_count, PARTITION_COUNT_MAX + 1, node_count)
        if (plan := choose_partition_plan(plans, fragment_bytes, count))
    ]
    if not choices:
        return None
    # Each partition repeats the broadcast inputs. Once they dominate, more partitions gain little.
    limit_bytes = max(partition_bytes, 2 * choices[-1][0])
    return next((plan, count) for byte_count, plan, count in choices if byte_count <= limit_bytes)


class SizeMonitor:
    """Watches the slices of an unpartitioned attempt as they arrive."""

    def __init__(
        self,
        engine: Engine,
        execution: Execution,
        slices: Sequence[Slice],
        node_count: int,
        partition_bytes: int,
    ) -> None:
        self._engine = engine
        self._execution = execution
        self._sample = SizeSample(slices)
        self._node_count = node_count
        self._partition_bytes = partition_bytes
        self._planning_lock = asyncio.Lock()

    async def observe_slice(self, item: Slice, part: StagedPart) -> None:
        """Raise `OversizedInputError` once the inputs exceed `partition_bytes` and can be split."""
        self._sample.add_slice(item, part.byte_count)
        fragment_bytes = self._sample.estimate_fragment_bytes()
        if fragment_bytes is None or sum(fragment_bytes.values()) <= self._partition_bytes:
            return
        execution = self._execution
        measures_groups = not execution.conditions.allows_single_values
        async with self._planning_lock:  # Later calls find the plans memoized
            plans = await self._engine.create_partition_plans(
                execution.entry.contract.computation, measures_groups
            )
        choice = choose_partitioning(plans, fragment_bytes, self._node_count, self._partition_bytes)
        if choice is not None:
            plan, count = choice
            raise OversizedInputError(PartitionScheme(compute_digest(plan), measures_groups, count))
