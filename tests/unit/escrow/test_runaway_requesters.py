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


def test_queued_inputs_of_three_analysts_do_not_keep_out_those_of_a_fourth():
    assert is_fourth_analyst_admitted(lambda reservation: reservation.reserve_disk(2 * GIB))


def admit_stages(reservation):
    return reservation.admit_stages(2 * GIB, 100, 3, 0)


def test_staged_runs_of_three_analysts_do_not_keep_out_that_of_a_fourth():
    assert is_fourth_analyst_admitted(admit_stages)


def test_run_beyond_a_stalled_queue_raises_its_disk_share_without_another_stall():
    async def raise_share(reservation):
        for index in range(1, 40):
            await reservation.reserve_disk(2 * GIB + index)

    assert is_fourth_analyst_admitted(raise_share)


def count_admitted_analysts(analyst_count):
    """Each has one endless run with half of the `disk` queue's capacity."""

    async def run_scenario():
        admission = Admission(EscrowLimits(8 * GIB, 2, GIB, GIB))
        reservations = [
            Reservation(admission, Priority(f"bank_01/{index}")) for index in range(analyst_count)
        ]
        waits = [asyncio.create_task(item.reserve_disk(16 * GIB)) for item in reservations]
        done, _ = await asyncio.wait(waits, timeout=300)
        for wait in waits:
            wait.cancel()
        await asyncio.wait(waits)
        for reservation in reservations:
            reservation.release()
        assert not admission.disk.used_weight
        assert not admission.overflows[admission.disk].weights
        return len(done)

    return run_simulation(run_scenario())


@pytest.mark.parametrize("analyst_count", [8, 32])
def test_stalled_queue_admits_at_most_its_capacity_in_addition(analyst_count):
    assert count_admitted_analysts(analyst_count) == 5  # 2, an exempt one, and 2 in addition


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no holder of inputs is preempted")
def test_endless_runs_beyond_a_stalled_queue_do_not_keep_out_a_further_analyst():
    assert count_admitted_analysts(6) == 6
