"""Gives each use of a parameter its declared type, without depending on its value."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from copy import deepcopy
from functools import cached_property, partial

from consentry.dialect.bound_expressions import PARAMETER_SUFFIX
from consentry.dialect.database import RESERVED_PREFIX, Json, SqlError
from consentry.dialect.syntax import (
    Replacements,
    contains_class,
    format_expression,
    iter_nodes,
    parse_expression,
)
from consentry.ir.expressions import NULL_TYPE, UnsupportedError
from consentry.model.sql import quote_literal
from consentry.planner.frontend.validation import get_position

SAMPLE_PREFIX = f"{RESERVED_PREFIX}_sample_"
# The first is valid as a date, a format or a pattern, and the others as the options of a pattern.
TEXT_SAMPLES = ("2000-01-01", "i", "c")
# DuckDB binds these without reading the value of an argument. `x IN $list` calls `contains`.
_PREDICATES = ("contains", "~~", "!~~", "~~*", "!~~*", "starts_with")
_ARITHMETIC_OPERATORS = ("+", "-", "*")
_AGGREGATES = ("count", "count_star", "sum", "avg", "min", "max")
_LENGTH_FUNCTIONS = ("len", "length", "array_length")


class ParameterUses:
    """The parameter nodes of a syntax tree. Keys of `types` are in lower case.

    DuckDB evaluates some arguments while it binds, as in `range($n)` and `quantile(x, $q)`. Such
    a use is a sample site: it is bound with an arbitrary value, which no rewrite may copy.
    """

    def __init__(self, root: Json, types: Mapping[str, str]) -> None:
        self.nodes = _find_parameters(root)
        self._root = root
        self._types = types
        for node in self.nodes:
            if (name := node["identifier"]).isdigit():
                raise SqlError("a parameter needs a name, as in $amount", get_position(node))
            if name.lower() not in types:
                raise SqlError(f"the parameter ${name} is not in `parameters`", get_position(node))

    def iter_sample_sites(self) -> Iterator[list[Json]]:
        """Yield growing sets of sample sites to try, starting with the smallest possible."""
        yield self._table_function_sites
        sites = [
            parameter
            for node in iter_nodes(self._root if self.nodes else ())
            if node.get("class") in ("FUNCTION", "WINDOW") and not node.get("is_operator")
            for argument in node.get("arguments", ())[1:]
            if not contains_class(argument, "COLUMN_REF", "SUBQUERY")
            for parameter in _find_parameters(argument)
        ]
        # Few functions evaluate a string, and most of those that do would refuse the sample.
        non_strings = [n for n in sites if self._types[n["identifier"].lower()] != "VARCHAR"]
        if non_strings:
            yield self._table_function_sites + non_strings
        if len(sites) > len(non_strings):
            yield self._table_function_sites + sites
        # Lastly the operands of COLLATE, and the first arguments of calls such as `struct_pack`.
        sampled = {id(node): node for node in self._table_function_sites + sites}
        other_sites = {
            id(parameter): parameter
            for node in iter_nodes(self._root if self.nodes else ())
            if node.get("class") in ("FUNCTION", "COLLATE")
            for parameter in _find_parameters(node)
            if id(parameter) not in self._coercion_contexts
        }
        if other_sites.keys() - sampled.keys():
            yield list((sampled | other_sites).values())

    def check_samples_are_visible(self, sites: Sequence[Json], markers: Collection[str]) -> None:
        """Raise `UnsupportedError` if the binder folded a sample into an ordinary constant."""
        # The output of a table function is opaque anyway.
        for node in sites[len(self._table_function_sites) :]:
            is_null = self._types[node["identifier"].lower()] == NULL_TYPE
            if not is_null and self.get_marker(node) not in markers:
                raise UnsupportedError(f"the binder evaluated ${node['identifier']}")

    def format_uses(
        self,
        sample_sites: Sequence[Json],
        *,
        is_for_binding: bool,
        marks_samples: bool = True,
        text_sample: str = TEXT_SAMPLES[0],
    ) -> list[str]:
        """Return the SQL of each of `nodes`."""
        sample_ids = set(map(id, sample_sites))
        uses = []
        for node in self.nodes:
            name, type_name = node["identifier"].lower(), self.get_type(node)
            if type_name == NULL_TYPE:
                sql = "NULL"
            elif id(node) in sample_ids:
                marker = self.get_marker(node) if marks_samples else name
                text = text_sample if type_name == "VARCHAR" else list_sample_texts(type_name)[0]
                if type_name == "VARCHAR[]" and text_sample != TEXT_SAMPLES[0]:
                    text = f"[{text_sample}]"  # Some functions refuse an empty list
                sql = f"CAST(coalesce('{text}', '{marker}') AS {type_name})"
            elif self._is_coerced(node):
                suffix = f"{PARAMETER_SUFFIX}{self._coercion_contexts[id(node)]}"
                sql = f"${name}{suffix if is_for_binding else ''}"
            else:
                sql = f"CAST(${name} AS {type_name})"
            uses.append(sql)
        return uses

    def format_value(self, node: Json, text: str) -> str:
        """Return the constant that DuckDB binds for `node`, given the `text` of its value."""
        literal = quote_literal(text)
        return literal if self._is_coerced(node) else f"CAST({literal} AS {self.get_type(node)})"

    def create_replacements(self, uses: Sequence[str]) -> Replacements:
        return {
            id(node): partial(_replace_expression, parse_expression(sql))
            for node, sql in zip(self.nodes, uses, strict=True)
        }

    def get_type(self, node: Json) -> str:
        return self._types[node["identifier"].lower()]

    @cached_property
    def argument_types(self) -> dict[str, str]:
        """By name: the parameters whose values the binder may inspect, also through an alias."""
        if not self.nodes:
            return {}
        names = _list_referenced_names(self._root)

        def can_be_inspected(node: Json) -> bool:
            return "class" in node and (node["alias"].lower() in names or not _binds_by_types(node))

        return {
            parameter["identifier"].lower(): type_name
            for node in filter(can_be_inspected, iter_nodes(self._root, can_be_inspected))
            for parameter in _find_parameters(node)
            if (type_name := self.get_type(parameter)) != NULL_TYPE
        }

    def _is_coerced(self, node: Json) -> bool:
        return self.get_type(node) == "VARCHAR" and id(node) in self._coercion_contexts

    def get_marker(self, node: Json) -> str:
        return f"{SAMPLE_PREFIX}{node['query_location']}"

    @cached_property
    def _table_function_sites(self) -> list[Json]:
        return [
            part
            for node in iter_nodes(self._root if self.nodes else ())
            if node.get("type") == "TABLE_FUNCTION"
            for part in iter_nodes(node["function"], lambda item: "cte_map" in item)
            if part.get("class") == "PARAMETER"
        ]

    @cached_property
    def _coercion_contexts(self) -> dict[int, int]:
        """Find where DuckDB casts a string to the type of another operand, as in `day >= $since`.

        Uses in equal expressions get one number, so that a select item matches its GROUP BY key.
        """
        numbers: dict[str, int] = {}
        contexts = {}
        for node in iter_nodes(self._root):
            operands = _get_operands(node)
            classes = {operand["class"] for operand in operands}
            types = {self.get_type(item) for item in operands if item["class"] == "PARAMETER"}
            # An equality converts a VARCHAR by itself, but an ordering only a string literal.
            is_ordering = node.get("class") == "BETWEEN" or "THAN" in str(node.get("type"))
            has_typed_parameter = is_ordering and types - {"VARCHAR", NULL_TYPE}
            if types and (classes - {"PARAMETER", "CONSTANT"} or has_typed_parameter):
                number = numbers.setdefault(format_expression(node | {"alias": ""}), len(numbers))
                contexts.update(dict.fromkeys(map(id, operands), number))
        return contexts


def rewrite_empty_list_tests(root: Json, types: Mapping[str, str]) -> None:
    """Write `len($list) = 0` as `$list = []`, since DuckDB binds `len` only with the value."""
    for node in iter_nodes(root if any(name.endswith("[]") for name in types.values()) else ()):
        match node:
            case {
                "type": "COMPARE_EQUAL" | "COMPARE_NOTEQUAL" | "COMPARE_GREATERTHAN",
                "left": {"arguments": [{"expression": {"identifier": name} as parameter}]} as call,
                "right": {"literal": {"kind": "INTEGER", "text": "0"}},
            } if _is_call(call, _LENGTH_FUNCTIONS) and types.get(name.lower(), "").endswith("[]"):
                node.update(left=parameter, right=deepcopy(parse_expression("[]")))


def _find_parameters(root: Json) -> list[Json]:
    return [node for node in iter_nodes(root) if node.get("class") == "PARAMETER"]


def _get_operands(node: Json) -> list[Json]:
    """Return the children of `node` that DuckDB casts to a common type."""
    if node.get("class") == "COMPARISON":
        return [node["left"], node["right"]]
    if node.get("class") == "BETWEEN":
        return [node["input"], node["lower"], node["upper"]]
    if node.get("class") == "CASE":
        return [node["else_expr"], *(check["then_expr"] for check in node["case_checks"])]
    if node.get("type") in ("COMPARE_IN", "COMPARE_NOT_IN", "OPERATOR_COALESCE"):
        return list(node["children"])
    return []


def _list_referenced_names(root: Json) -> set[str]:
    """Return the parts of column references, except of those that are a whole sort key."""
    return {
        name.lower()
        for node in iter_nodes(root, _is_column_sort_key)
        for name in (*node.get("column_names", ()), node.get("schema", ""), node.get("catalog", ""))
        if name  # In `x.round(2)`, the column is the call's schema
    }


def _is_column_sort_key(node: Json) -> bool:
    return "null_order" in node and len(node["expression"].get("column_names", ())) == 1


def _binds_by_types(node: Json) -> bool:
    """Return whether the types of its operands alone determine how `node` binds."""
    if _is_call(node, _ARITHMETIC_OPERATORS):
        # The binder replaces the call by NULL, of any type, if it finds an operand to be NULL.
        return all(
            operand["class"] == "PARAMETER"
            or _is_call(operand, (*_ARITHMETIC_OPERATORS, *_AGGREGATES))
            or not contains_class(operand, "PARAMETER")
            for operand in (argument["expression"] for argument in node["arguments"])
        )
    classes = ("PARAMETER", "COMPARISON", "BETWEEN", "CONJUNCTION", "CAST", "CASE", "SUBQUERY")
    types = ("COMPARE_IN", "COMPARE_NOT_IN", "OPERATOR_NOT", "OPERATOR_IS_NULL")
    return (
        node["class"] in classes
        or node["type"] in types
        or _is_call(node, _PREDICATES)
        or (_is_call(node, _AGGREGATES) and len(node["arguments"]) < 2)
    )


def _is_call(node: Json, names: Collection[str]) -> bool:
    return node["class"] == "FUNCTION" and ".".join(node["qualified_name"]["path"]).lower() in names


def list_sample_texts(type_name: str) -> tuple[str, str]:
    """Return the texts of two values of a parameter's type."""
    if type_name.endswith("[]"):
        return "[]", f"[{list_sample_texts(type_name.removesuffix('[]'))[1]}]"
    if type_name.startswith(("DATE", "TIMESTAMP")):
        return "2000-01-01", "2001-02-03"
    if type_name == "VARCHAR":
        return TEXT_SAMPLES[:2]
    return ("0", "0.5") if type_name.startswith("DECIMAL") else ("1", "0")


def _replace_expression(replacement: Json, node: Json) -> Json:
    return replacement | {"alias": node["alias"]}
