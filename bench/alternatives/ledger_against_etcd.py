"""Times a guarded append on the ledger and on etcd, without faults and with paused nodes.

A few real groups of five processes are measured. The latency of a 25-bank fan-out with 1% of nodes
paused is computed from their samples, on the assumption that banks are independent.
"""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import click
import numpy
import uvloop

from bench.alternatives.etcd_group import open_etcd_group
from bench.alternatives.groups import GUARD, Group
from bench.alternatives.ledger_group import open_ledger_group
from bench.alternatives.usage import get_cpu_seconds, get_load_average
from bench.ledger import REPLICA_COUNT
from bench.report import Report, format_report, get_percentile

SYSTEMS = {
    "ledger": open_ledger_group,
    "etcd_default": partial(
        open_etcd_group, heartbeat_milliseconds=100, election_milliseconds=1000
    ),
    "etcd_tuned": partial(open_etcd_group, heartbeat_milliseconds=20, election_milliseconds=200),
}
BANK_COUNT = 25
PAUSED_SHARE = 0.01
APPENDS_PER_SECOND = 30  # Per group
RECOVERY_SECONDS = 1.5  # Samples in this time after a resume belong to the pause
MEASUREMENT_SECONDS = 3.0
CONCURRENCY = 64
# The number of a group's nodes that have each role.
ROLE_COUNTS = {"primary": 1, "secondary": REPLICA_COUNT - 1}


@dataclass
class Samples:
    """Latencies in milliseconds, by the role of the paused node or "healthy"."""

    latencies: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    paused_seconds: Counter[str] = field(default_factory=Counter)

    def get_fan_out_percentile(self, percent: float, paused_share: float) -> float:
        """Return a percentile of the slowest of `BANK_COUNT` independent appends."""
        # A sample stands for `1 / APPENDS_PER_SECOND` seconds of a pause or its recovery.
        weights = {
            role: paused_share * count / self.paused_seconds[role] / APPENDS_PER_SECOND
            for role, count in ROLE_COUNTS.items()
        }
        faulty_share = sum(weight * len(self.latencies[role]) for role, weight in weights.items())
        weights["healthy"] = (1 - faulty_share) / len(self.latencies["healthy"])
        pairs = [(value, weights[name]) for name in weights for value in self.latencies[name]]
        values, value_weights = zip(*pairs, strict=True)
        quantile = (percent / 100) ** (1 / BANK_COUNT)
        return float(numpy.quantile(values, quantile, weights=value_weights, method="inverted_cdf"))

    def summarize(self) -> Report:
        return {
            "fan_out_ms": {
                "p50": self.get_fan_out_percentile(50, PAUSED_SHARE),
                "p99": self.get_fan_out_percentile(99, PAUSED_SHARE),
                "p99_without_pauses": self.get_fan_out_percentile(99, 0),
            },
            **{f"{name}_ms": summarize_latencies(item) for name, item in self.latencies.items()},
        }


def summarize_latencies(latencies: list[float]) -> Report:
    percentiles = {f"p{percent}": get_percentile(latencies, percent) for percent in (50, 99, 100)}
    return {"count": len(latencies), **percentiles}


class Client:
    """Generates load on one group, and remembers every acknowledged key."""

    def __init__(self, group: Group) -> None:
        self.group = group
        self._keys: list[str] = []

    async def time_append(self, start_time: float) -> float:
        key = f"permit/{os.urandom(32).hex()}"
        assert await self.group.append(key), f"the guard refused key={key} without a revocation"
        self._keys.append(key)
        return (time.monotonic() - start_time) * 1000

    async def run_closed_loop(self, concurrency: int, seconds: float) -> list[float]:
        latencies, end_time = [], time.monotonic() + seconds

        async def repeat_append() -> None:
            while (start_time := time.monotonic()) < end_time:
                latencies.append(await self.time_append(start_time))

        await asyncio.gather(*(repeat_append() for _ in range(concurrency)))
        return latencies

    async def run_open_loop(self, seconds: float) -> list[float]:
        """Each append is timed from its scheduled start."""
        first_time, tasks = time.monotonic() + random.random() / APPENDS_PER_SECOND, []
        for index in range(round(seconds * APPENDS_PER_SECOND)):
            start_time = first_time + index / APPENDS_PER_SECOND
            await asyncio.sleep(start_time - time.monotonic())
            tasks.append(asyncio.create_task(self.time_append(start_time)))
        return await asyncio.gather(*tasks)

    async def run_pause(self, role: str, seconds: float, generator: random.Random) -> list[float]:
        offset = 0 if role == "primary" else generator.randrange(1, REPLICA_COUNT)
        pid = self.group.pids[(await self.group.find_primary() + offset) % REPLICA_COUNT]
        os.kill(pid, signal.SIGSTOP)
        asyncio.get_running_loop().call_later(seconds, os.kill, pid, signal.SIGCONT)
        return await self.run_open_loop(seconds + RECOVERY_SECONDS)

    async def check_records(self) -> None:
        """Check that no acknowledged append is lost, and that a revocation blocks the next."""
        for offset in range(0, len(self._keys), 100):
            keys = self._keys[offset : offset + 100]
            assert await self.group.count_records(keys) == len(keys), "an append was lost"
        assert await self.group.append(GUARD[-1]), "the revocation was not stored"
        assert not await self.group.append("permit/revoked"), "the guard missed the revocation"


