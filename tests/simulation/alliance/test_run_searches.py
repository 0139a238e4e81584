"""A listing of runs reads a bounded number of them per request, and its pages omit none."""

import asyncio
from unittest import mock

import pytest

from consentry.model.errors import RefusedError
from consentry.runs import listing
from consentry.runs.listing import ListReceivedRuns, RunPage, ScanReceivedRuns
from tests.simulation.alliance.test_backlog_cost import count_rows
from tests.simulation.alliance.test_conditions import apply_policy
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.scenarios import pause_machine, start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

RECIPIENT = OWNERS[0]


@pytest.fixture(autouse=True)
def shorten_scans():
    with mock.patch.multiple(listing, SCAN_RECORD_COUNT=4, _PAGE_SIZE=2, SEARCH_SECONDS=0.0):
        yield


async def submit_runs(workload, titles, requesters=(REQUESTER,)):
    """Return the ids of the runs, newest first."""
    run_ids = []
    for index, title in enumerate(titles):
        requester = requesters[index % len(requesters)]
        analyst = Analyst(workload.world, requester)
        recipients = dict.fromkeys((requester, RECIPIENT))
        await analyst.submit(workload.create_draft(recipients=tuple(recipients), title=title))
        await workload.follow_run(analyst, 0)
        run_ids.insert(0, analyst.status.run_id)
    return run_ids


def list_page(workload, member, *arguments):
    def list_runs(machine):
        return machine.services.gateway.list_runs(ANALYST, *arguments)

    return call_any_node(workload.world, member, list_runs, 30.0)


async def list_run_ids(workload, member, limit, search):
    run_ids, cursor = [], None
    while True:
        statuses, unavailable, cursor = await list_page(workload, member, cursor, limit, search)
        assert not unavailable
        assert len(statuses) <= limit
        run_ids += [status.run_id for status in statuses]
        if cursor is None:
            return run_ids


@pytest.mark.parametrize("search_seconds", [0.0, 2.0])
def test_pages_list_each_match_once_in_order(search_seconds):
    async def run_scenario():
        async with start_workload(0) as workload:
            titles = ["rare" if index in (0, 1, 2, 17, 29) else "usual" for index in range(30)]
            requesters = (REQUESTER, REQUESTER, REQUESTER, ESCROW, RECIPIENT)
            run_ids = await submit_runs(workload, titles, requesters)
            for search in ("", "rare", "usual", "absent"):
                expected = [i for i, t in zip(run_ids, titles[::-1], strict=True) if search in t]
                for limit in (1, 3, 100):
                    assert await list_run_ids(workload, RECIPIENT, limit, search) == expected

    with mock.patch.object(listing, "SEARCH_SECONDS", search_seconds):
        run_simulation(run_scenario())


@pytest.mark.parametrize("member", [REQUESTER, RECIPIENT])
def test_search_reads_as_many_runs_after_ten_times_the_history(member):
    async def run_scenario():
        async with start_workload(0) as workload:
            oldest_ids, counts = await submit_runs(workload, ["oldest"]), []
            await list_page(workload, member)  # Completes the index, once per member
            for run_count in (5, 54):
                await submit_runs(workload, ["usual"] * run_count)
                await asyncio.sleep(30)
                rows = await count_rows(list_page(workload, member, None, 100, "oldest"))
                counts.append((rows["run"], rows["recipient"]))
            assert counts[0] == counts[1] != (0, 0)
            assert await list_run_ids(workload, member, 1, "oldest") == oldest_ids

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_caller_older", [False, True])
def test_search_finds_an_old_run_beside_protocol_version_6(is_caller_older):
    async def run_scenario():
        async with start_workload(0) as workload:
            run_ids = await submit_runs(workload, ["oldest", *["usual"] * 10])
            [requester], [caller] = map(workload.world.list_machines, (REQUESTER, RECIPIENT))
            if is_caller_older:
                request = ListReceivedRuns(ANALYST.name, None, 100, "oldest")
                reports = await caller.process.run(caller.transport.call, requester.node, request)
                assert [report.status.run_id for report in reports] == run_ids[-1:]
            else:
                del requester.transport.dispatcher._handlers[ScanReceivedRuns]
                assert await list_run_ids(workload, RECIPIENT, 100, "oldest") == run_ids[-1:]

    run_simulation(run_scenario())


