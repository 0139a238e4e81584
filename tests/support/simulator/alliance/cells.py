"""Simulated retained cells. A set has all rows of one part, and its nonce stands for its keys."""

from dataclasses import dataclass

from consentry.wire.retention import CellSet, StoredCellSet
from consentry.workers.interface import LoadedCells, SetRead
from tests.support.simulator.alliance.data import Rows

OBJECT_BYTES = 1000


@dataclass(frozen=True)
class CellRows(Rows):
    """An owner's answer with a selection of cells."""

    reused: dict[int, CellSet]  # The sets whose keys it has, by index in the request
    new_sets: tuple[CellSet, ...]


def select_cells(scan, attempt, slices, random):
    cells, part_ids = scan.cells, [part.blob_id for part in scan.parts]
    indexes = {item.part_id: index for index, item in reversed(cells.retained.items())}
    new_sets = tuple(
        CellSet(
            term_id,
            cells.contract_id,
            part_id,
            b"",
            expires_at,
            nonce,
            (name,),
            True,
            "",
            scan.spec.columns,
        )
        for part_id in part_ids
        if part_id not in indexes
        for name, (term_id, expires_at) in cells.fills.items()
        for nonce in [random.randbytes(12)]
    )
    reused = {index: cells.retained[index] for index in indexes.values()}
    return CellRows(attempt, tuple(slices), reused, new_sets)


class FakeCellStore:
    """The files of one machine, which outlive its process."""

    def __init__(self, world):
        self._world = world
        self.objects = {}  # Lists of `StoredCellSet`, by id
        self.corrupt_ids = set()
        self.is_full = False

    def list_objects(self):
        return list(self.objects)

    async def read_index(self, object_id):
        await self._world.sleep_in_worker()
        return self.objects.get(object_id, [])

    async def delete_object(self, object_id):
        await self._world.sleep_in_worker()
        self.objects.pop(object_id, None)

    async def send_cells(self, stream, columns, reads, priority):
        await self._world.sleep_in_worker()
        if damaged_ids := self._list_damaged_objects(read.object_id for read in reads):
            return damaged_ids
        self._world.counts["cell sets read for another node"] += len(reads)
        await stream.send_parts([[]])
        return []

    def _list_damaged_objects(self, object_ids):
        damaged_ids = [i for i in object_ids if i not in self.objects or i in self.corrupt_ids]
        self._world.counts["damaged cell sets"] += len(damaged_ids)
        return damaged_ids

    def load_cells(self, load, answer, stage_part):
        used = {index: load.retained[index] for index in answer.reused}
        copied = {index for indexes, _ in load.copies for index in indexes}
        reads = [
            SetRead(index, object_id, stored, b"", {})
            for index, (object_id, stored) in used.items()
            if object_id not in load.local_ids and index not in copied
        ]
        if reads:
            return LoadedCells(None, reads=reads)
        object_ids = [object_id for object_id, _ in used.values() if object_id in load.local_ids]
        if damaged_ids := self._list_damaged_objects(object_ids):
            return LoadedCells(None, damaged_ids)
        has_space = not self.is_full and load.object_bytes_max >= OBJECT_BYTES
        stored = [StoredCellSet(item, {}) for item in answer.new_sets if has_space]
        if stored:
            self.objects[load.object_id] = stored
        part = stage_part([Rows(answer.attempt, answer.slices)])
        return LoadedCells(part, object_ids, [], stored, OBJECT_BYTES)
