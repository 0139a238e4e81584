"""Evaluates a fragment over an owner's Parquet parts."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

import duckdb
import pyarrow
from msgspec.structs import replace

from consentry.contracts.description import describe_scan_failure
from consentry.ir.scan_sql import format_row_count, format_scan
from consentry.ir.scans import OWNER_PARAMETER, ScanSpec, list_parameters
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.owner.scan.batch_size import split_by_row_width
from consentry.owner.scan.lookups import open_indexed_source
from consentry.owner.scan.tokens import format_token_query
from consentry.streams.buckets import encode_buckets, format_bucket_query
from consentry.streams.codec.segments import EncodedSegment
from consentry.streams.key_lists import create_join_keys, format_key_list_sql
from consentry.workers import database
from consentry.workers.checksums import create_corruption_error
from consentry.workers.exact_export import format_exact_query
from consentry.workers.interface import JoinKeys, Scan
from consentry.workers.messages import MemoryLimitError


def iter_segments(scan: Scan, member: str, is_compressed: bool) -> Iterator[EncodedSegment]:
    return (segment for _, segment in iter_bucket_segments(scan, member, is_compressed))


def iter_bucket_segments(
    scan: Scan, member: str, is_compressed: bool
) -> Iterator[tuple[int, EncodedSegment]]:
    """Yield each segment after its bucket, which is 0 if the scan has no `bucket_hash`."""
    spec, bucket_hash = scan.spec, scan.bucket_hash
    with hide_engine_errors(spec, member):
        for selected, row_count in split_by_row_width(scan):
            with _open_reader(selected, member, row_count) as reader:
                yield from encode_buckets(reader, bucket_hash, is_compressed, spec.is_unordered)


@contextlib.contextmanager
def _open_reader(scan: Scan, member: str, row_count: int) -> Iterator[pyarrow.RecordBatchReader]:
    spec, bucket_hash, values = scan.spec, scan.bucket_hash, get_parameter_values(scan, member)
    names = spec.parameters.union(bucket_hash.parameters if bucket_hash else ())
    with open_indexed_source(scan, values) as (cursor, source):
        sql, subkeys = format_token_query(format_scan(spec, source), scan)
        values, names = values | subkeys, names.union(subkeys)
        sql = format_bucket_query(sql, bucket_hash)
        sql = format_exact_query(cursor, sql, values, spec.columns, is_lossless=True)
        with database.open_scan_reader(cursor, sql, values, names, row_count) as reader:
            yield reader


def count_rows(scan: Scan, member: str) -> int:
    terms = scan.spec.stated_terms
    scan = replace(scan, spec=replace(scan.spec, terms=tuple(terms), key_match=None))
    row = _fetch_row(scan, partial(format_row_count, terms), list_parameters(terms), member)
    return int(row[0])


def collect_keys(scan: Scan, member: str) -> JoinKeys | None:
    """The reduction of `scan.spec` must be a `KeySet`."""

    def format_query(source: str) -> str:
        return format_key_list_sql(format_scan(scan.spec, source))

    return create_join_keys(*_fetch_row(scan, format_query, scan.spec.parameters, member))


def _fetch_row(
    scan: Scan, format_query: Callable[[str], str], parameter_names: Iterable[str], member: str
) -> list[Any]:
    """`format_query` receives the relation of the table's rows."""
    values = get_parameter_values(scan, member)
    with (
        hide_engine_errors(scan.spec, member),
        open_indexed_source(scan, values) as (cursor, source),
    ):
        sql = format_query(source)
        table = database.open_scan_reader(cursor, sql, values, parameter_names).read_all()
        return [column[0].as_py() for column in table.columns]


def get_parameter_values(scan: Scan, member: str) -> dict[str, Any]:
    return database.get_parameter_values(scan.parameters) | {OWNER_PARAMETER: member}


@contextlib.contextmanager
def hide_engine_errors(spec: ScanSpec, member: str) -> Iterator[None]:
    """The text of an error of DuckDB or Arrow can quote cell values."""
    try:
        yield
    except (duckdb.Error, pyarrow.ArrowException, OSError, MemoryError) as error:
        if database.is_memory_error(error):
            raise MemoryLimitError("the memory limit") from None
        if database.is_corrupt_spill_error(error):
            raise create_corruption_error() from None
        if database.is_storage_error(error):
            raise UnavailableError("the owner's node ran out of disk space") from None
        message = describe_scan_failure(spec, member)
        raise RefusedError(RefusalReason.EXECUTION_FAILED, member, message) from None
