"""Measures the CPU time of the largest bank's scans at full size, in one process.

    python -m bench.owner_scans DIRECTORY [--analyses lookup] [--no-indexes]

It writes 6 GB of parts and indexes once. Each analysis is planned, estimated, scanned and encoded
by the product's code. A key check passes unless its key is the payee, and held-out analyses are
left out.
"""

import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from bench.reference.dataset import Dataset
from bench.reference.workload import Analysis, Workload, select_templates
from consentry.contracts.parameters import create_parameters
from consentry.contracts.table_rules import PART_FORMAT_SQL, PART_ROWS_TARGET, ROW_GROUP_SIZE
from consentry.ir.lookups import list_key_tests
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.model.part_files import PartFile
from consentry.owner.scan.cache import compute_task_key
from consentry.owner.scan.estimates import estimate_scan
from consentry.owner.scan.evaluation import collect_keys, iter_segments
from consentry.owner.scan.tasks import list_scan_tasks
from consentry.planner import api
from consentry.tables.blob_files import compute_checksums
from consentry.tables.parquet_tasks import describe_part
from consentry.wire.part_statistics import encode_statistics
from consentry.workers import database
from consentry.workers.interface import Scan
from consentry.workers.key_index import ensure_indexes

BANK = "bank_01"
TABLES = ("transactions", "accounts", "logins", "watchlist")

_Description = tuple[tuple[Column, ...], PartFile]


def write_part(directory: Path, dataset: Dataset, table: str, index: int) -> _Description:
    path = directory / table / f"{index:03}.parquet"
    if not (description_path := path.with_suffix(".msgpack")).exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        start = index * PART_ROWS_TARGET
        end = min(start + PART_ROWS_TARGET, dataset.get_row_count(BANK, table))
        if not path.exists():
            sql = dataset.get_table_sql(BANK, table, f"range({start}, {end})")
            options = f"{PART_FORMAT_SQL}, ROW_GROUP_SIZE {ROW_GROUP_SIZE}"
            with dataset.connect() as connection:
                connection.execute(f"COPY ({sql}) TO '{path}' ({options})")
        described = describe_part(str(path))
        blob_id, block_checksums = compute_checksums(path)
        statistics = dict(zip(described.columns, described.statistics, strict=True))
        part = PartFile(blob_id, str(path), path.stat().st_size, block_checksums, end - start)
        part = replace(part, encoded_statistics=encode_statistics(statistics))
        description_path.write_bytes(msgspec.msgpack.encode((described.columns, part)))
    return msgspec.msgpack.decode(description_path.read_bytes(), type=_Description)


