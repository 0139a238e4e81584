"""What analysts, officers, admins and auditors do. Each call is recorded and returns its entry."""

import itertools
import math
import secrets
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial

import msgspec
import pyarrow

from tests.faults.checker import dataset
from tests.faults.harness.download import Downloader
from tests.faults.harness.proposal import DEFAULT_TERMS, RULE_PURPOSES, Proposal

TIMEOUT_SECONDS = 60
RETRY_SECONDS = 180

_RETRY_INTERVAL_SECONDS = 0.1
_CONSOLE_ATTEMPT_COUNT = 3
_COMMAND_LINE_SOURCE = "from consentry.cli.main import main; main()"
_SCOPE_ARGUMENTS = {"contract": "contract_id"}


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
    def __init__(self, alliance, recorder, seed, retaining_banks=(), new_banks=()):
        """The policies of `retaining_banks` let escrows retain inputs, so they resend few rows.

        `new_banks` are in no other bank's roster until `admit_member`.
        """
        self.recorder = recorder
        self.banks = [bank for bank in alliance.banks if bank not in new_banks]
        self.new_banks = new_banks
        self.retaining_banks = retaining_banks
        self.proposals = {}
        self._alliance = alliance
        self.connect = alliance.connect
        self._seed = seed
        self.key_prefix = secrets.token_hex(3)  # The alliance may hold runs of an earlier history
        self._started_at = time.time()
        self._numbers = itertools.count()
        self._batch_counts = Counter()
        self._roster = self.connect(alliance.banks[-1], "admin").get_roster()
        function = {"name": "add_nonce", "source": dataset.FUNCTION_SOURCE}
        contract = {"purpose": "hashing", "owners": self.banks[:1], "function": function}
        self._function_hash = self.connect(self.banks[0]).explain(contract).function_hash

    def get_node_count(self, bank):
        return len(self.connect(bank).profile.urls)

    def set_up_banks(self, row_count):
        def set_up_bank(bank):
            self.apply_policy(bank)
            self._load_batch(bank, "holders", dataset.ACCOUNT_COUNT)
            self._load_batch(bank, "payments", row_count)

        map_in_threads(set_up_bank, self._alliance.banks)

    def load_wires(self):
        map_in_threads(lambda bank: self._load_batch(bank, "wires", dataset.WIRE_COUNT), self.banks)

    def load_archives(self):
        def load_archive(bank):
            for _ in range(dataset.ARCHIVE_BATCH_COUNT):
                self._load_batch(bank, "archive", dataset.ARCHIVE_BATCH_ROW_COUNT)

        map_in_threads(load_archive, self.banks)

    def create_proposal(self, bank, owners, escrows, template="medians", **terms):
        key = f"{self.key_prefix}_{next(self._numbers)}"
        parties = {"owners": list(owners), "escrows": list(escrows)}
        terms = {**DEFAULT_TERMS, **parties, "template": template, "step": f"step_{key}", **terms}
        proposal = self.proposals[key] = Proposal(key, bank, terms)
        return proposal

    def create_attaching_proposal(self, origin):
        """`origin` is a ready run of `rows`. Only one of its owners is listed again."""
        terms, escrows = origin.terms, [origin.run.status.escrow]
        proposal = self.create_proposal(
            origin.bank,
            terms["owners"][:1],
            escrows,
            "attached",
            purpose=terms["purpose"],
            approvers=origin.approvers,
            attached_key=origin.key,
        )
        amounts = pyarrow.table({"amount": dataset.ATTACHED_AMOUNTS})
        proposal.attachments = {"earlier": origin.run, "amounts": amounts}
        return proposal

    def submit(self, proposal):
        with self._record_analyst_call("submit", proposal, terms=proposal.terms) as entry:
            analyst = self.connect(proposal.bank)
            run = analyst.submit(
                proposal.create_contract(), proposal.key, attachments=proposal.attachments
            )
            proposal.run = proposal.run or run  # The first one has the latest status
            entry.update(describe_status(run.status))
        return entry

    def wait_for_run(self, proposal, timeout_seconds=TIMEOUT_SECONDS):
        with self._record_analyst_call("status", proposal) as entry:
            entry.update(describe_status(proposal.run.wait(timeout_seconds)))
        return entry

    def cancel(self, proposal):
        with self._record_analyst_call("status", proposal, is_cancellation=True) as entry:
            entry.update(describe_status(proposal.run.cancel()))
        return entry

    def start_second_run(self, proposal):
        proposal.has_second_run = True
        with self._record_analyst_call("start_run", proposal) as entry:
            run = self.connect(proposal.bank).start_run(proposal.run.contract_id)
            entry.update(describe_status(run.wait(TIMEOUT_SECONDS)))
        return entry

    def fetch_second_result(self, proposal):
        """Run a contract again within its `max_runs`. Return the entry of the last call."""
        proposal.has_second_run, runs = True, []

        def start_run():
            with self._record_analyst_call("rerun", proposal) as entry:
                analyst = self.connect(proposal.bank)
                runs.append(analyst.start_run(proposal.run.contract_id, f"{proposal.key}_second"))
            return entry

        if (entry := repeat_call(start_run, is_determinate))["outcome"] == "ok":
            with self._record_fetch(proposal, is_rerun=True) as entry:
                entry["result"] = dataset.summarize_result(runs[-1].fetch_result(TIMEOUT_SECONDS))
        return entry

    def fetch(self, proposal, timeout_seconds=TIMEOUT_SECONDS):
        with self._record_fetch(proposal) as entry:
            run = proposal.run
            if proposal.recipient != proposal.bank:
                run = self.connect(proposal.recipient).get_run(run.run_id)
            entry["result"] = dataset.summarize_result(run.fetch_result(timeout_seconds))
        return entry

    def download(self, proposal, node_index, wait_between_reads=lambda: None, bank=None):
        """Fetch as curl does, with no receipt. The analyst of another `bank` is no recipient."""
        op, bank = "foreign_fetch" if bank else "fetch", bank or proposal.recipient
        fields = {"bank": bank, "key": proposal.key, "node_index": node_index, "client": "curl"}
        with (
            self.recorder.record_call(op, **fields) as entry,
            self._create_downloader(bank, node_index, wait_between_reads) as downloader,
        ):
            entry["result"] = _summarize_body(downloader.read_result(proposal.run.run_id, entry))
        return entry

    def download_in_console(
        self, proposal, node_index, wait_between_reads=lambda: None, preview_bytes=math.inf
    ):
        """Fetch as `fetchResult` in the console's `results/delivery.js` does."""
        bank, fields = proposal.recipient, {"node_index": node_index, "client": "console"}
        with self._create_downloader(bank, node_index, wait_between_reads) as downloader:
            for attempt in range(1, _CONSOLE_ATTEMPT_COUNT + 1):
                with self._record_fetch(proposal, **fields) as entry:
                    run_id = proposal.run.run_id
                    body = downloader.read_result_with_receipt(run_id, entry, preview_bytes)
                    entry["result"] = _summarize_body(body)
                if is_determinate(entry) or entry.get("byte_count", 0) > preview_bytes:
                    break
                time.sleep(0.2 * attempt)
        return entry

    def decide(self, op, bank, proposal, condition=None):
        """`op` is `approve` or `reject`. An approval may add a key of `dataset.CONDITIONS`."""
        arguments = [dataset.CONDITIONS[condition]] if condition else []
        fields = {"bank": bank, "key": proposal.key, "condition": condition}
        with self.recorder.record_call(op, **fields) as entry:
            getattr(self.connect(bank, "officer"), op)(proposal.run.contract_id, *arguments)
        return entry

    def call_scope(self, op, bank, kind, name, **options):
        """`op` is `revoke`, `reinstate` or `get_revocation`."""
        if op == "revoke":
            options["in_advance"] = True  # A fault can delay the proposal that the scope names
        with self.recorder.record_call(op, bank=bank, kind=kind, name=name) as entry:
            method = getattr(self.connect(bank, "officer"), op)
            status = method(**{_SCOPE_ARGUMENTS.get(kind, kind): name}, **options)
            entry.update(state=status.state, generation=status.generation)
        return entry

    def apply_policy(self, bank, **changed_actions):
        """Return once `bank` has a rule for each of `RULE_PURPOSES`, by default `approve`."""
        actions = {**dict.fromkeys(RULE_PURPOSES, "approve"), **changed_actions}
        actions[dataset.FUNCTION_RULE] = actions[dataset.MONITOR_RULE] = "approve"
        rules = [self._create_rule(name, action) for name, action in actions.items()]
        policy = {"trusted_escrows": ["*"], "host_for": ["*"], "rules": rules}
        if retains_inputs := bank in self.retaining_banks:
            names = dict.fromkeys(("columns", "escrows", "purposes"), ("*",))
            policy["retained_inputs"] = [{"table": "*", "retention": "1h", **names}]

        def apply():
            fields = {"bank": bank, "actions": actions, "retains_inputs": retains_inputs}
            with self.recorder.record_call("apply_policy", **fields) as entry:
                entry["version"] = self.connect(bank, "officer").apply_policy(policy)
            return entry

        repeat_call(apply)

    def append_batch(self, bank, row_count=dataset.APPENDED_ROW_COUNT):
        """Return once the next batch is acknowledged. Only one thread may append to a bank."""
        self._load_batch(bank, "payments", row_count)

    @contextmanager
    def remove_member(self, bank, member):
        """Remove `member` from the roster of `bank`, and add it again on exit."""
        remove = partial(self.connect(bank, "admin").remove_member, member)
        repeat_call(
            lambda: self._change_roster("remove_member", bank, member, remove), is_determinate
        )
        try:
            yield
        finally:
            self._add_member(bank, member)

    def abandon_permits(self, bank):
        """Abandon each open delivery to a member that `bank` has removed."""
        officer = self.connect(bank, "officer")
        with self.recorder.record_call("abandon", bank=bank, contract_ids=[]) as entry:
            if permits := officer.list_abandonable_permits():
                entry["contract_ids"] = [item.contract_id for item in permits]
                officer.abandon_permits([item.attempt_id for item in permits], reason="Unreachable")

    def admit_member(self, member):
        """Add one of `new_banks` to the roster of every other bank."""
        with self.recorder.record_interval("admit_member", member=member):
            map_in_threads(lambda bank: self._add_member(bank, member), self.banks)

    def list_audit_records(self, bank, **filters):
        auditor = self.connect(bank, "auditor")
        return list(auditor.iter_audit_records(since=self._started_at, **filters))

    def record_final_state(self):
        """Record the audit trails, and each run's outcome, also if its submit timed out."""
        map_in_threads(self._record_runs, self._alliance.banks)
        map_in_threads(self._record_audit_trail, self._alliance.banks)

    def record_holdings(self, bank):
        """Record the contracts of which escrows still store data of `bank`."""

        def list_holdings():
            with self.recorder.record_call("list_holdings", bank=bank) as entry:
                holdings = self.connect(bank, "officer").list_holdings()
                entry["contract_ids"] = sorted(
                    {item.child_contract_id or item.contract_id for item in holdings}
                )
                entry["object_ids"] = [holding.object_id for holding in holdings]
            return entry

        repeat_call(list_holdings)

    def verify_audit_export(self, bank):
        """Record what `consentry audit export` or `consentry audit verify` objects to."""
        path = self.recorder.path.with_name(f"audit_{bank}.jsonl")
        profile = self._alliance.get_profile_path(bank, "auditor")
        member_files = (self._alliance.directory / "members").iterdir()
        commands = ["export", path, "--profile", profile], ["verify", path, *member_files]
        with self.recorder.record_interval("verify_audit", bank=bank, problem=None) as entry:
            for arguments in commands:
                command = [sys.executable, "-c", _COMMAND_LINE_SOURCE, "audit", *arguments]
                process = subprocess.run(command, capture_output=True, text=True)
                if process.returncode:
                    entry["problem"] = f"exit code {process.returncode}: {process.stderr[-2000:]}"
                    return
        path.unlink()

    def _add_member(self, bank, member):
        entries = [entry for entry in self._roster.entries if entry.member.name == member]
        add = partial(self.connect(bank, "admin").add_members, entries)
        repeat_call(lambda: self._change_roster("add_member", bank, member, add))

    def _change_roster(self, op, bank, member, send_request):
        with self.recorder.record_call(op, bank=bank, member=member) as entry:
            roster = send_request()
            entry["version"] = roster.version
            entry["unconfirmed_ids"] = [item.contract_id for item in roster.unconfirmed_permits]
        return entry

    def _create_rule(self, name, action):
        purpose, options = name, {}
        if name == dataset.FUNCTION_RULE:
            purpose, options = dataset.FUNCTION_PURPOSE, {"function_hashes": [self._function_hash]}
        elif name in dataset.JOIN_KEY_RULES and action == "approve":
            options = {"allow_join_keys": True}
        elif name == dataset.MONITOR_RULE:
            options = {"allow_standing": True}
        when = f'contract.purpose == "{purpose}"'
        return {"name": name, "when": when, "action": action, **options}

    def _create_downloader(self, bank, node_index, wait_between_reads):
        return closing(Downloader(self.connect(bank).profile, node_index, wait_between_reads))

    def _record_runs(self, bank):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with self.recorder.record_interval("list_runs", bank=bank) as listing:
            runs = self.connect(bank).list_runs()
        for run in runs:
            proposal = self.proposals.get(run.status.title)
            if proposal and (not proposal.has_second_run or run.run_id == proposal.run.run_id):
                entry = {**listing, "op": "status", "key": proposal.key, "outcome": "ok"}
                self.recorder.add_entries([{**entry, **describe_status(run.status)}])
                if not run.status.is_finished:
                    proposal.run = run
                    self.wait_for_run(proposal, max(deadline - time.monotonic(), 0))

    def _record_audit_trail(self, bank):
        with self.recorder.record_call("read_audit", bank=bank) as entry:
            entry["records"] = msgspec.to_builtins(self.list_audit_records(bank))

    def _record_analyst_call(self, op, proposal, **fields):
        return self.recorder.record_call(op, bank=proposal.bank, key=proposal.key, **fields)

    def _record_fetch(self, proposal, **fields):
        fields.update(bank=proposal.recipient, key=proposal.key)
        return self.recorder.record_call("fetch", **fields)

    def _load_batch(self, bank, table, row_count):
        batch = self._batch_counts[bank, table]
        self._batch_counts[bank, table] += 1
        fields = {"bank": bank, "batch": batch, "row_count": row_count, "seed": self._seed}
        rows = dataset.create_rows(table, **fields)
        mode, key = "append" if batch else "replace", f"{self.key_prefix}_{table}_{batch}"

        def load():
            with self.recorder.record_call("load", table=table, **fields) as entry:
                admin = self.connect(bank, "admin")
                info = admin.load_table(table, rows, mode, idempotency_key=key)
                entry["snapshot_id"] = info.snapshot_id
            return entry

        repeat_call(load)


def _summarize_body(body):
    try:
        return dataset.summarize_result(pyarrow.ipc.open_stream(body).read_all())
    except (pyarrow.ArrowException, OSError) as error:
        return {"error": repr(error)}


def describe_status(status):
    names = ("run_id", "contract_id", "state", "reason", "message", "escrow")
    fields = {name: getattr(status, name) for name in names}
    fields["contract_id"] = status.executed_contract_id
    return {**fields, "reused_steps": list(status.reused_intermediates)}
