import asyncio
from collections import Counter

from consentry.runtime.pacing import Pacer


async def list_turns(keys, cancelled_indexes=()):
    """Return the key and the loop iteration of each turn, for `keys` that arrive at once."""
    pacer, turns, iteration = Pacer(), [], 0

    async def take_turn(key):
        await pacer.wait_for_turn(key)
        turns.append((key, iteration))

    tasks = [asyncio.create_task(take_turn(key)) for key in keys]
    await asyncio.sleep(0)
    for index in cancelled_indexes:
        tasks[index].cancel()
    while not all(task.done() for task in tasks):
        iteration += 1
        await asyncio.sleep(0)
    return turns


def test_single_operation_does_not_yield():
    assert asyncio.run(list_turns(["a"])) == [("a", 0)]


def test_burst_is_spread_over_iterations():
    turns = asyncio.run(list_turns(["a"] * 100))
    assert len(turns) == 100
    assert max(Counter(iteration for _, iteration in turns).values()) <= 4


def test_burst_of_one_key_does_not_delay_another():
    turns = asyncio.run(list_turns(["a"] * 100 + ["b"]))
    assert [key for key, _ in turns].index("b") <= 6


def test_cancelled_waiters_do_not_block_later_ones():
    turns = asyncio.run(list_turns(["a"] * 20 + ["b"], cancelled_indexes=range(5, 20)))
    assert Counter(key for key, _ in turns) == {"a": 5, "b": 1}
