"""Permits, statuses, previews, reports and holdings agree on when a derived contract ends.

Each seed selects one combination of a kind of contract, a policy change and a revocation scope.
"""

import asyncio
from dataclasses import replace
from itertools import product
from unittest import mock

from msgspec import structs

from consentry.consent.approval import decisions, renewals
from consentry.escrow.store.objects import RESULT_GROUP, StoredResult
from consentry.model.encoding import decode
from consentry.protocol import approving
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.consent import Scope
from consentry.wire.parameter_limits import ParameterLimits
from consentry.wire.records import DecisionRecord
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.consents import create_policy
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.ledger_limits import limit_ledger_operations
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit

REVOKER = OWNERS[1]  # Only the first contract of a chain reads a table of it
_FIRST_POLICY = replace(INITIAL_POLICY, trusted_escrows=(ESCROW,))
_SQL = "SELECT * FROM alliance.transactions, attached.earlier LIMIT {}"
_LIMITS = {"number": ParameterLimits(min=0, max=100)}
_DELETION_SECONDS = 130.0

# Each contract of a chain attaches a run of the previous one.
CHAINS = (
    ("ordinary",),
    ("standing",),
    ("ordinary", "ordinary"),
    ("ordinary", "standing"),
    ("standing", "ordinary"),
    ("standing", "ordinary", "standing"),
)
_ADDED_SCOPES = {  # The policy under which a renewal of the first contract gains each
    Scope("rule", "renamed"): replace(_FIRST_POLICY, rule_name="renamed"),
    Scope("escrow", OWNERS[0]): replace(_FIRST_POLICY, trusted_escrows=(ESCROW, OWNERS[0])),
}
_SCOPES = (
    "first_contract",
    "first_run",
    "last_contract",
    Scope("table", TABLES[0]),
    Scope("purpose", "fraud"),
    Scope("counterparty", REQUESTER),
    Scope("escrow", ESCROW),
    Scope("rule", "standard"),
    *_ADDED_SCOPES,
)
REVOCATION_CASES = list(product(CHAINS, (None, *_ADDED_SCOPES.values()), _SCOPES))
_STRICTER_POLICIES = (
    _FIRST_POLICY.add_condition("contract.parameters.number != 1"),  # Only the first contract
    _FIRST_POLICY.add_condition("contract.parameters.number != 50"),  # Only a standing one's run
    replace(_FIRST_POLICY, trusted_escrows=(OWNERS[0],)),
    replace(_FIRST_POLICY, purposes=("audit",)),
    replace(_FIRST_POLICY, max_result_rows=100),
)
POLICY_CASES = list(product(CHAINS, _STRICTER_POLICIES, (False, True)))


def _call_revoker(workload, operation):
    return call_any_node(workload.world, REVOKER, lambda machine: operation(machine.services), 9.0)


async def _start_run(workload, first, **parameters):
    """Return the analyst of another finished run of the contract of `first`."""
    analyst = Analyst(workload.world, REQUESTER)
    workload.world.counts["repeated runs"] += 1
    await analyst.start_run(first.status.contract_id, **parameters)
    await workload.follow_run(analyst, 0)
    return analyst


async def _run_chain(workload, chain, row_counts=(3, 3, 3)):
    """Return the analyst of one ready run of each contract."""
    limit_ledger_operations(workload.world, REVOKER)
    await workload.officers[REVOKER].apply_policy(_FIRST_POLICY)
    analysts = []
    for kind, row_count in zip(chain, row_counts, strict=False):
        fields = {"run_parameters": _LIMITS} if kind == "standing" else {"max_runs": 9}
        if analysts:
            fields["attachments"] = {"earlier": AttachmentDraft(run_id=analysts[-1].status.run_id)}
            draft = workload.create_draft(owners=OWNERS[:1], **fields)
            draft = structs.replace(draft, sql=_SQL.format(row_count))
        else:
            escrows = (ESCROW, OWNERS[0])
            draft = workload.create_draft(row_count=row_count, escrows=escrows, **fields)
        analyst = await workload.run_analysis(draft, 0)
        if kind == "standing" and not analysts:
            analyst = await _start_run(workload, analyst, parameters={"number": 50})
        assert analyst.status.state == "ready", analyst.status
        analysts.append(analyst)
    await asyncio.sleep(2)
    return analysts


