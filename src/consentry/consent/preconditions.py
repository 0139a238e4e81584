"""Evaluates preconditions on the rows that an owner would release."""

from consentry.consent.resources import Resources
from consentry.engine.interface import Scan
from consentry.model.contract import Contract
from consentry.model.errors import RefusalReason, RefusedError
from consentry.model.plan import Fragment
from consentry.model.tasks import gather_or_cancel
from consentry.policy.preconditions import find_failed_precondition


async def create_scan(
    resources: Resources,
    contract: Contract,
    fragment: Fragment,
    snapshot_id: str,
    slice_index: int = 0,
    slice_count: int = 1,
) -> Scan:
    parts = await resources.tables.get_parts(snapshot_id, slice_index, slice_count)
    # The declared columns, since the approved flows say nothing about any other column.
    columns = next(
        schema.columns
        for schema in contract.computation.tables
        if (schema.owner, schema.table) == (fragment.owner, fragment.table)
    )
    requester = f"{contract.requester}/{contract.requester_user}"
    return Scan(fragment, contract.parameters, columns, parts, requester=requester)


async def enforce_preconditions(
    resources: Resources,
    contract: Contract,
    expressions: tuple[str, ...],
    snapshots: dict[str, str],
) -> None:
    fragments = contract.get_fragments(resources.member)
    if not expressions or not fragments:
        return

    async def count_rows(fragment: Fragment) -> int:
        scan = await create_scan(resources, contract, fragment, snapshots[fragment.table])
        with resources.tables.repair_on_corruption(scan.parts):
            return await resources.engine.count_rows(scan)

    row_counts: dict[str, list[int]] = {}
    counts = await gather_or_cancel(map(count_rows, fragments))
    for fragment, row_count in zip(fragments, counts, strict=True):
        row_counts.setdefault(fragment.table, []).append(row_count)
    # Fragments of one table may overlap, so its distinct rows lie between these two bounds.
    lower_bounds = {table: max(counts) for table, counts in row_counts.items()}
    upper_bounds = {table: sum(counts) for table, counts in row_counts.items()}
    expression = find_failed_precondition(expressions, lower_bounds) or find_failed_precondition(
        expressions, upper_bounds
    )
    if expression is not None:
        raise RefusedError(
            RefusalReason.PRECONDITION_FAILED,
            resources.member,
            f"the precondition {expression!r} does not hold at {resources.member}. "
            "Widen the query's filters or remove that owner.",
        )
