"""Replaces `arg_min_nulls_last` and `arg_max_nulls_last`, except in the form with a count.

DuckDB 2.0.1 forgets that a key is NULL when it combines the states of two threads or tasks.
"""

from copy import deepcopy

from consentry.dialect.database import Json
from consentry.dialect.syntax import (
    format_expression,
    iter_nodes,
    list_named_items,
    parse_expression,
)

# The key is never NULL, and that of a NULL value loses against every other.
_REPLACEMENTS = {
    "arg_min_nulls_last": "arg_min_null(arg, struct_pack(a := val IS NULL, b := val))",
    "arg_max_nulls_last": "arg_max_null(arg, struct_pack(a := val IS NOT NULL, b := val))",
}


def rewrite_nulls_last_calls(root: Json) -> None:
    for node in iter_nodes(root):  # It descends into each call after its replacement
        for item in list_named_items(node):
            has_call = not item["alias"] and any(map(_find_operands, iter_nodes(item)))
            # Only a star outside the item's subqueries expands it to several columns.
            own_parts = iter_nodes(item, lambda part: "cte_map" in part)
            if has_call and all(part.get("class") != "STAR" for part in own_parts):
                item["alias"] = format_expression(item)
        if operands := _find_operands(node):
            call = deepcopy(parse_expression(_REPLACEMENTS[node["function_name"].lower()]))
            for column in [part for part in iter_nodes(call) if "column_names" in part]:
                operand = deepcopy(operands[column["column_names"][0]])
                operand["alias"] = column["alias"]
                column.clear()
                column.update(operand)
            keys = ("function_name", "qualified_name", "schema", "catalog", "arguments")
            node.update({key: call[key] for key in keys})
            # With DISTINCT, a sort key must be an argument. Only its ties matter here.
            for order in node.get("arg_orders") or node.get("order_bys", {}).get("orders", ()):
                if format_expression(order["expression"]) == format_expression(operands["val"]):
                    order["expression"] = deepcopy(call["arguments"][1]["expression"])


def _find_operands(node: Json) -> dict[str, Json]:
    """Return the operands by name, or none unless `node` is a call to replace."""
    if node.get("function_name", "").lower() not in _REPLACEMENTS:
        return {}
    arguments = [(item["name"].lower(), item["expression"]) for item in node["arguments"]]
    path = node["qualified_name"]["path"][:-1]
    if not {name.lower() for name in path} <= {"system", "main"}:  # As in `id.arg_min(key)`
        arguments.insert(0, ("", parse_expression("arg") | {"column_names": path}))
    pairs = zip(("arg", "val", "n"), arguments, strict=False)
    operands = {name or default_name: operand for default_name, (name, operand) in pairs}
    return operands if operands.keys() == {"arg", "val"} else {}
