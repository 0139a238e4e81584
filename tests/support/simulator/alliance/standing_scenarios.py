"""Scenarios with standing contracts, and the mutations that they detect."""

import asyncio
import contextlib
from datetime import UTC, datetime

from msgspec.structs import replace

from consentry.consent.messages import RequestApproval, RequestPermit
from consentry.contracts.parameters import create_parameters
from consentry.contracts.standing import create_child, get_values, get_windows
from consentry.model.errors import ConsentryError
from consentry.wire.consent import Attempt, Scope
from consentry.wire.contract import ScheduleDraft
from consentry.wire.parameter_limits import ParameterLimits
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.schedule import LIVENESS_SECONDS
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.faults import FaultInjector
from tests.support.simulator.mutation import Edit

OWNER = OWNERS[0]
_EVERY_SECOND = ScheduleDraft("1s", "3s")
_LIMITS = {"number": ParameterLimits(min=0, max=100)}


def _call_requester(workload, operation):
    world = workload.world
    return call_any_node(world, REQUESTER, lambda machine: operation(machine.services), 4.0)


async def _submit(workload, **fields):
    analyst = Analyst(workload.world, REQUESTER)
    await analyst.submit(workload.create_draft(**fields))
    return analyst


async def _follow_runs(workload, first):
    """Fetch each run of the schedule until it has ended. Return their analysts."""
    analysts, tasks, page = [], [], None
    while page is None or not page.is_complete:
        after = analysts[-1].status.run_id if analysts else None
        page = await _call_requester(
            workload,
            lambda node, after=after: node.gateway.list_contract_runs(
                ANALYST, first.status.contract_id, after, 100, 1.0
            ),
        )
        for status in page.items:
            analysts.append(first.create_follower(status))
            tasks.append(workload.start(workload.follow_run(analysts[-1], 1)))
    await asyncio.gather(*tasks)
    contract = workload.world.checker.contracts[first.status.contract_id]
    ends = [item.status.parameters["window_end"]["timestamp"] for item in analysts]
    seconds = [datetime.fromisoformat(end).replace(tzinfo=UTC).timestamp() for end in ends]
    expected = [int(contract.created_at) + 1 + index for index in range(len(ends))]
    workload.world.require(seconds == expected, "P4", f"the runs have the windows {ends}")
    return analysts


async def fire_windows_under_faults(seed):
    """Each window has one delivered run, whichever nodes crash, pause or lose their disks."""
    async with start_workload(seed, (REQUESTER, OWNER)) as workload:
        world, workload.may_reject, workload.row_limits = workload.world, False, (None,)
        purpose = workload.random.choice(["fraud", "marketing"])
        injector = FaultInjector(world, workload.random.choice([100, 400]))
        world.loop.call_later(15.0, injector.stop)
        completion = workload.start(_deliver_all(workload, purpose))
        await asyncio.wait([completion], timeout=15.1)
        injector.stop()
        await world.boot_all()
        await world.wait_for(completion, LIVENESS_SECONDS, "a schedule")


async def _deliver_all(workload, purpose):
    first = await _submit(workload, schedule=_EVERY_SECOND, max_runs=8, purpose=purpose)
    states = [item.status.state for item in await _follow_runs(workload, first)]
    workload.world.require(states == ["ready"] * 8, "P4", f"the windows are {states}")


async def stop_while_firing(seed):
    """A node that is paused while it fires a window starts no run after the stop."""
    async with start_workload(seed, (REQUESTER,)) as workload:
        world, stops = workload.world, []
        first = await _submit(workload, schedule=_EVERY_SECOND)
        contract_id = first.status.contract_id

        def stop_schedule(machines):
            workload.disturb(machines)
            operation = lambda node: node.schedules.stop_schedule(ANALYST, contract_id)  # noqa: E731
            stops.append(workload.start(_call_requester(workload, operation)))

        workload.add_trigger("Contract", 2, stop_schedule)
        analysts = await _follow_runs(workload, first)
        await stops[0]
        await asyncio.sleep(20)
        runs, *_ = await _call_requester(workload, lambda node: node.gateway.list_runs(ANALYST))
        world.require(len(runs) == len(analysts), "P4", "a run started after the schedule's end")


