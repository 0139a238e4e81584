"""Finds the types to which DuckDB's binder converts each parameter, or a value derived from it."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from consentry.dialect.bound_expressions import PARAMETER_SUFFIX, get_node_type
from consentry.dialect.bound_plans import convert_plan
from consentry.dialect.database import Json, SqlError, evaluate_expression
from consentry.dialect.syntax import format_expression, iter_nodes, parse_expression
from consentry.ir import relations
from consentry.ir.expressions import Expression, UnsupportedError
from consentry.ir.plan import PlanRequest
from consentry.model.errors import InvalidContractError
from consentry.planner.frontend.implicit_casts import is_cast
from consentry.planner.frontend.parameters import SAMPLE_PREFIX
from consentry.planner.frontend.requests import AnalyzedQuery, analyze_request

_SCALAR_TYPE_PATTERN = re.compile(
    r"\b(?:U?(?:TINY|SMALL|BIG|HUGE)INT|U?INTEGER|BIGNUM|FLOAT|DOUBLE|UUID|BOOLEAN|BLOB)\b"
    r"|DECIMAL\(\d+,\d+\)"
)
# In a type that has no SQL form, such as an unnamed struct
_SERIALIZED_DECIMAL_PATTERN = re.compile(r'"width":(\d+)(?:,"scale":(\d+))?')
_TEXT_TYPE_PATTERN = re.compile("VARCHAR|JSON|VARIANT")
_FLOAT_TYPE_PATTERN = re.compile("FLOAT|DOUBLE")
_STRUCT_TYPE_PATTERN = re.compile("STRUCT|TUPLE")
_SAMPLE_PATTERN = re.compile(rf"{SAMPLE_PREFIX}\d+")
_EXPRESSION_FIELDS = (
    *("expressions", "predicates", "conditions"),
    *("keys", "aggregates", "sort_keys", "clauses"),
)
_UNTRACED_OPERATORS = ("LOGICAL_PIVOT", "LOGICAL_EXPRESSION_GET")
_COUNTING_FUNCTIONS = frozenset(("count", "len", "length", "array_length"))

_Names = frozenset[str]


def find_parameter_conversions(request: PlanRequest) -> dict[str, list[str]]:
    """Return the number, Boolean, UUID and BLOB types that each parameter may be converted to.

    Keys are in lower case. A nested type is represented by its scalar types. For a request that
    does not bind, each parameter has BIGINT and the types of all columns.
    """
    conversions: dict[str, set[str]] = defaultdict(set)
    text_names = frozenset(
        name.lower() for name, item in request.parameter_types if item in ("VARCHAR", "VARCHAR[]")
    )
    try:
        for query in analyze_request(request):
            _ConversionTracer(query, text_names, conversions).trace_query()
    except (InvalidContractError, SqlError):  # An earlier release may have planned the request.
        declared = " ".join(column.type for table in request.tables for column in table.columns)
        for name, _ in request.parameter_types:
            conversions[name.lower()].update(["BIGINT", *_SCALAR_TYPE_PATTERN.findall(declared)])
    return {name: sorted(types) for name, types in sorted(conversions.items()) if types}


def _unite_names(items: Iterable[_Names]) -> _Names:
    return frozenset[str]().union(*items)


def _list_parsed_parameters(root: Json) -> _Names:
    nodes = iter_nodes(root)
    return frozenset(n["identifier"].lower() for n in nodes if n.get("class") == "PARAMETER")


def _may_convert_implicitly(node: Json) -> bool:
    """Return whether the parsed `node` compares its operands, or gives one a type at run time."""
    if node.get("class") == "FUNCTION":
        name = node["qualified_name"]["path"][-1].lower()
        return name == "cast_to_type" or "json" in name
    is_list_test = node.get("type") in ("COMPARE_IN", "COMPARE_NOT_IN")
    return is_list_test or node.get("class") in ("COMPARISON", "BETWEEN")


class _ConversionTracer:
    def __init__(
        self, query: AnalyzedQuery, text_names: _Names, conversions: Mapping[str, set[str]]
    ) -> None:
        uses = query.statement.parameters
        self._query = query
        self._text_names = text_names
        self._conversions = conversions
        self._names_by_marker = {uses.get_marker(n): n["identifier"].lower() for n in uses.nodes}
        self._table_functions = [
            node["function"]
            for node in iter_nodes(query.statement.root)
            if node.get("type") == "TABLE_FUNCTION"
        ]
        self._table_arguments = _unite_names(map(_list_parsed_parameters, self._table_functions))
        self._outputs: dict[relations.Relation, list[_Names]] = {}  # The parameters in each column
        self._recursions: dict[int, list[_Names]] = {}  # By CTE index

    def trace_query(self) -> None:
        bound, names = self._query.bound, frozenset(self._names_by_marker.values())
        if not names:
            return
        try:
            operators = relations.list_relations([convert_plan(bound.plan, bound.tables)])
        except UnsupportedError:
            operators = relations.list_relations([bound.root])
        recursions = None
        while recursions != self._recursions:
            recursions = dict(self._recursions)
            for relation in operators:
                self._outputs[relation] = self._trace_relation(relation)
        opaque_relations = [item for item in operators if isinstance(item, relations.Opaque)]
        self._trace_table_functions(opaque_relations)
        if isinstance(bound.root, relations.Opaque):  # Another value may select another field.
            for node in bound.plan_nodes:
                if "return_type" in node and _STRUCT_TYPE_PATTERN.search(get_node_type(node)):
                    self._add_conversion(names, get_node_type(node))
            self._trace_opaque_nodes(bound.plan_nodes, names)
        elif any(item.inputs for item in opaque_relations):
            nodes = bound.plan_nodes
            # A table function's outputs are traced. These operators have parameters of their own.
            if not any(node.get("type") in _UNTRACED_OPERATORS for node in nodes):
                nodes = list(iter_nodes([n for n in nodes if n.get("type") == "LOGICAL_GET"]))
            self._trace_opaque_nodes(nodes, names)

    def _add_conversion(self, names: _Names, sql_type: str) -> None:
        for name in names:
            self._conversions[name].update(
                _SCALAR_TYPE_PATTERN.findall(sql_type),
                (
                    f"DECIMAL({w},{s or 0})"
                    for w, s in _SERIALIZED_DECIMAL_PATTERN.findall(sql_type)
                ),
            )

    def _trace_table_functions(self, opaque_relations: Sequence[relations.Opaque]) -> None:
        """The binder evaluates their arguments, so the plan has only the types of their results."""
        for function in self._table_functions:
            match function:
                case {
                    "qualified_name": {"path": [*_, "unnest"]},
                    "arguments": [{"expression": {"class": "PARAMETER"}}],
                }:
                    continue
            for relation in opaque_relations:
                self._add_conversion(_list_parsed_parameters(function), " ".join(relation.types))
            # A lambda's variable may hold any parameter of the function.
            has_lambda = any(node.get("class") == "LAMBDA" for node in iter_nodes(function))
            for node in iter_nodes(function):
                if node.get("class") == "CAST" and (
                    names := _list_parsed_parameters(function if has_lambda else node)
                ):
                    null = format_expression(
                        node | {"child": parse_expression("NULL"), "alias": ""}
                    )
                    self._add_conversion(names, evaluate_expression(f"typeof({null})", {}))
                elif _may_convert_implicitly(node):  # The folded argument does not show to what.
                    names = _list_parsed_parameters(function if has_lambda else node)
                    self._add_conversion(names, "BIGINT DOUBLE")

    def _trace_opaque_nodes(self, nodes: Iterable[Json], column_names: _Names) -> None:
        """Add the conversions in `nodes`, where any column may hold any of `column_names`."""
        float_types = set()
        for node in nodes:
            if node.get("expression_class") == "BOUND_PARAMETER":
                self._add_conversion(self._find_bound_parameters(node), get_node_type(node))
            elif "return_type" in node and "json" in node.get("qname", {}).get("path", [""])[-1]:
                names = self._find_bound_parameters(node) | column_names
                self._add_conversion(names, get_node_type(node))
            elif is_cast(node):
                operand, sql_type = node["children"][0], get_node_type(node)
                names = self._find_bound_parameters(operand)
                if operand["expression_class"] != "BOUND_CONSTANT":
                    if _TEXT_TYPE_PATTERN.search(get_node_type(operand)):
                        names |= column_names
                    elif _FLOAT_TYPE_PATTERN.search(sql_type):
                        float_types.add(sql_type)
                self._add_conversion(names, sql_type)
        # A text parameter reaches the cast of a number only through another conversion.
        unconverted_names = {name for name in self._text_names if not self._conversions[name]}
        self._add_conversion(column_names - unconverted_names, " ".join(float_types))

    def _find_bound_parameters(self, root: Json) -> _Names:
        names = set()
        for node in iter_nodes(root):
            if node.get("expression_class") == "BOUND_PARAMETER":
                names.add(node["identifier"].partition(PARAMETER_SUFFIX)[0])
            elif isinstance(value := node.get("value"), str) and value in self._names_by_marker:
                names.add(self._names_by_marker[value])
        return frozenset(names)

    def _trace_relation(self, relation: relations.Relation) -> list[_Names]:
        inputs = [self._outputs[child] for child in relation.inputs]
        outputs = columns = [names for child in inputs for names in child]
        results = [
            self._trace_expression(expression, columns)
            for field in _EXPRESSION_FIELDS
            for expression in getattr(relation, field, ())
        ]
        match relation:
            case relations.Project() | relations.Aggregate():
                outputs = results
            case relations.Extend():
                outputs = columns + results
            case relations.Join() if not relation.outputs_right:
                outputs = inputs[0]
            case relations.SetOperation() | relations.Recursion():
                outputs = list(map(_unite_names, zip(*inputs, strict=False)))
                if isinstance(relation, relations.Recursion):
                    self._recursions[relation.cte_index] = outputs
            case relations.WorkingTable():
                outputs = self._recursions.get(relation.cte_index, [])
            case relations.Opaque():
                names = _unite_names(columns) | self._table_arguments
                outputs = [names] * len(relation.types)
            case relations.Values():
                rows = [[self._trace_expression(e, ()) for e in row] for row in relation.rows]
                outputs = list(map(_unite_names, zip(*rows, strict=True)))
        return (outputs + [frozenset()] * len(relation.types))[: len(relation.types)]

    def _trace_expression(self, expression: Expression, columns: Sequence[_Names]) -> _Names:
        """Add the conversions in `expression`, and return the parameters in its value."""
        if expression.kind == "column":
            return columns[expression.index]
        children = expression.children
        operands = [self._trace_expression(child, columns) for child in children]
        # The first clause has the arguments. ORDER BY, FILTER and PARTITION BY only select rows.
        names = _unite_names(
            operands[:1] if expression.kind in ("aggregate", "window") else operands
        )
        names |= {
            self._names_by_marker.get(m, "") for m in _SAMPLE_PATTERN.findall(expression.detail)
        }
        names -= {""}
        for part in (expression, *children):
            if '"expression_class"' in part.detail:  # The body of a lambda
                body = msgspec.json.decode(part.detail)
                names |= self._find_bound_parameters(body)
                self._trace_opaque_nodes(iter_nodes(body), names)
        if expression.kind == "parameter":
            names = frozenset([expression.name])
        if expression.kind in ("parameter", "cast") or "json" in expression.name:
            self._add_conversion(names, expression.type)
        elif (
            expression.name in _COUNTING_FUNCTIONS
            or expression.type == "BOOLEAN"
            or (
                # A measure of text, such as its length
                _SCALAR_TYPE_PATTERN.fullmatch(expression.type)
                and all(child.type == "VARCHAR" for child in children)
                and expression.kind == "function"
            )
        ):
            return frozenset()
        return names
