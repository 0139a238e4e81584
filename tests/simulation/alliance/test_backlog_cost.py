"""The rows that a request reads do not grow with a member's inbox, approvals or history."""

import asyncio
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime
from unittest import mock

import pytest

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.inbox import PendingFilter
from consentry.consent.invalidation.scope_index import ScopeIndex
from consentry.consent.messages import NotifyChange, RequestApproval
from consentry.ledger.interface import CATALOG_PREFIX, Record
from consentry.ledger.storage.index import RecordIndex
from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import NotFoundError
from consentry.wire.consent import Scope
from consentry.wire.contract import ScheduleDraft
from consentry.wire.records import (
    COVERAGE_TOPIC,
    ESCROW_USE_TOPIC,
    CoverageRecord,
    ReviewRecord,
    ReviewSummary,
    ScopeGeneration,
    get_sequence_key,
)
from consentry.wire.versions import ACTIVE_VERSION_PREFIX
from tests.simulation.alliance.test_pending_runs import (
    cancel_runs,
    count_requests,
    submit_pending_runs,
)
from tests.support.simulator.alliance.alliance import Alliance, use_hash_signatures
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, OWNERS, REQUESTER, Workload
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]
BACKLOG_COUNTS = (1100, 11_000)  # Both exceed what a report or a majority read includes.
OTHER_SCOPES = (ScopeGeneration(Scope("purpose", "other"), 0),)


def call_owner(workload, operation):
    return call_any_node(workload.world, OWNER, lambda machine: operation(machine.services), 30.0)


async def append_records(workload, records):
    for start in range(0, len(records), 1000):
        batch = records[start : start + 1000]
        await call_owner(workload, lambda node, batch=batch: node.resources.ledger.append(batch))


def create_backlog(now, count):
    """Return `count` open reviews, unexpired approvals and days of an escrow's use."""
    summary = ReviewSummary(f"{REQUESTER}/analyst", "other", "", "")
    review = encode(ReviewRecord("", now + 86400, OTHER_SCOPES, summary))
    records = []
    for index in range(count):
        digest, use_end = compute_digest(index), now + 3600 + index
        coverage = encode(CoverageRecord(digest, "", REQUESTER, (ESCROW,), OTHER_SCOPES))
        records += [
            Record(f"review/{digest}/{REQUESTER}.{index}", review, now, REVIEW_GROUP),
            Record(f"coverage/{digest}/0", coverage, use_end, topic=COVERAGE_TOPIC, subject=digest),
            Record(
                f"escrow_use/{ESCROW}/{use_end:.0f}",
                encode(ESCROW),
                use_end,
                topic=ESCROW_USE_TOPIC,
            ),
        ]
    return records


async def count_rows(awaitable):
    """Return the number of records that any replica loads meanwhile, by kind."""
    counts, load_record = Counter(), RecordIndex.load_record

    def count_record(index, entry):
        counts[entry.key.partition("/")[0]] += 1
        return load_record(index, entry)

    with mock.patch.object(RecordIndex, "load_record", count_record):
        await awaitable
    return counts


async def measure_requests(backlog_count):
    async with start_workload(0) as workload:
        (machine,), counts = workload.world.list_machines(OWNER), {}
        approved = await workload.run_analysis(workload.create_draft(purpose="audit"))
        analysts = await submit_pending_runs(workload, 6)
        await asyncio.sleep(2)
        await cancel_runs(analysts[3:])
        await asyncio.sleep(2)
        records = create_backlog(machine.environment.get_time(), backlog_count)
        version = Record(get_sequence_key(ACTIVE_VERSION_PREFIX, 7), b"", 0.0)
        await append_records(workload, [version, *records])

        async def check_scope(node, name):
            with suppress(NotFoundError):
                coverage = node.revocations._coverage
                await coverage.check_scope(Scope("purpose", name), is_in_advance=False)

        # Each of these reads the backlog once: per member, and per start of a node.
        await call_owner(workload, lambda node: check_scope(node, "misspelled"))
        await call_owner(workload, lambda node: node.listing.list_pending(OFFICER, limit=1))
        contract = Scope("contract", approved.status.contract_id)
        requests = {
            "contracts": lambda node: node.listing.list_contracts(OFFICER),
            "inbox": lambda node: node.listing.list_pending(OFFICER, limit=2),
            "inbox groups": lambda node: node.listing.group_pending(OFFICER, PendingFilter(), ()),
            "holdings": lambda node: node.holdings.list_holdings(OFFICER),
            "check of a rare purpose": lambda node: check_scope(node, "audit"),
            "check of a misspelled purpose": lambda node: check_scope(node, "misspelled"),
            "preview": lambda node: node.revocations.preview(OFFICER, contract),
            "revocation": lambda node: node.revocations.revoke(OFFICER, contract),
        }
        for name, request in requests.items():
            rows = await count_rows(call_owner(workload, request))
            counts[name] = {kind: rows[kind] for kind in ("review", "coverage", "escrow_use")}
        counts["reconciliation"] = (await count_rows(asyncio.sleep(130)))["escrow_use"]
        scope = Scope("purpose", "other")
        revocation = call_owner(workload, lambda node: node.revocations.revoke(OFFICER, scope))
        counts["revocation of a purpose"] = (await count_rows(revocation))["review"]
        await cancel_runs(analysts[:3])
        return counts


