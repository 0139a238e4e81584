import asyncio
from contextlib import suppress
from dataclasses import replace

import pytest

from consentry.engine.fair_queue import FairQueue
from consentry.escrow.admission import Admission, EscrowLimits
from consentry.model.errors import OverloadedError

GIB = 1 << 30
LIMITS = EscrowLimits(16 * GIB, job_count=1, intermediate_bytes=0, partition_bytes=8 * GIB)


def test_members_take_turns():
    async def run():
        queue, order = FairQueue(1), []

        async def run_job(member):
            await queue.acquire(member, 1)
            order.append(member)
            await asyncio.sleep(0)
            queue.release(member, 1)

        await asyncio.gather(*map(run_job, "aaaabc"))
        return "".join(order)

    assert asyncio.run(run()) == "aabcaa"


def test_analysts_take_turns_within_the_turn_of_their_member():
    async def run():
        queue, order = FairQueue(1), []

        async def run_job(requester):
            await queue.acquire(requester, 1)
            order.append(requester)
            await asyncio.sleep(0)
            queue.release(requester, 1)

        await asyncio.gather(*map(run_job, ["a/x", "a/x", "a/x", "a/y", "a/z", "b/x", "b/x"]))
        return order

    assert asyncio.run(run()) == ["a/x", "a/x", "b/x", "a/y", "b/x", "a/z", "a/x"]


def test_analyst_who_fills_an_elastic_queue_leaves_its_whole_capacity_to_the_others():
    async def run():
        queue = FairQueue(2, is_elastic=True)
        requesters = ["a/x"] * 5 + ["a/y", "b/x", "c/x"]
        waiters = [asyncio.create_task(queue.acquire(name, 1)) for name in requesters]
        await asyncio.sleep(0)
        assert [index for index, item in enumerate(waiters) if item.done()] == [0, 1, 5, 6]
        queue.release("a/y", 1)
        await asyncio.sleep(0)
        assert [index for index, item in enumerate(waiters) if item.done()] == [0, 1, 5, 6, 7]

    asyncio.run(run())


def test_full_queue_refuses_only_its_own_member():
    async def run():
        queue = FairQueue(0)
        with pytest.raises(OverloadedError):
            await queue.acquire("a", 1, may_queue=False)
        waiters = [asyncio.create_task(queue.acquire(member, 1)) for member in "a" * 257 + "b"]
        await asyncio.sleep(0)
        assert isinstance(waiters[256].exception(), OverloadedError)
        assert [index for index, waiter in enumerate(waiters) if waiter.done()] == [256]

    asyncio.run(run())


def test_cancelled_waiter_leaks_no_capacity():
    async def run():
        queue = FairQueue(1)
        await queue.acquire("a", 1)
        waiter = asyncio.create_task(queue.acquire("b", 1))
        await asyncio.sleep(0)
        queue.release("a", 1)
        waiter.cancel()
        await asyncio.gather(waiter, return_exceptions=True)
        await queue.acquire("c", 1, may_queue=False)
        with pytest.raises(OverloadedError):
            await queue.acquire("c", 1, may_queue=False)

    asyncio.run(run())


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
