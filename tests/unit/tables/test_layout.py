from hypothesis import given, settings
from hypothesis import strategies as st

from consentry.model.storage import Blob
from consentry.model.tables import PART_ROWS_TARGET
from consentry.tables.layout import find_merge_start, select_slice
from consentry.tables.records import Part


def create_part(row_count, index=0):
    return Part(Blob(str(index), row_count, ""), row_count)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, PART_ROWS_TARGET), max_size=30), st.integers(1, 12))
def test_slices_cover_the_parts_in_order(row_counts, slice_count):
    parts = [create_part(row_count, index) for index, row_count in enumerate(row_counts)]
    slices = [select_slice(parts, index, slice_count) for index in range(slice_count)]
    assert [part for selected in slices for part in selected] == parts


def test_slices_are_balanced_by_rows():
    parts = [create_part(row_count) for row_count in (100, 25, 25, 25, 25)]
    assert [len(select_slice(parts, index, 2)) for index in range(2)] == [1, 4]


def test_many_appends_leave_few_parts_and_rewrite_little():
    parts = []
    rewritten_row_count = 0
    for _ in range(20_000):
        parts.append(create_part(100))
        if (start := find_merge_start(parts)) is not None:
            parts[start:] = [create_part(sum(part.row_count for part in parts[start:]))]
            rewritten_row_count += parts[-1].row_count
        assert len(parts) <= 20
    assert max(part.row_count for part in parts) <= PART_ROWS_TARGET
    assert rewritten_row_count <= 8 * 20_000 * 100
