"""Dates a replacement by other members' clocks, if this member's clock was behind.

Otherwise retention would delete the replaced rows early, once that clock is set.
"""

import asyncio

from msgspec.structs import replace

from consentry.ledger.confirmed_time import CLOCK_SKEW_SECONDS_MAX, ConfirmedTime
from consentry.model.errors import UnavailableError
from consentry.runtime.environment import Environment
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.records import CatalogVersion, Snapshot, TimeCorrection

_ATTEMPT_COUNT_MAX = 120
_RETRY_INTERVAL_SECONDS = 30.0
_CORRECTION_COUNT_MAX = 1000


async def correct_replacement_time(
    environment: Environment,
    catalog: VersionedCatalog,
    confirmed_time: ConfirmedTime,
    snapshot: Snapshot,
) -> None:
    """Commit a `TimeCorrection` if needed. `snapshot` must have replaced its table just now."""
    loop_time = asyncio.get_running_loop().time()
    number, recorded_time = snapshot.removal_version, snapshot.table.loaded_at
    for _ in range(_ATTEMPT_COUNT_MAX):
        try:
            time = await confirmed_time.read_peer_time(loop_time)
            if time is not None and time > recorded_time + CLOCK_SKEW_SECONDS_MAX:
                correction = TimeCorrection(number, recorded_time, time)
                await _commit_correction(environment, catalog, correction)
            return
        except UnavailableError:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)


async def _commit_correction(
    environment: Environment, catalog: VersionedCatalog, correction: TimeCorrection
) -> None:
    original = await catalog.read_version(correction.catalog_version)

    async def create_successor(current: CatalogVersion) -> CatalogVersion:
        corrections = current.time_corrections
        # Otherwise retention may be deleting the replaced parts, so no undo may restore them.
        if current.retained_since == original.retained_since:
            corrections = (*corrections, correction)[-_CORRECTION_COUNT_MAX:]
        return replace(current, time_corrections=corrections, event=None)

    await catalog.commit_change(environment.create_id(), create_successor)
