"""Turns a release request into a scan of a planned fragment, which it can only narrow."""

from collections.abc import Mapping

from msgspec.structs import replace

from consentry.consent.approval.preconditions import create_scan
from consentry.consent.messages import BucketRequest, InputRequest
from consentry.consent.resources import Resources
from consentry.ir.plan import Fragment, Plan
from consentry.ir.stages import format_fragment_hash
from consentry.model.errors import PermissionDeniedError
from consentry.owner.local_joins import apply_local_join
from consentry.wire.contract import Contract
from consentry.workers.interface import BucketHash, JoinKeys, KeyFilter, Scan


async def create_release_scan(
    resources: Resources,
    contract: Contract,
    plan: Plan,
    snapshots: Mapping[str, str],
    request: InputRequest,
    *,
    is_repeatable: bool,
) -> Scan:
    """`snapshots` are this member's, by table. A repeatable scan has the same rows on any node."""
    fragment = _get_own_fragment(plan, resources.member, request.fragment_name)
    scan = await create_scan(resources, contract, fragment, snapshots[fragment.table])
    scan = _apply_keys(plan, scan, request.keys, request.is_first_hop) if request.keys else scan
    for join in () if is_repeatable else plan.local_joins:
        if join.target_fragment == fragment.name and (join.check is None or request.is_matched):
            scan = await apply_local_join(resources, contract, plan, snapshots, join, scan)
    part_range, parts = (
        request.part_range,
        scan.parts[request.part_range.start : request.part_range.end],
    )
    if part_ids := set(part_range.part_ids):
        parts = tuple(part for part in scan.parts if part.blob_id in part_ids)
    return replace(
        scan,
        parts=parts,
        part_range_count=part_range.count,
        expected_bytes=None
        if part_range.size_class is None
        else part_range.size_class // part_range.count,
    )


def _apply_keys(plan: Plan, scan: Scan, keys: JoinKeys, is_first_hop: bool) -> Scan:
    for flow in plan.key_flows:
        sql = flow.first_hop_sql if is_first_hop else flow.reduced_sql
        if flow.target_fragment == scan.fragment.name and sql is not None:
            return replace(
                scan,
                fragment=replace(scan.fragment, sql=sql),
                key_filter=KeyFilter(flow.key_type, keys),
            )
    raise PermissionDeniedError(f"the contract sends no join keys for {scan.fragment.name!r}")


async def add_bucket_hash(
    resources: Resources, contract: Contract, scan: Scan, request: BucketRequest
) -> Scan:
    """The escrow names the hash keys only by their indexes, so none of its SQL runs here."""
    all_keys = await resources.engine.find_hash_keys(contract.computation)
    keys = next(item for item in all_keys if item.fragment_name == scan.fragment.name)
    sql = format_fragment_hash(keys, request.layout)
    return replace(scan, bucket_hash=BucketHash(sql, request.bucket_count, request.engine_version))


def _get_own_fragment(plan: Plan, member: str, name: str) -> Fragment:
    for fragment in (*plan.fragments, *plan.proofs):
        if fragment.name == name and fragment.owner in (None, member):
            return fragment
    raise PermissionDeniedError(f"the contract has no flow {name!r} from {member}")