async def _read_states(workload, analyst):
    """Return the state of the executed contract, and whether the run's status has a refusal."""
    state = await workload.officers[REVOKER].get_state(analyst.status.executed_contract_id)
    status = await call_any_node(
        workload.world,
        REQUESTER,
        lambda machine: machine.services.gateway.get_current_status(ANALYST, analyst.status.run_id),
    )
    return state, status.fetch_refusal is not None


def _is_stored(world, analyst):
    machines = world.list_machines(analyst.status.escrow)
    records = machines[0].ledger.list_open_local(RESULT_GROUP)
    return any(decode(r.value, StoredResult).run_id == analyst.status.run_id for r in records)


def _get_listed_ids(analyst):
    return {analyst.status.contract_id, analyst.status.executed_contract_id}


async def revoke_dependency(seed):
    chain, terms, scope = REVOCATION_CASES[seed % len(REVOCATION_CASES)]
    async with start_workload(seed, (REVOKER,) * (seed % 7 == 0)) as workload:
        world, officer = workload.world, workload.officers[REVOKER]
        analysts = await _run_chain(workload, chain)
        if terms is not None:  # The new run renews the first contract, and not its earlier runs.
            await officer.apply_policy(terms)
            await _start_run(workload, analysts[0])
        contract_ids = {
            "first_contract": analysts[0].status.contract_id,
            "first_run": analysts[0].status.executed_contract_id,
            "last_contract": analysts[-1].status.contract_id,
        }
        is_noop = scope in _ADDED_SCOPES and terms is not _ADDED_SCOPES[scope]
        first_ended_index = len(chain) if is_noop else (len(chain) - 1) * (scope == "last_contract")
        scope = Scope("contract", contract_ids[scope]) if scope in contract_ids else scope
        preview = await _call_revoker(
            workload, lambda node: node.revocations.preview(OFFICER, scope)
        )
        world.counts["revocations"] += 1
        status = await _call_revoker(
            workload, lambda node: node.revocations.revoke(OFFICER, scope, is_in_advance=True)
        )
        listed_ids = {contract_id for contract_id, _ in preview.contracts}
        is_reported = status.covered is None or status.covered.contracts == preview.contracts
        world.require(is_reported, "agreement", f"{status.covered} differs from {preview}")
        await asyncio.sleep(10 if seed % 2 else _DELETION_SECONDS)
        for index, analyst in enumerate(analysts):
            state, has_refusal = await _read_states(workload, analyst)
            views = {
                "preview": bool(listed_ids & _get_listed_ids(analyst)),
                "state": state == "revoked",
                "status": has_refusal,
                "holdings": not _is_stored(world, analyst),
                "permit": not await analyst.fetch_result(REQUESTER),
            }
            message = f"after revoking {scope}, contract {index} of {chain} has ended by {views}"
            world.require(set(views.values()) == {index >= first_ended_index}, "agreement", message)


