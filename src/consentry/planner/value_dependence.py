"""Decides whether DuckDB binds a statement differently once it knows the values of parameters.

A plan is derived without values, but the statement runs with them. `date_part($unit, x)` is then
a BIGINT instead of a DOUBLE, and `typeof` of it is another constant. So the statement is bound
again with values, and the two plans are compared at each position of the text.

Fixed probe values select the conservative plan, so that flows do not depend on values. A contract's
own values are then checked against any other plan.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property

import msgspec

from consentry.planner.bound_expressions import convert_type
from consentry.planner.database import RESERVED_PREFIX, Json, SqlError, bind_query
from consentry.planner.parameters import SAMPLE_PREFIX, list_sample_texts
from consentry.planner.plan_format import NO_INDEX
from consentry.planner.statements import Statement
from consentry.planner.syntax import iter_nodes

# A date part, a JSON path with a wildcard, the last step of such a path, a format with a zone, and
# the text that an optional filter turns into NULL
_TEXT_PROBES = ("year", "$[*]", "*", "%z", "")
_PLACEHOLDER_PREFIX = f"${RESERVED_PREFIX}_value_"
_PLACEHOLDER = re.compile(rf"{re.escape(_PLACEHOLDER_PREFIX)}(\d+)")

_Position = tuple[int, int]  # The offset and the length of an expression's text


@dataclass(frozen=True)
class BindingForm:
    """A form of `statement` that binds. Its tables must be declared while a method runs."""

    statement: Statement
    saved_labels: Collection[str]
    parameter_uses: Sequence[str]
    marks_conjuncts: bool

    @cached_property
    def sql(self) -> str:
        return self._format_sql(self.parameter_uses)

    def _format_sql(self, parameter_uses: Sequence[str]) -> str:
        return self.statement.format_for_binding(
            self.saved_labels, parameter_uses, marks_conjuncts=self.marks_conjuncts
        )

    def depends_on_probes(self) -> bool:
        types = self.statement.parameters.argument_types
        others = {name: list_sample_texts(t)[1] for name, t in types.items() if t != "VARCHAR"}
        text_names = [name for name in types if name not in others]
        probes = [others, *(dict.fromkeys(text_names, text) for text in _TEXT_PROBES)]
        return any(map(self._depends_on_probe, probes))

    def _depends_on_probe(self, texts: Mapping[str, str]) -> bool:
        """Bisect `texts` if a function refuses one of them."""
        with suppress(SqlError):
            return self.depends_on_values(texts)
        items, middle = list(texts.items()), len(texts) // 2
        halves = (items[:middle], items[middle:]) if middle else ()
        return any(self._depends_on_probe(dict(half)) for half in halves)

    def depends_on_values(self, texts: Mapping[str, str]) -> bool:
        """Return whether the values `texts`, by name, change the plan. Raises `SqlError`."""
        parameters = self.statement.parameters
        constants = {
            id(node): parameters.format_value(node, texts[name])
            for node in parameters.nodes
            if (name := node["identifier"].lower()) in texts and name in parameters.argument_types
        }
        if not constants:
            return False
        pairs = [
            (use, constants.get(id(node), use))
            for node, use in zip(parameters.nodes, self.parameter_uses, strict=True)
        ]
        return _differ(*(bind_query(self._format_aligned(pairs, index)) for index in range(2)))

    def _format_aligned(self, pairs: Sequence[tuple[str, str]], index: int) -> str:
        """Write item `index` of each pair, padded so that both items give the same positions."""

        def format_use(match: re.Match[str]) -> str:
            encoded = [sql.encode() for sql in pairs[int(match[1])]]
            return f"({encoded[index].ljust(max(map(len, encoded))).decode()})"

        return _PLACEHOLDER.sub(format_use, self._template)

    @cached_property
    def _template(self) -> str:
        indexes = range(len(self.parameter_uses))
        return self._format_sql([f"{_PLACEHOLDER_PREFIX}{index}" for index in indexes])


def _differ(planned: Json, actual: Json) -> bool:
    """The binder may fold, replace or move an expression, if its type and its meaning remain."""
    if not _collect_table_types(actual) <= _collect_table_types(planned):
        return True
    planned_nodes, actual_nodes = map(_group_by_position, (planned, actual))
    # A column has no position, so a cast of it that only one plan needs has no counterpart.
    folded = [key for key, nodes in actual_nodes.items() if any("value" in n for n in nodes)]
    for position in planned_nodes.keys() ^ actual_nodes.keys():
        nodes = planned_nodes.get(position) or actual_nodes[position]
        if all(map(_is_column_cast, nodes)) and not any(
            offset <= position[0] < offset + length for offset, length in folded
        ):
            return True
    for position, nodes in actual_nodes.items():
        if not (expected := planned_nodes.get(position)):
            continue
        if not set(map(_get_type, nodes)) <= set(map(_get_type, expected)):
            return True
        # Where the plan shows no parameter, it has what the binder derived from one, or a literal.
        if not any(map(_has_parameter, expected)):
            contents = set(map(_encode_content, expected))
            if not contents.issuperset(map(_encode_content, nodes)):
                return True
    return False


def _group_by_position(plan: Json) -> dict[_Position, list[Json]]:
    nodes = defaultdict(list)
    for node in iter_nodes(plan, _has_opaque_content):
        if "expression_class" in node and node["query_location"] != NO_INDEX:
            nodes[node["query_location"], node["query_location_length"]].append(node)
    return nodes


def _has_opaque_content(node: Json) -> bool:
    """Of a lambda's body and a table function's arguments, only the resulting types matter."""
    return "lambda_expr" in node or "returned_types" in node


def _collect_table_types(plan: Json) -> set[tuple[str, ...]]:
    tables = (node for node in iter_nodes(plan) if "returned_types" in node)
    return {tuple(map(convert_type, table["returned_types"])) for table in tables}


def _is_column_cast(node: Json) -> bool:
    return bool(node["type"] == "OPERATOR_CAST" and node["children"][0]["type"] == "BOUND_REF")


def _get_type(node: Json) -> str:
    type_node = node.get("return_type") or node.get("value", {}).get("type")
    return "BOOLEAN" if type_node is None else convert_type(type_node)


def _has_parameter(expression: Json) -> bool:
    return any(
        node.get("expression_class") == "BOUND_PARAMETER"
        or (isinstance(value := node.get("value"), str) and value.startswith(SAMPLE_PREFIX))
        for node in iter_nodes(expression)
    )


def _encode_content(node: Json) -> bytes:
    """Encode the function, bind data and constants of `node`, without its other operands."""
    constants = [item.get("value") for item in (node, *node.get("children", ()))]
    data = {} if "lambda_expr" in (node.get("function_data") or ()) else node.get("function_data")
    return msgspec.json.encode([node["type"], node.get("qname"), data, constants])
