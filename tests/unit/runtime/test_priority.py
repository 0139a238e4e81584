import asyncio

from consentry.model.errors import OverloadedError
from consentry.runtime.priority import Priority, PrioritySemaphore


def list_admission_order(priorities, on_admission=lambda index: None, get_cost=lambda _: 1):
    """Queue one waiter per priority behind a holder, and return their indexes as admitted."""

    async def run():
        semaphore, order = PrioritySemaphore(1), []

        async def run_job(index):
            async with semaphore.hold(priorities[index], cost=get_cost(priorities[index])):
                order.append(index)
                on_admission(index)

        async with semaphore.hold(Priority()):
            jobs = asyncio.gather(*map(run_job, range(len(priorities))))
            await asyncio.sleep(0)
        await jobs
        return order

    return asyncio.run(run())


def test_smallest_run_is_admitted_first_and_then_the_oldest():
    priorities = [Priority("a/x", size) for size in (30, 10, 20, 10)]
    assert list_admission_order(priorities) == [1, 3, 2, 0]


def test_run_that_outgrows_its_estimate_is_demoted_while_it_waits():
    priorities = [Priority("a/x", size) for size in (1, 2, 3)]

    def demote_second_run(index):
        priorities[1].size = 100

    assert list_admission_order(priorities, demote_second_run) == [0, 2, 1]


def test_run_that_is_smaller_than_its_estimate_is_promoted_while_it_waits():
    priorities = [Priority("a/x", size) for size in (1, 2, 3)]

    def promote_third_run(index):
        priorities[2].size = 0

    assert list_admission_order(priorities, promote_third_run) == [0, 2, 1]


def test_admission_compares_a_logarithmic_number_of_sizes():
    comparisons = []

    class Size(int):
        def __lt__(self, other):
            comparisons.append(other)
            return super().__lt__(other)

    list_admission_order([Priority("a/x", Size(index * 7 % 512)) for index in range(512)])
    assert 512 < len(comparisons) < 512 * 40


def test_oldest_run_is_admitted_within_eight_turns():
    priorities = [Priority("a/x", 1e9), *(Priority("a/x", 1) for _ in range(50))]
    assert list_admission_order(priorities).index(0) < 8


def test_long_tasks_of_the_oldest_run_get_an_eighth_of_the_cost():
    oldest = Priority("a/x", 1e9)
    priorities = [*[oldest] * 20, *(Priority("a/x", 1) for _ in range(340))]
    order = list_admission_order(priorities, get_cost=lambda item: 10 if item is oldest else 1)
    assert sum(index < 20 for index in order[:350]) == 10


def test_flood_of_small_runs_crowds_out_neither_a_colleague_nor_another_member():
    flood = [Priority(f"a/{index % 2}", 1) for index in range(100)]
    order = list_admission_order([*flood, Priority("a/colleague", 5), Priority("b/x", 5)])
    assert order.index(101) < 8
    assert order.index(100) < 16


def test_run_keeps_its_share_until_a_smaller_one_waits():
    async def run():
        semaphore, holder = PrioritySemaphore(1), Priority("a/x", 5)
        await semaphore.acquire(holder)
        larger = asyncio.create_task(semaphore.acquire(Priority("a/x", 9)))
        await asyncio.sleep(0)
        await semaphore.acquire(holder, 1, released_weight=1)
        smaller = asyncio.create_task(semaphore.acquire(Priority("a/x", 1)))
        await asyncio.sleep(0)
        renewal = asyncio.create_task(semaphore.acquire(holder, 1, released_weight=1))
        await smaller
        assert (renewal.done(), larger.done()) == (False, False)

    asyncio.run(run())


def test_analyst_who_fills_an_elastic_semaphore_leaves_its_whole_capacity_to_the_others():
    async def run():
        semaphore = PrioritySemaphore(2, exempt_count=1)
        priorities = list(map(Priority, ["a/x"] * 5 + ["a/y", "b/x", "c/x"]))
        waiters = [asyncio.create_task(semaphore.acquire(item)) for item in priorities]
        await asyncio.sleep(0)
        assert [index for index, item in enumerate(waiters) if item.done()] == [0, 1, 5, 6]
        semaphore.release(priorities[5])
        await asyncio.sleep(0)
        assert [index for index, item in enumerate(waiters) if item.done()] == [0, 1, 5, 6, 7]

    asyncio.run(run())


def test_full_queue_refuses_only_its_own_requester():
    async def run():
        semaphore = PrioritySemaphore(1)
        await semaphore.acquire(Priority())
        names = ["a/x"] * 1025 + ["a/y"]
        waiters = [asyncio.create_task(semaphore.acquire(Priority(name))) for name in names]
        await asyncio.sleep(0)
        assert [index for index, waiter in enumerate(waiters) if waiter.done()] == [1024]
        assert isinstance(waiters[1024].exception(), OverloadedError)

    asyncio.run(run())


def test_cancelled_waiter_leaks_no_capacity():
    async def run():
        semaphore, holder = PrioritySemaphore(1), Priority("a/x")
        await semaphore.acquire(holder)
        admitted, queued = (asyncio.create_task(semaphore.acquire(Priority(n))) for n in "bc")
        await asyncio.sleep(0)
        queued.cancel()
        semaphore.release(holder)
        admitted.cancel()
        await asyncio.gather(admitted, queued, return_exceptions=True)
        assert (semaphore.used_weight, semaphore.waiter_count) == (0, 0)

    asyncio.run(run())


def test_raised_capacity_admits_a_waiter():
    async def run():
        semaphore = PrioritySemaphore(2)
        semaphore.set_capacity(1)
        await semaphore.acquire(Priority())
        waiter = asyncio.create_task(semaphore.acquire(Priority()))
        await asyncio.sleep(0)
        assert semaphore.waiter_count == 1
        semaphore.set_capacity(2)
        await waiter
        assert semaphore.used_weight == 2

    asyncio.run(run())
