"""Turns a release request into a scan of a planned fragment, which it can only narrow."""

from collections.abc import Mapping

from msgspec.structs import replace

from consentry.consent.messages import InputRequest
from consentry.consent.partitions import resolve_scheme
from consentry.consent.preconditions import create_scan
from consentry.consent.resources import Resources
from consentry.engine.interface import JoinKeys, KeyFilter, RowPartition, Scan
from consentry.model.consent import Partition
from consentry.model.contract import Contract
from consentry.model.errors import InvalidRequestError, PermissionDeniedError
from consentry.model.plan import Fragment, Plan


async def create_release_scan(
    resources: Resources,
    contract: Contract,
    plan: Plan,
    snapshots: Mapping[str, str],
    partition: Partition | None,
    request: InputRequest,
) -> Scan:
    """`snapshots` are this member's, by table. `partition` is the one that the permits name."""
    if partition is not None:
        name = request.fragment_name
        scan = await _create_partition_scan(resources, contract, plan, snapshots, partition, name)
    else:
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


async def _create_partition_scan(
    resources: Resources,
    contract: Contract,
    plan: Plan,
    snapshots: Mapping[str, str],
    partition: Partition,
    input_name: str,
) -> Scan:
    # The escrow names the plan only by its digest, so none of its SQL runs here.
    inputs = (await resolve_scheme(resources.engine, contract, partition.scheme)).inputs
    source = next((item for item in inputs if item.name == input_name), None)
    if source is None:
        raise InvalidRequestError(f"the partition plan has no input {input_name!r}")
    fragment = _get_own_fragment(plan, resources.member, source.fragment_name)
    count, slice_index, slice_count = partition.scheme.count, 0, 1
    if source.distribution == "split":
        # The offset spreads the tables that have fewer parts than there are partitions.
        slice_index = (partition.index + contract.owners.index(resources.member)) % count
        slice_count = count
    scan = await create_scan(
        resources, contract, fragment, snapshots[fragment.table], slice_index, slice_count
    )
    if source.hash_sql is None:
        return scan
    return replace(scan, partition=RowPartition(source.hash_sql, partition.index, count))


def _get_own_fragment(plan: Plan, member: str, name: str) -> Fragment:
    for fragment in plan.get_fragments(member):
        if fragment.name == name:
            return fragment
    raise PermissionDeniedError(f"the contract has no flow {name!r} from {member}")
