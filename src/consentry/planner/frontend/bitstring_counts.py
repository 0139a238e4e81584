"""Handles `bitstring_agg(x)`, which takes its range from the statistics of a stored column.

A fragment has no statistics, and the positions of the bits would depend on rows outside the flows.
"""

from consentry.dialect.database import Json, SqlError
from consentry.dialect.syntax import (
    format_expression,
    iter_nodes,
    list_named_items,
    parse_expression,
)
from consentry.planner.frontend.validation import get_position


def rewrite_bitstring_counts(root: Json) -> None:
    """Replace `bit_count(bitstring_agg(x))` by a distinct count, and refuse other such calls."""
    for node in list(iter_nodes(root)):
        for item in list_named_items(node):
            if not item["alias"] and any(map(_is_unbounded_call, iter_nodes(item))):
                item["alias"] = format_expression(item)
        arguments = [argument["expression"] for argument in node.get("arguments", ())]
        if _get_name(node) == "bit_count" and any(map(_is_unbounded_call, arguments)):
            count = parse_expression("count(0)")
            arguments[0].update(
                {key: count[key] for key in ("function_name", "qualified_name")}, distinct=True
            )
            call = parse_expression("nullif(0, 0)")
            node.update(
                call, alias=node["alias"], arguments=[*node["arguments"], call["arguments"][1]]
            )
        elif _is_unbounded_call(node):
            raise SqlError(
                "bitstring_agg needs its range, as in bitstring_agg(x, 1, 100)", get_position(node)
            )


def _get_name(node: Json) -> str:
    return str(node.get("function_name", "")).lower()


def _is_unbounded_call(node: Json) -> bool:
    return _get_name(node) == "bitstring_agg" and len(node["arguments"]) == 1
