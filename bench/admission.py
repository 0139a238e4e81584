"""Measures what overload and a resuming backlog cost other users: `python -m bench.admission`."""

import asyncio
import math
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from itertools import count, cycle
from pathlib import Path
from typing import Any

import click

import consentry
from bench.report import format_report, summarize_seconds
from consentry.client.asynchronous import AsyncClient
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.processes import get_cpu_seconds

_OWNERS = ["bank_01", "bank_02", "bank_03"]
_SQL = """
    SELECT _owner, channel, count(*) AS row_count, sum(amount) AS total
    FROM alliance.transactions WHERE amount >= $threshold GROUP BY ALL ORDER BY ALL
"""
_TIMEOUT_SECONDS = 60
_THRESHOLD_COUNT = 500
_CLOSED_LOOP_CONCURRENCY = 12  # At each of two banks

Operation = Callable[[], Awaitable[object]]

_thresholds = count()
_error_counts: Counter[str] = Counter()
_first_results: dict[int, Any] = {}  # By threshold


def create_policy(*purposes: str) -> dict[str, Any]:
    rule = {"name": "fraud", "when": f"contract.purpose in {list(purposes)}", "action": "approve"}
    return {"trusted_escrows": ["*"], "host_for": ["*"], "rules": [rule]}


def create_contract(purpose: str = "fraud") -> dict[str, Any]:
    parameters = {"threshold": next(_thresholds) % _THRESHOLD_COUNT}
    parties = {"owners": _OWNERS, "escrows": ["bank_04"]}
    return {"purpose": purpose, "sql": _SQL, "parameters": parameters, **parties}


@asynccontextmanager
async def open_clients() -> AsyncIterator[tuple[Path, dict[str, AsyncClient]]]:
    """Start 4 banks of 3 nodes. `colleague` is at bank_02, and the officers are at bank_01."""
    limits: dict[str, Any] = {"node_memory_bytes": 512 << 20, "node_thread_count": 2}
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        policy = create_policy("fraud", "backlog")
        alliance = stack.enter_context(
            LocalAlliance.create(
                directory / "alliance", bank_count=4, node_job_count=2, policy=policy, **limits
            )
        )
        paths = {bank: alliance.get_profile_path(bank) for bank in _OWNERS}
        for role in ("officer", "officer_2"):
            paths[role] = alliance.get_profile_path("bank_01", role)
        paths["colleague"] = directory / "colleague.toml"
        admin_path = alliance.get_profile_path("bank_02", "admin")
        command = [str(Path(sys.executable).with_name("consentry")), f"--profile={admin_path}"]
        command += ["token", "create", "colleague", "--role=analyst"]
        command.append(f"--output={paths['colleague']}")
        await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)
        clients = {name: consentry.connect_async(path) for name, path in paths.items()}
        for client in clients.values():
            stack.push_async_callback(client.close)
        yield alliance.directory, clients


async def run_analysis(client: AsyncClient) -> None:
    contract = create_contract()
    result = await (await client.submit(contract)).fetch_result()
    assert result.equals(_first_results.setdefault(contract["parameters"]["threshold"], result))


async def time_operation(operation: Operation) -> float:
    """Return its duration in seconds, or infinity if it fails."""
    started_at = time.monotonic()
    try:
        await asyncio.wait_for(operation(), _TIMEOUT_SECONDS)
    except (TimeoutError, consentry.ConsentryError) as error:
        _error_counts[repr(error)[:100]] += 1
        return math.inf
    return time.monotonic() - started_at


async def run_open_loop(operation: Operation, rate: float, seconds: float) -> list[float]:
    started_at, tasks = time.monotonic(), []
    for index in range(int(rate * seconds)):
        await asyncio.sleep(started_at + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(time_operation(operation)))
    return await asyncio.gather(*tasks)


async def measure_capacity(clients: list[AsyncClient], seconds: float) -> float:
    started_at = time.monotonic()

    async def run_closed_loop(client: AsyncClient) -> int:
        analysis_count = 0
        while time.monotonic() < started_at + seconds:
            await run_analysis(client)
            analysis_count += 1
        return analysis_count

    counts = await asyncio.gather(*map(run_closed_loop, clients * _CLOSED_LOOP_CONCURRENCY))
    return sum(counts) / (time.monotonic() - started_at)


