"""A requester whose nodes also send requests that the protocol does not allow.

Its attempts are unknown to the production services on its nodes, which therefore answer "closed"
for them while it goes on using their permits.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from consentry.consent.messages import (
    EndDelivery,
    FinishedAttempt,
    InputRequest,
    PermitGrant,
    ReleaseRequest,
    RequestApproval,
    RequestPermit,
    ReturnPermits,
)
from consentry.consent.permits.open_permits import get_permit_key
from consentry.escrow.messages import ExecuteRun, ExecutionReply, OpenDelivery, ReadDelivery
from consentry.ir.plan_digest import compute_plan_digest
from consentry.ledger.interface import Record
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConsentryError
from consentry.transport.hedging import call_member
from consentry.wire.consent import DeliveryEnd, Permit
from consentry.wire.contract import Contract
from consentry.wire.records import PermitRecord, PermitSet
from tests.support.simulator.alliance.data import RESULT_CHUNK_COUNT
from tests.support.simulator.alliance.planner import create_plan
from tests.support.simulator.alliance.workload import REQUESTER


def _sign_permit(signer, attempt, contract):
    plan_id = compute_plan_digest(create_plan(contract.computation))
    permit = Permit(attempt.attempt_id, "", origin_ids=attempt.origin_ids, plan_id=plan_id)
    return signer.sign(permit)


def create_end_request(signer, attempt, permits):
    signature = signer.sign(DeliveryEnd(attempt.attempt_id)).signature
    return EndDelivery(attempt, tuple(permits), signature)


class DishonestRequester:
    """Varies the requests that it observes. It also sees the permits of other members' nodes."""

    def __init__(self, workload, attack_count, attack_probability):
        self._workload = workload
        self._world = workload.world
        self._random = workload.random
        self._remaining_count = attack_count
        self._attack_probability = attack_probability
        self._grants = {}  # Attempt id -> issuer -> signed permit
        self._world.checker.dishonest_member = REQUESTER
        self._world.network.response_observers.append(self._observe_response)
        self._snapshots = {}  # Of the latest execution attempts
        for machine in self._world.list_machines(REQUESTER):
            self._grant_every_permit(machine)

    def _grant_every_permit(self, machine):
        """Until its next boot, `machine` signs the permits that its services refuse."""
        handlers, signer = machine.transport.dispatcher._handlers, machine.signer
        handle_request = handlers[RequestPermit]

        async def grant_permit(peer, request):
            try:
                return await handle_request(peer, request)
            except ConsentryError:
                contract = self._world.checker.contracts[request.attempt.contract_id]
                if request.attempt.kind == "execution" and REQUESTER in contract.owners:
                    raise  # Its own nodes would not release under that permit, and stall the run.
            attempt = request.attempt
            if attempt.escrow == REQUESTER:  # Its own sender reads the permit's scopes.
                key, value = get_permit_key(attempt.attempt_id, ""), PermitRecord(attempt, ())
                await machine.ledger.append([Record(key, encode(value), machine.get_time())])
            return PermitGrant(_sign_permit(signer, attempt, contract))

        handlers[RequestPermit] = grant_permit

    def _observe_response(self, caller, callee, request, response):
        if isinstance(request, RequestPermit) and not isinstance(response, Exception):
            self._grants.setdefault(request.attempt.attempt_id, {})[callee.member] = response.permit
            pinned = decode(response.permit.payload, Permit).snapshots
            self._snapshots |= {callee.member: pinned} if pinned else request.attempt.snapshots
            attack = self.pull_fragment if request.attempt.kind == "execution" else self.read_result
        elif isinstance(request, ExecuteRun) and isinstance(response, ExecutionReply):
            attack = self.request_execution
        else:
            return
        if self._remaining_count and self._random.random() < self._attack_probability:
            self._remaining_count -= 1
            self._start_attack(attack, request, callee)

    def _start_attack(self, attack, *arguments):
        machines = [item for item in self._world.list_machines(REQUESTER) if item.is_serving]
        if machines and not self._workload.is_stopped:
            machine = self._random.choice(machines)

            async def run():
                with contextlib.suppress(ConsentryError):
                    await attack(machine, *arguments)

            self._world.counts["dishonest actions"] += 1
            self._world.loop.trace(machine.node, "attacks:", attack.__name__)
            task = machine.process.create_task(run())
            self._workload.start(asyncio.wait([task], timeout=10))

    async def _collect_permits(self, machine, attempt, excluded=None):
        """Return the permits that it can get, with its own signed without any check."""
        contract = self._world.checker.contracts[attempt.contract_id]
        permits = [_sign_permit(machine.signer, attempt, contract)]
        for approver in contract.approvers:
            if approver not in (REQUESTER, excluded):
                with contextlib.suppress(ConsentryError):
                    grant = await call_member(machine.transport, approver, RequestPermit(attempt))
                    permits.append(grant.permit)
        return PermitSet(attempt, tuple(permits))

    async def _forge_permit_set(self, machine, observed, attempt):
        """Return a set for `attempt` in which one issuer's permit is absent, foreign or forged."""
        approvers = self._world.checker.contracts[attempt.contract_id].approvers
        victim = self._random.choice(approvers[1:] or approvers)
        permits = (await self._collect_permits(machine, attempt, victim)).permits
        own = permits[0]
        foreign = self._grants[observed.attempt_id].get(victim, own)
        substitute = self._random.choice([own, foreign, replace(own, member=victim)])
        return PermitSet(attempt, (*permits, substitute))

    def _copy_attempt(self, machine, observed, **changes):
        environment = machine.environment
        return replace(observed, holder=machine.node, nonce=environment.create_id(), **changes)

    async def pull_fragment(self, machine, request, callee):
        """Ask an owner for a fragment with replayed, incomplete or unauthorized permits."""
        observed, random = request.attempt, self._random
        contract = self._world.checker.contracts[observed.contract_id]
        await asyncio.sleep(0.02)
        attempt = self._copy_attempt(
            machine, observed, escrow=random.choice([REQUESTER, observed.escrow])
        )
        if random.random() < 0.3 and observed.holder != machine.node:
            permit_set = PermitSet(observed, tuple(self._grants[observed.attempt_id].values()))
        elif REQUESTER in contract.escrows:  # An escrow is trusted to close the permits it holds.
            permit_set = await self._forge_permit_set(machine, observed, attempt)
        else:
            permit_set = await self._collect_permits(machine, attempt)
        await self._pull(machine, permit_set)

    async def _pull(self, machine, permit_set):
        contract = self._world.checker.contracts[permit_set.attempt.contract_id]
        node = self._random.choice(machine.transport.rank_nodes(contract.owners[-1]))
        request = ReleaseRequest(encode(permit_set), (InputRequest("_fragment_0"),))
        await machine.engine.create_workspace().pull(node, encode(request))

    async def read_result(self, machine, request, callee):
        """Hold delivery permits, claim to have closed them, and read the result slowly."""
        observed, random, transport = request.attempt, self._random, machine.transport
        changes = random.choice(
            [
                {},
                {},
                {"origin_ids": ()},
                {"result_id": random.choice(list(self._world.derived))},
                {"result_id": list(self._world.derived)[-1]},
                {"recipient": f"{REQUESTER}/other"},
                {"snapshots": dict(self._snapshots)},
            ]
        )
        attempt = self._copy_attempt(machine, observed, **changes)
        draw = random.random()
        if draw < 0.2:
            permit_set = await self._forge_permit_set(machine, observed, attempt)
        elif draw < 0.3:
            await asyncio.sleep(0.02)
            permit_set = PermitSet(observed, tuple(self._grants[observed.attempt_id].values()))
        else:
            permit_set = await self._collect_permits(machine, attempt)
        if attempt.snapshots:
            await self._pull(machine, permit_set)
        if random.random() < 0.3:
            await self._return_permits(machine, permit_set)
        await asyncio.sleep(random.choice([0, 0, 0.5, 2]))
        node = random.choice(transport.rank_nodes(attempt.escrow))
        chunk = await transport.call(node, OpenDelivery(permit_set, 0))
        for index in range(1, RESULT_CHUNK_COUNT):
            await asyncio.sleep(random.random() * 2)
            await transport.call(node, ReadDelivery(chunk.stream_key, index))

    async def _return_permits(self, machine, permit_set):
        """Return permits directly to their issuers, or through the escrow."""
        attempt, transport = permit_set.attempt, machine.transport
        permits = [
            (transport.rank_nodes(signed.member)[0], decode(signed.payload, Permit).variant)
            for signed in permit_set.permits
        ]
        if self._random.random() < 0.5:
            await call_member(
                transport, attempt.escrow, create_end_request(machine.signer, attempt, permits)
            )
            return
        for issuer, variant in permits:
            end = machine.signer.sign(DeliveryEnd(attempt.attempt_id))
            finished = FinishedAttempt(attempt.attempt_id, variant, end)
            with contextlib.suppress(ConsentryError):
                await call_member(transport, issuer.member, ReturnPermits((finished,)))

    async def request_execution(self, machine, request, callee):
        """Repeat a finished run, or run one that the approvers did not approve in that form."""
        random, run_id = self._random, f"{REQUESTER}.{machine.environment.create_id()[:24]}"
        contract = decode(request.contract.payload, Contract)
        snapshots = {
            owner: {table: f"{table}.0" for table in tables}
            for owner, tables in self._snapshots.items()
        }
        fragments = tuple(replace(item, source_columns=()) for item in contract.flows.fragments)
        altered = random.choice(
            [
                replace(contract, flows=replace(contract.flows, fragments=fragments)),
                replace(contract, approvers=contract.approvers[:-1]),
            ]
        )
        changes = random.choice(
            [
                {},
                {"snapshots": snapshots, "delegation": None},
                {"run_id": run_id},
                {"run_id": run_id, "slot": 1},
                {"contract": altered},
            ]
        )
        if random.random() < 0.7:
            changes["delegation"] = None
        if "contract" in changes:
            changes["contract"] = machine.signer.sign(altered)
        varied = replace(request, **changes)
        for approver in contract.approvers:
            with contextlib.suppress(ConsentryError):
                proposal = RequestApproval(varied.contract, varied.run_id, varied.slot)
                await call_member(machine.transport, approver, proposal)
        await machine.transport.call(callee, varied)
