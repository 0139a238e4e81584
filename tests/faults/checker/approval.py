"""P1: every release is approved by all, within its contract, and logged first."""

from tests.faults.checker import dataset
from tests.faults.checker.history import has_received_bytes, is_by_0_6_0
from tests.faults.checker.transfers import describe_transfer, list_unexplained_transfers
from tests.faults.checker.verdict import Verdict


def check_approval(history):
    verdict = Verdict()
    for record in history.list_audit_records("release", "estimate", "join_keys"):
        verdict.evidence[f"{record['kind']} records"] += 1
        verdict.violations += _check_release(history, record)
    for record in history.list_audit_records("endorsement", "rejection"):
        if record.get("user"):
            verdict.evidence["records of officers"] += 1
            verdict.violations += _check_officer_record(history, record)
    for record in history.list_audit_records("approval", "permit", "release", "estimate"):
        verdict.violations += _check_outdated_approval(history, record)
    for analysis in history.analyses.values():
        verdict.violations += _check_fetches(history, analysis)
        if analysis.reused_steps:
            verdict.evidence["reuses"] += 1
            verdict.violations += _check_reuse(history, analysis)
        elif any(status["state"] == "ready" for status in analysis.statuses):
            verdict.violations += _check_release_records(analysis)
    verdict.evidence.update(f"{t['kind']} transfers" for t in history.list_entries("transfer"))
    verdict.evidence.update(f"{e['kind']} fetches" for e in history.list_node_events("fetch"))
    for transfer in list_unexplained_transfers(history):
        verdict.violations.append(f"{describe_transfer(transfer)} with no earlier release record")
    verdict.require_evidence("release records")
    if history.list_entries("read_transfers"):
        verdict.require_evidence("release transfers")
    verdict.require_audit_trails(history)
    return verdict


def _check_release(history, record):
    analysis = history.by_contract.get(record["contract_id"])
    if analysis is None:
        yield f"{record['bank']} released for an unknown contract"
        return
    terms, prefix = analysis.terms, f"{analysis.key}: {record['bank']} released"
    interval = analysis.submitted_at, record["start"] + history.clock_skew_seconds
    for bank in history.list_unapproving_banks(analysis, *interval):
        yield f"{prefix} without the approval of {bank}"
    template, table, columns = (
        dataset.TEMPLATES[terms["template"]],
        record["table"],
        record["columns"],
    )
    if table == "attached.amounts":
        senders, receivers = [analysis.requester], terms["escrows"]
        is_declared = history.find_attached_run(analysis) is not None
    elif record["kind"] in ("release", "estimate"):
        senders, receivers = terms["owners"], terms["escrows"]
        is_declared = table in template.columns and set(columns) <= set(template.columns[table])
        if dataset.is_key_proof(record) and terms["condition"] == "false_group_size":
            yield f"{prefix} the proof of a key check under a minimum group size"
    else:
        senders, receivers = terms["escrows"], terms["owners"]
        is_declared = len(columns) == 1 and f"{table}.{columns[0]}" in template.shared_join_keys
        if terms["condition"] == "false_group_size":  # A key is a value of a single row
            yield f"{prefix} join keys under a minimum group size"
    if not (is_declared and record["bank"] in senders and record["destination"] in receivers):
        flow = f"{table} {columns} to {record['destination']}"
        yield f"{prefix} {flow}, which is no flow of the contract"


def _check_outdated_approval(history, record):
    """No upgraded node makes, renews or uses an approval that only 0.6.0 gives by a rule."""
    analysis, bank = history.by_contract.get(record["contract_id"]), record["bank"]
    if analysis is None or bank not in analysis.outdated_approval_at:
        return
    time, skew = record["start"], history.clock_skew_seconds
    is_renewal = record["kind"] == "approval" and not is_by_0_6_0(record)
    if is_renewal or not history.may_run_0_6_0(bank, time - skew, time + skew):
        yield f"{analysis.key}: {bank} recorded {record['key']} after its upgrade, without a review"


def _check_officer_record(history, record):
    """A call that reported a failure must not have taken effect."""
    analysis, skew = history.by_contract.get(record["contract_id"]), history.clock_skew_seconds
    op = "approve" if record["kind"] == "endorsement" else "reject"

    def can_explain(call):
        # A call that loses a race with a revocation or a rule's rejection has already recorded the
        # officer's endorsement, which then permits nothing.
        is_rejected = call.get("code") == "conflict" and record["bank"] not in analysis.approved_at
        has_lost = op == "approve" and (is_rejected or call.get("reason") == "revoked")
        is_overtaken = has_lost and call["end"] >= record["start"] - skew
        is_effective = call["outcome"] in ("ok", "unknown")
        return call["start"] <= record["start"] + skew and (is_effective or is_overtaken)

    calls = history.list_officer_calls(op, record["bank"], analysis) if analysis else []
    if not any(map(can_explain, calls)):
        yield f"{record['bank']} recorded {record['key']}, but no `{op}` call can have caused it"


def _check_fetches(history, analysis):
    for fetch in filter(has_received_bytes, analysis.fetches):
        for source in history.list_lineage(analysis):
            for bank in history.list_unapproving_banks(source, fetch["start"], fetch["end"]):
                yield f"{analysis.key}: delivered without the approval of {source.key} by {bank}"


def _check_release_records(analysis):
    logged = {(record["bank"], record["table"]) for record in analysis.releases}
    if (
        analysis.terms.get("attached_key")
        and (analysis.requester, "attached.amounts") not in logged
    ):
        yield f"{analysis.key}: computed, but the release of its frame was not logged"
    for owner in analysis.terms["owners"]:
        for table in dataset.list_tables(analysis.terms["template"]):
            if (owner, table) not in logged:
                yield f"{analysis.key}: computed, but {owner} logged no release of {table}"


def _check_reuse(history, analysis):
    if any(item is None or not item.terms["is_saved"] for item in history.list_origins(analysis)):
        yield f"{analysis.key}: reused a step that no contract saved"
    for origin in history.list_lineage(analysis)[1:]:
        prefix = f"{analysis.key}: reused a step of {origin.key}"
        admitted_purposes = origin.terms["reuse_purposes"] or [origin.terms["purpose"]]
        if not (
            analysis.terms["purpose"] in admitted_purposes
            and origin.recipient == analysis.recipient
            and origin.approvers <= analysis.approvers
            and origin.terms["condition"] in (None, analysis.terms["condition"])
        ):
            yield f"{prefix}, whose terms do not admit it"
        # With several attempts, one may have saved the step after the run was ready.
        attempt_ids = {permit["attempt_id"] for permit in origin.list_permits("execution")}
        retention_seconds = origin.terms["retention_seconds"] + history.clock_skew_seconds
        if len(attempt_ids) == 1 and analysis.submitted_at > origin.ready_at + retention_seconds:
            yield f"{prefix} after its retention"
