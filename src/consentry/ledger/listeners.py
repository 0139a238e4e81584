"""Reports the new records of the local replica to the services, after the step that stored them."""

import asyncio
from collections.abc import Callable

from consentry.ledger.interface import Record


class Listeners:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        # By the first character of the prefix
        self._prefix_listeners: dict[str, list[tuple[str, Callable[[Record], None]]]] = {}
        self._batch_listeners: list[Callable[[list[Record]], None]] = []
        self._batch: list[Record] = []

    def add_prefix_listener(self, prefix: str, listener: Callable[[Record], None]) -> None:
        self._prefix_listeners.setdefault(prefix[0], []).append((prefix, listener))

    def add_batch_listener(self, listener: Callable[[list[Record]], None]) -> None:
        self._batch_listeners.append(listener)

    def schedule_calls(self, record: Record, is_new_key: bool) -> None:
        if is_new_key:
            for prefix, listener in self._prefix_listeners.get(record.key[:1], ()):
                if record.key.startswith(prefix):
                    self._loop.call_soon(listener, record)
            if not self._batch:
                self._loop.call_soon(self._call_batch_listeners)
            self._batch.append(record)

    def _call_batch_listeners(self) -> None:
        records, self._batch = self._batch, []
        for listener in self._batch_listeners:
            listener(records)
