"""Each entry removes one safety rule of approvals, permits, revocation or runs.

Where two checks enforce the same rule, the entry removes both.
"""

from tests.support.simulator.alliance import (
    attachment_scenarios,
    delegation,
    dependency_scenarios,
    escrow_mutations,
    lease_scenarios,
    purge_scenarios,
    quota_scenarios,
    restore_scenarios,
    retention_scenarios,
    returns,
    scenarios,
    standing_scenarios,
    step_scenarios,
)
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.mutation import Edit

_ISSUING = "protocol.issuing"
_GUARD = f"{_ISSUING}:guard_permit"
_REQUEST = f"{_ISSUING}:check_request"
_VERIFY = "protocol.releasing:verify_release"
_RENEW = "protocol.approving:renew_approval"
_CLOSING = "protocol.closing:Closing"
_END_DELIVERY = "escrow.results:ResultSender._handle_end"
_CLOSER = "consent.permits.closing:PermitCloser"
_RETURN = "protocol.closing:get_return_evidence"
_ANY_SIGNER = Edit(_RETURN, "delivery_end.member == attempt.holder.member", "True")


def _omit_evidence(name):
    """Remove one item of evidence from every row of `CLOSING_RULES`."""
    return Edit("protocol.closing:find_route", "required <=", f"required - {{Evidence.{name}}} <=")


