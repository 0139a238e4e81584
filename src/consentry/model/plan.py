"""The planner's input and output. A plan is independent of the owner list and parameter values."""

from typing import Literal

from msgspec import Struct

ColumnUse = Literal["join", "filter", "group", "aggregate", "output"]

STAGED_ROW_ID = "__consentry_row"  # A unique BIGINT column that the escrow adds to a fragment
RESULT_QUERY = "sql"  # Name of the query that comes from the contract's `sql` field


class Column(Struct, frozen=True):
    name: str
    type: str  # DuckDB type name


class Parameter(Struct, frozen=True):
    """A bound value. `value` is JSON; DuckDB casts it to `type`."""

    name: str
    type: str
    value: str


class TableSchema(Struct, frozen=True, omit_defaults=True):
    """A table as SQL names it. `owner` is None for `alliance.<table>`."""

    owner: str | None
    table: str
    columns: tuple[Column, ...]
    subject: str | None = None  # Column whose distinct values define a group's size


class PlanRequest(Struct, frozen=True, omit_defaults=True):
    """Everything that determines a plan. It is also the memoization key."""

    queries: tuple[tuple[str, str], ...]  # (name, SELECT statement)
    tables: tuple[TableSchema, ...]  # Exactly the tables that `queries` reference
    parameter_types: tuple[tuple[str, str], ...] = ()  # (name, DuckDB type)
    saved_steps: tuple[str, ...] = ()  # CTE names


class Fragment(Struct, frozen=True, omit_defaults=True):
    """What leaves an owner. `owner` is None if every owner releases this fragment."""

    name: str  # Relation name in the escrow: the union over owners, plus `_owner` if owner is None
    owner: str | None
    table: str
    sql: str  # SELECT over the relation `source`; may use contract parameters and `$_owner`
    columns: tuple[Column, ...]  # Output of `sql`
    source_columns: tuple[str, ...]  # Table columns whose values or aggregates leave the owner
    count_sql: str = ""  # Counts the rows of `source` that pass the row filter
    row_filter: str | None = None  # Readable form of the WHERE clause of `sql`
    # Readable partial aggregates. If present, `sql` may run on any split of the table's rows.
    aggregates: tuple[str, ...] = ()
    group_by: tuple[str, ...] = ()


class Step(Struct, frozen=True):
    """A CTE that the escrow materializes and saves. Later steps and queries read it by `name`."""

    name: str
    label: str  # The CTE name in the contract
    sql: str
    columns: tuple[Column, ...]
    tables: tuple[tuple[str | None, str], ...]  # (owner, table) pairs behind the step
    descriptor: bytes  # Normalized subplan; opaque outside the planner


class ReusedStep(Struct, frozen=True):
    """A relation derived from a saved intermediate, restricted to the plan's own flows."""

    name: str
    candidate_index: int  # Index into `ReuseRequest.candidates`
    sql: str  # SELECT over the relation `intermediate`; may use contract parameters


class Query(Struct, frozen=True, omit_defaults=True):
    """A statement over fragments, reused steps and steps."""

    name: str
    sql: str
    columns: tuple[Column, ...]
    # Returns the smallest group size behind any output row, or NULL if there is no output row.
    # None means that output rows are not provably aggregates, so each counts as a group of 1.
    group_size_sql: str | None = None


class ColumnUsage(Struct, frozen=True):
    owner: str | None
    table: str
    column: str
    uses: tuple[ColumnUse, ...]


class Plan(Struct, frozen=True, omit_defaults=True):
    fragments: tuple[Fragment, ...]
    queries: tuple[Query, ...]
    column_usage: tuple[ColumnUsage, ...]
    steps: tuple[Step, ...] = ()
    reused_steps: tuple[ReusedStep, ...] = ()  # Empty in a contract's plan

    def get_fragments(self, owner: str) -> list[Fragment]:
        """Return the fragments of `owner`, which must be one of the contract's owners."""
        return [fragment for fragment in self.fragments if fragment.owner in (None, owner)]


class ReuseCandidate(Struct, frozen=True):
    """A saved step whose owners, snapshots and reuse terms the escrow has already checked."""

    step: Step
    parameters: tuple[Parameter, ...]


class ReuseRequest(Struct, frozen=True):
    """Asks for a plan that reads saved steps and a subset of the contract's own fragments."""

    request: PlanRequest
    parameters: tuple[Parameter, ...]
    candidates: tuple[ReuseCandidate, ...]
