"""Runs contracts on an alliance and on one DuckDB database, and compares results and releases."""

import math
import re
import uuid
from collections import Counter
from itertools import count
from pathlib import Path
from random import Random

import duckdb

import consentry
from tests.integration.consent.helpers import (
    OWNERS,
    create_policy,
    list_releases,
    wait_for_review,
    wait_until,
)
from tests.integration.differential.contracts import ContractGenerator
from tests.integration.differential.tables import quote_name, write_part

_RULE = {"name": "all", "when": "true", "action": "approve", "allow_join_keys": True}
ALLIANCE_OPTIONS = {
    "bank_count": 4,
    "synthetic_row_count": 0,
    "node_thread_count": 2,
    "policy": create_policy(rules=[_RULE]),
}
_EXACT_KINDS = ("create_selection", "create_function", "create_reuse")  # No grouping of values
_TIMEOUT_SECONDS = 120
_STREAM_OVERHEAD_BYTES = 4096


class Checker:
    def __init__(self, alliance, directory: Path, seed: int):
        self.outcomes = Counter()
        self._alliance, self._directory, self._random = alliance, directory, Random(seed)
        self._part_numbers = count()
        self._next_ids = Counter()
        self._pooled = duckdb.connect(config={"threads": 2})
        self._pooled.execute("SET GLOBAL TimeZone = 'UTC'; CREATE SCHEMA alliance")

    def load_part(self, owner, table, row_count, mode="append"):
        path = self._directory / f"part_{next(self._part_numbers)}.parquet"
        cardinality_max = 200 if table == "lookups" else row_count + 1
        write_part(path, self._random, self._next_ids[table], row_count, cardinality_max)
        self._next_ids[table] += row_count
        self._alliance.connect(owner, "admin").load_table(table, path, mode)
        self._pooled.execute(f"CREATE SCHEMA IF NOT EXISTS {owner}")
        if mode == "replace":
            self._pooled.execute(f"CREATE OR REPLACE TABLE {owner}.{table} AS FROM '{path}'")
        else:
            self._pooled.execute(f"INSERT INTO {owner}.{table} FROM '{path}'")
        path.unlink()

    def recreate_table(self, owner, table, row_count):
        self._alliance.connect(owner, "admin").drop_table(table)
        self.load_part(owner, table, row_count, "replace")

    def create_table(self, table, row_counts):
        for owner, row_count in zip(OWNERS, row_counts, strict=True):
            self.load_part(owner, table, row_count, "replace")
        selects = (f"SELECT *, '{owner}' AS _owner FROM {owner}.{table}" for owner in OWNERS)
        self._pooled.execute(
            f"CREATE OR REPLACE VIEW alliance.{table} AS {' UNION ALL '.join(selects)}"
        )

    def check_case(self, kind, seed):
        """Return the descriptions of the case's violations."""
        purpose = f"case_{uuid.uuid4().hex}"  # No other case reuses this one's steps
        violations = []
        for fields in getattr(ContractGenerator(Random(f"{kind} {seed}")), kind)():
            contract = {"purpose": purpose, "owners": OWNERS, "escrows": ["bank_04"], **fields}
            if violation := self._check_contract(contract, is_exact=kind in _EXACT_KINDS):
                violations.append(f"{kind} {seed}: {violation}\n  {fields}")
        return violations

    def _check_contract(self, contract, is_exact):
        sql, values = contract["sql"], contract["parameters"]
        used_values = {name: values[name] for name in re.findall(r"\$(\w+)", sql)}
        try:
            with self._pooled.cursor() as cursor:
                expected = cursor.sql(sql, params=used_values).to_arrow_table()
        except (duckdb.Error, OSError):
            self.outcomes["invalid"] += 1  # Whether a cast fails depends on the evaluation order
            return None
        size_min = contract.get("conditions", {}).get("min_group_size")
        is_refusal_expected = size_min and any(
            size < size_min for size in expected["row_count"].to_pylist()
        )
        analyst = self._alliance.connect("bank_01")
        try:
            run = analyst.submit(contract)
            for owner in OWNERS if "function" in contract else ():
                officer = self._alliance.connect(owner, "officer")
                wait_for_review(officer, run)
                officer.approve(run.contract_id)
            actual = run.fetch_result(_TIMEOUT_SECONDS)
        except consentry.ConsentryError as error:
            if re.search("time zone|precision|rounded|no exact form", str(error)):
                return None
            if is_refusal_expected and getattr(error, "reason", None) == "postcondition_failed":
                self.outcomes["refused"] += 1
                return None
            return f"the run failed: {error!r}"
        if is_refusal_expected:
            return f"a group has fewer than min_group_size={size_min} rows"
        self.outcomes["compared"] += 1
        self.outcomes["nonempty"] += bool(expected.num_rows)
        self.outcomes["reused"] += bool(run.get_status().reused_intermediates)
        return self._compare_results(actual, expected, is_exact) or self._check_releases(
            run, analyst.explain(contract).flows
        )

    def _compare_results(self, actual, expected, is_exact):
        """Without `is_exact`, values that SQL treats as equal match, such as 0.0 and -0.0."""
        if not actual.schema.equals(expected.schema):
            return f"the schema is {list(actual.schema)}, expected {list(expected.schema)}"
        columns = "COLUMNS(*)::VARCHAR" if is_exact else "*"
        with self._pooled.cursor() as cursor:
            for name, table in (("actual", actual), ("expected", expected)):
                cursor.register(
                    name, table.rename_columns([str(i) for i in range(table.num_columns)])
                )
            extra_rows, missing_rows = (
                cursor.execute(
                    f"SELECT COLUMNS(*)::VARCHAR FROM (SELECT {columns} FROM {left} "
                    f"EXCEPT ALL SELECT {columns} FROM {right}) ORDER BY ALL LIMIT 3"
                ).fetchall()
                for left, right in (("actual", "expected"), ("expected", "actual"))
            )
        return (
            f"{extra_rows=!s:.400}, {missing_rows=!s:.400}" if extra_rows or missing_rows else None
        )

    def _check_releases(self, run, flows):
        """Each stream must have the columns of a flow, and at most the bytes of its rows."""
        wait_until(
            lambda: all(r.byte_count is not None for r in list_releases(self._alliance, run))
        )
        records = list_releases(self._alliance, run)
        self.outcomes["partitioned"] += any("partition" in record.details for record in records)
        limits = Counter()
        for flow in flows:
            limits[flow.owner, flow.table, flow.columns] += self._measure_flow(flow, flows)
        for record in records:
            owner = record.details["sender"].partition("/")[0]
            if record.byte_count > (limit := limits[owner, record.table, record.columns]):
                return f"the flows allow {limit} bytes, but the audit trail has {record}"
        return None

    def _measure_flow(self, flow, flows):
        """Return an upper bound on the size of a stream, from the rows that `flow` describes."""
        source = _format_source(flow)
        if flow.reduced_column:
            keys = (
                f"SELECT {quote_name(shared.column)} {_format_source(other)}"
                for other in flows
                for shared in other.shared_keys
            )
            source += f" AND {quote_name(flow.reduced_column)} IN ({' UNION '.join(keys)})"
        columns = ", ".join(map(quote_name, flow.columns)) or "true"
        try:
            with self._pooled.cursor() as cursor:
                rows = cursor.sql(f"SELECT {columns}, true {source}").to_arrow_table()
        except duckdb.ConversionException:  # `row_filter` shows a DOUBLE parameter as a decimal
            return math.inf
        # In a stream, every BLOB and UUID takes at least 16 bytes. So may a partial aggregate.
        wide_count = len({"bytes", "uid"} & set(flow.columns)) + len(flow.aggregates)
        byte_count = rows.nbytes + rows.num_rows * (rows.num_columns + 16 * wide_count)
        return byte_count * max(1, len(flow.aggregates)) + _STREAM_OVERHEAD_BYTES


def _format_source(flow):
    return f"FROM {flow.owner}.{flow.table} WHERE ({flow.row_filter or 'true'})"
