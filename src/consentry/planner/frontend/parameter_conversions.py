"""Finds the types to which DuckDB's binder converts each parameter, or a value derived from it.

P1: a use counts as converted unless a bound expression shows it, and each function that receives
its text is in `_TEXT_FUNCTIONS`.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from consentry.dialect.bound_expressions import PARAMETER_SUFFIX, convert_expression, get_node_type
from consentry.dialect.bound_plans import convert_plan
from consentry.dialect.database import Json, SqlError, bind_query
from consentry.dialect.syntax import format_expression, iter_nodes, replace_nodes
from consentry.ir import relations
from consentry.ir.expressions import Expression, UnsupportedError
from consentry.ir.plan import FLOAT_DEPENDENCE, RESULT_QUERY, PlanRequest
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
_WIDE_INTEGER_PATTERN = re.compile(r"BIGINT|HUGEINT|BIGNUM|DECIMAL\((?:1[6-9]|[23]\d),0\)")
_DECIMAL_TYPE_PATTERN = re.compile(r"DECIMAL\((\d+),(\d+)\)")
_STRUCT_TYPE_PATTERN = re.compile("STRUCT|TUPLE")
_SAMPLE_PATTERN = re.compile(rf"{SAMPLE_PREFIX}\d+")
_EXPRESSION_FIELDS = (
    *("expressions", "predicates", "conditions"),
    *("keys", "aggregates", "sort_keys", "clauses"),
)
_UNTRACED_OPERATORS = ("LOGICAL_PIVOT", "LOGICAL_EXPRESSION_GET")
_COUNTING_FUNCTIONS = frozenset(("count", "len", "length", "array_length", "approx_count_distinct"))
# These compare, search, measure, split, join or select text, and parse none.
_TEXT_FUNCTIONS = _COUNTING_FUNCTIONS.union(
    ("IS DISTINCT FROM", "IS NOT DISTINCT FROM"),
    """= != < <= > >= __between ~~ !~~ ~~* !~~* ~~~ ^@ || like_escape ilike_escape contains prefix
    suffix starts_with ends_with strpos instr position regexp_matches regexp_full_match levenshtein
    jaro_similarity jaro_winkler_similarity lower upper trim concat concat_ws replace string_split
    str_split split md5 sha256 hash list_value list_contains list_has list_has_any list_has_all
    list_position array_contains array_has array_has_any array_extract list_extract list_filter
    list_transform struct_pack struct_extract row min max first last any_value arg_min arg_max list
    array_agg string_agg lag lead first_value last_value nth_value string_to_array split_part left
    right substr substring array_slice list_slice ltrim rtrim lpad rpad reverse lcase ucase
    strip_accents translate regexp_replace regexp_extract regexp_extract_all regexp_split_to_array
    string_split_regex char_length character_length strlen damerau_levenshtein editdist3 jaccard
    hamming sha1 greatest least max_by min_by argmax argmin mode group_concat listagg format printf
    json_object json_array list_concat list_cat array_concat array_cat list_intersect
    array_intersect && @> <@ array_has_all array_position list_indexof list_element list_distinct
    array_distinct list_unique flatten list_aggr list_aggregate list_sort list_apply nfc_normalize
    md5_number str_split_regex mismatches arbitrary""".split(),  # noqa: SIM905
)
_UNKNOWN_NUMBER_TYPES = "BIGINT DOUBLE"
_COMPARISON_FUNCTIONS = ("=", "!=", "<", "<=", ">", ">=")
# These output the columns of their last input unchanged.
_PASS_THROUGH_OPERATORS = (
    *("LOGICAL_ORDER_BY", "LOGICAL_LIMIT", "LOGICAL_DISTINCT", "LOGICAL_MATERIALIZED_CTE"),
)
_FLOAT_DIGIT_COUNT = 15  # A DOUBLE represents each integer of this many digits.
_ISOLATED_FLOAT_COUNT_MAX = 8  # Each costs one bind.

_Names = frozenset[str]


def find_parameter_conversions(request: PlanRequest) -> dict[str, list[str]]:
    """Return the number, Boolean, UUID and BLOB types that each parameter may be converted to.

    Keys are in lower case. A nested type is represented by its scalar types. For a request that
    does not bind, each parameter has BIGINT and the types of all columns. A float also has
    `FLOAT_DEPENDENCE` if an integer in its place could select other rows.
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
    for name in _list_inexact_floats(request):
        conversions[name.lower()].add(FLOAT_DEPENDENCE)
    return {name: sorted(types) for name, types in sorted(conversions.items()) if types}


