"""Appends and revocations.

Before a pass, every bank appends the next hour, which the pass's analyses read. Rows appended
during a pass are dated after every analysis's window. So a result does not depend on which
snapshot a run pinned, yet a run that misses an acknowledged append is wrong.
"""

import asyncio
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import count, cycle

import pyarrow as pa

from bench.reference.clients import Clients
from bench.reference.dataset import get_bank_number
from bench.reference.records import Pass
from bench.reference.workload import TEMPLATES, Workload
from consentry import AsyncRun, ConsentryError, RefusedError

_APPEND_INTERVAL_SECONDS = 1.0
_APPEND_ROW_COUNT_MAX = 2000
_FORWARD_HOURS_PER_PASS = 1000
_REVOCATION_INTERVAL_SECONDS = 3.0
_REVOCATION_TIMEOUT_SECONDS = 120.0
_ROW_APPEND_FIRST_HOUR = 700  # Within a pass's forward hours, after those of the other appends
_SUSTAINED_REVOCATION_INTERVAL_SECONDS = 2 / 3
_LARGEST_REVOKER_SHARE = 0.5  # Of the contracts that the largest bank co-owns, beyond its share
_REVOKED_TEMPLATE_NAMES = ("watchlist_payments", "card_testing", "mule_fan_in")


class Background:
    def __init__(self, clients: Clients, record: Pass, seed: str) -> None:
        self._clients = clients
        self._record = record
        self._workload = Workload(record.dataset, [], f"{seed}/background", record.appended_hours)
        self._connection = record.dataset.connect()

    async def append_hour(self) -> None:
        """Append the last of the pass's `appended_hours` at every bank."""
        hour = self._record.appended_hours - 1

        async def append_bank(bank: str) -> None:
            rows = await self._generate_rows(bank, range(hour, hour + 1), None)
            admin = self._clients.get_client(bank, "admin")
            await admin.load_table("transactions", rows, idempotency_key=f"hour-{hour}")

        await asyncio.gather(*map(append_bank, self._clients.banks))

    async def append_forever(self) -> None:
        banks = self._clients.banks
        for hour in count(_FORWARD_HOURS_PER_PASS * self._record.appended_hours):
            [bank] = self._workload.random.choices(banks, [1 / get_bank_number(b) for b in banks])
            rows = await self._generate_rows(bank, range(hour, hour + 1), _APPEND_ROW_COUNT_MAX)
            with self._record_seconds("append"):
                await self._clients.get_client(bank, "admin").load_table("transactions", rows)
            await asyncio.sleep(_APPEND_INTERVAL_SECONDS)

    async def append_rows(self, duration_seconds: float) -> None:
        """Append single rows at the largest bank, one after another, at most one a second."""
        bank = self._clients.banks[0]
        first_hour = _FORWARD_HOURS_PER_PASS * self._record.appended_hours
        hours = range(first_hour + _ROW_APPEND_FIRST_HOUR, first_hour + _FORWARD_HOURS_PER_PASS)
        rows = await self._generate_rows(bank, hours, math.ceil(duration_seconds) + 1)
        admin = self._clients.get_client(bank, "admin")
        ends_at = time.monotonic() + duration_seconds
        for index in cycle(range(rows.num_rows)):
            if (started_at := time.monotonic()) >= ends_at:
                return
            with self._record_seconds("one_row_append"):
                await admin.load_table("transactions", rows.take([index]))
            await asyncio.sleep(started_at + _APPEND_INTERVAL_SECONDS - time.monotonic())

    async def revoke_forever(self) -> None:
        while True:
            await asyncio.sleep(_REVOCATION_INTERVAL_SECONDS)
            await self._revoke_new_analysis(0)

    async def revoke_at_fixed_rate(self, duration_seconds: float) -> None:
        """Start revocations without waiting for earlier ones, and return once all have ended."""
        started_at, interval = time.monotonic(), _SUSTAINED_REVOCATION_INTERVAL_SECONDS
        async with asyncio.TaskGroup() as group:
            for index in range(math.ceil(duration_seconds / interval)):
                await asyncio.sleep(started_at + index * interval - time.monotonic())
                group.create_task(self._revoke_new_analysis(_LARGEST_REVOKER_SHARE))

    async def _revoke_new_analysis(self, largest_bank_share: float) -> None:
        """Propose an additional analysis, and have one owner revoke it while it runs."""
        random, largest_bank = self._workload.random, self._clients.banks[0]
        analysis = self._workload.draw_analysis(TEMPLATES[random.choice(_REVOKED_TEMPLATE_NAMES)])
        owners, delay_seconds = analysis.contract["owners"], random.uniform(0, 1)
        is_largest = random.random() < largest_bank_share and largest_bank in owners
        owner = largest_bank if is_largest else random.choice(owners)
        runs = []
        with self._record_seconds("submission_to_revoke"):
            analyst = self._clients.get_client(analysis.requester)
            runs.append(await analyst.submit(analysis.contract))
        await asyncio.sleep(delay_seconds)
        labels = ["revocation", *(["largest_bank_revocation"] if owner == largest_bank else [])]
        for run in runs:
            await self.revoke(labels, owner, runs, contract_id=run.contract_id)

    async def revoke(
        self, labels: Sequence[str], bank: str, runs: Sequence[AsyncRun], **scope: str
    ) -> None:
        """Time a revocation, and record a violation if one of `runs` can be fetched after it."""

        async def check_refused(run: AsyncRun) -> None:
            try:
                await run.fetch_result(timeout_seconds=_REVOCATION_TIMEOUT_SECONDS)
            except RefusedError:
                return
            except (ConsentryError, TimeoutError):
                self._record.background_seconds.setdefault("failed_refusal", []).append(math.inf)
                return
            self._record.violations.append(f"run {run.run_id} was delivered after {scope=}")

        officer, is_acknowledged = self._clients.get_client(bank, "officer"), False
        with self._record_seconds(*labels):
            # The contract may not have reached the bank yet.
            await officer.revoke(
                timeout_seconds=_REVOCATION_TIMEOUT_SECONDS, in_advance=True, **scope
            )
            is_acknowledged = True
        if is_acknowledged:
            await asyncio.gather(*map(check_refused, runs))

    async def _generate_rows(self, bank: str, hours: range, row_count_max: int | None) -> pa.Table:
        sql = self._record.dataset.get_later_sql(bank, hours.start, hours.stop)
        sql += f"LIMIT {row_count_max}" if row_count_max else ""
        cursor = self._connection.cursor()
        return await asyncio.to_thread(lambda: cursor.sql(sql).to_arrow_table())

    @contextmanager
    def _record_seconds(self, *labels: str) -> Iterator[None]:
        """Record the block's duration. A failure counts as infinite, and does not propagate."""
        record, started_at, seconds = self._record, time.monotonic(), math.inf
        offset_seconds = time.time() - record.started_at
        with suppress(ConsentryError, TimeoutError):
            yield
            seconds = time.monotonic() - started_at
        for label in labels:
            record.background_seconds.setdefault(label, []).append(seconds)
            record.background_offsets.setdefault(label, []).append(offset_seconds)
