"""Each route and peer handler reads as many rows at ten times the history, or pages and yields."""

import asyncio
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from functools import cache
from types import SimpleNamespace
from unittest import mock

import pytest

from consentry.ledger.requests import UNRECORDED
from consentry.ledger.storage.index import RecordIndex
from consentry.model.identity import User
from consentry.node.api.server import ROUTES
from consentry.transport.dispatch import Dispatcher
from consentry.transport.interface import Request
from consentry.wire.consent import Scope
from consentry.wire.contract import ReuseDraft, ScheduleDraft
from consentry.wire.operations import EvictionRequest
from tests.support.formats import describe_formats, list_subclasses
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.consents import create_policy
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]
SUPERVISOR = User("officer", frozenset({"officer", "auditor", "admin"}))
HISTORY_COUNTS = (4, 40)
# A scan reads at least one row for each added item of history. Polls in the background add a few.
ADDED_ROW_COUNT_MAX = (HISTORY_COUNTS[1] - HISTORY_COUNTS[0]) // 2
REPETITION_COUNT = 3  # A sweep, or an interrupted download, may add to the rows of one.
PAGE_SIZE = 2  # Below the shorter history
PAGE_SIZE_NAMES = """
    consent.approval.inbox._MAJORITY_READ_COUNT_MAX consent.audit.trail.BATCH_RECORD_COUNT
    consent.audit.trail._USAGE_PAGE_RECORD_COUNT consent.resources.ledger._PAGE_SIZE
    consent.invalidation.coverage._REPORTED_REVIEW_COUNT_MAX ledger.replicated._OPEN_PAGE_SIZE
    consent.invalidation.holdings._DELETION_BATCH_SIZE runs.listing._PAGE_SIZE
    runs.listing.SCAN_RECORD_COUNT
"""

# Routes without a case here, and peer requests that no case causes, by the reason
EXEMPT_ROUTES = {
    "reads no ledger record": """
        check_liveness create_draft_form get_console get_console_asset get_description
        get_sign_in_options get_user install_node_credentials renew_lease start_sign_in
    """,
    "counts open records, or reads a few by their key": """
        check_readiness confirm_receipt create_token declare_nodes_lost end_hold end_recovery_wait
        finalize_upgrade finish_sign_in get_health get_key_status get_metrics get_upgrade_status
        sign_out
    """,
    "reads the latest roster version": "change_roster get_roster publish_member_document",
    "reads only the open permits": "abandon_permits",
    "reads one page, or one user's tokens (test_analyst_tokens.py)": "list_tokens revoke_token",
    "reads at most a user's limit of frames": "upload_frame",
    "reads the current snapshots (tables/test_long_histories.py)": """
        add_column delete_parts list_loads list_tables load_table undo_load upload_part
    """,
    "a purge reads the retained catalog versions, in pages": "delete_rows drop_table",
    "reads only undelivered notifications": "add_webhook list_webhooks remove_webhook",
    "streams the requested period, in pages": "export_audit_trail",
}
EXEMPT_REQUESTS = {
    "the ledger's own, whose rows count for the request that causes them": """
        FetchArchiveFile LedgerBatch LedgerFetch LedgerHandOff LedgerListLog LedgerNotify
        StoreArchiveFile
    """,
    "answers from memory or from one file": """
        AnnounceAddress AwaitJob BuildKeyIndexes CancelTask CheckSlowStream DeleteOutputs
        DeleteStepPieces EndSession GetFreeBytes GetScanBacklog InvalidateCatalog JoinRun
        ListChanges ListSavingRuns Ping PrestartForkServer ProbeHolder ReadBlobChunk ReadClock
        ReadMemberTime RenewLease RenewSession ReportApprovals ReportAttempts ReportWait
        ReserveAdmission ReserveRunningSlot ReserveStorage ReserveStream RunTask ShareCheckpoint
        ReleaseRunningSlot StopRelease StoreBlob
    """,
    "reads the records of the contracts, runs or attempts that it names": """
        CheckReceipts CheckRowLimits CompareSnapshots ConfirmOutcome CreateRequestKey
        EvaluatePreconditions FenceAttempts GetRelease PreviewApprovals ProposeAttempt ReadOutcome
        StopAttempts
    """,
    "reads the latest records of a sequence": """
        AnnounceDocument GetDocuments GetHoldId GetRevocationLists GetWitness RefreshCatalog
        RefreshRoster
    """,
    "reads only open permits or runs": "StopOlderAttempts TakeOverRuns",
    "repeats the scan of ScanReceivedRuns until its caller's timeout": "ListReceivedRuns",
}


def call_route(history, name, member, /, user=SUPERVISOR, **arguments):
    (route,) = (route for route in ROUTES if route.handler.__name__ == name)

    def call_handler(machine):
        context = SimpleNamespace(**vars(machine))
        call = SimpleNamespace(context=context, user=user, outcome=UNRECORDED, request_id=None)
        return route.handler(call, **arguments)

    return call_any_node(history.world, member, call_handler, 30.0)


