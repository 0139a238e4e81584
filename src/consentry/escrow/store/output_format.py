"""Encrypts and decrypts retained outputs in a worker. It parses no rows: the sandbox does.

An output is one AES-256-GCM record under a key of its own. Its plaintext is the size of the list
of segments, that list, each segment's bytes, and padding to a multiple of 64 bytes with the tag.
"""

import io
import os
import struct
from collections.abc import Iterator, Sequence

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct

from consentry.model.errors import DiskWriteError
from consentry.streams.spool import Spool
from consentry.workers.checksums import read_segment
from consentry.workers.encryption import TAG_BYTES, Bytes, write_fully
from consentry.workers.interface import RetainedOutput
from consentry.workers.messages import Segment, SegmentFile

_SIZE = struct.Struct("<I")
_NONCE = bytes(12)
_OUTPUT_BYTES_MAX = 128 << 20  # A worker holds three copies


class MergeReply(Struct, frozen=True):
    inputs: dict[int, SegmentFile] = {}  # By input index
    damaged_index: int | None = None


def write_outputs(
    inputs: list[SegmentFile], outputs: list[RetainedOutput], target: io.FileIO, bytes_max: int
) -> list[int]:
    """Return the size of each output in `target`. One that does not fit there has size 0."""
    by_part, sizes = list(map(_group_by_part, inputs)), []
    for output in outputs:
        located, record = by_part[output.input_index].get(output.part_number, []), b""
        if sum(segment.byte_count for segment, _ in located) < min(bytes_max, _OUTPUT_BYTES_MAX):
            segments = list(_read_segments(inputs[output.input_index].file, located))
            record = _encrypt_output(output.key, segments)
        write_fully(target, record)
        sizes.append(len(record))
        bytes_max -= len(record)
    return sizes


def merge_outputs(
    inputs: list[SegmentFile],
    outputs: list[RetainedOutput],
    files: dict[str, io.FileIO],
    directory: str,
) -> MergeReply:
    """Return each input to which `outputs` add rows, with all its segments in part order."""
    spool, merged_indexes = Spool(directory), []
    for input_index, data in enumerate(inputs):
        held = {o.part_number: i for i, o in enumerate(outputs) if o.input_index == input_index}
        if not held:
            continue
        sent = _group_by_part(data)
        for number in sorted(held.keys() | sent.keys()):
            segments = _read_segments(data.file, sent.get(number, ()))
            if number in held:
                try:
                    segments = iter(_decrypt_output(outputs[held[number]], files))
                except (InvalidTag, OSError):
                    return MergeReply(damaged_index=held[number])
            try:
                for segment, segment_data in segments:
                    # The part may have had another number in the stream that first sent it.
                    numbered = msgspec.structs.replace(segment, part_number=number)
                    spool.start_segment(numbered, input_index)
                    spool.write(memoryview(segment_data))
            except OSError as error:
                raise DiskWriteError(f"cannot stage retained rows: {error.strerror}") from None
        merged_indexes.append(input_index)
    return MergeReply({index: spool.get_contents(index) for index in merged_indexes})


def _group_by_part(data: SegmentFile) -> dict[int, list[tuple[Segment, int]]]:
    groups: dict[int, list[tuple[Segment, int]]] = {}
    for segment, offset in data.iter_segments():
        groups.setdefault(segment.part_number or 0, []).append((segment, offset))
    return groups


def _read_segments(
    file: io.FileIO, located: Sequence[tuple[Segment, int]]
) -> Iterator[tuple[Segment, Bytes]]:
    return ((segment, read_segment(file, segment, offset)) for segment, offset in located)


def _encrypt_output(key: bytes, segments: Sequence[tuple[Segment, Bytes]]) -> bytes:
    header = msgspec.msgpack.encode([segment for segment, _ in segments])
    chunks = [_SIZE.pack(len(header)), header, *(data for _, data in segments)]
    padding = bytes(-(sum(map(len, chunks)) + TAG_BYTES) % 64)
    return AESGCM(key).encrypt(_NONCE, b"".join([*chunks, padding]), None)


def _decrypt_output(
    output: RetainedOutput, files: dict[str, io.FileIO]
) -> list[tuple[Segment, Bytes]]:
    extent = output.extent
    assert extent is not None
    record = os.pread(files[extent.piece_id].fileno(), extent.byte_count, extent.offset)
    plaintext = memoryview(AESGCM(output.key).decrypt(_NONCE, record, None))
    offset = _SIZE.size + _SIZE.unpack_from(plaintext)[0]
    segments: list[tuple[Segment, Bytes]] = []
    for segment in msgspec.msgpack.decode(plaintext[_SIZE.size : offset], type=list[Segment]):
        segments.append((segment, plaintext[offset : offset + segment.byte_count]))
        offset += segment.byte_count
    return segments
