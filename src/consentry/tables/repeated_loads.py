"""Recognizes a load that repeats an earlier one under the same idempotency key."""

from collections.abc import Sequence
from typing import Any

from consentry.contracts.table_rules import LoadRequest, unite_columns
from consentry.ledger.interface import Ledger
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import ConflictError
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore
from consentry.tables.records import EVENT_PREFIX, Snapshot, Upload
from consentry.wire.records import EventRecord

_TASK_MODULE = "tables.parquet_tasks"


class RepeatedLoads:
    def __init__(self, ledger: Ledger, catalog: VersionedCatalog, parts: PartStore) -> None:
        self._ledger = ledger
        self._catalog = catalog
        self._parts = parts
        self._legacy_loaders: set[tuple[str, str]] | None = None  # (table, user)

    async def list_change_ids(self, name: str, request: LoadRequest) -> list[str]:
        """Return the load's change id, and then those that releases up to 0.4.0 may have given it.

        The latter include the user instead of the table, and their events lack `idempotency_key`.
        """
        if self._legacy_loaders is None:
            loaders, current = set(), await self._catalog.read_current()
            async for version in self._catalog.iter_versions(1, current.number):
                if (event := version.event) is not None and event.kind == "table_load":
                    if "idempotency_key" in event.details:
                        break
                    loaders.add((event.details["table"], event.user))
            self._legacy_loaders = loaders
        key = request.idempotency_key or (name, request.mode, request.part_ids)
        users = sorted(user for table, user in self._legacy_loaders if table == name)
        events = await self._ledger.read(
            [EVENT_PREFIX + compute_digest(("table_load", user, key)) for user in users]
        )
        return [compute_digest(("load", name, key))] + [
            event_key.removeprefix(EVENT_PREFIX)
            for event_key in sorted(events, key=lambda item: -events[item].time)
            if decode(events[event_key].value, EventRecord).details["table"] == name
        ]

    async def check_repetition(
        self, details: dict[str, Any], uploads: Sequence[Upload], recorded: dict[str, Any]
    ) -> None:
        """Raise `ConflictError` unless the table has the rows of `uploads` from an earlier load.

        `details` and `recorded` are the event details of the new and of the earlier load.
        """
        name, key = details["table"], details["idempotency_key"]
        mismatch = ConflictError(
            f"idempotency_key={key!r} was used for another load: "
            f"{recorded['mode']} of {recorded['row_count']} rows to {recorded['table']!r}"
        )
        removal = ConflictError(
            f"idempotency_key={key!r} was used for this load before table {name!r} was replaced or "
            "dropped, or rows were removed from it. Nothing was loaded now; use a new key to load "
            "all its rows again, including any that remain"
        )
        fields = ("table", "mode", "row_count", "key", "complete_through")
        if any(details.get(field) != recorded.get(field) for field in fields):
            raise mismatch
        if (snapshot_id := (await self._catalog.read_current()).snapshot_ids.get(name)) is None:
            raise removal
        snapshot = await self._catalog.read_snapshot(snapshot_id)
        rows, is_listed = _locate_load(snapshot, recorded["snapshot_id"])
        if len(rows) < recorded["row_count"]:
            raise removal
        # Releases before 0.4.0 recorded no `removal_version`, not even for a replacement.
        is_intact = is_listed or 0 < snapshot.removal_version <= recorded["catalog_version"]
        if is_intact and details["content_digest"] == recorded["content_digest"]:
            return
        # The encoding of the same rows depends on the client's release and on the table's types.
        if not ((is_intact or rows) and await self._contains_uploads(snapshot, rows, uploads)):
            raise mismatch if is_intact else removal

    async def _contains_uploads(
        self, snapshot: Snapshot, rows: range, uploads: Sequence[Upload]
    ) -> bool:
        """Return whether the rows of `uploads` are among those of `snapshot` at indexes `rows`."""
        name, columns = snapshot.table.name, snapshot.table.columns
        try:
            for upload in uploads:
                columns = unite_columns(name, columns, upload.columns)
        except ConflictError:
            return False
        if not (new_parts := [upload.part for upload in uploads if upload.part.row_count]):
            return True
        stored_parts, slices, start = [], [], 0
        for part in snapshot.parts:
            offset, end = max(rows.start - start, 0), min(rows.stop - start, part.row_count)
            if offset < end:
                stored_parts.append(part)
                slices.append((offset, end - offset))
            start += part.row_count
        return await self._parts.scan(
            f"{_TASK_MODULE}:contains_rows",
            [*stored_parts, *new_parts],
            (columns, tuple(slices)),
            bool,
        )


def _locate_load(snapshot: Snapshot, load_id: str) -> tuple[range, bool]:
    """Return the indexes of the load's rows, or else of all rows before the listed loads.

    Also returns whether the load is listed.
    """
    end = snapshot.table.row_count
    for load in reversed(snapshot.loads):
        if load.load_id == load_id:
            return range(end - load.row_count, end), True
        end -= load.row_count
    return range(end), False