async def revoke_parent(seed):
    """A revocation of the standing contract races with the permits and streams of its children."""
    async with start_workload(seed, OWNERS[: seed % 2]) as workload:
        random, officer = workload.random, workload.officers[OWNER]
        first = await _submit(workload, schedule=_EVERY_SECOND, max_runs=6)
        scope = random.choice([SCOPE, Scope("contract", first.status.contract_id)])

        async def revoke_and_reinstate():
            await officer.reinstate(scope, await officer.revoke(scope))

        def start_revocation(machines):
            workload.disturb(machines)
            workload.start(revoke_and_reinstate())

        workload.add_trigger(random.choice(["send", "compute", "read"]), 2, start_revocation)
        await _follow_runs(workload, first)


async def refuse_parent_by_policy(seed):
    """The new policy approves the child's value, and no longer the parent's."""
    async with start_workload(seed) as workload:
        first = await _submit(workload, run_parameters=_LIMITS)
        await workload.follow_run(first, 1)
        status = await _call_requester(
            workload,
            lambda node: node.gateway.start_run(
                ANALYST, first.status.contract_id, "key", parameters={"number": 50}
            ),
        )
        await workload.follow_run(child := first.create_follower(status), 1)
        terms = INITIAL_POLICY.add_condition("contract.parameters.number == 50")
        await workload.officers[OWNER].apply_policy(terms)
        is_delivered = await child.fetch_result(REQUESTER)
        workload.world.require(not is_delivered, "P5", "a child outlives its parent's approval")


async def wait_for_complete_tables(seed):
    async with start_workload(seed, OWNERS[: seed % 2]) as workload:
        storage = workload.world.storages[OWNER]
        now = workload.world.list_machines(OWNER)[0].environment.get_time()
        storage.complete_through = datetime.fromtimestamp(now - 100, UTC)
        first = await _submit(workload, schedule=_EVERY_SECOND, max_runs=3)
        runs = workload.start(_follow_runs(workload, first))
        await asyncio.sleep(5)
        storage.complete_through = datetime.fromtimestamp(now + 100, UTC)
        assert {item.status.state for item in await runs} == {"ready"}


async def purge_while_windows_wait(seed):
    """The windows wait for another owner's table, for that owner, or for the escrow."""
    async with start_workload(seed) as workload:
        world, storage = workload.world, workload.world.storages[OWNERS[1]]
        first = await _submit(workload, schedule=ScheduleDraft("5s", "5s"), max_runs=3)
        await workload.follow_run(first, 1)
        now = world.list_machines(OWNER)[0].environment.get_time()
        if seed % 3 == 0:
            storage.complete_through = datetime.fromtimestamp(now, UTC)
        else:
            for machine in world.list_machines(OWNERS[1] if seed % 3 == 1 else ESCROW):
                machine.crash()
        await asyncio.sleep(15)
        purge = workload.start(workload.purge_table(OWNER, TABLES[0]))
        await asyncio.sleep(15)
        storage.complete_through = None if seed % 3 else datetime.fromtimestamp(now + 100, UTC)
        await world.boot_all()
        await purge
        await require_ready_windows(workload, first)


async def purge_while_windows_wait_for_quota(seed):
    limits = [{"max_proposals_per_hour": 1}, {"max_released_bytes_per_day": "1"}][seed % 2]
    async with start_workload(seed) as workload:
        await apply_quota(workload, OWNERS[1], **limits)
        first = await _submit(workload, schedule=ScheduleDraft("5s", "5s"), max_runs=3)
        await workload.follow_run(first, 1)
        await asyncio.sleep(15)
        await workload.purge_table(OWNER, TABLES[0])
        await apply_quota(workload, OWNERS[1])
        await require_ready_windows(workload, first)


