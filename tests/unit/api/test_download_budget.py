"""The shares of a gateway's download buffers."""

import asyncio
from contextlib import AsyncExitStack, suppress

import pytest

from consentry.model.errors import OverloadedError
from consentry.node.api.download_budget import DownloadBudget
from tests.support.simulator.runner import run_simulation

MIB = 1 << 20


async def start_downloads(budget, stack, user_name, count, chunk_bytes=MIB):
    """Return the number of concurrent downloads that were admitted."""
    admitted = []

    async def start_download():
        with suppress(OverloadedError):
            admitted.append(
                record := await stack.enter_async_context(budget.admit_download(user_name))
            )
            await asyncio.sleep(0.01)
            record(chunk_bytes, chunk_bytes < MIB)

    await asyncio.gather(*(start_download() for _ in range(count)))
    return len(admitted)


@pytest.mark.parametrize("count", [64, 256])
def test_stalled_downloads_of_one_user_leave_a_share_to_the_others(count):
    async def run_scenario():
        budget = DownloadBudget(4096 * MIB)
        for _ in range(2):  # Closed downloads return their share.
            async with AsyncExitStack() as stack:
                counts = [await start_downloads(budget, stack, name, count) for name in "abcdefghi"]
            assert counts == [64, 32, 16, 8, 4, 2, 1, 1, 1]

    run_simulation(run_scenario())


def test_small_results_count_by_their_size():
    async def run_scenario():
        async with AsyncExitStack() as stack:
            return await start_downloads(DownloadBudget(64 * MIB), stack, "a", 512, 8192)

    assert run_simulation(run_scenario()) == 512
