"""Gives one attempt the keys and pieces of the steps that it reuses, and the key to save others."""

import asyncio
from collections.abc import Mapping, Sequence

from consentry.consent.permits.step_keys import derive_step_key
from consentry.escrow.admission import format_requester
from consentry.escrow.attempts import Execution
from consentry.escrow.store.objects import SavedStep, create_origin, list_origins
from consentry.escrow.store.step_pieces import StepPieces, get_piece_prefix
from consentry.wire.saved_steps import StepPiece
from consentry.workers.interface import StagedInput, StepInput, StepTarget


class StepAccess:
    def __init__(
        self, pieces: StepPieces, execution: Execution, sources: Mapping[str, SavedStep]
    ) -> None:
        """`sources` are by `ReusedStep.name`."""
        self._pieces = pieces
        self._execution = execution
        self._sources = sources
        self._copies: dict[str, StagedInput] = {}  # By step file name. They end with the attempt
        self._pull_lock = asyncio.Lock()

    def create_target(self) -> StepTarget | None:
        entry, held = self._execution.entry, self._execution.held
        if entry.contract.reuse is None:
            return None
        origins = (*list_origins(self._sources.values()), create_origin(entry))
        prefix = get_piece_prefix(entry.contract_id, held.attempt.run_id)
        return StepTarget(derive_step_key(origins, held.grants), prefix)

    def create_input(self, name: str, pieces: Sequence[StepPiece] | None = None) -> StepInput:
        """By default the input has all pieces of the source `name`."""
        source = self._sources[name]
        key = derive_step_key(source.origins, self._execution.held.grants)
        return StepInput(key, source.pieces if pieces is None else tuple(pieces))

    async def stage_copies(self, inputs: Mapping[str, StepInput]) -> list[StagedInput]:
        """Return a copy of each step file of `inputs` that is on another node."""
        pieces = dict.fromkeys(piece for item in inputs.values() for piece in item.pieces)
        if not pieces:
            return []
        execution = self._execution
        async with self._pull_lock:
            missing = [p for p in pieces if p.list_step_file_names()[0] not in self._copies]
            requester = format_requester(execution.entry.contract)
            for copy in await self._pieces.stage_pieces(execution.workspace, missing, requester):
                self._copies[copy.fragment_name] = copy
        names = (name for piece in pieces for name in piece.list_step_file_names())
        return [self._copies[name] for name in names if name in self._copies]
