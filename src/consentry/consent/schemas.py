"""An owner's check that a contract was planned with the columns that its tables have."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.messages import InvalidateCatalog
from consentry.consent.resources import Resources
from consentry.model.contract import Contract
from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidContractError, RefusalReason, RefusedError
from consentry.model.flows import Flows
from consentry.model.plan import Plan, PlanRequest
from consentry.model.storage import PublishedTable, TableInfo

_DIGEST_LENGTH = 16


def compute_schema_digest(
    computation: PlanRequest, owner: str, tables: Iterable[PublishedTable | TableInfo]
) -> str:
    """Return a digest of the columns of those `tables` of `owner` that `computation` names."""
    names = {schema.table for schema in computation.tables if schema.owner in (None, owner)}
    columns = {table.name: table.columns for table in tables if table.name in names}
    return compute_digest(sorted(columns.items()))[:_DIGEST_LENGTH]


async def check_catalog_is_current(
    resources: Resources, contract: Contract, tables: Mapping[str, TableInfo]
) -> None:
    """Refuse `contract` if its SQL means something else since a change of `tables`.

    An added column changes `SELECT *` and NATURAL joins, and can take over a name.
    """
    member, computation = resources.member, contract.computation
    digest = contract.schema_digests.get(member)
    if digest is None or digest == compute_schema_digest(computation, member, tables.values()):
        return
    for node in resources.transport.rank_nodes(contract.requester):
        resources.send_hint(node, InvalidateCatalog())
    schemas = tuple(
        replace(schema, columns=tables[schema.table].columns)
        if schema.owner in (None, member) and schema.table in tables
        else schema
        for schema in computation.tables
    )
    with suppress(InvalidContractError):
        plan = await resources.engine.create_plan(replace(computation, tables=schemas))
        if _summarize_plan(plan) == _summarize_plan(contract.plan):
            return
    raise RefusedError(
        RefusalReason.INPUT_UNAVAILABLE,
        member,
        f"the columns of a table of {member} differ from those that the contract was planned "
        "with, which changes the meaning of its SQL. Submit it again.",
    )


def _summarize_plan(plan: Plan | Flows) -> object:
    return [query.columns for query in plan.queries], set(plan.column_usage)
