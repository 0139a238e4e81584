"""`NODE_FORMATS` must describe the installed DuckDB. After an upgrade, audit what fails here."""

import mmap
import re
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import _duckdb
import pytest

from consentry.dialect import bound_expressions, bound_plans, plan_format
from consentry.dialect.plan_format import NODE_FORMATS
from consentry.model.errors import InvalidContractError
from consentry.planner.frontend import binding
from tests.unit.planner.test_bound_constructs import QUERIES as CONSTRUCT_QUERIES
from tests.unit.planner.test_equivalence import QUERIES, VALUES

# Kinds that are in no converted plan. Any that did occur would make the plan opaque.
OTHER_STATEMENTS = """
    ALTER ATTACH CONNECT COPY_DATABASE COPY_TO_FILE CREATE_INDEX CREATE_MACRO CREATE_SCHEMA
    CREATE_SECRET CREATE_SEQUENCE CREATE_TABLE CREATE_TRIGGER CREATE_TYPE CREATE_VIEW DELETE DETACH
    DISCONNECT DROP EXECUTE EXPLAIN EXPORT EXTENSION_OPERATOR EXTERNAL_RESOURCE INSERT LOAD
    MERGE_INTO PRAGMA PREPARE RESET SET TRANSACTION TRIGGER UPDATE UPDATE_EXTENSIONS VACUUM"""
REFUSED_BY_VALIDATION = "CHUNK_GET SAMPLE SECURE_VIEW"
OPTIMIZER_OR_BINDER_ONLY = "DEPENDENT_JOIN INVALID JOIN TOP_N"
UNCONVERTED_OPERATORS = f"{OTHER_STATEMENTS} {REFUSED_BY_VALIDATION} {OPTIMIZER_OR_BINDER_ONLY}"
# COLUMN_REF occurs only in the input of a table function, which is opaque.
UNCONVERTED_EXPRESSIONS = "COLUMN_REF DEFAULT EXPANDED LAMBDA_REF SUBQUERY"
OTHER_ENUM_VALUES = "BOUND_EXPORT_DATA BOUND_SUBQUERY_NODE BOUND_TABLE_REF LOGICAL_PLAN_STATEMENT"

EXTRA_QUERIES = [
    "SELECT quantile_disc(id, 0.5) OVER (ORDER BY src RANGE 1.5 PRECEDING) FROM bank_01.payments",
    "SELECT id FROM bank_01.payments ORDER BY id LIMIT 10%",
    "SELECT id FROM bank_01.payments JOIN bank_01.accounts ON src = account AND dst + score > 3",
    "SELECT id FROM bank_01.payments LEFT JOIN bank_01.accounts ON src > 3 OR score > 1",
]


class TrackedNode(dict):
    """Records which fields are read."""

    def __init__(self, fields):
        super().__init__(fields)
        self.read_names = set()

    def __getitem__(self, name):
        self.read_names.add(name)
        return super().__getitem__(name)

    def get(self, name, default=None):
        self.read_names.add(name)
        return super().get(name, default)


def track_nodes(value):
    if isinstance(value, dict):
        return TrackedNode({name: track_nodes(item) for name, item in value.items()})
    return list(map(track_nodes, value)) if isinstance(value, list) else value


@pytest.fixture(scope="module")
def converted_nodes(alliance):
    """The nodes of the queries' plans by kind, after conversion. None may be unsupported."""
    nodes = defaultdict(list)

    def record_node(kind, node):
        nodes[kind].append(node)
        assert node.keys() <= NODE_FORMATS[kind].field_names, kind
        assert NODE_FORMATS[kind].fixed.items() <= node.items(), kind
        return plan_format.check_fields(kind, node)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bound_plans, "check_fields", record_node)
        patch.setattr(bound_expressions, "check_fields", record_node)
        patch.setattr(
            binding, "convert_plan", lambda p, t: bound_plans.convert_plan(track_nodes(p), t)
        )
        for sql in (*QUERIES, *CONSTRUCT_QUERIES, *EXTRA_QUERIES):
            alliance.plan(sql, {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)})
        alliance.plan("WITH step AS (FROM bank_01.payments) FROM step", save=["step"])
    return nodes


def test_every_node_kind_in_the_duckdb_library_is_accounted_for():
    with Path(_duckdb.__file__).open("rb") as file:
        library = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        names = re.findall(rb"\0((?:LOGICAL|BOUND)_[A-Z_]+)(?=\0)", library)
    accounted = {kind for kind in NODE_FORMATS if kind.isupper()}
    accounted |= {f"LOGICAL_{name}" for name in UNCONVERTED_OPERATORS.split()}
    accounted |= {f"BOUND_{name}" for name in UNCONVERTED_EXPRESSIONS.split()}
    assert {name.decode() for name in names} - set(OTHER_ENUM_VALUES.split()) == accounted


@pytest.mark.parametrize("kind", NODE_FORMATS)
def test_listed_fields_are_the_serialized_ones_and_are_read(converted_nodes, kind):
    nodes = [node for node in converted_nodes[kind] if isinstance(node, TrackedNode)]
    assert set().union(*nodes) == NODE_FORMATS[kind].field_names
    assert set(NODE_FORMATS[kind].read.split()) <= set().union(*(n.read_names for n in nodes))


def remove_field(monkeypatch, kind, name):
    node_format = NODE_FORMATS[kind]
    read = " ".join(item for item in node_format.read.split() if item != name)
    monkeypatch.setitem(NODE_FORMATS, kind, replace(node_format, read=read))


@pytest.mark.parametrize(
    "change_formats",
    [
        pytest.param(lambda patch: remove_field(patch, "BOUND_WINDOW", "filters"), id="field"),
        pytest.param(lambda patch: remove_field(patch, "sort_key", "null_order"), id="part"),
        pytest.param(lambda patch: patch.delitem(NODE_FORMATS, "LOGICAL_WINDOW"), id="operator"),
        pytest.param(lambda patch: patch.delitem(NODE_FORMATS, "BOUND_WINDOW"), id="expression"),
        pytest.param(
            lambda patch: patch.setitem(NODE_FORMATS["BOUND_WINDOW"].fixed, "offset_expr", 1),
            id="fixed_value",
        ),
    ],
)
def test_plan_that_is_not_understood_releases_every_read_column_as_output(
    alliance, monkeypatch, change_formats
):
    sql = (
        "SELECT sum(amount) FILTER (kind = 'cash') OVER (ORDER BY id) FROM alliance.payments "
        "WHERE src > 2"
    )
    change_formats(monkeypatch)
    plan = alliance.plan(sql)
    alliance.assert_matches_pooled(plan, sql)
    assert plan.fragments[0].row_filter is None
    expected_uses = dict.fromkeys(["id", "src", "amount", "kind"], ("output",))
    assert {usage.column: usage.uses for usage in plan.column_usage} == expected_uses


def test_scan_that_is_not_understood_is_refused(alliance, monkeypatch):
    remove_field(monkeypatch, "LOGICAL_GET", "column_indexes")
    with pytest.raises(InvalidContractError, match="unknown fields column_indexes"):
        alliance.plan("SELECT id FROM alliance.payments")
