"""Runs plans as owners and an escrow would, beside a database that pools every owner's rows."""

from functools import partial

import duckdb
from msgspec import structs

from consentry.contracts.parameters import create_parameters, get_python_value
from consentry.ir.graph import (
    SendKeys,
)
from consentry.ir.plan import (
    MIN_GROUP_SIZE_PARAMETER,
    STAGED_ROW_ID,
    Column,
    Fragment,
    GroupGuard,
    PlanRequest,
    ReuseCandidate,
    ReuseRequest,
    TableSchema,
)
from consentry.ir.scan_sql import format_scan
from consentry.ir.scans import JOIN_KEYS_RELATION
from consentry.planner.api import SESSION_SQL, create_plan, create_reuse_plan, find_tables
from consentry.wire.contract import MIN_RESULT_GROUP_SIZE_PARAMETER
from tests.support.task_graphs import create_key_plan


def connect():
    connection = duckdb.connect(
        config={
            "threads": 1,
            "async_threads": 0,
            "memory_limit": "1GB",
            "max_temp_directory_size": "0B",
        }
    )
    connection.execute(SESSION_SQL)
    return connection


def select_parameters(connection, sql, values):
    names = connection.extract_statements(sql)[0].named_parameters
    values = {MIN_RESULT_GROUP_SIZE_PARAMETER: 1} | values
    return {name: values[name.lower()] for name in names}


def create_table(connection, name, sql, values):
    parameters = select_parameters(connection, sql, values)
    connection.execute(f"CREATE TABLE {name} AS {sql}", parameters)


def fetch_table(connection, sql, values):
    """Return the DuckDB columns and the Arrow table of a query."""
    relation = connection.sql(sql, params=select_parameters(connection, sql, values))
    columns = tuple(map(Column, relation.columns, map(str, relation.types)))
    return columns, relation.to_arrow_table()


def normalize_rows(table):
    """Return comparable rows, with DOUBLE values rounded below the error of a reordered sum."""
    values = zip(*(column.to_pylist() for column in table.columns), strict=True)
    return [
        tuple(float(f"{cell:.10g}") if isinstance(cell, float) else cell for cell in row)
        for row in values
    ]


class NarrowedFragment(Fragment, frozen=True):
    sql: str = ""  # Has the join keys in it, and runs in place of `spec`


def narrow_fragments(plan, statements):
    """`statements` has the `NarrowedFragment.sql` of some fragments, by name."""
    fragments = (
        NarrowedFragment(f.name, f.owner, f.spec, f.reduction, statements[f.name])
        if f.name in statements
        else f
        for f in plan.fragments
    )
    return structs.replace(plan, fragments=tuple(fragments))


def get_time_units(fragment):
    return {item.column.name: item.time_unit for item in fragment.spec.outputs if item.time_unit}


def format_exact_scan(spec):
    outputs = tuple(structs.replace(output, time_unit=None) for output in spec.outputs)
    return format_scan(structs.replace(spec, outputs=outputs))


def format_matched_scan(plan, fragment_name, key_match):
    return format_scan(structs.replace(plan.get_fragment(fragment_name).spec, key_match=key_match))


