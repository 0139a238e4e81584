"""The calls of a scanner: a worker that evaluates one fragment at a time over an owner's parts."""

import errno
from collections.abc import Iterator

from msgspec.structs import replace

from consentry.model.errors import SpoolWriteError, UnavailableError
from consentry.owner.scan import estimates, sources
from consentry.owner.scan import evaluation as scans
from consentry.streams.codec.segments import EncodedSegment
from consentry.streams.spool import Spool
from consentry.workers import database, sandbox
from consentry.workers.checksums import add_checksum
from consentry.workers.interface import JoinKeys, Scan, ScanEstimate
from consentry.workers.linux import set_trim_threshold
from consentry.workers.messages import ScanOutput
from consentry.workers.part_file_system import URL_PREFIX

_RETAINED_HEAP_BYTES = 256 << 20  # A task that hashes rows holds up to this much
_OUTPUT_BYTES_PER_CALL = 64 << 20
_ARROW_BYTES_PER_CALL = 256 << 20  # Some rows take almost no bytes once encoded

_member: str
_spill_directory: str
_call_size_factor = 1
_segments: Iterator[tuple[int, EncodedSegment]] = iter(())


def prepare(member: str, spill_directory: str, memory_bytes: int, cache_bytes: int) -> None:
    global _member, _spill_directory
    _member, _spill_directory = member, spill_directory
    sources.column_cache.bytes_max = cache_bytes
    sandbox.restrict_writes(spill_directory)
    set_trim_threshold(_RETAINED_HEAP_BYTES)
    database.set_lossless_export(True)
    database.apply_settings(
        memory_limit=f"{memory_bytes}B",
        parquet_metadata_cache=True,
        enable_external_file_cache=False,  # The page cache already holds the parts
    )
    database.restrict_database(spill_directory, [URL_PREFIX])


def estimate_scan(scan: Scan) -> ScanEstimate:
    database.apply_settings(threads=1)
    return estimates.estimate_scan(scan, _member)


def count_rows(scan: Scan) -> int:
    database.apply_settings(threads=1)
    return scans.count_rows(scan, _member)


def collect_keys(scan: Scan) -> tuple[JoinKeys | None]:
    database.apply_settings(threads=1)
    return (scans.collect_keys(scan, _member),)


def start_scan(scan: Scan, is_compressed: bool, thread_count: int) -> ScanOutput:
    """Return the first segments of `scan`. `continue_scan` returns the next."""
    global _call_size_factor, _segments
    # Only an output of one call is cached, and a task that hashes rows is larger.
    _call_size_factor = 1 if scan.bucket_hash is None else 2
    database.apply_settings(threads=thread_count)
    _segments = scans.iter_bucket_segments(scan, _member, is_compressed)
    return continue_scan()


def continue_scan() -> ScanOutput:
    spool, buckets, is_last = Spool(_spill_directory), [], True
    arrow_bytes = 0
    try:
        for bucket, (segment, data) in _segments:
            spool.start_segment(add_checksum(segment, data))
            spool.write(data)
            buckets.append(bucket)
            arrow_bytes += segment.arrow_byte_count
            size = max(
                spool.byte_count / _OUTPUT_BYTES_PER_CALL, arrow_bytes / _ARROW_BYTES_PER_CALL
            )
            if size >= _call_size_factor:
                is_last = False
                break
    except OSError as error:
        error_type = (
            SpoolWriteError if error.errno in (errno.ENOSPC, errno.EDQUOT) else UnavailableError
        )
        raise error_type(f"the owner's node cannot spool rows: {error.strerror}") from None
    return ScanOutput(replace(spool.get_contents(), buckets=buckets), is_last)
