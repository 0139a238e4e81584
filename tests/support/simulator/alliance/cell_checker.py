"""Checks which cells owners let an escrow keep and use, from their streams and officers' calls."""

from consentry.wire.consent import Scope
from tests.support.simulator.alliance.consents import RETAINED_PURPOSE, RETENTION_SECONDS
from tests.support.simulator.alliance.planner import LOCAL_MATCH


class CellChecker:
    def __init__(self, world):
        self._world = world
        self._fills = {}  # By nonce: the escrow, and the step and loop time of the first batch

    def observe_release(self, stream, scan, answer):
        """A batch with the keys of `answer.reused` and with `answer.new_sets` leaves its owner."""
        world, attempt, owner = self._world, answer.attempt, stream.sender.node.member
        sets = [*answer.reused.values(), *answer.new_sets]
        if not sets:
            return
        contract, consents = (
            world.checker.contracts[attempt.contract_id],
            world.checker.consents[owner],
        )
        flow = f"cells of {owner}.{scan.spec.table} for {attempt.run_id}"
        policies = consents.list_possible_policies(stream.start_step)
        is_allowed = contract.purpose == RETAINED_PURPOSE and any(
            attempt.escrow in terms.retaining_escrows for terms in policies
        )
        world.require(is_allowed, "retention", f"{flow} are outside the owner's policy")
        has_foreign_keys = scan.join_keys is not None and scan.spec.key_match != LOCAL_MATCH
        world.require(not has_foreign_keys, "retention", f"{flow} depend on join keys")
        is_allowed = contract.retain_inputs or not answer.new_sets
        world.require(is_allowed, "retention", f"{flow} are retained against the contract")
        for item in answer.new_sets:
            self._fills.setdefault(
                item.nonce, (attempt.escrow, world.loop.step_count, world.loop.now)
            )
        for item in sets:
            self._check_term(stream, consents, scan.spec.table, item, flow)
        for item in answer.reused.values():
            self._check_origin(stream, consents, item, flow)
        if not stream.has_released:
            world.counts["retained cell sets"] += len(answer.new_sets)
            world.counts["reused cell sets"] += len(answer.reused)

    def _check_term(self, stream, consents, table, cells, flow):
        world, (escrow, fill_step, _) = self._world, self._fills[cells.nonce]
        for (scope, _), generation in consents.generations.items():
            # A reinstatement starts a new term, for the cells that are sent after it.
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

    def _check_origin(self, stream, consents, cells, flow):
        world, (escrow, _, fill_time) = self._world, self._fills[cells.nonce]
        origin = world.checker.contracts[cells.contract_id]
        for scope, generation in consents.find_revocations(cells.contract_id, origin, escrow):
            is_allowed = stream.start_step <= generation.recorded_step
            world.require(is_allowed, "P5", f"{flow} started after their {scope} was revoked")
        clocks = world.list_machines(consents.member)
        clock_range = max(m.clock_offset_max for m in clocks) - min(
            m.clock_offset_min for m in clocks
        )
        is_expired = stream.start_time - fill_time - clock_range >= RETENTION_SECONDS
        world.require(not is_expired, "retention", f"{flow} have expired")
