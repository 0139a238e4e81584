"""Finds the literals that a rule compares with a variable, and refuses those that cannot match."""

import re
from collections.abc import Collection, Iterator, Mapping
from typing import get_args

from consentry.ir.plan import ColumnUse
from consentry.model.conversion import suggest_name
from consentry.model.errors import InvalidPolicyError
from consentry.policy.expressions import STRING_LITERAL_PATTERN, list_string_literals

_VARIABLE_KINDS = {
    **dict.fromkeys(("requester", "owners", "approvers", "recipients", "escrows"), "member"),
    **dict.fromkeys(("reuse_recipients", "join_key_receivers"), "member"),
    "tables": "table",
    **dict.fromkeys(("columns", "column_uses", "join_keys"), "column"),
    **dict.fromkeys(("run_parameters", "attached_frames", "attached_runs"), "name"),
    "partition_by": "result column",
    "requester_user": "user",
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
    "hash": (r"(?:[0-9a-f]{64})?", "the 64 hexadecimal digits that `consentry explain` prints"),
    "use": ("|".join(get_args(ColumnUse)), f"one of {', '.join(get_args(ColumnUse))}"),
}
_LIST = rf"\[(?:\s*{STRING_LITERAL_PATTERN}\s*,?)*\s*\]"
_LITERALS = rf"({STRING_LITERAL_PATTERN}|{_LIST})"
_OPERATOR = r"\s*(?:==|!=|\bin\b)\s*"
_MACRO = r"\s*\.\s*(?:all|exists|exists_one|filter|map)\s*\(\s*(\w+)\s*,"
_USES = r"contract\s*\.\s*column_uses\s*\[[^\[\]]*\]"
# The pattern of each operand, with the kind of its value or of its items
_OPERANDS = [
    *((rf"contract\s*\.\s*{name}\b", kind) for name, kind in _VARIABLE_KINDS.items()),
    (_USES, "use"),
]


def iter_literals(expression: str) -> Iterator[tuple[str, str]]:
    """Yield each text that `expression` compares with a variable or its items, and its kind."""
    lists = re.findall(f"({_LIST}){_MACRO}", expression)
    for operand, kind in _list_operands(expression):
        whole = rf"{operand}(?!\s*[\[.])"
        patterns = [rf"{_LITERALS}{_OPERATOR}{whole}", rf"{whole}{_OPERATOR}{_LITERALS}(?!\s*[+.])"]
        if kind != "use" and ("column_uses" in operand or "attached_frames" in operand):  # A map
            patterns.append(rf"{operand}\s*\[\s*{_LITERALS}\s*\]")
        else:
            patterns.append(rf"{operand}\s*\[\s*\d+\s*\]{_OPERATOR}{_LITERALS}")
        texts = [
            match[1]
            for pattern in patterns
            for match in re.finditer(pattern, expression)
            if not expression[: match.start()].rstrip().endswith("+")  # Part of a longer text
        ]
        texts += [
            items
            for items, item in lists
            if re.search(rf"\b{item}{_OPERATOR}{whole}|{whole}{_OPERATOR}{item}\b", expression)
            or re.search(rf"{operand}\s*\[\s*{item}\s*\]", expression)
        ]
        yield from ((text, kind) for item in texts for text in list_string_literals(item))


def list_column_suffixes(expression: str) -> list[str]:
    """Return each `name` for which `expression` tests a column with `endsWith(".name")`."""
    call = rf"\s*\.\s*endsWith\s*\(\s*({STRING_LITERAL_PATTERN})\s*\)"
    literals = (
        literal
        for operand, kind in _list_operands(expression)
        if kind == "column"
        for literal in re.findall(operand + call, expression)
    )
    return [literal[2:-1] for literal in literals if literal[1] == "."]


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


def _list_operands(expression: str) -> list[tuple[str, str]]:
    """Return `_OPERANDS`, and each variable of a macro that iterates over one kind only."""
    kinds_by_item: dict[str, list[str]] = {}
    for operand, kind in _OPERANDS:
        for item in re.findall(operand + _MACRO, expression):
            kinds_by_item.setdefault(item, []).append(kind)
    items = re.findall(_MACRO, expression)
    return _OPERANDS + [
        (rf"(?<![\w.]){item}\b", kinds[0])
        for item, kinds in kinds_by_item.items()
        if len(set(kinds)) == 1 and len(kinds) == items.count(item)
    ]
