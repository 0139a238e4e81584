"""Old work is repeated only after a continuous silence."""

import asyncio

import pytest

from consentry.runtime.overload import confirm_silence
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize(("silent_seconds", "is_expected"), [(0.4, False), (4.0, True)])
def test_only_a_lasting_silence_is_confirmed(silent_seconds, is_expected):
    async def run_scenario():
        loop = asyncio.get_running_loop()
        first_silence_at = loop.time() + 10

        async def wait_until_silent():
            """The peer is silent for `silent_seconds` of every 5 seconds."""
            while (elapsed := loop.time() - first_silence_at) < 0 or elapsed % 5 > silent_seconds:
                await asyncio.sleep(0.01)

        confirmation = asyncio.create_task(confirm_silence(wait_until_silent, 0.25))
        await asyncio.wait([confirmation], timeout=60)
        assert confirmation.done() == is_expected
        confirmation.cancel()

    run_simulation(run_scenario())


def test_local_stall_does_not_confirm_a_silence():
    async def run_scenario():
        stall_seconds = iter([0.0, 1.0])

        async def wait_until_silent():
            """The peer is silent at two checks. The caller stalls after the second."""
            await asyncio.sleep(next(stall_seconds, 1000.0))

        with pytest.raises(TimeoutError):
            await asyncio.wait_for(confirm_silence(wait_until_silent, None, lambda: 0.5), 60)

    run_simulation(run_scenario())
