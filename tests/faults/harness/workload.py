"""The seeded load of a fault run: open-loop analyses, and what officers and admins do meanwhile."""

import math
import random
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from tests.faults.checker.dataset import FUNCTION_RULE
from tests.faults.harness.analyses import SHORT_VALIDITY_SECONDS, draw_proposal, draw_weighted
from tests.faults.harness.case_table import CaseTable
from tests.faults.harness.monitors import Monitor
from tests.faults.harness.proposal import RULE_PURPOSES
from tests.faults.harness.users import TIMEOUT_SECONDS, is_determinate, map_in_threads, repeat_call

_THREAD_COUNT_MAX = 2000
_RECENT_RUN_COUNT = 60
_PROBE_COUNT = 3
_FIRST_WAVE_SECONDS = 15
_WAVE_INTERVAL_SECONDS = 150
# Every fourth wave follows an interval without load, in which nodes free caches and workers.
_IDLE_START_SECONDS = 250
_IDLE_END_SECONDS = _FIRST_WAVE_SECONDS + 2 * _WAVE_INTERVAL_SECONDS
_IDLE_PERIOD_SECONDS = 4 * _WAVE_INTERVAL_SECONDS
_PREVIEW_BYTES = 100_000
_DECISION_WEIGHTS = {("approve", None): 90, ("reject", None): 8, ("approve", "false_row_limit"): 2}
_SCOPE_KINDS = ("table", "purpose", "counterparty", "escrow", "rule")
_CASE_TEMPLATES = ("cases", "wide_cases")
_TOKENIZED_COLUMNS = {
    "rows": ["payments.payment_id", "payments.note"],
    "join_counts": ["payments.account_id"],
    "wires_safe_form": ["payments.account_id", "wires.note"],  # It has stages
}
_CASE_OWNER_COUNT = 2  # The second one lets escrows retain inputs
_ADMISSION_SECONDS = 8
_LASTING_EVERY_SECONDS = (53, 59, 60, 61)
_SHORT_SCHEDULE_SECONDS = 8


