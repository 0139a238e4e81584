from random import Random

import pytest

from consentry.escrow.partitioning import choose_partitioning
from consentry.escrow.slices import SizeSample, Slice, list_reduced_slices, shuffle_slices
from consentry.model.plan import Fragment, PartitionInput, PartitionPlan, Plan

GIB = 1 << 30


def create_plan(**distributions):
    inputs = tuple(PartitionInput(name, name, kind) for name, kind in distributions.items())
    return PartitionPlan(inputs, Plan((), (), ()), Plan((), (), ()), "1")


def create_slices(name, count, table_bytes):
    fragment = Fragment(name, None, name, "FROM source", (), ())
    return [Slice(fragment, "bank_01", index, count, table_bytes) for index in range(count)]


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


def test_size_is_estimated_once_every_fragment_is_sampled():
    large, small = create_slices("large", 64, 6400), create_slices("small", 1, 10)
    sample = SizeSample([*large, *small])

    sample.add_slice(small[0], 7)
    sample.add_slice(large[0], 10)
    assert sample.estimate_fragment_bytes() is None
    sample.add_slice(large[1], 30)
    assert sample.estimate_fragment_bytes() == {"large": 64 * 20, "small": 7}


@pytest.mark.parametrize("seed", range(5))
def test_shuffled_slices_start_with_every_fragment(seed):
    slices = create_slices("large", 32, GIB) + create_slices("small", 2, GIB)

    order = shuffle_slices(slices, Random(seed))

    assert {item.fragment.name for item in order[:2]} == {"large", "small"}
    assert sorted(order, key=slices.index) == slices


@pytest.mark.parametrize(("key_bytes", "count"), [(1000, 5), (5 << 20, 2), (12 << 20, 1)])
def test_more_keys_are_sent_in_fewer_streams(key_bytes, count):
    reduced = list_reduced_slices(create_slices("large", 16, GIB), key_bytes)
    assert reduced == create_slices("large", count, GIB)
