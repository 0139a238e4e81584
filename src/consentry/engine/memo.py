"""A size-bounded cache in which concurrent requests for one key share a single computation."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from consentry.model.encoding import encode
from consentry.runtime.cache import LruCache
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import TaskSet


class Memo:
    """Failures are not cached."""

    def __init__(self, byte_count_max: int) -> None:
        self._values: LruCache[bytes, Any] = LruCache(byte_count_max)
        self._computations = TaskIndex[Any](TaskSet())

    async def get(self, key: bytes, compute: Callable[[], Awaitable[Any]]) -> Any:
        if key in self._values:
            return self._values.get(key)

        async def compute_and_store() -> Any:
            value = await compute()
            self._values.put(key, value, len(key) + len(encode(value)))
            return value

        return await asyncio.shield(self._computations.ensure_task(key, compute_and_store))
