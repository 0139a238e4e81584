"""Where the download of a tokenized result can resume, at any node of the recipient's member.

A client's offset counts clear bytes, whereas the escrow stores tokens, which are longer.
"""

from contextlib import suppress
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.resources.data import EngineResources
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.runtime.cache import LruCache
from consentry.transport.interface import Peer, Request
from consentry.wire.runs import ResultReference

_RESULT_COUNT_MAX = 256
_CHECKPOINT_COUNT_MAX = 64  # Of one result. The latest ones are those near a client's offset.
_SCHEMA_BYTES_MAX = 128 << 10


class Checkpoint(Struct, frozen=True):
    """The start of one Arrow message."""

    clear_offset: int
    stored_offset: int
    schema_message: bytes  # In its stored form


START = Checkpoint(0, 0, b"")


class ShareCheckpoint(Request[None], frozen=True):
    """Gateway to its member's other nodes, one of which serves the download if it fails."""

    tag = "ShareCheckpoint"
    is_internal: ClassVar[bool] = True
    escrow: str
    result_id: str
    checkpoint: Checkpoint


class ResultCheckpoints:
    """They are only in memory. Without one, a download resumes by opening the result again."""

    def __init__(self, resources: EngineResources) -> None:
        self._resources = resources
        self._checkpoints: LruCache[tuple[str, str], dict[int, Checkpoint]] = LruCache(
            _RESULT_COUNT_MAX
        )

    def start(self) -> None:
        self._resources.transport.register(ShareCheckpoint, self._handle_checkpoint)

    def find_checkpoint(self, result: ResultReference, clear_offset: int) -> Checkpoint:
        """Return the last checkpoint at or before `clear_offset`."""
        checkpoints = self._checkpoints.get((result.escrow, result.result_id)) or {}
        offsets = [offset for offset in checkpoints if offset <= clear_offset]
        return checkpoints[max(offsets)] if offsets else START

    def share_checkpoint(self, result: ResultReference, checkpoint: Checkpoint) -> None:
        if len(checkpoint.schema_message) > _SCHEMA_BYTES_MAX:
            return
        request = ShareCheckpoint(result.escrow, result.result_id, checkpoint)
        resources, transport = self._resources, self._resources.transport
        self._store_checkpoint(request)

        async def send_checkpoint(node: NodeId) -> None:
            with suppress(ConsentryError):
                await transport.call(node, request)

        for node in transport.rank_nodes(resources.member):
            if node != resources.environment.node and not transport.is_silent(node):
                resources.tasks.start(send_checkpoint(node))

    def _handle_checkpoint(self, peer: Peer, request: ShareCheckpoint) -> None:
        self._store_checkpoint(request)

    def _store_checkpoint(self, request: ShareCheckpoint) -> None:
        key, checkpoint = (request.escrow, request.result_id), request.checkpoint
        checkpoints = self._checkpoints.get(key) or {}
        if other := next(iter(checkpoints.values()), None):  # They share one copy of the schema.
            checkpoint = replace(checkpoint, schema_message=other.schema_message)
        checkpoints.pop(checkpoint.clear_offset, None)
        checkpoints[checkpoint.clear_offset] = checkpoint
        if len(checkpoints) > _CHECKPOINT_COUNT_MAX:
            del checkpoints[next(iter(checkpoints))]
        self._checkpoints.put(key, checkpoints)
