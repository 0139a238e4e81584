"""Estimates the work and the output of a scan, from its parts' footers and one sample."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

import duckdb
import pyarrow
from msgspec.structs import replace

from consentry.ir.plan import Column
from consentry.ir.scan_sql import format_row_count, format_scan
from consentry.ir.scans import ScanSpec, list_parameters
from consentry.model.encoding import compute_digest
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.evaluation import get_parameter_values, hide_engine_errors
from consentry.owner.scan.pruning import match_parts
from consentry.owner.scan.sources import open_source
from consentry.runtime.cache import LruCache
from consentry.workers import database
from consentry.workers.interface import Scan, ScanEstimate

_NARROW_TYPE = re.compile(r"BOOLEAN|.*INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL.*\)|DATE|TIME[A-Z_ ]*")
_NARROW_VALUE_BYTES, _WIDE_VALUE_BYTES = 8, 20

# By digest of the `ScanSpec`, blob id and declared columns
_sample_sizes: LruCache[tuple[str, str, tuple[Column, ...]], int] = LruCache(4096)


def estimate_scan(scan: Scan, member: str) -> ScanEstimate:
    values = get_parameter_values(scan, member)
    with hide_engine_errors(scan.spec, member):
        matches = match_parts(scan, values)
    row_counts = [match.row_count * match.is_candidate for match in matches]
    output_row_bytes: float = _estimate_row_bytes(scan.spec.columns)
    candidates = [index for index, row_count in enumerate(row_counts) if row_count]
    if scan.expected_bytes is not None:
        output_row_bytes = scan.expected_bytes / max(sum(row_counts), 1)
    # The actual size of one part's output is known as early as a sample would be.
    elif (
        len(candidates) > 1
        and sum(row_counts) * output_row_bytes > get_thresholds().sampled_output_bytes_min
    ):
        # A time window covers its middle part entirely.
        index = candidates[len(candidates) // 2]
        spec = scan.spec.omit_terms(matches[index].proved_terms)
        sampled_scan = replace(scan, spec=spec, parts=(scan.parts[index],))
        sample = _Sample(sampled_scan, row_counts[index], values)
        # Only a logged release may tell the escrow of a failure, which depends on the rows.
        with suppress(duckdb.Error, pyarrow.ArrowException, OSError, MemoryError):
            # Counting reads only the filter's columns, and settles a selective scan.
            if spec.has_run_inputs:
                output_row_bytes *= sample.measure_selectivity()
            is_large = (
                sum(row_counts) * output_row_bytes > get_thresholds().sampled_output_bytes_min
            )
            if not spec.has_run_inputs or (is_large and not _has_known_width(scan.spec)):
                output_row_bytes = sample.measure_output_row_bytes()
    names = {name for term in scan.spec.terms for name in term.expression.columns}
    filter_row_bytes = _estimate_row_bytes(c for c in scan.table_columns if c.name in names)
    return ScanEstimate(
        tuple(row_counts),
        max(filter_row_bytes, _NARROW_VALUE_BYTES),
        output_row_bytes,
        tuple(match.proved_terms for match in matches),
    )


def _has_known_width(spec: ScanSpec) -> bool:
    """Return whether the output's size follows from the number of rows that pass the filter."""
    is_narrow = all(_NARROW_TYPE.fullmatch(column.type) for column in spec.columns)
    return is_narrow and not spec.is_grouped


class _Sample:
    """The first rows of one part."""

    def __init__(self, scan: Scan, part_row_count: int, values: Mapping[str, Any]) -> None:
        self._scan = scan
        self._row_count = min(part_row_count, get_thresholds().sample_row_count)
        self._values = values

    def measure_selectivity(self) -> float:
        terms = self._scan.spec.terms
        sql = format_row_count(terms)
        return int(self._run_query(sql, list_parameters(terms))[0][0].as_py()) / self._row_count

    def measure_output_row_bytes(self) -> float:
        spec = self._scan.spec
        key = compute_digest(spec), self._scan.parts[0].blob_id, self._scan.table_columns
        if (byte_count := _sample_sizes.get(key)) is None:
            byte_count = int(self._run_query(format_scan(spec), spec.parameters).nbytes)
            if not spec.has_run_inputs:
                _sample_sizes.put(key, byte_count)
        return byte_count / self._row_count

    def _run_query(self, sql: str, parameter_names: Iterable[str]) -> pyarrow.Table:
        with open_source(self._scan, self._row_count) as cursor:
            return database.open_scan_reader(cursor, sql, self._values, parameter_names).read_all()


def _estimate_row_bytes(columns: Iterable[Column]) -> int:
    return sum(
        _NARROW_VALUE_BYTES if _NARROW_TYPE.fullmatch(column.type) else _WIDE_VALUE_BYTES
        for column in columns
    )
