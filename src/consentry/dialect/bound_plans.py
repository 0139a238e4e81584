"""Converts DuckDB's serialized plan to relations."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import cast, get_args

from consentry.dialect.bound_expressions import (
    convert_expression,
    convert_expressions,
    convert_order_modifier,
    convert_sort_keys,
    convert_type,
    create_opaque,
)
from consentry.dialect.database import RESERVED_PREFIX, Json
from consentry.dialect.plan_format import NO_INDEX, check_fields
from consentry.dialect.syntax import iter_nodes
from consentry.ir.expressions import (
    PLACEHOLDER,
    Expression,
    UnsupportedError,
    create_integer,
    create_null,
    get_column_indexes,
    shift_columns,
    split_terms,
)
from consentry.ir.plan import TableSchema
from consentry.ir.predicates import can_fail
from consentry.ir.relations import (
    Aggregate,
    DistinctOn,
    Domain,
    Filter,
    Join,
    JoinKind,
    Limit,
    Opaque,
    Project,
    Recursion,
    Relation,
    Saved,
    Scan,
    SetOperation,
    Sort,
    Unnest,
    Values,
    Window,
    WorkingTable,
)

READ_TABLE_PREFIX = f"{RESERVED_PREFIX}_read_"
CONJUNCT_PREFIX = f"{RESERVED_PREFIX}_conjunct_"
SAVED_CTE_PREFIX = f"{RESERVED_PREFIX}_saved_"

_COMPARISON_OPERATORS = {
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "!=",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "COMPARE_DISTINCT_FROM": "IS DISTINCT FROM",
    "COMPARE_NOT_DISTINCT_FROM": "IS NOT DISTINCT FROM",
}


def convert_plan(plan: Json, tables: Sequence[TableSchema]) -> Relation:
    """Convert `plan`, in which the table `READ_TABLE_PREFIX + str(i)` stands for `tables[i]`.

    Raises `UnsupportedError` if a part of the plan is not understood.
    """
    return _Converter(tables).convert(plan)


def convert_opaque_plan(
    plan: Json, tables: Sequence[TableSchema], output_types: Sequence[str]
) -> Relation:
    """Return a relation whose every output depends on every column that the binder resolved.

    Raises `UnsupportedError` if a table scan is not understood.
    """
    return Opaque(_Converter(tables).convert_leaves(plan), tuple(output_types))


@dataclass
class _Converter:
    tables: Sequence[TableSchema]
    ctes: dict[int, Relation] = field(default_factory=dict)
    domains: list[Domain] = field(default_factory=list)  # Of the enclosing correlated subqueries

    def convert(self, node: Json, pending: list[Json] | None = None) -> Relation:
        """Convert `node`. `pending` holds the predicates of a filter above its left columns.

        The input of a correlated subquery takes over those that it can evaluate. Otherwise the
        subquery's domain would be computed from an unfiltered cross product.
        """
        check_fields(node["type"], node)
        match node["type"].removeprefix("LOGICAL_"):
            case "GET":
                return self._convert_get(node)
            case "MATERIALIZED_CTE":
                return self._convert_cte(node)
            case "RECURSIVE_CTE":
                return self._convert_recursion(node)
            case "CTE_REF":
                return _check_types(self.ctes[node["cte_index"]], node)
            case "DELIM_GET" if self.domains:
                return _check_types(self.domains[-1], node)
            case "FILTER":
                pending = list(node["expressions"])
                child = self.convert(node["children"][0], pending)
                return _select_columns(_create_filter(child, pending), node["projection_map"])
            case "CROSS_PRODUCT":
                left = self.convert(node["children"][0], pending)
                return Join((left, self.convert(node["children"][1])), "INNER")
            case "COMPARISON_JOIN" | "DELIM_JOIN" | "ANY_JOIN" | "ASOF_JOIN":
                return self._convert_join(node, pending)
            case operator:
                return _convert_operator(operator, node, tuple(map(self.convert, node["children"])))

    def convert_leaves(self, plan: Json | list[Json]) -> tuple[Relation, ...]:
        """Return the table scans under `plan`, and the outer relations that it refers to."""
        leaves: list[Relation] = []
        for node in iter_nodes(plan):
            if node.get("type") == "LOGICAL_GET" and node["qname"]["path"][-1] == "seq_scan":
                leaves.append(self._convert_get(check_fields("LOGICAL_GET", node)))
            elif node.get("type") == "LOGICAL_CTE_REF" and node["cte_index"] in self.ctes:
                leaves.append(self.ctes[node["cte_index"]])
            elif node.get("type") == "LOGICAL_DELIM_GET":
                leaves += self.domains[-1:]
        return tuple(leaves)

    def _convert_get(self, node: Json) -> Relation:
        types = tuple(map(convert_type, node["returned_types"]))
        indexes = [check_fields("column_index", item)["index"] for item in node["column_indexes"]]
        if node["qname"]["path"][-1] == "seq_scan":
            read_index = int(node["function_data"]["table"].removeprefix(READ_TABLE_PREFIX))
            scan = Scan((), read_index, self.tables[read_index], types)
            # A scan without columns reads DuckDB's row id, and so does `count(t.*)`.
            columns = dict(enumerate(scan.columns[:-1])) | {NO_INDEX: scan.columns[-1]}
            if not columns.keys() >= set(indexes):
                raise UnsupportedError("a scan reads an unknown virtual column")
            return Project((scan,), tuple(columns[index] for index in indexes))
        output_types = [types[i] if i < len(types) else "BIGINT" for i in indexes]
        for index in node["projected_input"]:
            if "expressions" not in node["children"][0]:
                raise UnsupportedError("the input of a table function is not a projection")
            output_types.append(
                convert_type(node["children"][0]["expressions"][index]["return_type"])
            )
        # DuckDB serializes the input of a table function without resolving its column indexes.
        return Opaque(self.convert_leaves(node["children"]), tuple(output_types))

    def _convert_cte(self, node: Json) -> Relation:
        definition = self.convert(node["children"][0])
        if node["ctename"].startswith(SAVED_CTE_PREFIX):
            names = next(
                item["bound_columns"]
                for item in iter_nodes(node["children"][1])
                if item.get("type") == "LOGICAL_CTE_REF"
                and item["cte_index"] == node["table_index"]
            )
            label = node["ctename"].removeprefix(SAVED_CTE_PREFIX)
            definition = Saved((definition,), label, tuple(names))
        self.ctes[node["table_index"]] = definition
        return self.convert(node["children"][1])

    def _convert_recursion(self, node: Json) -> Relation:
        anchor, cte_index = self.convert(node["children"][0]), node["table_index"]
        self.ctes[cte_index] = WorkingTable((), anchor.types, cte_index)
        inputs = (anchor, self.convert(node["children"][1]))
        if not node["key_targets"] and not node["ref_recurring"]:
            return Recursion(inputs, cte_index, "UNION ALL" if node["union_all"] else "UNION")
        keys = get_column_indexes(*convert_expressions(node["key_targets"], anchor.types))
        payloads = [index for index in range(len(anchor.types)) if index not in keys]
        calls = convert_expressions(node["payload_aggregates"], anchor.types)
        # Lineage traces each column of a recursion to the same column of its inputs.
        if any(get_column_indexes(call) - {i} for i, call in zip(payloads, calls, strict=False)):
            raise UnsupportedError("an aggregate of USING KEY reads another column")
        return Recursion(inputs, cte_index, None)

    def _convert_join(self, node: Json, pending: list[Json] | None) -> Relation:
        if node["join_type"] not in get_args(JoinKind):
            raise UnsupportedError(f"unknown join type {node['join_type']}")
        if node["join_type"] in ("RIGHT", "FULL") or node["left_projection_map"]:
            pending = None
        left = self.convert(node["children"][0], pending)
        if node["type"] == "LOGICAL_DELIM_JOIN":
            keys = convert_expressions(node["duplicate_eliminated_columns"], left.types)
            # A subquery can name a window's value only through a projection, so this is no
            # window of the statement.
            is_window = node["children"][0]["type"] == "LOGICAL_WINDOW"
            if is_window and isinstance(left, Window) and left.columns[-1] in keys:
                left = replace(left, is_row_id=len(left.expressions) == 1)
            left = _create_filter(left, _take_predicates(pending or [], left.types))
            self.domains.append(Domain((left,), keys))
        right = self.convert(node["children"][1])
        if node["type"] == "LOGICAL_DELIM_JOIN":
            self.domains.pop()
        join = Join(
            (left, right),
            cast("JoinKind", node["join_type"]),
            _convert_join_conditions(node, left, right),
            is_asof=node["type"] == "LOGICAL_ASOF_JOIN",
            is_correlated=node["type"] == "LOGICAL_DELIM_JOIN",
        )
        if not node["left_projection_map"] and not node["right_projection_map"]:
            return join
        width = len(left.types)
        right_indexes = range(len(join.types) - width)
        if join.outputs_right:
            right_indexes = node["right_projection_map"] or right_indexes
        left_indexes = node["left_projection_map"] or range(width)
        return _select_columns(join, [*left_indexes, *(width + i for i in right_indexes)])


def _convert_operator(operator: str, node: Json, inputs: tuple[Relation, ...]) -> Relation:
    types = inputs[0].types if inputs else ()
    match operator:
        case "PROJECTION":
            return Project(inputs, convert_expressions(node["expressions"], types))
        case "AGGREGATE_AND_GROUP_BY":
            return _convert_aggregate(node, inputs)
        case "WINDOW":
            return Window(inputs, convert_expressions(node["expressions"], types))
        case "UNNEST":
            return Unnest(inputs, convert_expressions(node["expressions"], types))
        case "ORDER_BY":
            return Sort(inputs, convert_sort_keys(node["orders"], types))
        case "LIMIT":
            bounds = (("LIMIT", node["limit_val"]), ("OFFSET", node["offset_val"]))
            return Limit(
                inputs,
                tuple(_convert_limit(k, v, types) for k, v in bounds if v["type"] != "UNSET"),
            )
        case "DISTINCT":
            keys = convert_expressions(node["distinct_targets"], types)
            if keys == inputs[0].columns:
                return Aggregate(inputs, keys, (), is_distinct=True)
            return DistinctOn(inputs, keys, convert_order_modifier(node["order_by"], types))
        case "UNION" | "EXCEPT" | "INTERSECT" if all(item.types == types for item in inputs):
            return SetOperation(inputs, operator + (" ALL" if node["setop_all"] else ""))
        case "PIVOT":
            return Opaque(inputs, tuple(map(convert_type, node["bound_pivot"]["types"])))
        case "POSITIONAL_JOIN":
            return Join(inputs, "POSITIONAL")
        case "DUMMY_SCAN":
            return Values((), ("INTEGER",), ((create_null("INTEGER"),),))
        case "EMPTY_RESULT":
            return Values((), tuple(map(convert_type, node["return_types"])), ())
        case "EXPRESSION_GET":
            output_types = tuple(map(convert_type, node["expr_types"]))
            if node["children"][0]["type"] != "LOGICAL_DUMMY_SCAN":
                return Opaque(inputs, output_types)
            rows = tuple(convert_expressions(row, ()) for row in node["expressions"])
            return Values((), output_types, rows)
    raise UnsupportedError(f"unknown operator {operator}")


def _check_types(relation: Relation, reference: Json) -> Relation:
    """Return `relation`, after checking that it is what `reference` expects to read."""
    if relation.types != (types := tuple(map(convert_type, reference["chunk_types"]))):
        raise UnsupportedError(f"{reference['type']} has types {types}, expected {relation.types}")
    return relation


def _select_columns(relation: Relation, indexes: Sequence[int]) -> Relation:
    if not indexes or list(indexes) == list(range(len(relation.types))):
        return relation
    return Project((relation,), tuple(relation.columns[index] for index in indexes))


def _take_predicates(pending: list[Json], types: Sequence[str]) -> list[Json]:
    """Remove and return the predicates that read only the columns `types` and cannot fail."""
    taken = []
    for node in list(pending):
        with suppress(UnsupportedError):
            if not any(can_fail(term) for term, _ in _convert_predicate(node, types)):
                pending.remove(node)
                taken.append(node)
    return taken


def _create_filter(child: Relation, predicates: list[Json]) -> Relation:
    if not predicates:
        return child
    terms = [
        (*term, item["query_location"] == NO_INDEX)
        for item in predicates
        for term in _convert_predicate(item, child.types)
    ]
    derived = (
        term
        for term, index, has_no_position in terms
        if index is None and has_no_position and term.name == "IS NOT NULL"
    )
    return Filter(
        (child,), tuple(t[0] for t in terms), tuple(t[1] for t in terms), frozenset(derived)
    )


def _convert_predicate(node: Json, types: Sequence[str]) -> list[tuple[Expression, int | None]]:
    """Return the terms of a conjunction, each with the index of its conjunct in the statement."""
    if node["type"] == "CONJUNCTION_AND":
        return [term for child in node["children"] for term in _convert_predicate(child, types)]
    index = None
    if node["type"] == "OPERATOR_COALESCE" and len(node["children"]) == 2:
        marker = node["children"][1].get("children", [{}])[0].get("value", {}).get("value")
        if isinstance(marker, str) and marker.startswith(CONJUNCT_PREFIX):
            node, index = node["children"][0], int(marker.removeprefix(CONJUNCT_PREFIX))
    return [(term, index) for term in split_terms(convert_expression(node, types))]


def _convert_join_conditions(node: Json, left: Relation, right: Relation) -> tuple[Expression, ...]:
    is_any_join = node["type"] == "LOGICAL_ANY_JOIN"
    predicates = [node["condition"]] if is_any_join else []
    comparisons = []
    for condition in () if is_any_join else node["conditions"]:
        check_fields("join_condition", condition)
        if condition["comparison"] == "INVALID" and condition["right"] is None:
            predicates.append(condition["left"])
            continue
        if condition["comparison"] not in _COMPARISON_OPERATORS:
            raise UnsupportedError(f"unknown comparison {condition['comparison']}")
        operands = (
            convert_expression(condition["left"], left.types),
            shift_columns(convert_expression(condition["right"], right.types), len(left.types)),
        )
        operator = _COMPARISON_OPERATORS[condition["comparison"]]
        comparisons.append(Expression("function", "BOOLEAN", operator, operands))
    types = left.types + right.types
    return (*comparisons, *(t for item in predicates for t, _ in _convert_predicate(item, types)))


def _convert_aggregate(node: Json, inputs: tuple[Relation, ...]) -> Aggregate:
    keys = convert_expressions(node["groups"], inputs[0].types)
    aggregates = convert_expressions(node["expressions"], inputs[0].types)
    # GROUPING depends on the grouping set, not on the values of its arguments.
    aggregates += tuple(create_opaque("BIGINT", indexes) for indexes in node["grouping_functions"])
    grouping_sets = tuple(map(tuple, node["grouping_sets"]))
    is_plain = grouping_sets == (tuple(range(len(keys))),)
    return Aggregate(inputs, keys, aggregates, () if is_plain else grouping_sets)


def _convert_limit(keyword: str, bound: Json, types: Sequence[str]) -> Expression:
    check_fields("limit_value", bound)
    if bound["type"] == "CONSTANT_VALUE":
        value = create_integer(bound["constant_integer"], "BIGINT")
    elif bound["type"] == "EXPRESSION_VALUE":
        value = convert_expression(bound["expression"], types)
    else:  # A percentage
        operands = convert_expressions([bound["expression"]] if bound["expression"] else [], types)
        value = create_opaque("DOUBLE", [bound["type"], bound["constant_percentage"]], operands)
    return Expression("clause", "", f"{keyword} {PLACEHOLDER}", (value,))
