"""The checker on handwritten histories: a valid one, and one change for each kind of violation."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.checker.availability import measure_availability
from tests.faults.checker.dataset import PooledTables
from tests.faults.checker.history import History
from tests.faults.checker.promises import check_promises

BANKS = ("a", "b", "e")
CONTRACT_SCOPE = {"bank": "b", "kind": "contract", "name": "contract_first"}
PURPOSE_SCOPE = {"bank": "b", "kind": "purpose", "name": "fraud"}


class Script:
    """`a` requests, `b` owns, and `e` is the escrow. Times are seconds."""

    def __init__(self):
        self.entries, self.transfers = [], []
        self.records = {bank: [] for bank in BANKS}
        for bank in BANKS:
            self.add_call("apply_policy", 0, bank=bank, actions={"fraud": "approve"})
            self.add_call("read_audit", 1000, bank=bank, records=self.records[bank])
        self.add_call("read_transfers", 999, transfers=self.transfers)
        self.add_load("holders", 0, 0)
        self.add_load("payments", 0, 0)
        self.add_load("payments", 1, 2)
        self.add_load("payments", 2, 900)
        self.first = self.add_analysis("first", 10, is_saved=True)
        self.reusing = self.add_analysis("reusing", 20, origin="first")
        self.outage = self.add_call("outage", 30, 40, bank="b", requested_at=29, recovered_at=41)
        self.stalled_fetch = self.add_call("fetch", 31, 36, key="first", outcome="unknown")
        self.revocation = self.add_revocation(50, CONTRACT_SCOPE)
        self.read = self.add_call("get_revocation", 52, **CONTRACT_SCOPE, state="acknowledged")
        refusal = {"outcome": "refused", "reason": "revoked", "message": ""}
        self.add_call("fetch", 60, key="first", **refusal)

    def add_call(self, op, start, end=None, **fields):
        entry = {"op": op, "start": start, "end": end or start + 1, "outcome": "ok", **fields}
        self.entries.append(entry)
        return entry

    def add_record(self, bank, kind, time, **fields):
        record = {"kind": kind, "time": time, "key": f"{kind}/{time}", **fields}
        self.records[bank].append(record)
        return record

    def add_load(self, table, batch, start):
        self.add_call("load", start, bank="b", table=table, batch=batch, row_count=600, seed=1)

    def add_revocation(self, start, scope):
        self.add_call("revoke", start, **scope, generation=0)
        details = {"scope": f"{scope['kind']} {scope['name']}", "generation": 0}
        return self.add_record(scope["bank"], "revocation", start, details=details)

    def add_release(self, key, time, table="payments"):
        details = {"sender": "b/0", "receiver": "e/0", "is_complete": True, "closed_at": time + 1}
        flow = {"table": table, "columns": ["account_id"], "destination": "e", "byte_count": 9000}
        return self.add_record(
            "b", "release", time, contract_id=f"contract_{key}", details=details, **flow
        )

    def add_transfer(self, start, end, byte_count=9000):
        ends = {"sender": "b/0", "receiver": "e/0"}
        self.transfers.append({**ends, "start": start, "end": end, "byte_count": byte_count})
        return self.transfers[-1]

    def add_fetch(self, key, start, end=None, last_batch=1, **fields):
        pooled = PooledTables([entry for entry in self.entries if entry["op"] == "load"])
        result = pooled.compute_summary("join", 0, {"b": last_batch})
        return self.add_call("fetch", start, end, key=key, result=result, **fields)

    def add_status(self, op, key, start, state, reason=None, **fields):
        names = {"key": key, "run_id": f"run_{key}", "contract_id": f"contract_{key}"}
        fields = {**names, "state": state, "reason": reason, "reused_steps": [], **fields}
        return self.add_call(op, start, **fields)

    def add_analysis(self, key, start, origin=None, last_batch=1, **terms):
        """Add a run that delivers within 6 seconds, and return its entries by name."""
        parties = {"owners": ["b"], "escrows": ["e"], "purpose": "fraud", "is_saved": False}
        terms = {**parties, "template": "join", "min_amount": 0, "step": key, **terms}
        self.add_status("submit", key, start, "running", bank="a", terms=terms)
        entries = {"terms": terms}
        for bank in "ab":
            entries[bank] = self.add_record(bank, "approval", start, contract_id=f"contract_{key}")
        if origin is None:
            entries["release"] = self.add_release(key, start + 2)
            entries["transfer"] = self.add_transfer(start + 2.1, start + 2.2)
            self.add_release(key, start + 0.5, "holders")
        steps = [origin] if origin else []
        entries["status"] = self.add_status("status", key, start + 3, "ready", reused_steps=steps)
        entries["fetch"] = self.add_fetch(key, start + 5, last_batch=last_batch)
        return entries

    def add_reviewed_analysis(self, op, decided_at):
        self.add_call("approve", 100, bank="a", key="reviewed")
        self.add_call(op, decided_at, bank="b", key="reviewed")
        self.add_record("b", "rejection", 100, contract_id="contract_reviewed")
        return self.add_analysis("reviewed", 100, purpose="review")

    def get_states(self):
        return {name: v.state for name, v in check_promises(History(self.entries)).items()}


def add_unclosed_release(script, key, start, end):
    release = script.add_release(key, start)
    release["details"] = {"sender": "b/0", "receiver": "e/0"}
    script.add_transfer(start + 0.1, end)


def add_revoked_and_reinstated_analysis(script, scope):
    script.add_analysis("old", 100)
    script.add_revocation(110, scope)
    script.add_call("reinstate", 120, **scope)
    script.add_fetch("old", 130)


def add_transitive_reuse(script):
    script.reusing["terms"]["is_saved"] = True
    script.add_analysis("third", 42, origin="reusing")
    script.add_fetch("third", 70)


def add_fetch_under_a_rejecting_policy(script):
    script.add_call("apply_policy", 42, bank="b", actions={"fraud": "reject"})
    script.add_fetch("first", 45)


VIOLATIONS = {
    "P1": {
        "officer_approves_after_the_release": lambda s: s.add_reviewed_analysis("approve", 104),
        "officer_rejects": lambda s: s.add_reviewed_analysis("reject", 100),
        "policy_rejects_before_the_fetch": add_fetch_under_a_rejecting_policy,
        "unknown_contract": lambda s: s.add_release("unknown", 100),
        "other_destination": lambda s: s.first["release"].update(destination="a"),
        "other_column": lambda s: s.first["release"].update(columns=["note"]),
        "bytes_before_the_record": lambda s: s.first["transfer"].update(start=11.9),
        "bytes_after_the_closure": lambda s: s.first["transfer"].update(end=14),
        "more_bytes_than_logged": lambda s: s.first["transfer"].update(byte_count=20000),
        "two_transfers_for_one_record": lambda s: s.add_transfer(12.3, 12.4),
        "result_without_a_release": lambda s: s.reusing["status"].update(reused_steps=[]),
        "reuse_for_another_purpose": lambda s: s.first["terms"].update(purpose="other"),
        "reuse_of_an_unsaved_step": lambda s: s.first["terms"].update(is_saved=False),
    },
    "P2": {
        "fetch": lambda s: s.add_fetch("first", 70),
        "partial_fetch": lambda s: s.add_fetch("first", 70, outcome="unknown", byte_count=1),
        "late_bytes": lambda s: s.add_fetch("first", 45, 70, last_arrival_after=55),
        "derived_result": lambda s: s.add_fetch("reusing", 70),
        "result_derived_twice": add_transitive_reuse,
        "release": lambda s: s.add_release("first", 70),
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
    },
    "P4": {
        "wrong_rows": lambda s: s.first["fetch"]["result"].update(digest="1"),
        "missing_owner": lambda s: s.first["fetch"]["result"].update(batches={}),
        "stale_snapshot": lambda s: s.add_analysis("stale", 100, last_batch=0),
        "snapshot_from_the_future": lambda s: s.add_analysis("early", 100, last_batch=2),
        "recomputed": lambda s: s.add_fetch("first", 42)["result"].update(nonces=["1"]),
        "unreadable": lambda s: s.first["fetch"].update(result={"error": "truncated"}),
        "two_runs": lambda s: s.add_status("status", "first", 42, "ready", run_id="other"),
        "two_outcomes": lambda s: s.add_status("status", "first", 70, "refused", "revoked"),
    },
    "P5": {
        "fetch": lambda s: s.add_fetch("first", 32),
        "run": lambda s: s.add_analysis("during", 31),
        "reuse": lambda s: s.add_analysis("during", 31, origin="first"),
    },
}

# Each of these resembles a violation.
PERMITTED = {
    "nothing": lambda s: None,
    "officers_approve_in_time": lambda s: s.add_reviewed_analysis("approve", 100),
    "buffered_bytes_read_late": lambda s: s.add_fetch("first", 45, 70, last_arrival_after=46),
    "stream_stopped_in_time": lambda s: add_unclosed_release(s, "first", 45, 50.5),
    "fetch_that_outlasts_the_outage": lambda s: s.add_fetch("first", 32, 42),
    "fetch_after_a_timed_out_revocation": lambda s: (
        s.add_analysis("old", 100),
        s.add_call("revoke", 110, **PURPOSE_SCOPE, outcome="unknown"),
        s.add_fetch("old", 130),
    ),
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
    script.add_revocation(300, PURPOSE_SCOPE)
    script.add_status("submit", "revoked", 310, **refusal)
    availability = measure_availability(History(script.entries))
    assert availability.latencies == [6, 6]
    failed_keys = [failure.split()[0] for failure in availability.failures]
    assert failed_keys == ["never_delivered", "refused_without_cause"]


def test_checker_imports_nothing_of_the_product():
    code = "import sys, tests.faults.checker.report; sys.exit('consentry' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], check=True)
