"""Scans a part range once, and keeps its hash buckets until the escrow has pulled them all."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator, Sequence

from consentry.model.encoding import encode
from consentry.model.errors import CorruptFileError
from consentry.owner.scan.scanners import Scanners
from consentry.owner.scan.transfer import Transfer
from consentry.runtime.priority import Priority
from consentry.workers.interface import Scan
from consentry.workers.linux import duplicate_file
from consentry.workers.messages import BucketSegment, SegmentFile, group_by_bucket

_IDLE_TIMEOUT_SECONDS = 60.0  # A later request costs another scan


class BucketSpool:
    def __init__(self, scanners: Scanners, scan: Scan, is_compressed: bool) -> None:
        assert scan.bucket_hash is not None
        self.priority = Priority(scan.requester)  # By the size of all buckets
        self._outputs: list[dict[int, SegmentFile]] = []  # Each by bucket, in one file
        self._changed = asyncio.Event()
        self.unsent_buckets = set(range(scan.bucket_hash.bucket_count))
        self.user_count = 0
        self.idle_timer: asyncio.TimerHandle | None = None
        self.is_complete = False
        self.is_corrupt = False
        self.scanning = asyncio.create_task(self._scan_rows(scanners, scan, is_compressed))
        self.scanning.add_done_callback(lambda _: self._changed.set())

    async def write_file(self, input_index: int, data: SegmentFile) -> None:
        if data.segments:
            file = duplicate_file(data.file)
            located = zip(data.buckets, data.iter_segments(), strict=True)
            items = (BucketSegment(bucket, *location) for bucket, location in located)
            self._outputs.append(group_by_bucket(file, items))
            self._changed.set()

    async def iter_files(
        self, buckets: Sequence[int]
    ) -> AsyncIterator[list[tuple[int, SegmentFile]]]:
        """Yield the rows of `buckets` as they are scanned, each after its index in `buckets`."""
        output_count = 0
        while output_count < len(self._outputs) or not self.scanning.done():
            if outputs := self._outputs[output_count:]:
                output_count += len(outputs)
                yield [
                    (index, output[bucket])
                    for output in outputs
                    for index, bucket in enumerate(buckets)
                    if bucket in output
                ]
            else:
                self._changed.clear()
                await self._changed.wait()
        self.scanning.result()

    def close(self) -> None:
        if not self.scanning.cancel() and not self.scanning.cancelled():
            self.scanning.exception()  # Each user has raised it
        # Closing frees the files' pages, which takes time.
        self.scanning.add_done_callback(
            lambda task: task.get_loop().run_in_executor(None, self._close_files)
        )

    async def _scan_rows(self, scanners: Scanners, scan: Scan, is_compressed: bool) -> None:
        scan = await scanners.estimate_scan(scan)
        await Transfer(scanners, [scan], self, is_compressed).send_rows()
        self.is_complete = True

    def _close_files(self) -> None:
        for output in self._outputs:
            next(iter(output.values())).file.close()


class BucketSpools:
    """A spool authorizes nothing: each stream that reads it is a release of its own."""

    def __init__(self, scanners: Scanners) -> None:
        self._scanners = scanners
        self._spools: dict[bytes, BucketSpool] = {}

    @contextlib.contextmanager
    def open_spool(
        self, run_id: str, scan: Scan, buckets: Sequence[int], is_compressed: bool
    ) -> Iterator[BucketSpool]:
        """Yield the spool of `scan`, from which the body sends `buckets`."""
        key = encode((run_id, scan))
        if (spool := self._spools.get(key)) is None:
            spool = self._spools[key] = BucketSpool(self._scanners, scan, is_compressed)
        if spool.idle_timer is not None:
            spool.idle_timer.cancel()
        spool.user_count += 1
        try:
            yield spool
            spool.unsent_buckets.difference_update(buckets)
        except CorruptFileError:
            spool.is_corrupt = True
            raise
        finally:
            spool.user_count -= 1
            if not spool.user_count:
                self._release_spool(key, spool)

    def close(self) -> None:
        for key in list(self._spools):
            self._delete_spool(key)

    def _release_spool(self, key: bytes, spool: BucketSpool) -> None:
        if spool.is_complete and spool.unsent_buckets and not spool.is_corrupt:
            loop = asyncio.get_running_loop()
            spool.idle_timer = loop.call_later(_IDLE_TIMEOUT_SECONDS, self._delete_spool, key)
        else:  # So a revocation, which resets every stream, also stops the scan
            self._delete_spool(key)

    def _delete_spool(self, key: bytes) -> None:
        if (spool := self._spools.pop(key, None)) is not None:
            spool.close()
