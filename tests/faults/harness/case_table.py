"""Changes one bank's table `cases` in every way, and records the contents that it must have."""

import itertools
from contextlib import suppress
from functools import partial

import pyarrow

from consentry import InvalidRequestError
from tests.faults.checker.dataset import CASE_BATCH_ROW_COUNT, create_rows
from tests.faults.harness.users import is_determinate, repeat_call

_TABLE = "cases"
_KEY = ["batch", "case_id"]
_BATCHES_PER_LOAD = 3  # A deletion of one batch then rewrites a part


class CaseTable:
    """Only one thread may use an instance."""

    def __init__(self, users, bank, seed):
        self._recorder = users.recorder
        self._admin = users.connect(bank, "admin")
        self._key_prefix = f"{users.key_prefix}_{_TABLE}"
        self._bank = bank
        self._seed = seed
        self._batch_numbers = itertools.count()
        self._batches = set()
        self._loaded_batches = set()  # Since the table was created

    def create_table(self):
        self._loaded_batches.clear()
        self._load_batches("replace")

    def run_change_cycle(self, generator, wait_between_changes):
        """Make each kind of change once, in random order. The purge and the drop come last."""
        changes = [
            partial(self._load_batches, "append"),
            partial(self._load_batches, "replace"),
            partial(self._load_and_undo, "append", wait_between_changes),
            partial(self._load_and_undo, "replace", wait_between_changes),
            partial(self._delete_batch, generator, purge=False),
            partial(self._load_batches, "upsert"),
            partial(self._load_and_undo, "upsert", wait_between_changes),
            self._upsert_duplicates,
        ]
        generator.shuffle(changes)
        for change in [*changes, partial(self._delete_batch, generator, purge=True)]:
            wait_between_changes()
            change()
        wait_between_changes()
        self._apply_change("drop", set(), lambda entry: self._admin.drop_table(_TABLE))
        self.create_table()

    def _load_batches(self, mode):
        batches = list(itertools.islice(self._batch_numbers, _BATCHES_PER_LOAD))
        self._loaded_batches.update(batches)
        options = {"idempotency_key": f"{self._key_prefix}_{batches[0]}"}
        if mode == "upsert":  # No reader may find this batch missing or repeated.
            batches.append(min(self._batches))
            options["key"] = _KEY
        rows = self._create_rows(batches)
        return self._apply_change(
            mode,
            {*batches, *(self._batches if mode != "replace" else ())},
            lambda entry: self._admin.load_table(_TABLE, rows, mode, **options),
        )

    def _create_rows(self, batches):
        return pyarrow.concat_tables(
            create_rows(_TABLE, self._bank, batch, CASE_BATCH_ROW_COUNT, self._seed)
            for batch in batches
        )

    def _upsert_duplicates(self):
        """The refusal, and the deletion of its parts, must leave the table unchanged."""
        rows = self._create_rows([min(self._batches)] * 2)
        with (
            self._recorder.record_call("table_call", bank=self._bank, kind="upsert"),
            suppress(InvalidRequestError),
        ):
            self._admin.load_table(_TABLE, rows, "upsert", key=_KEY)

    def _load_and_undo(self, mode, wait_between_changes):
        earlier_batches = self._batches
        load_id = self._load_batches(mode)["snapshot_id"]
        wait_between_changes()
        self._apply_change(
            "undo", earlier_batches, lambda entry: self._admin.undo_load(_TABLE, load_id).table
        )

    def _delete_batch(self, generator, purge):
        batch = generator.choice(sorted(self._batches))
        remaining = self._batches - {batch}

        def delete_rows(entry):
            change = self._admin.delete_rows(_TABLE, f"batch = {batch}", purge=purge)
            entry["is_pending"] = bool(change.pending_escrows or change.waiting_for)
            return change.table

        fields = {"purged_batches": sorted(self._loaded_batches - remaining)} if purge else {}
        self._apply_change("purge" if purge else "delete", remaining, delete_rows, **fields)

    def _apply_change(self, kind, batches, send_request, **fields):
        """Repeat `send_request`, which returns the table's new state, until it has taken effect."""
        calls = []

        def call_once():
            with self._recorder.record_call("table_call", bank=self._bank, kind=kind) as entry:
                calls.append(entry)
                if (table := send_request(entry)) is not None:
                    fields.update(snapshot_id=table.snapshot_id, row_count=table.row_count)
            return entry

        last = repeat_call(call_once, lambda e: is_determinate(e) and not e.get("is_pending"))
        # An undo or a drop that timed out may have left nothing for its repetition.
        is_repeated = kind in ("undo", "drop") and len(calls) > 1
        if last["outcome"] != "ok" and not (is_repeated and last.get("code") == "not_found"):
            raise AssertionError(f"a change of {_TABLE} failed: {calls}")
        self._batches = batches
        change = {**last, **fields, "op": "change_table", "start": calls[0]["start"]}
        change.update(batches=sorted(batches), seed=self._seed)
        self._recorder.add_entries([change])
        return change
