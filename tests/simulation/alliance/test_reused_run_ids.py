"""A modified requester gains nothing under a quota by reusing the id of an admitted run."""

import pytest

from consentry.consent.messages import RequestApproval
from consentry.contracts.standing import create_child
from consentry.model.errors import PermissionDeniedError
from consentry.wire.parameter_limits import ParameterLimits
from tests.support.simulator.alliance.quota_scenarios import OWNER, call_services
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

RUN_ID = f"{REQUESTER}.1"


async def create_requests(workload, kind):
    """Return the requests of an admitted run, and that of another run with the same id."""
    (machine,) = workload.world.list_machines(REQUESTER)

    def create_contract(**fields):
        draft = workload.create_draft(max_runs=2, **fields)
        return call_services(
            workload, REQUESTER, lambda node: node.gateway._drafter.create_contract(ANALYST, draft)
        )

    if kind != "child":
        first, second = await create_contract(), await create_contract()
        entry, slot = (first, 1) if kind == "slot" else (second, 0)
        return RequestApproval(first.signed, RUN_ID, 0), RequestApproval(entry.signed, RUN_ID, slot)
    entry = await create_contract(run_parameters={"number": ParameterLimits()})
    parent, requests = entry.contract, [RequestApproval(entry.signed, RUN_ID, 0)]
    for slot in range(2):
        arguments = parent.parameters, parent.created_at, f"{slot:016}"
        child = create_child(entry.contract_id, parent, *arguments, is_scheduled=False)
        requests.append(RequestApproval(machine.signer.sign(child), RUN_ID, 0, slot))
    return requests


async def reuse_run_id(kind):
    async with start_workload(0, (OWNER,)) as workload:
        world = workload.world
        world.checker.dishonest_member = REQUESTER
        (machine,), nodes = world.list_machines(REQUESTER), world.list_machines(OWNER)

        def request_approval(request, owner):
            return machine.process.run(machine.transport.call, owner.node, request)

        *admitted, reusing = await create_requests(workload, kind)
        await apply_quota(workload, OWNER, max_released_bytes_per_day="1GB")
        for request in admitted:
            await request_approval(request, nodes[0])
        await apply_quota(workload, OWNER, max_released_bytes_per_day="1")
        assert (await request_approval(admitted[-1], nodes[1])).approval is not None
        try:
            return (await request_approval(reusing, nodes[2])).approval is not None
        except PermissionDeniedError:
            return False


@pytest.mark.parametrize("kind", ["contract", "slot", "child"])
def test_run_id_is_admitted_for_one_contract_and_slot(kind):
    assert not run_simulation(reuse_run_id(kind))
    edit = Edit("consent.quotas:Quotas.claim_run_id", "chosen.value != claim.value", "False")
    with apply_mutation([edit]):
        assert run_simulation(reuse_run_id(kind))
