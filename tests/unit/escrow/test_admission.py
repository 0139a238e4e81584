import asyncio
from contextlib import ExitStack
from dataclasses import replace

from consentry.escrow import admission as admission_module
from consentry.escrow.admission import Admission, EscrowLimits
from consentry.runtime.priority import Priority

GIB = 1 << 30
LIMITS = EscrowLimits(16 * GIB, job_count=1, saved_step_bytes=0, partition_bytes=8 * GIB)


async def reserve(reservation, expected_bytes, staged_bytes):
    await reservation.admit_attempt()
    await reservation.reserve_disk(expected_bytes)
    return await reservation.reserve_memory(staged_bytes)


async def run_ready_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


def test_small_job_does_not_wait_behind_large_ones():
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            running, small, *queued = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(200)
            )
            assert await reserve(running, 100 * GIB, 100 * GIB) == 12 * GIB
            waiters = [asyncio.create_task(reserve(item, 50 * GIB, 2 * GIB)) for item in queued]
            await run_ready_tasks()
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
            await run_ready_tasks()
            running.release()
            assert await second == 8 * GIB
            assert not first.done()

    asyncio.run(run())


def start_tasks(stack, admission, priority, task_count, input_bytes=100 << 20):
    reservations = [
        stack.enter_context(admission.create_reservation(priority)) for _ in range(task_count)
    ]
    return {item: asyncio.create_task(item.reserve_slots(input_bytes)) for item in reservations}


def list_grants(tasks):
    return [task.result() for task in tasks.values() if task.done()]


