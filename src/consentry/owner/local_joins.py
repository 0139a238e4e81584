"""Narrows a scan to the rows that this owner's own rows of another fragment reference."""

from collections.abc import Mapping

from msgspec.structs import replace

from consentry.consent.approval.preconditions import create_scan
from consentry.consent.resources.data import TableResources
from consentry.ir.plan import LocalJoin, Plan
from consentry.ir.scans import Limit
from consentry.wire.contract import Contract
from consentry.workers.interface import JoinKeys, Scan

_NO_KEYS = JoinKeys(b"[]", 0)


async def apply_local_join(
    resources: TableResources,
    contract: Contract,
    plan: Plan,
    snapshots: Mapping[str, str],
    join: LocalJoin,
    scan: Scan,
) -> Scan:
    """Return `scan` itself if the keys are too many. More rows never change the result."""
    source, keys = plan.get_fragment(join.source_fragment), _NO_KEYS
    if source.owner in (None, resources.member):
        source_scan = await create_scan(resources, contract, source, snapshots[source.table])
        if join.check is not None and isinstance(source_scan.spec.reduction, Limit):
            # The check relies on the keys of every released row. Which rows past a limit those are
            # depends on each replica's part range and indexes, so the keys come from all rows.
            source_scan = replace(source_scan, spec=replace(source_scan.spec, reduction=None))
        resources.tables.request_indexes(snapshots[source.table], source_scan)
        with resources.tables.repair_on_corruption(source_scan.parts):
            found = await resources.engine.collect_own_keys(
                source_scan, join.key_set, scan.estimate_output_bytes()
            )
        if found is None:
            return scan
        keys = found
    return replace(scan, spec=replace(scan.spec, key_match=join.key_match), join_keys=keys)
