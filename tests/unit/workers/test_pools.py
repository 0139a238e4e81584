import asyncio
from dataclasses import dataclass

import pytest

from consentry.workers import pools

GIB = 1 << 30


@dataclass(eq=False)
class FakeWorker:
    resident_bytes: int = 0
    is_alive: bool = True
    is_demoted: bool = False
    is_busy: bool = True
    cpu_seconds: float = 0.0

    def get_cpu_seconds(self):
        return self.cpu_seconds

    def get_resident_bytes(self):
        return self.resident_bytes

    def kill(self):
        self.is_alive = False


def create_pool(start_cpu_seconds=0):
    async def create_worker():
        return FakeWorker()

    return pools.ExclusivePool(create_worker, 2, 120, 10 * GIB, start_cpu_seconds=start_cpu_seconds)


async def run_call(pool, memory_bytes, resident_bytes):
    async with pool.acquire(memory_bytes) as worker:
        worker.resident_bytes = resident_bytes
    return worker


@pytest.mark.parametrize(
    ("resident_bytes", "next_memory_bytes", "is_reused", "is_alive"),
    [
        pytest.param(3 * GIB, 8 * GIB, True, True, id="same_limit"),
        pytest.param(3 * GIB, 4 * GIB, False, True, id="lower_limit"),
        pytest.param(7 * GIB, 4 * GIB, False, False, id="next_call_needs_its_memory"),
        pytest.param(9 * GIB, 8 * GIB, False, False, id="exceeded_its_reservation"),
    ],
)
def test_large_worker_serves_only_a_call_with_the_same_memory_limit(
    resident_bytes, next_memory_bytes, is_reused, is_alive
):
    async def run_calls():
        pool = create_pool()
        first = await run_call(pool, 8 * GIB, resident_bytes)
        second = await run_call(pool, next_memory_bytes, 0)
        assert (second is first, first.is_alive) == (is_reused, is_alive)

    asyncio.run(run_calls())


def test_one_large_worker_is_idle_per_limit_and_it_is_retired_early(monkeypatch):
    monkeypatch.setattr(pools, "_LARGE_IDLE_TIMEOUT_SECONDS", 0.01)

    async def run_calls():
        pool = create_pool()
        async with pool.acquire(4 * GIB) as outer, pool.acquire(4 * GIB) as inner:
            outer.resident_bytes = inner.resident_bytes = GIB
        assert (inner.is_alive, outer.is_alive) == (True, False)
        small = await run_call(pool, GIB, 0)
        await asyncio.sleep(0.02)
        assert (inner.is_alive, small.is_alive) == (False, True)

    asyncio.run(run_calls())


def test_large_worker_is_not_kept_while_running_calls_need_its_memory():
    async def run_calls():
        pool = create_pool()
        async with pool.acquire(8 * GIB):
            assert not (await run_call(pool, 4 * GIB, 3 * GIB)).is_alive

    asyncio.run(run_calls())


async def run_short_call(pool, cpu_seconds):
    async with pool.acquire(cpu_seconds=0.01) as worker:
        await asyncio.sleep(0)
        worker.cpu_seconds += cpu_seconds
    return worker


@pytest.mark.parametrize(
    ("cpu_seconds", "expected_worker_count"),
    [pytest.param(0.01, 1, id="short_backlog"), pytest.param(0.05, 2, id="long_backlog")],
)
def test_short_calls_share_a_worker_until_their_backlog_costs_as_much_as_another(
    cpu_seconds, expected_worker_count
):
    async def run_calls():
        pool = create_pool(0.15)
        workers = await asyncio.gather(*(run_short_call(pool, cpu_seconds) for _ in range(10)))
        assert len(set(workers)) == expected_worker_count

    asyncio.run(run_calls())


@pytest.mark.parametrize(
    ("cpu_seconds", "is_busy"),
    [pytest.param(1.0, True, id="long_call"), pytest.param(0.0, False, id="holder_without_call")],
)
def test_short_call_gets_a_new_worker_if_the_holder_does_not_finish(cpu_seconds, is_busy):
    async def run_calls():
        pool = create_pool(0.15)
        async with pool.acquire() as holder, asyncio.timeout(10):
            call = asyncio.create_task(run_short_call(pool, 0))
            await asyncio.sleep(0)
            holder.cpu_seconds, holder.is_busy = cpu_seconds, is_busy
            assert await call is not holder

    asyncio.run(run_calls())
