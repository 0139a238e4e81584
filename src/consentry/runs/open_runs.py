"""The member's unfinished runs, kept in step with the local replica instead of read from it."""

import asyncio
from collections import defaultdict

from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import decode
from consentry.wire.runs import RunRecord, get_outcome_key, get_run_key

RUN_GROUP = "run"


class OpenRuns:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # By key. Most runs finish before anything needs to decode them.
        self._new_records: dict[str, Record] = {}
        self._recent_records: dict[str, Record] = {}
        self._runs: defaultdict[int, dict[str, RunRecord]] = defaultdict(dict)  # By gateway, and id
        self._has_new_records = asyncio.Event()

    def start(self) -> None:
        self._ledger.add_listener(get_run_key(""), self._add_run)
        self._ledger.add_listener(get_outcome_key(""), self._remove_run)
        for record in self._ledger.list_open_local(RUN_GROUP):
            self._add_run(record)

    async def wait_for_run(self) -> None:
        """Return once some run is open."""
        if not (self._new_records or self._recent_records or any(self._runs.values())):
            self._has_new_records.clear()
            await self._has_new_records.wait()

    def collect_lasting_runs(self) -> list[dict[str, RunRecord]]:
        """Return the runs that were already open at the previous call, by id, for each gateway."""
        for record in self._recent_records.values():
            run = decode(record.value, RunRecord)
            if self._ledger.get_local(get_outcome_key(run.run_id)) is None:  # It may arrive first
                self._runs[run.gateway_index][run.run_id] = run
        self._recent_records, self._new_records = self._new_records, {}
        return [runs for runs in self._runs.values() if runs]

    def _add_run(self, record: Record) -> None:
        if record.group == RUN_GROUP:
            self._new_records[record.key] = record
            self._has_new_records.set()

    def _remove_run(self, outcome: Record) -> None:
        run_id = outcome.key.removeprefix(get_outcome_key(""))
        for records in (self._new_records, self._recent_records):
            records.pop(get_run_key(run_id), None)
        for runs in self._runs.values():
            runs.pop(run_id, None)
