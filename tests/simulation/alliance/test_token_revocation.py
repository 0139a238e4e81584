"""Wherever a node pauses, no write of a token takes effect after `revoke_token` has returned."""

import asyncio
import itertools

import pytest

from consentry.ledger.intents import INTENT_GROUP, Intents
from consentry.ledger.requests import ExpiredTokenError, RecordedOutcome
from consentry.model.errors import AuthenticationError, UnavailableError
from consentry.node.authentication import TokenStore
from consentry.runs.recipient_index import RUN_TOPIC
from consentry.wire.holds import EndHoldRequest
from consentry.wire.records import AUDIT_TOPIC
from tests.simulation.alliance.test_conditions import submit_draft
from tests.simulation.alliance.test_late_requests import STRICT_POLICY
from tests.support.simulator.alliance.consents import create_policy
from tests.support.simulator.alliance.restores import end_hold, get_hold, roll_back, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER
from tests.support.simulator.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


class PausingOutcome(RecordedOutcome):
    """Pauses its node after the token check or authorization with the index `pause_index`."""

    def __init__(self, machine, tokens, issued, pause_index):
        async def authenticate():
            await tokens.authenticate(issued.token)
            await self._count_step()

        token_id = issued.info.token_id
        super().__init__(machine.environment, machine.ledger, "id", authenticate, token_id)
        self._machine, self._remaining_count = machine, pause_index
        self.tokens, self.has_paused = tokens, False

    async def authorize_write(self, write):
        await super().authorize_write(write)
        await self._count_step()

    async def _count_step(self):
        self._remaining_count -= 1
        if self._remaining_count == -1:
            self.has_paused = True
            self._machine.pause()
            await asyncio.sleep(0.001)


# Each of these returns the request, and a function that reads its effect at another node.


def create_audit_reader(*prefixes):
    async def list_keys(machine):
        records = await machine.ledger.list_records(AUDIT_TOPIC)
        return {record.key for record in records if record.key.startswith(prefixes)}

    return list_keys


async def prepare_token(workload):
    return (
        lambda _, outcome: outcome.tokens.create_token("new", ["admin"], "old", 60, None, outcome),
        create_audit_reader("event/token_created"),
    )


async def prepare_policy(workload):
    policy = create_policy(INITIAL_POLICY)
    return (
        lambda services, outcome: services.policies.apply_policy(OFFICER, policy, outcome=outcome),
        create_audit_reader("policy/"),
    )


async def prepare_reinstatement(workload):
    await workload.officers[OWNER].revoke(SCOPE)
    return (
        lambda services, outcome: services.revocations.reinstate(OFFICER, SCOPE, None, outcome),
        create_audit_reader("scope/"),
    )


async def submit_pending_run(workload):
    for owner in OWNERS:
        await workload.officers[owner].apply_policy(STRICT_POLICY)
    status = await submit_draft(workload)
    await asyncio.sleep(5)
    return status


async def prepare_approval(workload):
    contract_id = (await submit_pending_run(workload)).contract_id
    return (
        lambda services, outcome: services.reviews.approve(OFFICER, contract_id, None, outcome),
        create_audit_reader("endorsement/", "decision/"),
    )


async def prepare_cancellation(workload):
    run_id = (await submit_pending_run(workload)).run_id

    async def get_state(machine):
        coordinator = machine.services.gateway._coordinator
        return (await coordinator.get_report(run_id, ANALYST.name, 0.0)).status.state == "refused"

    return lambda services, outcome: services.gateway.cancel(ANALYST, run_id, outcome), get_state


async def prepare_submission(workload):
    draft = workload.create_draft()

    async def count_records(machine):
        contracts = await machine.services.listing.list_contracts(OFFICER)
        return len(await machine.ledger.list_records(RUN_TOPIC)), len(contracts)

    return (
        lambda services, outcome: services.gateway.submit(ANALYST, draft, "key", "id", outcome),
        count_records,
    )


async def prepare_hold_end(workload):
    snapshot = take_snapshot(workload.world, OWNER)
    first, *_ = snapshot
    await first.process.create_task(first.services.witnesses.publish())
    roll_back(snapshot)
    status = await get_hold(workload.world, OWNER)
    await asyncio.sleep(1)
    request = EndHoldRequest(status.hold_id, status.policy_version)
    return (
        lambda services, outcome: services.hold.end_hold(OFFICER, request, outcome),
        create_audit_reader("event/hold"),
    )


MEMBERS = {
    prepare_token: OWNER,
    prepare_policy: OWNER,
    prepare_reinstatement: OWNER,
    prepare_approval: OWNER,
    prepare_hold_end: OWNER,
    prepare_cancellation: REQUESTER,
    prepare_submission: REQUESTER,
}


