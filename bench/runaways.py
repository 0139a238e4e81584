"""Measures what one analyst's excess costs a colleague: `python -m bench.runaways`."""

import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click
import psutil

from consentry.client.blocking import Client
from consentry.devtools.alliance import LocalAlliance

_CONTRACT = {"purpose": "fraud", "owners": ["bank_01", "bank_02"], "escrows": ["bank_03"]}
_SMALL_SQL = "SELECT count(*) FROM alliance.transactions WHERE amount > 100"
_ENDLESS_SQL = """
    WITH RECURSIVE r(n, a) AS (
        SELECT 1::BIGINT, account_id FROM alliance.transactions UNION ALL SELECT n + 1, a FROM r
    ) SELECT max(n) FROM r
"""
_POLICY = {
    "trusted_escrows": ["*"],
    "host_for": ["*"],
    "rules": [{"name": "fraud", "when": 'contract.purpose == "fraud"', "action": "approve"}],
}
_TIMEOUT_SECONDS = 20


@contextmanager
def open_alliance() -> Iterator[tuple[LocalAlliance, Client, Client]]:
    """Yield an alliance of 3 banks of 3 nodes, and two analysts of different banks."""
    options: dict[str, Any] = {"node_memory_bytes": 1 << 30, "node_thread_count": 2}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalAlliance.create(
            Path(directory, "alliance"), bank_count=3, node_job_count=2, policy=_POLICY, **options
        ) as alliance,
    ):
        yield alliance, alliance.connect("bank_01"), alliance.connect("bank_02")


def time_small_analyses(client: Client, label: str) -> None:
    seconds, results = [], []
    for _ in range(40):
        started_at = time.perf_counter()
        results.append(
            client.submit({**_CONTRACT, "sql": _SMALL_SQL}).fetch_result(_TIMEOUT_SECONDS)
        )
        seconds.append(time.perf_counter() - started_at)
    assert all(result.equals(results[0]) for result in results)
    median_ms, max_ms = 1000 * statistics.median(seconds), 1000 * max(seconds)
    print(f"{label}: median {median_ms:.0f} ms, max {max_ms:.0f} ms")


def list_processes(alliance: LocalAlliance) -> list[psutil.Process]:
    """Return the nodes, the fork server and the workers."""
    return psutil.Process(alliance.nodes[0].pid).parent().children(recursive=True)


def is_busy(worker: psutil.Process) -> bool:
    try:
        return worker.status() == psutil.STATUS_RUNNING
    except psutil.NoSuchProcess:
        return False


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("endless")
@click.option("--runaways", "runaway_count", default=12)
def measure_endless_queries(runaway_count: int) -> None:
    """Time small analyses beside endless ones, and how soon a cancellation stops those."""
    with open_alliance() as (alliance, analyst, other_analyst):
        time_small_analyses(other_analyst, "cold")
        for _ in range(3):
            time_small_analyses(other_analyst, "alone")
            runs = [
                analyst.submit({**_CONTRACT, "sql": _ENDLESS_SQL}) for _ in range(runaway_count)
            ]
            time.sleep(2)
            time_small_analyses(other_analyst, f"beside {runaway_count} endless queries")
            workers = [item for item in list_processes(alliance) if item.name() == "compute"]
            busy_count = sum(map(is_busy, workers))
            for run in reversed(runs):
                run.cancel()
            started_at = time.perf_counter()
            while any(map(is_busy, workers)):
                time.sleep(0.001)
            milliseconds = 1000 * (time.perf_counter() - started_at)
            print(f"{busy_count} workers stopped {milliseconds:.0f} ms after the last cancellation")


@main.command("pending")
@click.option("--runs", "run_count", default=9500)
@click.option("--idle-seconds", default=60.0)
def measure_pending_runs(run_count: int, idle_seconds: float) -> None:
    """Measure the idle CPU time of all nodes while runs wait for an officer."""
    contract = {**_CONTRACT, "purpose": "review", "sql": _SMALL_SQL}
    with open_alliance() as (alliance, analyst, _), ThreadPoolExecutor(8) as executor:
        runs = list(executor.map(lambda _: analyst.submit(contract), range(run_count)))
        time.sleep(15)
        nodes = [psutil.Process(node.pid) for node in alliance.nodes]
        initial_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes)
        time.sleep(idle_seconds)
        cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in nodes) - initial_seconds
        print(f"{run_count} pending runs: {100 * cpu_seconds / idle_seconds:.1f}% of a core")
        started_at = time.perf_counter()
        for bank in _CONTRACT["owners"]:
            alliance.connect(bank, "officer").approve(runs[-1].contract_id)
        runs[-1].fetch_result(_TIMEOUT_SECONDS)
        print(f"approved and delivered one in {1000 * (time.perf_counter() - started_at):.0f} ms")


if __name__ == "__main__":
    main()