def _list_inexact_floats(request: PlanRequest) -> list[str]:
    """Return the float parameters that cause an inexact operation which integers do not."""
    floats = [name for name, item in request.parameter_types if item.startswith("DOUBLE")]
    try:
        if not floats or not (counts := _count_inexact_operations(request, floats)):
            return []
        integer_counts = _count_inexact_operations(request, ())
        if not counts - integer_counts:
            return []
        if not 1 < len(floats) <= _ISOLATED_FLOAT_COUNT_MAX:
            return floats
        names = [n for n in floats if _count_inexact_operations(request, [n]) - integer_counts]
    except (InvalidContractError, SqlError):
        return floats
    return names or floats


def _count_inexact_operations(
    request: PlanRequest, float_names: Sequence[str]
) -> Counter[tuple[str, int, int]]:
    """Bind `request` with an integer in place of each float outside `float_names`."""
    # Both type names have six letters, so each expression keeps its position in the bound text.
    types = tuple(
        (name, item if name in float_names else item.replace("DOUBLE", "BIGINT"))
        for name, item in request.parameter_types
    )
    counts = Counter[tuple[str, int, int]]()
    for query in analyze_request(replace(request, parameter_types=types)):
        arguments = (list(iter_nodes(bound)) for _, _, bound in _bind_folded_arguments(query))
        labels = _list_constant_outputs(query.bound.plan) if query.name == RESULT_QUERY else []
        for index, nodes in enumerate((query.bound.plan_nodes, *arguments)):
            exact_ids = set(map(id, (*iter_nodes(labels), *_iter_compared_casts(nodes))))
            counts.update(
                (query.name, index, operand["query_location"])
                for node in nodes
                if "expression_class" in node and id(node) not in exact_ids
                for operand in node.get("children", ())
                if _is_inexact(node, operand)
            )
    return counts


def _list_constant_outputs(plan: Json) -> list[Json]:
    """Return the output expressions of `plan` that read no column, such as `'over ' || $p`."""
    while plan["type"] in _PASS_THROUGH_OPERATORS:
        plan = plan["children"][-1]
    outputs = plan["expressions"] if plan["type"] == "LOGICAL_PROJECTION" else ()
    return [item for item in outputs if not _reads_column(item)]


def _reads_column(root: Json | list[Json]) -> bool:
    return any("_REF" in node.get("expression_class", "") for node in iter_nodes(root))


def _iter_compared_casts(nodes: Iterable[Json]) -> Iterator[Json]:
    """Yield each cast to DOUBLE that is compared with a parameter, which is exact below 2^53."""
    for node in nodes:
        if "qname" in node and node["qname"]["path"][-1] in _COMPARISON_FUNCTIONS:
            for operand, other in (node["children"], node["children"][::-1]):
                value = other["children"][0] if other["type"] == "OPERATOR_COALESCE" else other
                if is_cast(operand) and get_node_type(operand) == "DOUBLE" and _is_parameter(value):
                    yield operand


def _is_parameter(node: Json) -> bool:
    if is_cast(node):
        return get_node_type(node) == "DOUBLE" and _is_parameter(node["children"][0])
    return bool(node["expression_class"] == "BOUND_PARAMETER")


