"""Binds a statement over the declared columns, and reports what DuckDB refuses."""

import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass

from consentry.model.errors import InvalidContractError
from consentry.model.plan import Column, TableSchema
from consentry.planner.bound_plans import (
    CONJUNCT_PREFIX,
    READ_TABLE_PREFIX,
    convert_opaque_plan,
    convert_plan,
)
from consentry.planner.database import (
    RESERVED_PREFIX,
    Json,
    SqlError,
    bind_query,
    declare_tables,
    describe_query,
)
from consentry.planner.expressions import UNKNOWN_TYPE_PREFIX, UnsupportedError
from consentry.planner.lineage import demand_columns, trace_columns
from consentry.planner.relations import Relation, get_readable_columns, list_relations, list_scans
from consentry.planner.statements import ALLIANCE_SCHEMA, Statement, TableKey
from consentry.planner.syntax import iter_nodes
from consentry.planner.validation import check_bound_plan, get_position

PLAN_DEPTH_MAX = 500  # Tracing the origins of columns takes time quadratic in the depth

_UNKNOWN_VALUE_MESSAGE = "parameters need to have a known value"
_EXCERPT_WIDTH = 60  # Characters on each side of an error's position


@dataclass(frozen=True)
class BoundStatement:
    root: Relation
    columns: tuple[Column, ...]
    tables: list[TableSchema]  # One per table reference
    conjunct_counts: list[int]  # How often the binder emitted each conjunct
    plan: Json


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
    read_tables = {
        ("main", f"{READ_TABLE_PREFIX}{index}"): get_readable_columns(table)
        for index, table in enumerate(tables)
    }
    try:
        with declare_tables(read_tables):
            plan, columns, sample_sites = _bind_variants(statement, saved_labels)
    except SqlError as error:
        raise _locate_error(error, sql, schemas) from None
    check_bound_plan(plan)
    markers = Counter(
        value
        for node in iter_nodes(plan)
        if isinstance(value := node.get("value"), str) and value.startswith(RESERVED_PREFIX)
    )
    try:
        statement.parameters.check_samples_are_visible(sample_sites, markers)
        root = convert_plan(plan, tables)
    except UnsupportedError:
        try:
            root = convert_opaque_plan(plan, tables, [column.type for column in columns])
        except UnsupportedError as error:
            raise SqlError(f"cannot determine the columns that are read: {error}") from None
    _check_depth(root)
    _check_row_ids(statement, root)
    # DESCRIBE ran with NULL parameters, which can erase a type that the plan has.
    columns = tuple(
        column if UNKNOWN_TYPE_PREFIX in type_name else Column(column.name, type_name)
        for column, type_name in zip(columns, root.types, strict=True)
    )
    conjunct_counts = [markers[f"{CONJUNCT_PREFIX}{i}"] for i in range(len(statement.conjuncts))]
    return BoundStatement(root, columns, tables, conjunct_counts, plan)


def _bind_variants(
    statement: Statement, saved_labels: Collection[str]
) -> tuple[Json, tuple[Column, ...], list[Json]]:
    """Return the plan, columns and sample sites of the most informative form that binds."""
    errors: list[SqlError] = []
    # A lateral outer join refuses a marked condition, and some calls refuse an unknown argument.
    # A select item with a marked sample does not match its GROUP BY key; without, it is opaque.
    for marks_conjuncts, marks_samples in ((True, True), (False, True), (False, False)):
        errors.clear()
        for sample_sites in statement.parameters.iter_sample_sites():
            sql = statement.format_for_binding(
                saved_labels,
                marks_conjuncts=marks_conjuncts,
                sample_sites=sample_sites,
                marks_samples=marks_samples,
            )
            try:
                return bind_query(sql), describe_query(sql), sample_sites
            except SqlError as error:
                errors.append(error)
    for failure in errors:
        if _UNKNOWN_VALUE_MESSAGE not in str(failure):
            raise failure
    raise SqlError("DuckDB must know the value of a parameter to bind this; use a literal instead")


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
            demands = trace_columns({root: demand_columns(range(len(root.types)))})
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