async def measure_cost(run_load: Callable[[], Coroutine[None, None, list[float]]]) -> Report:
    start_cpu_seconds = get_cpu_seconds()
    latencies = await run_load()
    cpu_milliseconds = (get_cpu_seconds() - start_cpu_seconds) * 1000
    return {**summarize_latencies(latencies), "cpu_per_append": cpu_milliseconds / len(latencies)}


async def measure_system(
    name: str, group_count: int, seed: int, totals: Samples, directory: Path
) -> Report:
    """Measure fresh groups of one system, and add their samples to `totals`."""
    samples = Samples()

    async def run_faults(client: Client, generator: random.Random) -> None:
        for role in ("healthy", "primary", "secondary", "primary"):
            if role == "healthy":
                seconds, latencies = 0.0, await client.run_open_loop(10)
            else:
                seconds = generator.uniform(1, 10)
                latencies = await client.run_pause(role, seconds, generator)
            for target in (samples, totals):
                target.latencies[role] += latencies
                target.paused_seconds[role] += seconds
        await client.check_records()

    async with contextlib.AsyncExitStack() as stack:

        async def start_client(index: int) -> Client:
            client = Client(await stack.enter_async_context(SYSTEMS[name](directory / str(index))))
            await client.group.find_primary()
            await client.run_closed_loop(1, 0.5)
            return client

        # The first group runs alone, so that the CPU time of this process tree is its own.
        first = await start_client(0)
        report = {}
        for concurrency in (1, CONCURRENCY):
            run_load = partial(first.run_closed_loop, concurrency, MEASUREMENT_SECONDS)
            report[f"{concurrency}_in_flight_ms"] = await measure_cost(run_load)
        clients = [first, *await asyncio.gather(*map(start_client, range(1, group_count)))]
        await asyncio.sleep(MEASUREMENT_SECONDS)
        start_cpu_seconds = get_cpu_seconds()
        await asyncio.sleep(MEASUREMENT_SECONDS)
        idle_cores = (get_cpu_seconds() - start_cpu_seconds) / MEASUREMENT_SECONDS
        report["idle_core_percent_per_node"] = 100 * idle_cores / group_count / REPLICA_COUNT
        generators = [random.Random(f"{seed}/{index}") for index in range(group_count)]
        await asyncio.gather(*map(run_faults, clients, generators))
    return {**report, **samples.summarize(), "load_average": get_load_average()}


async def compare_systems(
    names: tuple[str, ...], group_count: int, repeat_count: int, seed: int
) -> None:
    totals = {name: Samples() for name in names}
    for repeat, name in itertools.product(range(repeat_count), names):
        with tempfile.TemporaryDirectory() as directory:
            report = await measure_system(
                name, group_count, seed + repeat, totals[name], Path(directory)
            )
        print(format_report({f"{name}, run {repeat + 1}": report}), flush=True)
    print(format_report({f"{name}, all runs": item.summarize() for name, item in totals.items()}))


@click.command(help=__doc__)
@click.option("--system", "names", type=click.Choice(SYSTEMS), multiple=True, default=list(SYSTEMS))
@click.option("--groups", "group_count", default=4, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--seed", default=0, help="Of the pauses, which are equal for all systems.")
def main(**options) -> None:
    uvloop.run(compare_systems(**options))


if __name__ == "__main__":
    main()
