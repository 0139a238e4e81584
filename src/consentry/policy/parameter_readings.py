"""The other values that SQL may read for a parameter, depending on what it is compared with.

A rule approves only if it matches each of them, and rejects if it matches any.
"""

import re
from collections.abc import Collection, Iterator, Mapping
from dataclasses import replace
from decimal import ROUND_HALF_EVEN, ROUND_HALF_UP, Decimal
from itertools import islice, product
from math import prod
from typing import Any

from consentry.ir.plan import PlanRequest
from consentry.model.errors import InvalidRequestError
from consentry.policy.comparisons import (
    COMPARISON_OPERATORS,
    EQUALITY_OPERATORS,
    LOGICAL_OPERATORS,
    get_compared_operand,
)
from consentry.policy.compound_readings import list_possible_values
from consentry.policy.expressions import (
    STRING_LITERAL_PATTERN,
    EvaluationError,
    list_string_literals,
)
from consentry.policy.parameter_uses import is_used_as_list, list_cast_scales
from consentry.policy.syntax import Node
from consentry.policy.time_readings import list_time_readings
from consentry.policy.typed_readings import (
    BOOLEAN_TEXTS,
    list_typed_readings,
    parse_number,
    round_number,
    to_cel_number,
)
from consentry.policy.variables import RULE_DIALECT

# By parameter name in lower case: the scalar types to which the binder may convert its value
Conversions = Mapping[str, Collection[str]]

_READING_COUNT_MAX = 256
_ROUNDING_MODES = (ROUND_HALF_EVEN, ROUND_HALF_UP)  # Which one applies depends on the source type
_TIME_TEXT = re.compile(r"\d{1,2}(:\d{1,2}){1,2}(?!\d)", re.ASCII)
_NUMBER_LITERAL = re.compile(r"(?<![\w.])-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?")
_TOKEN = re.compile(rf"{STRING_LITERAL_PATTERN}|&&|\|\||\w+(?:\s*\()?|.", re.DOTALL)
_PARAMETERS = Node("identifier", "contract.parameters")
_HAS_CALL = re.compile(
    rf"{STRING_LITERAL_PATTERN}|\bhas\(\s*contract\.parameters\.(?P<name>\w+)\s*\)", re.DOTALL
)
_SIZE_TEST = re.compile(r"\bsize\s*\([\w.\s]*\)\s*[<>=!]=?\s*\d+(?![\w.])")
# A whole term that gives an optional parameter a default. Its groups are the two branches.
_BRANCH = r"((?:[^()?:]|\((?:[^()]|\([^()]*\))*\))*)"
_PRESENCE_TEST = re.compile(rf"[&|(!\s]*has\([\w.\s]*\)\s*\?{_BRANCH}:{_BRANCH}[)\s]*")
# Any use of the map but the selection of one name, or a test for one
_WHOLE_MAP = re.compile(
    rf"(?<!in contract\.)\bparameters\b"
    rf"(?!\s*(?:\.\s*\w+\b(?!\s*\()|\[\s*{STRING_LITERAL_PATTERN}\s*\]))"
)


def iter_readings(parameters: dict[str, Any], expression: str) -> Iterator[dict[str, Any]]:
    """Yield `parameters` with each one that `expression` names converted, then with all."""
    terms, converted = _split_terms(expression), {}
    for name, value in parameters.items():
        if text := _select_terms(terms, name):
            items = value if isinstance(value, list) else [value]
            texts = [item for item in items if isinstance(item, str)]
            literals = _index_literals(text)
            time_readings = list_time_readings(texts, list_string_literals(text))
            readings = [
                _convert_value(value, literals, times)
                for index, times in enumerate(time_readings)
                if times not in time_readings[:index]
            ]
            if readings := [item for item in readings if repr(item) != repr(value)]:
                converted[name] = readings
    for name, readings in converted.items():
        yield from (parameters | {name: reading} for reading in readings)
    if len(converted) > 1:
        for index in range(max(map(len, converted.values()))):
            yield parameters | {n: items[index % len(items)] for n, items in converted.items()}


