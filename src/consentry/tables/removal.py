"""Removes rows from a snapshot. Only parts that keep some of their rows are written again."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from consentry.ir.plan import Column
from consentry.runtime.tasks import gather_or_cancel
from consentry.tables.parts import PartStore, PartWriter
from consentry.tables.records import CatalogVersion, LoadSpan, Part, Snapshot, Upload

_TASK_MODULE = "tables.mutation_tasks"
_PARTS_PER_COUNT = 8
_UNLISTED_LOAD_ID = ""  # Of the rows before `Snapshot.loads`

_Segments = tuple[LoadSpan, ...]  # Divide the rows of one part by their loads


@dataclass(frozen=True)
class Removal:
    """The contents of a snapshot without the removed rows."""

    parts: tuple[Part, ...]
    loads: tuple[LoadSpan, ...]
    uploads: tuple[Upload, ...]  # Of the parts that are new


@dataclass(frozen=True)
class _PartOutcome:
    removed_counts: Sequence[int] = ()  # By segment; empty if the part is unchanged
    upload: Upload | None = None  # None if no row remains


class RowRemover:
    """Serves one change. If another change wins, the parts that both snapshots have are reused."""

    def __init__(self, parts: PartStore, writer: PartWriter) -> None:
        self._parts = parts
        self._writer = writer
        self._catalog_version = 0
        self._match_counts: dict[Part, int] = {}
        self._outcomes: dict[tuple[Part, _Segments], _PartOutcome] = {}

    @property
    def has_outcomes(self) -> bool:
        return bool(self._outcomes)

    def set_version(self, version: CatalogVersion) -> None:
        """Continue under `version`, and write the parts again that a purge may have deleted."""
        self._catalog_version = version.number
        purge_version = version.purges[-1].catalog_version if version.purges else 0
        self._outcomes = {
            key: outcome
            for key, outcome in self._outcomes.items()
            if outcome.upload is None or outcome.upload.catalog_version >= purge_version
        }

    async def remove_matches(
        self, snapshot: Snapshot, condition: str, member_time: float
    ) -> Removal:
        arguments = (snapshot.table.columns, condition, member_time)
        return await self._remove_rows(snapshot, _TASK_MODULE, arguments)

    async def remove_keys(
        self,
        snapshot: Snapshot,
        columns: tuple[Column, ...],
        key: tuple[str, ...],
        new_parts: Sequence[Part],
    ) -> Removal:
        """Remove the rows whose `key` is in `new_parts`."""
        files = await self._parts.get_files(new_parts)
        with self._parts.repair_on_corruption(files):
            return await self._remove_rows(snapshot, "tables.upsert_tasks", (columns, key, files))

    async def _remove_rows(
        self, snapshot: Snapshot, module: str, arguments: tuple[object, ...]
    ) -> Removal:
        """`module` has the tasks `count_matches` and `remove_matches`, which take `arguments`."""

        async def count_matches(parts: Sequence[Part]) -> None:
            counts = await self._parts.scan(f"{module}:count_matches", parts, arguments, list[int])
            self._match_counts.update(zip(parts, counts, strict=True))

        async def remove_from_part(part: Part, segments: _Segments) -> None:
            lengths = tuple(segment.row_count for segment in segments)
            outcome = _PartOutcome(lengths if self._match_counts[part] else ())
            if is_rewritten(part):
                upload, counts = await self._parts.rewrite(
                    f"{module}:remove_matches",
                    part,
                    (*arguments, lengths),
                    snapshot.table.name,
                    self._catalog_version,
                    self._writer,
                )
                outcome = _PartOutcome(counts, upload)
            self._outcomes[part, segments] = outcome

        def is_rewritten(part: Part) -> bool:
            return 0 < self._match_counts[part] < part.row_count

        await self._delete_outdated_outcomes(snapshot)
        parts = [part for part in snapshot.parts if part not in self._match_counts]
        starts = range(0, len(parts), _PARTS_PER_COUNT)
        await gather_or_cancel(count_matches(parts[i : i + _PARTS_PER_COUNT]) for i in starts)
        keys = [key for key in _iter_segments(snapshot) if key not in self._outcomes]
        if estimated_bytes := sum(
            part.blob.byte_count * (part.row_count - self._match_counts[part]) // part.row_count
            for part, _ in keys
            if is_rewritten(part)
        ):
            await self._parts.check_space(estimated_bytes)
        await gather_or_cancel(remove_from_part(*key) for key in keys)
        return self._combine_outcomes(snapshot)

    async def remove_load(self, snapshot: Snapshot, load_id: str) -> Removal:
        await self._delete_outdated_outcomes(snapshot)
        for part, segments in _iter_segments(snapshot):
            counts = [item.row_count if item.load_id == load_id else 0 for item in segments]
            if (part, segments) in self._outcomes:
                continue
            upload, count = None, sum(counts)
            if 0 < count < part.row_count:  # The part was merged from several loads.
                start = sum(item.row_count for item in segments[: counts.index(count)])
                arguments = (snapshot.table.columns, (start, count, part.row_count - start - count))
                upload, _ = await self._parts.rewrite(
                    f"{_TASK_MODULE}:remove_range",
                    part,
                    arguments,
                    snapshot.table.name,
                    self._catalog_version,
                    self._writer,
                )
            self._outcomes[part, segments] = _PartOutcome(counts if count else (), upload)
        removal = self._combine_outcomes(snapshot)
        loads = tuple(load for load in removal.loads if load.load_id != load_id)
        return Removal(removal.parts, loads, removal.uploads)

    async def _delete_outdated_outcomes(self, snapshot: Snapshot) -> None:
        """Only an attempt that has lost can have named their parts."""
        keys = set(_iter_segments(snapshot))
        outcomes = [self._outcomes.pop(key) for key in list(self._outcomes) if key not in keys]
        parts = [outcome.upload.part for outcome in outcomes if outcome.upload]
        await self._parts.delete_written(self._writer, parts)

    def _combine_outcomes(self, snapshot: Snapshot) -> Removal:
        parts, uploads = [], []
        removed_counts: Counter[str] = Counter()
        for part, segments in _iter_segments(snapshot):
            outcome = self._outcomes[part, segments]
            if not outcome.removed_counts:
                parts.append(part)
                continue
            for segment, count in zip(segments, outcome.removed_counts, strict=True):
                removed_counts[segment.load_id] += count
            if outcome.upload is not None and outcome.upload.part.row_count:
                parts.append(outcome.upload.part)
                uploads.append(outcome.upload)
        loads = (
            LoadSpan(load.load_id, load.row_count - removed_counts[load.load_id], load.is_upsert)
            for load in snapshot.loads
        )
        return Removal(tuple(parts), tuple(loads), tuple(uploads))


def _iter_segments(snapshot: Snapshot) -> Iterator[tuple[Part, _Segments]]:
    unlisted_count = snapshot.table.row_count - sum(load.row_count for load in snapshot.loads)
    loads = iter(snapshot.loads)
    load_id, remaining_count = _UNLISTED_LOAD_ID, unlisted_count
    for part in snapshot.parts:
        segments, missing_count = [], part.row_count
        while missing_count:
            while not remaining_count:
                load = next(loads)
                load_id, remaining_count = load.load_id, load.row_count
            count = min(missing_count, remaining_count)
            segments.append(LoadSpan(load_id, count))
            missing_count -= count
            remaining_count -= count
        yield part, tuple(segments)
