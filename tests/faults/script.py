"""Builds scripted histories for the tests of the checker."""

from tests.faults.checker.dataset import PooledTables, format_partitioned_query
from tests.faults.checker.history import History
from tests.faults.checker.promises import check_promises
from tests.faults.harness.proposal import DEFAULT_TERMS

BANKS = ("a", "b", "e")
RULES = ("fraud", "fraud_0", "other", "function")
CONTRACT_SCOPE = {"bank": "b", "kind": "contract", "name": "contract_first"}


class Script:
    """`a` requests, `b` owns, and `e` is the escrow. Times are seconds."""

    def __init__(self):
        self.entries, self.transfers, self.events = [], [], []
        self.records = {bank: [] for bank in BANKS}
        for bank in BANKS:
            self.add_policy(bank, 0, **dict.fromkeys(RULES, "approve"))
            self.add_call("read_audit", 1000, bank=bank, records=self.records[bank])
        self.add_call("read_transfers", 999, transfers=self.transfers)
        self.add_call("read_node_events", 1001, events=self.events)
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
        details = {"snapshot_id": f"{table}_{batch}"}
        rows = {"table": table, "batch": batch, "row_count": 600, "seed": 1}
        self.add_call("load", start, bank="b", **rows, **details)
        self.add_record("b", "table_load", start, details=details)

    def add_policy(self, bank, start, **actions):
        fields = {"bank": bank, "actions": actions, "retains_inputs": True}
        self.add_call("apply_policy", start, **fields, version=start)
        rules = [{"name": name, "action": action} for name, action in actions.items()]
        details = {"version": start, "policy": {"rules": rules}}
        return self.add_record(bank, "policy", start, details=details)

    def add_event(self, event, time, **fields):
        self.events.append({"event": event, "time": time, **fields})
        return self.events[-1]

    def add_internal_fetch(self, kind, attempt, time, sender="e/0", receiver="e/1"):
        """Add a complete fetch of 9,000 bytes, and return its transfer."""
        ends, fetch_id = {"sender": sender, "receiver": receiver}, len(self.events)
        sizes = {"request_bytes": 99, "block_bytes": {"piece": 9000} if kind == "step_copy" else {}}
        self.add_event("fetch", time, fetch_id=fetch_id, kind=kind, **attempt, **ends, **sizes)
        self.add_event("fetch_end", time + 0.2, fetch_id=fetch_id, byte_count=9000)
        transfer = self.add_transfer(time, time + 0.1)
        transfer.update(ends)
        return transfer

    def add_removal(self, start, end, member="a", unconfirmed_ids=()):
        """`b` removes `member` from its roster, and adds it again."""
        fields = {"bank": "b", "member": member, "unconfirmed_ids": unconfirmed_ids}
        for op, time in (("remove_member", start), ("add_member", end)):
            self.add_call(op, time, **fields, version=time)
            self.add_record("b", "roster_change", time, details={"version": time})

    def add_permits(self, key, attempt_kind, time, holder="e/0"):
        """Return the fields that name the attempt."""
        names = {"contract_id": f"contract_{key}", "run_id": f"run_{key}"}
        attempt = {**names, "attempt_id": f"{key}/{time}"}
        details = {"attempt_kind": attempt_kind, "holder": holder}
        for bank in "ab":
            self.add_record(bank, "permit", time, **attempt, details=details)
        return attempt

    def remove_record(self, bank, kind, time):
        (record,) = [r for r in self.records[bank] if (r["kind"], r["time"]) == (kind, time)]
        self.records[bank].remove(record)

    def add_revocation(self, start, scope):
        self.add_call("revoke", start, **scope, generation=0)
        details = {"scope": f"{scope['kind']} {scope['name']}", "generation": 0}
        return self.add_record(scope["bank"], "revocation", start, details=details)

    def add_release(self, key, time, table="payments", attempt=None):
        details = {"sender": "b/0", "receiver": "e/0", "is_complete": True, "closed_at": time + 1}
        details["snapshot_id"] = table
        flow = {"table": table, "columns": ["account_id"], "destination": "e", "byte_count": 9000}
        attempt = attempt or self.add_permits(key, "execution", time)
        return self.add_record("b", "release", time, details=details, **attempt, **flow)

    def add_join_keys(self, time, end):
        """Add a run that is still waiting for its inputs, and the keys that it sent."""
        terms = {**self.reusing["terms"], "template": "wires_by_key", "step": "unused"}
        terms["purpose"] = "fraud_0"
        self.add_status("submit", "keys", 100, "running", bank="a", terms=terms)
        self.add_status("status", "keys", 200, "refused", "cancelled")
        ends = {"sender": "e/0", "receiver": "b/0"}
        flow = {"table": "payments", "columns": ["note"], "destination": "b", "details": ends}
        record = self.add_record(
            "e", "join_keys", time, **self.add_permits("keys", "execution", 101), **flow
        )
        transfer = self.add_transfer(time + 0.1, end, 50_000)
        transfer.update(kind="join_keys", **ends)
        return {"terms": terms, "record": record, "transfer": transfer}

    def add_transfer(self, start, end, byte_count=9000):
        ends = {"kind": "release", "sender": "b/0", "receiver": "e/0"}
        self.transfers.append({**ends, "start": start, "end": end, "byte_count": byte_count})
        return self.transfers[-1]

    def add_fetch(self, key, start, end=None, last_batch=1, **fields):
        pooled = PooledTables([entry for entry in self.entries if entry["op"] == "load"])
        result = pooled.compute_summary("join", 0, {"b": last_batch})
        self.add_record("e", "delivery", start, **self.add_permits(key, "delivery", start))
        return self.add_call("fetch", start, end, key=key, result=result, **fields)

    def add_status(self, op, key, start, state, reason=None, **fields):
        names = {"key": key, "run_id": f"run_{key}", "contract_id": f"contract_{key}"}
        fields = {**names, "state": state, "reason": reason, "reused_steps": [], **fields}
        return self.add_call(op, start, **fields)

    def add_analysis(self, key, start, origin=None, last_batch=1, **terms):
        """Add a run that delivers within 6 seconds, and return its entries by name."""
        parties = {"owners": ["b"], "escrows": ["e"], "purpose": "fraud"}
        terms = {**DEFAULT_TERMS, **parties, "template": "join", "step": key, **terms}
        self.add_status("submit", key, start, "running", bank="a", terms=terms)
        entries = {"terms": terms}
        for bank in "ab":
            entries[bank] = self.add_record(bank, "approval", start, contract_id=f"contract_{key}")
        attempt = self.add_permits(key, "execution", start + 0.2)
        if origin is None:
            entries["release"] = self.add_release(key, start + 2, attempt=attempt)
            entries["transfer"] = self.add_transfer(start + 2.1, start + 2.2)
            self.add_release(key, start + 0.5, "holders", attempt)
        steps = [origin] if origin else []
        entries["status"] = self.add_status("status", key, start + 3, "ready", reused_steps=steps)
        entries["fetch"] = self.add_fetch(key, start + 5, last_batch=last_batch)
        return entries

    def add_partitioned_analysis(self, payee):
        """Add a run of which `a` fetches the partition of `payee`."""
        entries = self.add_analysis("partitioned", 100, template="rows", partition_banks=["a", "b"])
        self.remove_record("b", "release", 100.5)  # It reads no holders.
        entries["release"]["columns"] = ["amount"]
        sql = f"FROM ({format_partitioned_query('{}', ['a', 'b'])}) WHERE payee = '{payee}'"
        pooled = PooledTables([entry for entry in self.entries if entry["op"] == "load"])
        entries["fetch"].update(bank="a", result=pooled.compute_summary("rows", 0, {"b": 1}, sql))

    def add_reviewed_analysis(self, op, decided_at, condition=None):
        self.add_call("approve", 100, bank="a", key="reviewed", condition=None)
        self.add_call(op, decided_at, bank="b", key="reviewed", condition=condition)
        self.add_record("b", "rejection", 100, contract_id="contract_reviewed")
        return self.add_analysis("reviewed", 100, purpose="review")

    def get_states(self):
        return {name: v.state for name, v in check_promises(History(self.entries)).items()}
