"""Simulated pieces of objects. Each records its provenance and the key that opens it."""

from dataclasses import dataclass, replace

from consentry.wire.saved_steps import DamagedStepError, StepPiece
from tests.support.simulator.alliance.data import Derived

_OUTPUT_BYTES = 64


@dataclass
class PieceContents:
    derived: Derived
    key: bytes


@dataclass
class EncryptedOutput:
    key: bytes
    plaintext: tuple  # Of `Slice`
    slices = ()  # A staged copy has no readable rows


class FakeStepStore:
    """The files of one machine, which outlive its process."""

    def __init__(self, machine):
        self._machine = machine
        self._world = machine.world
        self.version = "1"
        self.piece_ids = set()
        self.corrupt_ids = set()
        self.is_full = False
        self._outputs = {}  # Lists of `EncryptedOutput`, by piece id

    async def list_pieces(self):
        return sorted(self.piece_ids)

    async def delete_piece(self, piece_id):
        self.piece_ids.discard(piece_id)

    async def send_pieces(self, stream, pieces, priority):
        for piece in pieces:
            self._check_intact(piece)
        self._world.counts["fetched step pieces"] += len(pieces)
        await stream.send_parts([[] for _ in pieces])

    async def send_extents(self, stream, extents, priority):
        await self._world.sleep_in_worker()
        if None in (records := list(map(self._read_extent, extents))):
            raise DamagedStepError("a retained input is missing or truncated")
        self._world.counts["outputs read for another node"] += len(extents)
        await stream.send_parts([records])

    def write_outputs(self, inputs, outputs, piece_id, bytes_max):
        self.piece_ids.add(piece_id)
        if self.is_full:
            return [0] * len(outputs)
        self._outputs[piece_id] = [
            EncryptedOutput(item.key, (rows.slices[rows.part_numbers.index(item.part_number)],))
            for item in outputs
            for rows in [inputs[item.input_index]]
        ]
        self._world.retaining_contracts[piece_id] = inputs[0].attempt.contract_id
        self._world.report_event("fill", self._machine)
        return [_OUTPUT_BYTES] * len(outputs)

    def decrypt_output(self, output, copies):
        extent = output.extent
        if extent.piece_id in copies:
            record = copies[extent.piece_id][extent.offset // _OUTPUT_BYTES]
        elif (record := self._read_extent(extent)) is None:
            return None
        self._world.require(record.key == output.key, "retention", "a key does not open its output")
        return record.plaintext

    def _read_extent(self, extent):
        if extent.piece_id in self.piece_ids - self.corrupt_ids:
            return self._outputs[extent.piece_id][extent.offset // _OUTPUT_BYTES]
        self._world.counts["damaged outputs"] += 1
        return None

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
