"""Finds the retained cells of a part, on any node of the escrow. It has no I/O."""

import bisect
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from consentry.escrow.store.objects import RetainedCells
from consentry.model.identity import NodeId
from consentry.wire.retention import StoredCellSet


@dataclass(frozen=True, slots=True)
class HeldSet:
    object_id: str
    node: NodeId
    stored: StoredCellSet
    rank: tuple[bool, bool, float]  # Complete sets come first, then this node's


class CellIndex:
    def __init__(self, local_node: NodeId) -> None:
        self.records: dict[str, RetainedCells] = {}  # By object id
        self._local_node = local_node
        self._sets: dict[str, dict[str, dict[str, list[HeldSet]]]] = {}  # By owner, table and part

    def iter_sets_by_part(
        self, owner: str, table: str, part_ids: Sequence[str]
    ) -> Iterator[Sequence[HeldSet]]:
        """Yield the sets of each of `part_ids`, or of each part if there is none, by rank."""
        by_part = self._sets.get(owner, {}).get(table, {})
        return (by_part.get(part_id, ()) for part_id in part_ids or by_part)

    def add_object(self, record: RetainedCells, sets: Sequence[StoredCellSet]) -> None:
        object_id, by_part = record.blob.blob_id, self._get_parts(record)
        self.records[object_id] = record
        for stored in sets:
            byte_count = sum(sum(sizes) for _, sizes in stored.extents.values())
            # A later complete set may replace one whose keys the owner withholds.
            merit = stored.cells.expires_at if stored.cells.is_complete else byte_count
            rank = not stored.cells.is_complete, record.node != self._local_node, -merit
            held = HeldSet(object_id, record.node, stored, rank)
            bisect.insort(by_part.setdefault(stored.cells.part_id, []), held, key=lambda s: s.rank)

    def remove_object(self, object_id: str) -> None:
        if (record := self.records.pop(object_id, None)) is None:
            return
        by_part = self._get_parts(record)
        for part_id in record.part_ids:
            by_part[part_id] = [s for s in by_part.get(part_id, ()) if s.object_id != object_id]
            if not by_part[part_id]:
                del by_part[part_id]

    def _get_parts(self, record: RetainedCells) -> dict[str, list[HeldSet]]:
        (table,) = record.snapshots[record.owner]
        return self._sets.setdefault(record.owner, {}).setdefault(table, {})