def iter_possible_readings(
    parameters: dict[str, Any], expression: str, computation: PlanRequest, conversions: Conversions
) -> Iterator[dict[str, Any]]:
    """Yield `parameters` with some rounded, or replaced by literals that they may denote."""
    terms = _split_terms(expression)
    values = {name: [value] for name, value in parameters.items()}
    for name, value in parameters.items():
        if text := _select_terms(terms, name):
            may_be_list = is_used_as_list(computation, name)
            values[name] += list_possible_values(value, text, is_used_as_list=may_be_list)
            scales = list_cast_scales(computation, name, conversions.get(name.lower(), ()))
            for scale, mode in product(scales, _ROUNDING_MODES):
                if (rounded := _round_value(value, scale, mode)) not in values[name]:
                    values[name].append(rounded)
    yield from _iter_combinations(values)


def iter_typed_readings(
    parameters: dict[str, Any], expression: str, computation: PlanRequest, conversions: Conversions
) -> Iterator[dict[str, Any]]:
    """Yield `parameters` with some converted to a type that `expression` compares them with."""
    values = {}
    for name, value in parameters.items():
        compared = get_compared_operand(expression, name)
        sql_types = conversions.get(name.lower(), ())
        values[name] = [value, *list_typed_readings(value, compared, computation, name, sql_types)]
        for other_name in filter(compared.has_parameter, parameters):
            values[name] += _list_paired_readings(value, parameters[other_name])
    yield from _iter_combinations(values)


def _list_paired_readings(value: Any, other: Any) -> list[Any]:
    """Return readings under which `value` compares with another parameter's as their numbers do."""
    others = other if isinstance(other, list) else [other]
    spellings, by_number = set(others), {_convert_to_number(item): item for item in others}

    def respell_item(item: Any) -> Any:
        return item if item in spellings else by_number.get(_convert_to_number(item), item)

    reading = list(map(respell_item, value)) if isinstance(value, list) else respell_item(value)
    if reading != value:
        return [reading]
    if isinstance(value, str) and isinstance(other, str):
        number, other_number = _convert_to_number(value), _convert_to_number(other)
        if not isinstance(number, str) and not isinstance(other_number, str):
            return [number] * ((value < other) != (number < other_number))
    return []


def _iter_combinations(values: dict[str, list[Any]]) -> Iterator[dict[str, Any]]:
    """Yield each combination of `values` except the first, which has the written ones."""
    if prod(map(len, values.values())) > _READING_COUNT_MAX:
        raise EvaluationError(f"its parameters have over {_READING_COUNT_MAX} possible readings")
    for reading in islice(product(*values.values()), 1, None):
        yield dict(zip(values, reading, strict=True))


def iter_number_readings(parameters: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """Yield `parameters` with each numeric text or Boolean as a number, then with all of them."""
    numbers = {name: _convert_to_number(value) for name, value in parameters.items()}
    yield from (parameters | {name: number} for name, number in numbers.items())
    yield numbers


def resolve_presence_tests(expression: str, names: Collection[str]) -> str:
    """Replace each `has(contract.parameters.NAME)` by whether `names` contains NAME."""
    return _HAS_CALL.sub(
        lambda match: str(match["name"] in names).lower() if match["name"] else match[0], expression
    )


def reads_parameters(
    expression: str, names: Collection[str], *, ignores_float_tests: bool = False
) -> bool:
    """Return whether `expression` may read one of the parameters `names`, given in lower case.

    `ignores_float_tests` omits the reads for which an integer and a float are interchangeable:
    a read of the names, a comparison with floats, and a test for equality with non-numeric text.
    """
    if not (names and expression):
        return False
    try:
        root = RULE_DIALECT.parse_expression(expression)
    except InvalidRequestError:
        return True
    return _selects_parameter(_remove_float_tests(root) if ignores_float_tests else root, names)


def _selects_parameter(node: Node, names: Collection[str]) -> bool:
    if (name := _get_selected_name(node)) is not None:
        return name in names
    return node == _PARAMETERS or any(_selects_parameter(item, names) for item in node.children)


def _get_selected_name(node: Node) -> str | None:
    match node:
        case Node("call", "_[_]", (mapping, Node("string", name))) | Node(
            "call", "@in", (Node("string", name), mapping)
        ) if mapping == _PARAMETERS:
            return name.lower()
    return None


def _remove_float_tests(node: Node) -> Node:
    children = node.children
    others = tuple(item for item in children if not _is_parameter_value(item))
    match node:
        case Node("comprehension", _, (items, step)) if items == _PARAMETERS:
            children = (step,)  # It iterates over the names.
        case Node("call", "@in", (name, mapping)) if mapping == _PARAMETERS:
            children = (name,)
        case Node("call", "size", (mapping,)) if mapping == _PARAMETERS:
            children = ()
        case Node("call", "_==_" | "_!=_") if {*children} == {_PARAMETERS, Node("map")}:
            children = ()
        case Node("call", operator) if operator in LOGICAL_OPERATORS:
            children = others  # A Boolean parameter
        case Node("call", operator) if operator in COMPARISON_OPERATORS and others:
            if all(_is_non_integer(item, operator) for item in others):
                children = ()
    return replace(node, children=tuple(map(_remove_float_tests, children)))


def _is_parameter_value(node: Node) -> bool:
    match node:
        case Node("call", "double" | "string", (operand,)):
            return _is_parameter_value(operand)
        case Node("call", "_[_]", (mapping, Node("string" | "identifier"))):
            return mapping == _PARAMETERS
    return False


def _is_non_integer(node: Node, operator: str) -> bool:
    """Return whether `node` is a literal with which `operator` does not test for an integer."""
    if node.kind == "list":
        return all(_is_non_integer(item, operator) for item in node.children)
    if node.kind == "string":
        return operator in EQUALITY_OPERATORS and parse_number(node.text.strip()) is None
    return type(node.value) is float


def is_boolean(value: Any) -> bool:
    """Return whether `value` is a Boolean or a list of them."""
    return any(map(is_boolean, value)) if isinstance(value, list) else isinstance(value, bool)


def _convert_to_number(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_convert_to_number, value))
    if isinstance(value, bool):
        return int(value)
    if not isinstance(value, str) or (number := parse_number(value.strip())) is None:
        return value
    return to_cel_number(number)


