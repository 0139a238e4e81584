"""Gives each use of a parameter its declared type, without depending on its value."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cached_property, partial

from consentry.planner.bound_expressions import PARAMETER_SUFFIX
from consentry.planner.database import RESERVED_PREFIX, Json, SqlError
from consentry.planner.expressions import NULL_TYPE, UnsupportedError
from consentry.planner.syntax import (
    Replacements,
    contains_class,
    format_expression,
    iter_nodes,
    parse_expression,
)
from consentry.planner.validation import get_position

_SAMPLE_PREFIX = f"{RESERVED_PREFIX}_sample_"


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
            if not is_null and self._get_marker(node) not in markers:
                raise UnsupportedError(f"the binder evaluated ${node['identifier']}")

    def create_replacements(
        self, sample_sites: Sequence[Json], *, is_for_binding: bool, marks_samples: bool = True
    ) -> Replacements:
        sample_ids = set(map(id, sample_sites))
        replacements: Replacements = {}
        for node in self.nodes:
            name = node["identifier"].lower()
            type_name = self._types[name]
            if type_name == NULL_TYPE:
                sql = "NULL"
            elif id(node) in sample_ids:
                marker = self._get_marker(node) if marks_samples else name
                value = f"coalesce('{_get_sample_text(type_name)}', '{marker}')"
                sql = f"CAST({value} AS {type_name})"
            elif type_name == "VARCHAR" and id(node) in self._coercion_contexts:
                suffix = f"{PARAMETER_SUFFIX}{self._coercion_contexts[id(node)]}"
                sql = f"${name}{suffix if is_for_binding else ''}"
            else:
                sql = f"CAST(${name} AS {type_name})"
            replacements[id(node)] = partial(_replace_expression, parse_expression(sql))
        return replacements

    def _get_marker(self, node: Json) -> str:
        return f"{_SAMPLE_PREFIX}{node['query_location']}"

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
            if "PARAMETER" in classes and classes - {"PARAMETER", "CONSTANT"}:
                number = numbers.setdefault(format_expression(node | {"alias": ""}), len(numbers))
                contexts.update(dict.fromkeys(map(id, operands), number))
        return contexts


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


def _get_sample_text(type_name: str) -> str:
    if type_name.endswith("[]"):
        return "[]"
    if type_name.startswith(("DATE", "TIMESTAMP", "VARCHAR")):
        return "2000-01-01"
    return "0" if type_name.startswith("DECIMAL") else "1"


def _replace_expression(replacement: Json, node: Json) -> Json:
    return replacement | {"alias": node["alias"]}