@pytest.mark.parametrize("paused_index", range(3))
def test_paused_node_of_a_member_at_protocol_version_6_hides_no_run(paused_index):
    async def run_scenario():
        async with start_workload(0, (REQUESTER,)) as workload:
            run_ids = await submit_runs(workload, ["usual"] * 2)
            machines = workload.world.list_machines(REQUESTER)
            for machine in machines:
                del machine.transport.dispatcher._handlers[ScanReceivedRuns]
            pause_machine(workload, machines[paused_index], 20)
            assert await list_run_ids(workload, RECIPIENT, 100, "") == run_ids

    run_simulation(run_scenario())


@pytest.mark.parametrize("search", ["", "hidden", "absent"])
def test_cursor_names_no_run_that_the_requesters_member_has_not_approved(search):
    async def run_scenario():
        async with start_workload(0) as workload:
            visible_ids = await submit_runs(workload, ["usual"] * 6)
            await apply_policy(workload.world, REQUESTER, 1, rules=[])
            for _ in range(9):
                draft = workload.create_draft(recipients=(REQUESTER, RECIPIENT), title="hidden")
                await Analyst(workload.world, REQUESTER).submit(draft)
            _, unavailable, cursor = await list_page(workload, RECIPIENT, None, 100, search)
            assert not unavailable
            assert cursor[1] in visible_ids
            assert await list_run_ids(workload, RECIPIENT, 100, "usual") == visible_ids

    run_simulation(run_scenario())


@pytest.mark.parametrize("rules", [[], [{"name": "all", "when": "true", "action": "reject"}]])
def test_search_neither_matches_nor_reports_an_unapproved_run(rules):
    async def run_scenario():
        async with start_workload(0) as workload:
            await apply_policy(workload.world, REQUESTER, 1, rules=rules)
            draft = workload.create_draft(recipients=(REQUESTER, RECIPIENT), title="hidden")
            await Analyst(workload.world, REQUESTER).submit(draft)
            with (
                mock.patch.object(listing, "matches_search") as matches_search,
                mock.patch.object(listing.Coordinator, "get_report") as get_report,
            ):
                assert await list_run_ids(workload, RECIPIENT, 100, "hidden") == []
            assert (matches_search.call_count, get_report.call_count) == (0, 0)

    run_simulation(run_scenario())


def test_run_stays_listed_after_the_requesters_policy_ends_its_approval():
    async def run_scenario():
        async with start_workload(0) as workload:
            run_ids = await submit_runs(workload, ["usual"])
            await apply_policy(workload.world, REQUESTER, 1, rules=[])
            with pytest.raises(RefusedError):
                await call_any_node(
                    workload.world,
                    REQUESTER,
                    lambda machine: machine.services.deliveries.fetch_schema(ANALYST, run_ids[0]),
                    4,
                )
            assert await list_run_ids(workload, RECIPIENT, 100, "") == run_ids

    run_simulation(run_scenario())


@pytest.mark.xfail(strict=True, reason="A cursor names a visible run, so a scan cannot end earlier")
def test_listing_reads_as_many_runs_after_ten_times_the_unapproved_runs():
    async def run_scenario():
        async with start_workload(0) as workload:
            await apply_policy(workload.world, REQUESTER, 1, rules=[])
            draft, counts = workload.create_draft(recipients=(REQUESTER, RECIPIENT)), []
            await list_page(workload, RECIPIENT)  # Completes the index, once per member
            for run_count in (5, 45):
                for _ in range(run_count):
                    await Analyst(workload.world, REQUESTER).submit(draft)
                counts.append((await count_rows(list_page(workload, RECIPIENT)))["recipient"])
            return counts

    first_count, second_count = run_simulation(run_scenario())
    assert first_count == second_count


def test_member_whose_cursor_does_not_advance_is_unavailable():
    async def run_scenario():
        async with start_workload(0) as workload:
            [requester] = workload.world.list_machines(REQUESTER)
            handlers, cursor = requester.transport.dispatcher._handlers, (1.0, "")
            handlers[ScanReceivedRuns] = lambda peer, request: RunPage([], cursor)
            assert await list_page(workload, RECIPIENT, cursor) == ([], [REQUESTER], None)

    run_simulation(run_scenario())
