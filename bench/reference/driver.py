"""Runs one pass of analyses against a running alliance, through the public client."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import accumulate, count, islice
from pathlib import Path
from typing import Any

import msgspec
import yaml

import consentry
from bench.reference.background import Background
from bench.reference.clients import Clients, sum_increases
from bench.reference.dataset import Dataset
from bench.reference.records import (
    SAMPLE_INTERVAL_SECONDS,
    Outcome,
    Pass,
    encode_table,
    list_pass_paths,
)
from bench.reference.workload import JOIN_TEMPLATES, OWNER_COUNT_MAX, Analysis, Template, Workload
from consentry import AsyncRun, ConsentryError

PASS_KINDS = {
    "warm_up": "a fifth of a wave, without large analyses",
    "wave": "all analyses at once",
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

_Arrival = tuple[Outcome, str, dict[str, Any]]  # With the requester and the contract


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
            path.write_bytes(msgspec.msgpack.encode(record))
    return path


class _PassRunner:
    def __init__(self, clients: Clients, record: Pass, load: Load, seed: str) -> None:
        self._clients = clients
        self._record = record
        self._load = load
        self._workload = Workload(record.dataset, load.templates, seed, record.appended_hours)
        self._background = Background(clients, record, seed)
        self._runs: dict[str, AsyncRun] = {}
        self._revoked_count = load.wave_size * 2 // 3

    async def run(self) -> None:
        clients, record = self._clients, self._record
        arrivals = [self._create_arrival(*arrival) for arrival in self._draw_arrivals()]
        round_count = self._load.revocation_count if record.kind == "revocation" else 0
        later_rounds = [self._create_round(index) for index in range(1, round_count)]
        await asyncio.gather(*map(self._prepare_bank, clients.banks))
        await self._background.append_hour()
        metrics = await clients.scrape_metrics()
        await asyncio.sleep(_SAMPLE_WAIT_SECONDS)
        async with asyncio.TaskGroup() as group:
            tasks = []
            if self._load.has_background:
                tasks.append(group.create_task(self._background.append_forever()))
                if record.kind not in SEQUENTIAL_KINDS:
                    tasks.append(group.create_task(self._background.revoke_forever()))
            record.started_at = time.time()
            await self._run_arrivals(arrivals, later_rounds)
            record.ended_at = time.time()
            for task in tasks:
                task.cancel()
        record.settled_at = record.ended_at + _SETTLE_SECONDS
        await asyncio.sleep(_SETTLE_SECONDS + _SAMPLE_WAIT_SECONDS)
        record.metrics = sum_increases(metrics, await clients.scrape_metrics())
        recorded = {item.contract_id: item for item in record.outcomes if item.contract_id}
        await asyncio.gather(
            clients.add_releases(recorded, record.started_at - 1),
            *map(self._add_status, recorded.values()),
        )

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

    def _create_round(self, round_index: int) -> list[_Arrival]:
        """Return new analyses that replace those of the previous revocation."""
        drawn = (item for _ in count() for item in self._workload.draw_analyses(100))
        covered = (item for item in drawn if self._clients.banks[0] in item.contract["owners"])
        return [
            self._create_arrival(0.0, analysis, round_index)
            for analysis in islice(covered, self._revoked_count)
        ]

    def _create_arrival(
        self, offset_seconds: float, analysis: Analysis, round_index: int = 0
    ) -> _Arrival:
        record = self._record
        contract = {**analysis.contract, **self._load.contract_fields}
        is_revoked = (
            record.kind == "revocation"
            and self._clients.banks[0] in contract["owners"]
            and sum(item.is_revoked for item in record.outcomes)
            < self._revoked_count * (round_index + 1)
        )
        if is_revoked:
            contract["purpose"] = f"fraud_revocation_{record.appended_hours}_{round_index}"
        outcome = Outcome(
            name=analysis.template.name,
            contract_yaml=yaml.safe_dump(contract),
            has_literals=self._workload.choose_literals(
                analysis.template, self._load.literal_share
            ),
            offset_seconds=offset_seconds,
            is_revoked=is_revoked,
        )
        record.outcomes.append(outcome)
        return outcome, analysis.requester, outcome.proposed_contract

    async def _run_arrivals(
        self, arrivals: list[_Arrival], later_rounds: list[list[_Arrival]]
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
        try:
            async with asyncio.timeout(timeout_seconds):
                analyst = self._clients.get_client(requester)
                run = await analyst.submit(contract, timeout_seconds=timeout_seconds)
                outcome.run_id, outcome.contract_id = run.run_id, run.contract_id
                self._runs[run.run_id] = run
                result = await run.fetch_result()
        except (ConsentryError, TimeoutError) as error:
            outcome.error = f"{getattr(error, 'reason', type(error).__name__)}: {error}"
        else:
            outcome.seconds = time.time() - scheduled_at
            outcome.result = encode_table(result)

    async def _revoke_purpose(self, arrivals: list[_Arrival]) -> None:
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
        await self._background.revoke("purpose_revocation", bank, runs, purpose=purpose)

    async def _add_status(self, outcome: Outcome) -> None:
        run = self._runs[outcome.run_id]
        with suppress(ConsentryError, TimeoutError):
            # A run that timed out must not load the next pass.
            status = await (run.cancel() if outcome.result is None else run.get_status())
            outcome.escrow = status.escrow
            outcome.timings = dict(status.timings)
            times = {event.name: event.time for event in status.events}
            previous = scheduled_at = self._record.started_at + outcome.offset_seconds
            times["delivered"] = scheduled_at + outcome.seconds
            for name in ("submitted", "approved", "executing", "ready", "delivered"):
                if name in times and outcome.result is not None:
                    outcome.phase_seconds[f"until_{name}"] = times[name] - previous
                    previous = times[name]
