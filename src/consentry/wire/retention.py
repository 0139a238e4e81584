"""Retained inputs: the terms under which an escrow keeps released cells, and their descriptors."""

import re

from msgspec import Struct

from consentry.ir.plan import Column
from consentry.ir.scans import Distinct, ScanSpec
from consentry.model.encoding import compute_digest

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


def find_derivation(spec: ScanSpec) -> str | None:
    """Return how the `CellSet.derivation` of its cells starts, or None if it retains nothing."""
    if not isinstance(spec.reduction, Distinct | None) or not all(
        _CELL_TYPE.fullmatch(column.type) for column in spec.columns
    ):
        return None
    if not spec.is_aggregated:
        return None if any(output.expression for output in spec.outputs) else ""
    unfiltered = ScanSpec(spec.table, spec.outputs, (), tuple(spec.inferred_terms), spec.key_match)
    return None if unfiltered.has_run_inputs else compute_digest(unfiltered)[:32]


def has_derivation(cells: CellSet, derivation: str) -> bool:
    """`derivation` is from `find_derivation`."""
    return cells.derivation.startswith(derivation) if derivation else not cells.derivation