class History:
    """Each item is a schedule, and a fetched, revoked, pending, cancelled and repeated run."""

    def __init__(self, workload):
        self.workload, self.world = workload, workload.world
        self.officer = workload.officers[OWNER]
        self.revoked, self.pending = [], []

    def create_draft(self, **fields):
        return self.workload.create_draft(recipients=(REQUESTER, OWNER), **fields)

    async def submit_run(self, **fields):
        analyst = Analyst(self.world, REQUESTER)
        await analyst.submit(self.create_draft(**fields))
        return analyst

    async def finish_run(self, **fields):
        await self.workload.follow_run(analyst := await self.submit_run(**fields), 0)
        assert analyst.status.state == "ready"
        return analyst

    async def repeat_run(self):
        analyst = Analyst(self.world, REQUESTER)
        await analyst.start_run(self.repeated_id)
        await self.workload.follow_run(analyst, 0)

    async def add_items(self, count):
        await self.officer.apply_policy(replace(INITIAL_POLICY, purposes=("fraud",)))
        self.repeated_id = (await self.finish_run(max_runs=1000)).status.contract_id
        for _ in range(count):
            await (await self.finish_run()).fetch_result(OWNER)
            self.revoked.append(Scope("contract", (await self.finish_run()).status.contract_id))
            await self.officer.revoke(self.revoked[-1])
            self.pending.append(await self.submit_run(purpose="audit"))
            await (await self.submit_run(purpose="audit")).cancel()
            await self.repeat_run()
            await self.submit_run(schedule=ScheduleDraft("1d"))
        await asyncio.sleep(130)


async def create_cases(history):
    """Return the cases by route, and then those that may scan in pages."""
    workload, officer = history.workload, history.officer
    pending = [await history.submit_run(purpose="audit") for _ in range(3)]
    schedule = await history.submit_run(schedule=ScheduleDraft("1d"))
    finished = (analyst := await history.finish_run()).status
    await asyncio.sleep(3)
    contract_id, page = finished.contract_id, {"limit": 2}
    policy_terms = replace(INITIAL_POLICY, purposes=("fraud",), max_result_rows=1000)

    def create_case(name, member=OWNER, /, **arguments):
        return name, lambda: call_route(history, name, member, **arguments)

    def create_analyst_case(name, member=REQUESTER, **arguments):
        return create_case(name, member, user=ANALYST, **arguments)

    async def evict_object():
        (item, _) = (await call_route(history, "list_hosted_objects", ESCROW, **page)).items
        body = EvictionRequest((item.object_id,))
        await call_route(history, "evict_hosted_objects", ESCROW, body=body)

    async def reinstate_purpose():
        scope = Scope("purpose", "unused")
        await officer.reinstate(scope, await officer.revoke(scope))

    bounded_cases = [
        create_analyst_case("list_catalogs"),
        create_analyst_case("explain_contract", body=history.create_draft()),
        create_analyst_case("get_draft", contract_id=contract_id[:8]),
        create_analyst_case("list_contract_runs", contract_id=history.repeated_id, **page),
        create_analyst_case("list_contract_runs", OWNER, contract_id=history.repeated_id, **page),
        create_analyst_case("list_runs", **page),
        create_analyst_case("list_runs", search="absent"),
        create_analyst_case("list_runs", OWNER, **page),
        create_analyst_case("list_runs", OWNER, search="absent"),
        create_analyst_case("get_run", run_id=finished.run_id),
        create_analyst_case("get_run", OWNER, run_id=finished.run_id),
        create_analyst_case("list_schedules", **page),
        create_analyst_case("stop_schedule", contract_id=schedule.status.contract_id),
        create_case("list_pending", **page),
        create_case("group_pending", **page),
        create_case("list_contracts", **page),
        create_case("get_contract", contract_id=contract_id[:8]),
        create_case("get_revocation", kind="contract", name=history.revoked[0].name),
        create_case("preview_revocation", kind="contract", name=contract_id),
        create_case("list_abandonable_permits"),
        create_case("list_holdings", **page),
        create_case("get_policy"),
        create_case("list_policy_proposals"),
        create_case("get_hold"),
        create_case("list_audit_records", **page),
        create_case("list_audit_records", kind="policy", **page),
        create_case("list_audit_records", contract_id=contract_id, **page),
        create_case("get_usage"),
        create_case("list_hosted_objects", ESCROW, **page),
        ("submit_contract", history.finish_run),
        ("submit_contract", lambda: history.finish_run(reuse=ReuseDraft(("joined",), "1h"))),
        ("start_run", history.repeat_run),
        ("fetch_result", lambda: analyst.fetch_result(OWNER)),
        ("approve_contract", lambda: officer.approve(pending[0].status.contract_id)),
        ("reject_contract", lambda: officer.reject(pending[1].status.contract_id)),
        ("cancel_run", pending[2].cancel),
        ("revoke_scope", lambda: officer.revoke(Scope("contract", contract_id))),
        ("evict_hosted_objects", evict_object),
    ]
    paged_cases = [
        create_case("list_revocations"),
        create_case("preview_revocation", kind="purpose", name="fraud"),
        create_case("preview_policy", body=create_policy(policy_terms)),
        ("reinstate_scope", reinstate_purpose),
        ("apply_policy", lambda: officer.apply_policy(policy_terms)),
        ("purge", lambda: workload.purge_table(OWNER, TABLES[0])),
        ("sweeps", lambda: asyncio.sleep(130)),
    ]
    return bounded_cases, paged_cases


