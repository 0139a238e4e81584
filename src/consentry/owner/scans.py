"""Turns a release request into a scan of a planned fragment, which it can only narrow."""

from collections.abc import Mapping

from msgspec.structs import replace

from consentry.consent.messages import BucketRequest, InputRequest
from consentry.consent.preconditions import create_scan
from consentry.consent.resources import Resources
from consentry.engine.interface import BucketHash, JoinKeys, KeyFilter, Scan
from consentry.model.contract import Contract
from consentry.model.errors import PermissionDeniedError
from consentry.model.plan import Fragment, Plan
from consentry.model.stages import format_fragment_hash


async def create_release_scan(
    resources: Resources,
    contract: Contract,
    plan: Plan,
    snapshots: Mapping[str, str],
    request: InputRequest,
) -> Scan:
    """`snapshots` are this member's, by table."""
    fragment = _get_own_fragment(plan, resources.member, request.fragment_name)
    scan = await create_scan(resources, contract, fragment, snapshots[fragment.table])
    scan = _apply_keys(plan, scan, request.keys) if request.keys else scan
    return replace(scan, parts=scan.parts[request.stripe.start : request.stripe.end])


def _apply_keys(plan: Plan, scan: Scan, keys: JoinKeys) -> Scan:
    for flow in plan.key_flows:
        if flow.target_fragment == scan.fragment.name:
            return replace(
                scan,
                fragment=replace(scan.fragment, sql=flow.reduced_sql),
                key_filter=KeyFilter(flow.source_column.type, keys),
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
    for fragment in plan.get_fragments(member):
        if fragment.name == name:
            return fragment
    raise PermissionDeniedError(f"the contract has no flow {name!r} from {member}")
