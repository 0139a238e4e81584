"""Decides whether a computation is in a safe form under one member's limits, and says why not."""

from consentry.contracts.parameters import get_python_value
from consentry.dialect.database import SqlError, evaluate_expression
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import UnsupportedError
from consentry.ir.plan import ATTACHED_SCHEMA, FormRequest
from consentry.ir.predicates import strip_casts
from consentry.ir.relations import Scan
from consentry.model.errors import InvalidContractError
from consentry.planner.analysis.total_expressions import (
    can_overflow_sum,
    can_select_failing_value,
    has_narrow_sum,
    has_uniform_cost,
    list_constants,
)
from consentry.planner.frontend.requests import analyze_request
from consentry.planner.privacy.group_checks import (
    create_group_check,
    has_generated_sql,
    list_size_filters,
    rewrite_grouping,
)
from consentry.planner.privacy.safe_forms import (
    SafeForm,
    UnsafeFormError,
    analyze_form,
    check_scalar,
)


def find_aggregation_violation(request: FormRequest) -> str | None:
    """Return why the computation is not proved safe, or None if it is."""
    guard = request.request.group_guard
    try:
        if len(request.request.queries) > 1:
            raise UnsafeFormError(
                "it has several statements, whose results a function can subtract"
            )
        (query,) = analyze_request(request.request)
        # With every owner's tables, since the plan has the checks of a safe form only then.
        form = analyze_form(query.root, {*request.tables, *(guard.tables if guard else ())})
        _check_projections(form, request)
        _check_constants(form, request)
        _check_interested_rows(form, request)
        _check_distinct_counts(form, request)
        if request.has_min_group_size:
            create_group_check(query.root, guard)  # Raises if the plan has no check
        # Raises if the plan has to run as written
        root = query.root if guard is None else rewrite_grouping(query.root, guard)
        is_checked = guard is not None or request.has_min_group_size
        if is_checked and query.bound.checked_parameters and not has_generated_sql(root):
            raise UnsafeFormError(
                "a parameter's value may change its types, and it uses a lambda, a row value or "
                "COLLATE"
            )
        if list_size_filters(form) or (guard and guard.omits_small_groups):
            _check_overflow(form, request)
    except (UnsupportedError, InvalidContractError) as error:
        return str(error)
    return None


def _check_projections(form: SafeForm, request: FormRequest) -> None:
    """A saved step or DuckDB may evaluate an unread column, so it must be as safe as a key."""
    role = "a column of a CTE or subquery"
    for rows, expression in form.projections:
        for column in check_scalar(form, rows, expression, role):
            name = (column.scan.table.table, column.name.lower())
            if name in request.aggregate_only_columns and strip_casts(expression).kind != "column":
                raise UnsafeFormError(f"{role} tests {column}, which allows only the use aggregate")
            if column.is_subject and can_select_failing_value(expression):
                raise UnsafeFormError(f"{role} lets {column} select a value that may be too large")
            if name in request.secret_subjects and not has_uniform_cost(expression):
                raise UnsafeFormError(f"{role} tests {column}, which does not allow the use filter")


def _check_constants(form: SafeForm, request: FormRequest) -> None:
    """DuckDB reports a failing constant only if some row reaches it."""
    values = {item.name.lower(): get_python_value(item) for item in request.parameters}
    constants = {item for expression in form.expressions for item in list_constants(expression)}
    operands = ", ".join(f"hash({format_expression(item, str)})" for item in constants)
    try:
        evaluate_expression(f"[{operands}]", values)
    except SqlError:
        raise UnsafeFormError("a constant or parameter in a condition, key or CTE fails") from None


def _has_interested_rows(scan: Scan, request: FormRequest) -> bool:
    owner = scan.table.owner
    interested = request.interested_owners
    return bool(interested) if owner is None else owner in (ATTACHED_SCHEMA, *interested)


def _check_interested_rows(form: SafeForm, request: FormRequest) -> None:
    """The requester and the recipients can load any rows, such as every guess at a value."""
    if not any(_has_interested_rows(scan, request) for scan in form.scans):
        return
    equalities = [pair for pair in form.equalities if not all(side.is_owner for side in pair)]
    components = {scan: {scan} for scan in form.scans}
    for left, right in dict.fromkeys(equalities):
        if components[left.scan] is components[right.scan]:
            raise UnsafeFormError(
                f"it joins {left.scan.table.table} and {right.scan.table.table} on several "
                "columns, and reads rows of the requester or a recipient"
            )
        merged = components[left.scan] | components[right.scan]
        components.update(dict.fromkeys(merged, merged))
    for key in (side for pair in equalities for side in pair):
        is_listed = (key.scan.table.table, key.name.lower()) in request.join_columns
        if is_listed or not _is_limited(key.scan, request):
            continue
        for weight in (origin for call in form.calls for origin in form.rows.find_origins(call)):
            is_pooled = _is_pooled(form, weight.scan) and _is_pooled(form, key.scan)
            if _has_interested_rows(weight.scan, request) and not is_pooled:
                raise UnsafeFormError(
                    f"it aggregates {weight} of the requester or a recipient, and joins on {key}, "
                    "which is neither that table's subject nor listed with the use join"
                )


def _is_limited(scan: Scan, request: FormRequest) -> bool:
    return (scan.table.owner, scan.table.table) in request.tables


def _is_pooled(form: SafeForm, scan: Scan) -> bool:
    """Return whether `scan` reads `alliance.<table>`, and no condition selects some owners."""
    return scan.table.owner is None and not form.selects_owners


def _check_distinct_counts(form: SafeForm, request: FormRequest) -> None:
    """A distinct count shows whether one row's value equals that of another, such as a guess."""
    for scan in form.scans:
        table = scan.table
        subject = (table.table, (table.subject or "").lower())
        if _is_limited(scan, request) and subject in request.aggregate_only_columns:
            raise UnsafeFormError(
                f"its groups are measured by the distinct values of {'.'.join(subject)}, which "
                "another owner names as the subject, and which allows only the use aggregate"
            )
    for column in form.list_counted_columns(is_distinct=True):
        table = column.scan.table
        is_secret = (table.table, column.name.lower()) in request.aggregate_only_columns
        has_chosen_rows = len(form.rows.scans) > 1 or _has_interested_rows(column.scan, request)
        if is_secret and has_chosen_rows:
            raise UnsafeFormError(
                f"it counts distinct values of {column}, which allows only the use aggregate, "
                "over a join or together with rows of the requester or a recipient"
            )


def _check_overflow(form: SafeForm, request: FormRequest) -> None:
    """The sums of omitted groups are computed too, and loaded or repeated rows can overflow."""
    for argument in form.summed_arguments:
        (origin,) = form.rows.find_origins(argument)
        is_reachable = has_narrow_sum(argument.type) or _has_interested_rows(origin.scan, request)
        if can_overflow_sum(argument.type) and is_reachable:
            raise UnsafeFormError(f"it omits groups, and a sum of {origin} can overflow")