async def count_busy_cores(directory: Path, seconds: float) -> dict[str, float]:
    """Return the mean cores that the alliance and the clients use in the next `seconds`."""
    node_seconds, client_seconds = get_cpu_seconds(directory), time.process_time()
    await asyncio.sleep(seconds)
    return {
        "nodes": (get_cpu_seconds(directory) - node_seconds) / seconds,
        "clients": (time.process_time() - client_seconds) / seconds,
    }


def summarize_operations(seconds: list[float]) -> dict[str, Any]:
    successes = list(filter(math.isfinite, seconds))
    return {**summarize_seconds(successes), "failed": len(seconds) - len(successes)}


async def run_overload(seconds: float) -> dict[str, Any]:
    async with open_clients() as (directory, clients):
        sources, delivery_times = [clients["bank_01"], clients["bank_02"]], []
        await measure_capacity(sources, 5)
        measure_cores = partial(count_busy_cores, directory)
        capacity, capacity_cores = await asyncio.gather(
            measure_capacity(sources, 15), measure_cores(15)
        )

        async def run_and_record(client: AsyncClient) -> None:
            await run_analysis(client)
            delivery_times.append(time.monotonic())

        end_time = time.monotonic() + seconds
        goodput_cores = asyncio.create_task(measure_cores(seconds))
        rates = {"bank_01": capacity, "bank_02": capacity, "colleague": 0.5, "bank_03": 0.5}
        durations = await asyncio.gather(
            *(
                run_open_loop(partial(run_and_record, clients[name]), rate, seconds)
                for name, rate in rates.items()
            )
        )
        goodput = sum(item < end_time for item in delivery_times) / seconds
        report = dict(zip(rates, map(summarize_operations, durations), strict=True))
        cores = {"capacity_cores": capacity_cores, "goodput_cores": await goodput_cores}
        return {"capacity": capacity, "goodput": goodput, **cores, **report}


async def run_backlog(run_count: int) -> dict[str, Any]:
    async with open_clients() as (_, clients):
        officer, analyst = clients["officer"], clients["bank_02"]

        async def apply_policy(*purposes: str) -> None:
            try:
                await officer.apply_policy(create_policy(*purposes))
            except consentry.PolicyPendingError:
                await clients["officer_2"].apply_policy(create_policy(*purposes))

        async def wait_for_backlog() -> float:
            for run in runs:
                assert (await run.wait(1200)).state == "ready"
            return time.monotonic() - started_at

        async def repeat_operation(operation: Operation) -> dict[str, Any]:
            seconds = []
            while not (await asyncio.wait([backlog], timeout=2))[0]:
                seconds.append(await time_operation(operation))
            return summarize_operations(seconds)

        await apply_policy("fraud")
        earlier_runs = [await analyst.submit(create_contract()) for _ in range(50)]
        revocable_ids = cycle([(await run.wait()).contract_id for run in earlier_runs])
        runs = [await analyst.submit(create_contract("backlog")) for _ in range(run_count)]
        await asyncio.sleep(5)
        await apply_policy("fraud", "backlog")
        started_at, backlog = time.monotonic(), asyncio.create_task(wait_for_backlog())
        operations: dict[str, Operation] = {
            "same_analyst": partial(run_analysis, analyst),
            "other_bank": partial(run_analysis, clients["bank_03"]),
            "inbox": partial(officer.list_pending, limit=1),
            "revocation": lambda: officer.revoke(contract_id=next(revocable_ids)),
        }
        reports = await asyncio.gather(*map(repeat_operation, operations.values()))
        return {"backlog_seconds": await backlog, **dict(zip(operations, reports, strict=True))}


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("overload")
@click.option("--seconds", default=180.0)
def measure_overload(seconds: float) -> None:
    """Two analysts submit twice the closed-loop capacity, beside two light users."""
    print(format_report(asyncio.run(run_overload(seconds)) | {"errors": _error_counts}))


@main.command("backlog")
@click.option("--runs", "run_count", default=2000)
def measure_backlog(run_count: int) -> None:
    """Time other operations while a new policy approves runs that waited for an officer."""
    print(format_report(asyncio.run(run_backlog(run_count)) | {"errors": _error_counts}))


if __name__ == "__main__":
    main()
