"""The terms of docs/retained-inputs.md: who may let an escrow keep outputs, and until when."""

from collections import defaultdict

from tests.faults.checker.verdict import Verdict


def check_retention(history):
    verdict = Verdict()
    policies = history.list_effective("apply_policy")
    retaining_banks = {entry["bank"] for entry in policies if entry.get("retains_inputs")}
    records = [r for r in history.list_audit_records("release") if "retention" in r["details"]]
    fills = defaultdict(list)  # By bank, table, column and escrow: the records that add outputs
    for record in records:
        for column in record["details"]["retention"]["retained_until"]:
            fills[_get_column_key(record, column)].append(record)
    grants = history.group_entries(
        history.list_node_events("key_grant"), "sender", "attempt_id", "table"
    )
    exact_fills = {
        (bank, table, escrow, fill["contract_id"], _get_expiry(fill, column)): (fill, column)
        for (bank, table, column, escrow), items in fills.items()
        for fill in items
    }
    for record in records:
        note, prefix = record["details"]["retention"], f"{record['bank']} sent {record['key']}"
        columns = {*note["reused_columns"], *note["retained_until"]}
        # A record alone is no release: its guarded write may have failed.
        if not (columns and record["details"].get("is_complete")):
            continue
        verdict.evidence["releases of outputs"] += 1
        if record["bank"] not in retaining_banks or not columns <= set(record["columns"]):
            verdict.violations.append(f"{prefix} with outputs of {sorted(columns)} under no term")
        revocations = _list_earlier_revocations(history, record)
        if any(record["start"] < item.reinstatement_requested_at for item in revocations):
            verdict.violations.append(f"{prefix} with outputs while their retention was revoked")
        term_start = _find_term_start(history, record, revocations)
        for column in note["reused_columns"]:
            verdict.evidence["reused columns"] += 1
            if not any(
                term_start <= fill["start"] <= record["start"] + history.clock_skew_seconds
                and _is_in_force(history, fill, column, record["start"])
                for fill in reversed(fills[_get_column_key(record, column)])
                if fill is not record
            ):
                verdict.violations.append(
                    f"{prefix} with keys of {column}, whose outputs had ended"
                )
        if note["reused_columns"] and history.list_entries("read_node_events"):
            _check_contexts(history, verdict, record, term_start, grants, exact_fills)
    verdict.require_audit_trails(history)
    return verdict


def _check_contexts(history, verdict, record, term_start, grants, exact_fills):
    """Each set whose keys `record` sent is named by its first contract and its exact expiry."""
    details, prefix = record["details"], f"{record['bank']} sent {record['key']} with keys of"
    contexts = [
        context
        for grant in grants[details["sender"], record["attempt_id"], record["table"]]
        if grant["retained_until"] == details["retention"]["retained_until"]
        for context in grant["contexts"]
    ]
    if not contexts:
        verdict.violations.append(f"{prefix} outputs that its node did not report")
    for contract_id, expires_at in contexts:
        verdict.evidence["opened contexts"] += 1
        key = record["bank"], record["table"], record["destination"], contract_id, expires_at
        fill, column = exact_fills.get(key, (None, None))
        if fill is None or fill is record:
            verdict.violations.append(f"{prefix} outputs that no release added")
        elif fill["start"] < term_start or not _is_in_force(history, fill, column, record["start"]):
            verdict.violations.append(f"{prefix} the ended outputs of {fill['key']}")


def _get_expiry(fill, column):
    return fill["details"]["retention"]["retained_until"][column]


def _get_column_key(record, column):
    return record["bank"], record["table"], column, record["details"]["receiver"].partition("/")[0]


def _list_earlier_revocations(history, record):
    return [
        item
        for item in history.revocations
        if (item.bank, item.kind, item.name) == (record["bank"], "retention", record["table"])
        and item.acknowledged_at < record["start"] - history.clock_skew_seconds
    ]


def _find_term_start(history, record, revocations):
    """Return a time before which all outputs of the table of `record` certainly became unusable."""
    skew, times = history.clock_skew_seconds, [item.requested_at for item in revocations]
    times += [
        entry["start"]
        for entry in history.list_stricter_policies(record["bank"])
        if entry["end"] < record["start"] - skew
    ]
    return max(times, default=0) - skew


def _is_in_force(history, fill, column, time):
    """Return whether the outputs of `fill` may be unexpired, and their contract unrevoked."""
    time -= history.clock_skew_seconds
    origin = history.by_contract.get(fill["contract_id"])
    return (
        origin is not None
        and time < _get_expiry(fill, column)
        and not any(
            item.bank == fill["bank"]
            and fill["start"] + history.clock_skew_seconds < item.requested_at
            and item.acknowledged_at < time
            and not history.is_omitted_escrow(origin, item)
            for item in history.list_revocations(origin)
        )
    )
