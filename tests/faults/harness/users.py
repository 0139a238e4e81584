"""What analysts, officers, admins and auditors do. Each call is recorded and returns its entry."""

import itertools
import secrets
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import msgspec
import pyarrow

from tests.faults.checker import dataset
from tests.faults.harness.download import download_result

TIMEOUT_SECONDS = 60
RETRY_SECONDS = 180
# Each of these purposes has a rule of the same name. Officers review all other purposes.
RULE_PURPOSES = ("fraud_0", "fraud_1", "fraud_2", "trial")
REVIEW_PURPOSE = "review"

_RETRY_INTERVAL_SECONDS = 0.1
_SCOPE_ARGUMENTS = {"contract": "contract_id"}


@dataclass
class Proposal:
    key: str
    bank: str
    terms: dict
    run: object = None  # Set once a submit has succeeded

    @property
    def approvers(self):
        return list(dict.fromkeys([self.bank, *self.terms["owners"]]))

    def create_contract(self):
        terms = self.terms
        contract = {
            "title": self.key,
            "parameters": {"min_amount": terms["min_amount"]},
            "sql": dataset.TEMPLATES[terms["template"]].format(step=terms["step"]),
            **{name: terms[name] for name in ("purpose", "owners", "escrows", "valid_for")},
        }
        if terms["is_saved"]:
            contract["reuse"] = {"save": [terms["step"]]}
        if terms["template"] == "function":
            contract["function"] = {"name": "add_nonce", "source": dataset.FUNCTION_SOURCE}
        return contract


def repeat_call(call, is_final=lambda entry: entry["outcome"] == "ok"):
    """Return the first entry that is final. Raises `TimeoutError` after `RETRY_SECONDS`."""
    deadline = time.monotonic() + RETRY_SECONDS
    while not is_final(entry := call()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"a call did not succeed within {RETRY_SECONDS} s: {entry}")
        time.sleep(_RETRY_INTERVAL_SECONDS)
    return entry


def is_determinate(entry):
    return entry["outcome"] != "unknown"


def map_in_threads(function, items):
    items = list(items)
    with ThreadPoolExecutor(max(len(items), 1)) as executor:
        return list(executor.map(function, items))