class Workload:
    """The seed fixes each actor's choices. Their interleaving is the machine's."""

    def __init__(self, users, load):
        self._users = users
        self._seed = load.seed
        self._rate = load.analyses_per_second
        self._wave_size = load.wave_size
        self._load = load
        self._executor = ThreadPoolExecutor(_THREAD_COUNT_MAX)
        self._stopped = threading.Event()
        self._ready_runs = deque(maxlen=_RECENT_RUN_COUNT)
        self._tasks = deque()
        self._started_at = time.monotonic()

    def __enter__(self):
        users = self._users
        scope_kinds = deque(("purpose", "rule") if self._load.schedule_count else _SCOPE_KINDS)
        for index in range(self._load.schedule_count):
            generator = random.Random(f"{self._seed}/schedules/{index}")
            arguments = generator.choice(_LASTING_EVERY_SECONDS), self._load.duration_seconds
            self._start_task(self._run_monitor, generator, *arguments, index % 20 == 0)
        self._start_actor("monitors", 15, self._start_short_monitor)
        for bank in users.banks[:_CASE_OWNER_COUNT]:
            table = CaseTable(users, bank, self._seed)
            table.create_table()
            self._start_task(self._change_table, table, random.Random(f"{self._seed}/cases/{bank}"))
        for bank in users.new_banks:
            self._start_task(self._admit_member, bank)
        self._start_actor("cases", 2, partial(self._start_task, self._read_cases))
        self._start_actor("analyses", 1 / self._rate, self._start_analysis)
        self._start_actor("attachments", 4, partial(self._start_task, self._chain_runs))
        self._start_actor("tokens", 4, self._start_tokenized_analysis)
        self._start_actor("refetches", 4 / self._rate, self._start_refetch)
        self._start_actor("contracts", 12 / self._rate, self._start_contract_revocation)
        self._start_actor("scopes", 3, partial(self._cycle_scope, scope_kinds))
        self._start_actor("policies", 4, self._cycle_policy)
        self._start_actor("retention", 8, self._cycle_retention)
        self._start_actor("rosters", 45, self._cycle_roster)
        for bank in users.banks:
            self._start_actor(bank, 30, lambda _, bank=bank: users.append_batch(bank))
        self._start_task(self._start_waves)
        return self

    def __exit__(self, *_):
        self._stopped.set()
        while self._tasks:  # A task may start others
            self._tasks.popleft().result()
        self._executor.shutdown()
        with self._users.recorder.record_errors():
            map_in_threads(self._deliver_twice, self._list_final_proposals())

    def _start_task(self, function, *arguments):
        def run_task():
            with self._users.recorder.record_errors():
                function(*arguments)

        self._tasks.append(self._executor.submit(run_task))

    def _start_actor(self, name, mean_interval_seconds, act):
        """Call `act` repeatedly, each time with a generator of its own."""
        generator = random.Random(f"{self._seed}/{name}")

        def run_actor():
            # The first action comes early, so that a short run has every kind.
            delay_seconds = generator.uniform(0, min(mean_interval_seconds, 10))
            while not self._stopped.wait(delay_seconds):
                if not self._is_idle():
                    act(random.Random(generator.random()))
                delay_seconds = generator.expovariate(1 / mean_interval_seconds)

        self._start_task(run_actor)

    def _is_idle(self):
        seconds = (time.monotonic() - self._started_at) % _IDLE_PERIOD_SECONDS
        return _IDLE_START_SECONDS <= seconds < _IDLE_END_SECONDS

    def _start_analysis(self, generator):
        self._start_task(self._run_analysis, generator, draw_proposal(generator, self._users))

    def _start_tokenized_analysis(self, generator):
        """Neither escrow may hold the key, and the recipient need not be an approver."""
        first_escrow, second_escrow, recipient, *owners = generator.sample(self._users.banks, 5)
        template = generator.choice(list(_TOKENIZED_COLUMNS))
        proposal = self._users.create_proposal(
            owners[0],
            owners,
            [first_escrow, second_escrow],
            template,
            recipient=generator.choice([None, recipient]),
            tokenize=_TOKENIZED_COLUMNS[template],
        )
        self._start_task(self._run_analysis, generator, proposal)

    def _start_waves(self):
        generator, delay_seconds = random.Random(f"{self._seed}/waves"), _FIRST_WAVE_SECONDS
        while not self._stopped.wait(delay_seconds):
            barrier = threading.Barrier(max(self._wave_size, 1))
            for _ in range(self._wave_size):
                self._start_task(self._join_wave, barrier, random.Random(generator.random()))
            delay_seconds = _WAVE_INTERVAL_SECONDS

    def _join_wave(self, barrier, generator):
        proposal = draw_proposal(generator, self._users)
        barrier.wait()
        self._run_analysis(generator, proposal)

    def _run_analysis(self, generator, proposal):
        users = self._users
        if generator.random() < 0.1:
            self._start_task(users.submit, proposal)
        if repeat_call(partial(users.submit, proposal), is_determinate)["outcome"] != "ok":
            return
        for bank in proposal.reviewing_banks:
            op, condition = draw_weighted(generator, _DECISION_WEIGHTS)
            decide = partial(users.decide, op, bank, proposal, condition)
            self._start_task(self._review_contract, decide, proposal, generator.random())
        if generator.random() < 0.06:
            bank = generator.choice(proposal.approvers)
            self._start_task(self._revoke_contract, bank, proposal, generator.uniform(0, 0.6))
        if generator.random() < 0.02:
            self._start_task(_call_later, generator.uniform(0, 0.6), users.cancel, proposal)
        if users.wait_for_run(proposal).get("state") != "ready":
            return
        self._ready_runs.append(proposal)
        if generator.random() < 0.25 or proposal.terms["template"] == "rows":
            self._start_task(self._download_result, generator.random(), proposal)
        if generator.random() < 0.04 and proposal.terms["max_runs"] == 1:
            self._start_task(users.start_second_run, proposal)
        if (valid_seconds := proposal.terms["valid_seconds"]) == SHORT_VALIDITY_SECONDS:
            self._start_task(_call_later, valid_seconds, users.fetch, proposal, 5)
        users.fetch(proposal)

    def _chain_runs(self, generator):
        """Attach a run to another, and revoke the first while the second runs or downloads."""
        users = self._users
        bank, other, escrow, *owners = generator.sample(users.banks, 5)
        banks = generator.choice([[], [bank, other], [bank, other, owners[0]]])
        origin = users.create_proposal(bank, owners, [escrow], "rows", partition_banks=banks)
        if not self._obtain_result(origin):
            return
        revoke = partial(self._revoke_contract, generator.choice(origin.approvers), origin)
        derived, is_early = users.create_attaching_proposal(origin), generator.random() < 0.2
        if is_early:
            self._start_task(revoke, generator.uniform(0, 0.6))
        # Each copy stands for the same run, as another recipient sees it.
        views = [replace(origin, terms=origin.terms | {"recipient": name}) for name in banks[1:]]
        views += [derived] if self._obtain_result(derived) else []
        for view in views:
            users.fetch(view)
            node_index = generator.randrange(users.get_node_count(view.recipient))
            self._start_task(users.download, view, node_index, partial(time.sleep, 0.1))
        if not is_early and generator.random() < 0.7:
            revoke(generator.uniform(0, 1))
        self._probe_runs(views[::-1])

    def _obtain_result(self, proposal):
        users = self._users
        return (
            repeat_call(partial(users.submit, proposal), is_determinate)["outcome"] == "ok"
            and users.wait_for_run(proposal).get("state") == "ready"
            and users.fetch(proposal)["outcome"] == "ok"
        )

    def _start_short_monitor(self, generator):
        is_revoked = generator.random() < 0.5
        self._start_task(self._run_monitor, generator, 2, _SHORT_SCHEDULE_SECONDS, is_revoked)

    def _run_monitor(self, generator, every_seconds, duration_seconds, is_revoked):
        monitor, windows = Monitor(self._users, generator, every_seconds), []
        self._stopped.wait(generator.uniform(0, duration_seconds / 20))
        if not monitor.submit():
            return

        def end_schedule():
            self._stopped.wait(duration_seconds * (generator.uniform(0.4, 1) if is_revoked else 1))
            if is_revoked:
                scope = (
                    generator.choice(monitor.proposal.approvers),
                    "contract",
                    monitor.contract_id,
                )
                repeat_call(partial(self._users.call_scope, "revoke", *scope))
                self._probe_runs(windows[::-1])
                self._stopped.wait(2 * every_seconds)
            monitor.stop()

        self._start_task(end_schedule)
        for window in monitor.iter_windows():
            windows.append(window)
            self._start_task(self._deliver_window, window)

    def _deliver_window(self, window):
        if repeat_call(partial(self._users.wait_for_run, window))["state"] == "ready":
            repeat_call(partial(self._users.fetch, window), is_determinate)

    def _change_table(self, table, generator):
        """A cycle always ends, so that even a short run has every kind of change."""
        while not self._stopped.wait(0.1):
            if not self._is_idle():
                table.run_change_cycle(
                    generator, lambda: self._stopped.wait(generator.uniform(0, 2))
                )

    def _read_cases(self, generator):
        requester, template = map(generator.choice, (self._users.banks, _CASE_TEMPLATES))
        self._run_twice(self._create_case_proposal(requester, template), generator.uniform(0, 2))

    def _create_case_proposal(self, requester, template):
        banks = self._users.banks
        parties = requester, banks[:_CASE_OWNER_COUNT], banks[-2:]
        return self._users.create_proposal(*parties, template, max_runs=2)

    def _run_twice(self, proposal, delay_seconds):
        """Return the entry of the last call, which is the first one that did not succeed."""
        users = self._users
        if (entry := repeat_call(partial(users.submit, proposal), is_determinate))[
            "outcome"
        ] != "ok":
            return entry
        users.wait_for_run(proposal)
        if (entry := users.fetch(proposal))["outcome"] != "ok":
            return entry
        self._stopped.wait(delay_seconds)
        return users.fetch_second_result(proposal)

    def _admit_member(self, member):
        def start_analysis(generator):
            parties = generator.choice(_list_roles(member, generator.sample(self._users.banks, 3)))
            self._start_task(self._run_twice, self._users.create_proposal(*parties, max_runs=2), 0)

        self._stopped.wait(_ADMISSION_SECONDS)
        self._users.admit_member(member)
        self._start_actor(member, 4, start_analysis)

    def _list_final_proposals(self):
        """They follow all faults and revocations, so each must deliver."""
        users = self._users
        roles = [parties for bank in users.new_banks for parties in _list_roles(bank, users.banks)]
        return [
            *(self._create_case_proposal(users.banks[0], name) for name in _CASE_TEMPLATES),
            *(users.create_proposal(*parties, max_runs=2) for parties in roles),
        ]

    def _deliver_twice(self, proposal):
        entry = self._run_twice(proposal, 0)
        assert entry["outcome"] == "ok", entry

    def _review_contract(self, decide, proposal, delay_seconds):
        deadline = time.monotonic() + TIMEOUT_SECONDS

        def is_final(entry):
            is_awaited = not proposal.run.status.is_finished and time.monotonic() < deadline
            # The contract may still be in transit, or in a scope that will be reinstated.
            is_early = entry.get("code") == "not_found" or entry["outcome"] == "refused"
            return is_determinate(entry) and not (is_early and is_awaited)

        repeat_call(partial(_call_later, delay_seconds, decide), is_final)

    def _download_result(self, seed, proposal):
        users, generator = self._users, random.Random(seed)
        wait_between_reads = partial(time.sleep, generator.choice([0, 0.02, 0.1]))
        arguments = proposal, generator.randrange(users.get_node_count(proposal.recipient))
        if generator.random() < 0.5:
            preview_bytes = generator.choice([_PREVIEW_BYTES, math.inf, math.inf])
            users.download_in_console(*arguments, wait_between_reads, preview_bytes)
        else:
            users.download(*arguments, wait_between_reads)
        if generator.random() < 0.1:
            other_banks = [bank for bank in users.banks if bank != proposal.recipient]
            users.download(proposal, 0, bank=generator.choice(other_banks))

    def _start_refetch(self, generator):
        if runs := list(self._ready_runs):
            self._start_task(self._users.fetch, generator.choice(runs), 5)

    def _start_contract_revocation(self, generator):
        """Revoke a finished run's contract. Prefer one that is being downloaded or reused."""
        if runs := list(self._ready_runs)[-10:]:
            weights = [4 if run.terms["template"] in ("rows", "join") else 1 for run in runs]
            (proposal,) = generator.choices(runs, weights)
            bank = generator.choice(proposal.approvers)
            self._start_task(self._revoke_contract, bank, proposal, 0)

    def _revoke_contract(self, bank, proposal, delay_seconds):
        time.sleep(delay_seconds)
        scope = bank, "contract", proposal.run.contract_id
        repeat_call(partial(self._users.call_scope, "revoke", *scope))
        step = proposal.terms["step"]
        derived = [p for p in list(self._ready_runs) if step in p.run.status.reused_intermediates]
        self._probe_runs([proposal, *derived])
        if proposal.terms["max_runs"] > 1 and proposal.run.status.state == "ready":
            self._start_task(self._users.start_second_run, proposal)  # Its approvals were used
        self._stopped.wait(10)
        self._users.call_scope("get_revocation", *scope)

    def _cycle_scope(self, scope_kinds, generator):
        users = self._users
        scope_kinds.rotate()
        bank, other = generator.sample(users.banks, 2)
        # A bank that is only a recipient is a counterparty too, but a random pair rarely names one.
        shared_runs = [run for run in list(self._ready_runs) if run.has_external_recipient][-1:]
        if scope_kinds[0] == "counterparty" and shared_runs:
            bank, other = generator.choice(shared_runs[0].approvers), shared_runs[0].recipient
            self._start_task(self._download_result, generator.random(), shared_runs[0])
        names = {
            "table": generator.choice(["payments", "holders", "wires"]),
            "counterparty": other,
            "escrow": other,
            "purpose": generator.choice(RULE_PURPOSES),
            "rule": generator.choice([*RULE_PURPOSES, FUNCTION_RULE]),
        }
        scope = bank, scope_kinds[0], names[scope_kinds[0]]
        if repeat_call(partial(users.call_scope, "revoke", *scope), is_determinate).get("state"):
            runs = [proposal for proposal in list(self._ready_runs) if bank in proposal.approvers]
            self._probe_runs(runs[::-1])
            self._probe_runs(shared_runs)
            self._stopped.wait(generator.uniform(0, 1.5))
            users.call_scope("get_revocation", *scope)
            repeat_call(partial(users.call_scope, "reinstate", *scope))
            self._probe_runs(runs[::-1])

    def _cycle_retention(self, generator):
        users = self._users
        table = generator.choice(["payments", "payments", "holders", "wires"])
        scope = generator.choice(users.retaining_banks), "retention", table
        if repeat_call(partial(users.call_scope, "revoke", *scope), is_determinate).get("state"):
            self._stopped.wait(generator.uniform(0, 3))
            users.call_scope("get_revocation", *scope)
            repeat_call(partial(users.call_scope, "reinstate", *scope))

    def _probe_runs(self, proposals):
        for proposal in proposals[:_PROBE_COUNT]:
            self._start_task(self._users.fetch, proposal, 5)

    def _cycle_policy(self, generator):
        bank = generator.choice(self._users.banks)
        self._users.apply_policy(bank, trial="reject")
        runs = [proposal for proposal in list(self._ready_runs) if bank in proposal.approvers]
        self._probe_runs([proposal for proposal in runs if proposal.terms["purpose"] == "trial"])
        self._stopped.wait(generator.uniform(0, 3))
        self._users.apply_policy(bank)

    def _cycle_roster(self, generator):
        bank, member = generator.sample(self._users.banks, 2)
        with self._users.remove_member(bank, member):
            self._users.abandon_permits(bank)
            runs = [
                proposal
                for proposal in list(self._ready_runs)
                if any({bank, member} == {proposal.recipient, name} for name in proposal.approvers)
            ]
            self._probe_runs(runs[::-1])
            self._stopped.wait(generator.uniform(0, 3))


def _list_roles(member, banks):
    """Return a requester, owners and escrows three times, with `member` as each in turn."""
    first, second, third = banks[:3]
    return [
        (member, [first, second], [third]),
        (first, [member, second], [third]),
        (first, [second, third], [member]),
    ]


def _call_later(delay_seconds, function, *arguments):
    time.sleep(delay_seconds)
    return function(*arguments)