class Owner:
    def __init__(self, directory: Path, dataset: Dataset, uses_indexes: bool) -> None:
        self.columns: dict[str, tuple[Column, ...]] = {}
        self.parts: dict[str, tuple[PartFile, ...]] = {}
        self._uses_indexes = uses_indexes
        self._output_bytes: dict[str | None, int] = {}  # Stands for the scan cache
        self._ensure_indexes = cache(ensure_indexes)
        with ProcessPoolExecutor(4) as executor:
            for table in TABLES:
                indexes = range(-(-dataset.get_row_count(BANK, table) // PART_ROWS_TARGET))
                items = list(executor.map(partial(write_part, directory, dataset, table), indexes))
                self.columns[table] = items[0][0]
                self.parts[table] = tuple(p if uses_indexes else _hide_indexes(p) for _, p in items)

    def run_analysis(self, analysis: Analysis) -> dict[str, float]:
        """Return the CPU seconds of each phase, and the megabytes of the output."""
        queries = (("sql", analysis.contract["sql"]),)
        parameters = create_parameters(analysis.contract["parameters"])
        tables = tuple(TableSchema(o, n, self.columns[n]) for o, n in api.find_tables(queries))
        types = tuple((item.name, item.type) for item in parameters)
        plan = api.create_plan(PlanRequest(queries, tables, types)).apply_reductions()
        create_scan = lambda spec: Scan(  # noqa: E731
            spec, parameters, self.columns[spec.table], self.parts[spec.table]
        )
        scans = {item.name: create_scan(item.spec) for item in plan.fragments}
        totals: dict[str, float] = defaultdict(float)
        for join in plan.local_joins:
            if join.check is not None:
                scans[join.check.proof.name] = create_scan(join.check.proof.spec)
            if "counterparty" not in join.source_key:
                source, target = (
                    self._prepare_scan(scans[join.source_fragment]),
                    scans[join.target_fragment],
                )
                started_at = time.process_time()
                tasks = list_scan_tasks([replace(source, estimate=estimate_scan(source, BANK))])
                parts = tuple(part for task in tasks for part in task.scan.parts)
                spec = replace(source.spec, reduction=join.key_set)
                keys = collect_keys(replace(source, spec=spec, parts=parts), BANK)
                totals["keys"] += time.process_time() - started_at
                if keys is not None:
                    spec = replace(target.spec, key_match=join.key_match)
                    scans[join.target_fragment] = replace(target, spec=spec, join_keys=keys)
        for scan in map(self._prepare_scan, scans.values()):
            started_at = time.process_time()
            tasks = list_scan_tasks([replace(scan, estimate=estimate_scan(scan, BANK))])
            totals["estimate"] += (estimated_at := time.process_time()) - started_at
            for task in tasks:
                key = compute_task_key(task, True)
                if key is None or key not in self._output_bytes:
                    segments = iter_segments(task.scan, BANK, is_compressed=True)
                    self._output_bytes[key] = sum(item.byte_count for item, _ in segments)
                totals["megabytes"] += self._output_bytes[key] / 1e6
            totals["scan"] += time.process_time() - estimated_at
        return totals

    def _prepare_scan(self, scan: Scan) -> Scan:
        for test in list_key_tests(scan.find_key_condition()) if self._uses_indexes else ():
            for part in scan.parts:
                self._ensure_indexes(part, (test.column,))
        return scan


def _hide_indexes(part: PartFile) -> PartFile:
    if not (link := Path(part.path).with_suffix(".link")).exists():
        link.symlink_to(part.path)
    return replace(part, path=str(link))


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--analyses", default="small", help="Names or classes, with commas between them.")
@click.option("--count", default=200)
@click.option("--indexes/--no-indexes", "uses_indexes", default=True)
def main(directory: Path, analyses: str, count: int, uses_indexes: bool) -> None:
    dataset = Dataset()
    owner = Owner(directory, dataset, uses_indexes)
    database.set_lossless_export(True)
    database.apply_settings(parquet_metadata_cache=True, enable_external_file_cache=False)
    workload = Workload(dataset, select_templates([*analyses.split(","), "tuning"]), "scans", 0)
    results = defaultdict(list)
    for _ in range(count):
        is_lookup = analyses == "lookup"
        [item] = (
            [workload.draw_lookup(dataset.banks[:25])] if is_lookup else workload.draw_analyses(1)
        )
        if BANK in item.contract["owners"]:
            totals = owner.run_analysis(item)
            for name in (item.template.name, "total"):
                results[name].append(totals)
    phases = ("keys", "estimate", "scan")
    print(
        f"{'':28}{'count':>6}{'median':>8}{'max':>8}" + "".join(f"{p:>10}" for p in (*phases, "MB"))
    )
    for name, items in sorted(results.items(), key=lambda pair: sum(i["scan"] for i in pair[1])):
        times = sorted(sum(item[phase] for phase in phases) for item in items)
        sums = "".join(f"{sum(i[p] for i in items):10.1f}" for p in (*phases, "megabytes"))
        print(f"{name:28}{len(items):6}{times[len(times) // 2]:8.3f}{times[-1]:8.3f}{sums}")


if __name__ == "__main__":
    main()
