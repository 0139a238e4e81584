"""Stores analysts' frames within a quota, and renews those that a contract would outlast.

A frame's record and expiry are immutable. Its renewal is another frame with the same rows, whose id
derives from its own, so all nodes and all copies of a request find the same chain of renewals.
"""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path
from weakref import WeakValueDictionary

from msgspec.structs import replace

from consentry.consent.resources.data import BlobResources
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import (
    CorruptFileError,
    InsufficientStorageError,
    InvalidContractError,
    NotFoundError,
)
from consentry.wire.attachments import StoredFrame, get_frame_key

SUBMISSION_SECONDS = 3600.0  # A frame outlasts `valid_for` by this, so that it needs no renewal.
USER_FRAME_BYTES_MAX = 4 << 30
USER_FRAME_COUNT_MAX = 5000

_CHUNK_BYTES = 1 << 20

# By user. Each is held from the check of the quota until the frame counts toward it.
_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()


def _get_renewal_id(frame_id: str) -> str:
    return compute_digest(("frame_renewal", frame_id))[:32]


def _get_group(user_name: str) -> str:
    return f"frames of {user_name}"


async def _iter_chunks(path: Path) -> AsyncIterator[bytes]:
    with await asyncio.to_thread(path.open, "rb") as file:
        while chunk := await asyncio.to_thread(file.read, _CHUNK_BYTES):
            yield chunk


class FrameStore:
    def __init__(self, resources: BlobResources) -> None:
        self._resources = resources

    async def find_frame(self, frame_id: str, valid_until: float) -> StoredFrame | None:
        """Return the first of a frame and its renewals that is valid then, or else the last."""
        frame = None
        while record := await self._resources.find_decided_record(get_frame_key(frame_id)):
            frame, frame_id = decode(record.value, StoredFrame), _get_renewal_id(frame_id)
            if frame.info.expires_at >= valid_until:
                break
        return frame

    async def store_frame(self, frame: StoredFrame, valid_until: float) -> StoredFrame:
        """Commit the file of `frame`, unless an equal frame lasts until `valid_until`."""
        blobs, chosen = self._resources.blobs, None
        try:
            async with _locks.setdefault(frame.user, asyncio.Lock()):
                last = await self.find_frame(frame.info.frame_id, valid_until)
                if last is not None and last.info.expires_at >= valid_until:
                    await blobs.discard(frame.blob.blob_id)
                    return last
                await self._check_quota(frame)
                await blobs.commit(frame.blob, frame.info.expires_at)
                chosen = frame  # From here on, a record may name the file.
                while True:
                    frame_id = _get_renewal_id(last.info.frame_id) if last else frame.info.frame_id
                    proposal = replace(frame, info=replace(frame.info, frame_id=frame_id))
                    chosen = last = await self._decide_frame(proposal, _get_group(frame.user))
                    if chosen.info.expires_at >= valid_until:
                        break
        except BaseException:
            if chosen is None:
                await asyncio.shield(blobs.discard(frame.blob.blob_id))
            raise
        if chosen.blob != frame.blob:
            await blobs.delete(frame.blob)
        return chosen

    async def store_description(self, frame: StoredFrame) -> StoredFrame:
        """Discard the file of `frame`. Its record suffices to explain a contract."""
        await self._resources.blobs.delete(frame.blob)
        return await self._decide_frame(frame, group="")

    async def renew_frame(self, frame: StoredFrame, valid_until: float) -> StoredFrame:
        """Return a frame with the rows of `frame` that is valid until `valid_until`."""
        last = await self.find_frame(frame.info.frame_id, valid_until) or frame
        if last.info.expires_at >= valid_until:
            return last
        blobs, blob_id = self._resources.blobs, self._resources.environment.create_id()
        try:
            path = await blobs.ensure_local(last.blob)
            await blobs.check_space(last.blob.byte_count)
            await blobs.receive(blob_id, _iter_chunks(path))
            if (blob := await blobs.describe(blob_id)).checksum != last.blob.checksum:
                blobs.report_corruption(last.blob.blob_id)
                raise CorruptFileError(f"the copy of frame {last.info.frame_id} is damaged")
        except BaseException as error:
            await asyncio.shield(blobs.discard(blob_id))
            if isinstance(error, NotFoundError | FileNotFoundError):
                raise InvalidContractError("the frame has no rows; attach it again") from None
            raise
        info = replace(last.info, expires_at=valid_until + SUBMISSION_SECONDS)
        return await self.store_frame(replace(last, info=info, blob=blob), valid_until)

    async def _decide_frame(self, frame: StoredFrame, group: str) -> StoredFrame:
        resources = self._resources
        record = resources.create_record(get_frame_key(frame.info.frame_id), frame, group=group)
        (chosen,) = await resources.ledger.decide([record])
        await resources.ledger.append([chosen])  # For the next request, at any node
        return decode(chosen.value, StoredFrame)

    async def _check_quota(self, frame: StoredFrame) -> None:
        """Count the user's unexpired frames, and close the records of the others."""
        resources, now = self._resources, self._resources.environment.get_time()
        sizes, closures = [frame.blob.byte_count], []
        for record in await resources.ledger.list_open(_get_group(frame.user)):
            if (stored := decode(record.value, StoredFrame)).info.expires_at > now:
                sizes.append(stored.blob.byte_count)
            else:
                closures.append(resources.create_closure(record.key))
        if closures:
            resources.ledger.publish(closures)
        usage = f"{frame.user} would have {len(sizes):,} frames of {sum(sizes) >> 20:,} MiB"
        remedy = "Wait until some expire, or have the rows loaded as a table"
        if len(sizes) > USER_FRAME_COUNT_MAX or sum(sizes) > USER_FRAME_BYTES_MAX:
            raise InsufficientStorageError(
                f"{usage}, and the limits are {USER_FRAME_COUNT_MAX:,} and "
                f"{USER_FRAME_BYTES_MAX >> 20:,} MiB. {remedy}"
            )
        try:
            await resources.blobs.check_space(sum(sizes))
        except InsufficientStorageError:
            raise InsufficientStorageError(
                f"{usage}, which is more than a node has free above its reserve. {remedy}"
            ) from None