def test_requests_read_as_many_rows_at_ten_times_the_backlog():
    small, large = (run_simulation(measure_requests(count)) for count in BACKLOG_COUNTS)
    assert small == large
    assert small["revocation"]["coverage"] > 0


@pytest.mark.parametrize("kind", ["purpose", "table"])
def test_scope_of_an_approval_without_index_records_is_known(kind):
    async def run_scenario():
        async with start_workload(0) as workload:
            (machine,), scope = workload.world.list_machines(OWNER), Scope(kind, "rare")
            end, digest = machine.environment.get_time() + 3600, compute_digest(0)
            coverage = CoverageRecord(digest, "", REQUESTER, (), (ScopeGeneration(scope, 0),))
            record = Record(f"coverage/{digest}/0", encode(coverage), end, topic=COVERAGE_TOPIC)
            await append_records(workload, [record])
            status = await call_owner(workload, lambda n: n.revocations.revoke(OFFICER, scope))
            assert status.state == "acknowledged"

    run_simulation(run_scenario())


def test_revocation_after_finalize_waits_for_no_scan_of_the_approvals():
    async def run_scenario():
        workload = Workload(Alliance(0, dict.fromkeys(MEMBERS, 1)))
        workload.world.is_upgrading = True
        await workload.set_up()
        await workload.run_analysis(workload.create_draft())
        version = Record(get_sequence_key(ACTIVE_VERSION_PREFIX, 7), b"", 0.0)
        await append_records(workload, [version])
        await asyncio.sleep(2)

        async def revoke_unknown_purpose(node):
            with pytest.raises(NotFoundError):
                await node.revocations.revoke(OFFICER, Scope("purpose", "misspelled"))

        assert (await count_rows(call_owner(workload, revoke_unknown_purpose)))["coverage"] == 0

    with use_hash_signatures():
        run_simulation(run_scenario())


@pytest.mark.parametrize("is_finalized", [False, True])
@pytest.mark.parametrize(
    "purpose",
    [
        pytest.param(
            "other",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it waits for the scan"
            ),
        ),
        "misspelled",
    ],
)
def test_revocation_during_an_upgrade_is_quick_or_refused(monkeypatch, purpose, is_finalized):
    append_missing = ScopeIndex._append_missing

    async def append_slowly(index, record_lists):
        await asyncio.sleep(4)
        await append_missing(index, record_lists)

    async def run_scenario():
        workload = Workload(Alliance(0, dict.fromkeys(MEMBERS, 1)))
        workload.world.is_upgrading = True
        await workload.set_up()
        (machine,), scope = workload.world.list_machines(OWNER), Scope("purpose", purpose)
        started_at = machine.environment.get_time()
        records = create_backlog(started_at, BACKLOG_COUNTS[0])
        if is_finalized:
            records.append(Record(get_sequence_key(ACTIVE_VERSION_PREFIX, 7), b"", 0.0))
        await append_records(workload, records)
        revocation = machine.services.revocations.revoke(OFFICER, scope, "", 600.0)
        if purpose == "misspelled":
            with pytest.raises(NotFoundError):
                await machine.process.create_task(revocation)
        else:
            assert (await machine.process.create_task(revocation)).acknowledged_at < started_at + 3

    monkeypatch.setattr(ScopeIndex, "_append_missing", append_slowly)
    with use_hash_signatures():
        run_simulation(run_scenario())


def test_run_reads_as_many_slots_after_ten_times_the_runs():
    async def run_scenario():
        async with start_workload(0) as workload:
            first = await workload.run_analysis(workload.create_draft(max_runs=200), 0)
            counts = []
            for _ in range(100):
                counts.append(await count_rows(workload.repeat_run(first.status.contract_id)))
            assert max(item["slot"] for item in counts[90:]) < 2 * counts[10]["slot"]

    run_simulation(run_scenario())


def test_unrelated_revocation_makes_no_pending_run_ask_again():
    async def run_scenario():
        async with start_workload(0) as workload:
            analysts = await submit_pending_runs(workload, 200)
            await asyncio.sleep(40)
            await workload.officers[OWNER].revoke(Scope("purpose", "other"))
            assert (await count_requests(workload.world, 10))[RequestApproval] < 50
            await cancel_runs(analysts)

    run_simulation(run_scenario())


def test_waiting_window_is_notified_only_once_its_tables_are_complete():
    async def run_scenario():
        async with start_workload(0) as workload:
            (machine,), storage = (
                workload.world.list_machines(OWNER),
                workload.world.storages[OWNER],
            )
            now = machine.environment.get_time()
            storage.complete_through = datetime.fromtimestamp(now - 7200, UTC)
            schedule = ScheduleDraft("1h", start=datetime.fromtimestamp(now - 3610, UTC))
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.submit(workload.create_draft(schedule=schedule, max_runs=1))
            await asyncio.sleep(5)
            counts = []
            for number, time in enumerate([now - 7000, now]):
                storage.complete_through = datetime.fromtimestamp(time, UTC)
                counting = workload.start(count_requests(workload.world, 1))
                record = Record(get_sequence_key(CATALOG_PREFIX, number), b"", now)
                await append_records(workload, [record])
                counts.append((await counting)[NotifyChange])
            assert counts == [0, 1]
            await workload.follow_run(analyst, 1)

    run_simulation(run_scenario())
