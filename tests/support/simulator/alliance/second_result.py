"""A dishonest requester has a run computed again, and asks for that result too."""

from contextlib import suppress

from consentry.consent.messages import RequestPermit
from consentry.escrow.messages import ExecuteRun, OpenDelivery
from consentry.model.errors import PermissionDeniedError
from tests.support.simulator.alliance import scenarios
from tests.support.simulator.alliance.workload import REQUESTER


async def fetch_second_result(seed):
    async with scenarios.start_workload(seed) as workload:
        world, calls = workload.world, {}
        requester = scenarios.DishonestRequester(workload, attack_count=0, attack_probability=0)
        scenarios._lose_result_records(world)
        world.network.request_observers.append(
            lambda _, callee, request: calls.update({type(request): (callee, request)})
        )
        await workload.run_analysis(workload.create_draft())
        (escrow, execution), delivery = calls[ExecuteRun], calls[RequestPermit][1].attempt
        [machine] = world.list_machines(REQUESTER)

        async def repeat_run():
            result = (await machine.transport.call(escrow, execution)).result
            assert result.result_id != delivery.result_id
            attempt = requester._copy_attempt(machine, delivery, result_id=result.result_id)
            permit_set = await requester._collect_permits(machine, attempt)
            with suppress(PermissionDeniedError):
                await machine.transport.call(escrow, OpenDelivery(permit_set, 0))

        await machine.process.create_task(repeat_run())
