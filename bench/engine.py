"""Times the data plane alone against pooled DuckDB: `python -m bench.engine --help`.

The members' engines share one event loop and skip consent. Workers and TLS sockets are real.
"""

import asyncio
import resource
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import duckdb
import psutil
import uvloop

from consentry.engine.template import start_template
from tests.integration.engine import harness

_EXIT_SECONDS = 1.0  # For a retired worker to exit and be counted

TABLE_SQL = """
SELECT i AS id, (hash(i, 1) % {total})::BIGINT AS other_id, (hash(i, 2) % 50000)::BIGINT AS account,
    (hash(i, 3) % 100000 / 100)::DECIMAL(12, 2) AS amount
FROM range({start}, {stop}) t(i)
"""
JOIN_SQL = """
WITH pairs AS (
    SELECT a.account, a.amount, b.amount AS other_amount, b._owner AS other_owner
    FROM alliance.t a JOIN alliance.t b ON a.other_id = b.id)
SELECT other_owner, count(*) AS pair_count, sum(amount + other_amount) AS total
FROM pairs WHERE account >= 0 GROUP BY ALL ORDER BY ALL
"""


def get_cpu_seconds(template):
    """Return the CPU time of this process, and of the workers by role."""
    usage = resource.getrusage(resource.RUSAGE_SELF)
    seconds = Counter(nodes=usage.ru_utime + usage.ru_stime)
    root = psutil.Process(template.process.pid)
    for process in (root, *root.children(recursive=True)):
        times = process.cpu_times()
        seconds["compute"] += times.children_user + times.children_system  # Retired workers
        seconds[process.name()] += time.clock_gettime((~process.pid << 3) | 2)  # Its CPU-time clock
    return seconds


def time_pooled(owners, thread_count, repeat_count):
    """Return the result, and the median wall and CPU seconds of a warm database."""
    with duckdb.connect(config={"threads": thread_count}) as connection:
        harness.create_pooled_view(connection, owners)
        samples = []
        for _ in range(repeat_count + 1):
            start, cpu_start = time.perf_counter(), time.process_time()
            table = connection.sql(JOIN_SQL).to_arrow_table()
            samples.append((time.perf_counter() - start, time.process_time() - cpu_start))
    return table, *(statistics.median(column) for column in zip(*samples[1:], strict=True))


async def time_analysis(escrow, owners, expected, **options):
    """Return the seconds of staging and of the whole analysis."""
    start = time.perf_counter()
    async with harness.open_workspace(escrow) as workspace:
        job = await harness.stage_job(escrow, owners, workspace, JOIN_SQL, **options)
        staging_seconds = time.perf_counter() - start
        output = await workspace.compute(job)
    table = await harness.read_result(escrow, output.result)
    seconds = time.perf_counter() - start
    assert table.equals(expected), "the result differs from pooled DuckDB"
    return staging_seconds, seconds, sum(staged.part.byte_count for staged in job.inputs)


async def run_benchmark(directory, owner_count, row_count, thread_count, memory_gib, repeat_count):
    template = start_template(process_count=4)
    limits = {"thread_count": thread_count, "memory_bytes": int(memory_gib * 2**30)}
    async with harness.run_members(directory, template, owner_count, **limits) as (escrow, owners):
        for index, owner in enumerate(owners):
            start, total = index * row_count, owner_count * row_count
            owner.write_part(TABLE_SQL.format(start=start, stop=start + row_count, total=total))
        expected, seconds, cpu_seconds = time_pooled(owners, thread_count, repeat_count)
        print(f"pooled DuckDB: {seconds * 1e3:.0f} ms, {cpu_seconds * 1e3:.0f} ms CPU")
        options = {
            "columns": harness.describe_part(owners[0].get_part_paths()[0]),
            "is_large": row_count > 1_000_000,
            "memory_bytes": limits["memory_bytes"] * 3 // 4,
        }
        _, seconds, byte_count = await time_analysis(escrow, owners, expected, **options)
        print(f"cold: {seconds * 1e3:.0f} ms, {byte_count / 1e6:.0f} MB staged")
        await asyncio.sleep(_EXIT_SECONDS)
        before = get_cpu_seconds(template)
        samples = [
            await time_analysis(escrow, owners, expected, **options) for _ in range(repeat_count)
        ]
        await asyncio.sleep(_EXIT_SECONDS)
        used = get_cpu_seconds(template) - before
    staging_seconds, seconds, _ = zip(*samples, strict=True)
    print(
        f"warm: median {statistics.median(seconds) * 1e3:.0f} ms, max {max(seconds) * 1e3:.0f} ms, "
        f"staging {statistics.median(staging_seconds) * 1e3:.0f} ms"
    )
    roles = ", ".join(f"{role} {value / repeat_count * 1e3:.0f}" for role, value in used.items())
    print(f"warm CPU: {used.total() / repeat_count * 1e3:.0f} ms ({roles})")


@click.command()
@click.option("--owners", "owner_count", default=25, show_default=True)
@click.option("--rows", "row_count", default=100_000, show_default=True, help="Per owner.")
@click.option("--threads", "thread_count", default=8, show_default=True)
@click.option("--memory-gib", default=16.0, show_default=True, help="Of the escrow node.")
@click.option("--repeats", "repeat_count", default=10, show_default=True)
def main(**options):
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory), **options))


if __name__ == "__main__":
    main()
