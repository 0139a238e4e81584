"""Old work is repeated only after a continuous silence."""

import asyncio
from unittest import mock

import pytest

from consentry.runtime.overload import confirm_silence
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize(("silent_seconds", "is_expected"), [(0.4, False), (4.0, True)])
def test_only_a_lasting_silence_is_confirmed(silent_seconds, is_expected):
    async def run_scenario():
        loop = asyncio.get_running_loop()
        first_silence_at = loop.time() + 10

        def is_silent():
            """The peer is silent for `silent_seconds` of every 5 seconds."""
            return (elapsed := loop.time() - first_silence_at) >= 0 and elapsed % 5 < silent_seconds

        async def wait_until_silent():
            while not is_silent():
                await asyncio.sleep(0.01)

        confirmation = asyncio.create_task(confirm_silence(wait_until_silent, is_silent))
        await asyncio.wait([confirmation], timeout=60)
        assert confirmation.done() == is_expected
        confirmation.cancel()

    run_simulation(run_scenario())


def test_local_stall_does_not_confirm_a_silence():
    async def run_scenario():
        loop = asyncio.get_running_loop()
        silence_count = check_count = 0

        async def wait_until_silent():
            nonlocal silence_count
            silence_count += 1
            await asyncio.sleep(0 if silence_count == 1 else 1000)

        def is_silent():
            """The peer is silent at two checks. The caller stalls before the second."""
            nonlocal check_count
            check_count += 1
            return check_count <= 2

        async def sleep_late(seconds, sleep=asyncio.sleep):
            await sleep(seconds + (check_count == 1))

        with mock.patch("asyncio.sleep", sleep_late):
            confirmation = loop.create_task(
                confirm_silence(wait_until_silent, is_silent, lambda: 0.5)
            )
            await asyncio.wait([confirmation], timeout=60)
        assert (confirmation.done(), check_count) == (False, 3)
        confirmation.cancel()

    run_simulation(run_scenario())
