"""Shrinks a differing query by editing its syntax tree."""

import re
from dataclasses import replace

from consentry.dialect.database import SqlError, format_query, parse_statements
from consentry.dialect.syntax import iter_nodes
from tests.differential.queries import Statement
from tests.differential.reference import QUERY_ERRORS, select_parameters

_OPTIONAL_FIELDS = ("where_clause", "having", "qualify", "filter", "filter_expr")
_REPLACEMENT_COUNT_MAX = 6


def reduce_case(checker, outcome):
    """Return the outcome of a locally minimal query that differs in the same way."""
    kind, index, has_changed = _get_kind(outcome), 0, False
    while True:
        statement = outcome.case.statement
        (root,) = parse_statements(statement.sql)
        length, holder = len(format_query(root)), {"root": root}
        edits = list(_iter_edits(holder))
        if index >= len(edits) and not has_changed:
            return outcome
        index, has_changed = (0, False) if index >= len(edits) else (index, has_changed)
        for container, key, value in edits[index:]:
            original, container[key] = container[key], value
            try:
                sql = format_query(holder["root"])
                smaller = Statement(sql, sql, select_parameters(sql, statement.parameters))
                later = smaller if outcome.case.later in (None, statement) else outcome.case.later
                if len(sql) < length:
                    candidate = checker.check_case(
                        replace(outcome.case, statement=smaller, later=later)
                    )
                    if _get_kind(candidate) == kind:
                        outcome, has_changed = candidate, True
                        break
            except (SqlError, *QUERY_ERRORS):
                pass
            container[key] = original
            index += 1


def _get_kind(outcome):
    return outcome.verdict, re.findall(r"^[^:]*|failed: .{20}|schema", outcome.reason)


def _get_role(node):
    if "cte_map" in node:
        return "query"
    return "expression" if "class" in node else "table" if "sample" in node else None


def _iter_edits(root):
    """Yield (container, key, new value), outermost first."""
    for node in iter_nodes(root):
        for key, value in node.items():
            if key in _OPTIONAL_FIELDS and value:
                yield node, key, None
            if isinstance(value, list) and all(isinstance(item, dict) for item in value):
                for index in range(len(value)):
                    yield node, key, value[:index] + value[index + 1 :]
                    yield from ((value, index, item) for item in _list_replacements(value[index]))
            elif isinstance(value, dict):
                yield from ((node, key, item) for item in _list_replacements(value))


def _list_replacements(node):
    if (role := _get_role(node)) is None:
        return []
    parts = [part for part in iter_nodes(node) if part is not node and _get_role(part) == role]
    alias = {"alias": node["alias"]} if role == "expression" else {}
    return [part | alias for part in parts[:_REPLACEMENT_COUNT_MAX]]