async def drop_table_while_windows_wait(seed):
    """With an odd `seed`, the first window waits too, so the owner has no slot of the contract."""
    async with start_workload(seed) as workload:
        storage = workload.world.storages[OWNER]
        now = workload.world.list_machines(OWNER)[0].environment.get_time()
        if seed % 2:
            storage.complete_through = datetime.fromtimestamp(0, UTC)
        first = await _submit(workload, schedule=ScheduleDraft("5s", "5s"), max_runs=3)
        await (asyncio.sleep(10) if seed % 2 else workload.follow_run(first, 1))
        storage.complete_through = datetime.fromtimestamp(0, UTC)
        storage.dropped_tables.add(TABLES[0])
        await asyncio.sleep(60)
        page = await _call_requester(
            workload,
            lambda node: node.gateway.list_contract_runs(
                ANALYST, first.status.contract_id, None, 100, 1.0
            ),
        )
        states = [status.state for status in page.items]
        workload.world.require("refused" not in states, "P4", f"the windows are {states}")
        storage.dropped_tables.clear()
        storage.complete_through = datetime.fromtimestamp(now + 100, UTC)
        if seed % 2:
            await workload.follow_run(first, 1)
        state = first.status.state
        workload.world.require(state == "ready", "P4", f"the first window is {state}")
        await require_ready_windows(workload, first)


async def add_quota_while_first_window_waits(seed):
    """A quota does not apply to the first window of a contract that was approved before it."""
    async with start_workload(seed) as workload:
        storage = workload.world.storages[OWNER]
        storage.complete_through = datetime.fromtimestamp(0, UTC)
        first = await _submit(workload, schedule=ScheduleDraft("5s", "5s"), max_runs=1)
        await asyncio.sleep(10)
        await apply_quota(workload, OWNER, max_proposals_per_hour=1)
        await workload.follow_run(await _submit(workload), 1)
        storage.complete_through = None
        await asyncio.wait([workload.start(workload.follow_run(first, 1))], timeout=120)
        state = first.status.state
        workload.world.require(state == "ready", "P4", f"the first window is {state}")


async def require_ready_windows(workload, first):
    """Require that the two windows after the run of `first` are delivered."""
    page = await _call_requester(
        workload,
        lambda node: node.gateway.list_contract_runs(
            ANALYST, first.status.contract_id, first.status.run_id, 100, 1.0
        ),
    )
    analysts = [first.create_follower(status) for status in page.items]
    await asyncio.gather(*(workload.follow_run(analyst, 1) for analyst in analysts))
    states = [analyst.status.state for analyst in analysts]
    workload.world.require(states == ["ready"] * 2, "P4", f"the waiting windows are {states}")


async def forge_children(seed):
    """The requester asks an owner for each kind of child that its parent does not allow."""
    async with start_workload(seed) as workload:
        world, schedule = workload.world, ScheduleDraft("1h", start="1970-01-02")
        fields = {"schedule": schedule, "run_parameters": _LIMITS, "max_runs": 3}
        world.checker.dishonest_member = REQUESTER
        (machine,), (owner,) = map(world.list_machines, (REQUESTER, OWNER))
        draft = workload.create_draft(**fields)
        entry = await _call_requester(
            workload, lambda node: node.gateway._drafter.create_contract(ANALYST, draft)
        )
        parent, windows = entry.contract, get_windows(entry.contract)

        async def call_owner(caller, request):
            with contextlib.suppress(ConsentryError):
                return await caller.process.run(caller.transport.call, owner.node, request)

        async def propose(slot, index, values=(), **changes):
            values = get_values(parent) | windows.get_values(windows.ends[index]) | dict(values)
            arguments = (
                create_parameters(values),
                parent.created_at,
                world.random.randbytes(8).hex(),
            )
            child = create_child(entry.contract_id, parent, *arguments, is_scheduled=True)
            signed = machine.signer.sign(replace(child, **changes))
            return await call_owner(machine, RequestApproval(signed, "requester.1", 0, slot))

        await call_owner(machine, RequestApproval(entry.signed, "requester.1", 0))
        await propose(0, 0, {"number": 101})
        await propose(0, 0, {"window_start": datetime(1970, 1, 1)})
        await propose(0, 0, recipients=(ESCROW,))
        await propose(0, -1)
        first_reply = await propose(0, 0)
        await propose(1, 0)
        for slot, index in ((0, 1), (0, 2), (0, 3), (3, 4), (4, 5), (5, 6)):
            await propose(slot, index)
        (escrow,) = world.list_machines(ESCROW)
        names = {"contract_id": entry.contract_id, "run_id": "requester.1", "escrow": ESCROW}
        attempt = Attempt(
            kind="execution", slot=0, holder=escrow.node, boot_id="", nonce="", **names
        )
        grant = await call_owner(escrow, RequestPermit(attempt))
        world.require(grant is None, "P1", "a standing contract itself has a permit")
        assert first_reply.approval is not None


