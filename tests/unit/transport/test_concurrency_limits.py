"""Every request type has a concurrency limit, or a reason why retries of it cannot accumulate."""

import asyncio
from collections import Counter
from contextlib import suppress
from random import Random
from types import SimpleNamespace

import pytest

from consentry.consent.approval.validity import PreviewApprovals, PreviewDeliveries
from consentry.consent.invalidation.deletion_reports import ReportDeletion
from consentry.consent.messages import DeleteDerivedData, ListDependencies, ListHoldings
from consentry.escrow.messages import CheckRowLimits
from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runs.listing import ListReceivedRuns, ScanReceivedRuns
from consentry.runtime.tasks import retry_while_unavailable
from consentry.transport.background_calls import RETRY_SECONDS_MAX, BackgroundCalls
from consentry.transport.dispatch import Dispatcher
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Lane, Peer, Request
from consentry.wire.dependencies import Dependency
from tests.support.formats import describe_formats, list_subclasses
from tests.support.simulator.runner import run_simulation

CALLERS = [f"bank_{index:02}" for index in range(2, 41)]
CALLEE = NodeId("bank_01", 0)
HANDLER_SECONDS = 3 * DEFAULT_TIMEOUT_SECONDS

LIMITED_REQUESTS = [
    DeleteDerivedData((Dependency("contract", "id"),)),
    DeleteDerivedData((Dependency("snapshot", "id"),)),
    *map(ListDependencies, ("all", "retained", "known_retained")),
    ListHoldings(None, 1),
    ListHoldings(None, 1, ("id",)),
    ListReceivedRuns("user", None, 1),
    ListReceivedRuns("user", None, 1, "text"),
    ScanReceivedRuns(ListReceivedRuns("user", None, 1)),
    PreviewDeliveries((("id", (), "escrow"),) * 2),
    PreviewApprovals(("id",) * 2),
    ReportDeletion(()),
    CheckRowLimits(("id",), "user"),
]
# Besides these, urgent requests are never refused, and internal ones come from at most 5 nodes.
EXEMPTIONS = {
    "answers from memory": """
        InvalidateCatalog ListChanges NotifyChange Ping ReadMemberTime ReportApprovals
        ReportAttempts ReportWait
    """,
    "reads or writes a number of records that the request or the roster bounds": """
        AnnounceDocument CheckMajority ConfirmOutcome EndDelivery FindEvictions GetCatalog
        GetDocuments GetHoldId GetRevocationLists GetWitness ListFinishedRuns ProbeEscrow
        RequestPermit ReturnPermits WithdrawReview
    """,
    "a repetition joins the running work": "ExecuteRun PrestartForkServer",
    "waits for a slot of the requester before it does any work": "ProposeAttempt RequestApproval",
    "needs a permit, of which a run has a limited number": """
        CompareSnapshots CreateRequestKey EvaluatePreconditions OpenDelivery ReadDelivery
        ReadOutcome
    """,
    "a user sends it once, and its plan waits in the workers' queue": """
        PreviewDecision PreviewReuse
    """,
    "mostly waits for an event, and ends before its caller's timeout": """
        CheckSlowStream ListContractRuns WaitForRun
    """,
}


