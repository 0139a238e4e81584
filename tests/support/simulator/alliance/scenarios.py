"""Small workloads that each concentrate on one kind of race. The seed varies their timing."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from consentry.consent.messages import DeleteDerivedData, StopAttempts, StopRelease
from consentry.escrow.messages import ReadDelivery
from consentry.ledger.messages import LedgerBatch
from consentry.model.errors import PermissionDeniedError
from consentry.wire.consent import Scope
from consentry.wire.contract import Conditions, ReuseDraft
from tests.support.simulator.alliance.alliance import Alliance, use_hash_signatures
from tests.support.simulator.alliance.data import RESULT_CHUNK_COUNT, TABLES
from tests.support.simulator.alliance.dishonest import DishonestRequester
from tests.support.simulator.alliance.restores import end_hold, withhold_revocation_lists
from tests.support.simulator.alliance.schedule import finish_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import (
    ESCROW,
    INITIAL_POLICY,
    MEMBERS,
    OWNERS,
    REQUESTER,
    Workload,
)
from tests.support.simulator.loop import NO_PROCESS

_REUSE = ReuseDraft(("joined",), "1h")
SCOPE = Scope("purpose", "fraud")


@contextlib.asynccontextmanager
async def start_workload(seed, replicated_members=(), has_stages=False):
    node_counts = {member: 3 if member in replicated_members else 1 for member in MEMBERS}
    with use_hash_signatures():
        workload = Workload(Alliance(seed, node_counts))
        if has_stages:
            workload.world.enlarge_tables(OWNERS)
        await workload.set_up()
        yield workload
        await finish_workload(workload)


def pause_machine(workload, machine, seconds):
    machine.pause()
    workload.world.loop.call_later(seconds, machine.resume, context=NO_PROCESS)


def delay_requests(workload, *request_types, seconds=20.0):
    def get_extra_delay(source, destination, request, is_reply):
        return seconds if isinstance(request, request_types) and not is_reply else 0.0

    workload.world.network.get_extra_delay = get_extra_delay


def _lose_result_records(world):
    """A crash may lose what an escrow node publishes. A repeated request is then computed again."""
    for ledger in (machine.ledger for machine in world.list_machines(ESCROW)):
        ledger.publish = lambda records, publish=ledger.publish: publish(
            [record for record in records if not record.key.startswith("computed/")]
        )


def revoke_at(workload, events, scope=SCOPE, count=1):
    """Revoke at one of `events`, while a node that takes part in it is disturbed."""

    def revoke(machines):
        workload.disturb(machines)
        workload.start(workload.officers[workload.random.choice(OWNERS)].revoke(scope))

    workload.add_trigger(workload.random.choice(events), count, revoke)


async def revoke_during_execution(seed):
    async with start_workload(seed, OWNERS) as workload:
        workload.world.slow_work_probability = workload.random.choice([0.0, 0.5])
        revoke_at(
            workload, ["Approval", "Permit", "send", "batch"], count=workload.random.randint(1, 3)
        )
        workload.start(workload.run_analysis(workload.create_draft(TABLES), fetch_count=0))


async def revoke_through_holder(seed):
    """The holder's worker resets its streams long after the revocation has reached its node."""
    async with start_workload(seed, OWNERS) as workload:

        def revoke(machines):
            workload.world.slow_work_probability = 1.0
            workload.start(workload.officers[machines[0].node.member].revoke(SCOPE))

        workload.add_trigger("send", 1, revoke)
        workload.start(workload.run_analysis(workload.create_draft(TABLES), fetch_count=0))


async def revoke_without_holder(seed):
    """The holder does not learn of the revocation in time, so only fences can close the permit."""
    async with start_workload(seed, OWNERS) as workload:
        random, world = workload.random, workload.world
        delay_requests(workload, StopAttempts, StopRelease, seconds=2.5)

        def revoke(machines):
            paused = machines[0] if seed % 3 == 0 else world.list_machines(ESCROW)[0]
            pause_machine(workload, paused, 0.08 if seed % 3 == 1 else 1.5)
            workload.start(workload.officers[random.choice(OWNERS)].revoke(SCOPE))

        workload.add_trigger(*(("send", 1) if seed % 3 == 0 else ("Permit", 3)), revoke)
        workload.start(workload.run_analysis(workload.create_draft(), fetch_count=0))


