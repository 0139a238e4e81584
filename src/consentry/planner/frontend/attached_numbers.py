"""Refuses a comparison that converts a text column to match attached numbers or a number parameter.

Digit-only accounts are inferred as numbers, so 47110815 would also match '0047110815'.
A decimal or a float need not print as its CSV file spells it, so its text is neither tested nor
returned, unless the value is computed or formatted.
"""

import re
from collections.abc import Iterable, Mapping, Sequence
from itertools import permutations
from typing import Literal, NamedTuple, NoReturn

from consentry.dialect.bound_expressions import convert_type
from consentry.dialect.bound_plans import convert_plan
from consentry.dialect.database import Json
from consentry.dialect.syntax import contains_class, iter_nodes, replace_nodes
from consentry.ir.expressions import Expression, UnsupportedError
from consentry.ir.plan import ATTACHED_SCHEMA
from consentry.ir.relations import (
    Aggregate,
    Extend,
    Filter,
    Join,
    Opaque,
    Project,
    Recursion,
    Relation,
    Scan,
    SetOperation,
    Values,
    WorkingTable,
    list_relations,
)
from consentry.model.errors import InvalidContractError
from consentry.planner.frontend.binding import declare_reads, report_sql_errors
from consentry.planner.frontend.implicit_casts import (
    bind_with_try_casts,
    count_texts,
    is_cast,
    is_strict_text_cast,
)
from consentry.planner.frontend.parameters import SAMPLE_PREFIX
from consentry.planner.frontend.requests import AnalyzedQuery

_IMPLICIT_CAST = "__implicit_text_cast"
_PRINTING_CAST = "__printing_cast"
_CONCATENATING_FUNCTIONS = frozenset(
    ("||", "concat", "concat_ws", "format", "printf", "row", "struct_pack", "json_object")
)
# These convert their operands to text without a cast in the plan. So do those that return JSON.
_PRINTING_FUNCTIONS = frozenset(
    ("concat", "list_aggr", "list_aggregate", "array_aggr", "array_aggregate", "aggregate")
)
# Their result is a new number, which has no spelling in the source.
_COMPUTING_FUNCTIONS = frozenset(("+", "-", "*", "/", "//", "%", "sum", "avg", "round"))
_OPAQUE_TABLE_TYPES = ("TABLE_FUNCTION", "EXPRESSION_LIST")
_ACCEPTED_TESTS = ("IS NULL", "IS NOT NULL")
_PRINTING_BODY_PATTERN = re.compile(f'{_PRINTING_CAST}|"concat"|"JSON"')  # Of a lambda
_SAMPLE_PATTERN = re.compile(rf"{SAMPLE_PREFIX}\d+")
_TEXT_PATTERN = re.compile("VARCHAR|JSON")
_BOUND_FRACTION_PATTERN = re.compile("'(DECIMAL|FLOAT|DOUBLE)'")
_INEXACT_TEXT_PATTERN = re.compile(r"\b(DECIMAL|FLOAT|DOUBLE)\b")
_FRACTION_PATTERN = re.compile(r"\b(DECIMAL\(\d+, ?[1-9]|FLOAT\b|DOUBLE\b)")
_NUMBER_PATTERN = re.compile(r"\b(U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL|FLOAT|DOUBLE)\b")


_OriginKind = Literal[
    "text",
    "converted",
    "attached_number",
    "parameter",
    "printed",
    "copied_number",
    "copied_json",
    "copied_json_text",
    "copied_text",
]
_TEXT_KINDS = ("text", "printed", "copied_json", "copied_json_text", "copied_text")


class _Origin(NamedTuple):
    """A column, or a number `parameter`, from which a value derives.

    `converted` is text that the binder cast to a number, and `printed` is an attached number that
    was cast to text from a type with a fraction. Of those, `copied_number` is a value of the source
    and no computed one, and `copied_text` contains its cast to text. `copied_json` contains it as a
    JSON number, and `copied_json_text` contains the text of that.
    """

    kind: _OriginKind
    name: str


_Origins = frozenset[_Origin]


