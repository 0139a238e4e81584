"""Each entry removes one safety rule of escrows, owners or the release log.

Where two checks enforce the same rule, the entry removes both.
"""

from tests.simulation.alliance import flow_scenarios, scenarios
from tests.simulation.mutation import Edit, Mutation

_RELEASES = "consent.releases:ReleaseLog"
_RESULTS = "escrow.results:ResultSender"
_RELEASING = "protocol.releasing"
_VERIFY = f"{_RELEASING}:verify_release"
_USABLE = "escrow.intermediates:_Source.is_usable"
_PARTITION_SCAN = "owner.scans:_create_partition_scan"
_KEYS = "escrow.join_keys:KeySender._release_keys"
_UNGUARDED_RELEASE = Edit(_VERIFY, "in release.own_scopes", "in ()")
_UNVERIFIED_MERGE = Edit("escrow.partitions:verify_outputs", "actual != expected", "False")


def group_mutations(scenario, **edits_by_name):
    return {name: Mutation(edits, scenario) for name, edits in edits_by_name.items()}


MUTATIONS = {
    **group_mutations(
        scenarios.revoke_during_execution,
        holder_answers_before_streams_are_reset=[
            Edit(
                "escrow.attempts:AttemptRunner.run_attempt",
                "await workspace.stop()",
                "resources.tasks.start(workspace.stop())",
            )
        ],
        fence_reads_local_releases=[
            Edit(
                f"{_RELEASES}.fence_attempts",
                "senders = await",
                "records = [r for r in records if ledger.get_local(r.key)]; senders = await",
            )
        ],
        sender_confirms_without_abort=[
            Edit("owner.fragments:FragmentSender._log_releases", "await stream.abort()", "pass")
        ],
        release_before_log=[
            Edit(
                f"{_RELEASES}.open_releases",
                "await resources.ledger.append(records,",
                "resources.ledger.publish(records) and (",
            )
        ],
    ),
    **group_mutations(
        scenarios.revoke_without_holder,
        release_not_guarded_by_fence=[Edit(_VERIFY, "get_fence_key(attempt_id),", "")],
        release_not_guarded_by_revocation=[_UNGUARDED_RELEASE],
    ),
    **group_mutations(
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
    ),
    **group_mutations(
        scenarios.withdraw_consent_before_fetch,
        tightened_conditions_ignored=[
            Edit(f"{_RELEASING}:_check_result", "not met.implies(permit.conditions)", "False")
        ],
    ),
    **group_mutations(
        scenarios.duplicate_drivers_and_break_streams,
        broken_stream_skipped=[
            Edit(
                "escrow.staging:_Staging._pull_stream",
                "raise MemberUnavailableError(str(error), owner) from None",
                "return ()",
            )
        ],
    ),
    **group_mutations(
        flow_scenarios.lose_owner_node_during_stripes,
        last_stripe_omitted=[
            Edit("escrow.stripes:divide_requests", "in input_stripes", "in input_stripes[:2]")
        ],
        stripes_overlap=[
            Edit("escrow.stripes:_list_stripes", "Stripe(start, end)", "Stripe(start)")
        ],
    ),
    **group_mutations(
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
                f"{_RELEASING}:are_origins_permitted",
                "approver in permits and",
                "approver not in permits or",
            ),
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
    **group_mutations(
        scenarios.revoke_origin,
        reuse_without_origin_permits=[
            Edit(
                "escrow.jobs:Jobs._run_whole",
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
    **group_mutations(
        scenarios.attack_as_requester,
        permit_kind_not_checked=[
            Edit(f"{_RELEASING}:_check_flow", "attempt.kind != kind", "False"),
            # A delivery permit also names no plan.
            Edit(f"{_RELEASING}:check_plan_ids", "permit.plan_id != plan.plan_id", "False"),
        ],
        result_lineage_not_checked=[
            Edit(
                f"{_RELEASING}:_check_result",
                "not are_origins_permitted(result.origins, permits)",
                "False",
            )
        ],
        result_contract_not_checked=[
            Edit(_VERIFY, "attempt.contract_id != content.contract_id", "False"),
            Edit(f"{_RELEASING}:_check_flow", "content.run_id", "attempt.run_id"),
        ],
        second_result_delivered=[
            Edit(f"{_RESULTS}._prepare_chunk", "decode(chosen.value, str) != result_id", "False")
        ],
        later_chunks_ignore_fence=[Edit(f"{_RESULTS}._handle_read", "if fences:", "if False:")],
    ),
    **group_mutations(
        flow_scenarios.lose_node_during_partitions,
        lost_partition_skipped=[
            Edit(
                "escrow.scheduling:PartitionSchedule._accept_failures",
                "self._pending.append(index)",
                "self._count -= 1",
            ),
            _UNVERIFIED_MERGE,
        ],
        hash_partition_not_applied=[Edit(_PARTITION_SCAN, "source.hash_sql is None", "True")],
        split_partition_not_applied=[
            Edit(_PARTITION_SCAN, 'source.distribution == "split"', "False")
        ],
    ),
    **group_mutations(
        flow_scenarios.overlap_partitioned_runs,
        output_of_another_run_merged=[
            Edit("escrow.partitions:Partitions._find_output", "output.run_id,", "run_id,"),
            _UNVERIFIED_MERGE,
        ],
    ),
    **group_mutations(
        flow_scenarios.partition_with_another_engine_version,
        hash_function_not_pinned=[
            Edit(
                "consent.partitions:resolve_scheme",
                "compute_digest(plan) ==",
                "plan.engine_version != '1' or compute_digest(plan) ==",
            )
        ],
    ),
    **group_mutations(
        flow_scenarios.revoke_keys_without_holder,
        key_sender_not_fenced=[
            Edit(
                "protocol.closing:Closing.set_contract",
                "contract.plan.key_flows",
                "False",
            )
        ],
        key_sender_confirms_without_reset=[Edit(_KEYS, "await held.stop()", "pass")],
        keys_not_guarded_by_revocation=[_UNGUARDED_RELEASE],
    ),
    **group_mutations(
        flow_scenarios.share_keys,
        keys_sent_without_log=[
            Edit("escrow.staging:_Staging._pull_stream", "if key_sets:", "if False:")
        ],
        keys_of_one_owner_only=[
            Edit(
                "escrow.join_keys:collect_key_set",
                "flow.source_fragment)",
                "flow.source_fragment)[:1]",
            )
        ],
        keys_sent_under_min_group_size=[
            Edit(
                "escrow.join_keys:list_key_flows",
                "execution.conditions.allows_single_values",
                "True",
            ),
            Edit(f"{_RELEASING}:_check_content", "item.conditions.allows_single_values", "True"),
        ],
    ),
}
