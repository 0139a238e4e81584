"""P3: what was acknowledged is still there after the faults."""

from tests.faults.checker.verdict import Verdict


def check_durability(history):
    verdict = Verdict()
    for check in (_check_decisions, _check_revocations, _check_policies, _check_loads):
        check(history, verdict)
    verdict.require_evidence("used approvals", "acknowledged revocations")
    verdict.require_audit_trails(history)
    return verdict


def _check_decisions(history, verdict):
    decisions = {
        (record["bank"], record["contract_id"], record["kind"])
        for record in history.list_audit_records("approval", "rejection")
    }
    for op, kind in (("approve", "approval"), ("reject", "rejection")):
        for entry in history.list_confirmed(op):
            verdict.evidence["officer decisions"] += 1
            if (entry["bank"], history.analyses[entry["key"]].contract_id, kind) not in decisions:
                verdict.violations.append(f"{entry['bank']} lost its {kind} of {entry['key']}")
    for analysis in history.analyses.values():
        for bank in sorted(analysis.approvers) if analysis.releases else []:
            verdict.evidence["used approvals"] += 1
            if (bank, analysis.contract_id, "approval") not in decisions:
                verdict.violations.append(f"{bank} lost the approval that {analysis.key} used")


def _check_revocations(history, verdict):
    revoked_scopes = {
        (record["bank"], record["details"]["scope"], record["details"]["generation"])
        for record in history.list_audit_records("revocation")
    }
    for entry in history.list_confirmed("revoke"):
        verdict.evidence["acknowledged revocations"] += 1
        scope = f"{entry['kind']} {entry['name']}"
        if (entry["bank"], scope, entry["generation"]) not in revoked_scopes:
            verdict.violations.append(f"{entry['bank']} lost its revocation of {scope}")
    reads = history.group_entries(history.list_entries("get_revocation"), "bank", "kind", "name")
    for revocation in history.revocations:
        for read in reads[revocation.bank, revocation.kind, revocation.name]:
            if (
                read["outcome"] != "unknown"
                and revocation.acknowledged_at < read["start"]
                and read["end"] < revocation.reinstatement_requested_at
            ):
                verdict.evidence["reads of a revocation"] += 1
                if read.get("state") != "acknowledged":
                    verdict.violations.append(f"{revocation} was later read as {read}")


def _check_policies(history, verdict):
    actions = {
        (record["bank"], record["details"]["version"]): {
            rule["name"]: rule["action"] for rule in record["details"]["policy"]["rules"]
        }
        for record in history.list_audit_records("policy")
        if "rules" in record["details"]["policy"]
    }
    for entry in history.list_confirmed("apply_policy"):
        verdict.evidence["policies"] += 1
        if actions.get((entry["bank"], entry["version"])) != entry["actions"]:
            verdict.violations.append(f"{entry['bank']} lost policy version {entry['version']}")


def _check_loads(history, verdict):
    """P4 shows that the rows survive, and that no retry loaded them twice."""
    snapshots = {
        (record["bank"], record["details"]["snapshot_id"])
        for record in history.list_audit_records("table_load")
    }
    for entry in history.list_confirmed("load"):
        verdict.evidence["loads"] += 1
        if (entry["bank"], entry["snapshot_id"]) not in snapshots:
            batch = f"batch {entry['batch']} of {entry['table']}"
            verdict.violations.append(f"{entry['bank']} lost the record of {batch}")
