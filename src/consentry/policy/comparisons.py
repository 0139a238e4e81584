"""Finds what a rule compares each parameter with, from the rule's syntax tree."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from functools import lru_cache

from consentry.policy.syntax import Node
from consentry.policy.variables import RULE_DIALECT, VARIABLES

_ANY_PARAMETER = "*"
_ORDER_OPERATORS = ("_<_", "_<=_", "_>_", "_>=_")
EQUALITY_OPERATORS = ("_==_", "_!=_", "@in")
_TEXT_TESTS = ("startsWith", "endsWith", "contains", "matches")
COMPARISON_OPERATORS = (*EQUALITY_OPERATORS, *_ORDER_OPERATORS)
LOGICAL_OPERATORS = ("_&&_", "_||_", "!_")
_KINDS_BY_TYPE = {"string": "text", "int": "number", "bool": "bool"}


@dataclass(frozen=True, slots=True)
class Operand:
    """What a subexpression, or an item of it, may evaluate to."""

    kinds: frozenset[str] = frozenset()  # Of `text`, `number` and `bool`
    literals: tuple[str | int | float | bool, ...] = ()
    parameters: frozenset[str] = frozenset()  # In lower case
    bounds: tuple[str, ...] = ()  # The text literals that are operands of an order operator
    # It may be neither a parameter nor one of `literals`, or its test is not one of equality.
    is_computed: bool = False

    def has_parameter(self, name: str) -> bool:
        return not self.parameters.isdisjoint((name.lower(), _ANY_PARAMETER))


_TEXT, _NUMBER, _BOOLEAN = (
    Operand(frozenset([kind]), is_computed=True) for kind in ("text", "number", "bool")
)
_VARIABLE_OPERANDS = {
    name: Operand(
        frozenset(kind for key, kind in _KINDS_BY_TYPE.items() if key in cel_type), is_computed=True
    )
    for name, (cel_type, _) in VARIABLES.items()
} | {"contract.parameters": Operand(parameters=frozenset([_ANY_PARAMETER]))}

_Comparisons = list[tuple[frozenset[str], Operand]]


def get_compared_operand(expression: str, name: str) -> Operand:
    """Return the union of all that `expression` may compare the parameter `name` with."""
    keys = (name.lower(), _ANY_PARAMETER)
    comparisons = _list_comparisons(expression)
    return _unite_operands(item for names, item in comparisons if not names.isdisjoint(keys))


@lru_cache(4096)
def _list_comparisons(expression: str) -> _Comparisons:
    comparisons: _Comparisons = []
    _infer_operand(RULE_DIALECT.parse_expression(expression), _VARIABLE_OPERANDS, comparisons)
    return comparisons


def _infer_operand(node: Node, scope: Mapping[str, Operand], comparisons: _Comparisons) -> Operand:
    """Describe the value of `node`, and append each comparison in it to `comparisons`."""
    match node:
        case Node("string", text):
            return replace(_TEXT, literals=(text,), is_computed=False)
        case Node("constant", value=None):
            return Operand()
        case Node("constant", value=bool(value)):
            return replace(_BOOLEAN, literals=(value,), is_computed=False)
        case Node("constant", value=int(number) | float(number)):
            return replace(_NUMBER, literals=(number,), is_computed=False)
        case Node("identifier", name):
            return scope.get(name, Operand())
        case Node("comprehension", name, (items, step)):
            item = _infer_operand(items, scope, comparisons)
            item = _TEXT if items == Node("identifier", "contract.parameters") else item
            return _infer_operand(step, {**scope, name: item}, comparisons)
    operands = [_infer_operand(child, scope, comparisons) for child in node.children]
    return _infer_call(node, operands, comparisons)


def _infer_call(node: Node, operands: list[Operand], comparisons: _Comparisons) -> Operand:
    united = _unite_operands(operands)
    match node.text, node.children:
        case "_[_]", (Node("identifier", "contract.parameters"), Node("string", name)):
            return Operand(parameters=frozenset([name.lower()]))
        case "_[_]", _:
            return operands[0]
        case "@in", (_, Node("identifier", "contract.parameters")):
            return _BOOLEAN
        case operator, _ if operator in (*COMPARISON_OPERATORS, *_TEXT_TESTS):
            is_computed = united.is_computed or operator not in EQUALITY_OPERATORS
            for subject, other in (operands, operands[::-1]):
                if operator in _ORDER_OPERATORS:
                    bounds = tuple(item for item in other.literals if isinstance(item, str))
                    other = replace(other, bounds=bounds)
                comparisons.append((subject.parameters, replace(other, is_computed=is_computed)))
            return _BOOLEAN
        case operator, _ if operator in LOGICAL_OPERATORS:
            return _BOOLEAN
        case "_?_:_", _:
            return _unite_operands(operands[1:])
        case "size", (Node("identifier", "contract.parameters"),):  # It reads no value.
            return _NUMBER
        case "size", _:
            comparisons.append((united.parameters, _TEXT))
            return _NUMBER
        case "timestamp" | "duration" | "type", _:  # Their results are not compared as written.
            return Operand(is_computed=True)
        case "string" | "int" | "uint" | "double" | "bool", _:
            kinds = frozenset([_KINDS_BY_TYPE.get(node.text, "number")])
            return Operand(kinds, parameters=united.parameters, is_computed=True)
    return united if node.kind == "list" else replace(united, is_computed=True)


def _unite_operands(operands: Iterable[Operand]) -> Operand:
    items = list(operands)
    return Operand(
        frozenset(kind for item in items for kind in item.kinds),
        tuple(literal for item in items for literal in item.literals),
        frozenset(name for item in items for name in item.parameters),
        tuple(bound for item in items for bound in item.bounds),
        any(item.is_computed for item in items),
    )
