"""Standing contracts under load. The checker sees the run of each window as one analysis."""

import time
from contextlib import suppress
from datetime import UTC

from tests.faults.checker.dataset import MONITOR_RULE
from tests.faults.harness.proposal import Proposal
from tests.faults.harness.users import describe_status, is_determinate, repeat_call

_VALID_SECONDS = 7200


class Monitor:
    def __init__(self, users, generator, every_seconds):
        self._users = users
        owners = generator.sample(users.banks, generator.randint(2, 3))
        escrows = generator.sample([bank for bank in users.banks if bank not in owners], 2)
        parties = generator.choice(users.banks), owners, escrows
        terms = {"purpose": MONITOR_RULE, "valid_seconds": _VALID_SECONDS, "max_runs": 10_000}
        self.proposal = users.create_proposal(*parties, "window", **terms)
        del users.proposals[self.proposal.key]  # Only its windows are analyses.
        self._every_seconds = every_seconds
        self._analyst = users.connect(self.proposal.bank)
        self._proposed_at = time.time()
        self._last_run_id = None
        self.contract_id = None

    def submit(self):
        contract = self.proposal.create_contract()
        contract["schedule"] = {"every": f"{self._every_seconds}s"}

        def submit_once():
            with self._record_call("submit_schedule", every_seconds=self._every_seconds) as entry:
                self.contract_id = self._analyst.submit(contract, self.proposal.key).contract_id
            return entry

        return repeat_call(submit_once, is_determinate)["outcome"] == "ok"

    def stop(self):
        def stop_once():
            with self._record_call("stop_schedule") as entry:
                info = self._analyst.stop_schedule(self.contract_id)
                entry.update(state=info.state, run_count=info.run_count)
            return entry

        repeat_call(stop_once)

    def iter_windows(self):
        """Yield a proposal for each run, until the schedule has ended."""
        while True:
            with suppress(TimeoutError):
                for run in self._analyst.iter_runs(self.contract_id, self._last_run_id, 60):
                    self._last_run_id = run.run_id
                    yield self._record_window(run)
                return

    def _record_window(self, run):
        start, end = (
            run.parameters[name].replace(tzinfo=UTC).timestamp()
            for name in ("window_start", "window_end")
        )
        terms = self.proposal.terms | {"max_runs": 1, "window": [start, end]}
        terms |= {"schedule": self.proposal.key, "proposed_at": self._proposed_at}
        window = Proposal(
            run.run_id, self.proposal.bank, terms | {"parent_id": self.contract_id}, run
        )
        # No permit precedes the end of the window, as none precedes an ordinary submission.
        entry = {"op": "submit", "bank": window.bank, "key": window.key, "terms": window.terms}
        entry |= {"outcome": "ok", "start": min(end, time.time()), "end": time.time()}
        self._users.recorder.add_entries([entry | describe_status(run.status)])
        return window

    def _record_call(self, op, **fields):
        proposal = self.proposal
        return self._users.recorder.record_call(op, bank=proposal.bank, key=proposal.key, **fields)
