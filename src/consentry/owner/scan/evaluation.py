"""Evaluates a fragment over an owner's Parquet parts."""

import contextlib
from collections.abc import Iterator
from typing import Any

import duckdb
import pyarrow

from consentry.contracts.description import describe_fragment_failure
from consentry.ir.plan import OWNER_COLUMN_NAME, Fragment
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.owner.scan.lookups import format_lookup_source
from consentry.owner.scan.sources import open_source, open_view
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
    values = get_parameter_values(scan, member)
    with hide_engine_errors(scan.fragment, member):
        lookup_sql = format_lookup_source(scan, values)
        with open_view(scan, lookup_sql) if lookup_sql else open_source(scan) as cursor:
            sql = format_bucket_query(scan.fragment.truncated_sql, scan.bucket_hash)
            sql = format_exact_query(cursor, sql, values, scan.fragment.columns, is_lossless=True)
            with database.open_reader(cursor, sql, values) as reader:
                is_unordered = scan.fragment.is_unordered
                yield from encode_buckets(reader, scan.bucket_hash, is_compressed, is_unordered)


def count_rows(scan: Scan, member: str) -> int:
    with hide_engine_errors(scan.fragment, member), open_source(scan) as cursor:
        values = get_parameter_values(scan, member)
        table = database.open_reader(cursor, scan.fragment.count_sql, values).read_all()
        return int(table[0][0].as_py())


def collect_keys(scan: Scan, keys_sql: str, member: str) -> JoinKeys | None:
    with hide_engine_errors(scan.fragment, member), open_source(scan) as cursor:
        values = get_parameter_values(scan, member)
        table = database.open_reader(cursor, format_key_list_sql(keys_sql), values).read_all()
        return create_join_keys(table[0][0].as_py(), table[1][0].as_py())


def get_parameter_values(scan: Scan, member: str) -> dict[str, Any]:
    return database.get_parameter_values(scan.parameters) | {OWNER_COLUMN_NAME: member}


@contextlib.contextmanager
def hide_engine_errors(fragment: Fragment, member: str) -> Iterator[None]:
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
        message = describe_fragment_failure(fragment, member)
        raise RefusedError(RefusalReason.EXECUTION_FAILED, member, message) from None