MUTATIONS = {
    **dependency_scenarios.MUTATIONS,
    **escrow_mutations.MUTATIONS,
    **lease_scenarios.MUTATIONS,
    **purge_scenarios.MUTATIONS,
    **quota_scenarios.MUTATIONS,
    **attachment_scenarios.MUTATIONS,
    **restore_scenarios.MUTATIONS,
    **retention_scenarios.MUTATIONS,
    **standing_scenarios.MUTATIONS,
    **step_scenarios.MUTATIONS,
    **group_mutations(
        scenarios.revoke_during_execution,
        acknowledged_without_closing=[
            Edit(
                "consent.invalidation.invalidator:Invalidator._record_change",
                "select_permits(records,",
                "select_permits([],",
            )
        ],
        holder_answers_without_stopping=[
            Edit(
                "consent.permits.attempts:Attempts._handle_stop",
                "for held in live:",
                "for held in ():",
            )
        ],
        attempt_registered_after_permits=[
            Edit(
                "consent.permits.attempts:Attempts._handle_stop",
                "(held := self._attempts.get(key))",
                "(held := self._attempts.get(key)) and len(held.grants) == len(held.approvers)",
            )
        ],
        requester_approves_last=[
            Edit(
                "runs.collector:ApprovalCollector.collect_own_approval",
                "await self._wait_for_approval(entry, member, None)",
                "await gather_or_cancel(self._wait_for_approval(entry, name, 0) "
                "for name in reversed(entry.contract.approvers))",
            )
        ],
    ),
    **group_mutations(
        scenarios.revoke_without_holder,
        fence_ignores_open_senders=[
            Edit(f"{_CLOSING}.add_fence_receipt", "not receipt.open_senders", "True")
        ],
        fence_at_one_owner=[
            Edit(f"{_CLOSING}.set_contract", "in contract.senders if", "in contract.owners[:1] if")
        ],
        permit_closed_by_timeout=[
            Edit(
                f"{_CLOSER}._stop_holder",
                "await self._resources.call_known_node(holder, request, self._timeout_seconds)",
                "await asyncio.sleep(0.1)",
            )
        ],
    ),
    **group_mutations(
        scenarios.revoke_with_buffered_chunk,
        gateway_keeps_client_connection=[
            Edit("runs.fetch:Fetch.abort", "self._reset_client()", "pass")
        ],
    ),
    **group_mutations(
        scenarios.revoke_during_delivery,
        release_assumed_absent=[_omit_evidence("NOTHING_RELEASED")],
        receipt_assumed=[_omit_evidence("CLIENT_CONFIRMED")],
    ),
    **group_mutations(
        scenarios.withdraw_consent_before_fetch,
        permit_not_guarded=[Edit(_GUARD, "in get_guard_keys(item)]", "in ()]")],
        permit_ignores_policy_change=[
            Edit(
                "consent.approval.renewals:Renewals.get_approval",
                "is_evaluated(decision, policy_version)",
                "True",
            )
        ],
        permit_not_guarded_by_newer_policy=[Edit(_GUARD, "policy_version + 1", "-1")],
        reinstatement_revives_approval=[
            Edit(
                _RENEW,
                "approval.scopes + proposal.scopes",
                "proposal.scopes",
            )
        ],
        expiry_ignored=[Edit("protocol.approving:check_unexpired", "now >= expires_at", "False")],
    ),
    **group_mutations(
        scenarios.restore_policy_after_refusal,
        refusal_not_recorded=[
            Edit(
                _RENEW,
                'Submit a new contract."',
                'Submit a new contract."; raise RefusedError(reason, member, message)',
            )
        ],
        dropped_escrow_added_again=[
            Edit(
                "protocol.approving:list_barred_escrows",
                'Scope("escrow", escrow) in earlier_scopes or',
                "",
            )
        ],
        conditions_do_not_accumulate=[
            Edit(_RENEW, "approval.conditions.merge(proposal.conditions)", "proposal.conditions")
        ],
    ),
    **group_mutations(
        scenarios.revoke_again_after_reinstatement,
        earlier_generation_not_covered=[
            Edit(
                "wire.dependencies:InvalidatedSet.contains_any", "generation <= ", "generation == "
            )
        ],
    ),
    **group_mutations(
        scenarios.force_recovery_without_revocation,
        forced_recovery_keeps_approvals=[
            Edit("protocol.approving:get_guard_keys", "decision.void_number", "0"),
            Edit(
                "consent.rollback.hold:Hold.check_contract",
                "not self._is_named_by(contract)",
                "False",
            ),
        ],
    ),
    **group_mutations(
        scenarios.review_and_repeat,
        silence_is_approval=[
            Edit(
                "consent.approval.decisions:Decisions.assess_contract",
                'action == "approve"',
                'action != "reject"',
            ),
            Edit(
                "consent.approval.approvals:Approvals._approve_run",
                'action == "review"',
                'action == ""',
            ),
        ],
        rejection_ignored=[
            Edit("protocol.approving:check_approved", "not decision.is_approved", "False"),
            Edit(
                "consent.approval.reviews:Reviews._check_rejection",
                "is_approved=False,",
                "is_approved=False, escrows=entry.contract.escrows,",
            ),
        ],
        added_conditions_ignored=[
            Edit(
                f"{_ISSUING}:decide_permit",
                "contract.conditions.merge(added)",
                "contract.conditions",
            )
        ],
        run_limit_ignored=[
            Edit(
                "consent.approval.approvals:Approvals._list_candidate_slots",
                "range(entry.contract.max_runs)",
                "range(9)",
            )
        ],
    ),
    **group_mutations(
        scenarios.duplicate_drivers_and_break_streams,
        outcome_not_decided=[
            Edit(
                "runs.driver:commit_outcome",
                "await resources.ledger.decide([record], appends)",
                "await resources.ledger.append([record]) or [record]",
            )
        ],
        submission_not_decided=[
            Edit(
                "runs.submissions:Submissions._decide_run",
                "await resources.ledger.decide([record],",
                "[record]; await resources.ledger.append(",
            )
        ],
        snapshots_not_pinned=[
            Edit(
                "consent.approval.approvals:Approvals._approve_run",
                "slot, pin, decision",
                "slot, self._create_pin(entry.contract, request.run_id, tables), decision",
            )
        ],
    ),
    **group_mutations(
        scenarios.reuse_with_one_difference,
        reuse_ignores_conditions=[
            Edit(
                f"{_ISSUING}:_allows_reuse",
                "and conditions.implies(origin.conditions.merge(decision.conditions))",
                "",
            )
        ],
    ),
    **group_mutations(
        scenarios.revoke_origin,
        permit_not_guarded_by_origins=[
            Edit(_GUARD, "for item in decisions for name", "for item in decisions[:1] for name")
        ],
        permit_not_indexed_by_origins=[
            Edit(_GUARD, "for item in decisions for scope", "for item in decisions[:1] for scope")
        ],
    ),
    **group_mutations(
        delegation.propose_run_without_requester,
        delegation_not_checked=[
            Edit(
                "consent.approval.approvals:Approvals._handle_attempt",
                "self._check_delegation(request)",
                "pass",
            )
        ],
    ),
    **group_mutations(
        delegation.revoke_decision_that_a_read_misses,
        permit_guarded_by_unchosen_decision=[
            Edit(
                "consent.permits.issuer:Permits.grant_permit",
                "write.guarded != guarded",
                "len(stored_keys)",
            ),
            # As if the late proposal's read had come just before the votes for the chosen decision
            Edit("ledger.replica:Replica.list_voted_keys", "not self.store.registers", "True"),
        ],
    ),
    **group_mutations(
        scenarios.attack_as_requester,
        incomplete_permit_set=[Edit(_VERIFY, "if approver not in permits", "if False")],
        permit_of_another_attempt=[Edit(_VERIFY, "permit.attempt_id != attempt_id", "False")],
        signature_not_verified=[
            Edit(
                "wire.signing:verify_signature",
                "(_check_recent_signature if is_small else _check_signature)",
                "slice",
            )
        ],
        holder_not_checked=[Edit(f"{_ISSUING}:check_holder", "node != attempt.holder", "False")],
        escrow_not_checked=[Edit(_REQUEST, "member != attempt.escrow", "False")],
        recipient_not_checked=[
            Edit(
                _REQUEST,
                "and is_recipient(attempt.recipient, contract.recipients)",
                "",
            )
        ],
        pinned_snapshots_not_checked=[
            Edit(f"{_ISSUING}:_check_pin", "!= pin.snapshots", "is None")
        ],
        slot_not_checked=[Edit(f"{_ISSUING}:_check_pin", "pin.run_id != attempt.run_id", "False")],
        requester_plan_trusted=[
            Edit(
                "protocol.containment:find_excess",
                "_iter_excesses(computation, flows, plan)",
                "iter(())",
            ),
            # The escrow would otherwise refuse the same plan.
            Edit(
                "protocol.graphs:verify_graph", "_iter_undeclared_edges(graph, flows)", "iter(())"
            ),
        ],
        gateway_trusted_to_close=[
            _omit_evidence("ESCROW_FENCED"),
            Edit(f"{_CLOSER}._fence_deliveries", 'self._list_open("delivery")', "[]"),
        ],
        permit_returned_without_fence=[Edit(_RETURN, "caller.member != attempt.escrow", "False")],
    ),
    **group_mutations(
        returns.read_after_ending_delivery,
        delivery_ended_without_fence=[
            Edit(_END_DELIVERY, "await self._releases.fence_attempts(peer, [attempt_id],", "dict(")
        ],
    ),
    **group_mutations(
        returns.end_delivery_of_another_gateway,
        delivery_ended_by_another_node=[
            Edit(_END_DELIVERY, "check_holder(peer.node, attempt)", "pass"),
            _ANY_SIGNER,
        ],
    ),
    **group_mutations(
        returns.return_delivery_without_gateway,
        escrow_trusted_for_gateway=[
            Edit(_RETURN, "return {Evidence.ESCROW_FENCED}", "return set(Evidence)")
        ],
        delivery_end_signed_by_escrow=[_ANY_SIGNER],
        delivery_end_replayed=[Edit(_RETURN, "== attempt.attempt_id", "")],
    ),
}
