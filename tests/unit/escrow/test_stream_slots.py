import asyncio
from collections import Counter

from consentry.escrow.stream_slots import RunStreamSlots, StreamSlots
from consentry.runtime.priority import Priority
from tests.support.simulator.loop import SimulatedLoop

LARGEST = "bank_00"
OWNERS = [f"bank_{index:02}" for index in range(25)]


def create_runs(slots, run_count, size=1 << 30):
    return [RunStreamSlots(slots, Priority(f"a/{i}", size), LARGEST) for i in range(run_count)]


async def pull_stream(run, owner, seconds, active_counts, peaks):
    async with run.hold_slot(owner):
        active_counts[owner] += 1
        peaks.append(active_counts.total())
        await asyncio.sleep(seconds)
        active_counts[owner] -= 1


def test_peak_of_streams_does_not_grow_with_the_runs():
    async def measure_peak(run_count):
        counts, peaks = Counter(), []
        await asyncio.gather(
            *(
                pull_stream(run, owner, 1, counts, peaks)
                for run in create_runs(StreamSlots(), run_count)
                for owner in [*[LARGEST] * 20, *OWNERS[1:], *OWNERS[1:]]
            )
        )
        return max(peaks)

    peaks = [SimulatedLoop().run(measure_peak(count)) for count in (1, 15, 60)]
    assert 40 <= peaks[0] < peaks[1] <= peaks[2] <= 3 * 40
    assert peaks[2] <= 1.2 * peaks[1]


def measure_delay(blocking_owners, owner, size):
    """Return how long a stream of `owner` waits beside endless ones of two larger runs."""

    async def run_streams():
        slots, counts, loop = StreamSlots(), Counter(), asyncio.get_running_loop()
        blocking = [
            asyncio.create_task(pull_stream(run, name, 1000, counts, []))
            for run in create_runs(slots, 2, 2 * size)
            for name in blocking_owners * 50
        ]
        await asyncio.sleep(1)
        await pull_stream(create_runs(slots, 1, size)[0], owner, 0, counts, [])
        for task in blocking:
            task.cancel()
        return loop.time()

    return SimulatedLoop().run(run_streams())


def test_slow_owners_do_not_block_another_owner():
    assert measure_delay(OWNERS[1:3], OWNERS[3], 1 << 30) < 10


def test_largest_owner_never_waits_for_other_owners():
    assert measure_delay(OWNERS[1:], LARGEST, 1 << 30) < 10


def test_runs_that_the_largest_owner_serves_last_do_not_block_another_run():
    assert measure_delay([LARGEST], LARGEST, 1 << 30) < 10
