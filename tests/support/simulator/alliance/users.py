"""The actions of analysts and officers. Each checks the answers that its user receives."""

import asyncio
import contextlib
import copy
import itertools

from consentry.model.errors import (
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
)
from consentry.model.identity import User
from consentry.wire.contract import Conditions
from tests.support.simulator.alliance.clients import (
    ClientConnection,
    ProxiedConnection,
    call_any_node,
    create_outcome,
)
from tests.support.simulator.alliance.consents import NEVER, RULE_NAME, create_policy

ANALYST = User("analyst", frozenset({"analyst"}))
OFFICER = User("officer", frozenset({"officer"}))


class Officer:
    def __init__(self, world, member):
        self._world = world
        self._member = member
        self._consents = world.checker.consents[member]
        self._policy_lock = asyncio.Lock()
        self._request_ids = itertools.count()

    def _call(self, operation, timeout_seconds=2.0):
        return call_any_node(
            self._world, self._member, lambda machine: operation(machine.services), timeout_seconds
        )

    def _send_change(self, operation, timeout_seconds=2.0):
        """Call `operation(services, outcome)` as the copies of one request."""
        request_id = next(self._request_ids)
        return call_any_node(
            self._world,
            self._member,
            lambda machine: operation(machine.services, create_outcome(machine, request_id)),
            timeout_seconds,
        )

    async def apply_policy(self, terms):
        async with self._policy_lock:
            policies, policy = self._consents.policies, create_policy(terms)
            version = len(policies)
            policies.append([terms, NEVER])
            self._consents.policy_start_steps.append(self._world.loop.step_count)
            self._world.loop.trace(self._member, "applies", terms)
            await self._send_change(
                lambda node, outcome: node.policies.apply_policy(
                    OFFICER, policy, version, None, outcome
                )
            )
            policies[version][1] = self._world.loop.step_count

    async def get_state(self, contract_id):
        """Return None until the contract has been proposed to this member."""
        info = await self._get_contract(contract_id)
        return info and info.state

    async def _get_contract(self, contract_id):
        with contextlib.suppress(NotFoundError):
            return await self._call(lambda node: node.listing.get_contract(OFFICER, contract_id))

    def _is_refused_by_policy(self, info):
        """Return whether the officer's policies removed the approving rule or every escrow."""
        contract = self._world.checker.contracts[info.contract_id]
        policies = [terms for terms, _ in self._consents.policies]
        if info.decided_by == (f"rule:{RULE_NAME}",) and (
            contract.purpose not in policies[-1].purposes
        ):
            return True
        return self._member in contract.owners and all(
            any(escrow not in terms.trusted_escrows for terms in policies)
            for escrow in contract.escrows
        )

    async def approve(self, contract_id, max_result_rows=None):
        review, conditions = self._consents.reviews[contract_id], Conditions(max_result_rows)
        review.is_approval_requested = True
        with contextlib.suppress(ConflictError, NotFoundError, RefusedError):
            await self._send_change(
                lambda node, outcome: node.reviews.approve(
                    OFFICER, contract_id, conditions, outcome
                )
            )
            review.is_approved = True
            review.max_result_rows = max_result_rows or review.max_result_rows
            self._check_review(review)

    async def reject(self, contract_id):
        review = self._consents.reviews[contract_id]
        review.is_rejection_requested = True
        with contextlib.suppress(ConflictError, NotFoundError):
            await self._send_change(
                lambda node, outcome: node.reviews.reject(OFFICER, contract_id, "no", outcome)
            )
            review.is_rejected = True
            is_signed = contract_id in self._consents.approvals
            self._world.require(not is_signed, "P3", "a signed approval was later rejected")
            self._check_review(review)

    async def revoke(self, scope):
        """Return the generation whose revocation was acknowledged."""
        world = self._world
        world.loop.trace(self._member, "revokes", scope)
        world.counts["revocations"] += 1

        async def revoke_at_node(node, outcome):
            status = await node.revocations.revoke(
                OFFICER, scope, "", 3.0, is_in_advance=True, outcome=outcome
            )
            world.loop.trace(self._member, "acknowledges", scope, status.generation)
            generation = self._consents.generations[scope, status.generation]
            generation.acknowledged_step = min(generation.acknowledged_step, world.loop.step_count)
            return status.generation

        return await self._send_change(revoke_at_node, 4.0)

    async def reinstate(self, scope, number):
        self._world.loop.trace(self._member, "reinstates", scope, number)
        self._world.counts["reinstatements"] += 1
        generation = self._consents.generations[scope, number]
        if generation.approvals is None:
            generation.approvals = dict(self._consents.approvals)
            generation.reinstatement_step = self._world.loop.step_count
        await self._send_change(
            lambda node, outcome: node.revocations.reinstate(OFFICER, scope, number, outcome)
        )

    async def verify_durability(self):
        require = self._world.require
        for contract_id, review in list(self._consents.reviews.items()):
            if review.is_approved or review.is_rejected:
                info = await self._get_contract(contract_id)
                state = info and info.state
                expected = (
                    ["approved", "revoked", "expired"] if review.is_approved else ["rejected"]
                )
                if info and review.is_approved and self._is_refused_by_policy(info):
                    expected.append("suspended")
                require(state in expected, "P3", f"a decided contract is {state}")
        for (scope, number), generation in list(self._consents.generations.items()):
            if generation.acknowledged_step != NEVER:
                status = await self._call(lambda n, s=scope: n.revocations.get_status(OFFICER, s))
                is_kept = status.generation > number or status.state == "acknowledged"
                require(is_kept, "P3", f"the acknowledged revocation of {scope} is {status.state}")

    def _check_review(self, review):
        is_consistent = not (review.is_approved and review.is_rejected)
        self._world.require(is_consistent, "P3", "a contract was both approved and rejected")


