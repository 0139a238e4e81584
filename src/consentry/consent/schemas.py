"""An owner's check that a contract was planned with the columns that its tables have."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.messages import InvalidateCatalog
from consentry.consent.resources import Resources
from consentry.model.column_types import is_widening, list_read_columns
from consentry.model.contract import Contract
from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidContractError, RefusalReason, RefusedError
from consentry.model.flows import Flows
from consentry.model.plan import Column, Plan, PlanRequest, TableSchema
from consentry.model.storage import PublishedTable, TableInfo
from consentry.model.tables import UNDETERMINED_TYPE

_DIGEST_LENGTH = 16


def compute_schema_digest(
    computation: PlanRequest, owner: str, tables: Iterable[PublishedTable | TableInfo]
) -> str:
    """Return a digest of the columns of those `tables` of `owner` that `computation` names."""
    names = {schema.table for schema in computation.tables if schema.owner in (None, owner)}
    columns = {table.name: table.columns for table in tables if table.name in names}
    return compute_digest(sorted(columns.items()))[:_DIGEST_LENGTH]


def check_columns(member: str, contract: Contract, tables: Mapping[str, TableInfo]) -> None:
    """Refuse `contract` unless the type of each column that it reads holds `member`'s values."""
    table_names = contract.get_tables(member)
    for schema in contract.computation.tables:
        if schema.owner not in (None, member) or schema.table not in table_names:
            continue
        if problem := _find_column_problem(contract, schema, tables.get(schema.table)):
            raise RefusedError(
                RefusalReason.INPUT_UNAVAILABLE,
                member,
                f"{member}.{schema.table}{problem}. Check the catalog and submit a new contract.",
            )


def _find_column_problem(
    contract: Contract, schema: TableSchema, table: TableInfo | None
) -> str | None:
    if table is None:
        return " does not exist"
    if table.columns == schema.columns:
        return None
    types = {column.name.lower(): column.type for column in table.columns}
    read_names = list_read_columns(contract.plan, schema.owner, schema.table)
    for column in schema.columns:
        # DuckDB's binder replaces a call on an untyped column with NULL, which hides the read.
        if column.name.lower() not in read_names and column.type != UNDETERMINED_TYPE:
            continue
        if (own_type := types.get(column.name.lower())) is None:
            return f" has no column {column.name!r} of type {column.type}"
        if not is_widening(own_type, column.type):
            return f".{column.name} is {own_type}, but the contract reads it as {column.type}"
    return None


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
        _update_schema(schema, tables[schema.table])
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


def _update_schema(schema: TableSchema, table: TableInfo) -> TableSchema:
    """Return `schema` with the columns of `table`, in the united types that still hold them."""
    types = {column.name.lower(): column.type for column in schema.columns}
    columns = []
    for column in table.columns:
        declared_type = types.get(column.name.lower(), column.type)
        is_united = is_widening(column.type, declared_type)
        columns.append(Column(column.name, declared_type) if is_united else column)
    return replace(schema, columns=tuple(columns))


def _summarize_plan(plan: Plan | Flows) -> object:
    return [query.columns for query in plan.queries], set(plan.column_usage)