def check_attached_numbers(query: AnalyzedQuery) -> tuple[dict[str, str], set[str]]:
    """Return `spelling_errors` and `copied_names` of `DraftChecks`, or raise its refusal."""
    bound = query.bound
    numbers = {
        f"{ATTACHED_SCHEMA}.{table.table}.{column.name}": column.type
        for table in bound.tables
        for column in table.columns
        if table.owner == ATTACHED_SCHEMA and _NUMBER_PATTERN.search(column.type)
    }
    parameters = _find_number_parameters(query)
    if not numbers and not parameters:
        return {}, set()
    plan, nodes = bound.plan, bound.plan_nodes
    if any(map(_is_text_to_number_cast, nodes)):
        with report_sql_errors(query.name, ""), declare_reads(bound.tables):
            plan = bind_with_try_casts(bound.form.sql)
        nodes = list(iter_nodes(plan))
    cast_ids = [id(node) for node in nodes if _is_text_to_number_cast(node)]
    printing_ids = [id(node) for node in nodes if _is_fraction_cast(node)]
    inexact_names = [name for name, item in numbers.items() if _has_inexact_text(item)]
    if not cast_ids and not inexact_names:
        return {}, set()
    marks = dict.fromkeys(printing_ids, _mark_printing_cast)
    try:
        plan = replace_nodes(plan, marks | dict.fromkeys(cast_ids, _mark_implicit_cast))
        root = convert_plan(plan, bound.tables)
    except UnsupportedError:
        if cast_ids and numbers:
            _refuse_comparison(query.name, "of a column", " or ".join(numbers), not inexact_names)
        if cast_ids:
            _refuse_parameter(
                query.name, "of a column", " or ".join(sorted({*parameters.values()}))
            )
        return {}, set(map(_get_attachment_name, inexact_names))
    tracer = _Tracer(query.name, numbers, parameters, _find_opaque_origins(query, parameters))
    tracer.trace_relations(root)
    return tracer.spelling_errors, tracer.copied_names


def _get_attachment_name(column_name: str) -> str:
    return column_name.split(".")[1].lower()


def _find_number_parameters(query: AnalyzedQuery) -> dict[str, str]:
    """Return the `$name` of each number parameter, by its name and by the marker of each sample."""
    uses, names = query.statement.parameters, dict[str, str]()
    for node in uses.nodes:
        if _NUMBER_PATTERN.search(uses.get_type(node)):
            name = node["identifier"].lower()
            names |= dict.fromkeys((name, uses.get_marker(node)), f"${name}")
    return names


def _find_opaque_origins(query: AnalyzedQuery, parameters: Mapping[str, str]) -> _Origins:
    """Return the `parameters` of table functions and VALUES lists, which the plan may not show."""
    tables = [n for n in iter_nodes(query.statement.root) if n.get("type") in _OPAQUE_TABLE_TYPES]
    if not contains_class(tables, "COLUMN_REF", "SUBQUERY"):  # The plan then has each VALUES list.
        tables = [node for node in tables if node["type"] == "TABLE_FUNCTION"]
    names = (
        parameters.get(part["identifier"].lower())
        for part in iter_nodes(tables)
        if part.get("class") == "PARAMETER"
    )
    return frozenset(_Origin("parameter", name) for name in names if name)


def _has_inexact_text(sql_type: str) -> bool:
    """Return whether an attached `sql_type` may print differently from its CSV file's text."""
    return _FRACTION_PATTERN.search(sql_type) is not None


def _is_fraction_cast(node: Json) -> bool:
    """Return whether `node` casts a decimal or a float to text."""
    if not is_cast(node) or not count_texts(node):
        return False
    operand_count, result_count = (
        len(_BOUND_FRACTION_PATTERN.findall(str(item.get("return_type"))))
        for item in (node["children"][0], node)
    )
    # The cast of a struct may print one field, and give another a fraction.
    has_added_text = count_texts(node) > count_texts(node["children"][0])
    return operand_count > (0 if has_added_text else result_count)


