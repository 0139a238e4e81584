"""Retained inputs: the terms under which an escrow keeps released cells, and their descriptors."""

import re

from msgspec import Struct

from consentry.model.plan import Fragment
from consentry.model.sql import quote_identifier

ROW_INDEX_COLUMN = "file_row_number"  # DuckDB's name for the index of a row in its Parquet file

_COUNT_PREFIX = "SELECT count(*) "
# Arrow can filter and reorder these without carrying values of other rows in shared buffers.
_CELL_TYPE = re.compile(
    r"BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|FLOAT|DOUBLE|DECIMAL\([\d, ]+\)|VARCHAR|UUID|DATE"
    r"|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?"
)


class RetentionTerm(Struct, frozen=True):
    """What one entry of an owner's `retained_inputs` allows for one table of one contract."""

    term_id: str  # Digest of the entry, the table and both generations; equal across contracts
    table: str
    columns: tuple[str, ...]  # In lower case
    escrows: tuple[str, ...]
    retention_seconds: float
    policy_generation: int  # The last policy version that may be stricter than its predecessor
    scope_generation: int  # Of the scope `retention <table>`


class CellSet(Struct, frozen=True, array_like=True):
    """Released cells: some rows of one part, in each of `columns`.

    The key of a column derives from all other fields, so a forged descriptor opens nothing.
    """

    term_id: str  # Empty if the escrow may use the cells only in this attempt
    contract_id: str  # Under which the cells were sent
    part_id: str
    rows: bytes  # A compressed bitmap
    expires_at: float
    nonce: bytes
    columns: tuple[str, ...]


class StoredCellSet(Struct, frozen=True, array_like=True):
    cells: CellSet
    extents: dict[str, tuple[int, int]]  # By column: offset and size in the object's file


class RetainedInput(Struct, frozen=True):
    """What an escrow tells an owner about one object of its cells."""

    object_id: str
    contract_id: str
    terms: tuple[RetentionTerm, ...]  # All of one table
    part_ids: tuple[str, ...]
    expires_at: float

    @property
    def table(self) -> str | None:
        return self.terms[0].table if self.terms else None


def find_projection(fragment: Fragment) -> str | None:
    """Return the SELECT clause of `fragment.sql`, if each output row is cells of one table row."""
    names = [column.name for column in fragment.columns]
    if (
        fragment.is_grouped
        or fragment.unmeasured_sql is not None
        or not fragment.count_sql.startswith(_COUNT_PREFIX)
        or sorted(names) != sorted(fragment.source_columns)
        or not all(_CELL_TYPE.fullmatch(column.type) for column in fragment.columns)
    ):
        return None
    items = ", ".join(f"(?:{re.escape(n)}|{re.escape(quote_identifier(n))})" for n in names)
    source = re.escape(fragment.count_sql.removeprefix(_COUNT_PREFIX))
    # `format_filtered_sql` encloses the statement in parentheses, and adds nothing after it.
    match = re.search(rf"(SELECT {items} ){source}\)*\Z", fragment.sql)
    return match[1] if match and fragment.sql.count(match[1] + "FROM source") == 1 else None