def _is_inexact(node: Json, operand: Json) -> bool:
    """Return whether `node` rounds a wide integer, or may distinguish 1.0 from 1 as `hash` does."""
    result_type = get_node_type(node)
    if _FLOAT_TYPE_PATTERN.search(result_type):
        return is_cast(node) and _is_wide_number(operand)
    is_numeric_cast = is_cast(node) and not _TEXT_TYPE_PATTERN.search(result_type)
    is_harmless = result_type in ("BOOLEAN", "INTERVAL") or is_numeric_cast
    return bool(_FLOAT_TYPE_PATTERN.search(get_node_type(operand))) and not is_harmless


def _is_wide_number(node: Json) -> bool:
    """Return whether `node` may exceed 2^53. A decimal column or sum counts as an amount below."""
    sql_type = get_node_type(node)
    if _WIDE_INTEGER_PATTERN.search(sql_type):
        return True
    match = _DECIMAL_TYPE_PATTERN.fullmatch(sql_type)
    if not match or int(match[1]) - int(match[2]) <= _FLOAT_DIGIT_COUNT:
        return False
    if is_cast(node):
        return _is_wide_number(node["children"][0])
    return bool(node["expression_class"] == "BOUND_CONSTANT")


def _bind_folded_arguments(query: AnalyzedQuery) -> Iterator[tuple[str, Json, Json]]:
    """Bind alone each argument of a table function or of `len` that has a folded parameter.

    Yields the function's name, the parsed argument and the bound argument.
    """
    folded_ids = set(map(id, query.bound.folded_parameters))
    if not folded_ids:
        return
    uses, table_functions = query.statement.parameters, _list_table_functions(query)
    replacements = uses.create_replacements(uses.format_uses((), is_for_binding=True))
    for call in iter_nodes(query.statement.root):
        name = call.get("function_name", "").lower()
        if name not in _COUNTING_FUNCTIONS and call not in table_functions:
            continue
        for argument in (item["expression"] for item in call["arguments"]):
            if not folded_ids.isdisjoint(map(id, iter_nodes(argument))):
                with suppress(SqlError, UnsupportedError):
                    sql = format_expression(replace_nodes(argument, replacements))
                    plan = bind_query(f"SELECT {sql}")
                    if plan["children"][0]["type"] == "LOGICAL_DUMMY_SCAN":
                        yield name, argument, plan["expressions"][0]


def _list_table_functions(query: AnalyzedQuery) -> list[Json]:
    nodes = iter_nodes(query.statement.root)
    return [node["function"] for node in nodes if node.get("type") == "TABLE_FUNCTION"]


def _unite_names(items: Iterable[_Names]) -> _Names:
    return frozenset[str]().union(*items)


def _list_parsed_parameters(root: Json | list[Json]) -> _Names:
    nodes = iter_nodes(root)
    return frozenset(n["identifier"].lower() for n in nodes if n.get("class") == "PARAMETER")


def _may_be_text(expression: Expression) -> bool:
    if expression.kind == "clause":
        return any(map(_may_be_text, expression.children))
    return bool(_TEXT_TYPE_PATTERN.search(expression.type))


