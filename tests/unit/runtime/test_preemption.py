import asyncio
from functools import partial

import pytest

from consentry.runtime.preemption import PreemptibleSlots, retry_if_preempted
from consentry.runtime.priority import Priority, PrioritySemaphore
from tests.support.simulator.runner import run_simulation

ENDLESS = 3600


@pytest.mark.parametrize(
    "durations", [(20, 20, 20), (40, ENDLESS, ENDLESS), (ENDLESS, ENDLESS, 50, 1, 20)]
)
def test_finite_calls_finish_beside_endless_ones(durations):
    async def run_scenario():
        slots, tasks = PreemptibleSlots(PrioritySemaphore(1, exempt_count=2)), []

        async def run_call(requester, seconds):
            async with slots.hold(Priority(requester)):
                await asyncio.sleep(seconds)

        for index, seconds in enumerate([ENDLESS, ENDLESS, *durations]):
            call = partial(run_call, f"bank_01/{index}", seconds)
            tasks.append(asyncio.create_task(retry_if_preempted(call)))
        await asyncio.sleep(600)
        assert [task.done() for task in tasks[2:]] == [item < ENDLESS for item in durations]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    run_simulation(run_scenario())