async def tighten_policy_of_dependency(seed):
    chain, terms, is_refused_by_run = POLICY_CASES[seed % len(POLICY_CASES)]
    async with start_workload(seed, (REVOKER,) * (seed % 7 == 0)) as workload:
        world, officer = workload.world, workload.officers[REVOKER]
        analysts = await _run_chain(workload, chain)
        preview = await _call_revoker(
            workload,
            lambda node: node.policy_previews.preview_policy(OFFICER, create_policy(terms)),
        )
        listed_ids = {item.contract_id for item in preview.ended.contracts}
        await officer.apply_policy(terms)
        is_ended = terms is not _STRICTER_POLICIES[-1] and (
            terms is not _STRICTER_POLICIES[1] or chain[0] == "standing"
        )
        for index, analyst in enumerate(analysts):
            state, has_refusal = await _read_states(workload, analyst)
            views = {"preview": analyst.status.contract_id in listed_ids, "status": has_refusal}
            if index > 0 or terms is not _STRICTER_POLICIES[2]:  # It may run at its other escrow.
                views["state"] = state == "suspended"
            message = f"under {terms}, contract {index} of {chain} has ended by {views}"
            world.require(set(views.values()) == {is_ended}, "agreement", message)
        last = analysts[-1]
        if is_refused_by_run and len(chain) > 1:
            is_refused = (await _start_run(workload, last)).status.state == "refused"
        else:
            is_refused = not await last.fetch_result(REQUESTER)
        world.require(is_refused == is_ended, "agreement", f"is_refused={is_refused} under {terms}")
        await officer.apply_policy(_FIRST_POLICY)
        is_delivered = await last.fetch_result(REQUESTER)
        world.require(is_delivered != is_ended, "P4", "restoring a policy undid a refusal")