async def revoke_with_buffered_chunk(seed):
    """A chunk waits in the escrow's or the gateway's socket buffer."""
    async with start_workload(seed) as workload:
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
        workload.world.network.get_extra_delay = lambda _, __, request, is_reply: float(
            is_reply and isinstance(request, ReadDelivery)
        )
        revoke = workload.officers[OWNERS[0]].revoke
        event = ("read", 2) if seed % 2 else ("write", RESULT_CHUNK_COUNT)
        workload.add_trigger(*event, lambda _: workload.start(revoke(SCOPE)))
        await analyst.fetch_result(REQUESTER)


async def revoke_during_delivery(seed):
    async with start_workload(seed, [REQUESTER, ESCROW]) as workload:
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
        workload.world.network.faults.delay_probability = workload.random.choice([0.0, 0.2])
        revoke_at(workload, ["Permit", "read", "write"], count=workload.random.randint(1, 3))
        await analyst.fetch_result(REQUESTER)
        await analyst.fetch_result(REQUESTER)


async def withdraw_consent_before_fetch(seed):
    """After a result is ready, its owner changes its policy, or revokes and perhaps reinstates."""
    async with start_workload(seed) as workload:
        officer = workload.officers[OWNERS[0]]
        draft = workload.create_draft(row_count=10, valid_for="30s")
        analyst = await workload.run_analysis(draft, fetch_count=0)
        # The escrow keeps the result, as it does while the request to delete it is delayed.
        delay_requests(workload, DeleteDerivedData)
        match seed % 6:
            case 0:
                await officer.revoke(SCOPE)
            case 1:
                await officer.reinstate(SCOPE, await officer.revoke(SCOPE))
                await officer.apply_policy(INITIAL_POLICY)
            case 2:
                await officer.apply_policy(replace(INITIAL_POLICY, purposes=()))
            case 3:
                await officer.apply_policy(replace(INITIAL_POLICY, max_result_rows=5))
            case 4:
                await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=()))
            case 5:
                await asyncio.sleep(31)
        assert not await analyst.fetch_result(REQUESTER)


async def restore_policy_after_refusal(seed):
    """A policy refuses a fetch, and its predecessor is then applied again."""
    async with start_workload(seed, OWNERS[:1]) as workload:
        officer = workload.officers[OWNERS[0]]
        draft = workload.create_draft(row_count=10, escrows=(ESCROW, OWNERS[1]))
        analyst = await workload.run_analysis(draft, fetch_count=0)
        change = [{"purposes": ()}, {"max_result_rows": 5}, {"trusted_escrows": OWNERS}][seed % 3]
        await officer.apply_policy(replace(INITIAL_POLICY, **change))
        assert not await analyst.fetch_result(REQUESTER)
        await officer.apply_policy(INITIAL_POLICY)
        await workload.run_analysis(workload.create_draft())  # The approving node reads the policy.
        await analyst.fetch_result(REQUESTER)


async def revoke_again_after_reinstatement(seed):
    """The second revocation must also close the permits that the first is still waiting for."""
    async with start_workload(seed) as workload:
        world, officer = workload.world, workload.officers[OWNERS[0]]
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)

        async def revoke_twice():
            workload.start(officer.revoke(SCOPE))
            await asyncio.sleep(0.02)
            await officer.reinstate(SCOPE, 0)
            await officer.revoke(SCOPE)

        def pause_gateway(machines):
            pause_machine(workload, machines[0], 3.0)
            workload.start(revoke_twice())

        workload.add_trigger("write", 1, pause_gateway)
        await analyst.fetch_result(REQUESTER)
        assert world.counts["revocations"] > 0


