"""Measures a burst of analyses, and one alone, while a node of the owner is slow. Needs 4 cores.

Each of the owner's three nodes has a core, and busy loops share the last one. The escrow's nodes
have the fourth. Usage: python -m bench.unequal_replicas DIRECTORY --busy-loop-count 4
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import duckdb

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import AllianceOptions, prepare_alliance
from consentry.node.config import CONFIG_FILE_NAME

_OWNER, _ESCROW = "bank_01", "bank_02"
_PART_COUNT, _PART_ROW_COUNT = 18, 550_000  # Smaller parts would be merged
# In proportion to the small parts. The hashes make the scans, and not the escrow, the bottleneck.
_THRESHOLDS = {
    "decoded_table_stored_bytes_max": 1,
    "scan_task_cost": 8 << 20,
    "parallel_scan_cost_min": 1 << 20,
    "output_bytes_per_part_range": 16 << 10,
    "bucketed_part_range_bytes_min": 16 << 10,
    "bucket_segment_bytes": 4 << 10,
}
_ROWS_SQL = "SELECT id, amount FROM {table} WHERE md5(memo || $salt) < '{bound}' AND id < {id_max}"
_SQL = "SELECT count(*), sum(a.amount), sum(b.amount) FROM ({rows}) a JOIN ({rows}) b USING (id)"
# By kind of analysis: the bound of the hashes, and the share of the parts that it reads
_KINDS = {"unstaged": ("01", 1 / 3), "staged": ("0c", 0.5), "alone": ("0c", 1.0)}


def _start_alliance(alliance: LocalAlliance) -> None:
    options = AllianceOptions(
        bank_count=2,
        synthetic_row_count=0,
        node_memory_bytes=8 << 30,
        node_thread_count=2,
        node_job_count=8,
        node_partition_bytes=2 << 20,
    )
    prepare_alliance(alliance.directory, options)
    for node in alliance.nodes:
        with Path(node.data_directory, CONFIG_FILE_NAME).open("a") as file:
            for name, values in {"limits": options.node_limits, "thresholds": _THRESHOLDS}.items():
                file.write(f"\n[{name}]\n" + "".join(f"{k} = {v}\n" for k, v in values.items()))
    alliance.start()
    duckdb.sql(
        "CREATE TABLE payments AS SELECT range AS id, range % 977 AS amount, "
        f"(hash(range) % 1000000007)::VARCHAR AS memo FROM range({_PART_COUNT * _PART_ROW_COUNT})"
    )
    for index in range(_PART_COUNT):
        part = duckdb.sql(f"FROM payments WHERE id // {_PART_ROW_COUNT} = {index}")
        alliance.connect(_OWNER, "admin").load_table("payments", part.to_arrow_table())


def _pin_nodes(alliance: LocalAlliance, cores: list[int], stop: threading.Event) -> None:
    """A node's workers join its process group, but do not inherit its affinity."""
    groups = {n.pid: cores[n.index if n.member == _OWNER else 3] for n in alliance.nodes}
    pinned_pids: set[int] = set()
    os.sched_setaffinity(0, {cores[3]})
    while not stop.wait(0.05):
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - pinned_pids:
            with contextlib.suppress(OSError):
                if (core := groups.get(os.getpgid(pid))) is not None:
                    for thread_id in os.listdir(f"/proc/{pid}/task"):
                        os.sched_setaffinity(int(thread_id), {core})
                    pinned_pids.add(pid)


def _format_sql(kind: str, table: str) -> str:
    bound, share = _KINDS[kind]
    id_max = int(share * _PART_COUNT * _PART_ROW_COUNT)
    return _SQL.format(rows=_ROWS_SQL.format(table=table, bound=bound, id_max=id_max))


def _measure_burst(alliance: LocalAlliance, kinds: list[str]) -> dict[str, Any]:
    """Every result is checked against DuckDB."""
    analyst, salts = alliance.connect(_ESCROW), [os.urandom(2).hex() for _ in kinds]

    def run_analysis(kind: str, salt: str) -> tuple[float, str, list[object]]:
        contract = {"title": kind, "purpose": "fraud_investigation", "parameters": {"salt": salt}}
        sql = _format_sql(kind, f"{_OWNER}.payments")
        run = analyst.submit(contract | {"owners": [_OWNER], "escrows": [_ESCROW], "sql": sql})
        [row] = run.fetch_result(timeout_seconds=300).to_pylist()
        return time.monotonic() - start_time, run.contract_id, list(row.values())

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(kinds)) as executor:
        durations, contract_ids, rows = zip(*executor.map(run_analysis, kinds, salts), strict=True)
    for kind, salt, row in zip(kinds, salts, rows, strict=True):
        if duckdb.execute(_format_sql(kind, "payments"), {"salt": salt}).fetchone() != tuple(row):
            raise AssertionError(f"wrong result for kind={kind} and salt={salt}: {row}")
    records = alliance.connect(_OWNER, "auditor").iter_audit_records(kind="release")
    releases = [item for item in records if item.contract_id in contract_ids]
    return {
        "median_seconds": round(statistics.median(durations), 1),
        "last_seconds": round(max(durations), 1),
        "staged_run_count": len({r.contract_id for r in releases if "buckets" in r.details}),
        "aborted_stream_count": sum(not item.details.get("is_complete", True) for item in releases),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--busy-loop-count", type=int, default=4)
    parser.add_argument("--staged-count", type=int, default=10)
    parser.add_argument("--unstaged-count", type=int, default=6)
    arguments, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(TemporaryDirectory(dir=arguments.directory))
        alliance = stack.enter_context(LocalAlliance(Path(directory, "alliance")))
        _start_alliance(alliance)
        stop = threading.Event()
        stack.callback(stop.set)
        threading.Thread(target=_pin_nodes, args=(alliance, cores, stop)).start()
        _measure_burst(alliance, ["unstaged", "unstaged", "staged"])
        for _ in range(arguments.busy_loop_count):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: pass"]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, {cores[2]})
        kinds = ["unstaged"] * arguments.unstaged_count + ["staged"] * arguments.staged_count
        burst = _measure_burst(alliance, kinds)
        print(json.dumps({"burst": burst, "alone": _measure_burst(alliance, ["alone"])}))


if __name__ == "__main__":
    main()
