"""Keys and values of the table records in a member's ledger.

| Key               | Value                                                             |
|-------------------|-------------------------------------------------------------------|
| `blob/<blob>`     | `LiveBlob`; open until the blob is deleted                        |
| `lost/<blob>`     | Empty; every node has once answered that it lacks the file        |
| `part/<blob>`     | `Upload`; open until retention removes the part                   |
| `part/<blob>/new` | `NewPart`; open until its change has committed or deleted it      |
| `retired/<blob>`  | `Retirement`; no later catalog version adds the part              |
| `snapshot/<id>`   | `Snapshot` or `SnapshotDelta`                                     |
| `catalog/<n>`     | `CatalogVersion`; decided, then appended; topic `catalog`         |
| `declared/<name>` | Empty; a dropped table of that name had `complete_through`        |
| `tick/<n>`        | `Tick`; decided at least an hour after tick n - 1                 |
| `purge/<n>`       | Empty; open until the purge of catalog version n is complete      |
| `contention/<id>` | `Contention`; empty in release 0.6.0                              |
| `event/<change>`  | The `EventRecord` of a version; also its idempotency record       |
"""

from datetime import UTC, datetime
from typing import TypeVar

from msgspec import Struct

from consentry.ir.plan import Column
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError
from consentry.wire.part_statistics import ColumnStatistics
from consentry.wire.records import EventRecord
from consentry.wire.storage import Blob, TableInfo

ValueT = TypeVar("ValueT", bound="StoredValue")

FORMAT_VERSION = 1
DELTA_FORMAT_VERSION = 2
# The `complete_through` of a table that has declared one, if no declaration applies to its rows
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

BLOB_PREFIX = "blob/"
BLOB_GROUP = "blobs"
LOST_BLOB_PREFIX = "lost/"
PART_PREFIX = "part/"
PART_GROUP = "parts"
NEW_PART_SUFFIX = "/new"
NEW_PART_GROUP = "new_parts"
RETIRED_PREFIX = "retired/"
SNAPSHOT_PREFIX = "snapshot/"
DECLARED_PREFIX = "declared/"
TICK_PREFIX = "tick/"
PURGE_PREFIX = "purge/"
PURGE_GROUP = "purges"
EVENT_PREFIX = "event/"
CONTENTION_PREFIX = "contention/"


class StoredValue(Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION


class LiveBlob(StoredValue, frozen=True):
    blob: Blob
    expires_at: float | None


class Part(Struct, frozen=True, array_like=True):
    blob: Blob
    row_count: int


class Upload(StoredValue, frozen=True):
    """A validated Parquet file. A load may add it to a snapshot."""

    part: Part
    columns: tuple[Column, ...]
    uploaded_at: float
    catalog_version: int = 0  # Its rows were read or received under this version, or a later one
    table: str | None = None  # The only table that may load it. None allows any
    statistics: tuple[ColumnStatistics, ...] = ()  # By column, without bounds. Empty up to 0.5.0
    merge_inputs: tuple[tuple[str, int], ...] = ()  # Their blob ids and row counts, in order
    is_temporary: bool = False  # A copy of a retired part, which no snapshot names
    encrypted_statistics: bytes = b""  # With the bounds. See `tables.bounds`


class NewPart(StoredValue, frozen=True):
    """A change has written this part, and may not have committed it."""

    part_id: str
    node_index: int
    writer_id: str


class Contention(StoredValue, frozen=True):
    """A hint that a change keeps losing to others, so that those that started later should wait."""

    change_id: str = ""
    start_time: float = 0.0
    retry_snapshot_id: str | None = None  # If it was refused as stale: what its retry names
    has_ended: bool = False


class Retirement(StoredValue, frozen=True):
    merged_part: Part | None  # Has the rows of the retired part. None for a discarded upload
    row_offset: int


class LoadSpan(Struct, frozen=True, array_like=True, omit_defaults=True):
    """The consecutive rows that remain of one load."""

    load_id: str  # The id of the snapshot that the load created
    row_count: int
    is_upsert: bool = False


class Append(Struct, frozen=True, array_like=True):
    """Turns the snapshot `base_id` into the snapshot `load.load_id`."""

    base_id: str
    load: LoadSpan
    kept_part_count: int
    parts: tuple[Part, ...]  # These follow the kept ones.


class Purge(Struct, frozen=True):
    # Releases up to 0.4.0 listed what to delete. `tables.purging` derives it from the history.
    parts: tuple[Part, ...] = ()
    snapshot_ids: tuple[str, ...] = ()
    first_version: int = 0  # No node or escrow has rows that only lower catalog versions had


class PurgeReference(Struct, frozen=True, array_like=True):
    catalog_version: int
    snapshot_id: str
    time: float
    table: str | None = None  # None up to release 0.5.0, whose uploads name no table either


class Tick(StoredValue, frozen=True):
    """Identifies a `CatalogVersion` that was committed before this tick."""

    catalog_version: int
    change_id: str


class Snapshot(StoredValue, frozen=True):
    table: TableInfo
    parts: tuple[Part, ...]
    # The most recent loads, oldest first. Their rows are the last rows of the table.
    loads: tuple[LoadSpan, ...] = ()
    # The last catalog version that created or replaced the table, or removed rows from it
    removal_version: int = 0
    is_edited: bool = False  # By a deletion or a new column, since the table was replaced
    barrier_version: int = 0  # The table's entry in `CatalogVersion.barrier_versions` at that time
    inferred_columns: tuple[str, ...] = ()  # Those that had no type until an append gave them one
    # An empty id stands for the snapshot's own.
    prefix_id: str = ""  # The last snapshot that no append created. Its rows come first.
    edit_id: str = ""  # The last snapshot that neither an append nor an upsert created
    delta_count: int = 0  # Manifests since the last checkpoint
    # These three describe only the change that created this snapshot.
    replaced_snapshot_id: str | None = None
    purge: Purge | None = None
    append: Append | None = None


class SnapshotDelta(StoredValue, frozen=True, omit_defaults=True):
    """The stored form of most snapshots that an append creates."""

    appends: tuple[Append, Append]  # It repeats its base's, so that any one manifest may be lost.
    load_count: int
    loaded_at: float
    loaded_by: str
    barrier_version: int = 0
    complete_through: datetime | None = None


class CatalogVersion(StoredValue, frozen=True):
    number: int = 0
    snapshot_ids: dict[str, str] = {}  # By table name
    # Retention or a purge may have deleted the uploads of lower versions, so no load may add one.
    upload_version_min: int = 0
    # Retention may have deleted the parts that only lower versions have.
    retained_version_min: int = 0
    restored_snapshot_ids: tuple[str, ...] = ()  # Within the retention period
    purges: tuple[PurgeReference, ...] = ()  # Those that may cover an upload that is still usable
    # By table name: the last version that dropped it or acknowledged a repeated load. Neither
    # leaves a new snapshot id, but both make earlier requests stale.
    barrier_versions: dict[str, int] = {}
    change_id: str = ""
    event: EventRecord | None = None  # None for retention or a repeated load


def decode_value(record: Record, value_type: type[ValueT]) -> ValueT:
    format_version = decode(record.value, StoredValue).format_version
    if format_version != FORMAT_VERSION:
        raise ConsentryError(
            f"ledger record {record.key!r} has format_version={format_version}; this release "
            f"reads format_version={FORMAT_VERSION}"
        )
    return decode(record.value, value_type)
