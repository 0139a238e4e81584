"""What happens beside the analyses: appends, revocations and paused nodes."""

import asyncio
import math
import random
import signal
import statistics
import time
from collections.abc import AsyncIterator, Coroutine, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass
from itertools import count
from typing import Any

from bench.driver import CheckFailedError
from bench.report import Report, summarize_seconds
from bench.testbed import Testbed, log_progress
from bench.workload import Workload
from consentry.client.runs import AsyncRun
from consentry.devtools.alliance import signal_node
from consentry.devtools.layout import NodeEntry
from consentry.devtools.synthetic.dataset import get_bank_name
from consentry.devtools.synthetic.generator import write_later_transactions
from consentry.model.errors import ConsentryError, InvalidRequestError, RefusedError

INTERVAL_SECONDS = 1.0  # Between appends, and between revocations
APPEND_ROW_COUNT = 1000
PAUSE_SECONDS_RANGE = (1.0, 10.0)
REVOCATION_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True)
class Pause:
    node: NodeEntry
    started_at: float
    seconds: float


@asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Run `coroutines` until the block ends. A failure of one of them fails the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


async def pause_nodes(
    nodes: list[NodeEntry], fraction: float, generator: random.Random, pauses: list[Pause]
) -> None:
    """Keep `fraction` of `nodes` paused on average until cancelled, and append to `pauses`."""
    mean_paused_count = fraction * len(nodes)
    slot_count = math.ceil(mean_paused_count)
    running_nodes = list(nodes)

    async def run_slot() -> None:
        idle_ratio = slot_count / mean_paused_count - 1
        # Without a random offset, all hosts of an alliance would pause a node at the same time.
        await asyncio.sleep(generator.uniform(0, statistics.mean(PAUSE_SECONDS_RANGE) * idle_ratio))
        while True:
            node = running_nodes.pop(generator.randrange(len(running_nodes)))
            pause_seconds = generator.uniform(*PAUSE_SECONDS_RANGE)
            signal_node(node, signal.SIGSTOP)
            pauses.append(Pause(node, time.monotonic(), pause_seconds))
            try:
                await asyncio.sleep(pause_seconds)
            finally:
                signal_node(node, signal.SIGCONT)
                running_nodes.append(node)
            await asyncio.sleep(pause_seconds * idle_ratio)

    await asyncio.gather(*(run_slot() for _ in range(slot_count)))


async def check_fetch_refused(run: AsyncRun) -> None:
    """Raise unless a fetch that starts after an acknowledged revocation is refused."""
    try:
        await run.fetch_result(timeout_seconds=REVOCATION_TIMEOUT_SECONDS)
    except RefusedError:
        return
    raise CheckFailedError(f"run {run.run_id} was delivered after its revocation was acknowledged")


@contextmanager
def _count_failure(seconds: list[float]) -> Iterator[None]:
    """Record a failed operation as infinitely slow, and continue."""
    try:
        yield
    except (ConsentryError, TimeoutError) as error:
        log_progress(f"A background operation failed: {error!r}")
        seconds.append(math.inf)


class Disturbances:
    def __init__(self, testbed: Testbed, workload: Workload, pause_fraction: float) -> None:
        if pause_fraction and not testbed.is_local:
            raise InvalidRequestError(
                "cannot pause nodes on other hosts: use `run --pause-fraction 0` here, "
                "with `python -m bench pause` on every host"
            )
        self._testbed = testbed
        self._workload = workload
        self._pause_fraction = pause_fraction
        self.pauses: list[Pause] = []
        self._random = random.Random(testbed.settings.seed)
        self._append_seconds: list[float] = []
        self._revocation_seconds: list[float] = []

    @asynccontextmanager
    async def run(self) -> AsyncIterator[None]:
        nodes = self._testbed.alliance.nodes
        async with run_in_background(
            self._append_rows(),
            self._revoke_contracts(),
            pause_nodes(nodes, self._pause_fraction, self._random, self.pauses),
        ):
            yield

    def summarize(self) -> Report:
        return {
            "appends": summarize_seconds(self._append_seconds),
            "revocations": summarize_seconds(self._revocation_seconds),
        }

    async def _append_rows(self) -> None:
        """Append rows that lie after every analysis's period.

        They change snapshots and are scanned, but they change no result, so each result can be
        checked without knowing which snapshot it was computed from.
        """
        path = self._testbed.data_directory / "append.parquet"
        for batch_index in count():
            table_set = self._random.choice(list(self._workload.table_sets.values()))
            dataset = table_set.dataset
            [number] = self._random.choices(dataset.bank_numbers, dataset.bank_weights)
            await asyncio.to_thread(
                write_later_transactions, dataset, number, batch_index, APPEND_ROW_COUNT, path
            )
            admin = self._testbed.get_client(get_bank_name(number), "admin")
            with _count_failure(self._append_seconds):
                started_at = time.monotonic()
                await admin.load_table(f"transactions{table_set.suffix}", path, mode="append")
                self._append_seconds.append(time.monotonic() - started_at)
            await asyncio.sleep(INTERVAL_SECONDS)

    async def _revoke_contracts(self) -> None:
        """Propose additional analyses, and have one owner revoke each at a random stage."""
        while True:
            analysis = self._workload.draw_analysis(next(iter(self._workload.table_sets)))
            analyst = self._testbed.get_client(analysis.requester)
            owner = self._random.choice(analysis.contract["owners"])
            officer = self._testbed.get_client(owner, "officer")
            # No measured analysis may come to depend on a step that this one saves.
            contract = {key: value for key, value in analysis.contract.items() if key != "reuse"}
            with _count_failure(self._revocation_seconds):
                run = await analyst.submit(contract)
                await asyncio.sleep(self._random.uniform(0, 0.3))
                started_at = time.monotonic()
                await officer.revoke(
                    contract_id=run.contract_id,
                    timeout_seconds=REVOCATION_TIMEOUT_SECONDS,
                    in_advance=True,
                )
                self._revocation_seconds.append(time.monotonic() - started_at)
                await check_fetch_refused(run)
            await asyncio.sleep(INTERVAL_SECONDS)
