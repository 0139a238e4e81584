"""One check per promise of docs/guarantees.md. Nothing here imports the product."""

from collections import Counter
from dataclasses import dataclass, field

from tests.faults.checker.dataset import PooledTables, list_tables
from tests.faults.checker.history import has_received_bytes
from tests.faults.checker.transfers import describe_transfer, list_unexplained_transfers

# The columns that each analysis may release.
_TOTALS_COLUMNS = {"batch", "amount"}
_JOIN_COLUMNS = {"batch", "amount", "account_id", "region"}
_APPROVED_COLUMNS = {
    "totals": _TOTALS_COLUMNS,
    "medians": {*_TOTALS_COLUMNS, "payment_id"},
    "function": {*_TOTALS_COLUMNS, "payment_id"},
    "endless": {*_TOTALS_COLUMNS, "payment_id"},
    "rows": {*_TOTALS_COLUMNS, "payment_id", "note"},
    "join": _JOIN_COLUMNS,
    "join_counts": _JOIN_COLUMNS,
    "join_one_account": _JOIN_COLUMNS,
}


@dataclass
class Verdict:
    violations: list = field(default_factory=list)
    gaps: list = field(default_factory=list)  # Evidence that the history lacks
    evidence: Counter = field(default_factory=Counter)

    @property
    def state(self):
        return "invalid" if self.violations else "unknown" if self.gaps else "valid"

    def require_evidence(self, *names):
        self.gaps += [f"the history has no {name}" for name in names if not self.evidence[name]]

    def require_audit_trails(self, history):
        parties = {bank for analysis in history.analyses.values() for bank in analysis.parties}
        read_banks = {entry["bank"] for entry in history.list_confirmed("read_audit")}
        self.gaps += [f"the audit trail of {b} was not read" for b in sorted(parties - read_banks)]


def check_approval(history):
    """P1: every release is approved by all, within its contract, and logged first."""
    verdict, skew = Verdict(), history.clock_skew_seconds
    for record in history.list_audit_records("release"):
        verdict.evidence["release records"] += 1
        analysis = history.by_contract.get(record["contract_id"])
        if analysis is None:
            verdict.violations.append(f"{record['bank']} released for an unknown contract")
            continue
        terms, prefix = analysis.terms, f"{analysis.key}: {record['bank']} released"
        interval = analysis.submitted_at, record["start"] + skew
        for bank in history.list_unapproving_banks(analysis, *interval):
            verdict.violations.append(f"{prefix} without the approval of {bank}")
        if not (
            record["bank"] in terms["owners"]
            and record["destination"] in terms["escrows"]
            and record["table"] in list_tables(terms["template"])
            and set(record["columns"]) <= _APPROVED_COLUMNS[terms["template"]]
        ):
            flow = f"{record['table']} {record['columns']} to {record['destination']}"
            verdict.violations.append(f"{prefix} {flow}, which is no flow of the contract")
    for analysis in history.analyses.values():
        for fetch in filter(has_received_bytes, analysis.fetches):
            for bank in history.list_unapproving_banks(analysis, fetch["start"], fetch["end"]):
                verdict.violations.append(f"{analysis.key}: delivered without approval of {bank}")
        if analysis.reused_steps:
            verdict.evidence["reuses"] += 1
            verdict.violations += _check_reuse(history, analysis)
        elif any(status["state"] == "ready" for status in analysis.statuses):
            verdict.violations += _check_release_records(analysis)
    verdict.evidence["observed transfers"] = len(history.list_entries("transfer"))
    for transfer in list_unexplained_transfers(history):
        verdict.violations.append(f"{describe_transfer(transfer)} with no earlier release record")
    verdict.require_evidence("release records")
    if history.list_entries("read_transfers"):
        verdict.require_evidence("observed transfers")
    verdict.require_audit_trails(history)
    return verdict


