import pytest

from consentry.escrow.stages.layout import choose_bucket_count

MIB = 1 << 20


@pytest.mark.parametrize(
    ("node_count", "is_retained", "expected_counts"),
    [
        (5, False, {40, 80, 160}),
        (5, True, {40, 160}),
        (3, False, {24, 48, 96}),
        (3, True, {24, 96}),
        (1, True, {8, 32, 128}),
    ],
)
def test_runs_with_retention_share_fewer_bucket_counts(node_count, is_retained, expected_counts):
    sizes = range(512 * MIB, 32_768 * MIB, 64 * MIB)
    counts = {choose_bucket_count(size, node_count, 8, 64 * MIB, is_retained) for size in sizes}
    assert counts == expected_counts
