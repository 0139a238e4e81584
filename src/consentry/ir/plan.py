"""The planner's input and output. A plan is independent of the owner list and parameter values.

No contract stores a plan: each party derives it. `model.flows` has what officers approve.
"""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from consentry.ir.columns import Column as Column
from consentry.ir.scans import Distinct, KeyMatch, KeySet, Limit, ScanSpec
from consentry.ir.tokens import TokenLayout

ColumnUse = Literal["join", "filter", "group", "aggregate", "output"]

STAGED_ROW_ID = "__consentry_row"  # A unique BIGINT column that the escrow adds to a fragment
MIN_GROUP_SIZE_PARAMETER = "_min_group_size"  # The escrow binds it to the strictest condition
ATTACHED_SCHEMA = "attached"  # Stands for the owner of the table `attached.<name>`
RESULT_QUERY = "sql"  # Name of the query that comes from the contract's `sql` field
JOIN_KEY_COUNT_MAX = 1_000_000  # With more keys, none is sent and owners release the whole fragment

# Among the conversions of a float parameter: it makes the SQL round an integer, or print a float.
FLOAT_DEPENDENCE = "FLOAT_DEPENDENCE"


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


class GroupGuard(Struct, frozen=True, omit_defaults=True):
    """Makes the plan measure groups as an owner's `min_group_size` requires."""

    tables: tuple[tuple[str | None, str], ...]  # (owner, table) pairs that have such a limit
    # Owners that request or receive the result. Their rows do not count for another owner.
    uncounted_members: tuple[str, ...] = ()
    omits_small_groups: bool = False


class PlanRequest(Struct, frozen=True, omit_defaults=True):
    """Everything that determines a plan. It is also the memoization key."""

    queries: tuple[tuple[str, str], ...]  # (name, SELECT statement)
    tables: tuple[TableSchema, ...]  # Exactly the tables that `queries` reference
    parameter_types: tuple[tuple[str, str], ...] = ()  # (name, DuckDB type)
    saved_steps: tuple[str, ...] = ()  # CTE names
    shared_join_keys: tuple[str, ...] = ()  # `[owner.]table.column`
    group_guard: GroupGuard | None = None
    tokenized_columns: tuple[str, ...] = ()  # `table.column`, in lower case


class FormRequest(Struct, frozen=True):
    """Asks whether a computation is in a safe form under one member's limits."""

    request: PlanRequest
    parameters: tuple[Parameter, ...]
    tables: tuple[tuple[str | None, str], ...]  # (owner, table) pairs that the owner limits
    interested_owners: tuple[str, ...]  # The other owners that request or receive the result
    join_columns: tuple[tuple[str, str], ...] = ()  # (table, column) pairs that list the use `join`
    aggregate_only_columns: tuple[tuple[str, str], ...] = ()  # Pairs that allow only that use
    secret_subjects: tuple[tuple[str, str], ...] = ()  # Subjects that allow at most that use
    has_min_group_size: bool = True  # If false, only an `aggregate` limit applies


class Fragment(Struct, frozen=True, omit_defaults=True):
    """What leaves an owner. `owner` is None if every owner releases this fragment."""

    name: str  # Relation name in the escrow: the union over owners, plus `_owner` if owner is None
    owner: str | None
    spec: ScanSpec
    # It keeps the result, but not the sizes of its groups. So it becomes part of `spec` only if no
    # condition has a minimum group size: see `apply_reduction`.
    reduction: Distinct | Limit | None = None

    @property
    def table(self) -> str:
        return self.spec.table

    @property
    def columns(self) -> tuple[Column, ...]:
        return self.spec.columns

    @property
    def source_columns(self) -> tuple[str, ...]:
        return self.spec.source_columns

    @property
    def row_filter(self) -> str | None:
        return self.spec.row_filter

    @property
    def aggregates(self) -> tuple[str, ...]:
        """The partial aggregates, as officers read them."""
        return tuple(output.text for output in self.spec.outputs if output.is_aggregate)

    @property
    def group_by(self) -> tuple[str, ...]:
        return tuple(output.text for output in self.spec.grouping_keys)

    def apply_reduction(self) -> "Fragment":
        if self.reduction is None:
            return self
        return replace(self, spec=replace(self.spec, reduction=self.reduction))


class SqlTraits(Struct, frozen=True, omit_defaults=True):
    """What a worker must know of a statement, to choose DuckDB's settings."""

    has_positional_join: bool = False
    # Only in generated SQL is a recursion's working table the right input of its join.
    has_generated_recursion: bool = False
    # The statement needs `top_n_window_elimination`, and that rewrite cannot change its values.
    has_exact_top_n: bool = False
    # Each of the others avoids a defect of DuckDB: see `workers.database.submit_query`.
    has_collation: bool = False
    has_system_date_call: bool = False
    may_have_range_semi_join: bool = False


NO_TRAITS = SqlTraits()


class Step(Struct, frozen=True, omit_defaults=True):
    """A CTE that the escrow materializes and saves. Later steps and queries read it by `name`."""

    name: str
    label: str  # The CTE name in the contract
    sql: str
    columns: tuple[Column, ...]
    tables: tuple[tuple[str | None, str], ...]  # (owner, table) pairs behind the step
    descriptor: bytes  # Normalized subplan; opaque outside the planner
    traits: SqlTraits = NO_TRAITS


class ReusedStep(Struct, frozen=True):
    """A relation derived from a saved step, restricted to the plan's own flows."""

    name: str
    candidate_index: int  # Index into `ReuseRequest.candidates`
    sql: str  # SELECT over the relation `saved_step`; may use contract parameters