async def run_cases(history_count):
    """Return the rows of each case, the most in one callback of each, and the handled requests."""
    async with start_workload(0) as workload:
        workload.world.slow_work_probability = 0.0
        history, loop = History(workload), workload.world.loop
        await history.add_items(history_count)
        step_counts, request_names, totals, peaks = Counter(), set(), {}, {}
        paged_totals = {}
        load_record, dispatch = RecordIndex.load_record, Dispatcher.dispatch

        def count_record(index, entry):
            step_counts[loop.step_count] += 1
            return load_record(index, entry)

        def record_request(dispatcher, peer, request, respond):
            request_names.add(type(request).__name__)
            return dispatch(dispatcher, peer, request, respond)

        async def count_rows(key, run_case):
            step_counts.clear()
            await run_case()
            await asyncio.sleep(0.05)  # Work that follows the response
            peaks[key] = max([peaks.get(key, 0), *step_counts.values()])
            return step_counts.total()

        # Each builds an index once: per member, or per start of a node.
        await call_route(history, "list_runs", REQUESTER, ANALYST, limit=1)
        await call_route(history, "list_runs", OWNER, ANALYST, limit=1)
        await call_route(history, "list_pending", OWNER, limit=1)
        with (
            mock.patch.object(RecordIndex, "load_record", count_record),
            mock.patch.object(Dispatcher, "dispatch", record_request),
        ):
            for _ in range(REPETITION_COUNT):
                bounded_cases, paged_cases = await create_cases(history)
                for index, (name, run_case) in enumerate(bounded_cases):
                    row_count = await count_rows((index, name), run_case)
                    totals[index, name] = min(row_count, totals.get((index, name), row_count))
            for index, (name, run_case) in enumerate(paged_cases, len(bounded_cases)):
                paged_totals[name] = await count_rows((index, name), run_case)
        for analyst in history.pending:
            await analyst.cancel()
        return SimpleNamespace(
            totals=totals, paged_totals=paged_totals, peaks=peaks, request_names=request_names
        )


@cache
def measure_costs(history_count):
    with ExitStack() as patches:
        for name in PAGE_SIZE_NAMES.split():
            patches.enter_context(mock.patch(f"consentry.{name}", PAGE_SIZE))
        patches.enter_context(mock.patch("consentry.runs.listing.SEARCH_SECONDS", 0.0))
        return run_simulation(run_cases(history_count))


def list_names(exemptions):
    return [name for names in exemptions.values() for name in names.split()]


def test_no_case_reads_more_rows_at_ten_times_the_history():
    small, large = map(measure_costs, HISTORY_COUNTS)
    for field in ("totals", "peaks"):
        counts = {k: (n, vars(large)[field][k]) for k, n in vars(small)[field].items()}
        growing = {k: pair for k, pair in counts.items() if pair[1] > pair[0] + ADDED_ROW_COUNT_MAX}
        assert growing == {}, field


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it scans in pages")
@pytest.mark.parametrize("name", ["list_revocations", "preview_policy", "purge"])
def test_scan_reads_as_many_rows_at_ten_times_the_history(name):
    small, large = (measure_costs(count).paged_totals[name] for count in HISTORY_COUNTS)
    assert large <= small + ADDED_ROW_COUNT_MAX


def test_each_route_has_a_case_or_an_exemption():
    names = {name for _, name in measure_costs(HISTORY_COUNTS[0]).peaks} - {"purge", "sweeps"}
    expected = sorted(route.handler.__name__ for route in ROUTES)
    assert sorted([*names, *list_names(EXEMPT_ROUTES)]) == expected


def test_each_peer_request_has_a_case_or_an_exemption():
    describe_formats()  # Imports every module
    types = (item for item in list_subclasses(Request) if item.__module__.startswith("consentry."))
    names = {item.__name__ for item in types if not item.__name__.startswith("_")}
    exempt_names = set(list_names(EXEMPT_REQUESTS))
    assert exempt_names <= names
    missing_names = names - exempt_names - measure_costs(HISTORY_COUNTS[0]).request_names
    assert not missing_names, " ".join(sorted(missing_names))


def test_each_route_that_only_scans_ends_with_its_connection():
    costs = measure_costs(HISTORY_COUNTS[0])
    names = {name for _, name in costs.peaks.keys() - costs.totals.keys()}
    routes = [r for r in ROUTES if r.handler.__name__ in names and not r.decides_outcome]
    assert len(routes) >= 3
    assert [route.path for route in routes if not route.is_cancellable] == []
