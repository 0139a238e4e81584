"""Accounts for every node kind and field in the pinned DuckDB's serialized plans.

The converters call `check_fields` on each node that they read. A node with an unlisted kind or
field, or with another value in a fixed field, is not understood. The statement then runs as
written, and every column that the binder resolved is released and counts as `output`.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from consentry.dialect.database import Json
from consentry.ir.expressions import UnsupportedError

NO_INDEX = 2**64 - 1  # DuckDB's absent index or position, and the index of a table's row id


@dataclass(frozen=True)
class NodeFormat:
    read: str = ""  # Names of the fields that a converter reads
    ignored: str = ""  # Names of the fields that no row depends on, or that repeat a read field
    fixed: Mapping[str, Any] = field(default_factory=dict)  # Only the optimizer changes these

    @cached_property
    def field_names(self) -> frozenset[str]:
        return frozenset([*self.read.split(), *self.ignored.split(), *self.fixed])


def _describe_operator(read: str = "", ignored: str = "", **fixed: Any) -> NodeFormat:
    return NodeFormat(f"type children {read}", ignored, fixed)


def _describe_leaf(read: str = "", ignored: str = "") -> NodeFormat:
    return NodeFormat(f"type {read}", ignored, {"children": []})


def _describe_expression(read: str = "", ignored: str = "", **fixed: Any) -> NodeFormat:
    # `alias` matters only to the function `alias`, and to those whose type has the names too.
    ignored = f"alias query_location query_location_length {ignored}"
    return NodeFormat(f"expression_class {read}", ignored, fixed)


# A column reference is an index into its operator's input, so the indexes of tables are unused.
_JOIN_FIELDS = "join_type left_projection_map right_projection_map"
_COMPARISON_JOIN = _describe_operator(
    f"{_JOIN_FIELDS} conditions",
    "mark_index mark_types",
    duplicate_eliminated_columns=[],
    delim_flipped=False,
)
_SET_OPERATION = _describe_operator("setop_all", "table_index column_count allow_out_of_order")
# These select the overload, which the children's types and the rebinding of generated SQL verify.
_SIGNATURE_FIELDS = "arguments positional_arguments has_serialize"

NODE_FORMATS: dict[str, NodeFormat] = {
    "LOGICAL_GET": _describe_operator(
        "qname returned_types column_indexes projected_input function_data",
        # The arguments and options of a table function, whose output is opaque.
        f"table_index names {_SIGNATURE_FIELDS} named_arguments parameters named_parameters "
        "input_table_types input_table_names ordinality_idx source_ordinality",
        projection_ids=[],
        table_filters={"filters": [], "multi_column_filters": []},
        table_filters_by_projection=True,
        extra_info={
            "file_filters": "",
            "total_files": NO_INDEX,
            "filtered_files": NO_INDEX,
            "sample_options": None,
            "file_filter_expressions": None,
        },
        row_group_order_options=None,
        scan_partition_indices=[],
        has_pushed_projection=False,
        at_clause=None,
    ),
    "LOGICAL_DUMMY_SCAN": _describe_leaf(ignored="table_index"),
    "LOGICAL_EMPTY_RESULT": _describe_leaf("return_types", "bindings"),
    "LOGICAL_DELIM_GET": _describe_leaf("chunk_types", "table_index"),
    # `is_recurring` selects the rows of all iterations, and needs USING KEY, which has no SQL form.
    "LOGICAL_CTE_REF": _describe_leaf(
        "cte_index chunk_types bound_columns", "table_index is_recurring"
    ),
    "LOGICAL_EXPRESSION_GET": _describe_operator("expr_types expressions", "table_index"),
    "LOGICAL_MATERIALIZED_CTE": _describe_operator(
        "table_index ctename", "column_count materialize"
    ),
    "LOGICAL_RECURSIVE_CTE": _describe_operator(
        "table_index union_all key_targets payload_aggregates ref_recurring",
        "ctename column_count internal_types",
    ),
    "LOGICAL_PROJECTION": _describe_operator("expressions", "table_index"),
    "LOGICAL_FILTER": _describe_operator("expressions projection_map"),
    "LOGICAL_AGGREGATE_AND_GROUP_BY": _describe_operator(
        "expressions groups grouping_sets grouping_functions",
        "group_index aggregate_index groupings_index",
        distinct_validity="CAN_HAVE_NULL_VALUES",
    ),
    "LOGICAL_WINDOW": _describe_operator("expressions", "window_index"),
    "LOGICAL_UNNEST": _describe_operator("expressions", "unnest_index"),
    "LOGICAL_ORDER_BY": _describe_operator("orders", projections=[]),
    "LOGICAL_LIMIT": _describe_operator("limit_val offset_val", unpruned_offset=NO_INDEX),
    # DISTINCT is DISTINCT ON with every column as a target.
    "LOGICAL_DISTINCT": _describe_operator("distinct_targets order_by", "distinct_type"),
    "LOGICAL_PIVOT": _describe_operator("bound_pivot", "pivot_index"),
    "LOGICAL_UNION": _SET_OPERATION,
    "LOGICAL_EXCEPT": _SET_OPERATION,
    "LOGICAL_INTERSECT": _SET_OPERATION,
    "LOGICAL_CROSS_PRODUCT": _describe_operator(),
    "LOGICAL_POSITIONAL_JOIN": _describe_operator(),
    "LOGICAL_COMPARISON_JOIN": _COMPARISON_JOIN,
    "LOGICAL_ASOF_JOIN": _COMPARISON_JOIN,
    "LOGICAL_DELIM_JOIN": _describe_operator(
        f"{_JOIN_FIELDS} conditions duplicate_eliminated_columns",
        "mark_index mark_types",
        delim_flipped=False,
    ),
    "LOGICAL_ANY_JOIN": _describe_operator(f"{_JOIN_FIELDS} condition", "mark_index"),
    "BOUND_REF": _describe_expression("return_type index", "type"),
    "BOUND_CONSTANT": _describe_expression("value", "type"),
    "BOUND_PARAMETER": _describe_expression("return_type identifier", "type parameter_data"),
    "BOUND_CONJUNCTION": _describe_expression("type children"),
    "BOUND_OPERATOR": _describe_expression("type return_type children"),
    "BOUND_CASE": _describe_expression("return_type case_checks else_expr", "type"),
    "BOUND_UNNEST": _describe_expression("return_type child", "type"),
    # The body reads only its parameters and the captures, which are arguments of the same call.
    "BOUND_LAMBDA": _describe_expression(
        "lambda_expr", "type return_type parameter_count parameter_names", captures=[]
    ),
    "BOUND_FUNCTION": _describe_expression(
        "return_type children qname named_arguments function_data",
        f"type is_operator {_SIGNATURE_FIELDS}",
    ),
    "BOUND_AGGREGATE": _describe_expression(
        "return_type children qname named_arguments function_data aggregate_type filter order_bys "
        "state_export",
        f"type {_SIGNATURE_FIELDS}",
    ),
    "BOUND_WINDOW": _describe_expression(
        "type return_type children qname named_arguments function_data distinct arg_orders filters "
        "ignore_nulls partitions orders start end start_expr end_expr exclude_clause "
        "sql_range_order_casts",
        # These repeat the offsets in `start_expr` and `end_expr`.
        f"{_SIGNATURE_FIELDS} sql_range_start sql_range_end sql_range_order_type "
        "sql_range_start_boundary sql_range_end_boundary",
        offset_expr=None,
        default_expr=None,
    ),
    # Parts of the nodes above. They have no field that names their kind.
    "column_index": NodeFormat(
        "index",
        "type",
        {"child_indexes": [], "index_type": "FULL_READ", "field": "", "has_index": True},
    ),
    "join_condition": NodeFormat("left right comparison"),
    "order_modifier": NodeFormat("orders"),
    "sort_key": NodeFormat("type null_order expression"),
    "limit_value": NodeFormat("type constant_integer constant_percentage expression"),
    "case_check": NodeFormat("when_expr then_expr"),
    "value": NodeFormat("type is_null value"),
}


def check_fields(kind: str, node: Json) -> Json:
    """Return `node`, or raise `UnsupportedError` unless `NODE_FORMATS[kind]` accounts for it."""
    node_format = NODE_FORMATS.get(kind)
    if node_format is None:
        raise UnsupportedError(f"unknown node kind {kind}")
    if not node.keys() <= node_format.field_names:
        names = sorted(node.keys() - node_format.field_names)
        raise UnsupportedError(f"{kind} has the unknown fields {', '.join(names)}")
    for name, expected in node_format.fixed.items():
        if node[name] != expected:
            raise UnsupportedError(f"{kind} has {name}={node[name]!r}, expected {expected!r}")
    return node
