"""A bounded cache for immutable values."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


class LruCache(Generic[KeyT, ValueT]):
    """Evicts the least recently used values while their total size exceeds `size_max`."""

    def __init__(self, size_max: int, on_removal: Callable[[ValueT], None] | None = None) -> None:
        self._size_max = size_max
        self._on_removal = on_removal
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
        self.discard(key)
        self._entries[key] = value, size
        self._total_size += size
        while self._total_size > self._size_max:
            self.discard(next(iter(self._entries)))

    def discard(self, key: KeyT) -> None:
        if key in self._entries:
            value, size = self._entries.pop(key)
            self._total_size -= size
            if self._on_removal is not None:
                self._on_removal(value)

    def list_items(self) -> list[tuple[KeyT, ValueT]]:
        return [(key, value) for key, (value, _) in self._entries.items()]
