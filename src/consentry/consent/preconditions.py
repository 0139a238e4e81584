"""Evaluates preconditions on the rows that an owner would release."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

from consentry.consent.messages import StopAttempts
from consentry.consent.resources import Resources
from consentry.engine.interface import Scan
from consentry.model.consent import Attempt
from consentry.model.contract import Contract
from consentry.model.errors import ConsentryError, RefusalReason, RefusedError, UnavailableError
from consentry.model.plan import Fragment, Plan
from consentry.model.tasks import gather_or_cancel, wait_for_first
from consentry.policy.preconditions import find_failed_precondition

_WATCH_INTERVAL_SECONDS = 0.25


async def create_scan(
    resources: Resources,
    contract: Contract,
    fragment: Fragment,
    snapshot_id: str,
) -> Scan:
    parts = await resources.tables.get_parts(snapshot_id)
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
    plan: Plan,
    expressions: tuple[str, ...],
    snapshots: dict[str, str],
    attempt: Attempt,
    guard: Sequence[str],
) -> None:
    """`attempt` and `guard` are those of the permit that depends on the answer."""
    fragments = plan.get_fragments(resources.member) if resources.member in contract.owners else []
    if not expressions or not fragments:
        return

    async def count_rows(fragment: Fragment) -> int:
        scan = await create_scan(resources, contract, fragment, snapshots[fragment.table])
        with resources.tables.repair_on_corruption(scan.parts):
            return await resources.engine.count_rows(scan)

    row_counts: dict[str, list[int]] = {}
    counts = await wait_for_first(
        [gather_or_cancel(map(count_rows, fragments)), _watch_attempt(resources, attempt, guard)]
    )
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


async def _watch_attempt(resources: Resources, attempt: Attempt, guard: Sequence[str]) -> NoReturn:
    """Raise once the permit is no longer needed. It does not exist yet, so nothing closes it."""
    is_live, probe = True, StopAttempts((attempt.attempt_id,), is_probe=True)
    while is_live and not any(map(resources.ledger.get_local, guard)):
        await asyncio.sleep(_WATCH_INTERVAL_SECONDS)
        with suppress(ConsentryError):
            reply = resources.transport.call(attempt.holder, probe, _WATCH_INTERVAL_SECONDS)
            is_live = bool(await reply)
    raise UnavailableError(f"attempt {attempt.attempt_id} has ended, or its approval has changed")
