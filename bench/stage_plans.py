"""Compares the CPU time of stage plans with that of one DuckDB query over the same fragments.

Both read Arrow tables in memory, on one thread, so the ratio shows the cost of the plan alone:
hashing, dividing rows into buckets and repeated work. It has no network or encryption.
"""

import argparse
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from bench.reference.check import PooledTables
from bench.reference.dataset import Dataset
from bench.reference.workload import OWNER_COUNT_MAX, Workload, select_templates
from bench.trino import TrinoError, start_trino
from consentry.contracts.parameters import create_parameters, get_python_value
from consentry.devtools.pooled import find_difference
from consentry.escrow.compute.relations import create_table_source
from consentry.ir.graph import (
    Compute,
    StagePlan,
)
from consentry.ir.plan import STAGED_ROW_ID, Column, Fragment, PlanRequest, TableSchema
from consentry.ir.scan_sql import format_scan
from consentry.ir.stages import TASK_INDEX_PARAMETER, StageRequest, format_fragment_hash
from consentry.planner import api

_APPENDED_HOURS = 2
_TRINO_NODE_COUNT = 5
_TASK_BYTES_MIN = 4 << 20  # Smaller buckets share a task


@dataclass
class Executor:
    values: dict[str, Any]
    bucket_count: int
    connection: duckdb.DuckDBPyConnection
    buckets: dict[str, list[list[pa.Table]]] = field(default_factory=dict)
    cpu_seconds: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    exchanged_bytes: int = 0
    task_bytes_max: int = 0

    def run_query(
        self, kind: str, sql: str, inputs: dict[str, pa.Table], **values: Any
    ) -> pa.Table:
        started_at = time.process_time()
        for name, table in inputs.items():
            self.connection.register(name, create_table_source(table))
        names = self.connection.extract_statements(sql)[0].named_parameters
        parameters = {name: (self.values | values)[name] for name in names}
        result = self.connection.sql(sql, params=parameters).to_arrow_table()
        for name in inputs:
            self.connection.unregister(name)
        self.cpu_seconds[kind] += time.process_time() - started_at
        return result

    def add_rows(self, name: str, table: pa.Table, hash_sql: str | None, index: int) -> None:
        buckets = self.buckets.setdefault(name, [[] for _ in range(self.bucket_count)])
        if hash_sql is None:
            buckets[index].append(table)
            return
        kind = "owners" if name.startswith("_fragment") else "exchanges"
        sql = f"SELECT CAST(({hash_sql}) % {self.bucket_count} AS USMALLINT) FROM t"
        indexes = self.run_query(kind, sql, {"t": table}).column(0)
        started_at, offset = time.process_time(), 0
        rows = table.take(pc.sort_indices(indexes))
        for item in sorted(pc.value_counts(indexes).to_pylist(), key=lambda item: item["values"]):
            buckets[item["values"]].append(rows.slice(offset, item["counts"]))
            offset += item["counts"]
        buckets[0].append(rows.slice(0, 0))
        self.cpu_seconds[kind] += time.process_time() - started_at

    def read_buckets(self, name: str, indexes: range) -> pa.Table:
        pieces = [piece for index in indexes for piece in self.buckets[name][index]]
        return pa.concat_tables([self.buckets[name][0][0].slice(0, 0), *pieces])

    def run_stage(self, stage: Compute) -> None:
        everything = range(self.bucket_count)
        divided = [item for item in stage.inputs if item.distribution != "broadcast"]
        byte_count = sum(self.read_buckets(i.source_name, everything).nbytes for i in divided)
        task_count = min(byte_count // _TASK_BYTES_MIN + 1, self.bucket_count)
        for index in range(task_count):
            share = everything[index::task_count]
            inputs = {
                item.name: self.read_buckets(
                    item.source_name, share if item in divided else everything
                )
                for item in stage.inputs
            }
            self.task_bytes_max = max(self.task_bytes_max, sum(t.nbytes for t in inputs.values()))
            output = self.run_query("stages", stage.sql, inputs, **{TASK_INDEX_PARAMETER: index})
            self.exchanged_bytes += output.nbytes
            self.add_rows(stage.name, output, stage.hash_sql, index)

    def run_plan(
        self, request: PlanRequest, stage_plan: StagePlan, fragments: dict[str, pa.Table]
    ) -> pa.Table:
        for keys, layout in zip(api.find_hash_keys(request), stage_plan.layouts, strict=True):
            table, hash_sql = fragments[keys.fragment_name], format_fragment_hash(keys, layout)
            for offset in range(0, table.num_rows + 1, 1 << 20):
                self.add_rows(keys.fragment_name, table.slice(offset, 1 << 20), hash_sql, 0)
        for stage in stage_plan.stages:
            self.run_stage(stage)
        names = [*stage_plan.final_inputs, *(item.name for item in stage_plan.final.fragments)]
        inputs = {name: self.read_buckets(name, range(self.bucket_count)) for name in names}
        return self.run_query("stages", stage_plan.final.queries[0].sql, inputs)


def release_fragment(
    executor: Executor, tables: PooledTables, fragment: Fragment, owners: list[str]
) -> pa.Table:
    parts = []
    for owner in owners:
        paths = list(map(str, tables.list_files(owner, fragment.table)))
        sql = format_scan(fragment.spec, f"read_parquet({paths})")
        part = executor.run_query("scans", sql, {}, _owner=owner)
        names = pa.repeat(owner, part.num_rows).dictionary_encode()
        parts.append(part.append_column("_owner", names))
    table = pa.concat_tables(parts)
    return table.append_column(STAGED_ROW_ID, pa.arange(0, table.num_rows))


def measure_analysis(
    tables: PooledTables, contract: dict[str, Any], scale: float, bucket_count: int
) -> str:
    connection = duckdb.connect(config={"threads": 1, "async_threads": 0})
    connection.execute(f"{api.SESSION_SQL}; SET arrow_lossless_conversion = true")
    queries, parameters = (("sql", contract["sql"]),), create_parameters(contract["parameters"])
    schemas = []
    for owner, name in api.find_tables(queries):
        relation = connection.read_parquet(str(tables.list_files("bank_01", name)[0]))
        columns = tuple(map(Column, relation.columns, map(str, relation.types)))
        schemas.append(TableSchema(owner, name, columns))
    request = PlanRequest(queries, tuple(schemas), tuple((p.name, p.type) for p in parameters))
    plan = api.create_plan(request)
    executor = Executor({p.name: get_python_value(p) for p in parameters}, bucket_count, connection)
    fragments = {
        item.name: release_fragment(executor, tables, item, contract["owners"])
        for item in plan.fragments
    }
    # The plan is that of the full size.
    sizes = tuple((name, 1 << int(t.nbytes / scale).bit_length()) for name, t in fragments.items())
    started_at = time.process_time()
    stage_plan = api.create_stage_plan(StageRequest(request, sizes, bucket_count, False))
    planning_seconds = time.process_time() - started_at
    if stage_plan is None:
        return "one job"
    expected = executor.run_query("pooled", plan.queries[0].sql, fragments)
    actual = executor.run_plan(request, stage_plan, fragments)
    seconds, input_bytes = executor.cpu_seconds, sum(t.nbytes for t in fragments.values())
    total = seconds["scans"] + seconds["owners"] + seconds["exchanges"] + seconds["stages"]
    return (
        f"{len(stage_plan.stages)} stages in {planning_seconds * 1000:.0f} ms; CPU seconds: "
        + ", ".join(f"{kind} {value:.1f}" for kind, value in seconds.items())
        + f"; ratio {total / (seconds['scans'] + seconds['pooled']):.2f}; input {input_bytes >> 20}"
        f" MiB, stage outputs {executor.exchanged_bytes >> 20}, largest task "
        f"{executor.task_bytes_max >> 20}; {find_difference(actual, expected) or 'equal'}"
    )


def measure_trino(
    home: Path, tables: PooledTables, contracts: dict[str, dict[str, Any]], banks: list[str]
) -> None:
    """The first of each contract's runs warms up the JVMs."""
    with start_trino(home, _TRINO_NODE_COUNT) as server:
        for table in ("transactions", "accounts"):
            server.create_table(table, {bank: tables.list_files(bank, table) for bank in banks})
        for name, contract in [*contracts.items()] * 3:
            cpu_seconds = server.get_cpu_seconds()
            try:
                server.run_contract(contract)
                print(f"{name}: {server.get_cpu_seconds() - cpu_seconds:.1f} CPU s", flush=True)
            except TrinoError as error:
                print(f"{name}: {error!s:.100}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.stage_plans", description=__doc__)
    parser.add_argument("--cache", type=Path, required=True, help="of the reference tables")
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--buckets", type=int, default=16)
    parser.add_argument("--analyses", nargs="+", default=["large", "tuning"])
    parser.add_argument("--trino-home", type=Path, help="measure five Trino nodes instead")
    arguments = parser.parse_args()
    dataset = Dataset(scale=arguments.scale)
    tables = PooledTables(dataset, arguments.cache, _APPENDED_HOURS, 2)
    templates = select_templates(arguments.analyses)
    owners, contracts = dataset.banks[:OWNER_COUNT_MAX], {}
    for template in templates:
        workload = Workload(dataset, templates, template.name, _APPENDED_HOURS)
        contracts[template.name] = workload.draw_analysis(template, owners).contract
    if arguments.trino_home:
        measure_trino(arguments.trino_home, tables, contracts, owners)
        return
    for name, contract in contracts.items():
        line = measure_analysis(tables, contract, arguments.scale, arguments.buckets)
        print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    main()
