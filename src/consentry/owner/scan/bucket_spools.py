"""Scans a part range once, and keeps its hash buckets until the escrow has pulled them all."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator, Callable, Iterator, Sequence

from consentry.model.encoding import encode
from consentry.model.errors import CorruptFileError
from consentry.owner.scan.scanners import Scanners
from consentry.owner.scan.transfer import Transfer
from consentry.runtime.priority import Priority
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.interface import Scan
from consentry.workers.linux import duplicate_file
from consentry.workers.messages import BucketSegment, SegmentFile, group_by_bucket

_IDLE_TIMEOUT_SECONDS = 60.0  # A later request costs another scan
_CONTENDED_IDLE_TIMEOUT_SECONDS = 10.0  # While another spool waits for disk space
_DISK_CHECK_INTERVAL_SECONDS = 0.25
_DISK_SHARE = 0.5  # Of the space above the reserve. The rest is for other scans, jobs and tables
# Small spools have a share of their own, since large ones hold theirs while they wait for scanners.
_SMALL_DISK_SHARE = 0.2
_SMALL_SPOOL_BYTES_MAX = 256 << 20


class BucketSpool:
    def __init__(
        self,
        scanners: Scanners,
        run_id: str,
        scan: Scan,
        is_compressed: bool,
        on_estimate: Callable[[], None],
    ) -> None:
        """The scan starts once `is_admitted` is set, after `on_estimate` has been called."""
        assert scan.bucket_hash is not None
        self.run_id = run_id
        self.expected_bytes: float | None = None  # On the disk, like `written_bytes`
        self.written_bytes = 0
        self.is_small = False  # By its estimate
        self.is_admitted = asyncio.Event()
        self._on_estimate = on_estimate
        self.priority = Priority(scan.requester)  # By the size of all buckets
        self._outputs: list[dict[int, SegmentFile]] = []  # Each by bucket, in one file
        self._changed = asyncio.Event()
        self.unsent_buckets = set(range(scan.bucket_hash.bucket_count))
        self.user_count = 0
        self.idle_timer: asyncio.TimerHandle | None = None
        self.released_at = 0.0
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
            self.written_bytes += data.byte_count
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
        self.expected_bytes = scan.estimate_output_bytes()
        if is_compressed:
            stored_bytes = sum(part.byte_count for part in scan.parts)
            self.expected_bytes = min(self.expected_bytes, stored_bytes)
        self.is_small = self.expected_bytes <= _SMALL_SPOOL_BYTES_MAX
        self._on_estimate()
        await self.is_admitted.wait()
        await Transfer(scanners, [scan], self, is_compressed).send_rows()
        self.is_complete, self.expected_bytes = True, self.written_bytes

    def _close_files(self) -> None:
        for output in self._outputs:
            next(iter(output.values())).file.close()


def _get_disk_bytes(spool: BucketSpool) -> float:
    return max(spool.expected_bytes or 0, spool.written_bytes)


def _admit_in_order(spools: Sequence[BucketSpool], room_bytes: float) -> bool:
    """Return whether all of `spools` are admitted.

    A run needs all its spools at once, so only its first one waits.
    """
    admitted = [spool for spool in spools if spool.is_admitted.is_set()]
    run_ids = {spool.run_id for spool in admitted}
    room_bytes -= sum(map(_get_disk_bytes, admitted))
    is_full = False
    for spool in spools:
        if spool.is_admitted.is_set():
            continue
        has_room = not is_full and _get_disk_bytes(spool) <= room_bytes
        if has_room or not run_ids or spool.run_id in run_ids:
            room_bytes -= _get_disk_bytes(spool)
            run_ids.add(spool.run_id)
            spool.is_admitted.set()
        else:
            is_full = True
    return not is_full


class BucketSpools:
    """A spool authorizes nothing: each stream that reads it is a release of its own."""

    def __init__(self, scanners: Scanners) -> None:
        self._scanners = scanners
        self._spools: dict[bytes, BucketSpool] = {}  # Oldest first
        self._disk_timer: asyncio.TimerHandle | None = None

    @contextlib.contextmanager
    def open_spool(
        self, run_id: str, scan: Scan, buckets: Sequence[int], is_compressed: bool
    ) -> Iterator[BucketSpool]:
        """Yield the spool of `scan`, from which the body sends `buckets`."""
        key = encode((run_id, scan))
        if (spool := self._spools.get(key)) is None:
            spool = BucketSpool(self._scanners, run_id, scan, is_compressed, self._admit_spools)
            self._spools[key] = spool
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

    def _admit_spools(self) -> None:
        """Start the scans for which the disk has room: the smallest first, or else the oldest."""
        if self._disk_timer is not None:
            self._disk_timer.cancel()
        spools = [spool for spool in self._spools.values() if spool.expected_bytes is not None]
        free_bytes = shutil.disk_usage(self._scanners.spill_directory).free - DISK_RESERVE_BYTES
        disk_bytes = free_bytes + sum(spool.written_bytes for spool in spools)
        small = sorted((spool for spool in spools if spool.is_small), key=_get_disk_bytes)
        large = [spool for spool in spools if not spool.is_small]
        is_full = not _admit_in_order(small, _SMALL_DISK_SHARE * disk_bytes)
        is_full |= not _admit_in_order(large, _DISK_SHARE * disk_bytes)
        if is_full:
            self._delete_idle_spool()
            loop = asyncio.get_running_loop()
            self._disk_timer = loop.call_later(_DISK_CHECK_INTERVAL_SECONDS, self._admit_spools)

    def _delete_idle_spool(self) -> None:
        """Its run may be waiting at another owner, for the space of a run that is waiting here."""
        deadline = asyncio.get_running_loop().time() - _CONTENDED_IDLE_TIMEOUT_SECONDS
        for key, spool in reversed(self._spools.items()):
            if not spool.user_count and spool.idle_timer and spool.released_at <= deadline:
                spool.idle_timer.cancel()
                self._delete_spool(key)
                return

    def _release_spool(self, key: bytes, spool: BucketSpool) -> None:
        if spool.is_complete and spool.unsent_buckets and not spool.is_corrupt:
            loop = asyncio.get_running_loop()
            spool.released_at = loop.time()
            spool.idle_timer = loop.call_later(_IDLE_TIMEOUT_SECONDS, self._delete_spool, key)
        else:  # So a revocation, which resets every stream, also stops the scan
            self._delete_spool(key)

    def _delete_spool(self, key: bytes) -> None:
        if (spool := self._spools.pop(key, None)) is not None:
            spool.close()