def _is_text_to_number_cast(node: Json) -> bool:
    """Return whether `node` is a strict cast of computed text to a number."""
    return (
        is_strict_text_cast(node)
        and node["children"][0]["expression_class"] not in ("BOUND_CONSTANT", "BOUND_PARAMETER")
        and _NUMBER_PATTERN.search(convert_type(node["return_type"])) is not None
    )


def _mark_implicit_cast(node: Json) -> Json:
    return node | {"qname": {"path": [_IMPLICIT_CAST]}}


def _mark_printing_cast(node: Json) -> Json:
    return node | {"qname": {"path": [_PRINTING_CAST]}}


def _describe_header_remedy(number_name: str) -> str:
    column_name = number_name.rpartition(".")[2]
    return f"attach the column as text: in a CSV file, write its header as {column_name}::VARCHAR"


def _refuse_comparison(
    query_name: str, text_name: str, number_name: str, is_integer: bool
) -> NoReturn:
    remedy, number_type = _describe_header_remedy(number_name), "DECIMAL(38,18)"
    if is_integer:
        remedy, number_type = "cast the attached column with ::VARCHAR", "BIGINT"
    raise InvalidContractError(
        f"{query_name}: comparing the text {text_name} with the number {number_name} would convert "
        f"the text, so that '0047' would match 47. To compare text, {remedy}. To compare "
        f"numbers, convert the text with TRY_CAST(... AS {number_type})"
    )


def _refuse_parameter(query_name: str, text_name: str, parameter_name: str) -> NoReturn:
    raise InvalidContractError(
        f"{query_name}: comparing the text {text_name} with the number {parameter_name} would "
        "convert the text, so that '0047' would match 47. To compare text, pass a string: in YAML, "
        """quote it, as in --param "name='47'". To compare numbers, convert the text with """
        "TRY_CAST(... AS BIGINT), or DECIMAL for fractions"
    )


def _refuse_printed_number(query_name: str, text_name: str, number_name: str) -> NoReturn:
    raise InvalidContractError(
        f"{query_name}: the number {number_name} is combined as text with {text_name}, but its "
        "cast does not restore the source's spelling: '47.5' would become '47.50'. To keep "
        f"the spelling, {_describe_header_remedy(number_name)}. To choose one, use format()"
    )


def _describe_copied_text(query_name: str, number_name: str) -> str:
    return (
        f"{query_name}: the cast of the number {number_name} to text does not restore the "
        "source's spelling: '47.5' would become '47.50'. To keep the spelling, "
        f"{_describe_header_remedy(number_name)}. To choose one, use format()"
    )


def _is_measuring_text(expression: Expression) -> bool:
    """Return whether `expression` may derive a number from a spelling, as `length` does."""
    if _NUMBER_PATTERN.fullmatch(expression.type) is None:
        return False
    if expression.kind == "cast":  # The whole text of a number converts back to that number.
        return expression.children[0].name != _PRINTING_CAST
    return expression.kind == "function" and expression.name != "struct_extract"


def _replace_kind(origins: _Origins, old_kind: _OriginKind, new_kind: _OriginKind) -> _Origins:
    return frozenset(
        item._replace(kind=new_kind) if item.kind == old_kind else item for item in origins
    )


def _unite_origins(items: Iterable[_Origins]) -> _Origins:
    return frozenset[_Origin]().union(*items)