async def pause_request(prepare_request, directory, pause_index, is_revoked=True):
    """Return whether the request has reached the step with `pause_index`."""
    member = MEMBERS[prepare_request]
    async with start_workload(0, [member]) as workload:
        send_request, read_effect = await prepare_request(workload)
        paused, other, _ = workload.world.list_machines(member)
        tokens, other_tokens = (
            TokenStore(item.environment, item.ledger, directory) for item in (paused, other)
        )
        run_task = other.process.create_task
        issued = await run_task(other_tokens.create_token("old", ["admin"], "admin", 3600))
        initial = await run_task(read_effect(other))
        outcome = PausingOutcome(paused, tokens, issued, pause_index)
        request = paused.process.create_task(send_request(paused.services, outcome))
        await asyncio.sleep(2)
        if is_revoked:
            await run_task(other_tokens.revoke_token(issued.info.token_id, "admin"))
        else:
            run_task(Intents(other.environment, other.ledger).settle_abandoned_intents())
            await asyncio.sleep(60)
            assert not await run_task(other.ledger.list_open(INTENT_GROUP)), "an intent is open"
        expected = await run_task(read_effect(other))
        if outcome.has_paused:
            paused.resume()
        await asyncio.wait([request])
        await asyncio.sleep(60)
        final = await run_task(read_effect(other))
        if is_revoked:
            assert final == expected, "a write followed the revocation"
            error_type = AuthenticationError if final == initial else UnavailableError
            assert isinstance(request.exception(), error_type | None)
        assert request.exception() or final != initial
        if prepare_request is prepare_hold_end and (await get_hold(workload.world, member)).is_held:
            await end_hold(workload.world, member)
    return outcome.has_paused


def pause_at_each_step(prepare_request, directory, is_revoked=True):
    for pause_index in itertools.count():
        if not run_simulation(pause_request(prepare_request, directory, pause_index, is_revoked)):
            assert pause_index >= 2
            return


@pytest.mark.parametrize("prepare_request", MEMBERS)
def test_no_write_follows_the_revocation_of_its_token(prepare_request, tmp_path):
    pause_at_each_step(prepare_request, tmp_path)


@pytest.mark.parametrize("prepare_request", [prepare_policy, prepare_submission])
def test_other_nodes_settle_the_intent_of_a_silent_node(prepare_request, tmp_path):
    pause_at_each_step(prepare_request, tmp_path, is_revoked=False)


@pytest.mark.parametrize(
    ("prepare_request", "function_name", "old", "new"),
    [
        *((item, "settle_token_intents", "== token_id", "is None") for item in MEMBERS),
        (prepare_token, "open_intent", "await check_token() if not", "if not"),
        (prepare_policy, "open_intent", "not await self._decide_commit(key, True)", "False"),
    ],
)
def test_removed_rule_is_detected(prepare_request, function_name, old, new, tmp_path):
    edit = Edit(f"ledger.intents:Intents.{function_name}", old, new)
    with apply_mutation([edit]), pytest.raises(AssertionError, match="followed the revocation"):
        pause_at_each_step(prepare_request, tmp_path)


@pytest.fixture
def delayed_intents(monkeypatch):
    """Otherwise the intent is stored before `decide_checks` ends, whose token check suffices."""
    store_intent = Intents.store_intent

    async def store_after_delay(self, token_id, write):
        await asyncio.sleep(1)
        return await store_intent(self, token_id, write)

    monkeypatch.setattr(Intents, "store_intent", store_after_delay)


def test_no_write_with_a_slow_intent_follows_the_revocation(delayed_intents, tmp_path):
    pause_at_each_step(prepare_policy, tmp_path)


def test_removed_token_check_after_a_slow_intent_is_detected(delayed_intents, tmp_path):
    edit = Edit("ledger.intents:Intents.open_intent", "await check_token() if not", "if not")
    with apply_mutation([edit]), pytest.raises(AssertionError, match="followed the revocation"):
        pause_at_each_step(prepare_policy, tmp_path)


@pytest.mark.parametrize("prepare_request", [prepare_approval, prepare_hold_end])
@pytest.mark.parametrize("valid_check_count", range(4))
def test_request_whose_token_expires_has_all_effects_or_none(prepare_request, valid_check_count):
    check_indexes = itertools.count()

    async def authenticate():
        if next(check_indexes) >= valid_check_count:
            raise ExpiredTokenError("the token has expired")

    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            send_request, read_effect = await prepare_request(workload)
            machine = workload.world.list_machines(OWNER)[0]
            initial = await machine.process.create_task(read_effect(machine))
            outcome = RecordedOutcome(machine.environment, machine.ledger, "id", authenticate, "id")
            request = machine.process.create_task(send_request(machine.services, outcome))
            await asyncio.wait([request])
            added_keys = await machine.process.create_task(read_effect(machine)) - initial
            assert len(added_keys) == (0 if request.exception() else 2)
            if prepare_request is prepare_hold_end and request.exception():
                await end_hold(workload.world, OWNER)

    run_simulation(run_scenario())
