"""Estimates the work and the output of a scan, from its parts' footers and a sample."""

import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import Any

import duckdb
import pyarrow
from msgspec.structs import replace

from consentry.ir.plan import Column
from consentry.ir.scan_sql import format_row_count, format_scan, format_where_clause
from consentry.ir.scans import (
    SOURCE_RELATION,
    Comparison,
    Connective,
    Predicate,
    ScanSpec,
    Term,
)
from consentry.model.encoding import compute_digest
from consentry.model.part_files import PartFile
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.evaluation import get_parameter_values, hide_engine_errors
from consentry.owner.scan.lookups import probe_indexes
from consentry.owner.scan.pruning import PartMatch, match_parts
from consentry.owner.scan.sources import open_source
from consentry.owner.scan.top_rows import find_leading_parts
from consentry.runtime.cache import LruCache
from consentry.workers import database
from consentry.workers.interface import Scan, ScanEstimate
from consentry.workers.key_index import Candidates
from consentry.workers.part_file_system import read_footer

_NARROW_TYPE = re.compile(r"BOOLEAN|.*INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL.*\)|DATE|TIME[A-Z_ ]*")
_NARROW_VALUE_BYTES, _WIDE_VALUE_BYTES = 8, 20
_ADDED_TOKEN_BYTES = 24  # A sample has clear values. About the Base64 of a tag and padding
_TIME_TYPES = ("DATE", "TIMESTAMP")
# With more candidates, a time window covers all parts but its first and its last.
_COUNTED_PART_COUNT_MAX = 2
_UNSAMPLED_BYTES_MAX = 1 << 20  # No escrow can make an owner sample less
_FETCH_COST = 512 << 10  # Of one row by its number, in bytes filtered
# Only a logged release may tell the escrow of a failure, which depends on the rows.
_ROW_ERRORS = (duckdb.Error, pyarrow.ArrowException, OSError, MemoryError)

_Formatter = Callable[[str], str]  # Returns a query over the given relation
_Measure = Callable[[pyarrow.Table], int]

# By digest of the statement, its parts and their columns
_measurements: LruCache[str, int] = LruCache(4096)


def estimate_scan(scan: Scan, member: str) -> ScanEstimate:
    values = get_parameter_values(scan, member)
    with hide_engine_errors(scan.spec, member):
        matches = match_parts(scan, values)
    probes: dict[int, Candidates] = {}
    # Every node must divide a scan for buckets into the same tasks, whichever indexes it has.
    if scan.bucket_hash is None:
        matches, probes = _narrow_matches(scan, matches, values)
    row_counts = [match.row_count * match.is_candidate for match in matches]
    names = {name for term in scan.spec.terms for name in term.expression.columns}
    if scan.spec.key_match is not None:
        names.update(scan.spec.key_match.key.columns)
    filter_row_bytes = _estimate_row_bytes(c for c in scan.table_columns if c.name in names)
    estimate = ScanEstimate(
        tuple(row_counts),
        max(filter_row_bytes, _NARROW_VALUE_BYTES),
        (scan.expected_bytes or 0) / max(sum(row_counts), 1),
        tuple(match.proved_terms for match in matches),
    )
    if lookup := _estimate_lookup(scan, estimate, probes):
        return lookup
    if scan.expected_bytes is not None:
        return estimate
    return replace(estimate, output_row_bytes=_estimate_output_row_bytes(scan, matches, values))


def _narrow_matches(
    scan: Scan, matches: list[PartMatch], values: Mapping[str, Any]
) -> tuple[list[PartMatch], dict[int, Candidates]]:
    """Exclude the parts past a limit. Also return what key indexes found, by part index."""
    counts = {i: match.row_count for i, match in enumerate(matches) if match.is_candidate}
    results = probe_indexes(scan, [scan.parts[index] for index in counts], values)
    probes = {index: item for index, item in zip(counts, results, strict=True) if item is not None}
    counts |= {index: item.row_count for index, item in probes.items()}
    with suppress(*_ROW_ERRORS):
        if (leading := find_leading_parts(scan, counts, values)) is not None:
            matches = [m._replace(is_candidate=i in leading) for i, m in enumerate(matches)]
            probes = {index: item for index, item in probes.items() if index in leading}
    return matches, probes


