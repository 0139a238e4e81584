"""Indexes the objects of the local replica by size, expiry and requester. It may be stale."""

import heapq
from bisect import bisect_left, bisect_right, insort
from collections import Counter, defaultdict
from collections.abc import Iterator

from consentry.escrow.store.objects import StoredObject, StoredResult
from consentry.wire.operations import HostedObject


def get_position(item: HostedObject) -> tuple[float, str]:
    return -float(item.byte_count), item.object_id


def describe_object(item: StoredObject) -> HostedObject:
    blob = item.blob
    return HostedObject(
        blob.blob_id, item.kind, item.requester, item.contract_id, blob.byte_count, item.expires_at
    )


def _get_member(item: HostedObject) -> str:
    return item.requester.partition("/")[0]


class HostedIndex:
    """Only a result counts as gone at its expiry. Other objects do once they are deleted."""

    def __init__(self) -> None:
        self._objects: dict[str, HostedObject] = {}  # By ledger key
        self._by_position: list[HostedObject] = []
        self._byte_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)  # By member, kind
        self._expiry_heap: list[tuple[float, str]] = []  # Of results, also of deleted ones
        self._expired_results: dict[str, HostedObject] = {}  # Those that have left the heap
        self._runs: dict[str, tuple[str, str]] = {}  # The contract id and run id, by result key
        self._run_byte_counts: Counter[tuple[str, str]] = Counter()
        self._origin_ids: dict[str, list[str]] = {}  # By the key of a result that has any
        self._result_counts: Counter[str] = Counter()  # By the id of their contract or an origin

    def add_object(self, stored: StoredObject) -> None:
        if stored.key not in self._objects:
            self._objects[stored.key] = item = describe_object(stored)
            insort(self._by_position, item, key=get_position)
            self._byte_counts[_get_member(item)][item.kind] += item.byte_count
            if isinstance(stored, StoredResult):
                self._runs[stored.key] = run = stored.contract_id, stored.run_id
                self._run_byte_counts[run] += item.byte_count
                origin_ids = [origin.contract_id for origin in stored.origins]
                if origin_ids:
                    self._origin_ids[stored.key] = origin_ids
                self._result_counts.update([stored.contract_id, *origin_ids])
                heapq.heappush(self._expiry_heap, (item.expires_at, stored.key))

    def remove_object(self, key: str) -> None:
        if (item := self._objects.pop(key, None)) is not None:
            objects = self._by_position
            del objects[
                objects.index(item, bisect_left(objects, get_position(item), key=get_position))
            ]
            self._byte_counts[_get_member(item)][item.kind] -= item.byte_count
            self._expired_results.pop(key, None)
            if (run := self._runs.pop(key, None)) is not None:
                self._run_byte_counts[run] -= item.byte_count
                if not self._run_byte_counts[run]:
                    del self._run_byte_counts[run]
                for contract_id in (item.contract_id, *self._origin_ids.pop(key, ())):
                    self._result_counts[contract_id] -= 1
                    if not self._result_counts[contract_id]:
                        del self._result_counts[contract_id]

    def has_derived_result(self, contract_id: str) -> bool:
        return contract_id in self._result_counts

    def get_result_bytes(self, contract_id: str, run_id: str) -> int:
        return self._run_byte_counts[contract_id, run_id]

    def has_object(self, key: str) -> bool:
        return key in self._objects

    def list_expired_results(self, now: float) -> dict[str, HostedObject]:
        """Return the results that await their deletion, by ledger key."""
        while self._expiry_heap and self._expiry_heap[0][0] <= now:
            if (key := heapq.heappop(self._expiry_heap)[1]) in self._objects:
                self._expired_results[key] = self._objects[key]
        # An earlier call may have had a clock that was ahead.
        return {key: item for key, item in self._expired_results.items() if item.expires_at <= now}

    def count_bytes(self, member: str, now: float) -> Counter[str]:
        """Return the bytes of the requester `member`, by `HostedObject.kind`."""
        expired = self.list_expired_results(now).values()
        expired_bytes = sum(item.byte_count for item in expired if _get_member(item) == member)
        return self._byte_counts[member] - Counter(result=expired_bytes)

    def iter_objects(self, now: float, cursor: tuple[float, str] | None) -> Iterator[HostedObject]:
        """Yield the objects beyond the `get_position` in `cursor`, largest first."""
        objects = self._by_position
        start = 0 if cursor is None else bisect_right(objects, cursor, key=get_position)
        for index in range(start, len(objects)):
            if (item := objects[index]).kind != "result" or item.expires_at > now:
                yield item
