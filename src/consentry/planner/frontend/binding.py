"""Binds a statement over the declared columns, and reports what DuckDB refuses."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass

from consentry.dialect.bound_plans import (
    CONJUNCT_PREFIX,
    READ_TABLE_PREFIX,
    convert_opaque_plan,
    convert_plan,
)
from consentry.dialect.database import (
    RESERVED_PREFIX,
    Json,
    SqlError,
    bind_query,
    declare_tables,
    describe_query,
)
from consentry.dialect.syntax import iter_nodes
from consentry.ir.expressions import UNKNOWN_TYPE_PREFIX, UnsupportedError
from consentry.ir.plan import Column, TableSchema
from consentry.ir.relations import (
    Opaque,
    Relation,
    get_readable_columns,
    list_relations,
    list_scans,
)
from consentry.model.errors import InvalidContractError
from consentry.planner.analysis.lineage import trace_roots
from consentry.planner.frontend.aliases import TableKey
from consentry.planner.frontend.parameters import TEXT_SAMPLES
from consentry.planner.frontend.statements import ALLIANCE_SCHEMA, Statement
from consentry.planner.frontend.validation import check_bound_plan, get_position
from consentry.planner.frontend.value_dependence import BindingForm

PLAN_DEPTH_MAX = 500  # Tracing the origins of columns takes time quadratic in the depth

_UNKNOWN_VALUE_MESSAGE = "parameters need to have a known value"
_LITERAL_REQUIRED_MESSAGE = (
    "DuckDB must know the value of a parameter to bind this; use a literal instead"
)
_EXCERPT_WIDTH = 60  # Characters on each side of an error's position


@dataclass(frozen=True)
class BoundStatement:
    root: Relation
    columns: tuple[Column, ...]
    tables: list[TableSchema]  # One per table reference
    conjunct_counts: list[int]  # How often the binder emitted each conjunct
    plan: Json
    plan_nodes: list[Json]
    form: BindingForm
    is_value_dependent: bool  # `root` is opaque only because `plan` may not be the one that runs
    folded_parameters: list[Json]  # The uses that the binder evaluated, so that `plan` lacks them

    @property
    def checked_parameters(self) -> set[str]:
        """The parameters whose values could invalidate `root`. See `check_bound_values`."""
        names = self.form.statement.parameters.argument_types
        return set() if isinstance(self.root, Opaque) else set(names)


@contextmanager
def report_sql_errors(name: str, sql: str) -> Iterator[None]:
    """Convert a `SqlError` about `sql` to an `InvalidContractError` that shows its position."""
    try:
        yield
    except SqlError as error:
        if error.position is None:
            raise InvalidContractError(f"{name}: {error}") from None
        encoded = sql.encode()
        lines = encoded[: error.position].decode(errors="ignore").split("\n")
        before = lines[-1][-_EXCERPT_WIDTH:].expandtabs()
        after = encoded[error.position :].decode(errors="ignore").split("\n")[0][:_EXCERPT_WIDTH]
        raise InvalidContractError(
            f"{name}, line {len(lines)}, column {len(lines[-1]) + 1}: {error}\n"
            f"{before}{after}\n{' ' * len(before)}^"
        ) from None


def bind_statement(
    statement: Statement,
    sql: str,
    schemas: Mapping[TableKey, TableSchema],
    saved_labels: Collection[str],
) -> BoundStatement:
    """Bind `statement`, which was parsed from `sql`. Raises `SqlError`."""
    for node, (owner, table) in statement.reads:
        if (owner, table) not in schemas:
            raise SqlError(f"unknown table {owner or ALLIANCE_SCHEMA}.{table}", get_position(node))
    tables = [schemas[key] for _, key in statement.reads]
    try:
        with declare_reads(tables):
            form, plan, columns, sample_sites = _bind_variants(statement, saved_labels)
            is_value_dependent = form.depends_on_probes()
    except SqlError as error:
        raise _locate_error(error, sql, schemas) from None
    nodes = list(iter_nodes(plan))
    check_bound_plan(nodes)
    markers = Counter(_iter_markers(nodes))
    try:
        statement.parameters.check_samples_are_visible(sample_sites, markers)
        root = convert_plan(plan, tables)
    except UnsupportedError:
        root = _convert_opaque(plan, tables, [column.type for column in columns])
        is_value_dependent = False
    if is_value_dependent:
        root = _convert_opaque(plan, tables, root.types)
    _check_depth(root)
    _check_row_ids(statement, root)
    # DESCRIBE ran with NULL parameters, which can erase a type that the plan has.
    columns = tuple(
        column if UNKNOWN_TYPE_PREFIX in type_name else Column(column.name, type_name)
        for column, type_name in zip(columns, root.types, strict=True)
    )
    for node in nodes:  # COLUMNS(...) expands to several terms of one filter
        if node.get("type") == "LOGICAL_FILTER":
            counts = Counter(_iter_markers(iter_nodes(node["expressions"])))
            markers.subtract({marker: count - 1 for marker, count in counts.items()})
    conjunct_counts = [markers[f"{CONJUNCT_PREFIX}{i}"] for i in range(len(statement.conjuncts))]
    folded = [node for node in sample_sites if statement.parameters.get_marker(node) not in markers]
    return BoundStatement(
        root, columns, tables, conjunct_counts, plan, nodes, form, is_value_dependent, folded
    )


def _iter_markers(nodes: Iterable[Json]) -> Iterator[str]:
    for node in nodes:
        if isinstance(value := node.get("value"), str) and value.startswith(RESERVED_PREFIX):
            yield value


def check_bound_values(bound: BoundStatement, texts: Mapping[str, str]) -> None:
    """Raise `SqlError` unless `bound` describes its statement under the values `texts`."""
    if not (names := sorted(bound.checked_parameters)):
        return
    with declare_reads(bound.tables):
        if bound.form.depends_on_values(texts):
            raise SqlError(
                f"the type of an expression depends on the value of ${' or $'.join(names)}, but "
                "flows do not depend on values; pass the whole argument as one parameter, or use "
                "a literal"
            )


def declare_reads(tables: Sequence[TableSchema]) -> AbstractContextManager[None]:
    return declare_tables(
        {
            ("main", f"{READ_TABLE_PREFIX}{index}"): get_readable_columns(table)
            for index, table in enumerate(tables)
        }
    )


def _convert_opaque(plan: Json, tables: Sequence[TableSchema], types: Sequence[str]) -> Relation:
    try:
        return convert_opaque_plan(plan, tables, types)
    except UnsupportedError as error:
        raise SqlError(f"cannot determine the columns that are read: {error}") from None


def _bind_variants(
    statement: Statement, saved_labels: Collection[str]
) -> tuple[BindingForm, Json, tuple[Column, ...], list[Json]]:
    """Return the most informative form that binds, with its plan, columns and sample sites."""
    failures = []
    for text_sample in TEXT_SAMPLES if statement.parameters.argument_types else TEXT_SAMPLES[:1]:
        try:
            return _bind_with_sample(statement, saved_labels, text_sample)
        except SqlError as error:
            failures.append(error)
    # An error that quotes a sample says nothing about the statement.
    if len({str(failure) for failure in failures[-2:]}) > 1:
        raise SqlError(_LITERAL_REQUIRED_MESSAGE)
    raise failures[-1]


def _bind_with_sample(
    statement: Statement, saved_labels: Collection[str], text_sample: str
) -> tuple[BindingForm, Json, tuple[Column, ...], list[Json]]:
    errors: list[SqlError] = []
    # A lateral outer join refuses a marked condition, and some calls refuse an unknown argument.
    # A select item with a marked sample does not match its GROUP BY key; without, it is opaque.
    for marks_conjuncts, marks_samples in ((True, True), (False, True), (False, False)):
        errors.clear()
        for sites in statement.parameters.iter_sample_sites():
            uses = statement.parameters.format_uses(
                sites, is_for_binding=True, marks_samples=marks_samples, text_sample=text_sample
            )
            form = BindingForm(statement, saved_labels, uses, marks_conjuncts)
            try:
                return form, bind_query(form.sql), describe_query(form.sql), sites
            except SqlError as error:
                errors.append(error)
    for failure in errors:
        if _UNKNOWN_VALUE_MESSAGE not in str(failure):
            raise failure
    raise SqlError(_LITERAL_REQUIRED_MESSAGE)


def _check_depth(root: Relation) -> None:
    depths: dict[Relation, int] = {}
    for relation in list_relations([root]):
        depths[relation] = 1 + max((depths[child] for child in relation.inputs), default=0)
    if depths[root] > PLAN_DEPTH_MAX:
        raise SqlError(
            f"the plan is a chain of {depths[root]} relational operators, counted through CTEs; "
            f"the limit is {PLAN_DEPTH_MAX}"
        )


def _check_row_ids(statement: Statement, root: Relation) -> None:
    """Refuse DuckDB's implicit `rowid` column, which has no meaning across owners."""
    for node in iter_nodes(statement.root):
        if node.get("class") == "COLUMN_REF" and node["column_names"][-1].lower() == "rowid":
            demands = trace_roots([root])
            if any(scan.row_id_index in demands[scan] for scan in list_scans(root)):
                raise SqlError("rowid is not a declared column", get_position(node))
            return


def _locate_error(error: SqlError, sql: str, schemas: Mapping[TableKey, TableSchema]) -> SqlError:
    """Return `error` as DuckDB reports it for the author's own text, where positions are valid."""
    tables = {
        (owner or ALLIANCE_SCHEMA, table): get_readable_columns(schema)
        for (owner, table), schema in schemas.items()
    }
    with declare_tables(tables):
        try:
            bind_query(sql)
        except SqlError as original_error:
            # Untyped parameters can fail earlier, or differently, than the declared ones.
            if re.split(r"[\"'\n]", str(original_error))[0] == re.split(r"[\"'\n]", str(error))[0]:
                return original_error
    return SqlError(str(error))