def test_tasks_use_all_threads_within_the_memory():
    async def run():
        for input_bytes, expected in [
            (100 << 20, [(3 * GIB // 2, 1)] * 8),
            (GIB + 1, [(9 * GIB // 2, 3)] * 2),
            (100 * GIB, [(12 * GIB, 8)]),
        ]:
            admission = Admission(replace(LIMITS, thread_count=8))
            with ExitStack() as stack:
                tasks = start_tasks(stack, admission, Priority("a"), 20, input_bytes)
                await run_ready_tasks()
                assert list_grants(tasks) == expected

    asyncio.run(run())


def test_task_of_a_smaller_run_overtakes_smaller_tasks_of_a_larger_run():
    async def run():
        admission = Admission(replace(LIMITS, thread_count=8))
        with ExitStack() as stack:
            large = start_tasks(stack, admission, Priority("a", 50 * GIB), 20, 1 << 20)
            medium = start_tasks(stack, admission, Priority("a", GIB), 1)
            await run_ready_tasks()
            next(iter(large)).release()
            await run_ready_tasks()
            assert (len(list_grants(large)), len(list_grants(medium))) == (8, 1)

    asyncio.run(run())


def test_runaway_run_does_not_block_other_large_jobs(monkeypatch):
    monkeypatch.setattr(admission_module, "_LONG_JOB_SECONDS", 0.01)

    async def run():
        admission = Admission(replace(LIMITS, thread_count=8))
        with ExitStack() as stack:
            runaway = start_tasks(stack, admission, Priority("a", GIB), 20)
            await run_ready_tasks()
            for requester in ("a", "b"):  # The first of these never ends either
                job = stack.enter_context(admission.create_reservation(requester))
                assert await asyncio.wait_for(job.reserve_memory(5 * GIB), 30) == 4 * GIB
            assert len(list_grants(runaway)) == 8

    asyncio.run(run())


def test_large_job_gets_twice_its_estimate_only_if_it_is_alone():
    async def run():
        admission = Admission(replace(LIMITS, job_count=8))
        with ExitStack() as stack:
            first, second = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(2)
            )
            assert await first.reserve_memory(GIB // 2) == 4 * GIB
            assert await second.reserve_memory(GIB // 2) == 2 * GIB

    asyncio.run(run())


def test_jobs_that_wait_for_disk_with_staged_rows_keep_their_attempt_slots():
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:

            async def stage_inputs():
                reservation = stack.enter_context(admission.create_reservation("a"))
                await reservation.admit_attempt()
                await reservation.reserve_disk(32 * GIB, staged_bytes=GIB // 8)

            jobs = [asyncio.create_task(stage_inputs()) for _ in range(100)]
            await run_ready_tasks()
            assert sum(job.done() for job in jobs) == 2
            assert (admission.disk.waiter_count, admission.attempts.waiter_count) == (64, 34)

    asyncio.run(run())


def test_concurrent_reservations_of_one_job_leave_it_the_largest_share():
    async def run():
        admission = Admission(LIMITS)
        with admission.create_reservation("a") as reservation:
            await asyncio.gather(*(reservation.reserve_disk(n * GIB) for n in (2, 8, 4)))
            assert admission.disk.used_weight == 8 * GIB
        assert admission.disk.used_weight == 0

    asyncio.run(run())


def count_admitted_runs(requesters, input_bytes, descriptor_count, node_count=5):
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            reservations = [
                stack.enter_context(admission.create_reservation(r)) for r in requesters
            ]
            runs = [
                asyncio.create_task(item.admit_stages(input_bytes, descriptor_count, node_count, 0))
                for item in reservations
            ]
            await run_ready_tasks()
            return sum(run.done() for run in runs)

    return asyncio.run(run())


def test_staged_runs_are_admitted_by_count_bytes_and_descriptors():
    for run_count in (16, 64):
        assert count_admitted_runs("a" * run_count, GIB, 100) == 3
        assert count_admitted_runs("a" * run_count, GIB, 100, node_count=1) == 16
        assert count_admitted_runs("a" * run_count, 30 * GIB, 100) == 2
        assert count_admitted_runs("a" * run_count, GIB, 10_000) == 1
        assert count_admitted_runs(map(str, range(run_count)), GIB, 10_000) == 3


def test_small_staged_run_does_not_wait_for_one_with_many_descriptors():
    async def run():
        admission = Admission(LIMITS)
        with admission.create_reservation("a") as large, admission.create_reservation("a") as small:
            await large.admit_stages(100 * GIB, 10_000, 5, 0)
            waiter = asyncio.create_task(small.admit_stages(GIB, 100, 5, 0))
            await run_ready_tasks()
            assert waiter.done()

    asyncio.run(run())


def test_run_that_waits_for_stages_holds_no_disk_share():
    """The admitted run may need that share before it can end."""

    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            admitted, *queued = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(3)
            )
            await admitted.admit_stages(GIB, 10_000, 5, 0)
            for item in queued:
                await item.reserve_disk(32 * GIB)
            waiters = [asyncio.create_task(item.admit_stages(GIB, 10_000, 5, 0)) for item in queued]
            await asyncio.wait_for(admitted.reserve_disk(32 * GIB), 30)
            assert not any(waiter.done() for waiter in waiters)

    asyncio.run(run())


def test_inputs_beyond_their_estimate_count_against_the_disk():
    async def run():
        admission = Admission(LIMITS)
        with ExitStack() as stack:
            unannounced, underestimated, later = (
                stack.enter_context(admission.create_reservation("a")) for _ in range(3)
            )
            unannounced.record_staged_bytes(30 * GIB)
            await underestimated.reserve_disk(2 * GIB)
            underestimated.record_staged_bytes(30 * GIB)
            waiter = asyncio.create_task(later.reserve_disk(5 * GIB))
            await run_ready_tasks()
            assert not waiter.done()
            unannounced.release()
            await waiter
        assert admission.disk.capacity == 64 * GIB

    asyncio.run(run())


def test_job_leaves_tasks_the_memory_that_it_is_unlikely_to_use():
    async def run():
        admission = Admission(replace(LIMITS, memory_bytes=4 * GIB, job_count=2, thread_count=8))
        with ExitStack() as stack:
            job = stack.enter_context(admission.create_reservation("a"))
            assert await job.reserve_memory(350 << 20) == 3 * GIB
            tasks = start_tasks(stack, admission, Priority("b", 50 * GIB), 20)
            await run_ready_tasks()
            assert len(list_grants(tasks)) == 6

    asyncio.run(run())
