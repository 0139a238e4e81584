"""Checks which outputs owners let an escrow keep and use, by their streams and officers' calls."""

from consentry.consent.messages import ReleaseRequest
from consentry.model.encoding import decode
from consentry.wire.consent import Scope
from tests.support.simulator.alliance.consents import RETAINED_PURPOSE, RETENTION_SECONDS


class RetentionChecker:
    def __init__(self, world):
        self._world = world
        self._fills = {}  # By nonce: the escrow, and the step and loop time of the first batch

    def observe_release(self, stream):
        """A batch of a stream with keys leaves its owner."""
        for keys in stream.keys:
            self._check_keys(stream, stream.scans[keys.scan_index], keys)

    def _check_keys(self, stream, scan, keys):
        world, attempt, owner = self._world, stream.attempt, stream.sender.node.member
        offers = decode(stream.request, ReleaseRequest).offers
        indexes = [output.offer_index for part in keys.parts for output in part.outputs]
        reused = [offers[index].context for index in indexes if index is not None]
        added = [keys.context] * indexes.count(None)
        contract, consents = (
            world.checker.contracts[attempt.contract_id],
            world.checker.consents[owner],
        )
        flow = f"outputs of {owner}.{scan.spec.table} for {attempt.run_id}"
        policies = consents.list_possible_policies(stream.start_step)
        is_allowed = contract.purpose == RETAINED_PURPOSE and any(
            attempt.escrow in terms.retaining_escrows for terms in policies
        )
        world.require(is_allowed, "retention", f"{flow} are outside the owner's policy")
        world.require(scan.join_keys is None, "retention", f"{flow} depend on join keys")
        is_allowed = contract.retain_inputs or not added
        world.require(is_allowed, "retention", f"{flow} are retained against the contract")
        for item in added:
            self._fills.setdefault(
                item.nonce, (attempt.escrow, world.loop.step_count, world.loop.now)
            )
        for item in (*reused, *added):
            self._check_term(stream, consents, scan.spec.table, item, flow)
        for item in reused:
            self._check_origin(stream, consents, item, flow)
        if not stream.has_released:
            world.counts["retained outputs"] += len(added)
            world.counts["reused outputs"] += len(reused)

    def _check_term(self, stream, consents, table, context, flow):
        world, (escrow, fill_step, _) = self._world, self._fills[context.nonce]
        for (scope, _), generation in consents.generations.items():
            # A reinstatement starts a new term, for the outputs that are sent after it.
            if scope == Scope("retention", table) and fill_step < generation.reinstatement_step:
                is_allowed = world.loop.step_count < generation.acknowledged_step
                world.require(is_allowed, "P2", f"{flow} after retention was revoked")
                is_allowed = stream.start_step <= generation.recorded_step
                world.require(is_allowed, "P5", f"{flow} started after retention was revoked")
        for (terms, step), start_step in zip(
            consents.policies, consents.policy_start_steps, strict=False
        ):
            is_since_fill = fill_step < start_step and step < stream.start_step
            has_ended = is_since_fill and escrow not in terms.retaining_escrows
            world.require(not has_ended, "retention", f"{flow} after a policy ended their term")

    def _check_origin(self, stream, consents, context, flow):
        world, (escrow, _, fill_time) = self._world, self._fills[context.nonce]
        origin = world.checker.contracts[context.contract_id]
        for scope, generation in consents.find_revocations(context.contract_id, origin, escrow):
            is_allowed = stream.start_step <= generation.recorded_step
            world.require(is_allowed, "P5", f"{flow} started after their {scope} was revoked")
        clocks = world.list_machines(consents.member)
        clock_range = max(m.clock_offset_max for m in clocks) - min(
            m.clock_offset_min for m in clocks
        )
        is_expired = stream.start_time - fill_time - clock_range >= RETENTION_SECONDS
        world.require(not is_expired, "retention", f"{flow} have expired")
