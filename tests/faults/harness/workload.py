"""The seeded load of a fault run: open-loop analyses, and what officers and admins do meanwhile."""

import random
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.faults.harness.users import (
    REVIEW_PURPOSE,
    RULE_PURPOSES,
    TIMEOUT_SECONDS,
    is_determinate,
    repeat_call,
)

_THREAD_COUNT_MAX = 1000
_RECENT_RUN_COUNT = 60
_PROBE_COUNT = 3
_TEMPLATE_WEIGHTS = {
    "totals": 20,
    "medians": 25,
    "rows": 15,
    "join": 15,
    "join_counts": 20,
    "function": 5,
}
_SCOPE_KINDS = ("table", "purpose", "counterparty", "escrow", "rule")


class Workload:
    """The seed fixes each actor's choices. Their interleaving is the machine's."""

    def __init__(self, users, seed, analyses_per_second):
        self._users = users
        self._seed = seed
        self._rate = analyses_per_second
        self._executor = ThreadPoolExecutor(_THREAD_COUNT_MAX)
        self._stopped = threading.Event()
        self._ready_runs = deque(maxlen=_RECENT_RUN_COUNT)
        self._tasks = deque()

    def __enter__(self):
        users = self._users
        scope_kinds = deque(_SCOPE_KINDS)
        self._start_actor("analyses", 1 / self._rate, self._start_analysis)
        self._start_actor("refetches", 4 / self._rate, self._start_refetch)
        self._start_actor("contracts", 12 / self._rate, self._start_contract_revocation)
        self._start_actor("scopes", 3, partial(self._cycle_scope, scope_kinds))
        self._start_actor("policies", 4, self._cycle_policy)
        self._start_actor("rosters", 45, self._cycle_roster)
        for bank in users.banks:
            self._start_actor(bank, 30, lambda _, bank=bank: users.append_batch(bank))
        return self

    def __exit__(self, *_):
        self._stopped.set()
        while self._tasks:  # A task may start others
            self._tasks.popleft().result()
        self._executor.shutdown()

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
                act(random.Random(generator.random()))
                delay_seconds = generator.expovariate(1 / mean_interval_seconds)

        self._start_task(run_actor)

    def _start_analysis(self, generator):
        self._start_task(self._run_analysis, generator, self._create_proposal(generator))

    def _create_proposal(self, generator):
        banks = self._users.banks
        (template,) = generator.choices(*zip(*_TEMPLATE_WEIGHTS.items(), strict=True))
        purpose = generator.choice([*RULE_PURPOSES, *RULE_PURPOSES[:-1], REVIEW_PURPOSE])
        requester = generator.choice(banks)
        owners = generator.sample(banks, generator.randint(2, min(len(banks) - 2, 5)))
        escrows = generator.sample([bank for bank in banks if bank not in owners], 2)
        if template == "function":
            purpose = REVIEW_PURPOSE
        if template.startswith("join"):
            # Few variants, so that later contracts find saved joins, under the same or other terms.
            first = generator.randrange(2)
            requester, *_ = owners = banks[first : first + 3]
            escrows, purpose = banks[-2:][::-1], generator.choice(RULE_PURPOSES[:2])
        terms = {"purpose": purpose, "min_amount": generator.choice([0, 250, 500])}
        return self._users.create_proposal(
            requester, owners, escrows, template, is_saved=template == "join", **terms
        )

    def _run_analysis(self, generator, proposal):
        users = self._users
        if generator.random() < 0.1:
            self._start_task(users.submit, proposal)
        if repeat_call(partial(users.submit, proposal), is_determinate)["outcome"] != "ok":
            return
        if proposal.terms["purpose"] == REVIEW_PURPOSE:
            for bank in proposal.approvers:
                op = "reject" if generator.random() < 0.08 else "approve"
                self._start_task(self._review_contract, op, bank, proposal, generator.random())
        if generator.random() < 0.06:
            bank = generator.choice(proposal.approvers)
            self._start_task(self._revoke_contract, bank, proposal, generator.uniform(0, 0.6))
        if users.wait_for_run(proposal).get("state") != "ready":
            return
        self._ready_runs.append(proposal)
        if generator.random() < 0.25 or proposal.terms["template"] == "rows":
            self._start_task(self._download_result, generator.random(), proposal)
        users.fetch(proposal)

    def _review_contract(self, op, bank, proposal, delay_seconds):
        deadline = time.monotonic() + TIMEOUT_SECONDS

        def decide():
            time.sleep(delay_seconds)
            return self._users.decide(op, bank, proposal)

        def is_final(entry):
            is_awaited = not proposal.run.status.is_finished and time.monotonic() < deadline
            # The contract may still be in transit, or in a scope that will be reinstated.
            is_early = entry.get("code") == "not_found" or entry["outcome"] == "refused"
            return is_determinate(entry) and not (is_early and is_awaited)

        repeat_call(decide, is_final)

    def _download_result(self, seed, proposal):
        generator = random.Random(seed)
        delay_seconds = generator.choice([0, 0.02, 0.1])
        node_index = generator.randrange(self._users.get_node_count(proposal.bank))
        self._users.download(proposal, node_index, partial(time.sleep, delay_seconds))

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
        self._stopped.wait(10)
        self._users.call_scope("get_revocation", *scope)

    def _cycle_scope(self, scope_kinds, generator):
        users = self._users
        scope_kinds.rotate()
        bank, other = generator.sample(users.banks, 2)
        names = {
            "table": generator.choice(["payments", "holders"]),
            "counterparty": other,
            "escrow": other,
        }
        scope = bank, scope_kinds[0], names.get(scope_kinds[0], generator.choice(RULE_PURPOSES))
        if repeat_call(partial(users.call_scope, "revoke", *scope), is_determinate).get("state"):
            runs = [proposal for proposal in list(self._ready_runs) if bank in proposal.approvers]
            self._probe_runs(runs[::-1])
            self._stopped.wait(generator.uniform(0, 1.5))
            users.call_scope("get_revocation", *scope)
            repeat_call(partial(users.call_scope, "reinstate", *scope))
            self._probe_runs(runs[::-1])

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
        self._users.cycle_member(bank, member, partial(self._stopped.wait, generator.uniform(0, 3)))