def _round_value(value: Any, scale: int, mode: str) -> Any:
    if isinstance(value, list):
        return [_round_value(item, scale, mode) for item in value]
    if not isinstance(value, float | str | Decimal) or (number := parse_number(str(value))) is None:
        return value
    if (rounded := round_number(number, scale, mode)) != number:
        return float(rounded) if scale else int(rounded)
    return value


def _select_terms(terms: list[str], name: str) -> str:
    selection = re.compile(rf"parameters\W+{re.escape(name)}\b")
    selected = (term for term in terms if selection.search(term) or _WHOLE_MAP.search(term))
    return " ".join(map(_remove_uncompared_literals, selected))


def _remove_uncompared_literals(term: str) -> str:
    """Remove the Boolean branches that are the result of `term`, and each bound of a `size`."""
    if match := _PRESENCE_TEST.fullmatch(term):
        term = ":".join(item for item in match.groups() if item.strip() not in BOOLEAN_TEXTS)
    return _SIZE_TEST.sub("", term)


def _split_terms(expression: str) -> list[str]:
    """Split `expression` at each `&&` and `||` that is not inside a call, such as `exists`."""
    terms = [""]
    are_calls: list[bool] = []  # Per open parenthesis
    for token in _TOKEN.findall(expression):
        if token in ("&&", "||") and not any(are_calls):
            terms.append("")
        elif token.endswith("("):
            are_calls.append(token != "(")
        elif token == ")":
            del are_calls[-1:]
        terms[-1] += token
    return terms


def _index_literals(expression: str) -> dict[Decimal | str, Any]:
    """Return the literals of `expression`, by their `repr` and by what they may denote."""
    code = re.sub(STRING_LITERAL_PATTERN, "''", expression)
    numbers = [
        int(text) if text.lstrip("-").isdigit() else float(text)
        for text in _NUMBER_LITERAL.findall(code)
    ]
    literals: dict[Decimal | str, Any] = {
        number: literal
        for literal in (*numbers, *list_string_literals(expression))
        if (number := parse_number(str(literal))) is not None
    }
    for word in re.findall(r"\b(?:true|false)\b", code):
        literals |= dict.fromkeys(BOOLEAN_TEXTS[word], word == "true")
    return literals | {repr(text): text for text in list_string_literals(expression)}


def _convert_value(
    value: Any, literals: dict[Decimal | str, Any], times: dict[str, str | None]
) -> Any:
    if isinstance(value, list):
        return [_convert_value(item, literals, times) for item in value]
    if isinstance(value, str) and repr(value) in literals:
        return value
    if value in times:
        return times[value]
    text = str(value).strip()
    if match := _TIME_TEXT.match(text):
        return ":".join(part.zfill(2) for part in match[0].split(":")) + text[match.end() :]
    number = Decimal(value) if isinstance(value, bool) else parse_number(text)
    return literals[number] if number in literals else literals.get(text.lower(), value)
