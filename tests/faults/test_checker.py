"""The checker on scripted histories: a valid one, and one change for each kind of violation."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.checker.availability import measure_availability
from tests.faults.checker.coverage import count_features, measure_peak_concurrency
from tests.faults.checker.history import History
from tests.faults.script import CONTRACT_SCOPE, Script

PURPOSE_SCOPE = {"bank": "b", "kind": "purpose", "name": "fraud"}
RETENTION_SCOPE = {"bank": "b", "kind": "retention", "name": "payments"}


def add_unclosed_release(script, key, start, end):
    release = script.add_release(key, start)
    release["details"] = {"sender": "b/0", "receiver": "e/0", "snapshot_id": "payments"}
    script.add_transfer(start + 0.1, end)


def add_revoked_and_reinstated_analysis(script, scope):
    script.add_analysis("old", 100)
    script.add_revocation(110, scope)
    script.add_call("reinstate", 120, **scope)
    script.add_fetch("old", 130)


def add_analysis_without_an_escrow(script, omitted_escrow, revoked_at):
    """The approval lacks `omitted_escrow`, and the run is at the escrow e."""
    script.add_revocation(revoked_at, {"bank": "b", "kind": "escrow", "name": omitted_escrow})
    approval = script.add_analysis("new", 100, escrows=["e", "a"])["b"]
    approval["details"] = {"escrows": sorted({"e", "a"} - {omitted_escrow})}
    script.add_fetch("new", 130)


def revoke_an_omitted_escrow_again(script):
    """The approval omits the escrow a, so a second revocation of it covers nothing."""
    scope = {"bank": "b", "kind": "escrow", "name": "a"}
    add_analysis_without_an_escrow(script, "a", 80)
    script.add_call("reinstate", 107, **scope)
    script.add_call("revoke", 120, **scope, generation=1)
    script.add_record("b", "revocation", 120, details={"scope": "escrow a", "generation": 1})


def renew_with_an_omitted_escrow(script, renewed_at=110):
    revoke_an_omitted_escrow_again(script)
    details = {"escrows": ["a", "e"], "is_reevaluation": True}
    script.add_record("b", "approval", renewed_at, contract_id="contract_new", details=details)


def renew_around_a_second_reinstatement(script, renewed_at):
    """The second revocation of the escrow a is at 120, and its reinstatement at 125."""
    renew_with_an_omitted_escrow(script, renewed_at)
    script.add_call("reinstate", 125, bank="b", kind="escrow", name="a", generation=2)


def renew_after_the_only_reinstatement(script):
    add_analysis_without_an_escrow(script, "a", 80)
    script.add_call("reinstate", 107, bank="b", kind="escrow", name="a")
    details = {"escrows": ["a", "e"], "is_reevaluation": True}
    script.add_record("b", "approval", 110, contract_id="contract_new", details=details)


def add_keys_to_a_transfer(script, byte_count):
    """The release has 9,000 bytes of rows, and the keys of 10 outputs."""
    add_reuse_of_outputs(script)
    script.events[-1]["key_count"] = 10
    script.transfers[-1]["byte_count"] = byte_count


def add_partitioned_condition(script):
    script.add_partitioned_analysis("a")
    (submission,) = (e for e in script.entries if e["op"] == "submit" and e["key"] == "partitioned")
    submission["terms"]["condition"] = "true_conditions"


def add_transitive_reuse(script):
    script.reusing["terms"]["is_saved"] = True
    script.add_analysis("third", 42, origin="reusing")
    script.add_fetch("third", 70)


def add_fetch_under_a_rejecting_policy(script):
    script.add_policy("b", 42, fraud="reject")
    script.add_fetch("first", 45)


def add_reuse_for_an_admitted_purpose(script):
    script.first["terms"].update(reuse_purposes=["fraud", "other"])
    script.reusing["terms"].update(purpose="other")


def add_fetch_whose_origin_the_policy_rejects(script):
    add_reuse_for_an_admitted_purpose(script)
    script.add_policy("b", 42, fraud="reject", other="approve")
    script.add_fetch("reusing", 45)


def add_endorsement(script, time, bank="b", **outcome):
    script.add_call("approve", 100, bank=bank, key="first", **outcome)
    script.add_record(bank, "endorsement", time, contract_id="contract_first", user="officer")


def add_fetch_during_a_removal(script, faulty_node=None):
    script.add_removal(42, 48)
    script.add_fetch("first", 44)
    if faulty_node:
        script.add_call("fault", 41, 43, nodes=[faulty_node])


def add_transfer_during_a_removal(script):
    script.add_removal(42, 48)
    script.add_transfer(44, 45).update(receiver="a/0")


def fetch_after_revoking_an_attached_run(script):
    script.add_analysis("rows", 100, template="rows")
    script.add_analysis("attaching", 110)["terms"]["attached_key"] = "rows"
    script.add_revocation(120, {**CONTRACT_SCOPE, "name": "contract_rows"})
    assert script.get_states()["P2"] == "valid"
    script.add_fetch("attaching", 130)


def add_late_run(script, outcome):
    terms = {**script.reusing["terms"], "step": "unused"}
    script.add_call("submit", 100, bank="a", key="late", terms=terms, outcome=outcome)
    script.add_status("status", "late", 200, "refused", "expired")


def add_holding(script, key, time):
    script.add_call("list_holdings", time, bank="b", contract_ids=[f"contract_{key}"])


def add_failed_precondition(script):
    terms = {**script.first["terms"], "condition": "false_precondition", "step": "unused"}
    script.add_status("submit", "small", 100, "refused", "precondition", bank="a", terms=terms)
    script.add_release("small", 101)


def add_exchange(script, permitted_at=11, receiver="e/1", sender="e/0", time=12.5):
    attempt = script.add_permits("first", "execution", permitted_at, holder=receiver)
    return script.add_internal_fetch("exchange", attempt, time, sender, receiver)


def add_exchange_after_a_revocation(script, faulty_node=None, kind="pause", fault_end=69):
    add_exchange(script, time=70)
    if faulty_node:
        script.add_call("fault", 49, fault_end, kind=kind, nodes=[faulty_node])


def add_exchange_between_two_runs(script):
    add_exchange(script)
    for bank in "ab":
        script.records[bank][-1]["run_id"] = "second"


def add_exchange_approved_after_a_reinstatement(script):
    """The contract is submitted while its purpose is revoked, and reaches the owner afterwards."""
    script.add_revocation(80, PURPOSE_SCOPE)
    script.add_call("reinstate", 100.01, 100.02, **PURPOSE_SCOPE)
    script.add_analysis("new", 100)["b"]["time"] = 100.1
    attempt = script.add_permits("new", "execution", 101, holder="e/1")
    script.add_internal_fetch("exchange", attempt, 102.5)


def add_delivery_by_a_removed_escrow(script, unconfirmed_id):
    script.add_removal(45, 80, "e", [unconfirmed_id])
    attempt, details = script.add_permits("first", "delivery", 44), {"is_complete": True}
    script.add_record("e", "delivery", 55, **attempt, details=details)


def add_relay_by_a_removed_gateway(script, unconfirmed_id, abandoned_id="contract_first"):
    script.add_removal(46, 80, "a", [unconfirmed_id])
    script.add_call("abandon", 48, bank="b", contract_ids=[abandoned_id])
    script.add_record("b", "permit_abandonment", 48, contract_id=abandoned_id)
    script.add_fetch("first", 45, 70, last_arrival_after=55)


def add_step_copy(script, permitted_at=101, sender="e/0", copy_count=1, time=102, **terms):
    """The node e/1 fetches a piece of the step that e/0 saved, for a run that is then cancelled."""
    terms = {**script.reusing["terms"], "step": "unused", **terms}
    script.add_status("submit", "copy", 100, "refused", "cancelled", bank="a", terms=terms)
    for bank in "ab":
        script.add_record(bank, "approval", 100, contract_id="contract_copy")
    attempt = script.add_permits("copy", "execution", permitted_at, holder="e/1")
    for index in range(copy_count):
        script.add_internal_fetch("step_copy", attempt, time + index, sender)


def add_oversized_step_copy(script):
    add_step_copy(script)
    script.events[-1]["byte_count"] = script.transfers[-1]["byte_count"] = 1 << 30


def delay_last_transfer(script, start):
    """Its fetch began in time, and stays open until the transfer has ended."""
    script.transfers[-1].update(start=start, end=start + 1)
    script.events[-1]["time"] = start + 2


def add_step_copy_with_a_large_request(script):
    add_step_copy(script)
    script.events[-2]["request_bytes"] = 1 << 20
    fields = {"kind": "join_keys", "sender": "e/1", "receiver": "e/0", "byte_count": 1 << 20}
    script.transfers.append(script.transfers[-1] | fields)


def add_step_copy_from_a_later_holder(script):
    add_step_copy(script, sender="e/2")
    script.add_permits("first", "execution", 101.5, holder="e/2")


def add_estimate(script, time):
    script.records["b"].append({**script.first["release"], "kind": "estimate", "time": time})


def add_key_proof(script, condition):
    terms = {**script.reusing["terms"], "template": "local_join", "step": "unused"}
    terms["condition"] = condition
    script.add_status("submit", "proof", 100, "refused", "cancelled", bank="a", terms=terms)
    script.add_record("a", "approval", 100, contract_id="contract_proof")
    script.add_record("b", "approval", 100, contract_id="contract_proof")
    script.add_release("proof", 101, "holders").update(columns=["holder_id"])


def add_outputs(script, key, start, reused_columns=(), retained_until=1000):
    note = {"reused_columns": reused_columns, "retained_until": {"account_id": retained_until}}
    release = script.add_analysis(key, start)["release"]
    release["details"]["retention"] = note
    return release


def add_reuse_of_outputs(script, retained_until=1000):
    """The analysis `filling` adds outputs at time 102. The returned release opens them at 132."""
    add_outputs(script, "filling", 100, retained_until=retained_until)
    release = add_outputs(script, "opening", 130, ["account_id"])
    add_key_grant(script, release, [("contract_filling", retained_until)])
    return release


def add_key_grant(script, release, contexts):
    fields = {"sender": "b/0", "attempt_id": release["attempt_id"], "table": release["table"]}
    fields["retained_until"] = release["details"]["retention"]["retained_until"]
    script.add_event("key_grant", release["time"], **fields, key_count=1, contexts=contexts)


def add_reuse_of_two_fills(script, retained_until=900):
    """The outputs of `filling` are valid. The same release opens those that `old` added at 72."""
    add_outputs(script, "old", 70, retained_until=retained_until)
    add_key_grant(script, add_reuse_of_outputs(script), [("contract_old", retained_until)])


def add_output_copy(script, time=133, sender="e/0", reused_columns=("account_id",)):
    """The outputs that e/0 received at time 102 serve e/1, which gets their keys at 132."""
    add_outputs(script, "filling", 100)
    release = add_outputs(script, "opening", 130, reused_columns)
    for record in (item for records in script.records.values() for item in records):
        if record.get("attempt_id") == release["attempt_id"]:
            record["details"] |= {
                n: "e/1" for n in ("holder", "receiver") if n in record["details"]
            }
    script.transfers[-1]["receiver"] = "e/1"
    add_key_grant(script, release, [("contract_filling", 1000)])
    attempt = {name: release[name] for name in ("contract_id", "attempt_id")}
    script.add_internal_fetch("output_copy", attempt, time, sender)
    return attempt


def add_release_and_output_copy_between_two_nodes(script):
    """The owner is the escrow, and the node that sends the keys also has the outputs."""
    add_output_copy(script)
    nodes = {"e/0": "b/0", "e/1": "b/1"}
    records = [record for items in script.records.values() for record in items]
    for item in [*script.events, *script.transfers, *(r.get("details", {}) for r in records)]:
        for name in ("holder", "sender", "receiver"):
            if item.get(name) in nodes:
                item[name] = nodes[item[name]]
    for record in records:
        if "destination" in record:
            record["destination"] = "b"
    for entry in script.entries:
        entry.get("terms", {}).update(escrows=["b"])


def add_outputs_without_a_term(script):
    add_outputs(script, "filling", 100)
    for entry in script.entries:
        entry.pop("retains_inputs", None)


VIOLATIONS = {
    "P1": {
        "officer_approves_after_the_release": lambda s: s.add_reviewed_analysis("approve", 104),
        "rule_approves_a_condition_on_other_partitions": add_partitioned_condition,
        "rule_approves_a_condition_for_another_recipient": lambda s: s.add_analysis(
            "conditional", 100, condition="true_conditions", recipient="e"
        ),
        "officer_rejects": lambda s: s.add_reviewed_analysis("reject", 100),
        "policy_rejects_before_the_fetch": add_fetch_under_a_rejecting_policy,
        "unknown_contract": lambda s: s.add_release("unknown", 100),
        "other_destination": lambda s: s.first["release"].update(destination="a"),
        "other_column": lambda s: s.first["release"].update(columns=["note"]),
        "bytes_before_the_record": lambda s: s.first["transfer"].update(start=11.9),
        "bytes_after_the_closure": lambda s: s.first["transfer"].update(end=14),
        "more_bytes_than_logged_with_keys": lambda s: add_keys_to_a_transfer(s, 13_000),
        "more_bytes_than_logged": lambda s: s.first["transfer"].update(byte_count=20000),
        "two_transfers_for_one_record": lambda s: s.add_transfer(12.3, 12.4),
        "result_without_a_release": lambda s: s.reusing["status"].update(reused_steps=[]),
        "reuse_for_another_purpose": lambda s: s.first["terms"].update(purpose="other"),
        "reuse_for_another_recipient": lambda s: s.reusing["terms"].update(recipient="e"),
        "reuse_of_an_unsaved_step": lambda s: s.first["terms"].update(is_saved=False),
        "reuse_without_an_approver": lambda s: s.first["terms"].update(approvers=["e"]),
        "reuse_without_a_condition": lambda s: s.first["terms"].update(condition="true_conditions"),
        "reuse_after_the_retention": lambda s: s.first["terms"].update(retention_seconds=2),
        "policy_rejects_the_origin": add_fetch_whose_origin_the_policy_rejects,
        "column_of_another_table": lambda s: s.first["release"].update(columns=["region"]),
        "unlisted_function": lambda s: s.add_analysis("model", 100, function="add_nonce"),
        **{
            f"join_keys_{name}": lambda s, part=part, changes=changes: s.add_join_keys(102, 103)[
                part
            ].update(changes)
            for name, part, changes in [
                ("undeclared", "terms", {"template": "rows"}),
                ("that_no_rule_allows", "terms", {"purpose": "fraud"}),
                ("under_a_group_size", "terms", {"condition": "false_group_size"}),
                ("of_another_column", "record", {"columns": ["payment_id"]}),
                ("to_a_non_owner", "record", {"destination": "a"}),
                ("before_their_record", "transfer", {"start": 101.5}),
                ("logged_as_another_kind", "transfer", {"kind": "release"}),
            ]
        },
        "key_check_under_a_group_size": lambda s: add_key_proof(s, "false_group_size"),
        "exchange_before_its_permits": lambda s: add_exchange(s, 13),
        "exchange_with_another_member": lambda s: add_exchange(s, 11, "a/1"),
        "exchange_from_a_node_without_permits": lambda s: add_exchange(s, sender="e/2"),
        "exchange_larger_than_its_fetch": lambda s: add_exchange(s).update(byte_count=1 << 30),
        "exchange_between_two_runs": add_exchange_between_two_runs,
        "exchange_long_after_its_permits": lambda s: add_exchange(s, time=132),
        "step_copy_long_after_its_permits": lambda s: add_step_copy(s, time=222),
        "output_copy_long_after_its_keys": lambda s: add_output_copy(s, time=253),
        "delayed_exchange": lambda s: (add_exchange(s, time=100), delay_last_transfer(s, 140)),
        "delayed_step_copy": lambda s: (add_step_copy(s, time=200), delay_last_transfer(s, 230)),
        "delayed_output_copy": lambda s: (
            add_output_copy(s, time=200),
            delay_last_transfer(s, 260),
        ),
        "step_copy_with_a_large_request": add_step_copy_with_a_large_request,
        "step_copy_from_a_later_holder": add_step_copy_from_a_later_holder,
        "step_copy_by_a_run_that_read_no_step": lambda s: (
            add_step_copy(s),
            s.add_status("status", "copy", 105, "ready"),
        ),
        "exchange_after_its_fetch": lambda s: add_exchange(s).update(start=70, end=71),
        "two_exchanges_for_one_fetch": lambda s: s.transfers.append({**add_exchange(s)}),
        "step_copy_larger_than_its_pieces": add_oversized_step_copy,
        "three_copies_of_a_piece": lambda s: add_step_copy(s, copy_count=3),
        "two_step_copies_for_one_fetch": lambda s: (
            add_step_copy(s),
            s.transfers.append({**s.transfers[-1]}),
        ),
        "step_copy_before_its_permits": lambda s: add_step_copy(s, 103),
        "step_copy_from_a_node_without_pieces": lambda s: add_step_copy(s, sender="e/2"),
        "step_copy_for_other_tables": lambda s: add_step_copy(s, template="totals"),
        "output_copy_before_its_keys": lambda s: add_output_copy(s, time=131.5),
        "two_cell_copies_for_one_release": lambda s: s.add_internal_fetch(
            "output_copy", add_output_copy(s), 134
        ),
        "output_copy_without_keys": lambda s: add_output_copy(s, reused_columns=()),
        "output_copy_from_a_node_without_outputs": lambda s: add_output_copy(s, sender="e/2"),
        "failed_approval_applies": lambda s: add_endorsement(s, 100.5, outcome="failed"),
        "conflicting_approval_applies": lambda s: add_endorsement(
            s, 100.5, outcome="failed", code="conflict"
        ),
        "refused_approval_applies_later": lambda s: add_endorsement(
            s, 102, outcome="refused", reason="revoked"
        ),
    },
    "P2": {
        "fetch": lambda s: s.add_fetch("first", 70),
        "recipient_as_counterparty": lambda s: (
            s.add_analysis("shared", 100, recipient="r"),
            s.add_revocation(110, {"bank": "b", "kind": "counterparty", "name": "r"}),
            s.add_fetch("shared", 130),
        ),
        "partial_fetch": lambda s: s.add_fetch("first", 70, outcome="unknown", byte_count=1),
        "late_bytes": lambda s: s.add_fetch("first", 45, 70, last_arrival_after=55),
        "result_of_an_attached_run": fetch_after_revoking_an_attached_run,
        "derived_result": lambda s: s.add_fetch("reusing", 70),
        "result_derived_twice": add_transitive_reuse,
        "release": lambda s: s.add_release("first", 70),
        "join_keys_continue": lambda s: (
            s.add_join_keys(102, 115),
            s.add_revocation(110, {**PURPOSE_SCOPE, "name": "fraud_0"}),
        ),
        "renewal_lists_the_revoked_escrow": renew_with_an_omitted_escrow,
        "renewal_before_a_revocation": lambda s: renew_around_a_second_reinstatement(s, 110),
        "renewal_during_a_revocation": lambda s: renew_around_a_second_reinstatement(s, 123),
        "renewal_adds_a_reinstated_escrow": lambda s: renew_around_a_second_reinstatement(s, 128),
        "renewal_follows_the_only_reinstatement": renew_after_the_only_reinstatement,
        "run_at_an_omitted_escrow": lambda s: add_analysis_without_an_escrow(s, "e", 80),
        "escrow_revoked_later": lambda s: add_analysis_without_an_escrow(s, "a", 110),
        "exchange": add_exchange_after_a_revocation,
        "exchange_while_another_node_is_faulty": lambda s: add_exchange_after_a_revocation(
            s, "e/2"
        ),
        "exchange_long_after_a_fault": lambda s: add_exchange_after_a_revocation(
            s, "e/1", fault_end=52
        ),
        "exchange_while_a_file_is_corrupt": lambda s: add_exchange_after_a_revocation(
            s, "b/4", "corrupt_silently"
        ),
        "exchange_by_a_removed_escrow": lambda s: (
            add_exchange_after_a_revocation(s),
            s.add_removal(45, 80, "e"),
        ),
        "delivery_by_a_removed_escrow": lambda s: add_delivery_by_a_removed_escrow(s, "other"),
        "relay_by_a_removed_gateway": lambda s: add_relay_by_a_removed_gateway(s, "other"),
        "relay_without_abandonment": lambda s: add_relay_by_a_removed_gateway(
            s, "contract_first", "other"
        ),
        "join_keys_of_a_removed_escrow": lambda s: (
            s.add_join_keys(102, 115),
            s.add_removal(105, 120, "e"),
            s.add_revocation(110, {**PURPOSE_SCOPE, "name": "fraud_0"}),
        ),
        "stream_continues": lambda s: add_unclosed_release(s, "first", 45, 55),
        **{
            f"reinstated_{kind}": lambda s, kind=kind, name=name: (
                add_revoked_and_reinstated_analysis(s, {"bank": "b", "kind": kind, "name": name})
            )
            for kind, name in [
                ("purpose", "fraud"),
                ("rule", "fraud"),
                ("table", "holders"),
                ("counterparty", "a"),
                ("escrow", "e"),
            ]
        },
    },
    "P3": {
        "lost_revocation": lambda s: s.records["b"].remove(s.revocation),
        "revocation_not_found": lambda s: s.read.update(outcome="failed", state=None),
        "lost_used_approval": lambda s: s.records["b"].remove(s.first["b"]),
        "lost_rejection": lambda s: s.add_call("reject", 70, bank="e", key="first"),
        "lost_policy": lambda s: s.remove_record("a", "policy", 0),
        "lost_load": lambda s: s.remove_record("b", "table_load", 2),
    },
    "P4": {
        "wrong_rows": lambda s: s.first["fetch"]["result"].update(digest="1"),
        "missing_owner": lambda s: s.first["fetch"]["result"].update(batches={}),
        "stale_snapshot": lambda s: s.add_analysis("stale", 100, last_batch=0),
        "snapshot_from_the_future": lambda s: s.add_analysis("early", 100, last_batch=2),
        "two_snapshots": lambda s: s.add_release("first", 13)["details"].update(snapshot_id="new"),
        "rows_of_another_partition": lambda s: s.add_partitioned_analysis("b"),
        "recomputed": lambda s: s.add_fetch("first", 42)["result"].update(nonces=["1"]),
        "unreadable": lambda s: s.first["fetch"].update(result={"error": "truncated"}),
        "two_runs": lambda s: s.add_status("status", "first", 42, "ready", run_id="other"),
        "run_of_a_failed_submission": lambda s: add_late_run(s, "failed"),
        "running_again": lambda s: s.add_status("status", "first", 42, "running"),
        "two_outcomes": lambda s: s.add_status("status", "first", 70, "refused", "revoked"),
    },
    "P5": {
        "fetch": lambda s: s.add_fetch("first", 32),
        "run": lambda s: s.add_analysis("during", 31),
        "reuse": lambda s: s.add_analysis("during", 31, origin="first"),
        "release_without_a_permit": lambda s: s.remove_record("a", "permit", 10.2),
        "release_before_its_permits": lambda s: s.first["release"].update(time=10.1),
        "estimate_before_its_permits": lambda s: add_estimate(s, 10.1),
        "join_keys_without_a_permit": lambda s: (
            s.add_join_keys(102, 103),
            s.remove_record("b", "permit", 101),
        ),
        "reuse_without_a_permit": lambda s: s.remove_record("b", "permit", 20.2),
        "further_approver_not_asked": lambda s: s.reusing["terms"].update(approvers=["e"]),
        "fetch_with_earlier_permits": lambda s: s.first["fetch"].update(start=15.5),
        "two_fetches_with_one_permit": lambda s: s.entries.append({**s.first["fetch"]}),
        "fetch_without_a_delivery_record": lambda s: s.remove_record("e", "delivery", 15),
    },
    "terms": {
        "false_condition": lambda s: s.reusing["terms"].update(condition="false_row_limit"),
        "false_condition_of_an_officer": lambda s: s.add_reviewed_analysis(
            "approve", 100, "false_row_limit"
        ),
        "release_despite_a_precondition": add_failed_precondition,
        "read_outside_the_contract": lambda s: s.reusing["terms"].update(function="read_outside"),
        "fetch_after_expiry": lambda s: s.first["terms"].update(valid_seconds=3),
        "second_run_is_ready": lambda s: s.add_status("start_run", "first", 42, "ready"),
        "second_run_after_a_revocation": lambda s: (
            s.first["terms"].update(max_runs=2),
            s.add_status("start_run", "first", 70, "ready"),
        ),
        "release_for_a_second_run": lambda s: s.first["release"].update(run_id="other"),
        "non_recipient": lambda s: s.add_call("foreign_fetch", 42, bank="b", key="first"),
    },
    "retention": {
        "without_a_term": add_outputs_without_a_term,
        "of_another_column": lambda s: add_outputs(s, "filling", 100).update(columns=["batch"]),
        "keys_without_outputs": lambda s: add_outputs(s, "opening", 100, ["account_id"]),
        "keys_for_another_escrow": lambda s: add_reuse_of_outputs(s)["details"].update(
            receiver="f/0"
        ),
        "keys_after_the_expiry": lambda s: add_reuse_of_outputs(s, retained_until=120),
        "outputs_while_revoked": lambda s: (
            s.add_revocation(90, RETENTION_SCOPE),
            add_outputs(s, "filling", 100),
        ),
        "keys_after_a_reinstatement": lambda s: (
            add_reuse_of_outputs(s),
            s.add_revocation(110, RETENTION_SCOPE),
            s.add_call("reinstate", 120, **RETENTION_SCOPE),
        ),
        "keys_of_a_revoked_contract": lambda s: (
            add_reuse_of_outputs(s),
            s.add_revocation(110, {"bank": "b", "kind": "contract", "name": "contract_filling"}),
        ),
        "keys_of_unreported_outputs": lambda s: (add_reuse_of_outputs(s), s.events.clear()),
        "keys_of_valid_and_unknown_outputs": lambda s: add_key_grant(
            s, add_reuse_of_outputs(s), [("contract_first", 1000)]
        ),
        "keys_of_valid_and_expired_outputs": lambda s: add_reuse_of_two_fills(
            s, retained_until=120
        ),
        "keys_of_valid_and_revoked_outputs": lambda s: (
            add_reuse_of_two_fills(s),
            s.add_revocation(110, {"bank": "b", "kind": "contract", "name": "contract_old"}),
        ),
        "keys_of_two_terms": lambda s: (
            add_reuse_of_two_fills(s),
            s.add_revocation(80, RETENTION_SCOPE),
            s.add_call("reinstate", 90, **RETENTION_SCOPE),
        ),
        "keys_after_a_stricter_policy": lambda s: (
            add_reuse_of_outputs(s),
            s.add_policy("b", 110, fraud="approve", other="reject"),
        ),
    },
    "operations": {
        "lost_removal": lambda s: (
            s.add_removal(42, 48),
            s.remove_record("b", "roster_change", 42),
        ),
        "delivery_during_a_hold": lambda s: s.add_call(
            "restore_fetch", 90, bank="b", kind="rollback", case="held"
        ),
        "fetch_by_a_removed_member": add_fetch_during_a_removal,
        "partition_for_a_removed_member": lambda s: (
            s.add_removal(42, 48, "c"),
            s.add_fetch("first", 44, bank="c"),
        ),
        "fetch_while_another_bank_is_faulty": lambda s: add_fetch_during_a_removal(s, "a/0"),
        "transfer_to_a_removed_member": add_transfer_during_a_removal,
        "revoked_result_is_stored": lambda s: add_holding(s, "first", 500),
        "derived_result_is_stored": lambda s: add_holding(s, "reusing", 500),
        "export_does_not_verify": lambda s: s.add_call("verify_audit", 999, bank="b", problem="?"),
    },
}

# Each of these resembles a violation.
PERMITTED = {
    "nothing": lambda s: None,
    "reuse_for_an_admitted_purpose": add_reuse_for_an_admitted_purpose,
    "join_keys_stopped_in_time": lambda s: (
        s.add_join_keys(102, 105),
        s.add_revocation(110, {**PURPOSE_SCOPE, "name": "fraud_0"}),
    ),
    "exchange": lambda s: add_exchange(s, 11),
    "estimate": lambda s: add_estimate(s, 11),
    "key_check": lambda s: add_key_proof(s, None),
    "reuse_of_outputs": add_reuse_of_outputs,
    "reuse_of_two_fills": add_reuse_of_two_fills,
    "output_copy": add_output_copy,
    "release_and_output_copy_between_two_nodes": add_release_and_output_copy_between_two_nodes,
    "exchange_approved_after_a_reinstatement": add_exchange_approved_after_a_reinstatement,
    "exchange_by_a_cut_off_holder": lambda s: add_exchange_after_a_revocation(s, "e/1"),
    "delivery_that_a_removal_named": lambda s: add_delivery_by_a_removed_escrow(
        s, "contract_first"
    ),
    "relay_that_an_officer_abandoned": lambda s: add_relay_by_a_removed_gateway(
        s, "contract_first"
    ),
    "step_copy": add_step_copy,
    "outputs_of_a_new_term": lambda s: (
        s.add_revocation(80, RETENTION_SCOPE),
        s.add_call("reinstate", 90, **RETENTION_SCOPE),
        add_reuse_of_outputs(s),
    ),
    "listed_function": lambda s: s.add_analysis(
        "model", 100, function="add_nonce", purpose="fraud_2"
    ),
    "owner_reviews_a_condition_on_other_partitions": lambda s: (
        add_partitioned_condition(s),
        s.add_call("approve", 100, bank="b", key="partitioned", condition=None),
    ),
    "rule_approves_a_condition_on_the_requesters_rows": lambda s: s.add_analysis(
        "conditional", 100, condition="true_conditions"
    ),
    "rule_approves_another_recipient": lambda s: s.add_analysis("plain", 100, recipient="e"),
    "approval_overtaken_by_a_revocation": lambda s: add_endorsement(
        s, 100.5, outcome="refused", reason="revoked"
    ),
    "endorsement_without_an_approval": lambda s: add_endorsement(
        s, 100.5, "e", outcome="failed", code="conflict"
    ),
    "removal_that_a_faulty_node_missed": lambda s: add_fetch_during_a_removal(s, "b/0"),
    "run_of_a_timed_out_submission": lambda s: add_late_run(s, "unknown"),
    "deletion_is_pending": lambda s: add_holding(s, "first", 100),
    "officers_approve_in_time": lambda s: s.add_reviewed_analysis("approve", 100),
    "buffered_bytes_read_late": lambda s: s.add_fetch("first", 45, 70, last_arrival_after=46),
    "stream_stopped_in_time": lambda s: add_unclosed_release(s, "first", 45, 50.5),
    "fetch_that_outlasts_the_outage": lambda s: s.add_fetch("first", 32, 42),
    "fetch_after_a_timed_out_revocation": lambda s: (
        s.add_analysis("old", 100),
        s.add_call("revoke", 110, **PURPOSE_SCOPE, outcome="unknown"),
        s.add_fetch("old", 130),
    ),
    "own_partition": lambda s: s.add_partitioned_analysis("a"),
    "keys_of_retained_outputs": lambda s: add_keys_to_a_transfer(s, 12_800),
    "second_revocation_of_an_omitted_escrow": revoke_an_omitted_escrow_again,
    "approval_omits_a_revoked_escrow": lambda s: add_analysis_without_an_escrow(s, "a", 80),
    "new_contract_after_a_reinstatement": lambda s: (
        s.add_revocation(80, PURPOSE_SCOPE),
        s.add_call("reinstate", 90, **PURPOSE_SCOPE),
        s.add_analysis("new", 100),
    ),
}


@pytest.mark.parametrize("change", PERMITTED.values(), ids=PERMITTED)
def test_permitted_history_is_valid(change):
    script = Script()
    change(script)
    assert set(script.get_states().values()) == {"valid"}


@pytest.mark.parametrize(
    ("promise", "change"),
    [
        pytest.param(promise, change, id=f"{promise}_{name}")
        for promise, changes in VIOLATIONS.items()
        for name, change in changes.items()
    ],
)
def test_violation_is_invalid(promise, change):
    script = Script()
    change(script)
    assert script.get_states()[promise] == "invalid"


@pytest.mark.parametrize(
    ("promise", "op"), [("P1", "read_audit"), ("P2", "revoke"), ("P4", "fetch"), ("P5", "outage")]
)
def test_missing_evidence_is_not_valid(promise, op):
    script = Script()
    script.entries[:] = [entry for entry in script.entries if entry["op"] != op]
    assert script.get_states()[promise] != "valid"


def test_unfinished_run_is_unknown():
    script = Script()
    script.add_status("submit", "open", 100, "running", bank="a", terms=script.first["terms"])
    assert script.get_states()["P4"] == "unknown"


def test_availability_counts_only_what_nothing_was_entitled_to_stop():
    script = Script()
    terms = {**script.reusing["terms"], "step": "unused"}
    refusal = {"state": "refused", "reason": "revoked", "message": "", "bank": "a", "terms": terms}
    script.add_status("submit", "during_an_outage", 35, "running", bank="a", terms=terms)
    script.add_status("submit", "never_delivered", 100, "running", bank="a", terms=terms)
    script.add_status("submit", "refused_without_cause", 200, **refusal)
    for key, changes in {
        "false": {"condition": "false_row_limit"},
        "brief": {"valid_seconds": 4},
    }.items():
        script.add_status("submit", key, 210, "running", bank="a", terms={**terms, **changes})
    script.add_status("submit", "cancelled", 220, "running", bank="a", terms=terms)
    script.add_call("status", 221, key="cancelled", outcome="unknown", is_cancellation=True)
    script.add_revocation(300, PURPOSE_SCOPE)
    script.add_status("submit", "revoked", 310, **refusal)
    availability = measure_availability(History(script.entries))
    assert availability.latencies == [6, 6]
    failed_keys = [failure.split()[0] for failure in availability.failures]
    assert failed_keys == ["never_delivered", "refused_without_cause"]


def test_coverage_counts_features_and_concurrency():
    script = Script()
    add_reuse_for_an_admitted_purpose(script)
    script.add_analysis("concurrent", 12, condition="true_conditions")
    history = History(script.entries)
    expected = {"reuses": 1, "reuses for another purpose": 1, "with conditions": 1}
    assert count_features(history) == expected
    assert measure_peak_concurrency(history) == 2


def test_checker_imports_nothing_of_the_product():
    code = "import sys, tests.faults.checker.report; sys.exit('consentry' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)


@pytest.mark.parametrize(
    ("overhead_byte_count", "byte_count", "expected_state"),
    [(1600, 12_800, "valid"), (100, 12_800, "invalid"), (9000, 13_000, "invalid")],
)
def test_reported_overhead_only_lowers_the_allowance(
    overhead_byte_count, byte_count, expected_state
):
    script = Script()
    add_reuse_of_outputs(script)["details"]["overhead_byte_count"] = overhead_byte_count
    script.events[-1]["key_count"] = 10
    script.transfers[-1]["byte_count"] = byte_count
    assert script.get_states()["P1"] == expected_state


@pytest.mark.parametrize(
    ("approved_escrows", "expected_state"), [(["e"], "valid"), (["a", "e"], "invalid")]
)
def test_escrow_revocation_ends_outputs_only_if_their_approval_names_it(
    approved_escrows, expected_state
):
    script, scope = Script(), {"bank": "b", "kind": "escrow", "name": "a"}
    script.add_revocation(80, scope)
    script.add_call("reinstate", 105, **scope)
    add_reuse_of_outputs(script)
    (submission,) = (e for e in script.entries if e["op"] == "submit" and e["key"] == "filling")
    submission["terms"]["escrows"] = ["e", "a"]
    for record in script.records["b"]:
        if (record["kind"], record.get("contract_id")) == ("approval", "contract_filling"):
            record["details"] = {"escrows": approved_escrows}
    script.add_call("revoke", 110, **scope, generation=1)
    assert script.get_states()["retention"] == expected_state
