"""Turns an analyst's draft into a signed contract, using the owners' catalogs."""

import asyncio
import re
from collections.abc import Sequence
from functools import partial

from msgspec import structs
from msgspec.structs import replace

from consentry.consent.approval.reviews import check_conditions
from consentry.consent.approval.schemas import compute_schema_digest
from consentry.consent.contracts import Contracts, SignedContract, create_version_error
from consentry.consent.messages import PrestartForkServer
from consentry.consent.resources.data import TableResources
from consentry.consent.tokens import sign_contract
from consentry.contracts.column_types import unite_types
from consentry.contracts.draft_checks import DraftChecks
from consentry.contracts.parameters import create_parameters
from consentry.contracts.standing import count_default_runs, create_terms, create_windows
from consentry.contracts.table_rules import UNDETERMINED_TYPE
from consentry.contracts.term_versions import compute_required_version, find_later_terms
from consentry.contracts.tokens import check_token_terms, list_key_holders
from consentry.contracts.validation import DURATION_SECONDS_MAX
from consentry.ir.plan import (
    ATTACHED_SCHEMA,
    RESULT_QUERY,
    Column,
    GroupGuard,
    Parameter,
    Plan,
    PlanRequest,
    TableSchema,
)
from consentry.model.conversion import suggest_name
from consentry.model.durations import parse_duration, parse_optional_duration
from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidContractError, NotFoundError, UnavailableError
from consentry.model.identity import User
from consentry.policy.document import matches_member
from consentry.runs.attachments import (
    AttachmentResolver,
    ResolvedAttachment,
    add_implied_terms,
    bind_attachments,
    get_attached_schema,
)
from consentry.runs.catalogs import Catalogs
from consentry.runs.decision_previews import preview_unreviewed_conditions
from consentry.runs.routing import ESCROW_AFFINITY, Router
from consentry.runs.token_drafts import create_token_key, list_tokenized_columns
from consentry.runs.type_conflicts import plan_draft
from consentry.runtime.priority import attribute_work
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.interface import Lane, Peer
from consentry.wire.attachments import AttachedFrame, Attachment
from consentry.wire.contract import (
    CONTRACT_FORMAT_VERSION,
    Conditions,
    Contract,
    ContractDraft,
    ReuseTerms,
)
from consentry.wire.flows import create_flows
from consentry.wire.storage import Catalog, PublishedTable

_DEFAULT_ESCROW_COUNT = 4
_QUALIFIED_NAME = re.compile(r"""--.*|'[^']*'|\b(\w++)"?\."?(\w+)""")

_TableName = tuple[str | None, str]  # The owner is None for `alliance.<table>`
_StaleTables = dict[tuple[str, str], PublishedTable]  # By unreachable owner and table name


