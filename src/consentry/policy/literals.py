"""Finds the literals that a rule compares with a variable, and refuses those that cannot match."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import get_args

from consentry.ir.plan import ColumnUse
from consentry.model.conversion import suggest_name
from consentry.model.errors import InvalidPolicyError
from consentry.policy.syntax import Node
from consentry.policy.variables import RULE_DIALECT, VARIABLES

_VARIABLE_KINDS = {
    **dict.fromkeys(("requester", "owners", "approvers", "recipients", "escrows"), "member"),
    **dict.fromkeys(("reuse_recipients", "join_key_receivers"), "member"),
    "tables": "table",
    **dict.fromkeys(("columns", "column_uses", "join_keys"), "column"),
    **dict.fromkeys(("run_parameters", "attached_frames", "attached_runs"), "name"),
    "partition_by": "result column",
    "requester_user": "user",
    **dict.fromkeys(("purpose", "reuse_purposes"), "purpose"),
    **dict.fromkeys(("template_hash", "function_hash"), "hash"),
}
# By kind: a pattern that each value of such a variable matches, and its description
_FORMATS = {
    "member": (r"[^*/]+", 'a member name, without a user or "*"'),
    "table": (r"[^*.A-Z]+", 'a table name in lower case, without an owner or "*"'),
    "column": (r"[^*.A-Z]+\.(?!\*$)[^A-Z]+", 'table.column in lower case, without "*"'),
    "name": (r"[^*.$A-Z]+", "a name in lower case, without a prefix"),
    "result column": (r"(?!\*$)[^A-Z]*", "a column name in lower case"),
    "user": (r"(?!\*$).*", 'a user name, without a member or "*"'),
    "purpose": (r"[^*]*", 'a purpose without "*"'),
    "substring": (r"[^*A-Z]*", 'a part of a name in lower case, without "*"'),
    "hash": (r"(?:[0-9a-f]{64})?", "the 64 hexadecimal digits that `consentry explain` prints"),
    "use": ("|".join(get_args(ColumnUse)), f"one of {', '.join(get_args(ColumnUse))}"),
}
_LOWER_CASE_KINDS = ("table", "column", "name")
_COLUMN_SUFFIX = "column suffix"
_TEMPLATE_HASH = Node("identifier", "contract.template_hash")


@dataclass(frozen=True, slots=True)
class _Operand:
    """What a subexpression may evaluate to. For a list or a map, it describes the items or keys."""

    kinds: frozenset[str | None] = frozenset()  # Of the values that are no literals, if known
    literals: tuple[str, ...] = ()
    container: str | None = None  # "list" or "map"

    @property
    def kind(self) -> str | None:
        return next(iter(self.kinds)) if len(self.kinds) == 1 else None


_UNKNOWN = _Operand(frozenset([None]))
_VARIABLE_OPERANDS = {
    f"contract.{name}": _Operand(frozenset([kind]), (), container if separator else None)
    for name, kind in _VARIABLE_KINDS.items()
    for container, separator, _ in [VARIABLES[f"contract.{name}"][0].partition("<")]
}


def iter_literals(expression: str) -> Iterator[tuple[str, str]]:
    """Yield each text that `expression` compares with a variable or its items, and its kind."""
    return (item for item in _list_comparisons(expression) if item[1] != _COLUMN_SUFFIX)


def list_column_suffixes(expression: str) -> list[str]:
    """Return each `name` for which `expression` tests a column with `endsWith(".name")`."""
    return [text for text, kind in _list_comparisons(expression) if kind == _COLUMN_SUFFIX]


def may_select_hash(expression: str, template_hash: str) -> bool:
    """Return whether `expression` reads the template hash, except to compare it with others."""
    return _selects_hash(RULE_DIALECT.parse_expression(expression), template_hash)


def _selects_hash(node: Node, template_hash: str) -> bool:
    if node.text in ("_==_", "_!=_", "@in") and _TEMPLATE_HASH in node.children:
        other = node.children[1 - node.children.index(_TEMPLATE_HASH)]
        items = other.children if other.kind == "list" else (other,)
        return any(item.kind != "string" or item.text == template_hash for item in items)
    return node == _TEMPLATE_HASH or any(_selects_hash(n, template_hash) for n in node.children)


def check_literals(
    entry_name: str,
    expression: str,
    columns_by_table: Mapping[str, Collection[str]],
    members: Collection[str],
) -> None:
    """Raise `InvalidPolicyError` if `expression` compares a variable with an impossible value."""
    columns = [f"{t}.{name.lower()}" for t, names in columns_by_table.items() for name in names]
    for text, kind in iter_literals(expression):
        pattern, description = _FORMATS[kind]
        member, separator, _ = text.partition("/")
        has_member_prefix = kind == "user" and separator and member in members
        if re.fullmatch(pattern, text) and not has_member_prefix:
            continue
        hint = ""
        if kind == "column":
            suffix = "." + text.lower().rpartition(".")[2]
            matches = [name for name in columns if name.endswith(suffix)]
            hint = f"; {suggest_name(text, matches or columns)}"
            if matches:
                hint += f' For any table, write contract.columns.exists(c, c.endsWith("{suffix}"))'
        raise InvalidPolicyError(
            f"the `when` of {entry_name!r} has {text[:200]!r}, which can never match; expected "
            f"{description}{hint}"
        )


def _list_comparisons(expression: str) -> list[tuple[str, str]]:
    comparisons: list[tuple[str, str]] = []
    if expression:
        _infer_operand(RULE_DIALECT.parse_expression(expression), _VARIABLE_OPERANDS, comparisons)
    return comparisons


def _infer_operand(
    node: Node, scope: Mapping[str, _Operand], comparisons: list[tuple[str, str]]
) -> _Operand:
    """Describe the value of `node`, and append each (literal, kind) in it to `comparisons`."""
    if node.kind == "string":
        return _Operand(literals=(node.text,))
    if node.kind == "identifier":
        # The accumulator of `filter` and `map` starts as an empty list.
        return _Operand(container="list") if node.text[0] == "@" else scope.get(node.text, _UNKNOWN)
    if node.kind == "comprehension":
        items, step = node.children
        item = replace(_infer_operand(items, scope, comparisons), container=None)
        return _infer_operand(step, {**scope, node.text: item}, comparisons)
    operands = [_infer_operand(child, scope, comparisons) for child in node.children]
    if node.kind in ("list", "map"):
        return _unite_operands(operands[:: 2 if node.kind == "map" else 1], node.kind)
    return _infer_call(node.text, operands, comparisons)


def _infer_call(
    function: str, operands: Sequence[_Operand], comparisons: list[tuple[str, str]]
) -> _Operand:
    match function, operands:
        case "_==_" | "_!=_" | "@in", _ if all(
            item.container == "list" and item.literals for item in operands
        ):
            pass  # The items of a tuple have different kinds.
        case "_==_" | "_!=_" | "@in", [left, right]:
            comparisons += _pair_literals(left, right)
        case "_[_]", [_Operand(container="map") as mapping, key]:
            comparisons += _pair_literals(mapping, key)
            if mapping.kind == "column":
                return _Operand(frozenset(["use"]), container="list")
        case "_[_]", [_Operand(container="list") as items, _]:
            return _Operand(items.kinds)
        case "_+_", _ if any(item.container == "list" for item in operands):
            return _unite_operands(operands, "list")
        case "_?_:_", [_, *branches]:
            united = _unite_operands(branches, branches[0].container or branches[1].container)
            return replace(united, literals=tuple(filter(None, united.literals)))  # "" is a default
        case "startsWith" | "endsWith" | "contains", [value, part] if (
            value.kind in _LOWER_CASE_KINDS
        ):
            for text in part.literals:
                comparisons.append((text, "substring"))
                if (function, value.kind, text[:1]) == ("endsWith", "column", "."):
                    comparisons.append((text[1:], _COLUMN_SUFFIX))
    return _UNKNOWN


def _unite_operands(operands: Sequence[_Operand], container: str | None) -> _Operand:
    kinds = frozenset(kind for item in operands for kind in item.kinds)
    return _Operand(kinds, tuple(text for item in operands for text in item.literals), container)


def _pair_literals(left: _Operand, right: _Operand) -> list[tuple[str, str]]:
    return [
        (text, variable.kind)
        for variable, other in ((left, right), (right, left))
        if variable.kind is not None
        for text in other.literals
        if text not in variable.literals
    ]
