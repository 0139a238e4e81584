"""The planner's entry points. They share one DuckDB instance, so calls must not overlap."""

from collections.abc import Iterable

import msgspec

from consentry.contracts.draft_checks import DraftChecks
from consentry.contracts.parameters import get_python_value
from consentry.contracts.shapes import ShapePlan, ShapeRequest
from consentry.dialect.database import SESSION_SQL, SqlError, evaluate_expression
from consentry.ir.plan import Column, Parameter, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.planner.analysis.escrow_filters import list_filtered_scans
from consentry.planner.distribution.planning import create_stage_plan, find_hash_keys
from consentry.planner.frontend.aliases import TableKey
from consentry.planner.frontend.attached_numbers import check_attached_numbers
from consentry.planner.frontend.binding import check_bound_values, report_sql_errors
from consentry.planner.frontend.constants import check_literals, run_checks
from consentry.planner.frontend.name_bindings import find_variable_binding
from consentry.planner.frontend.parameter_conversions import find_parameter_conversions
from consentry.planner.frontend.postconditions import check_postconditions
from consentry.planner.frontend.requests import analyze_request
from consentry.planner.frontend.sentinels import find_rejected_sentinels, list_constants
from consentry.planner.frontend.statements import find_table_reads
from consentry.planner.frontend.validation import parse_select
from consentry.planner.planning import create_plan
from consentry.planner.privacy.aggregation_violations import find_aggregation_violation
from consentry.planner.reuse.planning import create_reuse_plan

__all__ = [
    "SESSION_SQL",
    "check_parameter_values",
    "check_postconditions",
    "create_plan",
    "create_reuse_plan",
    "create_stage_plan",
    "find_aggregation_violation",
    "find_draft_checks",
    "find_filtered_tables",
    "find_hash_keys",
    "find_parameter_conversions",
    "find_tables",
    "find_variable_binding",
    "plan_shape",
    "run_checks",
    "warm_up",
]


def find_tables(queries: tuple[tuple[str, str], ...]) -> list[tuple[str | None, str]]:
    """Return the distinct (owner, table) pairs that `queries` name, sorted and in lower case."""
    keys = set()
    for name, sql in queries:
        with report_sql_errors(name, sql):
            keys |= {key for _, key in find_table_reads(parse_select(sql))}
    return _sort_tables(keys)


def find_filtered_tables(request: PlanRequest) -> list[tuple[str | None, str]]:
    """Return the (owner, table) pairs whose rows the SQL may drop after the owners' filters."""
    scans = list_filtered_scans([query.root for query in analyze_request(request)])
    return _sort_tables((scan.table.owner, scan.table.table) for scan in scans)


def _sort_tables(keys: Iterable[TableKey]) -> list[TableKey]:
    return sorted(set(keys), key=lambda key: (key[0] or "", key[1]))


def plan_shape(shape: ShapeRequest, has_draft_checks: bool) -> ShapePlan:
    """Raises `InvalidContractError` only without sentinels, so that it quotes the author's SQL."""
    request, kinds = shape.request, dict(zip(shape.sentinels, shape.kinds, strict=True))
    try:
        queries = analyze_request(request) if kinds else []
        if rejected := frozenset().union(*(find_rejected_sentinels(q, kinds) for q in queries)):
            return ShapePlan(rejected_sentinels=rejected)
        checks_json = msgspec.json.encode(find_draft_checks(request)) if has_draft_checks else None
        constants = frozenset().union(*map(list_constants, queries))
        return ShapePlan(msgspec.json.encode(create_plan(request)), checks_json, constants)
    except InvalidContractError:
        if not kinds:
            raise
        return ShapePlan(rejected_sentinels=frozenset(kinds))


def find_draft_checks(request: PlanRequest) -> DraftChecks:
    """Raise `InvalidContractError` for invalid SQL or literals, and return the remaining checks."""
    queries = analyze_request(request)
    spelling_errors: dict[str, str] = {}
    copied_names: set[str] = set()
    for query in queries:
        errors, names = check_attached_numbers(query)
        spelling_errors, copied_names = errors | spelling_errors, copied_names | names
    types = {name.lower(): type_name for name, type_name in request.parameter_types}
    return DraftChecks(
        tuple(check for query in queries for check in check_literals(query, types)),
        any(query.statement.has_unnamed_columns for query in queries),
        _sort_tables(key for query in queries for _, key in query.statement.reads),
        spelling_errors,
        tuple(sorted(copied_names)),
    )


def check_parameter_values(request: PlanRequest, parameters: tuple[Parameter, ...]) -> None:
    """Raise `InvalidContractError` unless the plan holds for its `checked_parameters`."""
    texts = {
        item.name.lower(): evaluate_expression(
            "CAST($value AS VARCHAR)", {"value": get_python_value(item)}
        )
        for item in parameters
    }
    for query in analyze_request(request):
        with report_sql_errors(query.name, query.sql):
            try:
                check_bound_values(query.bound, texts)
            except SqlError as error:  # Its position is not in the author's text
                raise SqlError(str(error)) from None


def warm_up() -> None:
    """Create the DuckDB instance and pay first-use costs. No thread is started."""
    table = TableSchema(None, "t", (Column("a", "INTEGER"),))
    create_plan(PlanRequest((("sql", "SELECT sum(a) FROM alliance.t WHERE a > 0"),), (table,)))