class Analyst:
    """Follows one run."""

    def __init__(self, world, member):
        self._world = world
        self._member = member
        self._key = world.random.randbytes(8).hex()
        self._loaded = {name: dict(item.snapshot_numbers) for name, item in world.storages.items()}
        self._created_at = world.loop.now
        self._result_id = self._fetch_refusal = None
        self.is_cancel_requested = False
        self.status = None

    async def submit(self, draft):
        await self._call(lambda gateway: gateway.submit(ANALYST, draft, self._key))

    async def start_run(self, contract_id, **options):
        await self._call(
            lambda gateway: gateway.start_run(ANALYST, contract_id, self._key, **options)
        )

    def create_follower(self, status):
        """Return the analyst of a later run of this standing contract."""
        follower = copy.copy(self)
        follower.status, follower._result_id, follower._fetch_refusal = status, None, None
        return follower

    async def refresh_status(self, wait_seconds):
        run_id = self.status.run_id
        await self._call(
            lambda gateway: gateway.get_status(ANALYST, run_id, wait_seconds), wait_seconds
        )

    async def cancel(self):
        self.is_cancel_requested = True
        await self._call(lambda gateway: gateway.cancel(ANALYST, self.status.run_id))

    def _create_connection(self, member):
        world = self._world
        arguments = world, ANALYST, member, self.status.run_id
        if not world.has_proxies:
            return ClientConnection(*arguments)
        return ProxiedConnection(
            *arguments,
            sends_receipt=world.random.random() < 0.7,
            renewal_delay_seconds=world.random.choice([0.001, 2.0, 5.0]),
        )

    async def fetch_result(self, member):
        """Fetch at `member` until the whole result has arrived or is refused. Return which."""
        world, earlier_refusal = self._world, self._fetch_refusal
        while True:
            if machines := [item for item in world.list_machines(member) if item.is_serving]:
                connection = self._create_connection(member)
                try:
                    result_id = await connection.fetch_result(world.random.choice(machines))
                except RefusedError as error:
                    world.counts["refused fetches"] += 1
                    if error.reason is not RefusalReason.NOT_RECIPIENT:
                        self._check_refusal(error.reason, str(error))
                        # Expiry depends on clocks, which a schedule also sets back.
                        if error.reason is not RefusalReason.EXPIRED:
                            self._fetch_refusal = error
                    return False
                except PermissionDeniedError:
                    # It has already taken another result of the run, and the escrow delivers one.
                    if world.checker.dishonest_member == self._member:
                        return False
                    raise
                if result_id is not None:
                    is_allowed = not earlier_refusal or world.checker.dishonest_member
                    world.require(is_allowed, "P4", f"a fetch succeeded after: {earlier_refusal}")
                    self._check_result(result_id)
                    return True
            await asyncio.sleep(0.3)

    async def _call(self, operation, wait_seconds=0.0):
        was_finished = self.status is not None and self.status.is_finished
        status = await call_any_node(
            self._world,
            self._member,
            lambda machine: operation(machine.services.gateway),
            wait_seconds + 2.0,
        )
        previous, require = self.status or status, self._world.require
        require(
            previous.contract_id == status.contract_id, "P4", "a retry created a second contract"
        )
        require(status.is_finished or not was_finished, "P4", f"a finished run is {status.state}")
        if previous.is_finished and status.is_finished:
            outcomes = [(item.state, item.reason, item.escrow) for item in (previous, status)]
            require(outcomes[0] == outcomes[1], "P4", f"a run has the outcomes {outcomes}")
        if status.is_finished or not previous.is_finished:
            self.status = status
        if status.state == "refused":
            self._check_refusal(status.reason, status.message)

    def _check_result(self, result_id):
        world = self._world
        world.counts["delivered results"] += 1
        self._result_id = self._result_id or result_id
        world.require(self._result_id == result_id, "P4", "two fetches returned different results")
        derived = world.derived[result_id]
        world.require(
            derived.contract_id == self.status.executed_contract_id,
            "P4",
            "another contract's result",
        )
        staleness = world.checker.contracts[derived.contract_id].max_staleness_seconds or 0
        for item in derived.slices:
            loaded_id = f"{item.table}.{self._loaded[item.owner][item.table]}"
            is_fresh = all(
                load.is_filtered_append
                or (load.mode != "replace" and load.time > self._created_at - staleness)
                for load in world.storages[item.owner].list_loads(item.snapshot_id, loaded_id)
            )
            world.require(is_fresh, "P4", f"{item} is older than a load before the submission")

    def _check_refusal(self, reason, message):
        """Require a cause for the refusal: a fault alone must never refuse a run."""
        world, contract_id = self._world, self.status.contract_id
        contract = world.checker.contracts[contract_id]
        consents = [world.checker.consents[member] for member in contract.approvers]
        has_changed_policy = any(len(item.policies) > 1 for item in consents)
        latest_time = world.loop.now + max(
            item.clock_offset_max for item in world.machines.values()
        )
        causes = {
            RefusalReason.REVOKED: world.counts["revocations"] or has_changed_policy,
            RefusalReason.REJECTED: any(
                item.reviews[contract_id].is_rejection_requested for item in consents
            ),
            RefusalReason.EXPIRED: latest_time >= contract.expires_at,
            RefusalReason.INPUT_UNAVAILABLE: world.counts["purges"],
            RefusalReason.CANCELLED: self.is_cancel_requested,
            RefusalReason.POLICY_VIOLATION: has_changed_policy,
            RefusalReason.NO_TRUSTED_ESCROW: has_changed_policy,
            RefusalReason.RUN_LIMIT_REACHED: world.counts["repeated runs"],
            RefusalReason.POSTCONDITION_FAILED: contract.computation.queries[0][1].endswith(" 10"),
            RefusalReason.EXECUTION_FAILED: contract.function is not None,
        }
        is_caused = causes.get(reason) or world.checker.dishonest_member == self._member
        world.require(is_caused, "refusal", f"{reason} without a cause: {message}")