STANDING_SCENARIOS = (
    fire_windows_under_faults,
    stop_while_firing,
    revoke_parent,
    refuse_parent_by_policy,
    wait_for_complete_tables,
    purge_while_windows_wait,
    purge_while_windows_wait_for_quota,
    drop_table_while_windows_wait,
    add_quota_while_first_window_waits,
    forge_children,
)

_VERIFY = "policy.children:verify_child"
_CHILDREN = "consent.approval.children:Children"
# As a member does until it finalizes protocol version 7
_KEEP_PURGED_PIN = Edit("consent.approval.pins:is_replaceable", "not is_used", "False")
_CLAIM = f"{_CHILDREN}._claim_slot"

MUTATIONS = {
    **group_mutations(
        fire_windows_under_faults,
        window_has_a_run_per_node=[
            Edit(
                "runs.schedules:Schedules._fire_window",
                "schedule.get_run_id(index)",
                'schedule.get_run_id(index) + "0" * resources.environment.node.index',
            )
        ],
    ),
    **group_mutations(
        stop_while_firing,
        stop_bars_no_window=[
            Edit("runs.schedules:Schedules._end_schedule", "index < len(schedule.ends)", "False")
        ],
    ),
    **group_mutations(
        revoke_parent,
        child_lacks_parent_scopes=[
            Edit("protocol.approving:inherit_approval", "parent.scopes +", ""),
            Edit("protocol.approving:renew_approval", "approval.scopes + proposal", "proposal"),
        ],
    ),
    **group_mutations(
        refuse_parent_by_policy,
        parent_not_renewed=[
            Edit("consent.approval.renewals:Renewals._apply_parent", "contract.parent is None", "1")
        ],
    ),
    **group_mutations(
        wait_for_complete_tables,
        complete_through_ignored=[
            Edit("consent.approval.children:_is_complete", "time.timestamp() >= end", "True")
        ],
    ),
    **group_mutations(
        purge_while_windows_wait,
        window_pins_before_it_waits=[
            Edit(
                "runs.driver:Driver._prepare_child", "await self._wait_for_parties(entry)", "pass"
            ),
            _KEEP_PURGED_PIN,
        ],
    ),
    **group_mutations(
        purge_while_windows_wait_for_quota,
        window_pins_before_its_quota=[
            Edit(
                "consent.approval.approvals:Approvals._approve_run", "request.is_scheduled", "False"
            ),
            _KEEP_PURGED_PIN,
        ],
    ),
    **group_mutations(
        drop_table_while_windows_wait,
        dropped_table_refuses_first_window=[
            Edit("consent.approval.approvals:Approvals._approve_run", "is_window and", "False and")
        ],
        dropped_table_counts_as_complete=[
            Edit(f"{_CHILDREN}.has_dropped_table", "return True", "return False")
        ],
    ),
    **group_mutations(
        add_quota_while_first_window_waits,
        later_quota_delays_first_window=[
            Edit(
                "consent.approval.approvals:Approvals._awaits_quota",
                "request.parent_slot == 0",
                "False",
            )
        ],
    ),
    **group_mutations(
        forge_children,
        child_has_other_terms=[Edit(_VERIFY, "if child != expected_child", "if False")],
        child_exceeds_limits=[
            Edit(_VERIFY, "if not is_within_limits", "if 0 and is_within_limits"),
            Edit(
                "contracts.standing:_check_terms", "not limits.allows_value(values[name])", "False"
            ),
        ],
        child_has_other_window=[
            Edit(_VERIFY, "create_parameters(windows.get_values(end))", "child.parameters[1:]")
        ],
        window_has_not_ended=[
            Edit(f"{_CHILDREN}.find_window_wait", 'return "window"', "return None")
        ],
        window_claimed_twice=[Edit(_CLAIM, "if parent.is_scheduled", "if False")],
        parent_slot_claimed_twice=[Edit(_CLAIM, "[get_slot_key(parent.contract_id, slot)]", "[]")],
        parent_run_limit_ignored=[Edit(_CLAIM, "slot >= parent.max_runs", "False")],
        parent_has_a_permit=[Edit("protocol.issuing:check_request", "contract.is_parent", "False")],
    ),
}
