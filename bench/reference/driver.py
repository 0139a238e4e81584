"""Runs one pass of analyses against a running alliance, through the public client."""

import asyncio
import gc
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, count, islice
from pathlib import Path
from typing import Any

import consentry
from bench.reference.analysts import AnalystPool
from bench.reference.arrivals import Arrival, ArrivalSequence, create_arrival
from bench.reference.background import Background
from bench.reference.clients import Clients, MetricPages, select_series, sum_increases
from bench.reference.dataset import Dataset
from bench.reference.records import (
    SAMPLE_INTERVAL_SECONDS,
    Outcome,
    Pass,
    encode_table,
    list_pass_paths,
    write_pass,
)
from bench.reference.releases import add_releases
from bench.reference.workload import JOIN_TEMPLATES, OWNER_COUNT_MAX, Analysis, Template, Workload
from bench.report import get_percentile
from consentry import AsyncClient, AsyncRun, ConsentryError

PASS_KINDS = {
    "warm_up": "a fifth of a wave, without large analyses",
    "wave": "all analyses at once",
    "sustained": "a wave's count of analyses kept in flight, each by an analyst of its own",
    "steady": "Poisson arrivals",
    "lookup": "Poisson arrivals of one account's payments at the 25 largest banks",
    "revocation": "a wave of which the largest bank revokes two thirds, which are then replaced",
    "each": "every selected analysis alone",
    "widest": "every selected analysis alone, over the 25 largest banks",
    "join": "the 25 largest banks' join alone, under each aggregate",
}
POLICY = {
    "trusted_escrows": ["*"],
    "host_for": ["*"],
    "rules": [
        {"name": "fraud", "when": 'contract.purpose.startsWith("fraud_")', "action": "approve"}
    ],
}

SEQUENTIAL_KINDS = ("each", "widest", "join")
_SETTLE_SECONDS = 1.0  # Permits and releases are closed after the delivery.
_SAMPLE_WAIT_SECONDS = 1.5 * SAMPLE_INTERVAL_SECONDS  # Keeps the preparation out of the usage
_WARM_UP_TIMEOUT_SECONDS = 120.0
_TAIL_START_SHARE = 0.9  # Of a wave's analyses have ended
_RETRY_SECONDS = 1.0  # After an error, so that a closed loop does not spin
_LAG_PROBE_SECONDS = 0.05
_STATUS_READER_COUNT = 100


@dataclass(frozen=True, kw_only=True)
class Load:
    templates: Sequence[Template]
    seed: int = 1
    wave_size: int = 300
    revocation_count: int = 5
    rate: float = 1.0
    duration_seconds: float = 100.0
    timeout_seconds: float = 300.0
    literal_share: float = 0.5
    owner_count: int | None = None  # The largest banks own each sequential analysis and lookup
    has_background: bool = True  # Appends and revocations
    round_trip_seconds: float = 0.0  # Added between members, by the caller of `run_pass`
    policy_fields: dict[str, Any] = field(default_factory=dict)  # Replace those of `POLICY`
    contract_fields: dict[str, Any] = field(default_factory=dict)  # Added to every contract


async def run_pass(
    alliance_directory: Path, dataset: Dataset, output_directory: Path, kind: str, load: Load
) -> Path:
    """Run a pass, and return the path of its record.

    `output_directory` must hold the earlier passes since the alliance's start, and no others. The
    same sequence of passes with the same `load` then proposes the same contracts.
    """
    output_directory.mkdir(parents=True, exist_ok=True)
    number = len(list_pass_paths(output_directory)) + 1
    source = str(Path(consentry.__file__).parent)
    record = Pass(kind=kind, source=source, dataset=dataset, appended_hours=number)
    record.round_trip_seconds = load.round_trip_seconds
    path = output_directory / f"{number:02}-{kind}.pass"
    try:
        async with Clients(alliance_directory, dataset.banks) as clients:
            await _PassRunner(clients, record, load, f"{load.seed}/{number}").run()
    finally:
        if record.ended_at:  # Keep the times and results, even if reading the audit logs failed.
            write_pass(path, record)
    return path


