"""A refused fetch records no renewed approval of a contract that a revocation has ended."""

import asyncio
from dataclasses import replace

import pytest

from consentry.consent.approval.dependencies import read_decisions
from consentry.wire.consent import Scope
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.dependency_scenarios import (
    _FIRST_POLICY,
    REVOKER,
    _run_chain,
    _start_run,
)
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

# The chain, the revoked scope (None for the first contract), and whether it is reinstated
CASES = {
    "parent": (("standing",), None, False),
    "replaced_rule": (("ordinary",), Scope("rule", "standard"), False),
    "replaced_rule_of_child": (("standing",), Scope("rule", "standard"), False),
    "reinstated_purpose": (("ordinary",), Scope("purpose", "fraud"), True),
    "reinstated_purpose_of_child": (("standing",), Scope("purpose", "fraud"), True),
}


async def fetch_after_revocation(chain, scope, is_reinstated):
    async with start_workload(0, (REVOKER,)) as workload:
        world, officer = workload.world, workload.officers[REVOKER]
        analysts = await _run_chain(workload, chain)
        await officer.apply_policy(replace(_FIRST_POLICY, rule_name="renamed"))
        if scope is None:
            await _start_run(workload, analysts[0])  # Renews the first contract only.
            scope = Scope("contract", analysts[0].status.contract_id)
        generation = await officer.revoke(scope)
        if is_reinstated:
            await officer.reinstate(scope, generation)
        status = analysts[-1].status
        contract_ids = [status.contract_id, status.executed_contract_id]

        async def read_approvals():
            await asyncio.sleep(5)
            decisions = await call_any_node(
                world, REVOKER, lambda machine: read_decisions(machine.ledger, contract_ids)
            )
            return {item for item in decisions.values() if item.is_approved}

        earlier_approvals = await read_approvals()
        assert not await analysts[-1].fetch_result(REQUESTER)
        info = await officer._get_contract(status.executed_contract_id)
        assert (info.state, info.revoked_by) == ("revoked", OFFICER.name)
        is_renewed = bool(await read_approvals() - earlier_approvals)
        world.require(not is_renewed, "P2", "an approval follows the revocation")


@pytest.mark.parametrize("name", CASES)
def test_revoked_approval_is_not_renewed(name):
    run_simulation(fetch_after_revocation(*CASES[name]))


@pytest.mark.parametrize("name", CASES)
def test_mutation_is_detected(name):
    edit = Edit("consent.approval.renewals:Renewals.get_approval", "get_guard_keys(decision)", "[]")
    with apply_mutation([edit]), pytest.raises(Violation, match="follows the revocation"):
        run_simulation(fetch_after_revocation(*CASES[name]))


@pytest.mark.xfail(strict=True, raises=Violation, reason="a renewal reads no attached origin")
def test_attaching_contract_is_not_renewed():
    run_simulation(fetch_after_revocation(("ordinary", "ordinary"), None, False))
