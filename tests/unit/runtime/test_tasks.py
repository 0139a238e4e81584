"""A losing awaitable's error is not reported as unhandled."""

import asyncio
import gc

from consentry.model.errors import UnavailableError
from consentry.runtime.tasks import wait_for_first


def test_error_during_cancellation_is_retrieved():
    async def fail_when_cancelled():
        try:
            await asyncio.Event().wait()
        finally:
            raise UnavailableError("failed")

    async def run_scenario():
        asyncio.get_running_loop().set_exception_handler(lambda _, item: contexts.append(item))
        await wait_for_first([asyncio.sleep(0), fail_when_cancelled()])
        for _ in range(3):
            await asyncio.sleep(0)
        gc.collect()

    contexts = []
    asyncio.run(run_scenario())
    assert contexts == []
