"""Appends and revocations.

Before a pass, every bank appends the next hour, which the pass's analyses read. Rows appended
during a pass are dated after every analysis's window. So a result does not depend on which
snapshot a run pinned, yet a run that misses an acknowledged append is wrong.
"""

import asyncio
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import count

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
            rows = await self._generate_rows(bank, hour, None)
            admin = self._clients.get_client(bank, "admin")
            await admin.load_table("transactions", rows, idempotency_key=f"hour-{hour}")

        await asyncio.gather(*map(append_bank, self._clients.banks))

    async def append_forever(self) -> None:
        banks = self._clients.banks
        for hour in count(_FORWARD_HOURS_PER_PASS * self._record.appended_hours):
            [bank] = self._workload.random.choices(banks, [1 / get_bank_number(b) for b in banks])
            rows = await self._generate_rows(bank, hour, _APPEND_ROW_COUNT_MAX)
            with self._record_seconds("append"):
                await self._clients.get_client(bank, "admin").load_table("transactions", rows)
            await asyncio.sleep(_APPEND_INTERVAL_SECONDS)

    async def revoke_forever(self) -> None:
        """Propose additional analyses, and have one owner revoke each while it runs."""
        random = self._workload.random
        while True:
            await asyncio.sleep(_REVOCATION_INTERVAL_SECONDS)
            template = TEMPLATES[random.choice(_REVOKED_TEMPLATE_NAMES)]
            analysis = self._workload.draw_analysis(template)
            runs = []
            with self._record_seconds("submission_to_revoke"):
                analyst = self._clients.get_client(analysis.requester)
                runs.append(await analyst.submit(analysis.contract))
            await asyncio.sleep(random.uniform(0, 1))
            for run in runs:
                owner = random.choice(analysis.contract["owners"])
                await self.revoke("revocation", owner, runs, contract_id=run.contract_id)

    async def revoke(self, label: str, bank: str, runs: Sequence[AsyncRun], **scope: str) -> None:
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
        with self._record_seconds(label):
            # The contract may not have reached the bank yet.
            await officer.revoke(
                timeout_seconds=_REVOCATION_TIMEOUT_SECONDS, in_advance=True, **scope
            )
            is_acknowledged = True
        if is_acknowledged:
            await asyncio.gather(*map(check_refused, runs))

    async def _generate_rows(self, bank: str, hour: int, row_count_max: int | None) -> pa.Table:
        sql = self._record.dataset.get_later_sql(bank, hour, hour + 1)
        sql += f"LIMIT {row_count_max}" if row_count_max else ""
        cursor = self._connection.cursor()
        return await asyncio.to_thread(lambda: cursor.sql(sql).to_arrow_table())

    @contextmanager
    def _record_seconds(self, label: str) -> Iterator[None]:
        """Record the block's duration. A failure counts as infinite, and does not propagate."""
        samples = self._record.background_seconds.setdefault(label, [])
        started_at = time.monotonic()
        try:
            yield
        except (ConsentryError, TimeoutError):
            samples.append(math.inf)
        else:
            samples.append(time.monotonic() - started_at)