class _PassRunner:
    def __init__(self, clients: Clients, record: Pass, load: Load, seed: str) -> None:
        self._clients = clients
        self._record = record
        self._load = load
        self._workload = Workload(record.dataset, load.templates, seed, record.appended_hours)
        self._background = Background(clients, record, seed)
        self._seed = seed
        self._analysts = AnalystPool(clients)
        self._ended_count = 0
        self._tail_scrape: asyncio.Task[MetricPages] | None = None
        self._runs: dict[str, AsyncRun] = {}
        self._revoked_count = load.wave_size * 2 // 3

    async def run(self) -> None:
        record, load = self._record, self._load
        if record.kind == "sustained":
            record.duration_seconds = load.duration_seconds
            with ArrivalSequence(
                record, load.templates, self._seed, load.literal_share, load.contract_fields
            ) as sequence:
                await self._analysts.create_analysts(load.wave_size)
                await sequence.wait_until_drawn()
                await self._measure(partial(self._run_closed_loop, sequence))
        else:
            arrivals = [self._create_arrival(*arrival) for arrival in self._draw_arrivals()]
            round_count = load.revocation_count if record.kind == "revocation" else 0
            later_rounds = [self._create_round(index) for index in range(1, round_count)]
            await self._measure(partial(self._run_arrivals, arrivals, later_rounds))

    async def _measure(self, run_analyses: Callable[[], Awaitable[None]]) -> None:
        clients, record, background = self._clients, self._record, self._background
        await asyncio.gather(*map(self._prepare_bank, clients.banks))
        await background.append_hour()
        first_pages = await clients.scrape_metrics()
        gc.freeze()  # A full collection would stop all clients.
        await asyncio.sleep(_SAMPLE_WAIT_SECONDS)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._measure_own_load())]
            if self._load.has_background:
                tasks.append(group.create_task(background.append_forever()))
                if record.kind == "sustained":  # Never cancelled, which would omit the slowest
                    group.create_task(background.append_rows(record.duration_seconds))
                    group.create_task(background.revoke_at_fixed_rate(record.duration_seconds))
                elif record.kind not in SEQUENTIAL_KINDS:
                    tasks.append(group.create_task(background.revoke_forever()))
            record.started_at = time.time()
            await run_analyses()
            record.ended_at = time.time()
            for task in tasks:
                task.cancel()
        gc.unfreeze()
        record.settled_at = record.ended_at + _SETTLE_SECONDS
        await asyncio.sleep(_SETTLE_SECONDS + _SAMPLE_WAIT_SECONDS)
        await self._add_metrics(first_pages)
        recorded = (item for item in record.outcomes if item.run_id)

        async def add_statuses() -> None:
            for outcome in recorded:
                await self._add_status(outcome)

        reading_started_at = time.monotonic()
        await asyncio.gather(
            add_releases(clients, record), *(add_statuses() for _ in range(_STATUS_READER_COUNT))
        )
        record.driver["audit_read_seconds"] = time.monotonic() - reading_started_at

    async def _measure_own_load(self) -> None:
        """Until cancelled, measure how late this event loop wakes, which adds to every time."""
        lags, cpu_seconds, started_at = [], time.thread_time(), time.monotonic()
        try:
            while True:
                due_at = time.monotonic() + _LAG_PROBE_SECONDS
                await asyncio.sleep(_LAG_PROBE_SECONDS)
                lags.append(time.monotonic() - due_at)
        finally:
            self._record.driver |= {
                "busy_share": (time.thread_time() - cpu_seconds) / (time.monotonic() - started_at),
                "lag_p99_seconds": get_percentile(lags, 99),
                "lag_max_seconds": get_percentile(lags, 100),
            }

    def _start_tail(self) -> None:
        self._record.tail_started_at = time.time()
        self._tail_scrape = asyncio.create_task(self._clients.scrape_metrics())

    async def _add_metrics(self, first_pages: MetricPages) -> None:
        periods = {"whole": sum_increases(first_pages, await self._clients.scrape_metrics())}
        if self._tail_scrape:
            periods["before_tail"] = sum_increases(first_pages, await self._tail_scrape)
        self._record.metrics = dict(sum(periods["whole"].values(), Counter()))
        for period, increases in periods.items():
            self._record.queue_wait_seconds[period] = {
                bank: select_series(counters, "queue_wait_seconds")
                for bank, counters in increases.items()
            }

    async def _prepare_bank(self, bank: str) -> None:
        """Apply the policy before the first pass, and open the analyst's connection."""
        if self._record.appended_hours == 1:
            officer = self._clients.get_client(bank, "officer")
            await officer.apply_policy({**POLICY, **self._load.policy_fields})
        await self._clients.get_client(bank).get_user()

    def _draw_arrivals(self) -> list[tuple[float, Analysis]]:
        workload, load = self._workload, self._load
        owners = self._clients.banks[: load.owner_count or OWNER_COUNT_MAX]
        match self._record.kind:
            case "steady" | "lookup":
                total = max(1, round(load.rate * load.duration_seconds))
                gaps = [workload.random.expovariate(load.rate) for _ in range(total - 1)]
                offsets = accumulate(gaps, initial=0.0)
                if self._record.kind == "lookup":
                    return [(offset, workload.draw_lookup(owners)) for offset in offsets]
                return list(zip(offsets, workload.draw_analyses(total), strict=True))
            case "warm_up":
                drawn = workload.draw_analyses(load.wave_size // 5)
                analyses = [item for item in drawn if item.template.size_class != "large"]
            case "each" if load.owner_count is None:
                analyses = list(map(workload.draw_analysis, load.templates))
            case "each" | "widest" | "join":
                templates = JOIN_TEMPLATES if self._record.kind == "join" else load.templates
                analyses = [workload.draw_analysis(item, owners) for item in templates]
            case _:
                analyses = workload.draw_analyses(load.wave_size)
        return [(0.0, analysis) for analysis in analyses]

    def _create_round(self, round_index: int) -> list[Arrival]:
        """Return new analyses that replace those of the previous revocation."""
        drawn = (item for _ in count() for item in self._workload.draw_analyses(100))
        covered = (item for item in drawn if self._clients.banks[0] in item.contract["owners"])
        return [
            self._create_arrival(0.0, analysis, round_index)
            for analysis in islice(covered, self._revoked_count)
        ]

    def _create_arrival(
        self, offset_seconds: float, analysis: Analysis, round_index: int = 0
    ) -> Arrival:
        record = self._record
        fields = dict(self._load.contract_fields)
        is_revoked = (
            record.kind == "revocation"
            and self._clients.banks[0] in {**analysis.contract, **fields}["owners"]
            and sum(item.is_revoked for item in record.outcomes)
            < self._revoked_count * (round_index + 1)
        )
        if is_revoked:
            fields["purpose"] = f"fraud_revocation_{record.appended_hours}_{round_index}"
        arrival = create_arrival(self._workload, analysis, self._load.literal_share, fields)
        arrival.outcome.offset_seconds, arrival.outcome.is_revoked = offset_seconds, is_revoked
        record.outcomes.append(arrival.outcome)
        return arrival

    async def _run_closed_loop(self, sequence: ArrivalSequence) -> None:
        record = self._record
        ends_at = record.started_at + record.duration_seconds

        async def run_slot() -> None:
            while time.time() < ends_at:
                arrival = await sequence.pop_arrival()
                arrival.outcome.offset_seconds = time.time() - record.started_at
                record.outcomes.append(arrival.outcome)
                await self._run_analysis(*arrival)
                if arrival.outcome.error:
                    await asyncio.sleep(_RETRY_SECONDS)

        async with asyncio.TaskGroup() as group:
            for _ in range(self._load.wave_size):
                group.create_task(run_slot())
            await asyncio.sleep(ends_at - time.time())
            self._start_tail()

    async def _run_arrivals(
        self, arrivals: list[Arrival], later_rounds: list[list[Arrival]]
    ) -> None:
        if self._record.kind in SEQUENTIAL_KINDS:
            for outcome, requester, contract in arrivals:
                outcome.offset_seconds = time.time() - self._record.started_at
                await self._run_analysis(outcome, requester, contract)
            return
        async with asyncio.TaskGroup() as group:
            for arrival in arrivals:
                group.create_task(self._run_analysis(*arrival))
            if self._record.kind == "revocation":
                await self._revoke_purpose([item for item in arrivals if item[0].is_revoked])
            for replacements in later_rounds:
                for arrival in replacements:
                    arrival[0].offset_seconds = time.time() - self._record.started_at
                    group.create_task(self._run_analysis(*arrival))
                await self._revoke_purpose(replacements)

    async def _run_analysis(
        self, outcome: Outcome, requester: str, contract: dict[str, Any]
    ) -> None:
        scheduled_at = self._record.started_at + outcome.offset_seconds
        await asyncio.sleep(scheduled_at - time.time())
        timeout_seconds = self._load.timeout_seconds
        if self._record.kind == "warm_up":
            timeout_seconds = min(timeout_seconds, _WARM_UP_TIMEOUT_SECONDS)
        lease: AbstractAsyncContextManager[AsyncClient]
        if self._record.kind == "sustained":
            timeout_seconds += self._record.duration_seconds - outcome.offset_seconds
            lease = self._analysts.lease_analyst(requester)
        else:
            lease = nullcontext(self._clients.get_client(requester))
        try:
            async with asyncio.timeout(timeout_seconds), lease as analyst:
                run = await analyst.submit(contract, timeout_seconds=timeout_seconds)
                outcome.run_id, outcome.contract_id = run.run_id, run.contract_id
                self._runs[run.run_id] = run
                result = await run.fetch_result()
        except (ConsentryError, TimeoutError) as error:
            outcome.error = f"{getattr(error, 'reason', type(error).__name__)}: {error}"
        else:
            outcome.seconds = time.time() - scheduled_at
            outcome.result = encode_table(result)
        self._ended_count += 1
        tail_start_count = math.ceil(_TAIL_START_SHARE * self._load.wave_size)
        if self._record.kind == "wave" and self._ended_count == tail_start_count:
            self._start_tail()

    async def _revoke_purpose(self, arrivals: list[Arrival]) -> None:
        """Revoke once every covered run is recorded and the first of them has been delivered."""
        covered = [outcome for outcome, _, _ in arrivals]
        while not (
            all(item.run_id or item.error for item in covered)
            and any(item.result or item.error for item in covered)
        ):
            await asyncio.sleep(0.05)
        open_count = sum(not (item.result or item.error) for item in covered)
        self._record.revoked_open_counts.append(open_count)
        runs = [self._runs[item.run_id] for item in covered if item.run_id]
        bank, purpose = self._clients.banks[0], arrivals[0][2]["purpose"]
        await self._background.revoke(["purpose_revocation"], bank, runs, purpose=purpose)

    async def _add_status(self, outcome: Outcome) -> None:
        run = self._runs[outcome.run_id]
        with suppress(ConsentryError, TimeoutError):
            # A run that timed out must not load the next pass.
            status = await (run.cancel() if outcome.result is None else run.get_status())
            outcome.escrow = status.escrow
            outcome.timings = dict(status.timings)
            times = {event.name: event.time for event in status.events}
            outcome.event_offsets = {k: v - self._record.started_at for k, v in times.items()}
            previous = scheduled_at = self._record.started_at + outcome.offset_seconds
            times["delivered"] = scheduled_at + outcome.seconds
            for name in ("submitted", "approved", "executing", "ready", "delivered"):
                if name in times and outcome.result is not None:
                    outcome.phase_seconds[f"until_{name}"] = times[name] - previous
                    previous = times[name]
