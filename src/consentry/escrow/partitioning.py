"""Decides whether to partition a run, and into how many partitions."""

from collections.abc import Mapping, Sequence

from consentry.engine.interface import Engine
from consentry.escrow.attempts import Execution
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


async def check_input_size(
    engine: Engine,
    execution: Execution,
    fragment_bytes: Mapping[str, int],
    node_count: int,
    partition_bytes: int,
) -> None:
    """Raise `OversizedInputError` if the inputs exceed `partition_bytes` and can be split."""
    if sum(fragment_bytes.values()) <= partition_bytes:
        return
    measures_groups = not execution.conditions.allows_single_values
    computation = execution.entry.contract.computation
    plans = await engine.create_partition_plans(computation, measures_groups)
    if choice := choose_partitioning(plans, fragment_bytes, node_count, partition_bytes):
        plan, count = choice
        raise OversizedInputError(PartitionScheme(compute_digest(plan), measures_groups, count))