class Drafter:
    def __init__(
        self,
        resources: TableResources,
        contracts: Contracts,
        catalogs: Catalogs,
        router: Router,
        attachments: AttachmentResolver,
    ) -> None:
        self.attachments = attachments
        self._resources = resources
        self._contracts = contracts
        self._catalogs = catalogs
        self._router = router

    def start(self) -> None:
        self._resources.transport.register(PrestartForkServer, self._handle_prestart)

    def _handle_prestart(self, peer: Peer, request: PrestartForkServer) -> None:
        self._resources.engine.prestart_fork_server()

    async def create_contract(
        self, user: User, draft: ContractDraft, *, is_preview: bool = False
    ) -> SignedContract:
        """A preview renews no frame, so it must not be proposed."""
        with attribute_work(f"{self._resources.member}/{user.name}"):
            self._check_members(draft)
            if any(item.run_id is not None for item in draft.attachments.values()):
                await self._require_catalogs_before_delivery(draft)
            # P2: an attached run's schema is a delivery, so no other request may reuse it.
            attached = await self.attachments.resolve_attachments(user, draft)
            async with self.attachments.guard_schemas(user, draft):
                entry = await self._create_contract(user, draft, attached, is_preview)
                unreviewed = await preview_unreviewed_conditions(self._resources, entry)
                if unreviewed == Conditions():
                    return entry
                # As the contract's conditions, they need an officer of each owner that lacks them.
                draft = replace(draft, conditions=draft.conditions.merge(unreviewed))
                return await self._create_contract(user, draft, attached, is_preview)

    async def _require_catalogs_before_delivery(self, draft: ContractDraft) -> None:
        """Raise `UnavailableError` now, since each retry would repeat the attached deliveries."""
        if all(map(self._catalogs.has_catalog, draft.owners)):
            return
        self._catalogs.prefetch_catalogs(draft.owners)
        table_names = await self._resources.engine.find_tables(_list_queries(draft))
        owners = _list_named_owners(draft, table_names)
        await gather_or_cancel(map(self._catalogs.require_catalog, owners))
        catalogs = await self._catalogs.get_catalogs(draft.owners)
        if missing := [name for name in owners if name not in catalogs]:
            raise UnavailableError(f"the catalog of {', '.join(missing)} is not available")

    async def _create_contract(
        self, user: User, draft: ContractDraft, attached: list[ResolvedAttachment], is_preview: bool
    ) -> SignedContract:
        resources, member = self._resources, self._resources.member
        started_at = asyncio.get_running_loop().time()
        if attached:
            draft = add_implied_terms(draft, attached)
            self._check_members(draft)
        recipients = draft.recipients or (f"{member}/{user.name}",)
        candidates = [] if draft.escrows else self._rank_escrows(draft, recipients)
        others = [*draft.owners, *draft.approvers]
        approvers = tuple(dict.fromkeys([member, *others]))
        consulted = others if draft.escrows else approvers
        members = dict.fromkeys([*consulted, *candidates[:_DEFAULT_ESCROW_COUNT]])
        self._catalogs.prefetch_catalogs(members)
        self._prepare_nodes(draft.owners, (draft.escrows or candidates)[0])
        standing, valid_seconds = create_terms(draft), parse_duration(draft.valid_for)
        values, submitted_at = draft.parameters, resources.environment.get_time()
        if standing is not None and standing.schedule is not None:
            windows = create_windows(standing.schedule, submitted_at, submitted_at + valid_seconds)
            values = values | windows.get_values(windows.ends.start)
        parameters = create_parameters(values)
        table_names = None
        if not all(map(self._catalogs.has_catalog, draft.owners)):
            table_names = await resources.engine.find_tables(_list_queries(draft))
            resources.tasks.start(self._prefetch_plan(draft, attached, parameters, table_names))
            named_owners = _list_named_owners(draft, table_names)
            await gather_or_cancel(map(self._catalogs.require_catalog, named_owners))
        catalogs = await self._catalogs.get_catalogs(members)
        if table_names is None:
            table_names = _guess_tables(draft, catalogs)
        assumed = await self._assume_catalog(draft, table_names, catalogs)
        plan_tables = partial(self._plan, draft, attached, parameters)
        try:
            computation, plan, checks = await plan_tables(table_names, assumed | catalogs)
            is_confirmation_needed = checks.has_unnamed_columns or checks.tables != table_names
            table_names = checks.tables
        except InvalidContractError:  # The cause may be a catalog whose invalidation was lost.
            is_confirmation_needed = True
            table_names = await resources.engine.find_tables(_list_queries(draft))
        if is_confirmation_needed:
            assumed = {}  # Only the owner's own columns justify an error, or expand `*`.
            catalogs |= await self._catalogs.confirm_catalogs(draft.owners, started_at)
            computation, plan, _ = await plan_tables(table_names, catalogs)
        flows = create_flows(plan)
        now = submitted_at if standing else resources.environment.get_time()
        contract = Contract(
            format_version=CONTRACT_FORMAT_VERSION,
            title=draft.title,
            purpose=draft.purpose,
            case_reference=draft.case_reference,
            legal_basis=draft.legal_basis,
            requester=member,
            requester_user=user.name,
            owners=draft.owners,
            approvers=approvers,
            recipients=recipients,
            escrows=draft.escrows,
            has_default_escrows=not draft.escrows,
            computation=computation,
            schema_digests={
                owner: compute_schema_digest(computation, flows, owner, catalog.tables)
                for owner in draft.owners
                if (catalog := catalogs.get(owner) or assumed.get(owner)) is not None
            },
            hold_nonces=await self._get_hold_nonces(approvers, catalogs),
            function=draft.function,
            parameters=parameters,
            flows=flows,
            conditions=draft.conditions,
            reuse=_create_reuse_terms(draft, recipients),
            retain_inputs=draft.retain_inputs,
            deliver=draft.deliver,
            max_staleness_seconds=parse_optional_duration(draft.max_staleness),
            max_runs=draft.max_runs or count_default_runs(standing, now, now + valid_seconds),
            standing=standing,
            created_at=now,
            expires_at=now + valid_seconds,
            nonce=resources.environment.create_id(),
        )
        contract = bind_attachments(contract, attached) if attached else contract
        if attached and not is_preview:
            attached = await self.attachments.renew_frames(attached, contract.expires_at)
            contract = replace(contract, attachments=tuple(item.attachment for item in attached))
        if flows.tokens is not None:
            holders = list_key_holders(contract)
            candidates = [name for name in candidates if name not in holders] or candidates
            key = await create_token_key(resources, self._catalogs, contract)
            contract = replace(contract, token_key=key)
        version = compute_required_version(contract)
        escrows = draft.escrows or await self._choose_escrows(draft, candidates, catalogs, version)
        contract = replace(contract, format_version=version, escrows=escrows)
        await self._check_versions(contract, started_at)
        await check_conditions(resources, contract, draft.conditions)
        await self._contracts.plans.check_own_group_size(contract)
        return self._contracts.verify_contract(sign_contract(resources.signer, contract), member)

    async def _assume_catalog(
        self, draft: ContractDraft, table_names: Sequence[_TableName], catalogs: dict[str, Catalog]
    ) -> dict[str, Catalog]:
        """If no owner answers, give each the columns of another member's `alliance` tables.

        Like an outdated catalog, this makes an owner refuse the contract if its SQL means
        something else there.
        """
        holders = {owner for owner, _ in table_names} - {ATTACHED_SCHEMA}
        if holders != {None} or not catalogs.keys().isdisjoint(draft.owners):
            return {}
        names = {name for owner, name in table_names if owner is None}
        own = await self._catalogs.get_catalogs([self._resources.member])
        for catalog in (own | catalogs).values():
            tables = [PublishedTable(t.name, t.columns) for t in catalog.tables if t.name in names]
            if len(tables) == len(names):
                return {
                    owner: Catalog(owner, tuple(tables), (), ())
                    for owner in draft.owners
                    if not self._catalogs.get_invalidated_tables(owner)  # These may have limits.
                }
        return {}

    async def _check_versions(self, contract: Contract, started_at: float) -> None:
        """Refuse at once what a party would refuse. One that does not answer checks for itself."""
        if (version := contract.format_version) <= self._resources.environment.versions.lowest:
            return

        def select_earlier(catalogs: dict[str, Catalog]) -> dict[str, int]:
            items = ((name, catalog.versions.highest) for name, catalog in catalogs.items())
            return {name: number for name, number in items if number < version}

        parties = [*contract.approvers, *contract.escrows, *contract.recipient_members]
        earlier = select_earlier(await self._catalogs.get_catalogs(parties))
        if earlier:  # An invalidation may have been lost.
            earlier = select_earlier(await self._catalogs.confirm_catalogs([*earlier], started_at))
        if earlier:
            terms = find_later_terms(contract, min(earlier.values()))
            raise create_version_error(version, earlier, terms)

    async def _get_hold_nonces(
        self, approvers: Sequence[str], catalogs: dict[str, Catalog]
    ) -> dict[str, str]:
        """A held member tells every node. One that has joined since finds it in the catalog."""
        hold = self._resources.hold
        await hold.wait_for_witnesses()
        hold_ids = {name: hold.get_hold_id(name) for name in approvers}
        for name in catalogs.keys() & hold_ids.keys():
            hold_ids[name] = max(hold_ids[name], catalogs[name].hold_id)
        return {name: hold_id.nonce for name, hold_id in hold_ids.items() if hold_id.nonce}

    async def _plan(
        self,
        draft: ContractDraft,
        attached: Sequence[ResolvedAttachment],
        parameters: tuple[Parameter, ...],
        table_names: Sequence[_TableName],
        catalogs: dict[str, Catalog],
    ) -> tuple[PlanRequest, Plan, DraftChecks]:
        # An unreachable owner refuses a contract without its limits, which rarely change.
        stale_tables = {
            (owner, table.name): table
            for owner in draft.owners
            if owner not in catalogs
            for table in self._catalogs.get_invalidated_tables(owner)
        }
        schemas = (
            get_attached_schema(attached, name)
            if owner == ATTACHED_SCHEMA
            else _create_schema((owner, name), draft.owners, catalogs)
            for owner, name in table_names
        )
        request = PlanRequest(
            _list_queries(draft),
            tuple(_add_stale_subject(schema, stale_tables) for schema in schemas),
            tuple((parameter.name, parameter.type) for parameter in parameters),
            draft.reuse.save if draft.reuse else (),
            draft.share_join_keys,
            _create_guard(
                self._resources.member, draft, attached, table_names, catalogs, stale_tables
            ),
        )
        owned = [catalogs[owner] for owner in draft.owners if owner in catalogs]
        plan, checks = await plan_draft(self._contracts.plans, request, owned)
        tables = [(catalog.member, table) for catalog in owned for table in catalog.tables]
        tables += ((owner, table) for (owner, _), table in stale_tables.items())
        if draft.omit_small_groups:
            _check_counted_tables(request, plan, tables)
        while (
            names := list_tokenized_columns(draft, request, plan, tables)
        ) != request.tokenized_columns:
            check_token_terms(draft)
            request = replace(request, tokenized_columns=names)
            plan, checks = await plan_draft(self._contracts.plans, request, owned)
        checks.check_frames(
            [
                item.attachment.name
                for item in attached
                if item.attachment.name in checks.spelling_errors
                and await self._has_frame_numbers(item.attachment)
            ]
        )
        await self._resources.engine.check_constants(checks.constants, parameters)
        return request, plan, checks

    async def _has_frame_numbers(self, attachment: Attachment) -> bool:
        """Return whether `attachment` is a frame, or a run that returned a frame's fractions."""
        if isinstance(attachment, AttachedFrame):
            return True
        try:
            contract = (await self._contracts.get_contract(attachment.contract_id)).contract
        except NotFoundError:  # This member only received the result, and never had its source.
            return False
        for item in contract.attachments:
            if await self._has_frame_numbers(item):
                _, checks = await self._contracts.plans.plan_draft(contract.computation)
                if item.name in checks.copied_names:
                    return True
        return False

    async def _prefetch_plan(
        self,
        draft: ContractDraft,
        attached: Sequence[ResolvedAttachment],
        parameters: tuple[Parameter, ...],
        table_names: Sequence[_TableName],
    ) -> None:
        """Fill the plan cache. The owners' schemas are usually equal, so it is then a hit."""
        catalogs = await self._catalogs.get_first_catalogs(draft.owners)
        await self._plan(draft, attached, parameters, table_names, catalogs)

    def _prepare_nodes(self, owners: Sequence[str], escrow: str) -> None:
        """Start now what the run would otherwise wait for. See journal/cold-members.md."""
        resources, transport = self._resources, self._resources.transport
        escrow_node = transport.rank_nodes(escrow, ESCROW_AFFINITY)[0]
        for lane in (Lane.NORMAL, Lane.DELIVERY):
            transport.preconnect(escrow_node, lane)
        # Only a gateway that is idle itself drafts for long enough to hide the others' start.
        if resources.engine.prestart_fork_server():
            owner_nodes = (self._router.rank_approver_nodes(owner)[0] for owner in owners)
            for node in (escrow_node, *owner_nodes):
                resources.send_hint(node, PrestartForkServer())

    def _check_members(self, draft: ContractDraft) -> None:
        roster = self._resources.environment.roster
        fields = {
            "owners": draft.owners,
            "recipients": draft.recipients,
            "escrows": draft.escrows,
            "approvers": draft.approvers,
            "reuse.recipients": draft.reuse.recipients if draft.reuse else (),
        }
        for field, names in fields.items():
            for member in (name.partition("/")[0] for name in names):
                if member not in roster:
                    hint = suggest_name(member, [item.name for item in roster])
                    raise InvalidContractError(f"{field}: {member!r} is not in the roster; {hint}")

    def _rank_escrows(self, draft: ContractDraft, recipients: Sequence[str]) -> list[str]:
        """Order the members by preference as a default escrow.

        An escrow's operator can read the fragments, so those who get the result come last. Owners
        precede them: they are busy scanning, and a revocation has to wait for every sender. The
        rest depends only on the owners, so that contracts that could share a step meet.
        """
        interested = {self._resources.member, *(name.partition("/")[0] for name in recipients)}
        owners = compute_digest(sorted(draft.owners))
        names = (member.name for member in self._resources.environment.roster)

        def get_rank(name: str) -> tuple[bool, bool, str]:
            return name in interested, name in draft.owners, compute_digest((owners, name))

        return sorted(names, key=get_rank)

    async def _choose_escrows(
        self,
        draft: ContractDraft,
        candidates: list[str],
        catalogs: dict[str, Catalog],
        version: int,
    ) -> tuple[str, ...]:
        requester = self._resources.member
        interested = {requester, *(name.partition("/")[0] for name in draft.recipients)}
        trusted = (
            candidate
            for candidate in candidates
            if all(
                matches_member(catalogs[owner].trusted_escrows, candidate)
                for owner in (*draft.owners, *([requester] if draft.attachments else []))
                if owner in catalogs
            )
        )
        requested = {*draft.owners, *candidates[:_DEFAULT_ESCROW_COUNT]}
        escrows: list[str] = []
        unreachable: list[str] = []
        for candidate in trusted:
            if len(escrows) == _DEFAULT_ESCROW_COUNT or (escrows and candidate in interested):
                break
            catalog = catalogs.get(candidate)
            if candidate not in requested:
                catalog = (await self._catalogs.get_catalogs([candidate])).get(candidate)
            if catalog is None:
                unreachable.append(candidate)
            elif (
                matches_member(catalog.host_for, requester) and version <= catalog.versions.highest
            ):
                escrows.append(candidate)
        # With no usable escrow, the owners or the escrow refuse the run and state the reason.
        return tuple(escrows or unreachable[:_DEFAULT_ESCROW_COUNT] or candidates[:1])