async def review_and_repeat(seed):
    """Officers review a contract, whose runs then exceed its limit."""
    async with start_workload(seed) as workload:
        draft = workload.create_draft(row_count=workload.random.choice([3, 10]), purpose="research")
        analyst = await workload.run_analysis(draft)
        await workload.repeat_run(analyst.status.contract_id)


async def duplicate_drivers_and_break_streams(seed):
    async with start_workload(seed, [REQUESTER, ESCROW]) as workload:
        faults = workload.world.network.faults
        faults.false_suspicion_probability, faults.loss_probability = 1.0, 0.02
        workload.world.slow_work_probability = 0.3
        workload.add_trigger("Approval", 3, workload.load_table)
        workload.add_trigger("compute", 1, workload.cancel_run if seed % 2 else workload.disturb)
        await workload.run_analysis(workload.create_draft(TABLES), fetch_count=3)
        faults.loss_probability = 0.0


async def reuse_with_one_difference(seed):
    """A second contract differs from the saved step's origin in exactly one respect."""
    async with start_workload(seed) as workload:
        origin, later = {"reuse": _REUSE}, {}
        case = seed % 8
        match case:
            case 0:
                later["purpose"] = "audit"
            case 1:
                later["recipients"] = (REQUESTER, OWNERS[1])
            case 2:
                later["owners"], later["approvers"] = OWNERS[:1], OWNERS[1:]
            case 3:
                origin["approvers"] = (ESCROW,)
            case 4:
                origin["conditions"], later["row_count"] = Conditions(max_result_rows=5), 10
            case 5:
                origin["reuse"] = ReuseDraft(("joined",), "1s")
        await workload.run_analysis(workload.create_draft(**origin), fetch_count=0)
        await asyncio.sleep(2)
        if case == 6:
            workload.world.storages[OWNERS[0]].snapshot_numbers[TABLES[0]] += 1
        await workload.run_analysis(workload.create_draft(**later))
        is_reused = workload.world.counts["computations with reuse"] > 0
        assert is_reused == (case == 7)


async def revoke_origin(seed):
    """The origin, or the origin of the origin, is revoked before, during or after a later run."""
    async with start_workload(seed) as workload:
        delay_requests(workload, DeleteDerivedData)
        origin = await workload.run_analysis(workload.create_draft(reuse=_REUSE), fetch_count=0)
        if seed % 2:
            await workload.run_analysis(workload.create_draft(TABLES, reuse=_REUSE), fetch_count=0)
        scope = Scope("contract", origin.status.contract_id)
        timing = seed // 2 % 3
        if timing == 0:
            await workload.officers[OWNERS[0]].revoke(scope)
        elif timing == 1:
            revoke_at(workload, ["Permit", "compute", "read", "write"], scope)
        analyst = await workload.run_analysis(workload.create_draft(TABLES))
        if timing == 2:
            await workload.officers[OWNERS[0]].revoke(scope)
            assert not await analyst.fetch_result(REQUESTER)


async def attack_as_requester(seed):
    async with start_workload(seed, [ESCROW] if seed % 2 else []) as workload:
        random = workload.random
        DishonestRequester(workload, attack_count=24, attack_probability=0.7)
        delay_requests(workload, StopRelease, DeleteDerivedData, seconds=5.0)
        if seed % 4:
            _lose_result_records(workload.world)
        terms = {
            "escrows": random.choice([(ESCROW,), (ESCROW, REQUESTER)]),
            "recipients": random.choice([(), (), (OWNERS[1],)]),
        }
        scope = SCOPE
        if random.random() < 0.5:
            origin = await workload.run_analysis(workload.create_draft(reuse=_REUSE, **terms), 0)
            scope = Scope("contract", origin.status.contract_id)
        await workload.run_analysis(workload.create_draft(**terms), fetch_count=2)
        await workload.officers[OWNERS[0]].revoke(scope)


