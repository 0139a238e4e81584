"""Admission at an escrow node while three analysts' jobs never end."""

import asyncio

import pytest

from consentry.escrow.admission import Admission, EscrowLimits, Reservation
from consentry.runtime.priority import Priority
from tests.support.simulator.runner import run_simulation

GIB = 1 << 30


def is_fourth_analyst_admitted(reserve):
    async def run_scenario():
        admission, waits = Admission(EscrowLimits(8 * GIB, 2, GIB, GIB)), []
        for name, count in [("a", 80), ("b", 80), ("c", 80), ("d", 1)]:
            for _ in range(count):
                reservation = Reservation(admission, Priority(f"bank_01/{name}"))
                waits.append(asyncio.create_task(reserve(reservation)))
            await asyncio.sleep(10)
        is_admitted = waits[-1].done()
        for wait in waits:
            wait.cancel()
        await asyncio.wait(waits)
        return is_admitted

    return run_simulation(run_scenario())


def test_queued_jobs_of_three_analysts_do_not_keep_out_a_fourth():
    assert is_fourth_analyst_admitted(Reservation.admit_attempt)


def test_large_jobs_of_three_analysts_do_not_block_that_of_a_fourth():
    assert is_fourth_analyst_admitted(lambda reservation: reservation.reserve_memory(2 * GIB))


@pytest.mark.parametrize("analyst_count", [4, 16])
def test_jobs_that_end_soon_never_bypass_the_memory_queues(analyst_count):
    async def run_jobs():
        admission, counts = Admission(EscrowLimits(8 * GIB, 2, GIB, GIB)), []

        async def run_job(index):
            with admission.create_reservation(f"bank_01/{index}") as reservation:
                await reservation.reserve_memory(3 * GIB)
                counts.append(len(admission.memory_holders))
                await asyncio.sleep(8)

        await asyncio.gather(*map(run_job, range(analyst_count)))
        return max(counts)

    assert run_simulation(run_jobs()) == 3  # One in `memory`, and two in `spare_memory`


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="queued jobs keep their disk share")
def test_queued_inputs_of_three_analysts_do_not_keep_out_those_of_a_fourth():
    assert is_fourth_analyst_admitted(lambda reservation: reservation.reserve_disk(2 * GIB))
