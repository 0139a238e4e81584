"""Simulated retained cells. A set has all rows of one part, and its nonce stands for its keys."""

from dataclasses import dataclass

from consentry.engine.interface import LoadedCells
from consentry.model.retention import CellSet, StoredCellSet
from tests.simulation.alliance.data import Rows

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
        CellSet(term_id, cells.contract_id, part_id, b"", expires_at, random.randbytes(12), (name,))
        for part_id in part_ids
        if part_id not in indexes
        for name, (term_id, expires_at) in cells.fills.items()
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

    def load_cells(self, load, answer, stage_part):
        for index in answer.reused:
            object_id, _ = load.retained[index]
            if object_id not in self.objects or object_id in self.corrupt_ids:
                self._world.counts["damaged cell sets"] += 1
                return LoadedCells(None, [index], [], 0)
        has_space = not self.is_full and load.object_bytes_max >= OBJECT_BYTES
        stored = [StoredCellSet(item, {}) for item in answer.new_sets if has_space]
        if stored:
            self.objects[load.object_id] = stored
        part = stage_part([Rows(answer.attempt, answer.slices)])
        return LoadedCells(part, list(answer.reused), stored, OBJECT_BYTES)