async def lower_limit_of_attached_run(seed):
    """The attaching contract's own result meets the new limit. The attached one may exceed it."""
    async with start_workload(seed) as workload:
        chain, row_count = CHAINS[2 + seed % 3], (10, 3)[seed // 3 % 2]
        origin, attaching = await _run_chain(workload, chain, (row_count, 3))
        await workload.officers[REVOKER].apply_policy(replace(_FIRST_POLICY, max_result_rows=5))
        state = (await _start_run(workload, attaching)).status.state
        is_delivered = await origin.fetch_result(REQUESTER)
        assert is_delivered == (row_count == 3)
        message = f"a run is {state}, and its attached result has is_delivered={is_delivered}"
        workload.world.require((state == "ready") == is_delivered, "P1", message)


OMISSION_CASES = list(
    product(("escrow", "counterparty"), ("rule", "officer", "standing"), (False, True))
)


async def reinstate_omitted_escrow(seed):
    """The revocation keeps the escrow out of the first approval, or out of a renewal."""
    kind, approver, is_trusted_later = OMISSION_CASES[seed % len(OMISSION_CASES)]
    async with start_workload(seed) as workload:
        world, officer, scope = workload.world, workload.officers[REVOKER], Scope(kind, OWNERS[0])
        workload.may_reject = False
        if is_trusted_later:
            await officer.apply_policy(_FIRST_POLICY)
        generation = await officer.revoke(scope)
        fields = {"run_parameters": _LIMITS} if approver == "standing" else {"max_runs": 9}
        fields |= {"purpose": "research" if approver == "officer" else "fraud"}
        draft = workload.create_draft(owners=(REVOKER,), escrows=(scope.name, ESCROW), **fields)
        first = await workload.run_analysis(draft)
        await officer.apply_policy(INITIAL_POLICY)
        await _start_run(workload, first)
        await officer.reinstate(scope, generation)
        policy = create_policy(replace(INITIAL_POLICY, trusted_escrows=(scope.name,)))
        preview = await _call_revoker(
            workload, lambda node: node.policy_previews.preview_policy(OFFICER, policy)
        )
        await officer.apply_policy(replace(INITIAL_POLICY, max_result_rows=100))
        for _ in range(2):
            status = (await _start_run(workload, first)).status
            escrows = world.checker.consents[REVOKER].approvals[status.executed_contract_id]
            world.require(scope.name not in escrows, "P1", "a renewal added an omitted escrow")
            assert (status.state, status.escrow) == ("ready", ESCROW)
        (ended,) = preview.ended.contracts
        assert "distrusted or revoked each escrow" in ended.message


async def upgrade_after_adding_omitted_escrow(seed):
    """Release 0.6.0 has renewed the approval with the escrow that its first decision omitted."""
    kind, approver, _ = OMISSION_CASES[2 * seed % len(OMISSION_CASES)]
    async with start_workload(seed) as workload:
        officer, scope = workload.officers[REVOKER], Scope(kind, OWNERS[0])
        workload.may_reject = False
        fields = {"run_parameters": _LIMITS} if approver == "standing" else {"max_runs": 9}
        fields |= {"purpose": "research" if approver == "officer" else "fraud"}
        draft = workload.create_draft(owners=(REVOKER,), escrows=(scope.name, ESCROW), **fields)
        with (
            mock.patch.object(decisions, "EVALUATION_VERSION", 2),
            mock.patch.object(approving, "list_barred_escrows", return_value=[]),
            mock.patch.object(renewals, "list_barred_escrows", return_value=[]),
        ):
            generation = await officer.revoke(scope)
            first = await workload.run_analysis(draft)
            await officer.reinstate(scope, generation)
            await officer.apply_policy(replace(INITIAL_POLICY, max_result_rows=100))
            assert await first.fetch_result(REQUESTER)
        [machine] = workload.world.list_machines(REVOKER)
        prefix = decisions.get_decision_prefix(first.status.contract_id)

        def get_escrows():
            return decode(machine.ledger.get_last_local(prefix).value, DecisionRecord).escrows

        assert scope.name in get_escrows()
        policy = create_policy(replace(INITIAL_POLICY, trusted_escrows=(scope.name,)))
        preview = await _call_revoker(
            workload, lambda node: node.policy_previews.preview_policy(OFFICER, policy)
        )
        status = (await _start_run(workload, first)).status
        workload.world.require(scope.name not in get_escrows(), "P1", "an omitted escrow remains")
        assert (status.state, status.escrow) == ("ready", ESCROW)
        (ended,) = preview.ended.contracts
        assert "distrusted or revoked each escrow" in ended.message
        assert await first.fetch_result(REQUESTER)


_DEPENDENCIES = "consent.approval.dependencies"
MUTATIONS = {
    **group_mutations(
        reinstate_omitted_escrow,
        omitted_escrow_added=[
            Edit("protocol.approving:list_barred_escrows", "item.generation > 0", "False")
        ],
    ),
    **group_mutations(
        upgrade_after_adding_omitted_escrow,
        omitted_escrow_outlasts_upgrade=[
            Edit(
                "consent.approval.renewals:Renewals.drop_omitted_escrows",
                "escrow not in barred",
                "True",
            )
        ],
    ),
    **group_mutations(
        revoke_dependency,
        parent_is_no_dependency=[
            Edit(f"{_DEPENDENCIES}:list_approval_dependencies", "*parent_ids,", "")
        ],
        attached_origin_is_no_dependency=[
            Edit(f"{_DEPENDENCIES}:list_attached_origins", "origins.values()", "()")
        ],
        parent_of_origin_is_no_dependency=[
            Edit(f"{_DEPENDENCIES}:list_attached_origins", "if parent else", "if False else")
        ],
        child_not_deleted_with_parent=[
            Edit(
                "consent.invalidation.holdings:list_covered_contracts", "{key, public_id}", "{key}"
            )
        ],
        child_renewal_ignores_parent_revocation=[
            Edit("consent.approval.renewals:Renewals.get_approval", "+= error.keys", "+= []")
        ],
    ),
    **group_mutations(
        tighten_policy_of_dependency,
        refusal_of_attached_origin_not_recorded=[
            Edit(
                "consent.permits.issuer:Permits._find_origins",
                "and contract_id not in required_ids",
                "",
            )
        ],
    ),
    **group_mutations(
        lower_limit_of_attached_run,
        attached_result_not_checked=[
            Edit("protocol.attaching:check_attached_result", "if not replace", "if 0 and replace")
        ],
    ),
}