# DuckDB's first rewrite evaluates a correlated subquery for rows that no outer row selects. The
# second evaluates an unused aggregate, on the NULLs that replace its unreleased columns.
EAGER_REWRITES = "deliminator,grouping_sets"


class Query(Struct, frozen=True, omit_defaults=True):
    """A statement over fragments, reused steps and steps."""

    name: str
    sql: str
    columns: tuple[Column, ...]
    # See `planner.privacy.group_checks`. Without it, the query meets no `min_group_size`.
    group_check_sql: str | None = None
    # `sql` is the author's text, with a correlated subquery or grouping sets: see `EAGER_REWRITES`.
    has_eager_rewrite: bool = False
    # DuckDB needs distinct counts to order such joins, so the job copies its inputs into tables.
    has_join_cycle: bool = False
    traits: SqlTraits = NO_TRAITS


class ColumnUsage(Struct, frozen=True):
    owner: str | None
    table: str
    column: str
    uses: tuple[ColumnUse, ...]


class KeyFlow(Struct, frozen=True, omit_defaults=True):
    """Join keys that the escrow sends to the owners of `target_fragment`, to narrow that fragment.

    The result is the same if owners release the whole fragment. Keys that derive from several
    columns have one flow for each, and these differ only in their source.
    """

    source_fragment: str
    source_column: Column  # Its distinct non-NULL values, from all its owners, are the keys
    target_fragment: str
    target_column: str  # A column's name, or a readable expression
    keys_sql: str  # At the escrow: SELECT over staged fragments, with the one column `key`
    key_match: KeyMatch  # Narrows the target
    source_key: Column | None = None  # If the keys are values of an expression: its text and type
    # `keys_sql` reads the target too. The escrow then asks for the first hop, and for the rows of
    # each hop's new keys, until there is none. No row is in two answers.
    is_traced: bool = False
    other_inputs: tuple[str, ...] = ()  # The fragments that `keys_sql` reads besides the source
    traits: SqlTraits = NO_TRAITS  # Of `keys_sql`


class KeyCheck(Struct, frozen=True):
    """Shows that no owner's source rows reference a target row that another owner would omit."""

    proof: Fragment  # The target's keys
    sql: str  # At the escrow: SELECT over the source and `proof`. A row is a counterexample


class LocalJoin(Struct, frozen=True):
    """Lets an owner omit the target's rows that none of its own rows of the source reference.

    A fragment is the target of at most one, and a target is never a source.
    """

    source_fragment: str
    source_key: str  # A column's name, or a readable expression
    target_fragment: str
    target_key: str
    key_set: KeySet  # Reduces the source's scan to the keys
    key_match: KeyMatch  # Narrows the target
    check: KeyCheck | None  # None if the query joins only rows of the same owner


class SegmentFilter(Struct, frozen=True):
    """A row of the target matters only if its value is a key. No key leaves the escrow."""

    source_fragment: str
    target_fragment: str
    target_column: str
    keys_sql: str  # At the escrow: SELECT over the source, with one column of the same type


class KeySuggestion(Struct, frozen=True):
    """Entries of `share_join_keys` that would probably narrow a fragment a lot."""

    key_names: tuple[str, ...]
    target_fragment: str
    target_column: str


class Plan(Struct, frozen=True, omit_defaults=True):
    fragments: tuple[Fragment, ...]
    queries: tuple[Query, ...]
    column_usage: tuple[ColumnUsage, ...]
    steps: tuple[Step, ...] = ()
    reused_steps: tuple[ReusedStep, ...] = ()  # Only in the result of a `ReuseRequest`
    key_flows: tuple[KeyFlow, ...] = ()  # Each after those whose targets its keys come from
    local_joins: tuple[LocalJoin, ...] = ()
    key_suggestions: tuple[KeySuggestion, ...] = ()
    segment_filters: tuple[SegmentFilter, ...] = ()
    # In lower case. The plan holds only for values that pass `Engine.check_parameter_values`.
    checked_parameters: tuple[str, ...] = ()
    tokens: TokenLayout | None = None

    @property
    def proofs(self) -> list[Fragment]:
        return [join.check.proof for join in self.local_joins if join.check is not None]

    def get_fragment(self, name: str) -> Fragment:
        return next(fragment for fragment in self.fragments if fragment.name == name)

    def get_fragments(self, owner: str) -> list[Fragment]:
        """Return the fragments of `owner`, which must be one of the contract's owners."""
        return [fragment for fragment in self.fragments if fragment.owner in (None, owner)]

    def apply_reductions(self) -> "Plan":
        """Return the plan that owners release from if no condition has a minimum group size."""
        return replace(self, fragments=tuple(item.apply_reduction() for item in self.fragments))


class ContainedPlan(Struct, frozen=True):
    """A plan that this member derived from a contract, and found to be within its flows."""

    plan: Plan
    plan_id: str  # Digest of `plan`, which each permit of an execution names


class ReuseCandidate(Struct, frozen=True):
    """A saved step whose owners, snapshots and reuse terms the escrow has already checked."""

    step: Step
    parameters: tuple[Parameter, ...]
    has_same_owner_order: bool = True  # That order is the row order of `alliance.<table>`


class ReuseRequest(Struct, frozen=True):
    """Asks for a plan that reads saved steps and a subset of the base plan's fragments."""

    request: PlanRequest
    parameters: tuple[Parameter, ...]
    candidates: tuple[ReuseCandidate, ...]
