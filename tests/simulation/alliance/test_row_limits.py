"""The check of a lowered `max_result_rows` discloses no more than a fetch would."""

import pytest

from consentry.consent.approval.validity import PreviewDeliveries
from consentry.escrow.messages import CheckRowLimits
from consentry.wire.consent import Scope
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


async def send_request(workload, source, destination, request):
    [caller], [callee] = map(workload.world.list_machines, (source, destination))

    async def call_node():
        return await caller.transport.call(callee.node, request)

    return await caller.process.create_task(call_node())


async def compute_result(workload):
    draft = workload.create_draft(recipients=(f"{REQUESTER}/{ANALYST.name}",))
    status = (await workload.run_analysis(draft, 0)).status
    [machine] = workload.world.list_machines(REQUESTER)
    call = machine.services.gateway._get_report(ANALYST, status.run_id)
    return status.contract_id, (await machine.process.create_task(call)).result.result_id


@pytest.mark.parametrize(
    ("member", "user", "is_answered"),
    [
        (REQUESTER, ANALYST.name, True),
        (REQUESTER, "other", False),
        (OWNERS[0], ANALYST.name, False),
    ],
)
def test_escrow_answers_only_for_a_recipient(member, user, is_answered):
    async def run_scenario():
        async with start_workload(0) as workload:
            _, result_id = await compute_result(workload)
            reply = await send_request(workload, member, ESCROW, CheckRowLimits((result_id,), user))
            assert reply == ({result_id: []} if is_answered else {})

    run_simulation(run_scenario())


def test_approver_tells_only_the_escrow_of_a_permitted_result():
    async def run_scenario():
        async with start_workload(0) as workload:
            contract_id, _ = await compute_result(workload)

            async def count_previews(member, *, is_final=False):
                request = PreviewDeliveries(((contract_id, (), member),), is_final)
                return len(await send_request(workload, member, OWNERS[0], request))

            assert await count_previews(ESCROW) == 1
            assert await count_previews(ESCROW, is_final=True) == 0
            assert await count_previews(OWNERS[1]) == 0
            await workload.officers[OWNERS[0]].revoke(Scope("contract", contract_id))
            assert await count_previews(ESCROW) == 0

    run_simulation(run_scenario())