def _estimate_lookup(
    scan: Scan, estimate: ScanEstimate, probes: Mapping[int, Candidates]
) -> ScanEstimate | None:
    """Return None unless key indexes cover most rows, and leave little work for this node."""
    row_counts, total = list(estimate.row_counts), sum(estimate.row_counts)
    if 2 * (probed_count := sum(row_counts[index] for index in probes)) <= total:
        return None
    for index, (count, row_numbers) in probes.items():
        if row_numbers is not None:
            fetch_cost = math.ceil(count * _FETCH_COST / estimate.filter_row_bytes)
            row_counts[index] = min(row_counts[index], fetch_cost)
    candidate_count = sum(item.row_count for item in probes.values()) * total / probed_count
    matched_parts = [scan.parts[index] for index, item in probes.items() if item.row_count]
    output_bytes = candidate_count * _bound_output_row_bytes(scan.spec, matched_parts)
    thresholds, read_count = get_thresholds(), sum(row_counts)
    if output_bytes > thresholds.lookup_output_bytes_max or (
        scan.unannounced_bytes_max is not None
        and read_count * estimate.filter_row_bytes > thresholds.lookup_cost_max
    ):
        return None
    output_row_bytes = output_bytes / max(read_count, 1)
    return replace(
        estimate, row_counts=tuple(row_counts), output_row_bytes=output_row_bytes, is_lookup=True
    )


