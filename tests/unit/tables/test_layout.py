from consentry.contracts.table_rules import PART_ROWS_TARGET
from consentry.tables.layout import find_merge_start
from consentry.tables.records import Part
from consentry.wire.storage import Blob


def create_part(row_count, index=0):
    return Part(Blob(str(index), row_count, ""), row_count)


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