def _list_queries(draft: ContractDraft) -> tuple[tuple[str, str], ...]:
    return (*([(RESULT_QUERY, draft.sql)] if draft.sql else []), *draft.inputs.items())


def _guess_tables(draft: ContractDraft, catalogs: dict[str, Catalog]) -> list[_TableName]:
    """Return what `Engine.find_tables` probably would, without a call. The planner verifies it."""
    names = {
        (None if schema == "alliance" else schema, name)
        for _, sql in _list_queries(draft)
        for schema, name in set(_QUALIFIED_NAME.findall(sql.lower()))
        for owner in catalogs.keys() & draft.owners
        if schema in ("alliance", owner) and any(t.name == name for t in catalogs[owner].tables)
    }
    names.update((ATTACHED_SCHEMA, name.lower()) for name in draft.attachments)
    return sorted(names, key=lambda name: (name[0] or "", name[1]))


def _create_reuse_terms(draft: ContractDraft, recipients: tuple[str, ...]) -> ReuseTerms | None:
    if draft.reuse is None:
        return None
    return ReuseTerms(
        min(parse_duration(draft.reuse.retention or draft.valid_for), DURATION_SECONDS_MAX),
        draft.reuse.purposes or (draft.purpose,),
        draft.reuse.recipients or recipients,
    )