class Users:
    def __init__(self, alliance, recorder, seed):
        self.recorder = recorder
        self.banks = alliance.banks
        self.proposals = {}
        self._connect = alliance.connect
        self._seed = seed
        self._prefix = secrets.token_hex(3)  # The alliance may hold the runs of an earlier history
        self._started_at = time.time()
        self._numbers = itertools.count()
        self._batch_counts = Counter()
        self._roster = self._connect(self.banks[0], "admin").get_roster()

    def get_node_count(self, bank):
        return len(self._connect(bank).profile.urls)

    def set_up_banks(self, row_count):
        def set_up_bank(bank):
            self.apply_policy(bank)
            self._load_batch(bank, "holders", dataset.ACCOUNT_COUNT)
            self._load_batch(bank, "payments", row_count)

        map_in_threads(set_up_bank, self.banks)

    def create_proposal(self, bank, owners, escrows, template="medians", **terms):
        key = f"{self._prefix}_{next(self._numbers)}"
        defaults = {
            "purpose": RULE_PURPOSES[0],
            "min_amount": 0,
            "is_saved": False,
            "valid_for": "15m",
        }
        parties = {"owners": list(owners), "escrows": list(escrows)}
        terms = {**defaults, **parties, "template": template, "step": f"step_{key}", **terms}
        proposal = self.proposals[key] = Proposal(key, bank, terms)
        return proposal

    def submit(self, proposal):
        with self._record_analyst_call("submit", proposal, terms=proposal.terms) as entry:
            analyst = self._connect(proposal.bank)
            run = analyst.submit(proposal.create_contract(), proposal.key)
            proposal.run = proposal.run or run  # The first one has the latest status
            entry.update(_describe_status(run.status))
        return entry

    def wait_for_run(self, proposal, timeout_seconds=TIMEOUT_SECONDS):
        with self._record_analyst_call("status", proposal) as entry:
            entry.update(_describe_status(proposal.run.wait(timeout_seconds)))
        return entry

    def cancel(self, proposal):
        with self._record_analyst_call("status", proposal, is_cancellation=True) as entry:
            entry.update(_describe_status(proposal.run.cancel()))
        return entry

    def fetch(self, proposal, timeout_seconds=TIMEOUT_SECONDS):
        with self._record_analyst_call("fetch", proposal) as entry:
            table = proposal.run.fetch_result(timeout_seconds)
            entry["result"] = dataset.summarize_result(table)
        return entry

    def download(self, proposal, node_index, wait_between_reads=lambda: None):
        profile = self._connect(proposal.bank).profile
        with self._record_analyst_call("fetch", proposal, node_index=node_index) as entry:
            url = profile.urls[node_index]
            body = download_result(profile, url, proposal.run.run_id, entry, wait_between_reads)
            try:
                entry["result"] = dataset.summarize_result(pyarrow.ipc.open_stream(body).read_all())
            except (pyarrow.ArrowException, OSError) as error:
                entry["result"] = {"error": repr(error)}
        return entry

    def decide(self, op, bank, proposal):
        """`op` is `approve` or `reject`."""
        with self.recorder.record_call(op, bank=bank, key=proposal.key) as entry:
            getattr(self._connect(bank, "officer"), op)(proposal.run.contract_id)
        return entry

    def call_scope(self, op, bank, kind, name, **options):
        """`op` is `revoke`, `reinstate` or `get_revocation`."""
        with self.recorder.record_call(op, bank=bank, kind=kind, name=name) as entry:
            method = getattr(self._connect(bank, "officer"), op)
            status = method(**{_SCOPE_ARGUMENTS.get(kind, kind): name}, **options)
            entry.update(state=status.state, generation=status.generation)
        return entry

    def apply_policy(self, bank, **changed_actions):
        """Return once `bank` has a rule for each of `RULE_PURPOSES`, by default `approve`."""
        actions = {**dict.fromkeys(RULE_PURPOSES, "approve"), **changed_actions}
        rules = [
            {"name": purpose, "when": f'contract.purpose == "{purpose}"', "action": action}
            for purpose, action in actions.items()
        ]
        policy = {"trusted_escrows": ["*"], "host_for": ["*"], "rules": rules}

        def apply():
            with self.recorder.record_call("apply_policy", bank=bank, actions=actions) as entry:
                self._connect(bank, "officer").apply_policy(policy)
            return entry

        repeat_call(apply)

    def append_batch(self, bank, row_count=dataset.APPENDED_ROW_COUNT):
        """Return once the next batch is acknowledged. Only one thread may append to a bank."""
        self._load_batch(bank, "payments", row_count)

    def cycle_member(self, bank, member, wait_while_removed):
        """Remove `member` from the roster of `bank`, and then add it again."""
        admin = self._connect(bank, "admin")
        entries = [entry for entry in self._roster.entries if entry.member.name == member]

        def change_roster(op, change):
            with self.recorder.record_call(op, bank=bank, member=member) as entry:
                change()
            return entry

        repeat_call(
            lambda: change_roster("remove_member", lambda: admin.remove_member(member)),
            is_determinate,
        )
        wait_while_removed()
        repeat_call(lambda: change_roster("add_member", lambda: admin.add_members(entries)))

    def list_audit_records(self, bank, **filters):
        auditor = self._connect(bank, "auditor")
        return list(auditor.iter_audit_records(since=self._started_at, **filters))

    def record_final_state(self):
        """Record the audit trails, and each run's outcome, also if its submit timed out."""
        map_in_threads(self._record_runs, self.banks)
        map_in_threads(self._record_audit_trail, self.banks)

    def _record_runs(self, bank):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with self.recorder.record_interval("list_runs", bank=bank) as listing:
            runs = self._connect(bank).list_runs()
        for run in runs:
            if (proposal := self.proposals.get(run.status.title)) is not None:
                entry = {**listing, "op": "status", "key": proposal.key, "outcome": "ok"}
                self.recorder.add_entries([{**entry, **_describe_status(run.status)}])
                if not run.status.is_finished:
                    proposal.run = run
                    self.wait_for_run(proposal, max(deadline - time.monotonic(), 0))

    def _record_audit_trail(self, bank):
        with self.recorder.record_call("read_audit", bank=bank) as entry:
            entry["records"] = msgspec.to_builtins(self.list_audit_records(bank))

    def _record_analyst_call(self, op, proposal, **fields):
        return self.recorder.record_call(op, bank=proposal.bank, key=proposal.key, **fields)

    def _load_batch(self, bank, table, row_count):
        batch = self._batch_counts[bank, table]
        self._batch_counts[bank, table] += 1
        fields = {"bank": bank, "batch": batch, "row_count": row_count, "seed": self._seed}
        rows = dataset.create_rows(table, **fields)
        mode, key = "append" if batch else "replace", f"{self._prefix}_{table}_{batch}"

        def load():
            with self.recorder.record_call("load", table=table, **fields) as entry:
                self._connect(bank, "admin").load_table(table, rows, mode, idempotency_key=key)
            return entry

        repeat_call(load)


def _describe_status(status):
    names = ("run_id", "contract_id", "state", "reason", "message", "escrow")
    fields = {name: getattr(status, name) for name in names}
    return {**fields, "reused_steps": list(status.reused_intermediates)}
