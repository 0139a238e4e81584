"""A late copy of an officer's request neither overrides a refusal nor undoes a later change."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

from consentry.consent.audit.records import create_audit_record
from consentry.consent.contracts import Contracts
from consentry.consent.rollback.older_attempts import StopOlderAttempts
from consentry.consent.scopes import REVOCATION_GROUP
from consentry.ledger.requests import RecordedOutcome
from consentry.model.errors import ConflictError, NotFoundError, UnavailableError
from consentry.model.identity import User
from consentry.wire.holds import EndHoldRequest
from consentry.wire.records import AUDIT_TOPIC
from consentry.wire.runs import RefusedSubmission
from tests.support.simulator.alliance.clients import create_outcome
from tests.support.simulator.alliance.consents import create_policy
from tests.support.simulator.alliance.restores import end_hold, get_hold, roll_back, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER
from tests.support.simulator.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]
SECOND_OFFICER = User("officer_2", frozenset({"officer"}))
STRICT_POLICY = replace(INITIAL_POLICY, purposes=())


async def get_error(task):
    await asyncio.wait([task])
    return task.exception()


async def delay_accepted_reinstatement():
    async with start_workload(0, [OWNER]) as workload:
        first, second, _ = workload.world.list_machines(OWNER)
        generation = await workload.officers[OWNER].revoke(SCOPE)
        outcome = RecordedOutcome(first.environment, first.ledger, "id", lambda: asyncio.sleep(10))
        reinstatement = first.process.create_task(
            first.services.revocations.reinstate(OFFICER, SCOPE, generation, outcome)
        )
        await asyncio.sleep(1)
        await workload.officers[OWNER].revoke(SCOPE)
        await reinstatement
        for operation in (
            lambda: second.services.revocations.get_status(OFFICER, SCOPE),
            lambda: second.services.revocations.reinstate(OFFICER, SCOPE, generation),
        ):
            assert (await second.process.create_task(operation())).state == "acknowledged"


async def delay_copy_of_redundant_reinstatement():
    async with start_workload(0, [OWNER]) as workload:
        officer = workload.officers[OWNER]
        await officer.reinstate(SCOPE, await officer.revoke(SCOPE))
        for machine in workload.world.list_machines(OWNER)[:2]:
            revocations = machine.services.revocations
            await machine.process.create_task(
                revocations.reinstate(OFFICER, SCOPE, 1, create_outcome(machine, "id"))
            )
            if machine.node.index == 0:
                await officer.revoke(SCOPE)
        status = await machine.process.create_task(revocations.get_status(OFFICER, SCOPE))
        assert status.state == "acknowledged"


async def delay_copy_of_refused_hold_end():
    async with start_workload(0, [OWNER]) as workload:
        world = workload.world
        snapshot = take_snapshot(world, OWNER)
        first, second, _ = snapshot
        await first.process.create_task(first.services.witnesses.publish())
        roll_back(snapshot)
        delay_requests(workload, StopOlderAttempts)
        status = await get_hold(world, OWNER)
        await asyncio.sleep(1)
        request = EndHoldRequest(status.hold_id, status.policy_version)

        def send_copy(machine):
            return machine.process.create_task(
                machine.services.hold.end_hold(OFFICER, request, create_outcome(machine, "id"))
            )

        late_copy = send_copy(first)
        await asyncio.sleep(0.3)  # It waits for the peers.
        first.pause()
        await workload.officers[OWNER].apply_policy(STRICT_POLICY)
        assert isinstance(await get_error(send_copy(second)), ConflictError)
        first.resume()
        assert isinstance(await get_error(late_copy), ConflictError)
        await asyncio.sleep(10)
        assert (await get_hold(world, OWNER)).is_held
        delay_requests(workload)
        await end_hold(world, OWNER)


async def delay_accepted_hold_end():
    async with start_workload(0, [OWNER]) as workload:
        world = workload.world
        snapshot = take_snapshot(world, OWNER)
        first, *_ = snapshot
        await first.process.create_task(first.services.witnesses.publish())
        roll_back(snapshot)
        status = await get_hold(world, OWNER)
        await asyncio.sleep(1)
        request = EndHoldRequest(status.hold_id, status.policy_version)
        outcome = RecordedOutcome(first.environment, first.ledger, "id", lambda: asyncio.sleep(20))
        end = first.process.create_task(first.services.hold.end_hold(OFFICER, request, outcome))
        await asyncio.sleep(5)
        await workload.officers[OWNER].apply_policy(STRICT_POLICY)
        assert isinstance(await get_error(end), ConflictError)
        await end_hold(world, OWNER)


MUTATIONS = {
    delay_accepted_hold_end: Edit(
        "consent.rollback.hold_confirmations:HoldConfirmations._settle_end",
        "await self._decide_end(epoch, policy_version, None)",
        "pass",
    ),
    delay_accepted_reinstatement: Edit(
        "consent.invalidation.revocations:Revocations._start_request",
        "target = ScopeGeneration(scope, target.generation + 1)",
        "return last_record",
    ),
    delay_copy_of_redundant_reinstatement: Edit(
        "ledger.requests:RecordedOutcome.decide_checks",
        "self._identity",
        "self._environment.create_id()",
    ),
    delay_copy_of_refused_hold_end: Edit(
        "consent.rollback.hold_confirmations:HoldConfirmations.end_hold",
        "await outcome.decide_checks(check_request, HoldStatus)",
        "await self._check_status(request); await self._older_attempts.announce_hold()",
    ),
}


@pytest.mark.parametrize("scenario", MUTATIONS)
def test_late_copy_has_no_effect(scenario):
    run_simulation(scenario())


@pytest.mark.parametrize("scenario", MUTATIONS)
def test_removed_rule_is_detected(scenario):
    edits = [MUTATIONS[scenario]]
    if scenario is delay_copy_of_refused_hold_end:  # Either rule alone keeps that hold.
        edits.append(MUTATIONS[delay_accepted_hold_end])
    with apply_mutation(edits), pytest.raises(AssertionError):
        run_simulation(scenario())


def test_each_of_several_revocations_of_a_scope_is_audited():
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            machines = workload.world.list_machines(OWNER)

            def revoke_scope(machine, user, reason):
                return machine.process.create_task(
                    machine.services.revocations.revoke(user, SCOPE, reason)
                )

            await asyncio.gather(
                revoke_scope(machines[0], OFFICER, "first"),
                revoke_scope(machines[1], SECOND_OFFICER, "concurrent"),
            )
            await revoke_scope(machines[2], SECOND_OFFICER, "later")
            records = await machines[0].process.create_task(
                machines[0].ledger.list_records(AUDIT_TOPIC, key_prefix="scope/")
            )
            audited = [create_audit_record(record, None) for record in records]
            assert {(item.user, item.details["reason"]) for item in audited} == {
                ("officer", "first"),
                ("officer_2", "concurrent"),
                ("officer_2", "later"),
            }

    run_simulation(run_scenario())


def test_outdated_policy_request_succeeds_only_while_its_policy_is_in_force():
    async def run_scenario():
        async with start_workload(0) as workload:
            [machine], officer = workload.world.list_machines(OWNER), workload.officers[OWNER]

            def repeat_request():
                policy = create_policy(STRICT_POLICY)
                return machine.process.create_task(
                    machine.services.policies.apply_policy(SECOND_OFFICER, policy, 1)
                )

            await officer.apply_policy(STRICT_POLICY)
            assert (await repeat_request()).version == 2
            await officer.apply_policy(INITIAL_POLICY)
            assert isinstance(await get_error(repeat_request()), ConflictError)

    run_simulation(run_scenario())


def test_submission_that_loses_its_key_leaves_no_contract():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            first, _, last = workload.world.list_machines(REQUESTER)
            submissions = [
                machine.process.create_task(
                    machine.services.gateway.submit(ANALYST, workload.create_draft(), "key")
                )
                for machine in (first, last)
            ]
            await asyncio.wait(submissions)
            [status] = [task.result() for task in submissions if task.exception() is None]
            [refused_id] = workload.world.checker.contracts.keys() - {status.contract_id}
            listed = await last.process.create_task(last.services.listing.list_contracts(OFFICER))
            assert [info.contract_id for info in listed] == [status.contract_id]
            start = last.process.create_task(
                last.services.gateway.start_run(ANALYST, refused_id, "other")
            )
            assert isinstance(await get_error(start), NotFoundError)

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("sync_seconds", [0.6, 1.2])
def test_copies_of_a_revocation_are_acknowledged_despite_slow_syncs(sync_seconds, seed):
    async def run_scenario():
        async with start_workload(seed, [OWNER]) as workload:
            machines, copies = workload.world.list_machines(OWNER), []
            for machine in machines:
                machine.disk.get_sync_delay = lambda: sync_seconds
            for machine in machines:
                outcome = create_outcome(machine, "id")
                call = machine.services.revocations.revoke(
                    OFFICER, SCOPE, "", 25.0, outcome=outcome
                )
                copies.append(machine.process.create_task(call))
                await asyncio.sleep(2)
            errors = [await get_error(copy) for copy in copies]
            for machine in machines:
                machine.disk.get_sync_delay = lambda: 0.001
            assert None in errors

    run_simulation(run_scenario())


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a change has the time of its checks, not of its write",
)
def test_delayed_change_is_audited_at_the_time_of_its_write():
    async def run_scenario():
        async with start_workload(0) as workload:
            [machine] = workload.world.list_machines(OWNER)
            outcome = RecordedOutcome(
                machine.environment, machine.ledger, "id", lambda: asyncio.sleep(20)
            )
            started_at = machine.environment.get_time()
            call = machine.services.revocations.revoke(OFFICER, SCOPE, outcome=outcome)
            assert (await machine.process.create_task(call)).recorded_at > started_at + 19

    run_simulation(run_scenario())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the time precedes the pause")
def test_change_that_pauses_before_its_last_round_is_audited_at_the_time_of_its_write():
    async def run_scenario():
        async with start_workload(0) as workload:
            [machine] = workload.world.list_machines(OWNER)
            decide = machine.ledger.decide

            async def decide_after_pause(records, *arguments):
                if records[0].group == REVOCATION_GROUP:
                    await asyncio.sleep(20)
                return await decide(records, *arguments)

            started_at = machine.environment.get_time()
            with mock.patch.object(machine.ledger, "decide", decide_after_pause):
                call = machine.services.revocations.revoke(OFFICER, SCOPE)
                status = await machine.process.create_task(call)
            return status.recorded_at - started_at, status.acknowledged_at - started_at

    recording_seconds, acknowledgment_seconds = run_simulation(run_scenario())
    assert min(recording_seconds, acknowledgment_seconds) > 19


def test_losing_submission_leaves_no_contract_although_its_node_fails():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            first, second, last = workload.world.list_machines(REQUESTER)
            with mock.patch.object(Contracts, "discard_contract", side_effect=UnavailableError("")):
                for submission in [
                    machine.process.create_task(
                        machine.services.gateway.submit(ANALYST, workload.create_draft(), "key")
                    )
                    for machine in (first, last)
                ]:
                    await get_error(submission)
            assert (
                len(
                    await second.process.create_task(
                        second.services.listing.list_contracts(OFFICER)
                    )
                )
                == 1
            )

    run_simulation(run_scenario())


@pytest.mark.parametrize("has_node_failure", [False, True])
def test_submission_that_loses_to_a_refusal_leaves_no_contract(monkeypatch, has_node_failure):
    if has_node_failure:
        failure = mock.AsyncMock(side_effect=UnavailableError("the node has failed"))
        monkeypatch.setattr(Contracts, "discard_contract", failure)

    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            first, second, last = workload.world.list_machines(REQUESTER)
            draft = workload.create_draft()
            submissions = first.services.gateway._submissions
            decide_run = submissions._decide_run
            # The catalog of `first` differs, so it refuses its copy of the request.
            refusal = RefusedSubmission("id", NotFoundError("unknown table").to_info())
            submissions._decide_run = lambda submission, run_id, _, seconds: decide_run(
                submission, run_id, refusal, seconds
            )
            for copy in [
                machine.process.create_task(
                    machine.services.gateway.submit(ANALYST, draft, "key", request_id="id")
                )
                for machine in (first, last)
            ]:
                with pytest.raises((NotFoundError, UnavailableError)):
                    await copy
            return await second.process.create_task(second.services.listing.list_contracts(OFFICER))

    assert [info.state for info in run_simulation(run_scenario())] == []


def test_submission_that_loses_to_the_refusal_of_another_request_lists_its_contract_once():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            first, _, last = workload.world.list_machines(REQUESTER)
            submissions = last.services.gateway._submissions
            decide_run = submissions._decide_run

            async def decide_after_a_refusal(submission, run_id, proposal, seconds):
                submissions._decide_run = decide_run
                refusal = RefusedSubmission("other", NotFoundError("unknown table").to_info())
                await decide_run(submission, run_id, refusal, seconds)
                return await decide_run(submission, run_id, proposal, seconds)

            submissions._decide_run = decide_after_a_refusal
            call = last.services.gateway.submit(ANALYST, workload.create_draft(), "key", "id")
            status = await last.process.create_task(call)
            listed = await first.process.create_task(first.services.listing.list_contracts(OFFICER))
            assert [info.contract_id for info in listed] == [status.contract_id]

    run_simulation(run_scenario())