def _create_guard(
    requester: str,
    draft: ContractDraft,
    attached: Sequence[ResolvedAttachment],
    table_names: Sequence[_TableName],
    catalogs: dict[str, Catalog],
    stale_tables: _StaleTables,
) -> GroupGuard | None:
    """Return how each known `min_group_size` requires the groups to be measured.

    The draft's own size covers all tables, as if each owner's policy had it.
    """

    def has_limit(owner: str, name: str) -> bool:
        if owner in catalogs:
            return _find_table(catalogs[owner], name).has_min_group_size
        return (owner, name) in stale_tables and stale_tables[owner, name].has_min_group_size

    def list_holders(holder: str | None) -> list[str]:
        return [owner for owner in draft.owners if holder in (None, owner)]

    limiting_owners = {
        (holder, name): [owner for owner in list_holders(holder) if has_limit(owner, name)]
        for holder, name in table_names
    }
    tables = tuple(key for key, owners in limiting_owners.items() if owners)
    results = {item.attachment.name: item.result for item in attached if item.result}
    inherits_size = any(
        result.conditions and not result.conditions.allows_single_values
        for result in results.values()
    )
    if not draft.conditions.allows_single_values or (
        not tables and (draft.omit_small_groups or inherits_size)
    ):
        limiting_owners = {(holder, name): list_holders(holder) for holder, name in table_names}
        # A frame has only the requester's own rows.
        tables = tuple(
            (holder, name)
            for holder, name in table_names
            if holder != ATTACHED_SCHEMA or name in results
        ) or tuple(table_names)
    elif not tables:
        return None
    interested = {requester, *(name.partition("/")[0] for name in draft.recipients)}
    limiting = set().union(*limiting_owners.values())
    uncounted = (owner for owner in draft.owners if owner in interested and limiting != {owner})
    return GroupGuard(tables, tuple(sorted(uncounted)), draft.omit_small_groups)


