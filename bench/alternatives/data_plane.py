"""The product's engines and planner without consent, on real workers and TLS sockets."""

import contextlib
import os
import statistics
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import pyarrow
from msgspec.structs import replace

from bench.alternatives.usage import get_cpu_seconds, get_load_average
from bench.report import Report, format_report
from consentry.devtools.pooled import PooledDatabase, find_difference, find_table_references
from consentry.ir.plan import (
    Fragment,
    Parameter,
    Plan,
    PlanRequest,
    TableSchema,
)
from consentry.model.identity import NodeAddress, Roster
from consentry.workers.fork_server import start_fork_server
from consentry.workers.interface import Job, Scan, StagedInput, Workspace
from tests.support import engine as harness
from tests.support.engine import Member
from tests.support.task_graphs import describe_job

Variant = Callable[[], Awaitable[tuple[pyarrow.Table, Report]]]


@dataclass(frozen=True)
class Limits:
    """The resources of a node. Nodes with equal `cpus` share those cores."""

    cpus: frozenset[int]
    thread_count: int
    memory_bytes: int


@contextlib.contextmanager
def set_affinity(cpus: Collection[int]) -> Iterator[None]:
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


@contextlib.asynccontextmanager
async def run_nodes(directory: Path, limits: dict[str, Limits]) -> AsyncIterator[list[Member]]:
    """Yield a one-node member for each entry of `limits`, in order."""
    members, infos, fork_servers = [], [], {}
    storage_key = os.urandom(32)  # Shared, so that several members can act as one escrow
    async with contextlib.AsyncExitStack() as stack:
        for name, node_limits in limits.items():
            if node_limits.cpus not in fork_servers:
                with set_affinity(node_limits.cpus):  # Workers inherit it from their fork server
                    fork_servers[node_limits.cpus] = start_fork_server()
                stack.callback(fork_servers[node_limits.cpus].close)
            member, info = harness.create_member(
                directory / name,
                name,
                Roster([]),
                fork_servers[node_limits.cpus],
                thread_count=node_limits.thread_count,
                memory_bytes=node_limits.memory_bytes,
                storage_key=storage_key,
            )
            port = await member.engine.start("127.0.0.1", 0)
            stack.push_async_callback(member.engine.stop)
            member.engine.serve_streams(harness.send_requested_scan)
            members.append(member)
            infos.append(replace(info, nodes=(NodeAddress("", f"127.0.0.1:{port}"),)))
        for member in members:
            member.environment.roster.replace_members(infos)
        yield members


def link_tables(data_directory: Path, owners: Sequence[Member]) -> None:
    """Give each owner its `<data_directory>/<owner>/<table>.parquet` files."""
    for owner in owners:
        for path in (data_directory / owner.name).iterdir():
            (owner.config.blob_directory / path.stem).hardlink_to(path)


class Query:
    """A query as the product plans it, and its result on pooled DuckDB."""

    def __init__(self, sql: str, owners: Sequence[Member]) -> None:
        self._sql = sql
        self._owners = owners
        self._columns = {
            table: harness.describe_part(str(owners[0].config.blob_directory / table))
            for _, table in find_table_references(sql)
        }
        tables = tuple(TableSchema(None, *item) for item in self._columns.items())
        self.request = PlanRequest((("sql", sql),), tables)

    async def create_plan(self) -> Plan:
        return await self._owners[0].engine.create_plan(self.request)

    def create_scan(
        self, fragment: Fragment, owner: Member, parameters: tuple[Parameter, ...] = ()
    ) -> Scan:
        parts = harness.create_part_files(owner.config.blob_directory / fragment.table)
        return Scan(fragment.spec, parameters, self._columns[fragment.table], parts)

    def run_pooled(self, data_directory: Path) -> pyarrow.Table:
        contract = {"sql": self._sql, "owners": [owner.name for owner in self._owners]}
        with PooledDatabase(data_directory, len(os.sched_getaffinity(0))) as database:
            return database.run_contract(contract)


def create_job(escrow: Member, plan: Plan, inputs: Sequence[StagedInput]) -> Job:
    return Job(
        **describe_job(plan),
        inputs=tuple(inputs),
        saved_steps={},
        memory_bytes=escrow.config.memory_bytes,
    )


async def compute_result(
    escrow: Member,
    workspace: Workspace,
    plan: Plan,
    inputs: Sequence[StagedInput],
) -> pyarrow.Table:
    job = create_job(escrow, plan, inputs)
    return await harness.read_result(escrow, (await workspace.compute(job)).result)


def count_megabytes(inputs: Sequence[StagedInput]) -> float:
    return sum(staged.part.byte_count for staged in inputs) / 1e6


async def compare_variants(
    title: str, variants: dict[str, Variant], expected: pyarrow.Table, repeat_count: int
) -> None:
    """Run the variants alternately after one warm-up each, check every result, and print."""
    runs: dict[str, list[Report]] = defaultdict(list)
    for _ in range(repeat_count + 1):
        for name, run_variant in variants.items():
            start_cpu_seconds, start_time = get_cpu_seconds(), time.perf_counter()
            result, figures = await run_variant()
            seconds = time.perf_counter() - start_time
            cpu_seconds = get_cpu_seconds() - start_cpu_seconds
            difference = find_difference(result, expected)
            assert difference is None, f"variant={name} differs from pooled DuckDB: {difference}"
            runs[name].append({"seconds": seconds, "cpu_seconds": cpu_seconds, **figures})
    report: Report = {"load_average": get_load_average()}
    for name, (_, *timed_runs) in runs.items():
        report[name] = {
            **{key: statistics.median(run[key] for run in timed_runs) for key in timed_runs[0]},
            "all_seconds": ",".join(f"{run['seconds']:.3g}" for run in timed_runs),
        }
    print(format_report({title: report}), flush=True)
