"""Releases an attached frame from the requester's member to the holder of a complete permit set."""

from consentry.consent.messages import FrameRequest
from consentry.consent.permits.releases import OpenRelease, ReleaseLog
from consentry.consent.resources.data import BlobResources
from consentry.model.encoding import decode
from consentry.model.errors import NotFoundError, RefusalReason, RefusedError
from consentry.protocol.releasing import FrameContent
from consentry.runtime.priority import Priority
from consentry.wire.attachments import StoredFrame, get_frame_key
from consentry.wire.records import ReleaseClosure
from consentry.workers.interface import OutgoingStream


class FrameSender:
    def __init__(self, resources: BlobResources, releases: ReleaseLog) -> None:
        self._resources = resources
        self._releases = releases

    def start(self) -> None:
        self._resources.streams.register(FrameRequest, self._handle_stream)

    async def _handle_stream(self, stream: OutgoingStream, request: FrameRequest) -> None:
        resources, releases, attempt = self._resources, self._releases, request.permit_set.attempt
        contract, plan, permits = await self._releases.authenticate_run(request.permit_set)
        content = FrameContent(attempt.contract_id, contract, plan, request.frame)
        guard = await releases.check_release(content, stream.peer, attempt, permits)
        try:
            stored = await resources.find_decided_record(get_frame_key(request.frame.frame_id))
            if stored is None:
                raise NotFoundError("the frame has no record")
            frame = decode(stored.value, StoredFrame)
            # The escrow would take a damaged copy for other rows, so the file is hashed again.
            resources.blobs.report_corruption(frame.blob.blob_id)
            path = await stream.run_until_reset(resources.blobs.ensure_local(frame.blob))
        except NotFoundError:
            message = f"{resources.member} no longer stores {request.frame.table_name}"
            raise RefusedError(RefusalReason.INPUT_UNAVAILABLE, resources.member, message) from None
        is_complete = False

        async def stop_stream(is_received: bool) -> ReleaseClosure:
            if not is_complete:
                await stream.abort()
            return ReleaseClosure(
                stream.get_byte_count(0), is_complete, stream.get_overhead_byte_count(0)
            )

        is_source = request.frame.table_name in map(
            contract.get_source_name, contract.flows.key_flows
        )
        record = releases.create_record(
            "release",
            attempt,
            stream.peer,
            table=request.frame.table_name,
            columns=tuple(column.name for column in frame.info.columns),
            snapshot_id=frame.info.frame_id,
            key_receivers=tuple(contract.get_key_receivers(*contract.flows.key_flows))
            if is_source
            else (),
        )
        release = OpenRelease(record, stop_stream)
        key = await releases.open_release(release, request.permit_set, guard)
        try:
            requester = f"{contract.requester}/{contract.requester_user}"
            await stream.send_file(path, Priority(requester, frame.blob.byte_count))
            is_complete = True
        finally:
            await releases.close_release(key)
