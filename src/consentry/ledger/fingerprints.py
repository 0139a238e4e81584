"""Fingerprints of recent records, with which replicas confirm cheaply that they lack nothing."""

import itertools
import zlib

FINGERPRINT_COUNT_MAX = 32768


def compute_fingerprint(key: str, checksum: int) -> int:
    return zlib.crc32(key.encode()) << 32 | checksum


class RecentFingerprints:
    """Covers the log after `sequence`, until its oldest part is dropped."""

    def __init__(self, sequence: int) -> None:
        self._base_sequence = sequence
        self._log: list[int] = []
        self._merged: set[int] = set()  # Of stored records, and of those that lost a conflict

    def append(self, fingerprint: int) -> None:
        """Add the record with the next log sequence."""
        self._log.append(fingerprint)
        self.add_merged(fingerprint)

    def add_merged(self, fingerprint: int) -> None:
        self._merged.add(fingerprint)
        if max(len(self._merged), len(self._log)) > FINGERPRINT_COUNT_MAX:
            dropped_count = max(0, len(self._log) - FINGERPRINT_COUNT_MAX // 2)
            self._base_sequence += dropped_count
            del self._log[:dropped_count]
            self._merged = set(self._log)

    def list_range(self, start_sequence: int, end_sequence: int) -> list[int]:
        """Return those after `start_sequence` up to `end_sequence`, or none if not covered."""
        if start_sequence < self._base_sequence:
            return []
        return self._log[start_sequence - self._base_sequence : end_sequence - self._base_sequence]

    def count_merged(self, fingerprints: list[int]) -> int:
        """Return the length of the prefix of `fingerprints` that this replica has merged."""
        return len(list(itertools.takewhile(self._merged.__contains__, fingerprints)))
