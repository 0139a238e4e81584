"""Turns a release request into a scan of a planned fragment, which it can only narrow."""

from collections.abc import Mapping

from msgspec.structs import replace

from consentry.consent.approval.preconditions import create_scan
from consentry.consent.messages import BucketRequest, InputRequest
from consentry.consent.resources.data import EngineResources, TableResources
from consentry.ir.plan import Fragment, Plan
from consentry.ir.scans import Distinct, ScanSpec
from consentry.ir.stages import FragmentKeys, FragmentLayout, format_fragment_hash
from consentry.model.errors import PermissionDeniedError
from consentry.owner.local_joins import apply_local_join
from consentry.wire.contract import Contract
from consentry.workers.interface import BucketHash, Scan


async def create_release_scan(
    resources: TableResources,
    contract: Contract,
    plan: Plan,
    snapshots: Mapping[str, str],
    fragment: Fragment,
    request: InputRequest,
    *,
    is_repeatable: bool,
) -> Scan:
    """`snapshots` are this member's, by table. A repeatable scan has the same rows on any node."""
    scan = await create_scan(resources, contract, fragment, snapshots[fragment.table])
    scan = _apply_keys(plan, scan, request) if request.keys else scan
    for join in () if is_repeatable else plan.local_joins:
        if join.target_fragment == fragment.name and (join.check is None or request.is_matched):
            scan = await apply_local_join(resources, contract, plan, snapshots, join, scan)
    resources.tables.request_indexes(snapshots[fragment.table], scan)
    part_range = request.part_range
    parts = scan.parts[part_range.start : part_range.end]
    return replace(
        scan,
        parts=parts,
        created_at=contract.created_at,
        part_range_count=part_range.count,
        expected_bytes=None
        if part_range.size_class is None
        else part_range.size_class // part_range.count,
    )


def _apply_keys(plan: Plan, scan: Scan, request: InputRequest) -> Scan:
    name, is_first_hop = request.fragment_name, request.is_first_hop
    for flow in plan.key_flows:
        if flow.target_fragment == name and (flow.is_traced or not is_first_hop):
            spec = replace(scan.spec, key_match=replace(flow.key_match, is_first_hop=is_first_hop))
            return replace(scan, spec=spec, join_keys=request.keys)
    raise PermissionDeniedError(f"the contract sends no join keys for {name!r}")


async def add_bucket_hash(
    resources: EngineResources,
    contract: Contract,
    fragment: Fragment,
    scan: Scan,
    request: BucketRequest,
) -> Scan:
    """The escrow names the hash keys only by their indexes, so none of its SQL runs here."""
    all_keys = await resources.engine.find_hash_keys(contract.computation)
    keys = next(item for item in all_keys if item.fragment_name == fragment.name)
    count, version = request.bucket_count, request.engine_version
    bucket_hash = create_bucket_hash(keys, request.layout, count, version)
    return replace(
        scan, spec=_create_bucket_spec(scan.spec, request.layout), bucket_hash=bucket_hash
    )


def _create_bucket_spec(spec: ScanSpec, layout: FragmentLayout) -> ScanSpec:
    """Drop a reduction whose buckets would not add up if they came from different scans.

    A row with two minimums of its group exists only in some divisions of the parts into tasks, and
    those columns may decide its bucket. With one minimum, every division has the lowest row.
    """
    is_spread = layout.spreads_nulls or not layout.key_indexes
    if (
        is_spread
        and isinstance(spec.reduction, Distinct)
        and len(spec.reduction.minimum_columns) > 1
    ):
        return replace(spec, reduction=None)
    return spec


def create_bucket_hash(
    keys: FragmentKeys, layout: FragmentLayout, bucket_count: int, engine_version: str
) -> BucketHash:
    sql = format_fragment_hash(keys, layout)
    names = (name for index in layout.key_indexes for name in keys.expressions[index].parameters)
    return BucketHash(sql, bucket_count, engine_version, frozenset(names))


def get_own_fragment(plan: Plan, member: str, name: str) -> Fragment:
    for fragment in (*plan.fragments, *plan.proofs):
        if fragment.name == name and fragment.owner in (None, member):
            return fragment
    raise PermissionDeniedError(f"the contract has no flow {name!r} from {member}")
