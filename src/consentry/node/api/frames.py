"""The route that stores an analyst's frame, so that a contract can attach it."""

import asyncio
from collections.abc import AsyncIterator

from blake3 import blake3
from msgspec.structs import asdict, replace

from consentry.contracts.table_rules import PARQUET_MEDIA_TYPE
from consentry.model.durations import parse_duration
from consentry.model.encoding import encode
from consentry.model.errors import CorruptFileError, InvalidRequestError
from consentry.node.api.routing import Call, Router
from consentry.node.api.tables import iter_body
from consentry.runs.frames import SUBMISSION_SECONDS, FrameStore
from consentry.wire.api import Name
from consentry.wire.attachments import FRAME_BYTES_MAX, FrameInfo, StoredFrame
from consentry.wire.storage import PartDescription

router = Router()

_VALIDITY_SECONDS_MAX = 366 * 86400


class UploadedFrame(FrameInfo, frozen=True):
    warnings: list[str]  # They quote the file, so they are neither stored nor logged.


# All copies of a request decide one record, and nothing is released before a contract names it.
@router.route(
    "POST",
    "/v1/frames",
    roles=("analyst",),
    decides_outcome=False,
    request_media_type=PARQUET_MEDIA_TYPE,
)
async def upload_frame(
    call: Call,
    valid_for: Name = "24h",
    idempotency_key: Name | None = None,
    keeps_rows: bool = True,
) -> UploadedFrame:
    """Store a Parquet or CSV file of up to a million rows, for the user's own contracts.

    A contract names it under `attachments`. It is deleted an hour after `valid_for`. The same
    `idempotency_key` and content return the same frame. With `keeps_rows=false`, only its
    columns and row count are stored, which suffice for an explanation. `warnings` names the titles
    and footers of a CSV file that were skipped.
    """
    context, hasher = call.context, blake3()
    if not 0 < (validity_seconds := parse_duration(valid_for)) <= _VALIDITY_SECONDS_MAX:
        raise InvalidRequestError(f"valid_for={valid_for!r} is not a duration of up to 366d")
    if (byte_count := call.request.content_length or FRAME_BYTES_MAX) > FRAME_BYTES_MAX:
        raise InvalidRequestError(f"a frame has at most {FRAME_BYTES_MAX >> 20} MiB")
    await context.blobs.check_space(byte_count)

    async def hash_chunks() -> AsyncIterator[bytes]:
        async for chunk in iter_body(call.request):
            hasher.update(chunk)
            yield chunk

    blobs, blob_id = context.blobs, context.environment.create_id()
    try:
        await blobs.receive(blob_id, hash_chunks())
        has_upload = (await blobs.describe(blob_id)).checksum == hasher.hexdigest()
        description, checksum, warnings = await context.engine.run_task(
            "tables.frame_tasks:convert_frame",
            (str(blobs.get_path(blob_id)), str(context.engine.spill_directory)),
            tuple[PartDescription, str, list[str]],
        )
        if (blob := await blobs.describe(blob_id)).checksum != checksum or not has_upload:
            raise CorruptFileError(f"the disk of {context.environment.node} has changed the frame")
    except BaseException:
        await asyncio.shield(blobs.discard(blob_id))
        raise
    # Keyed, because approvers see the id and must not be able to test a guess of the content.
    identity = ("frame", call.user.name, idempotency_key or call.request_id or blob_id)
    secret = encode((*identity, hasher.hexdigest(), *(() if keeps_rows else ("description",))))
    frame_id = context.signer.derive_lasting_key(secret).hex()[:32]
    valid_until = context.environment.get_time() + validity_seconds
    expires_at = valid_until + SUBMISSION_SECONDS
    info = FrameInfo(frame_id, description.columns, description.row_count, expires_at)
    frame, frames = StoredFrame(info, call.user.name, blob), FrameStore(context.services.resources)
    if keeps_rows:
        # Not the id of a renewal, since a repeated submission must name the same frame.
        info = replace((await frames.store_frame(frame, valid_until)).info, frame_id=frame_id)
    else:
        info = (await frames.store_description(frame)).info
    return UploadedFrame(**asdict(info), warnings=warnings)