def _check_release_records(analysis):
    logged = {(record["bank"], record["table"]) for record in analysis.releases}
    for owner in analysis.terms["owners"]:
        for table in list_tables(analysis.terms["template"]):
            if (owner, table) not in logged:
                yield f"{analysis.key}: computed, but {owner} logged no release of {table}"


def _check_reuse(history, analysis):
    for origin in history.list_origins(analysis):
        if origin is None or not origin.terms["is_saved"]:
            yield f"{analysis.key}: reused a step that no contract saved"
        elif (
            origin.terms["purpose"] != analysis.terms["purpose"]
            or origin.requester != analysis.requester
            or not origin.approvers <= analysis.approvers
        ):
            yield f"{analysis.key}: reused a step of {origin.key}, whose terms do not admit it"


def check_revocation(history):
    """P2: nothing covered is released or delivered after an acknowledgment."""
    verdict, skew = Verdict(), history.clock_skew_seconds
    removals = history.list_removals()
    verdict.evidence["acknowledged revocations"] = len(history.list_confirmed("revoke"))
    for analysis in history.analyses.values():
        for fetch in analysis.fetches:
            # `last_arrival_after` comes from the kernel of a client that reads its own socket.
            arrived_after = max(fetch["start"], fetch.get("last_arrival_after", 0))
            for source in history.list_lineage(analysis):
                revocation = history.find_acknowledged_revocation(
                    source, arrived_after, fetch["end"]
                )
                if revocation is None:
                    continue
                verdict.evidence["fetches after an acknowledgment"] += 1
                if has_received_bytes(fetch) and not _is_gateway_removed(
                    removals, revocation, analysis, fetch
                ):
                    verdict.violations.append(
                        f"{analysis.key}: result bytes arrived after {arrived_after:.3f}, but "
                        f"{revocation} was acknowledged at {revocation.acknowledged_at:.3f}"
                    )

    def find_revocation(record, time):
        analysis = history.by_contract.get(record["contract_id"])
        revocation = analysis and history.find_acknowledged_revocation(
            analysis, time - skew, time + skew
        )
        # A bank does not wait for an escrow that it removed, as sender of a result or to itself.
        is_escrow = record["kind"] == "delivery" or record["destination"] == record["bank"]
        if revocation and is_escrow and _is_removed(removals, revocation, record["bank"]):
            return None
        return revocation

    for record in history.list_audit_records("release", "delivery"):
        # A record alone is no release: its guarded write may have failed.
        is_complete = record["details"].get("is_complete")
        if is_complete and (revocation := find_revocation(record, record["start"])):
            verdict.violations.append(f"{record['bank']} sent {record['key']} after {revocation}")
    unlogged_transfers = list_unexplained_transfers(history)
    for transfer in list_unexplained_transfers(
        history, lambda record, transfer: not find_revocation(record, transfer["end"])
    ):
        if transfer not in unlogged_transfers:
            verdict.violations.append(f"{describe_transfer(transfer)} under a revoked contract")
    verdict.require_evidence("acknowledged revocations", "fetches after an acknowledgment")
    verdict.require_audit_trails(history)
    return verdict


def _is_gateway_removed(removals, revocation, analysis, fetch):
    """A bank does not wait for a member that it removed, which may relay what it already has."""
    return fetch["start"] < revocation.acknowledged_at and _is_removed(
        removals, revocation, analysis.requester
    )


def _is_removed(removals, revocation, name):
    return any(
        (bank, member) == (revocation.bank, name)
        and start < revocation.acknowledged_at
        and end > revocation.requested_at
        for bank, member, start, end in removals
    )


def check_durability(history):
    """P3: acknowledged decisions and revocations are still there after the faults."""
    verdict = Verdict()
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
    verdict.require_evidence("used approvals", "acknowledged revocations")
    verdict.require_audit_trails(history)
    return verdict


