"""Retained inputs: the terms under which an escrow keeps released cells, and their descriptors."""

import re

from msgspec import Struct

from consentry.ir.plan import Column, Fragment
from consentry.model.encoding import compute_digest
from consentry.model.sql import quote_identifier

ROW_INDEX_COLUMN = "file_row_number"  # DuckDB's name for the index of a row in its Parquet file
# Of a sparser selection, sending the rows costs less than decoding the cells around them.
ROWS_PER_SELECTED_ROW_MAX = 64

_COUNT_PREFIX = "SELECT count(*) "
_PARAMETER = re.compile(r"\$(?!_owner\b)")
_LIMIT = re.compile(r"\bLIMIT\b")
# Arrow can filter and reorder these without carrying values of other rows in shared buffers.
_CELL_TYPE = re.compile(
    r"BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d, ]+\)|VARCHAR|UUID"
    r"|DATE|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?"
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

    term_id: str
    contract_id: str  # Under which the cells were sent
    part_id: str
    rows: bytes  # A compressed bitmap
    expires_at: float
    nonce: bytes
    columns: tuple[str, ...]
    is_complete: bool = False  # `rows` has every row
    # Empty for the part's own rows. Otherwise the rows are its partial aggregates, and this is the
    # result of `find_derivation`, followed by a digest of the filter on that part.
    derivation: str = ""
    # The columns with the types in which they were sent. A set without them is never used: it is
    # from release 0.4.0, whose scans could lose rows.
    typed_columns: tuple[Column, ...] = ()

    def has_column(self, column: Column) -> bool:
        return column.name in self.columns and column in self.typed_columns


class StoredCellSet(Struct, frozen=True, array_like=True):
    cells: CellSet
    # By column: the offset in the object's file, and the size of each chunk's ciphertext
    extents: dict[str, tuple[int, tuple[int, ...]]]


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


def find_derivation(fragment: Fragment) -> str | None:
    """Return how the `CellSet.derivation` of its cells starts, or None if it retains nothing."""
    if not fragment.count_sql.startswith(_COUNT_PREFIX) or not all(
        _CELL_TYPE.fullmatch(column.type) for column in fragment.columns
    ):
        return None
    if not (fragment.aggregates or fragment.group_by):
        is_limited = _LIMIT.search(fragment.deduplicated_sql or "")
        return None if is_limited or _find_selection(fragment) is None else ""
    source = fragment.count_sql.removeprefix(_COUNT_PREFIX)
    before, is_found, after = fragment.sql.rpartition(source)
    if not is_found or has_parameter(before + after):
        return None
    return compute_digest((before, after, fragment.columns))[:32]


def has_derivation(cells: CellSet, derivation: str) -> bool:
    """`derivation` is from `find_derivation`."""
    return cells.derivation.startswith(derivation) if derivation else not cells.derivation


def has_parameter(sql: str) -> bool:
    """Return True if the value of `sql` may depend on a contract's parameters."""
    return _PARAMETER.search(sql) is not None


def format_remaining_sql(fragment: Fragment) -> str:
    """Return a query over the selected cells `source`, for the rows of a fresh release."""
    selection = _find_selection(fragment)
    if selection is None or "$_owner" in fragment.sql.replace(selection, ""):
        return "FROM source"
    return fragment.sql.replace(selection, "FROM source")


def _find_selection(fragment: Fragment) -> str | None:
    """Return the statement in `fragment.sql` that filters the table, if it only selects columns."""
    names = [column.name for column in fragment.columns]
    if not names or sorted(names) != sorted(fragment.source_columns):
        return None
    items = ", ".join(f"(?:{re.escape(n)}|{re.escape(quote_identifier(n))})" for n in names)
    source = re.escape(fragment.count_sql.removeprefix(_COUNT_PREFIX))
    matches = re.findall(rf"SELECT {items} {source}(?=\)|\Z)", fragment.sql)
    return str(matches[0]) if len(matches) == 1 else None
