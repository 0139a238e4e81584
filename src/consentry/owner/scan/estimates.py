"""Estimates the work and the output of a scan, from its parts' footers and one sample."""

import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import duckdb
import pyarrow
from msgspec.structs import replace

from consentry.ir.plan import Column, Fragment
from consentry.owner.scan.content_keys import list_content_keys
from consentry.owner.scan.evaluation import get_parameter_values, hide_engine_errors
from consentry.owner.scan.pruning import count_candidate_rows, parse_row_filter
from consentry.owner.scan.sources import open_source
from consentry.runtime.cache import LruCache
from consentry.workers import database
from consentry.workers.interface import Scan, ScanEstimate

_SAMPLE_ROW_COUNT = 16_384
_SAMPLED_OUTPUT_BYTES_MIN = 16 << 20
_NARROW_TYPE = re.compile(r"BOOLEAN|.*INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL.*\)|DATE|TIME[A-Z_ ]*")
_NARROW_VALUE_BYTES, _WIDE_VALUE_BYTES = 8, 20

# By content key, blob id and declared columns
_sample_sizes: LruCache[tuple[str, str, tuple[Column, ...]], int] = LruCache(4096)


def estimate_scan(scan: Scan, member: str) -> ScanEstimate:
    values = get_parameter_values(scan, member)
    with hide_engine_errors(scan.fragment, member):
        row_filter = parse_row_filter(
            scan.fragment.pruning_sql or scan.fragment.count_sql, scan.table_columns
        )
        row_counts = count_candidate_rows(row_filter, scan, values)
        keys = _list_candidate_keys(scan, row_counts, values)
    output_row_bytes: float = _estimate_row_bytes(scan.fragment.columns)
    candidates = [index for index, row_count in enumerate(row_counts) if row_count]
    if scan.expected_bytes is not None:
        output_row_bytes = scan.expected_bytes / max(sum(row_counts), 1)
    # The actual size of one part's output is known as early as a sample would be.
    elif len(candidates) > 1 and sum(row_counts) * output_row_bytes > _SAMPLED_OUTPUT_BYTES_MIN:
        # A time window covers its middle part entirely.
        index = candidates[len(candidates) // 2]
        sample = _Sample(
            replace(scan, parts=(scan.parts[index],)), row_counts[index], keys[index], values
        )
        # Only a logged release may tell the escrow of a failure, which depends on the rows.
        with suppress(duckdb.Error, pyarrow.ArrowException, OSError, MemoryError):
            # Counting reads only the filter's columns, and settles a selective scan.
            if not keys[index]:
                output_row_bytes *= sample.measure_selectivity()
            is_large = sum(row_counts) * output_row_bytes > _SAMPLED_OUTPUT_BYTES_MIN
            if keys[index] or (is_large and not _has_known_width(scan.fragment)):
                output_row_bytes = sample.measure_output_row_bytes()
    filter_row_bytes = max(_estimate_row_bytes(row_filter.columns), _NARROW_VALUE_BYTES)
    return ScanEstimate(tuple(row_counts), filter_row_bytes, output_row_bytes, keys)


def _list_candidate_keys(
    scan: Scan, row_counts: Sequence[int], values: Mapping[str, Any]
) -> tuple[str, ...]:
    candidates = tuple(itertools.compress(scan.parts, row_counts))
    keys = iter(list_content_keys(replace(scan, parts=candidates), values))
    return tuple(next(keys) if row_count else "" for row_count in row_counts)


def _has_known_width(fragment: Fragment) -> bool:
    """Return whether the output's size follows from the number of rows that pass the filter."""
    is_narrow = all(_NARROW_TYPE.fullmatch(column.type) for column in fragment.columns)
    return is_narrow and not fragment.is_grouped


class _Sample:
    """The first rows of one part."""

    def __init__(
        self, scan: Scan, part_row_count: int, content_key: str, values: Mapping[str, Any]
    ) -> None:
        self._content_key = content_key
        self._scan = scan
        self._row_count = min(part_row_count, _SAMPLE_ROW_COUNT)
        self._values = values

    def measure_selectivity(self) -> float:
        return int(self._run_query(self._scan.fragment.count_sql)[0][0].as_py()) / self._row_count

    def measure_output_row_bytes(self) -> float:
        key = self._content_key, self._scan.parts[0].blob_id, self._scan.table_columns
        if (byte_count := _sample_sizes.get(key)) is None:
            byte_count = int(self._run_query(self._scan.fragment.sql).nbytes)
            if self._content_key:
                _sample_sizes.put(key, byte_count)
        return byte_count / self._row_count

    def _run_query(self, sql: str) -> pyarrow.Table:
        with open_source(self._scan, self._row_count) as cursor:
            return database.open_reader(cursor, sql, self._values).read_all()


def _estimate_row_bytes(columns: Iterable[Column]) -> int:
    return sum(
        _NARROW_VALUE_BYTES if _NARROW_TYPE.fullmatch(column.type) else _WIDE_VALUE_BYTES
        for column in columns
    )
