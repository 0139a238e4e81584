"""Evaluates a query's literals and parameters before it is proposed.

DuckDB converts a constant only when it executes. An invalid one would fail at an owner, as if its
data were at fault, and an ambiguous one would select other rows than the author meant.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

from consentry.contracts.draft_checks import ConstantCheck, Conversion
from consentry.contracts.parameters import get_python_value
from consentry.dialect import syntax
from consentry.dialect.bound_expressions import convert_expression, convert_type
from consentry.dialect.database import (
    RESERVED_PREFIX,
    Json,
    SqlError,
    bind_query,
    declare_tables,
    evaluate_expression,
    parse_statements,
)
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import (
    UNKNOWN_TYPE_PREFIX,
    Expression,
    UnsupportedError,
    iter_subexpressions,
)
from consentry.ir.plan import Column, Parameter
from consentry.model.conversion import describe_value
from consentry.model.errors import InvalidContractError
from consentry.model.sql import quote_literal
from consentry.planner.frontend.binding import report_sql_errors
from consentry.planner.frontend.constant_columns import iter_constant_column_casts
from consentry.planner.frontend.requests import AnalyzedQuery
from consentry.planner.frontend.text_conversions import find_conversion_problem

# Each costs a bind. Casts of text are checked in batches, and have no limit.
_EVALUATION_COUNT_MAX = 256
_CONSTANT_CLASSES = (
    *("BOUND_CONSTANT", "BOUND_PARAMETER", "BOUND_FUNCTION"),
    *("BOUND_OPERATOR", "BOUND_CONJUNCTION", "BOUND_CASE"),
)
# Functions that parse a pattern, unit or time zone, and accept `_SAMPLE` as any other argument
_PARSING_FUNCTIONS = (
    *("regexp_", "date_trunc", "datetrunc", "date_part", "datepart", "date_diff", "datediff"),
    *("date_sub", "datesub", "strftime", "timezone"),
)
_SAMPLE = "'2000-01-01'"
# By operator: the condition on an operand under which the following ones are needed
_GUARD_TEMPLATES = {
    "CONJUNCTION_AND": "({}) IS NOT FALSE",
    "CONJUNCTION_OR": "({}) IS NOT TRUE",
    "OPERATOR_COALESCE": "({}) IS NULL",
}
_GUARD_COUNT_MAX = 8  # Per operator; keeps the cost of a long one linear


def check_literals(query: AnalyzedQuery, parameter_types: Mapping[str, str]) -> list[ConstantCheck]:
    """Run the checks of `query` that need no parameter, and return the others."""
    collector = _Collector(query.name, parameter_types)
    for text, cast in iter_constant_column_casts(query.bound):
        context = _Context(may_fail=cast.name == "TRY_CAST")
        collector.add_conversion(text, cast.type, cast.kind == "cast", context)
    checks = collector.collect(query.statement.root, query.bound.plan)
    run_checks([check for check in checks if not check.parameter_names], ())
    return [check for check in checks if check.parameter_names]


def check_table_query(name: str, sql: str, table: str, columns: Iterable[Column]) -> None:
    """Check the literals of a valid query over one `table`, which has no parameters."""
    with report_sql_errors(name, sql), declare_tables({("main", table): columns}):
        statement, plan = parse_statements(sql)[0], bind_query(sql)
    run_checks(_Collector(name, {}).collect(statement, plan), ())


def run_checks(checks: Sequence[ConstantCheck], parameters: Sequence[Parameter]) -> None:
    """Raise `InvalidContractError` for the first check that fails."""
    values = {parameter.name.lower(): get_python_value(parameter) for parameter in parameters}
    for check in checks:
        try:
            problem = next(_iter_problems(check, values), None)
        except SqlError as error:
            problem = f"cannot evaluate {check.sql:.200}: {str(error).splitlines()[0]:.300}"
        if problem is not None:
            names = ", ".join(f"${name}" for name in check.parameter_names)
            subject = f"{check.query_name}, parameter {names}" if names else check.query_name
            raise InvalidContractError(f"{subject}: {problem}")


def _iter_problems(check: ConstantCheck, values: Mapping[str, object]) -> Iterator[str]:
    if (conversion := check.conversion) is None:
        evaluate_expression(f"hash({check.sql})", values)
        return
    pairs = evaluate_expression(
        f"list([text, TRY_CAST(text AS {conversion.type})::VARCHAR]) "
        f"FROM (SELECT unnest([{check.sql}], recursive := true) AS text) WHERE text IS NOT NULL",
        values,
    )
    for text, converted in pairs or ():
        if problem := find_conversion_problem(text, converted, conversion):
            yield f"{describe_value(text)} {problem}"


@dataclass(frozen=True)
class _Context:
    # Constant conditions under which an expression is evaluated, each with a template for its SQL
    guards: tuple[tuple[str, Json], ...] = ()
    may_fail: bool = False
    is_evaluated: bool = False  # As a part of an enclosing constant expression


class _Collector:
    def __init__(self, query_name: str, parameter_types: Mapping[str, str]) -> None:
        self._query_name = query_name
        self._parameter_types = parameter_types
        self._is_constant_by_id: dict[int, bool] = {}
        self._type_names: dict[str, str] = {}
        self._literals: dict[Conversion, dict[str, None]] = defaultdict(dict)
        self._conversions: dict[ConstantCheck, None] = {}
        self._evaluations: dict[ConstantCheck, None] = {}

    def collect(self, statement: Json, plan: Json) -> list[ConstantCheck]:
        for node in syntax.iter_nodes(plan, _is_expression):
            if _is_expression(node):
                self._visit(node, _Context())
        for node in syntax.iter_nodes(statement):
            if node.get("class") == "CAST":  # The binder folds some casts, and reports their errors
                self._visit_written_cast(node, may_fail=True)
            elif node.get("type") == "TABLE_FUNCTION" or node.get("class") == "LAMBDA":
                # The bound plan does not show which parameters these receive.
                for part in syntax.iter_nodes(node, _can_skip_operands):
                    if part.get("class") == "CAST":
                        self._visit_written_cast(part, may_fail=part["try_cast"])
            elif node.get("type") == "LIMIT_MODIFIER":
                self._visit_limit(node)
        batches = [
            ConstantCheck(self._query_name, f"[{', '.join(literals)}]", (), conversion)
            for conversion, literals in self._literals.items()
        ]
        return [*batches, *self._conversions, *self._evaluations]

    def _visit(self, node: Json, context: _Context) -> None:
        if node["type"] == "OPERATOR_TRY":
            context = replace(context, may_fail=True)
        with suppress(UnsupportedError):
            if self._is_constant(node):
                self._visit_constant(node, context)
            elif _get_function_name(node).startswith(_PARSING_FUNCTIONS) and not context.may_fail:
                self._add_sample_call(node, context)
        context = replace(context, is_evaluated=self._is_constant(node))
        for child, conditions in _iter_children(node, self._is_constant):
            self._visit(child, replace(context, guards=context.guards + conditions))

    def _visit_constant(self, node: Json, context: _Context) -> None:
        if node["expression_class"] == "BOUND_PARAMETER":
            parameter = convert_expression(node, ())
            if self._parameter_types[parameter.name] == "VARCHAR":  # It takes the operand's type
                text = Expression("parameter", "VARCHAR", parameter.name)
                self.add_conversion(text, parameter.type, False, context)
        elif _get_function_name(node) == "__cast" and _is_text(node["children"][0]):
            cast = convert_expression(node, ())
            context = replace(context, may_fail=context.may_fail or cast.name == "TRY_CAST")
            text = convert_expression(node["children"][0], ())
            self.add_conversion(text, cast.type, _is_explicit_cast(node), context)
            if "(" not in cast.type and "[" not in cast.type:  # The conversion is the whole check
                return
        is_needed = not (context.is_evaluated or context.may_fail or _is_plain_value(node))
        if is_needed and len(self._evaluations) < _EVALUATION_COUNT_MAX:
            expression = convert_expression(node, ())
            self._evaluations[self._create_check(_format(expression), [expression], context)] = None

    def _add_sample_call(self, node: Json, context: _Context) -> None:
        arguments = []
        for child in node["children"]:
            if self._is_constant(child):
                arguments.append(convert_expression(child, ()))
            elif (type_name := convert_type(child["return_type"])) in ("VARCHAR", "DATE") or (
                type_name.startswith("TIMESTAMP")
            ):
                arguments.append(Expression("constant", type_name, f"{_SAMPLE}::{type_name}"))
            else:
                return
        # A pattern, unit or time zone that comes from a column cannot be sampled.
        name = _get_function_name(node)
        parsed = node["children"][1:] if name.startswith("regexp_") else node["children"]
        is_sampled = (_is_text(child) and not self._is_constant(child) for child in parsed)
        if not any(is_sampled) and len(self._evaluations) < _EVALUATION_COUNT_MAX:
            sql = f"{name}({', '.join(map(_format, arguments))})"
            self._evaluations[self._create_check(sql, arguments, context)] = None

    def _visit_written_cast(self, cast: Json, *, may_fail: bool) -> None:
        child = cast["child"]
        if self._parameter_types.get(name := child.get("identifier", "").lower()) == "VARCHAR":
            text = Expression("parameter", "VARCHAR", name)
        elif child.get("literal", {}).get("kind") == "STRING":
            text = Expression("constant", "VARCHAR", quote_literal(child["literal"]["text"]))
        else:
            return
        key = str(
            [
                node.get("type_name") or node.get("literal")
                for node in syntax.iter_nodes(cast["type_expr"])
            ]
        )
        if key not in self._type_names:
            null = cast | {"child": syntax.parse_expression("NULL"), "alias": ""}
            self._type_names[key] = evaluate_expression(
                f"typeof({syntax.format_expression(null)})", {}
            )
        self.add_conversion(text, self._type_names[key], True, _Context(may_fail=may_fail))

    def _visit_limit(self, modifier: Json) -> None:
        for bound in (modifier["limit"], modifier["offset"]):
            if bound and bound["class"] == "PARAMETER":
                name = bound["identifier"].lower()
                check = ConstantCheck(self._query_name, f"(SELECT 1 LIMIT ${name})", (name,))
                self._evaluations[check] = None

    def add_conversion(
        self, text: Expression, type_name: str, is_explicit: bool, context: _Context
    ) -> None:
        item_type = type_name.partition("[")[0]
        if item_type.startswith((UNKNOWN_TYPE_PREFIX, "VARCHAR", "STRUCT", "MAP")):
            return
        conversion = Conversion(item_type, is_explicit, context.may_fail)
        if text.kind == "constant" and item_type == type_name and not context.guards:
            self._literals[conversion][text.name] = None
            return
        with suppress(UnsupportedError):
            sql = _format(text)
            if item_type != type_name:
                sql = f"TRY_CAST({sql} AS VARCHAR{'[]' * type_name.count('[')})"
            self._conversions[self._create_check(sql, [text], context, conversion)] = None

    def _create_check(
        self,
        sql: str,
        operands: Sequence[Expression],
        context: _Context,
        conversion: Conversion | None = None,
    ) -> ConstantCheck:
        guards = [(template, convert_expression(node, ())) for template, node in context.guards]
        for template, guard in reversed(guards):
            sql = f"CASE WHEN {template.format(_format(guard))} THEN {sql} END"
        parts = iter_subexpressions(*operands, *(guard for _, guard in guards))
        names = sorted({part.name for part in parts if part.kind == "parameter"})
        return ConstantCheck(self._query_name, sql, tuple(names), conversion)

    def _is_constant(self, node: Json) -> bool:
        if id(node) not in self._is_constant_by_id:
            self._is_constant_by_id[id(node)] = (
                node["expression_class"] in _CONSTANT_CLASSES
                and _get_function_name(node) != "error"
                and RESERVED_PREFIX not in str(node.get("value", ""))
                and all(map(self._is_constant, _list_operands(node)))
            )
        return self._is_constant_by_id[id(node)]


def _is_expression(node: Json) -> bool:
    return "expression_class" in node


def _can_skip_operands(syntax_node: Json) -> bool:
    return "cte_map" in syntax_node or syntax_node.get("type") in ("CASE_EXPR", "OPERATOR_TRY")


def _list_operands(node: Json) -> list[Json]:
    fields = [value for key, value in node.items() if key not in ("return_type", "value")]
    return list(filter(_is_expression, syntax.iter_nodes(fields, _is_expression)))


def _iter_children(
    node: Json, is_constant: Callable[[Json], bool]
) -> Iterator[tuple[Json, tuple[tuple[str, Json], ...]]]:
    """Yield each operand with the constant conditions without which its value is not needed."""
    guards: tuple[tuple[str, Json], ...] = ()
    if node["expression_class"] == "BOUND_CASE":
        for check in node["case_checks"]:
            condition = check["when_expr"]
            conditions = [condition] if is_constant(condition) else []
            yield condition, guards
            yield check["then_expr"], (*guards, *(("{}", item) for item in conditions))
            guards += tuple(("({}) IS NOT TRUE", item) for item in conditions)
            guards = guards[:_GUARD_COUNT_MAX]
        yield node["else_expr"], guards
        return
    template = _GUARD_TEMPLATES.get(node["type"])
    for child in _list_operands(node):
        yield child, guards
        if template and is_constant(child) and len(guards) < _GUARD_COUNT_MAX:
            guards += ((template, child),)


def _get_function_name(node: Json) -> str:
    is_function = node["expression_class"] == "BOUND_FUNCTION"
    return str(node["qname"]["path"][-1]) if is_function else ""


def _is_text(node: Json) -> bool:
    type_node = node.get("return_type") or node.get("value", {}).get("type")
    return type_node is not None and convert_type(type_node).partition("[")[0] == "VARCHAR"


def _is_explicit_cast(node: Json) -> bool:
    """A cast that the binder adds has the position of its operand."""
    return bool(node["query_location"] != node["children"][0]["query_location"])


def _is_plain_value(node: Json) -> bool:
    """Return whether `node` is a literal or a parameter, at most widened by the binder."""
    if _get_function_name(node) == "__cast" and not _is_explicit_cast(node):
        return _is_plain_value(node["children"][0])
    return node["expression_class"] in ("BOUND_CONSTANT", "BOUND_PARAMETER")


def _format(expression: Expression) -> str:
    if expression.kind == "constant":
        return expression.name
    return format_expression(expression, str)
