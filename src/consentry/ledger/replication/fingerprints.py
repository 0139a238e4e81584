"""Fingerprints of recent records, with which replicas confirm cheaply that they lack nothing."""

import asyncio
import itertools
import zlib
from collections import deque

RETENTION_SECONDS = 45.0  # Three periods of anti-entropy
FINGERPRINT_COUNT_MAX = 1 << 19  # Only over 10,000 records a second reach this
_SEGMENT_SIZE = 1024


def compute_fingerprint(key: str, checksum: int) -> int:
    return zlib.crc32(key.encode()) << 32 | checksum


class RecentFingerprints:
    """Covers the log after `sequence`, until its oldest part is dropped."""

    def __init__(self, sequence: int) -> None:
        self._base_sequence = sequence
        self._log: list[int] = []
        self._segment_end_times: deque[float] = deque()
        self.merged: set[int] = set()  # Of stored records
        self._superseded: deque[tuple[float, int]] = deque()  # When each record lost a conflict

    def append(self, fingerprint: int) -> None:
        """Add the record with the next log sequence."""
        self._log.append(fingerprint)
        self.merged.add(fingerprint)
        if len(self._log) % _SEGMENT_SIZE == 0:
            self._drop_old_segments()

    def add_superseded(self, fingerprint: int) -> None:
        """Add a record that is not stored here, but may be in the log of a peer."""
        now, items = asyncio.get_running_loop().time(), self._superseded
        while items and (
            now - items[0][0] > RETENTION_SECONDS or len(items) >= FINGERPRINT_COUNT_MAX
        ):
            self.merged.discard(items.popleft()[1])
        items.append((now, fingerprint))
        self.merged.add(fingerprint)

    def list_range(self, start_sequence: int, end_sequence: int) -> list[int]:
        """Return those after `start_sequence` up to `end_sequence`, or none if not covered."""
        if start_sequence < self._base_sequence:
            return []
        return self._log[start_sequence - self._base_sequence : end_sequence - self._base_sequence]

    def count_merged(self, fingerprints: list[int]) -> int:
        """Return the length of the prefix of `fingerprints` that this replica has merged."""
        return len(list(itertools.takewhile(self.merged.__contains__, fingerprints)))

    def _drop_old_segments(self) -> None:
        now, end_times = asyncio.get_running_loop().time(), self._segment_end_times
        end_times.append(now)
        while now - end_times[0] > RETENTION_SECONDS or len(self._log) > FINGERPRINT_COUNT_MAX:
            end_times.popleft()
            self.merged.difference_update(self._log[:_SEGMENT_SIZE])
            del self._log[:_SEGMENT_SIZE]
            self._base_sequence += _SEGMENT_SIZE
