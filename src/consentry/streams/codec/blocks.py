"""Compresses a block of bytes whose size the reader knows."""

import threading

import zstandard

# A plane has skewed bytes but few long matches. Finding almost none is faster, and often smaller.
_PLANE_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7
)


class _Contexts(threading.local):
    """Creating a context takes longer than compressing a small block."""

    def __init__(self) -> None:
        self.plane_compressor = zstandard.ZstdCompressor(compression_params=_PLANE_PARAMETERS)
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def encode_block(data: memoryview, is_compressed: bool, *, is_plane: bool = False) -> memoryview:
    """Return `data`, or a zstd frame that is shorter."""
    if not is_compressed:
        return data
    frame = (_contexts.plane_compressor if is_plane else _contexts.compressor).compress(data)
    return memoryview(frame) if len(frame) < len(data) else data


def decode_block(block: memoryview, byte_count: int) -> memoryview:
    """Raises `ValueError` unless `block` holds `byte_count` bytes, and allocates no more."""
    if len(block) == byte_count:
        return block
    try:
        if len(block) > byte_count or zstandard.frame_content_size(block) != byte_count:
            raise ValueError(f"a block does not have byte_count={byte_count}")
        return memoryview(_contexts.decompressor.decompress(block))
    except zstandard.ZstdError as error:
        raise ValueError(f"a block is not a valid zstd frame: {error}") from None
