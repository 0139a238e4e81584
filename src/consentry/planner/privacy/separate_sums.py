"""Sums the rows of the requester and of each recipient apart from the other owners' rows.

They can load any values, and a join lets them order the rows. In one floating-point sum, 1e300 and
-1e300 erase every row that precedes them. In one sum of 38 digits, an overflow tests a single row.
"""

from consentry.ir.expressions import Expression, create_generated
from consentry.ir.plan import GroupGuard
from consentry.ir.relations import OWNER_COLUMN
from consentry.model.sql import quote_literal
from consentry.planner.analysis.total_expressions import can_overflow_sum
from consentry.planner.privacy.safe_forms import SUM_NAMES, SafeForm, get_argument


def separate_sums(form: SafeForm, guard: GroupGuard) -> tuple[Expression, ...]:
    """Return `form.calls`, with each sum or average that depends on the row order rewritten."""
    return tuple(_separate_call(form, guard, call) for call in form.calls)


def _separate_call(form: SafeForm, guard: GroupGuard, call: Expression) -> Expression:
    if call.name not in SUM_NAMES or not guard.uncounted_members:
        return call
    argument = get_argument(call)
    (origin,) = form.rows.find_origins(argument)
    depends_on_order = argument.type in ("FLOAT", "DOUBLE") or can_overflow_sum(argument.type)
    if origin.scan.table.owner is not None or not depends_on_order:
        return call
    owner = form.rows.find_column(origin.scan, OWNER_COLUMN.name)
    literals = [quote_literal(member) for member in guard.uncounted_members]
    tests = [f"NOT IN ({', '.join(literals)})", *(f"= {literal}" for literal in literals)]
    total = " + ".join(f"coalesce(sum({{}}) FILTER (WHERE {{}} {test}), 0)" for test in tests)
    value = total if call.name == "sum" else f"CAST({total} AS DOUBLE) / count({{}})"
    operands = [argument, *[argument, owner] * len(tests), *[argument] * (call.name != "sum")]
    template = f"CAST(CASE WHEN count({{}}) > 0 THEN {value} END AS {call.type})"
    return create_generated(call.type, template, *operands)