def check_results(history):
    """P4: one run per key, with one outcome: the pooled answer, or a refusal with a reason."""
    verdict = Verdict()
    loads = history.list_effective("load")
    pooled = PooledTables(loads)
    loads_by_table = history.group_entries(loads, "bank", "table")
    for analysis in history.analyses.values():
        key, statuses = analysis.key, analysis.statuses
        if len({(status["run_id"], status["contract_id"]) for status in statuses}) > 1:
            verdict.violations.append(f"{key}: one idempotency key named several runs")
        finished = [status for status in statuses if status["state"] in ("ready", "refused")]
        outcomes = {(status["state"], status["reason"]) for status in finished}
        results = [fetch["result"] for fetch in analysis.fetches if fetch["outcome"] == "ok"]
        if results:
            outcomes.add(("ready", None))
        if len(outcomes) > 1:
            verdict.violations.append(f"{key}: several outcomes: {sorted(map(str, outcomes))}")
        if ("refused", None) in outcomes:
            verdict.violations.append(f"{key}: refused without a reason")
        if statuses and not outcomes:
            verdict.gaps.append(f"{key}: unfinished after the faults had ended")
        if any(result != results[0] for result in results):
            verdict.violations.append(f"{key}: fetches returned different results")
        if results:
            verdict.evidence["results compared with pooled DuckDB"] += 1
            verdict.evidence["repeated fetches"] += len(results) - 1
            verdict.violations += _check_result(pooled, loads_by_table, analysis, results[0])
    verdict.require_evidence("results compared with pooled DuckDB")
    return verdict


def _check_result(pooled, loads_by_table, analysis, result):
    if "error" in result:
        return [f"{analysis.key}: a complete response was unreadable: {result['error']}"]
    last_batches = {}
    for owner in analysis.terms["owners"]:
        loads = loads_by_table[owner, "payments"]
        confirmed = [e for e in loads if e["outcome"] == "ok" and e["end"] < analysis.submitted_at]
        lowest = max((entry["batch"] for entry in confirmed), default=0)
        highest = max(entry["batch"] for entry in loads if entry["start"] < analysis.ready_at)
        last_batches[owner] = max(result["batches"].get(owner, [-1]))
        if not lowest <= last_batches[owner] <= highest:
            return [
                f"{analysis.key}: the snapshot of {owner} ends at batch {last_batches[owner]}; "
                f"expected {lowest} to {highest}"
            ]
    terms = analysis.terms
    expected = pooled.compute_summary(terms["template"], terms["min_amount"], last_batches)
    if any(result[name] != expected[name] for name in ("row_count", "digest")):
        return [f"{analysis.key}: got {result}, but pooled DuckDB gives {expected}"]
    return []


def check_outages(history):
    """P5: nothing starts and succeeds while one of its approvers cannot answer."""
    verdict, skew = Verdict(), history.clock_skew_seconds
    for outage in history.list_entries("outage"):
        verdict.evidence["outages"] += 1
        start, end, bank = outage["start"], outage["end"], outage["bank"]
        for analysis in history.analyses.values():
            if bank not in analysis.approvers:
                continue
            suffix = f"while {bank} was unreachable from {start:.3f} to {end:.3f}"
            if start < analysis.submitted_at < end:
                verdict.evidence["calls during an outage"] += 1
                release_times = [record["start"] + skew for record in analysis.releases]
                if min([analysis.ready_at, *release_times]) < end:
                    verdict.violations.append(f"{analysis.key}: proceeded {suffix}")
            for fetch in analysis.fetches:
                if start < fetch["start"] < end:
                    verdict.evidence["calls during an outage"] += 1
                    if has_received_bytes(fetch) and fetch["end"] < end:
                        verdict.violations.append(f"{analysis.key}: delivered {suffix}")
    verdict.require_evidence("calls during an outage")
    verdict.require_audit_trails(history)
    return verdict


CHECKS = {
    "P1": check_approval,
    "P2": check_revocation,
    "P3": check_durability,
    "P4": check_results,
    "P5": check_outages,
}


def check_promises(history):
    return {promise: check(history) for promise, check in CHECKS.items()}
