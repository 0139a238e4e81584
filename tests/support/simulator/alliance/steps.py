"""Simulated pieces of saved steps. Each records its provenance and the key that opens it."""

from dataclasses import dataclass, replace

from consentry.wire.saved_steps import DamagedStepError, StepPiece
from tests.support.simulator.alliance.data import Derived


@dataclass
class PieceContents:
    derived: Derived
    key: bytes


class FakeStepStore:
    """The files of one machine, which outlive its process."""

    def __init__(self, machine):
        self._machine = machine
        self._world = machine.world
        self.version = "1"
        self.piece_ids = set()
        self.corrupt_ids = set()

    async def list_pieces(self):
        return sorted(self.piece_ids)

    async def delete_piece(self, piece_id):
        self.piece_ids.discard(piece_id)

    async def send_pieces(self, stream, pieces, priority):
        for piece in pieces:
            self._check_intact(piece)
        self._world.counts["fetched step pieces"] += len(pieces)
        await stream.send_parts([[] for _ in pieces])

    def write_piece(self, target, derived, byte_count):
        piece_id = f"{target.piece_prefix}-{self._machine.environment.create_id()}"
        derived = replace(derived, created_at=self._world.loop.now)
        self._world.step_pieces[piece_id] = PieceContents(derived, target.key)
        self.piece_ids.add(piece_id)
        self._world.report_event("save", self._machine)
        return StepPiece(piece_id, self._machine.node.index, 1, (max(byte_count, 1),))

    def read_pieces(self, job, step):
        """Return the ids of the pieces of `step`, which are here or among the job's inputs."""
        copied_names = {item.fragment_name for item in job.inputs}
        for piece in step.pieces:
            if not copied_names.issuperset(piece.list_step_file_names()):
                self._check_intact(piece)
            if self._world.step_pieces[piece.piece_id].key != step.key:
                raise DamagedStepError("the key does not open the piece")
        return tuple(piece.piece_id for piece in step.pieces)

    def _check_intact(self, piece):
        if piece.piece_id not in self.piece_ids or piece.piece_id in self.corrupt_ids:
            self._world.counts["damaged step pieces"] += 1
            raise DamagedStepError("the piece is missing or corrupt")