async def fetch_result_that_expired_on_another_clock(seed):
    """An escrow with fast clocks removes the result. The refusal must not say `revoked`."""
    async with start_workload(seed, [ESCROW]) as workload:
        analyst = await workload.run_analysis(workload.create_draft(valid_for="1h"), fetch_count=0)
        for machine in workload.world.list_machines(ESCROW):
            machine.jump_clock(3600)
        await asyncio.sleep(130)
        assert not await analyst.fetch_result(REQUESTER)


async def review_hosted_contract(seed):
    """A decision by an escrow that is no approver once blocked results that reused the contract."""
    async with start_workload(seed) as workload:
        analyst = await workload.run_analysis(workload.create_draft(reuse=_REUSE), fetch_count=0)
        officer = workload.officers[ESCROW]
        with pytest.raises(PermissionDeniedError, match="only hosts"):
            await (officer.approve if seed % 2 else officer.reject)(analyst.status.contract_id)


async def force_recovery_without_revocation(seed):
    """The nodes that return have lost a revocation, so ending their wait must void approvals."""
    async with start_workload(seed, OWNERS[:1]) as workload:
        world = workload.world
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
        delay_requests(workload, DeleteDerivedData)
        await asyncio.sleep(10)
        withhold_revocation_lists(world)
        missing, *others = world.list_machines(OWNERS[0])
        images = [machine.disk.image for machine in others]
        await workload.officers[OWNERS[0]].revoke(SCOPE)
        missing.crash()
        for machine, image in zip(others, images, strict=True):
            machine.restore(image)
            machine.jump_clock(-7200)  # By these clocks, the contract is newer than the hold.
        for machine in others:
            machine.boot()
        await asyncio.sleep(1)
        await others[0].process.create_task(others[0].ledger.end_recovery_wait("admin", "test"))
        await end_hold(world, OWNERS[0])
        assert not await analyst.fetch_result(REQUESTER)
        await world.boot_all()
        await asyncio.sleep(20)
        assert not await analyst.fetch_result(REQUESTER)
        await workload.officers[OWNERS[0]].revoke(SCOPE)  # The missing node contributes no record.


async def approve_contract_that_one_replica_holds(seed):
    """The node at which an officer approves has the only copy of the contract, and loses it."""
    async with start_workload(seed, OWNERS[:1]) as workload:
        world, officer = workload.world, workload.officers[OWNERS[0]]
        await officer.apply_policy(replace(INITIAL_POLICY, purposes=()))
        world.network.get_extra_delay = lambda _, __, request, is_reply: (
            30.0
            * (
                isinstance(request, LedgerBatch)
                and "Record(key='review/" in repr(request.operations)
            )
        )
        analyst = Analyst(world, REQUESTER)
        await analyst.submit(workload.create_draft())
        await asyncio.sleep(1)
        contract_id, machines = analyst.status.contract_id, world.list_machines(OWNERS[0])
        [machine] = [item for item in machines if item.ledger.get_local(f"contract/{contract_id}")]
        world.network.get_extra_delay = None
        review = world.checker.consents[OWNERS[0]].reviews[contract_id]
        review.is_approval_requested = True
        await machine.process.create_task(machine.services.reviews.approve(OFFICER, contract_id))
        review.is_approved = True
        machine.restore()
        await world.boot_all()
        await officer.verify_durability()


ALL_SCENARIOS = (
    approve_contract_that_one_replica_holds,
    force_recovery_without_revocation,
    review_hosted_contract,
    revoke_during_execution,
    revoke_through_holder,
    revoke_without_holder,
    revoke_with_buffered_chunk,
    revoke_during_delivery,
    withdraw_consent_before_fetch,
    restore_policy_after_refusal,
    revoke_again_after_reinstatement,
    review_and_repeat,
    duplicate_drivers_and_break_streams,
    reuse_with_one_difference,
    revoke_origin,
    attack_as_requester,
    fetch_result_that_expired_on_another_clock,
)
