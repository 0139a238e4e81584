"""A bounded cache for immutable values."""

from collections import OrderedDict
from typing import Generic, TypeVar

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


class LruCache(Generic[KeyT, ValueT]):
    """Evicts the least recently used values while their total size exceeds `size_max`."""

    def __init__(self, size_max: int) -> None:
        self._size_max = size_max
        self._total_size = 0
        self._entries: OrderedDict[KeyT, tuple[ValueT, int]] = OrderedDict()

    def __contains__(self, key: KeyT) -> bool:
        return key in self._entries

    def get(self, key: KeyT) -> ValueT | None:
        if key not in self._entries:
            return None
        self._entries.move_to_end(key)
        return self._entries[key][0]

    def put(self, key: KeyT, value: ValueT, size: int = 1) -> None:
        if key in self._entries:
            self._total_size -= self._entries.pop(key)[1]
        self._entries[key] = value, size
        self._total_size += size
        while self._total_size > self._size_max:
            _, (_, evicted_size) = self._entries.popitem(last=False)
            self._total_size -= evicted_size
