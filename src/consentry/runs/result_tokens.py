"""Opens the tokens of a result at the recipient's gateway, one Arrow IPC message at a time."""

import struct
from collections.abc import Callable

from consentry.consent.resources.data import EngineResources
from consentry.model.errors import InvalidRequestError, RefusalReason, RefusedError
from consentry.runs.result_checkpoints import Checkpoint
from consentry.wire.storage import RESULT_CHUNK_BYTES
from consentry.wire.token_keys import open_key
from consentry.wire.tokens import ResultTokens

_OPEN_FUNCTION = "columnar.tokens:open_message"
_PREFIX_BYTES = 8  # The continuation marker, and the length of the metadata
_BODY_LENGTH_SLOT = 10  # Offset of `bodyLength` in the vtable of Arrow's `Message`
_MESSAGE_BYTES_MAX = 60 << 20  # It must fit in one call to a worker
_CHECKPOINT_INTERVAL_BYTES = 4 << 20


class ResultOpener:
    """The output is the same for each fetch, which resumes by discarding `offset` bytes of it.

    The input starts with the chunk `first_chunk_index`, which has the message of `start`.
    """

    def __init__(
        self,
        resources: EngineResources,
        tokens: ResultTokens,
        offset: int,
        start: Checkpoint,
        share_checkpoint: Callable[[Checkpoint], None],
    ) -> None:
        self.first_chunk_index, self._skipped_input_bytes = divmod(
            start.stored_offset, RESULT_CHUNK_BYTES
        )
        self._share_checkpoint = share_checkpoint
        self._clear_offset = start.clear_offset
        self._stored_offset = self._shared_offset = start.stored_offset
        self._engine = resources.engine
        self._key = open_key(tokens.key, resources.signer)
        self._columns = tokens.columns
        self._skipped_bytes = offset - start.clear_offset
        self._pending = bytearray()
        self._schema_message = start.schema_message

    async def open_chunk(self, data: bytes, is_last: bool) -> bytes:
        """Return the clear form of the messages that `data` completes."""
        self._pending += memoryview(data)[self._skipped_input_bytes :]
        self._skipped_input_bytes = 0
        output = bytearray()
        while (size := _measure_message(self._pending)) and size <= len(self._pending):
            if self._stored_offset - self._shared_offset >= _CHECKPOINT_INTERVAL_BYTES:
                self._shared_offset = self._stored_offset
                self._share_checkpoint(
                    Checkpoint(self._clear_offset, self._stored_offset, self._schema_message)
                )
            message = bytes(self._pending[:size])
            del self._pending[:size]
            if size > _PREFIX_BYTES:  # Not the end marker
                batch = message if self._schema_message else None
                self._schema_message = self._schema_message or message
                arguments = self._schema_message, batch, self._key, self._columns
                message = await self._engine.run_task(_OPEN_FUNCTION, arguments, bytes)
            output += message
            self._stored_offset += size
            self._clear_offset += len(message)
        if is_last and self._pending:
            raise _create_refusal("the result ends within an Arrow message")
        start = min(self._skipped_bytes, len(output))
        self._skipped_bytes -= start
        if is_last and self._skipped_bytes:
            raise InvalidRequestError("offset is past the end of the result")
        return bytes(output[start:])


def _measure_message(data: bytearray) -> int | None:
    """Return the size of the first message, or None if its metadata is incomplete.

    The node process does not import Arrow, so this reads one field of the FlatBuffer.
    """
    if len(data) < _PREFIX_BYTES:
        return None

    def read_integer(code: str, offset: int) -> int:
        return int(struct.unpack_from(f"<{code}", data, offset)[0])

    size = _PREFIX_BYTES + read_integer("I", 4)
    if _PREFIX_BYTES < size <= len(data):
        try:
            table = _PREFIX_BYTES + read_integer("I", _PREFIX_BYTES)
            vtable = table - read_integer("i", table)
            has_slot = read_integer("H", vtable) > _BODY_LENGTH_SLOT
            if has_slot and (field := read_integer("H", vtable + _BODY_LENGTH_SLOT)):
                size += read_integer("Q", table + field)
        except struct.error:
            raise _create_refusal("the result is not valid Arrow") from None
    if size > _MESSAGE_BYTES_MAX:
        raise _create_refusal(
            f"a batch of a result with tokenized columns exceeds {_MESSAGE_BYTES_MAX >> 20} MiB; "
            "select fewer rows or shorter columns"
        )
    return size


def _create_refusal(message: str) -> RefusedError:
    return RefusedError(RefusalReason.EXECUTION_FAILED, None, message)