class _Tracer:
    def __init__(
        self,
        query_name: str,
        number_types: Mapping[str, str],
        parameters: Mapping[str, str],
        opaque_origins: _Origins,
    ) -> None:
        self._query_name = query_name
        self._number_types = number_types
        self._parameters = parameters
        self._opaque_origins = opaque_origins
        self._origins: dict[Relation, list[_Origins]] = {}  # Of each output column
        self._recursions: dict[int, list[_Origins]] = {}  # By CTE index
        self.spelling_errors: dict[str, str] = {}
        self.copied_names: set[str] = set()

    def trace_relations(self, root: Relation) -> None:
        relations, recursions = list_relations([root]), None
        while recursions != self._recursions:
            recursions = dict(self._recursions)
            for relation in relations:
                self._origins[relation] = self._trace_relation(relation)
        origins = _unite_origins(self._origins[root])
        # A returned JSON number has the value of the source, as a returned decimal has.
        self._record_copied_text(origins, includes_json=False)
        self.copied_names = {
            _get_attachment_name(item.name) for item in origins if item.kind.startswith("copied_")
        }

    def _record_copied_text(self, origins: _Origins, *, includes_json: bool = True) -> None:
        kinds = ("copied_text", "copied_json_text", *(["copied_json"] if includes_json else []))
        for name in sorted(item.name for item in origins if item.kind in kinds):
            message = _describe_copied_text(self._query_name, name)
            self.spelling_errors.setdefault(_get_attachment_name(name), message)

    def _trace_relation(self, relation: Relation) -> list[_Origins]:
        inputs = [self._origins[child] for child in relation.inputs]
        columns = [origins for child in inputs for origins in child]

        def trace_all(expressions: Sequence[Expression]) -> list[_Origins]:
            return [self._trace_expression(item, columns) for item in expressions]

        outputs: list[_Origins] = []
        match relation:
            case Scan():
                outputs = [_get_scan_origins(relation, i) for i in range(relation.row_id_index)]
            case Project():
                outputs = trace_all(relation.expressions)
            case Aggregate():
                outputs = trace_all(relation.keys + relation.aggregates)
            case Extend():
                outputs = columns + trace_all(relation.expressions)
            case Filter():
                trace_all(relation.predicates)
                outputs = columns
            case Join():
                trace_all(relation.conditions)
                outputs = columns if relation.outputs_right else inputs[0]
            case SetOperation() | Recursion():
                for operands in zip(*inputs, strict=False):
                    self._check_printed_operands(operands)
                    outputs.append(_unite_origins(operands))
                if isinstance(relation, SetOperation) and not relation.keyword.startswith("UNION"):
                    self._record_copied_text(_unite_origins(outputs))
                if isinstance(relation, Recursion):
                    self._recursions[relation.cte_index] = outputs
            case WorkingTable():
                outputs = self._recursions.get(relation.cte_index, [])
            case Opaque():
                outputs = [_unite_origins(columns) | self._opaque_origins] * len(relation.types)
            case Values():
                outputs = list(
                    map(_unite_origins, zip(*map(trace_all, relation.rows), strict=True))
                )
            case _:
                outputs = columns
        return (outputs + [frozenset()] * len(relation.types))[: len(relation.types)]

    def _trace_expression(self, expression: Expression, columns: Sequence[_Origins]) -> _Origins:
        if expression.kind == "column":
            return columns[expression.index]
        operands = [self._trace_expression(child, columns) for child in expression.children]
        if expression.kind in ("aggregate", "window"):
            # The first clause has the arguments. ORDER BY, FILTER and PARTITION BY only pick rows.
            operands[1:] = [frozenset()] * (len(operands) - 1)
        origins = _unite_origins(operands) | self._find_parameters(expression)
        # The body of a lambda is opaque, so it may compare any operands of its function.
        has_lambda_cast = any(_IMPLICIT_CAST in child.detail for child in expression.children)
        if expression.name == _IMPLICIT_CAST or has_lambda_cast:
            origins |= {_Origin("converted", item.name) for item in origins if item.kind == "text"}
        origins |= self._trace_printing(expression, operands)
        converted, numbers, parameters = (
            sorted(item.name for item in origins if item.kind == kind)
            for kind in ("converted", "attached_number", "parameter")
        )
        if converted and (expression.type == "BOOLEAN" or has_lambda_cast):
            if numbers:
                is_integer = not _has_inexact_text(self._number_types[numbers[0]])
                _refuse_comparison(self._query_name, converted[0], numbers[0], is_integer)
            if parameters:
                _refuse_parameter(self._query_name, converted[0], parameters[0])
        if expression.type and expression.name not in _CONCATENATING_FUNCTIONS:
            self._check_printed_operands(operands)
        if not expression.type:  # A clause, such as the arguments of an aggregate
            return origins
        origins = self._trace_copies(expression, origins)
        has_text = _TEXT_PATTERN.search(expression.type)
        has_number = _NUMBER_PATTERN.search(expression.type)
        return frozenset(
            item for item in origins if (has_text if item.kind in _TEXT_KINDS else has_number)
        )

    def _find_parameters(self, expression: Expression) -> _Origins:
        """Return the number parameters that `expression` is, or whose samples it casts."""
        keys = [expression.name] if expression.kind == "parameter" else []
        for child in expression.children:  # A sample is `CAST(coalesce(value, marker) AS type)`.
            for part in child.children if expression.kind == "cast" else [child]:
                keys += _SAMPLE_PATTERN.findall(part.detail)
        names = filter(None, map(self._parameters.get, keys))
        return frozenset(_Origin("parameter", name) for name in names)

    def _trace_copies(self, expression: Expression, origins: _Origins) -> _Origins:
        """Record a test of a copied number's text, and return `origins` with their new kinds."""
        name = expression.name
        is_test = expression.type == "BOOLEAN" and name not in _ACCEPTED_TESTS
        if is_test or _is_measuring_text(expression):
            is_json_access = not is_test and (expression.kind == "cast" or name.startswith("json_"))
            self._record_copied_text(origins, includes_json=not is_json_access)
        if name in _COMPUTING_FUNCTIONS:
            return frozenset(item for item in origins if item.kind != "copied_number")
        if "JSON" in expression.type:
            if expression.kind == "cast":  # As in `json_group_array`, which concatenates JSON texts
                origins = _replace_kind(origins, "copied_json_text", "copied_json")
            return origins | _replace_kind(origins, "copied_number", "copied_json")
        if "VARCHAR" not in expression.type:
            return origins | _replace_kind(origins, "copied_json", "copied_number")
        origins = _replace_kind(origins, "copied_json", "copied_json_text")
        is_printing = name in (_PRINTING_CAST, *_PRINTING_FUNCTIONS) or any(
            _PRINTING_BODY_PATTERN.search(child.detail) for child in expression.children
        )
        if is_printing and not _NUMBER_PATTERN.search(expression.type):
            return _replace_kind(origins, "copied_number", "copied_text")
        return origins

    def _trace_printing(self, expression: Expression, operands: Sequence[_Origins]) -> _Origins:
        """Return the attached numbers that `expression` converts to text, as `printed` origins."""
        children = expression.children
        has_lambda_cast = any(_PRINTING_BODY_PATTERN.search(child.detail) for child in children)
        is_printing = expression.type == "JSON" or (
            expression.type == "VARCHAR" and expression.name in _PRINTING_FUNCTIONS
        )
        if not (is_printing or has_lambda_cast or expression.name == _PRINTING_CAST):
            return frozenset()
        names = {
            item.name
            for child, origins in zip(children, operands, strict=True)
            if has_lambda_cast or _INEXACT_TEXT_PATTERN.search(child.type)
            for item in origins
            if item.kind == "attached_number" and _has_inexact_text(self._number_types[item.name])
        }
        printed = frozenset(_Origin("printed", name) for name in names)
        if has_lambda_cast:
            self._check_printed_operands([printed, *operands])
        return printed

    def _check_printed_operands(self, operands: Sequence[_Origins]) -> None:
        """Refuse a text column in one of `operands` and a printed number in another."""
        if not any(item.kind == "printed" for origins in operands for item in origins):
            return
        for first, second in permutations(filter(None, operands), 2):
            texts = sorted(item.name for item in first if item.kind == "text")
            numbers = sorted(item.name for item in second if item.kind == "printed")
            if texts and numbers:
                _refuse_printed_number(self._query_name, texts[0], numbers[0])


def _get_scan_origins(scan: Scan, index: int) -> _Origins:
    name = f"{scan.table.owner or 'alliance'}.{scan.table.table}.{scan.names[index]}"
    origins = [_Origin("text", name)] if _TEXT_PATTERN.search(scan.types[index]) else []
    if scan.table.owner == ATTACHED_SCHEMA and _NUMBER_PATTERN.search(scan.types[index]):
        origins.append(_Origin("attached_number", name))
        if _has_inexact_text(scan.types[index]):
            origins.append(_Origin("copied_number", name))
    return frozenset(origins)
