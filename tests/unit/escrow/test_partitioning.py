import pytest

from consentry.escrow.partitioning import choose_partitioning
from consentry.model.plan import PartitionInput, PartitionPlan, Plan

GIB = 1 << 30


def create_plan(**distributions):
    inputs = tuple(PartitionInput(name, name, kind) for name, kind in distributions.items())
    return PartitionPlan(inputs, Plan((), (), ()), Plan((), (), ()), "1")


HASHED = create_plan(large="hash", small="hash")
BROADCAST = create_plan(large="split", small="broadcast")


@pytest.mark.parametrize(
    ("plans", "small_bytes", "node_count", "expected"),
    [
        pytest.param([HASHED], 0, 5, (HASHED, 10), id="multiple_of_the_node_count"),
        pytest.param([HASHED], 0, 1, (HASHED, 6), id="one_node_in_turn"),
        pytest.param([BROADCAST], GIB, 5, (BROADCAST, 10), id="broadcast_fits"),
        pytest.param([BROADCAST], 8 * GIB, 5, (BROADCAST, 5), id="broadcast_dominates"),
        pytest.param([BROADCAST, HASHED], 8 * GIB, 5, (HASHED, 10), id="hash_beats_broadcast"),
        pytest.param([BROADCAST], 100 * GIB, 5, None, id="no_gain"),
        pytest.param([], GIB, 5, None, id="no_plan"),
    ],
)
def test_choose_partitioning(plans, small_bytes, node_count, expected):
    fragment_bytes = {"large": 24 * GIB, "small": small_bytes}
    assert choose_partitioning(plans, fragment_bytes, node_count, 4 * GIB) == expected
