"""Stores a snapshot as a checkpoint, which lists every part, or as a delta of earlier ones."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from consentry.ledger.interface import Record
from consentry.model.encoding import decode, encode
from consentry.tables.records import (
    DELTA_FORMAT_VERSION,
    Append,
    Snapshot,
    SnapshotDelta,
    StoredValue,
    decode_value,
)

# A table gets one more delta per part, so checkpoints cost each append the same at any size.
DELTA_COUNT_MIN = 128

Manifest = Snapshot | SnapshotDelta


def encode_manifest(snapshot: Snapshot, base: Snapshot | None = None) -> bytes:
    """`base` is the snapshot that `snapshot.append` extends."""
    table = snapshot.table
    if (
        not (base and base.append and snapshot.append)
        or base.table.columns != table.columns
        or base.delta_count >= DELTA_COUNT_MIN + len(base.parts)
    ):
        return encode(replace(snapshot, delta_count=0))
    delta = SnapshotDelta(
        (base.append, snapshot.append),
        len(snapshot.loads),
        table.loaded_at,
        table.loaded_by,
        snapshot.barrier_version,
        table.complete_through,
        format_version=DELTA_FORMAT_VERSION,
    )
    return encode(delta)


def decode_manifest(record: Record) -> Manifest:
    if decode(record.value, StoredValue).format_version == DELTA_FORMAT_VERSION:
        return decode(record.value, SnapshotDelta)
    return decode_value(record, Snapshot)


def resolve_snapshot(
    snapshot_id: str, find_manifest: Callable[[str], Manifest | None]
) -> Snapshot | None:
    """Return None if the snapshot's own manifest is missing, or two consecutive earlier ones."""
    manifest = delta = find_manifest(snapshot_id)
    if not isinstance(delta, SnapshotDelta):
        return delta
    appends: list[Append] = []  # Newest first
    while isinstance(manifest, SnapshotDelta):
        previous, own = manifest.appends
        if (manifest := find_manifest(own.base_id)) is not None:
            appends.append(own)
        else:
            appends += own, previous
            manifest = find_manifest(previous.base_id)
    return manifest and _apply_appends(manifest, appends[::-1], delta)


def _apply_appends(base: Snapshot, appends: Sequence[Append], delta: SnapshotDelta) -> Snapshot:
    parts = list(base.parts)
    for append in appends:
        parts[append.kept_part_count :] = append.parts
    loads = (*base.loads, *(append.load for append in appends))[-delta.load_count :]
    table = replace(
        base.table,
        snapshot_id=loads[-1].load_id,
        row_count=sum(part.row_count for part in parts),
        byte_count=sum(part.blob.byte_count for part in parts),
        loaded_at=delta.loaded_at,
        loaded_by=delta.loaded_by,
        complete_through=delta.complete_through,
    )
    return replace(
        base,
        table=table,
        parts=tuple(parts),
        loads=loads,
        barrier_version=delta.barrier_version,
        append=appends[-1],
        delta_count=base.delta_count + len(appends),
        prefix_id=base.prefix_id or base.table.snapshot_id,
        edit_id=base.edit_id or base.table.snapshot_id,
        replaced_snapshot_id=None,
        purge=None,
    )
