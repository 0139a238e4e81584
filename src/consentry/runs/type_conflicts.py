"""Refuses a query that reads a column of `alliance.<table>` whose types cannot be united."""

import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations

from consentry.consent.plans import Plans
from consentry.contracts.column_types import list_read_columns, unite_types
from consentry.contracts.draft_checks import DraftChecks
from consentry.ir.plan import Plan, PlanRequest
from consentry.model.errors import InvalidContractError
from consentry.wire.storage import Catalog


async def plan_draft(
    plans: Plans, request: PlanRequest, catalogs: Sequence[Catalog]
) -> tuple[Plan, DraftChecks]:
    """Like `Plans.plan_draft`. `catalogs` are those of the owners."""
    conflicts = dict(_iter_conflicts(request, catalogs))
    try:
        plan, checks = await plans.plan_draft(request)
    except InvalidContractError as error:
        # Such a column was bound with one owner's type, which may be the cause of the error.
        sql = "\n".join(sql for _, sql in request.queries)
        for (_, column), message in conflicts.items():
            if re.search(rf"(?<!\w){re.escape(column)}(?!\w)", sql, re.IGNORECASE):
                raise InvalidContractError(f"{error}\nNote that {message}") from None
        raise
    for (table, column), message in conflicts.items():
        if column in list_read_columns(plan, None, table):
            raise InvalidContractError(message)
    return plan, checks


def _iter_conflicts(
    request: PlanRequest, catalogs: Sequence[Catalog]
) -> Iterator[tuple[tuple[str, str], str]]:
    """Yield the table and lower-case name of each such column, and a message."""
    for schema in request.tables:
        if schema.owner is not None:
            continue
        variants = {
            table.columns: catalog.member
            for catalog in reversed(catalogs)
            for table in catalog.tables
            if table.name == schema.table
        }
        if len(variants) == 1:
            continue
        holders: dict[str, dict[str, str]] = {column.name.lower(): {} for column in schema.columns}
        for columns, member in variants.items():
            for column in columns:
                holders.get(column.name.lower(), {})[column.type] = member
        for name, members in holders.items():
            if unite_types(members) is None:
                yield (schema.table, name), _describe_conflict(f"{schema.table}.{name}", members)


def _describe_conflict(column: str, members: Mapping[str, str]) -> str:
    """`members` maps each type of `column` to an owner that has it."""
    types = sorted(members, key=members.__getitem__)
    types = next((list(pair) for pair in combinations(types, 2) if not unite_types(pair)), types)
    return (
        f"column {column} is {' but '.join(f'{name} at {members[name]}' for name in types)}, and "
        "no type holds both exactly. Leave the column out, reload one table with a schema, or read "
        "each owner's table by name and cast the column."
    )
