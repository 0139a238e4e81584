"""Deletes the saved steps that have expired, are lost or exceed the quota, and reports that.

A step's ledger record is the authority on whether it exists. A node that missed a deletion, or
that returns with an old disk, learns of the closed record when it recovers, and deletes the files.
"""

from collections.abc import Collection, Iterable, Sequence

from consentry.consent.resources import Resources
from consentry.escrow.store.deletion_reporter import (
    SWEEP_INTERVAL_SECONDS,
    DeletionReporter,
    is_overdue,
)
from consentry.escrow.store.objects import SAVED_STEP_GROUP, SavedStep
from consentry.escrow.store.saved_steps import SavedSteps
from consentry.escrow.store.step_pieces import StepPieces
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.saved_steps import StepPiece

# What a step counts for at least, so that the quota also bounds the records in memory
_STEP_BYTES_MIN = 1 << 20


class StepDeletions:
    def __init__(
        self,
        resources: Resources,
        saved_steps: SavedSteps,
        pieces: StepPieces,
        reporter: DeletionReporter,
        quota_bytes: int,
    ) -> None:
        self._resources = resources
        self._saved_steps = saved_steps
        self._pieces = pieces
        self._reporter = reporter
        self._quota_bytes = quota_bytes
        self._is_sweeping = self._is_sweep_due = False
        self._deleting_keys: set[str] = set()

    def start(self) -> None:
        resources = self._resources
        resources.ledger.add_listener(f"{SAVED_STEP_GROUP}/", lambda _: self.start_sweep())
        resources.ledger.add_listener(f"{CLOSED_PREFIX}{SAVED_STEP_GROUP}/", self._handle_closure)
        resources.tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._sweep_steps)
        self.start_sweep()

    def start_sweep(self) -> None:
        self._resources.tasks.start(self._sweep_steps())

    async def delete_steps(self, steps: Iterable[SavedStep]) -> None:
        """Delete `steps` on every node, and send a receipt for each to its approvers."""
        by_key = {step.key: step for step in steps if step.key not in self._deleting_keys}
        self._deleting_keys |= by_key.keys()
        try:
            await gather_or_cancel(map(self._delete_step, by_key.values()))
        finally:
            self._deleting_keys -= by_key.keys()

    async def _delete_step(self, step: SavedStep) -> None:
        await self._pieces.delete_pieces(step.pieces)
        await self._reporter.record_deletion(step)

    def _handle_closure(self, closure: Record) -> None:
        record = self._resources.ledger.get_local(closure.key.removeprefix(CLOSED_PREFIX))
        if record is not None:
            pieces = self._list_local_pieces(decode(record.value, SavedStep))
            piece_ids = [piece.piece_id for piece in pieces]
            self._resources.tasks.start(self._pieces.delete_local_pieces(piece_ids))

    async def _sweep_steps(self) -> None:
        """A call during a sweep makes that sweep run once more."""
        self._is_sweep_due = True
        if self._is_sweeping:
            return
        self._is_sweeping = True
        try:
            while self._is_sweep_due:
                self._is_sweep_due = False
                # A piece is written before its record, so the records must be listed first.
                steps = self._saved_steps.list_saved_steps()
                piece_ids = set(await self._resources.engine.steps.list_pieces())
                # A replica that cannot write still lists the steps that have been deleted since.
                is_stale = self._resources.ledger.get_status().storage_error is not None
                recorded_ids = _collect_piece_ids(() if is_stale else steps)
                await self._delete_unrecorded_pieces(piece_ids - recorded_ids)
                await self.delete_steps(self._select_evictions(steps, piece_ids))
        finally:
            self._is_sweeping = False

    async def _delete_unrecorded_pieces(self, piece_ids: Collection[str]) -> None:
        # A run records its steps before it ends, so the runs must be listed first.
        if piece_ids and (unprotected := await self._pieces.select_unprotected(sorted(piece_ids))):
            records = await self._resources.ledger.list_open(SAVED_STEP_GROUP)
            recorded = _collect_piece_ids([decode(record.value, SavedStep) for record in records])
            await self._pieces.delete_local_pieces(i for i in unprotected if i not in recorded)

    def _select_evictions(
        self, steps: Sequence[SavedStep], piece_ids: Collection[str]
    ) -> list[SavedStep]:
        """`steps` are newest first, which is the order of those that were not used since a boot."""
        environment, use_times = self._resources.environment, self._pieces.last_use_times
        now, evictions, kept = environment.get_time(), [], []
        for step in steps:
            pieces = self._list_local_pieces(step)
            if pieces or step.node == environment.node:
                # An expired step's node may be deleting it, and concurrent closures can all fail.
                is_lost = step.expires_at > now and any(p.piece_id not in piece_ids for p in pieces)
                is_expired = step.node == environment.node and step.expires_at <= now
                if is_lost or is_expired or not self._saved_steps.is_readable(step):
                    evictions.append(step)
                    continue
            if is_overdue(self._resources.environment, step.expires_at):
                evictions.append(step)
            elif pieces:
                use_time = max(use_times.setdefault(piece.piece_id, now) for piece in pieces)
                kept.append((use_time, sum(piece.byte_count for piece in pieces), step))
        free_bytes = self._quota_bytes
        for _, byte_count, step in sorted(kept, key=lambda item: -item[0]):
            if (charged_bytes := max(byte_count, _STEP_BYTES_MIN)) > free_bytes:
                evictions.append(step)
            else:
                free_bytes -= charged_bytes
        return evictions

    def _list_local_pieces(self, step: SavedStep) -> list[StepPiece]:
        node_index = self._resources.environment.node.index
        return [piece for piece in step.pieces if piece.node_index == node_index]


def _collect_piece_ids(steps: Iterable[SavedStep]) -> set[str]:
    return {piece.piece_id for step in steps for piece in step.pieces}
