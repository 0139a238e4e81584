import asyncio
from contextlib import ExitStack

from consentry.escrow.admission import Admission, EscrowLimits

GIB = 1 << 30
LIMITS = EscrowLimits(16 * GIB, job_count=1, saved_step_bytes=0, partition_bytes=8 * GIB)


async def reserve(reservation, expected_bytes, staged_bytes):
    await reservation.admit_attempt()
    await reservation.reserve_disk(expected_bytes)
    return await reservation.reserve_memory(staged_bytes)


def test_small_job_does_not_wait_behind_large_ones():
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            running, small, *queued = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(200)
            )
            assert await reserve(running, 100 * GIB, 100 * GIB) == 12 * GIB
            waiters = [asyncio.create_task(reserve(item, 50 * GIB, 2 * GIB)) for item in queued]
            await asyncio.sleep(0)
            assert await reserve(small, 1000, 1000) == GIB
            assert (admission.memory.waiter_count, admission.disk.waiter_count) == (1, 197)
            running.release()
            assert await waiters[0] == 8 * GIB
        assert admission.get_load() == 0

    asyncio.run(run())


def test_jobs_that_wait_for_inputs_hold_no_memory():
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            *staging, staged = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(8)
            )
            for reservation in staging:
                await reservation.admit_attempt()
                await reservation.reserve_disk(5 * GIB)
            assert await reserve(staged, 5 * GIB, 5 * GIB) == 12 * GIB

    asyncio.run(run())


def test_memory_goes_to_the_smallest_job_first():
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            running, larger, smaller = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(3)
            )
            await running.reserve_memory(5 * GIB)
            first = asyncio.create_task(larger.reserve_memory(5 * GIB))
            second = asyncio.create_task(smaller.reserve_memory(2 * GIB))
            await asyncio.sleep(0)
            running.release()
            assert await second == 8 * GIB
            assert not first.done()

    asyncio.run(run())