class SlowCallee:
    """A `Transport` of each caller, to one dispatcher whose handler outlasts the timeout."""

    def __init__(self, request_type):
        self.dispatcher = Dispatcher(CALLEE.member)
        self.dispatcher.register(request_type, self.handle_request)
        self.running_counts, self.peak_counts, self.start_counts = Counter(), Counter(), Counter()
        self.call_times = []
        self.error = None  # Of every call

    async def handle_request(self, peer, request):
        self.start_counts[peer.member] += 1
        self.running_counts[peer.member] += 1
        self.peak_counts |= self.running_counts
        await asyncio.sleep(HANDLER_SECONDS)
        self.running_counts[peer.member] -= 1

    def create_transport(self, member):
        async def call(node, request, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
            self.call_times.append(asyncio.get_running_loop().time())
            if self.error is not None:
                raise self.error
            outcomes = asyncio.Queue()
            self.dispatcher.dispatch(Peer(NodeId(member, 0), 0), request, outcomes.put_nowait)
            try:
                outcome = await asyncio.wait_for(outcomes.get(), timeout_seconds)
            except TimeoutError:
                raise UnavailableError("timed out") from None
            if isinstance(outcome, Exception):
                raise outcome

        return SimpleNamespace(
            call=call,
            rank_nodes=lambda _: [CALLEE],
            wait_until_suspected=lambda _: asyncio.Event().wait(),
            is_suspected=lambda _: False,
        )


def test_each_request_type_has_a_case_or_an_exemption():
    describe_formats()  # Imports every module
    types = [
        item
        for item in list_subclasses(Request)
        if item.__module__.startswith("consentry.")
        and not item.is_internal
        and item.lane is not Lane.URGENT
    ]
    limited_names = {type(request).__name__ for request in LIMITED_REQUESTS}
    exempt_names = [name for names in EXEMPTIONS.values() for name in names.split()]
    assert sorted({item.__name__ for item in types}) == sorted([*limited_names, *exempt_names])


def test_no_urgent_request_has_a_limit():
    describe_formats()
    for item in list_subclasses(Request):
        if item.lane is Lane.URGENT:
            assert item.get_concurrency_limit is Request.get_concurrency_limit


@pytest.mark.parametrize("message", LIMITED_REQUESTS, ids=repr)
def test_callers_that_time_out_and_repeat_stay_within_the_limit(message):
    async def run_scenario():
        callee = SlowCallee(type(message))
        limit = message.get_concurrency_limit().request_count_max

        async def repeat_request(member):
            call = callee.create_transport(member).call
            with suppress(TimeoutError):
                async with asyncio.timeout(2 * HANDLER_SECONDS):
                    await retry_while_unavailable(Random(0), lambda: call(CALLEE, message))

        await asyncio.gather(*map(repeat_request, CALLERS * limit))
        assert callee.peak_counts == dict.fromkeys(CALLERS, limit)
        await asyncio.sleep(HANDLER_SECONDS + 1)
        assert not +callee.running_counts

    run_simulation(run_scenario())


@pytest.mark.parametrize("message", LIMITED_REQUESTS, ids=repr)
def test_background_calls_complete_with_one_handler_each(message):
    async def run_scenario():
        callee = SlowCallee(type(message))
        senders = [BackgroundCalls(callee.create_transport(name), Random(0)) for name in CALLERS]
        calls = (item.call_until_answered(CALLEE.member, message) for item in senders * 20)
        await asyncio.wait_for(asyncio.gather(*calls), 20 * HANDLER_SECONDS)
        assert callee.start_counts == dict.fromkeys(CALLERS, 20)
        assert len(callee.call_times) == 20 * len(CALLERS)
        assert not +callee.running_counts

    run_simulation(run_scenario())


@pytest.mark.parametrize("request_count", [1, 100])
@pytest.mark.parametrize("retry_after_seconds", [0, 120])
def test_failed_calls_to_one_member_share_one_growing_delay(request_count, retry_after_seconds):
    async def run_scenario():
        message, get_time = LIMITED_REQUESTS[0], asyncio.get_running_loop().time
        callee = SlowCallee(type(message))
        callee.error = OverloadedError("injected", retry_after_seconds)
        sender = BackgroundCalls(callee.create_transport(CALLERS[0]), Random(0))
        calls = asyncio.gather(
            *(sender.call_until_answered(CALLEE.member, message) for _ in range(request_count))
        )
        start_time = get_time()
        await asyncio.sleep(600)
        retry_times = callee.call_times[request_count:]
        assert retry_times[0] >= start_time + retry_after_seconds
        assert len(retry_times) <= 10 + 600 / (RETRY_SECONDS_MAX / 2)
        callee.error = None
        await asyncio.sleep(retry_after_seconds + RETRY_SECONDS_MAX)
        assert callee.start_counts
        await calls

    run_simulation(run_scenario())
