"""Runs in an owner's sender worker: one scan feeds one data connection per partition.

The product's sender has one connection per scan and no extension point, so this module uses its
private connection table and stream ending.
"""

import asyncio
from collections.abc import Iterator

import pyarrow.compute
from blake3 import blake3
from msgspec import Struct

from consentry.engine import database
from consentry.engine.interface import Scan
from consentry.engine.worker import scans, sender, wire
from consentry.engine.worker.segments import EncodedSegment, encode_segment


class PartitionRequest(Struct, frozen=True):
    scan_id: str  # Equal in the requests that share one scan
    scan: Scan
    key_sql: str  # Expressions over the fragment's columns
    partition_index: int
    partition_count: int


class _SharedScan:
    def __init__(self, request: PartitionRequest) -> None:
        self._request = request
        self._hashers = [blake3() for _ in range(request.partition_count)]
        self._row_counts = [0] * request.partition_count
        self.connections: dict[int, wire.DataConnection] = {}
        self.finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def create_trailer(self, partition_index: int) -> wire.Trailer:
        checksum = self._hashers[partition_index].digest()
        return wire.Trailer(self._row_counts[partition_index], checksum)

    async def write_partitions(self) -> None:
        """The slowest connection sets the pace of all."""
        loop, batches = asyncio.get_running_loop(), self._iter_partitioned_batches()
        pending = loop.run_in_executor(None, next, batches, None)
        while (segments := await pending) is not None:
            pending = loop.run_in_executor(None, next, batches, None)  # Overlaps the writes
            for partition_index, (segment, buffers) in segments.items():
                connection = self.connections[partition_index]
                connection.queue_message(wire.SegmentHeader(segment))
                for buffer in buffers:
                    await connection.queue_bytes(buffer, lambda _: None)

    def _iter_partitioned_batches(self) -> Iterator[dict[int, EncodedSegment]]:
        request = self._request
        sql = (
            f"SELECT *, (hash({request.key_sql}) % {request.partition_count})::UTINYINT "
            f"FROM ({request.scan.fragment.sql})"
        )
        with (
            scans._open_source(request.scan) as cursor,
            database.open_reader(cursor, sql, {}) as reader,
        ):
            for batch in reader:
                yield dict(self._encode_partitions(batch))

    def _encode_partitions(
        self, batch: pyarrow.RecordBatch
    ) -> Iterator[tuple[int, EncodedSegment]]:
        partition_indexes = batch.column(batch.num_columns - 1)
        rows = batch.remove_column(batch.num_columns - 1)
        order = pyarrow.compute.array_sort_indices(partition_indexes)  # A counting sort
        offset = 0
        for item in pyarrow.compute.value_counts(partition_indexes).sort(by="values").to_pylist():
            partition_index, row_count = item["values"], item["counts"]
            piece = pyarrow.compute.take(rows, order.slice(offset, row_count), boundscheck=False)
            offset += row_count
            segment, buffers = encode_segment(piece, is_compressed=False)
            self._row_counts[partition_index] += row_count
            for buffer in buffers:
                self._hashers[partition_index].update(buffer)
            yield partition_index, (segment, buffers)


_waiting_scans: dict[str, _SharedScan] = {}


async def send_partition(connection_index: int, request: PartitionRequest) -> None:
    """The scan starts once every partition of `request.scan_id` has been requested."""
    shared_scan = _waiting_scans.setdefault(request.scan_id, _SharedScan(request))
    connection = sender._connections.get(connection_index)
    shared_scan.connections[request.partition_index] = connection
    if len(shared_scan.connections) == request.partition_count:
        del _waiting_scans[request.scan_id]
        await shared_scan.write_partitions()
        shared_scan.finished.set_result(None)
    await shared_scan.finished
    await sender._end_stream(connection, shared_scan.create_trailer(request.partition_index))