def _check_counted_tables(
    request: PlanRequest, plan: Plan, published: Sequence[tuple[str, PublishedTable]]
) -> None:
    """Refuse a table whose rows nobody has asked to count: a lookup table omits every group."""
    if request.group_guard is None or len(request.group_guard.tables) < 2:
        return
    aggregated = {
        (item.owner, item.table) for item in plan.column_usage if "aggregate" in item.uses
    }
    for schema in request.tables:
        key = schema.owner, schema.table
        is_limited = any(
            table.has_min_group_size
            for owner, table in published
            if table.name == schema.table and schema.owner in (None, owner)
        )
        is_meant = is_limited or schema.subject or key in aggregated
        if key in request.group_guard.tables and not is_meant:
            raise InvalidContractError(
                "omit_small_groups: would omit each group with too few rows of "
                f"{schema.owner or 'alliance'}.{schema.table}, which is every group if that is a "
                "lookup table. Attach a lookup table as a frame. If its rows should count, select "
                "count(DISTINCT ...) of one of its columns"
            )


def _list_named_owners(draft: ContractDraft, table_names: Sequence[_TableName]) -> list[str]:
    named_owners = {owner for owner, _ in table_names}
    return [name for name in draft.owners if name in named_owners]


def _add_stale_subject(schema: TableSchema, stale_tables: _StaleTables) -> TableSchema:
    """Give `schema` an unreachable owner's subject, if it has that column and no other subject."""
    names = {column.name.lower() for column in schema.columns}
    for table in stale_tables.values():
        if schema.subject is None and table.name == schema.table and table.subject in names:
            return schema if schema.owner else structs.replace(schema, subject=table.subject)
    return schema


