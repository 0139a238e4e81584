"""Refuses a request that could undo a change of a table that was made after it was sent.

A request names a snapshot id, which is empty for a table that does not exist. A refusal returns the
id to name next. That is `<snapshot id>.<barrier version>`, since the barrier may be the newer one.
"""

from consentry.model.errors import StaleRequestError
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.records import CatalogVersion, Snapshot


def get_snapshot_id(expected_id: str) -> str:
    return expected_id.partition(".")[0]


async def check_expected_snapshot(
    catalog: VersionedCatalog,
    current: CatalogVersion,
    name: str,
    expected_id: str | None,
    successor: Snapshot | None = None,
) -> None:
    """Raise `StaleRequestError` if the table `name` has changed since `expected_id`.

    With `successor`, it may have gained columns, and appends or upserts whose rows that keeps.
    """
    if expected_id is None:
        return
    snapshot_id, _, barrier = expected_id.partition(".")
    current_id, current_barrier = (
        current.snapshot_ids.get(name, ""),
        current.barrier_versions.get(name, 0),
    )
    expected = await catalog.read_snapshot(snapshot_id) if snapshot_id else None
    is_past_barrier = barrier == str(current_barrier) or current_barrier <= (
        expected.barrier_version if expected else 0
    )
    if is_past_barrier and snapshot_id == current_id:
        return
    if is_past_barrier and expected and successor and current_id:
        base = await catalog.read_snapshot(current_id)
        later_ids = {load.load_id for load in base.loads} - {
            load.load_id for load in expected.loads
        }
        kept_count = sum(load.row_count for load in successor.loads if load.load_id in later_ids)
        added_count = base.table.row_count - expected.table.row_count
        if base.removal_version == expected.removal_version and kept_count == added_count:
            return
        is_unedited = (base.edit_id or current_id) == (expected.edit_id or snapshot_id)
        are_listed = len(later_ids) < len(base.loads)
        later_count = sum(load.row_count for load in base.loads if load.load_id in later_ids)
        if is_unedited and are_listed and kept_count == later_count:
            return
    raise StaleRequestError(
        f"table {name!r} has changed since snapshot {expected_id!r}, so this request had no effect",
        f"{current_id}.{current_barrier}",
    )
