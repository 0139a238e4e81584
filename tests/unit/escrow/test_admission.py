import asyncio
from contextlib import suppress
from dataclasses import replace

import pytest

from consentry.escrow.admission import Admission, EscrowLimits
from consentry.model.errors import OverloadedError

GIB = 1 << 30
LIMITS = EscrowLimits(16 * GIB, job_count=1, intermediate_bytes=0, partition_bytes=8 * GIB)


async def reserve(reservation, stored_bytes, staged_bytes):
    await reservation.acquire_slot()
    await reservation.reserve_transfer(stored_bytes)
    return await reservation.reserve_memory(staged_bytes)


def test_small_job_does_not_wait_behind_large_ones():
    async def run():
        admission = Admission(LIMITS)
        with (
            admission.create_reservation("a", may_queue=True) as running,
            admission.create_reservation("a", may_queue=True) as queued,
            admission.create_reservation("a", may_queue=True) as small,
            admission.create_reservation("b", may_queue=False) as movable,
        ):
            assert await reserve(running, 100 * GIB, 100 * GIB) == 12 * GIB
            waiter = asyncio.create_task(reserve(queued, 5 * GIB, 2 * GIB))
            await asyncio.sleep(0)
            assert await reserve(small, 1000, 1000) == GIB
            assert not waiter.done()
            with pytest.raises(OverloadedError):
                await movable.acquire_slot()
            running.release()
            assert await waiter == 8 * GIB

    asyncio.run(run())


def test_selective_job_over_large_tables_does_not_wait_for_memory():
    async def run():
        admission = Admission(LIMITS)
        with (
            admission.create_reservation("a", may_queue=True) as large,
            admission.create_reservation("a", may_queue=True) as selective,
        ):
            await reserve(large, 100 * GIB, 100 * GIB)
            assert await reserve(selective, 100 * GIB, 1000) == GIB

    asyncio.run(run())


def test_jobs_with_a_choice_avoid_long_jobs():
    async def run():
        admission = Admission(replace(LIMITS, job_count=2))

        async def is_admitted(stored_bytes):
            with admission.create_reservation("b", may_queue=False) as reservation:
                with suppress(OverloadedError):
                    return bool(await reserve(reservation, stored_bytes, stored_bytes))
                return False

        with admission.create_reservation("a", may_queue=False) as first:
            await reserve(first, GIB, GIB)
            assert (await is_admitted(1), await is_admitted(GIB)) == (True, False)
            with admission.create_reservation("a", may_queue=True) as second:
                await reserve(second, GIB, GIB)
                assert not await is_admitted(1)
        assert await is_admitted(GIB)

    asyncio.run(run())