def _find_table(catalog: Catalog, name: str) -> PublishedTable:
    for table in catalog.tables:
        if table.name == name:
            return table
    names = [table.name for table in catalog.tables]
    hint = suggest_name(name, names) if names else "it has loaded no table"
    raise InvalidContractError(f"{catalog.member} has no table {name!r}; {hint}")


def _unite_column(column: Column, other_types: set[str]) -> Column:
    """Types that cannot be united leave any of them, and `plan_draft` refuses to read it."""
    types = {column.type, *other_types}
    return Column(column.name, unite_types(types) or min(types - {UNDETERMINED_TYPE}))


def _create_schema(
    name: _TableName, owners: Sequence[str], catalogs: dict[str, Catalog]
) -> TableSchema:
    """Return an owner's table, or for `alliance.<table>` the columns that all owners have.

    The latter omits owners whose catalogs are unknown, so that the run can wait for them. Each
    refuses the contract later if its table lacks one of the columns.
    """
    owner, table_name = name
    if owner is not None and owner not in owners:
        raise InvalidContractError(
            f"the SQL reads {owner}.{table_name}, but {owner!r} is not among the owners"
        )
    holders = owners if owner is None else [owner]
    members = [member for member in holders if member in catalogs]
    if not members:
        raise UnavailableError(f"the catalog of {', '.join(holders)} is not available")
    first, *others = (_find_table(catalogs[member], table_name) for member in members)
    columns, subject = first.columns, first.subject
    types: dict[str, set[str]] = {}  # Of the tables that differ from the first
    for member, table in zip(members[1:], others, strict=True):
        if table.subject is not None and subject not in (None, table.subject):
            raise InvalidContractError(
                f"the owners of {table_name} name different subject columns: {subject!r} and, at "
                f"{member}, {table.subject!r}. Read each owner's table by name instead."
            )
        subject = subject or table.subject
        if table.columns == first.columns:
            continue
        names = {column.name.lower() for column in table.columns}
        columns = tuple(column for column in columns if column.name.lower() in names)
        for column in table.columns:
            types.setdefault(column.name.lower(), set()).add(column.type)
    if types:
        columns = tuple(_unite_column(column, types[column.name.lower()]) for column in columns)
    if not columns:
        raise InvalidContractError(f"the owners' {table_name} tables have no column in common")
    return TableSchema(owner, table_name, columns, subject)