def _estimate_output_row_bytes(
    scan: Scan, matches: Sequence[PartMatch], values: Mapping[str, Any]
) -> float:
    """Refine an upper bound, with one statement at a time, until it is small."""
    pairs = zip(scan.parts, matches, strict=True)
    candidates = [(part, match) for part, match in pairs if match.is_candidate and match.row_count]
    row_count = sum(match.row_count for _, match in candidates)
    row_bytes = _bound_output_row_bytes(scan.spec, [part for part, _ in candidates])
    window_share, bytes_min = 1.0, get_thresholds().sampled_output_bytes_min
    if scan.unannounced_bytes_max is not None:
        bytes_min = min(bytes_min, max(scan.unannounced_bytes_max, _UNSAMPLED_BYTES_MAX))

    def is_large() -> bool:
        return row_count * window_share * row_bytes > bytes_min

    if not is_large():
        return row_bytes
    is_counted = len(candidates) <= _COUNTED_PART_COUNT_MAX
    with suppress(*_ROW_ERRORS):
        windows = [
            _PartWindow(replace(scan, parts=(part,)), match, values)
            for part, match in (candidates if is_counted else [candidates[len(candidates) // 2]])
        ]
        if is_counted:
            window_share = sum(window.row_count for window in windows) / row_count
        sample = max(windows, key=attrgetter("row_count"))
        if sample.row_count and is_large():
            # Counting reads only the filter's columns, and settles a selective scan.
            row_bytes *= sample.measure_selectivity()
            if is_large() and not _has_known_width(scan.spec):
                row_bytes = sample.measure_output_row_bytes()
    return window_share * row_bytes


def _bound_output_row_bytes(spec: ScanSpec, parts: Sequence[PartFile]) -> float:
    """Take the width of long values from the footer of the largest of `parts`."""
    row_bytes: float = _estimate_row_bytes(spec.columns)
    if parts and not _are_narrow(spec.columns):
        with suppress(*_ROW_ERRORS):
            footer = read_footer(max(parts, key=attrgetter("byte_count")))
            for name in spec.source_columns:
                value_bytes = footer.uncompressed_bytes[name.lower()] / max(footer.row_count, 1)
                row_bytes += max(value_bytes - _WIDE_VALUE_BYTES, 0)
    return row_bytes


def _are_narrow(columns: Iterable[Column]) -> bool:
    return all(_NARROW_TYPE.fullmatch(column.type) for column in columns)


def _has_known_width(spec: ScanSpec) -> bool:
    """Return whether the output's size follows from the number of rows that pass the filter."""
    return _are_narrow(spec.columns) and not spec.is_grouped


def _find_window_terms(spec: ScanSpec) -> dict[int, Term]:
    """Return, by index, the terms that compare a time. Rows are often in the order of that time."""

    def compares_time(predicate: Predicate | None) -> bool:
        if isinstance(predicate, Connective):
            return any(map(compares_time, predicate.operands))
        return isinstance(predicate, Comparison) and predicate.column.type.startswith(_TIME_TYPES)

    return {
        index: term
        for index, term in enumerate(spec.terms)
        if len(term.expression.columns) == 1 and not term.can_fail and compares_time(term.predicate)
    }


class _PartWindow:
    """The rows of one part that are within the filter's time window. The first are its sample."""

    def __init__(self, scan: Scan, match: PartMatch, values: Mapping[str, Any]) -> None:
        spec = scan.spec.omit_terms(match.proved_terms)
        window_terms = _find_window_terms(spec)
        self._scan, self._values = replace(scan, spec=spec), values
        self._spec = spec.omit_terms(window_terms)
        self.row_count = match.row_count
        self._window_terms = terms = list(window_terms.values())
        if terms:
            scan = replace(scan, spec=ScanSpec(spec.table, (), (), tuple(terms)), join_keys=None)
            format_query = partial(format_row_count, terms)
            self.row_count = _measure_query(scan, format_query, values, _get_count)
        self._sample_row_count = min(self.row_count, get_thresholds().sample_row_count)

    def measure_selectivity(self) -> float:
        if not (where_clause := format_where_clause(self._spec.terms, self._spec.key_match)):
            return 1.0
        scan = replace(self._scan, spec=replace(self._scan.spec, outputs=(), reduction=None))
        return self._measure_sample(
            scan, lambda sample: f"SELECT count(*) FROM {sample}{where_clause}", _get_count
        )

    def measure_output_row_bytes(self) -> float:
        format_query = partial(format_scan, self._spec)
        token_count = sum(output.token is not None for output in self._spec.outputs)

        def measure_bytes(table: pyarrow.Table) -> int:
            return int(table.nbytes + len(table) * token_count * _ADDED_TOKEN_BYTES)

        return self._measure_sample(self._scan, format_query, measure_bytes)

    def _measure_sample(self, scan: Scan, format_query: _Formatter, measure: _Measure) -> float:
        clauses = f"{format_where_clause(self._window_terms)} LIMIT {self._sample_row_count}"
        total = _measure_query(
            scan, lambda source: format_query(f"(FROM {source}{clauses})"), self._values, measure
        )
        return total / self._sample_row_count


def _measure_query(
    scan: Scan, format_query: _Formatter, values: Mapping[str, Any], measure: _Measure
) -> int:
    """The query must have the columns and the parameters that `scan.spec` reads."""
    spec = scan.spec
    key = compute_digest((format_query(SOURCE_RELATION), scan.parts, scan.table_columns))
    if (result := _measurements.get(key)) is None:
        with open_source(scan) as (cursor, source):
            reader = database.open_scan_reader(
                cursor, format_query(source), values, spec.parameters
            )
            result = measure(reader.read_all())
        if not spec.has_run_inputs:
            _measurements.put(key, result)
    return result


def _get_count(table: pyarrow.Table) -> int:
    return int(table[0][0].as_py())


def _estimate_row_bytes(columns: Iterable[Column]) -> int:
    return sum(
        _NARROW_VALUE_BYTES if _NARROW_TYPE.fullmatch(column.type) else _WIDE_VALUE_BYTES
        for column in columns
    )
