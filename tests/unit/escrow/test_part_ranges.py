import random

import pytest

from consentry.consent.messages import InputRequest
from consentry.escrow.fetch.part_ranges import check_estimates, divide_requests
from consentry.ir.scans import ScanSpec
from consentry.model.errors import UnavailableError
from consentry.owner.part_ranges import estimate_inputs
from consentry.workers.interface import InputEstimate, Scan, ScanEstimate

MIB = 1 << 20


def create_scan(row_counts, output_row_bytes, filter_row_bytes=8):
    estimate = ScanEstimate(tuple(row_counts), filter_row_bytes, output_row_bytes)
    return Scan(ScanSpec("t", (), ()), (), (), (), estimate=estimate)


def test_short_window_of_a_large_table_is_sent_at_once():
    assert estimate_inputs([create_scan([0] * 88 + [MIB] * 2, 4)], 5, 64 * MIB) is None


def test_part_ranges_share_the_candidate_parts_and_not_the_table():
    (estimate,) = estimate_inputs([create_scan([0] * 80 + [MIB] * 10, 30)], 5, 64 * MIB)
    assert estimate == InputEstimate(256 * MIB, (82, 84, 86, 88))


def test_lookup_is_part_ranged_for_its_scan_although_it_returns_nothing():
    (estimate,) = estimate_inputs([create_scan([MIB] * 90, 0)], 5, 64 * MIB)
    assert estimate == InputEstimate(1, (18, 36, 54, 72))


def test_large_output_of_a_single_node_is_announced():
    assert estimate_inputs([create_scan([MIB] * 8, 16)], 1, 64 * MIB) == [
        InputEstimate(128 * MIB, ())
    ]


def test_streams_cover_every_part_of_every_input_once():
    generator = random.Random(1)
    for _ in range(300):
        row_counts = [
            [generator.choice([0, 1, MIB, 4 * MIB]) for _ in range(generator.randrange(12))]
            for _ in range(generator.randint(1, 3))
        ]
        estimates = estimate_inputs([create_scan(item, 20) for item in row_counts], 5, -1)
        check_estimates(estimates, 5)
        inputs = [InputRequest(str(index)) for index in range(len(row_counts))]
        stream_count_max = generator.randint(1, 5)
        streams = divide_requests(inputs, estimates, stream_count_max)
        assert all(streams)
        assert len(streams) <= stream_count_max
        covered = [
            (int(item.fragment_name), part_index)
            for stream in streams
            for item in stream
            for part_index in range(12)[item.part_range.start : item.part_range.end]
        ]
        assert sorted(covered) == [(i, j) for i in range(len(inputs)) for j in range(12)]


@pytest.mark.parametrize(
    ("size_class", "starts"), [(1, (0,)), (1, (3, 3)), (1, (4, 2)), (1, (1, 2, 3)), (0, ())]
)
def test_invalid_estimate_is_refused(size_class, starts):
    with pytest.raises(UnavailableError, match="invalid estimate"):
        check_estimates([InputEstimate(size_class, starts)], 3)
