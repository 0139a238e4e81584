"""What `min_group_size` and an `aggregate` limit require of a contract's computation."""

from collections.abc import Collection

from msgspec.structs import replace

from consentry.ir.plan import ATTACHED_SCHEMA, FormRequest, GroupGuard, PlanRequest
from consentry.policy.document import Policy
from consentry.policy.variables import get_column_uses
from consentry.wire.contract import Contract


def find_guard_violations(contract: Contract, member: str, tables: Collection[str]) -> list[str]:
    """Require that the plan measures the groups of `tables` as `member` counts them."""
    guard = contract.computation.group_guard or GroupGuard(())
    is_counted_right = set(_list_interested_owners(contract, member)) <= set(
        guard.uncounted_members
    )
    return [
        f"{member} sets min_group_size for table {table}, but the contract was planned without "
        "that limit; submit the contract again"
        for owner, table in _list_table_keys(contract, member, tables)
        if (owner, table) not in guard.tables or not is_counted_right
    ]


def find_unmeasured_size(contract: Contract, member: str | None, size: int | None) -> str | None:
    """Return why the plan cannot enforce a `min_group_size` that is not a table limit.

    The size covers all tables of `member`. If the contract reads none, or `member` is None, it
    covers all tables of all owners and each attached run.
    """
    if (size or 1) <= 1:
        return None
    is_owner = member is not None and bool(contract.get_fragments(member))
    names = [
        f"{owner}.{table}"
        for owner in contract.owners
        for table in contract.get_tables(owner)
        if (owner == member or not is_owner) and find_guard_violations(contract, owner, [table])
    ]
    guarded_tables = (contract.computation.group_guard or GroupGuard(())).tables
    if not is_owner:
        attachments = contract.attached_runs if guarded_tables else contract.attachments
        names += [
            item.table_name
            for item in attachments
            if (ATTACHED_SCHEMA, item.name) not in guarded_tables
        ]
    if guarded_tables and not names:
        return None
    return (
        f"min_group_size={size} cannot be enforced, because the contract was planned without a "
        f"group check of {names[0] if names else 'any table'}; the requester must submit it again "
        f"with conditions: {{min_group_size: {size}}}, from a release after 0.6.0"
    )


def find_token_violations(contract: Contract, member: str, policy: Policy) -> list[str]:
    """Every member's planner tokenizes the declared columns, whatever the flows state."""
    return [
        f"{member} tokenizes column {table}.{column}, but the contract was planned without that "
        "limit; submit the contract again"
        for table, column in get_column_uses(contract, member)
        if column in policy.list_tokenized_columns(table)
        and f"{table}.{column}" not in contract.computation.tokenized_columns
    ]


def create_form_request(
    contract: Contract,
    member: str,
    policy: Policy,
    *,
    has_min_group_size: bool,
    is_officer_size: bool = False,
) -> FormRequest | None:
    """Return None unless a limit of `member` depends on whether the query's form is safe.

    With `is_officer_size`, the size also covers the tables that `policy` does not limit.
    """
    if has_min_group_size and not contract.get_tables(member):
        return _create_non_owner_request(contract, member)
    tables = {
        table
        for (table, column), uses in get_column_uses(contract, member).items()
        if "aggregate" in uses
        and (allowed := policy.get_allowed_uses(table, column)) is not None
        and "output" not in allowed
    }
    if has_min_group_size:
        own_tables = contract.get_tables(member)
        limited = [] if is_officer_size else list(filter(policy.has_min_group_size, own_tables))
        tables.update(limited or own_tables)
    keys = _list_table_keys(contract, member, tables)
    if not keys and not has_min_group_size:
        return None
    join_columns = tuple(
        name for name in get_column_uses(contract, member) if is_join_column(policy, *name)
    )
    aggregate_only_columns = tuple(
        name for name in get_column_uses(contract, member) if is_aggregate_only(policy, *name)
    )
    secret_subjects = tuple(
        (table, column)
        for table, column in get_column_uses(contract, member)
        if column == policy.get_subject(table)
        and (allowed := policy.get_allowed_uses(table, column)) is not None
        and set(allowed) <= {"aggregate"}
    )
    return FormRequest(
        contract.computation,
        contract.parameters,
        keys,
        _list_interested_owners(contract, member),
        join_columns,
        aggregate_only_columns,
        secret_subjects,
        has_min_group_size,
    )


def _create_non_owner_request(contract: Contract, member: str) -> FormRequest:
    """The size of a member whose tables are not read covers each table and attached run."""
    frames = {(ATTACHED_SCHEMA, item.name) for item in contract.attached_frames}
    tables = [
        item for item in contract.computation.tables if (item.owner, item.table) not in frames
    ]
    return FormRequest(
        contract.computation,
        contract.parameters,
        tuple((item.owner, item.table) for item in tables),
        _list_interested_owners(contract, member),
        join_columns=tuple((item.table, item.subject.lower()) for item in tables if item.subject),
    )


def restrict_computation(contract: Contract, member: str, policy: Policy) -> PlanRequest:
    """Return the computation with only the guard and subjects that the policy of `member` sets."""
    computation = contract.computation
    if (guard := computation.group_guard) is None:
        return computation
    limited = list(filter(policy.has_min_group_size, contract.get_tables(member)))
    keys = _list_table_keys(contract, member, limited)
    tables = tuple(
        replace(schema, subject=None)
        if schema.owner in (None, member) and policy.get_subject(schema.table) is None
        else schema
        for schema in computation.tables
    )
    own_guard = replace(guard, tables=keys) if keys else None
    return replace(computation, tables=tables, group_guard=own_guard)


def is_join_column(policy: Policy, table: str, column: str) -> bool:
    """Return whether a safe form may join the requester's values on `column`."""
    uses = policy.get_allowed_uses(table, column) or ()
    return "join" in uses or column == policy.get_subject(table)


def is_aggregate_only(policy: Policy, table: str, column: str) -> bool:
    """The member's own subject is exempt. A contract may name that of another owner."""
    uses = policy.get_allowed_uses(table, column) or ()
    return set(uses) == {"aggregate"} and column != policy.get_subject(table)


def _list_table_keys(
    contract: Contract, member: str, tables: Collection[str]
) -> tuple[tuple[str | None, str], ...]:
    keys = ((schema.owner, schema.table) for schema in contract.computation.tables)
    return tuple(
        (owner, table) for owner, table in keys if owner in (None, member) and table in tables
    )


def _list_interested_owners(contract: Contract, member: str) -> tuple[str, ...]:
    interested = {contract.requester, *contract.recipient_members} - {member}
    return tuple(sorted(interested.intersection(contract.owners)))