class Alliance:
    """`setup_sql` creates each owner's tables as `<owner>.<table>`."""

    def __init__(self, owners, setup_sql):
        self.owners = owners
        self.pooled = connect()
        self.escrow = connect()
        for schema in (*owners, "alliance"):
            self.pooled.execute(f"CREATE SCHEMA {schema}")
        self.pooled.execute(setup_sql)
        self.columns = {}
        tables_sql = "SELECT DISTINCT table_name FROM duckdb_tables() WHERE schema_name != 'main'"
        for (table,) in self.pooled.execute(tables_sql).fetchall():
            branches = (f"SELECT *, '{owner}' AS _owner FROM {owner}.{table}" for owner in owners)
            self.pooled.execute(f"CREATE VIEW alliance.{table} AS {' UNION ALL '.join(branches)}")
            rows = self.pooled.execute(f"DESCRIBE {owners[0]}.{table}").fetchall()
            self.columns[table] = tuple(Column(row[0], row[1]) for row in rows)

    def create_request(self, sql, values=None, save=(), subjects=None, share=(), is_guarded=False):
        queries = (("sql", sql),)
        tables = tuple(
            TableSchema(owner, table, self.columns[table], (subjects or {}).get(table))
            for owner, table in find_tables(queries)
        )
        types = tuple((item.name, item.type) for item in create_parameters(values or {}))
        guard = GroupGuard(tuple((t.owner, t.table) for t in tables)) if is_guarded else None
        return PlanRequest(queries, tables, types, tuple(save), tuple(share), guard)

    def plan(self, sql, values=None, **options):
        return create_plan(self.create_request(sql, values, **options))

    def plan_reuse(self, sql, values, saved_steps, **options):
        """`saved_steps` holds (step, parameter values) pairs."""
        candidates = tuple(ReuseCandidate(s, create_parameters(v or {})) for s, v in saved_steps)
        request = self.create_request(sql, values, **options)
        return create_reuse_plan(ReuseRequest(request, create_parameters(values or {}), candidates))

    def release(self, fragment, owner, values):
        """Return what `owner` sends, as an Arrow table."""
        self.pooled.execute(f"CREATE OR REPLACE TEMP VIEW source AS FROM {owner}.{fragment.table}")
        self.pooled.execute("SET arrow_lossless_conversion = true")
        sql = fragment.sql if isinstance(fragment, NarrowedFragment) else format_scan(fragment.spec)
        columns, table = fetch_table(self.pooled, sql, values | {"_owner": owner})
        assert columns == fragment.columns
        self.pooled.execute("RESET arrow_lossless_conversion")
        return table

    def reduce_fragments(self, plan, values=None):
        """Return `plan` with the target of each key flow restricted to that flow's keys."""
        reduced = {}
        for flow in plan.key_flows:
            self.stage(create_key_plan(plan, SendKeys((flow,))), values)
            name = f"keys_of{flow.target_fragment}"
            self.pooled.register(name, self.escrow.sql(flow.keys_sql).to_arrow_table())
            sql = format_matched_scan(plan, flow.target_fragment, flow.key_match)
            reduced[flow.target_fragment] = f"WITH {JOIN_KEYS_RELATION} AS (FROM {name}) {sql}"
        return narrow_fragments(plan, reduced)

    def _clear_escrow(self):
        self.escrow.execute("DROP SCHEMA IF EXISTS attempt CASCADE; CREATE SCHEMA attempt")
        self.escrow.execute("SET search_path = 'attempt'")

    def stage(self, plan, values=None, saved_steps=()):
        """Create the escrow's relations, which hold nothing but the plan's flows."""
        values = _get_bound_values(values)
        self._clear_escrow()
        for fragment in plan.fragments:
            branches = []
            for owner in [fragment.owner] if fragment.owner else self.owners:
                self.escrow.register(f"part_{owner}", self.release(fragment, owner, values))
                owner_column = "" if fragment.owner else f", '{owner}' AS _owner"
                branches.append(f"SELECT *{owner_column} FROM part_{owner}")
            rows_sql = " UNION ALL ".join(branches)
            sql = f"SELECT *, row_number() OVER () AS {STAGED_ROW_ID} FROM ({rows_sql})"
            create_table(self.escrow, fragment.name, sql, values)
        for step in plan.reused_steps:
            self.escrow.register("saved_step", saved_steps[step.candidate_index])
            create_table(self.escrow, step.name, step.sql, values)
            self.escrow.unregister("saved_step")
        for step in plan.steps:
            create_table(self.escrow, step.name, step.sql, values)

    def read_relation(self, name):
        return self.escrow.sql(f"FROM {name}").to_arrow_table()

    def measure_group_size(self, plan, values=None, saved_steps=()):
        self.stage(plan, values, saved_steps)
        return self.measure_staged_group_size(plan, values)

    def measure_staged_group_size(self, plan, values=None):
        return self.run_group_check(plan, 2, values)["size"]

    def run_group_check(self, plan, size_min, values=None):
        (query,) = plan.queries
        values = _get_bound_values(values) | {MIN_GROUP_SIZE_PARAMETER: size_min}
        (row,) = fetch_table(self.escrow, query.group_check_sql, values)[1].to_pylist()
        return row

    def find_group_failure(self, plan, size_min, values=None):
        """Return "small", "repeated" or None for the staged `plan`."""
        row = self.run_group_check(plan, size_min, values)
        if row["size"] is not None and row["size"] < size_min:
            return "small"
        return "repeated" if (row["repetition_count"] or 0) > 1 else None

    def assert_matches_pooled(self, plan, sql, values=None, saved_steps=(), is_ordered=False):
        """Return the number of result rows."""
        self.stage(plan, values, saved_steps)
        return self.assert_staged_matches_pooled(plan, sql, values, is_ordered)

    def assert_staged_matches_pooled(self, plan, sql, values=None, is_ordered=False):
        values = _get_bound_values(values)
        (query,) = plan.queries
        expected_columns, expected_table = fetch_table(self.pooled, sql, values)
        assert [c.name for c in query.columns] == [c.name for c in expected_columns]
        columns, table = fetch_table(self.escrow, query.sql, values)
        arrange = list if is_ordered else partial(sorted, key=repr)
        assert columns == expected_columns
        assert arrange(normalize_rows(table)) == arrange(normalize_rows(expected_table))
        return expected_table.num_rows


def _get_bound_values(values):
    return {item.name.lower(): get_python_value(item) for item in create_parameters(values or {})}