class _ConversionTracer:
    def __init__(
        self, query: AnalyzedQuery, text_names: _Names, conversions: Mapping[str, set[str]]
    ) -> None:
        uses = query.statement.parameters
        self._query = query
        self._text_names = text_names
        self._conversions = conversions
        self._names_by_marker = {uses.get_marker(n): n["identifier"].lower() for n in uses.nodes}
        self._table_arguments = _list_parsed_parameters(_list_table_functions(query))
        self._outputs: dict[relations.Relation, list[_Names]] = {}  # The parameters in each column
        self._recursions: dict[int, list[_Names]] = {}  # By CTE index

    def trace_query(self) -> None:
        bound, names = self._query.bound, frozenset(self._names_by_marker.values())
        if not names:
            return
        self._trace_folded_parameters()
        try:
            root, is_traced = convert_plan(bound.plan, bound.tables), True
        except UnsupportedError:
            root, is_traced = bound.root, False
        recursions, operators = None, relations.list_relations([root])
        while recursions != self._recursions:
            recursions = dict(self._recursions)
            for relation in operators:
                self._outputs[relation] = self._trace_relation(relation)
        nodes = bound.plan_nodes
        opaque_relations = [item for item in operators if isinstance(item, relations.Opaque)]
        is_opaque = isinstance(bound.root, relations.Opaque)
        for node in nodes if is_opaque else ():  # Another value may select another field.
            if "return_type" in node and _STRUCT_TYPE_PATTERN.search(get_node_type(node)):
                self._add_conversion(names, get_node_type(node))
        if not is_opaque and not opaque_relations:
            return
        if is_traced and not any(node.get("type") in _UNTRACED_OPERATORS for node in nodes):
            sources = operators if is_opaque else opaque_relations
            names = _unite_names(item for source in sources for item in self._outputs[source])
            if not is_opaque:  # Only the arguments of table functions remain.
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

    def _add_call(self, function_name: str, text_names: _Names, result_type: str) -> None:
        if function_name not in _TEXT_FUNCTIONS:
            result_type = "" if result_type == "BOOLEAN" else result_type
            self._add_conversion(text_names, f"{_UNKNOWN_NUMBER_TYPES} {result_type}")

    def _trace_folded_parameters(self) -> None:
        """Bind folded arguments of table functions and `len` alone. Other such uses are unknown."""
        folded = {id(node): node for node in self._query.bound.folded_parameters}
        for name, argument, bound in _bind_folded_arguments(self._query):
            if node_ids := folded.keys() & set(map(id, iter_nodes(argument))):
                with suppress(UnsupportedError):
                    self._trace_expression(convert_expression(bound, ()), ())
                    if name in ("range", "generate_series"):
                        self._add_conversion(_list_parsed_parameters(argument), "BIGINT")
                    folded = {key: folded[key] for key in folded.keys() - node_ids}
        names = _list_parsed_parameters(list(folded.values()))
        self._add_conversion(names, _UNKNOWN_NUMBER_TYPES)
        self._add_conversion(names & self._text_names, "UUID BOOLEAN BLOB")

    def _trace_opaque_nodes(self, nodes: Iterable[Json], column_names: _Names) -> None:
        """Add the conversions in `nodes`, where any column may hold any of `column_names`."""
        float_types = set()
        for node in nodes:
            if node.get("expression_class") == "BOUND_PARAMETER":
                self._add_conversion(self._find_bound_parameters(node), get_node_type(node))
            elif is_cast(node):
                operand, sql_type = node["children"][0], get_node_type(node)
                names = self._find_bound_parameters(operand)
                if operand["expression_class"] != "BOUND_CONSTANT":
                    if _TEXT_TYPE_PATTERN.search(get_node_type(operand)):
                        names |= column_names
                    elif _FLOAT_TYPE_PATTERN.search(sql_type):
                        float_types.add(sql_type)
                self._add_conversion(names, sql_type)
            elif "expression_class" in node and "qname" in node:
                texts = [n for n in node["children"] if _TEXT_TYPE_PATTERN.search(get_node_type(n))]
                names = self._find_bound_parameters(texts)
                if _reads_column(texts):
                    names |= column_names
                self._add_call(node["qname"]["path"][-1], names, get_node_type(node))
        # A text parameter reaches the cast of a number only through another conversion.
        unconverted_names = {name for name in self._text_names if not self._conversions[name]}
        self._add_conversion(column_names - unconverted_names, " ".join(float_types))

    def _find_bound_parameters(self, root: Json | list[Json]) -> _Names:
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
        if expression.kind == "function":
            pairs = zip(operands, children, strict=True)
            texts = (item for item, child in pairs if _may_be_text(child))
            self._add_call(expression.name, _unite_names(texts), expression.type)
        elif expression.kind in ("aggregate", "window") and _may_be_text(children[0]):
            self._add_call(expression.name, operands[0], expression.type)
        if expression.kind in ("parameter", "cast"):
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
