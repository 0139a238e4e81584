"""Each entry removes one safety rule of runs, revocation or reuse.

Where two checks enforce the same rule, the entry removes both.
"""

from tests.simulation.alliance import scenarios
from tests.simulation.mutation import Edit, Mutation

_PERMITS = "consent.permits:Permits"
_ISSUE = f"{_PERMITS}._issue_permit"
_ORIGINS = f"{_PERMITS}._resolve_origins"
_CLOSER = "consent.closing:PermitCloser"
_RELEASES = "consent.releases:ReleaseLog"
_RESULTS = "escrow.results:ResultSender"
_USABLE = "escrow.intermediates:_Source.is_usable"


def _group(scenario, **edits_by_name):
    return {name: Mutation(edits, scenario) for name, edits in edits_by_name.items()}


MUTATIONS = {
    **_group(
        scenarios.revoke_during_execution,
        acknowledged_without_closing=[
            Edit(
                "consent.revocations:Revocations._acknowledge",
                "_select_covered(permits, value.target)",
                "[]",
            )
        ],
        holder_answers_without_stopping=[
            Edit("consent.attempts:Attempts._handle_stop", "await held.stop()", "pass")
        ],
        holder_answers_before_streams_are_reset=[
            Edit(
                "escrow.executions:Executions._run_attempt",
                "await workspace.close()",
                "resources.tasks.start(workspace.close())",
            )
        ],
        attempt_registered_after_permits=[
            Edit(
                "consent.attempts:Attempts._handle_stop",
                "if held is None:",
                "if held is None or len(held.grants) < len(held.approvers):",
            )
        ],
        fence_reads_local_releases=[
            Edit(
                f"{_RELEASES}._handle_fence",
                "for record in records",
                "for record in resources.ledger.list_open_local(_get_release_group(attempt_id))",
            )
        ],
        sender_confirms_without_abort=[
            Edit("owner.fragments:FragmentSender._handle_stream", "await stream.abort()", "pass")
        ],
        release_before_log=[
            Edit(
                f"{_RELEASES}.open_release",
                "await resources.ledger.append(records,",
                "resources.ledger.publish(records) and (",
            )
        ],
        requester_approves_last=[
            Edit(
                "runs.driver:Driver._collect_approvals",
                "await self._wait_for_approval(entry, member, None)",
                "await gather_or_cancel(self._wait_for_approval(entry, name, 0) "
                "for name in reversed(entry.contract.approvers))",
            )
        ],
    ),
    **_group(
        scenarios.revoke_without_holder,
        release_not_guarded_by_fence=[
            Edit(f"{_RELEASES}.open_release", "get_fence_key(attempt_id), *guard", "*guard")
        ],
        release_not_guarded_by_revocation=[Edit(f"{_RELEASES}.open_release", ", *guard]", "]")],
        fence_ignores_open_senders=[
            Edit(f"{_CLOSER}._fence_member", "None if receipt.open_senders else receipt", "receipt")
        ],
        fence_at_one_owner=[
            Edit(f"{_CLOSER}._fence_owners", "entry.contract.owners", "entry.contract.owners[:1]")
        ],
        permit_closed_by_timeout=[
            Edit(f"{_CLOSER}.close_permit", "self._watch_ledger()", "asyncio.sleep(0.1, 'holder')")
        ],
    ),
    **_group(
        scenarios.revoke_with_buffered_chunk,
        escrow_connection_not_reset=[
            Edit(
                "runs.delivery:Fetch._end_delivery",
                "self._resources.transport.reset_deliveries(node)",
                "pass",
            ),
            Edit(
                f"{_RESULTS}._handle_open",
                "resources.transport.reset_deliveries(peer.node)",
                "pass",
            ),
        ],
        gateway_keeps_client_connection=[
            Edit("runs.delivery:Fetch.abort", "self._reset_client()", "pass")
        ],
    ),
    **_group(
        scenarios.revoke_during_delivery,
        receipt_assumed=[
            Edit(f"{_CLOSER}._fence_escrow", '"receipt" if is_confirmed else None', '"receipt"')
        ],
    ),
    **_group(
        scenarios.withdraw_consent_before_fetch,
        permit_not_guarded=[Edit(_ISSUE, "*guard,", "")],
        permit_ignores_policy_change=[
            Edit(
                "consent.decisions:Decisions.get_approval",
                "decision.policy_version >= policy_version",
                "True",
            )
        ],
        permit_not_guarded_by_newer_policy=[Edit(_ISSUE, "policy.successor_key, CLOSED", "CLOSED")],
        reinstatement_revives_approval=[
            Edit(
                "consent.decisions:Decisions._reevaluate",
                "decision.scopes + proposal.scopes",
                "proposal.scopes",
            )
        ],
        tightened_conditions_ignored=[
            Edit("escrow.results:_check_conditions", "not met.implies(permit.conditions)", "False")
        ],
        expiry_ignored=[
            Edit("consent.refusals:check_expiry", "environment.get_time() >= expires_at", "False")
        ],
    ),
    **_group(
        scenarios.revoke_again_after_reinstatement,
        earlier_generation_not_covered=[
            Edit("consent.scopes:is_covered", "generation <= revoked", "generation == revoked")
        ],
    ),
    **_group(
        scenarios.force_recovery_without_revocation,
        forced_recovery_keeps_approvals=[
            Edit("consent.decisions:get_guard_keys", "decision.void_number", "0")
        ],
    ),
    **_group(
        scenarios.review_and_repeat,
        silence_is_approval=[
            Edit(
                "consent.decisions:Decisions.assess_contract",
                'action == "approve"',
                'action != "reject"',
            ),
            Edit("consent.approvals:Approvals._approve_run", 'action == "review"', 'action == ""'),
        ],
        rejection_ignored=[
            Edit("consent.decisions:check_approved", "not decision.is_approved", "False"),
            Edit(
                "consent.reviews:Reviews.reject",
                "is_approved=False,",
                "is_approved=False, escrows=entry.contract.escrows,",
            ),
        ],
        added_conditions_ignored=[
            Edit(_ISSUE, "contract.conditions.merge(decision.conditions)", "contract.conditions")
        ],
        run_limit_ignored=[
            Edit("consent.approvals:Approvals._pin_run", "range(contract.max_runs)", "range(9)")
        ],
    ),
    **_group(
        scenarios.duplicate_drivers_and_break_streams,
        outcome_not_decided=[
            Edit(
                "runs.driver:commit_outcome",
                "await resources.ledger.decide([record])",
                "await resources.ledger.append([record]) or [record]",
            )
        ],
        submission_not_decided=[
            Edit(
                "runs.gateway:Gateway._decide_run",
                "await resources.ledger.decide([record],",
                "[record]; await resources.ledger.append(",
            )
        ],
        broken_stream_skipped=[
            Edit(
                "escrow.staging:stage_inputs",
                "await gather_or_cancel(pulls)",
                "[item for item in await __import__('asyncio').gather("
                "*pulls, return_exceptions=True) "
                "if isinstance(item, StagedInput)]",
            )
        ],
        snapshots_not_pinned=[
            Edit(
                "consent.approvals:Approvals._approve_run",
                "pin.snapshots, decision",
                "self._create_pin(entry.contract, '', tables).snapshots, decision",
            )
        ],
    ),
    **_group(
        scenarios.reuse_with_one_difference,
        reuse_ignores_purpose=[
            Edit("model.contract:ReuseTerms.admits", "contract.purpose in self.purposes and", "")
        ],
        reuse_ignores_recipients=[
            Edit(
                "model.contract:ReuseTerms.admits",
                "is_recipient(recipient, self.recipients)",
                "True",
            )
        ],
        reuse_ignores_owners=[
            Edit(_USABLE, "set(self.owners) != set(contract.owners)", "False"),
            Edit(_USABLE, "in self.owners if", "in contract.owners if"),
        ],
        reuse_ignores_approvers=[
            Edit(_USABLE, "set(origin.approvers) <= set(contract.approvers) and", ""),
            Edit(
                "escrow.intermediates:are_origins_permitted",
                "approver in permits and",
                "approver not in permits or",
            ),
        ],
        reuse_ignores_conditions=[
            Edit(
                _ORIGINS, "and conditions.implies(origin.conditions.merge(decision.conditions))", ""
            )
        ],
        reuse_ignores_retention=[
            Edit(
                "escrow.intermediates:Intermediates.find_reuse",
                "and item.expires_at > environment.get_time()",
                "",
            )
        ],
        reuse_ignores_snapshots=[Edit(_USABLE, "!= saved_id", "is None")],
    ),
    **_group(
        scenarios.revoke_origin,
        permit_not_guarded_by_origins=[
            Edit(_ISSUE, "for item in decisions for key", "for item in decisions[:1] for key")
        ],
        permit_not_indexed_by_origins=[
            Edit(_ISSUE, "for item in decisions for scope", "for item in decisions[:1] for scope")
        ],
        reuse_without_origin_permits=[
            Edit(
                "escrow.executions:Executions._execute",
                "not are_origins_permitted(reuse.origins, permits)",
                "False",
            )
        ],
        lineage_not_transitive=[
            Edit(
                "escrow.intermediates:Intermediates.create_records",
                "reuse.origins if reuse else ()",
                "()",
            )
        ],
    ),
    **_group(
        scenarios.attack_as_requester,
        incomplete_permit_set=[
            Edit(
                "consent.permits:verify_permit_set",
                "if missing:",
                "approvers = [name for name in approvers if name not in missing]\n    if False:",
            )
        ],
        permit_of_another_attempt=[
            Edit("consent.permits:verify_permit_set", "permit.attempt_id != attempt_id", "False")
        ],
        signature_not_verified=[Edit("model.signing:verify_signature", "key.verify(", "slice(")],
        holder_not_checked=[
            Edit("consent.permits:check_holder", "node != attempt.holder", "False")
        ],
        escrow_not_checked=[
            Edit(f"{_PERMITS}._check_attempt", "peer.member != attempt.escrow", "False")
        ],
        recipient_not_checked=[
            Edit(
                f"{_PERMITS}._check_attempt",
                "and is_recipient(attempt.recipient, contract.recipients)",
                "",
            )
        ],
        permit_kind_not_checked=[
            Edit(
                "owner.fragments:FragmentSender._verify_permits",
                'attempt.kind != "execution"',
                "False",
            )
        ],
        pinned_snapshots_not_checked=[Edit(f"{_PERMITS}._get_pin", "!= pin.snapshots", "is None")],
        slot_not_checked=[Edit(f"{_PERMITS}._get_pin", "pin.run_id != attempt.run_id", "False")],
        requester_plan_trusted=[
            Edit("consent.approvals:Approvals._verify_plan", "!= contract.plan", "is None")
        ],
        result_lineage_not_checked=[
            Edit(
                f"{_RESULTS}._verify_delivery",
                "not are_origins_permitted(result.origins, permits)",
                "False",
            )
        ],
        result_contract_not_checked=[
            Edit(
                f"{_RESULTS}._verify_delivery", "(result.contract_id, result.run_id) !=", "None =="
            )
        ],
        second_result_delivered=[
            Edit(f"{_RESULTS}._prepare_chunk", "decode(chosen.value, str) != result_id", "False")
        ],
        gateway_trusted_to_close=[
            Edit(
                f"{_CLOSER}._stop_gateway",
                "await self._poll(lambda: self._request_fence(self._attempt.escrow))",
                "pass",
            )
        ],
        permit_returned_without_fence=[
            Edit(
                f"{_PERMITS}._accept_returns",
                'attempt.kind == "delivery"',
                "False",
            )
        ],
        later_chunks_ignore_fence=[Edit(f"{_RESULTS}._handle_read", "if fences:", "if False:")],
    ),
}
