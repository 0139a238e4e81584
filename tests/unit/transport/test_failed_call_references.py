"""A failed call frees its request without a garbage collection, which a busy node seldom runs."""

import asyncio
import contextlib
import gc
import sys
from types import SimpleNamespace

from consentry.model.errors import OverloadedError
from consentry.model.identity import NodeId
from consentry.tables.replica import StoreBlob
from consentry.transport.hedging import call_until_unreachable


def test_rejected_request_is_in_no_reference_cycle():
    def reject_call(node, request, timeout_seconds):
        future = asyncio.get_running_loop().create_future()
        future.set_exception(OverloadedError("too many bytes are queued"))
        return future

    async def count_added_references():
        transport, request = SimpleNamespace(call=reject_call), StoreBlob(None, b"data")
        initial_count = sys.getrefcount(request)
        with contextlib.suppress(OverloadedError):
            await call_until_unreachable(transport, NodeId("bank_01", 0), request, 1.0)
        await asyncio.sleep(0)
        return sys.getrefcount(request) - initial_count

    gc.disable()
    try:
        assert asyncio.run(count_added_references()) == 0
    finally:
        gc.enable()
