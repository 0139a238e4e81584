"""A result: one Arrow IPC stream, or one per partition, in encrypted records of a fixed size."""

import io

import pyarrow

from consentry.wire.storage import RESULT_CHUNK_BYTES
from consentry.workers.encryption import ObjectWriter
from consentry.workers.messages import ObjectFile, ObjectSummary


class ResultSink(io.RawIOBase):
    def __init__(self, target: ObjectFile) -> None:
        self._writer = ObjectWriter(target)
        self._chunk = bytearray()
        self.byte_count = 0

    def writable(self) -> bool:
        return True

    def write(self, data: pyarrow.Buffer) -> int:
        view = memoryview(data).cast("B")
        self.byte_count += len(view)
        while view:
            if len(self._chunk) == RESULT_CHUNK_BYTES:
                self._writer.write_record(self._chunk)
                self._chunk.clear()
            free_bytes = RESULT_CHUNK_BYTES - len(self._chunk)
            self._chunk += view[:free_bytes]
            view = view[free_bytes:]
        return len(data)

    def finish(self, row_count: int) -> ObjectSummary:
        self._writer.write_record(self._chunk, is_last=True)
        return self._writer.get_summary(row_count)
