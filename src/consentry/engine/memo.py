"""A size-bounded cache in which concurrent requests for one key share a single computation."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import Any

from consentry.model.encoding import encode


class Memo:
    """Failures are not cached."""

    def __init__(self, byte_count_max: int) -> None:
        self._byte_count_max = byte_count_max
        self._byte_count = 0
        self._values: OrderedDict[bytes, tuple[Any, int]] = OrderedDict()
        self._pending: dict[bytes, asyncio.Future[Any]] = {}

    async def get(self, key: bytes, compute: Callable[[], Awaitable[Any]]) -> Any:
        if key in self._values:
            self._values.move_to_end(key)
            return self._values[key][0]
        if key not in self._pending:
            self._pending[key] = asyncio.ensure_future(compute())
            self._pending[key].add_done_callback(lambda future: self._store(key, future))
        return await asyncio.shield(self._pending[key])

    def _store(self, key: bytes, future: asyncio.Future[Any]) -> None:
        del self._pending[key]
        if future.cancelled() or future.exception() is not None:
            return
        byte_count = len(key) + len(encode(future.result()))
        self._values[key] = (future.result(), byte_count)
        self._byte_count += byte_count
        while self._byte_count > self._byte_count_max:
            self._byte_count -= self._values.popitem(last=False)[1][1]
