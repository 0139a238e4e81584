"""Holds the chunks of a column until selections of their rows are encoded.

A string becomes a code or a record as its chunk arrives, so the text is never moved or kept.
See journal/bucket-encoding.md.
"""

from collections.abc import Iterator
from itertools import repeat

import numpy
import pyarrow
from msgspec.structs import replace
from numpy.typing import NDArray

from consentry.streams.codec.blocks import encode_block
from consentry.streams.codec.columns import (
    SMALL_DICTIONARY_SIZE,
    EncodedColumn,
    encode_fixed_width,
    encode_records,
    encode_repeats,
    encode_text,
    get_width,
    has_repeats,
    read_validity,
    view_fixed_text,
)
from consentry.streams.codec.fixed_text import FixedText, TextPacker, pack_records, unpack_records
from consentry.streams.codec.integers import Integers, Rows, take_rows, view_array, wrap_array
from consentry.streams.codec.selection import RowSelection, take_array

_Mask = NDArray[numpy.bool] | None  # Which rows are not NULL. None if no row is NULL


class _NumberChunks:
    """Has a fixed-width value for each row. That of a NULL is arbitrary, and is never encoded."""

    def __init__(self, column_type: pyarrow.DataType, is_compressed: bool) -> None:
        self._type = column_type
        self._is_compressed = is_compressed
        self._chunks: list[numpy.ndarray] = []
        self._masks: list[NDArray[numpy.bool]] = []
        self._has_nulls = False
        self.byte_count = 0

    def add_chunk(self, array: pyarrow.Array, order: Rows) -> bool:
        """Return False, and add nothing, if the values of `array` do not have this form."""
        if (values := self._convert_array(array)) is None:
            return False
        self._chunks.append(take_rows(values, order))
        self._masks.append(take_rows(read_validity(array), order if array.null_count else None))
        self._has_nulls |= bool(array.null_count)
        self.byte_count += values.nbytes + len(array)
        return True

    def encode_pieces(self, selection: RowSelection) -> Iterator[EncodedColumn]:
        for values, mask in self.iter_pieces(selection):
            piece = self._encode_values(values if mask is None else values.compress(mask))
            yield _add_validity(piece, self._type, len(values), mask, self._is_compressed)

    def iter_arrays(self, selection: RowSelection) -> Iterator[pyarrow.Array]:
        for values, mask in self.iter_pieces(selection):
            bitmap = None if mask is None else pyarrow.py_buffer(_pack_bits(mask))
            yield self._create_array(values, bitmap)

    def iter_pieces(self, selection: RowSelection) -> Iterator[tuple[numpy.ndarray, _Mask]]:
        self._unify_chunks()
        masks = selection.iter_values(self._masks) if self._has_nulls else repeat(None)
        for values, mask in zip(selection.iter_values(self._chunks), masks, strict=False):
            yield values, None if mask is None or mask.all() else mask

    def _convert_array(self, array: pyarrow.Array) -> numpy.ndarray | None:
        width = self._type.byte_width
        return view_array(array, f"S{width}" if width > 8 else f"<i{width}")

    def _unify_chunks(self) -> None:
        """Give equal values of different chunks equal numbers."""

    def _encode_values(self, values: numpy.ndarray) -> EncodedColumn:
        # A decimal's high word is its sign, so its planes are smaller than a dictionary.
        is_pair = values.itemsize == 16 and not pyarrow.types.is_decimal(self._type)
        return encode_fixed_width(values, self._is_compressed, is_pair)

    def _create_array(self, values: numpy.ndarray, bitmap: pyarrow.Buffer | None) -> pyarrow.Array:
        return wrap_array(values, self._type, bitmap)


class _RecordChunks(_NumberChunks):
    """Strings of one length."""

    def __init__(self, column_type: pyarrow.DataType, is_compressed: bool) -> None:
        super().__init__(column_type, is_compressed)
        self._packer = TextPacker()
        self._layouts: list[FixedText] = []  # Of each chunk

    def _convert_array(self, array: pyarrow.Array) -> numpy.ndarray | None:
        if (strings := view_fixed_text(array, self._packer.width)) is None:
            return None
        self._layouts.append(self._packer.extend_layout(strings))
        records = pack_records(self._layouts[-1], strings)
        if not array.null_count:
            return records
        values = numpy.zeros(len(array), records.dtype)
        values[read_validity(array)] = records
        return values

    def _unify_chunks(self) -> None:
        if self._layouts[0] == (final := self._layouts[-1]):
            return
        for index, layout in enumerate(self._layouts):
            if layout != final:
                strings = unpack_records(layout, self._chunks[index])
                self._chunks[index], self._layouts[index] = pack_records(final, strings), final

    def _encode_values(self, values: numpy.ndarray) -> EncodedColumn:
        return encode_records(self._layouts[-1], values)

    def _create_array(self, values: numpy.ndarray, bitmap: pyarrow.Buffer | None) -> pyarrow.Array:
        strings = unpack_records(self._layouts[-1], values)
        offsets = numpy.arange(0, strings.nbytes + 1, strings.itemsize, dtype=numpy.int32)
        buffers = [bitmap, pyarrow.py_buffer(offsets), pyarrow.py_buffer(strings)]
        return pyarrow.Array.from_buffers(self._type, len(values), buffers)


class _CodeChunks(_NumberChunks):
    """Strings that are often repeated."""

    def __init__(self, column_type: pyarrow.DataType, is_compressed: bool) -> None:
        super().__init__(column_type, is_compressed)
        self._dictionaries: list[pyarrow.Array] = []  # Of each chunk, or one of all

    def _convert_array(self, array: pyarrow.Array) -> numpy.ndarray:
        encoded = array.dictionary_encode()
        self._dictionaries.append(encoded.dictionary)
        self.byte_count += encoded.dictionary.nbytes
        return _narrow_codes(encoded)

    def _unify_chunks(self) -> None:
        if len(self._dictionaries) == 1:
            return
        encoded = pyarrow.concat_arrays(self._dictionaries).dictionary_encode()
        codes, start = _narrow_codes(encoded), 0
        for index, dictionary in enumerate(self._dictionaries):
            mapping = codes[start : (start := start + len(dictionary))] if dictionary else codes[:1]
            self._chunks[index] = mapping.take(self._chunks[index], mode="clip")
        self._dictionaries = [encoded.dictionary]

    def _encode_values(self, values: numpy.ndarray) -> EncodedColumn:
        return encode_repeats(values, self._dictionaries[0], self._is_compressed)

    def _create_array(self, values: numpy.ndarray, bitmap: pyarrow.Buffer | None) -> pyarrow.Array:
        codes = wrap_array(values, pyarrow.from_numpy_dtype(values.dtype), bitmap)
        return self._dictionaries[0].take(codes)


class _TextChunks:
    """Any strings."""

    def __init__(self, is_compressed: bool) -> None:
        self._is_compressed = is_compressed
        self._chunks: list[pyarrow.Array] = []
        self.byte_count = 0

    def add_chunk(self, array: pyarrow.Array, order: Rows) -> bool:
        self._chunks.append(take_array(array, order))
        self.byte_count += self._chunks[-1].get_total_buffer_size()
        return True

    def encode_pieces(self, selection: RowSelection) -> Iterator[EncodedColumn]:
        for array in self.iter_arrays(selection):
            if selection.slices is None:
                mask = read_validity(array) if array.null_count else None
                text = encode_text(
                    array if mask is None else array.drop_null(), self._is_compressed
                )
                yield _add_validity(text, array.type, len(array), mask, self._is_compressed)
            else:  # A piece may have one length or repeats, although the first chunk has not.
                yield encode_array(array, self._is_compressed)

    def iter_arrays(self, selection: RowSelection) -> Iterator[pyarrow.Array]:
        return selection.iter_arrays(self._chunks)


class ColumnBuffer:
    """For a type that `is_encodable`. No chunk may be added after the first selection."""

    def __init__(
        self, column_type: pyarrow.DataType, is_compressed: bool, keeps_text: bool = False
    ) -> None:
        """`keeps_text` is faster if the rows are read by `iter_arrays` instead of encoded."""
        self._type = column_type
        self._is_compressed = is_compressed
        self._row_counts: list[int] = []
        self._chunks: _NumberChunks | _TextChunks = _TextChunks(is_compressed)
        if is_fixed_width := bool(get_width(column_type)):
            storage_type = getattr(column_type, "storage_type", column_type)
            self._chunks = _NumberChunks(storage_type, is_compressed)
        self._is_form_chosen = is_fixed_width or keeps_text

    @property
    def byte_count(self) -> int:
        return self._chunks.byte_count

    def add_chunk(self, array: pyarrow.Array, order: Rows = None) -> None:
        """The chunk has the rows of `array` in `order`."""
        array = array.storage if isinstance(array, pyarrow.ExtensionArray) else array
        if not self._is_form_chosen:
            self._is_form_chosen = True
            is_fixed = self._is_compressed and len(array) - array.null_count > SMALL_DICTIONARY_SIZE
            form = _RecordChunks(self._type, True) if is_fixed else self._create_text_form(array)
            self._chunks = form
        if not self._chunks.add_chunk(array, order):
            self._replace_records(array)
            self._chunks.add_chunk(array, order)
        self._row_counts.append(len(array))

    def encode_pieces(self, selection: RowSelection) -> Iterator[EncodedColumn]:
        return self._chunks.encode_pieces(selection)

    def iter_arrays(self, selection: RowSelection) -> Iterator[pyarrow.Array]:
        """The slot of a NULL has an arbitrary value."""
        arrays = self._chunks.iter_arrays(selection)
        is_extension = isinstance(self._type, pyarrow.BaseExtensionType)
        return map(self._type.wrap_array, arrays) if is_extension else arrays

    def read_sort_keys(self, selection: RowSelection) -> tuple[Integers, _Mask] | None:
        """Return an integer for each row of the one piece, if the type is worth sorting by."""
        width = get_width(self._type)
        if width not in (4, 8, 16) or not isinstance(self._chunks, _NumberChunks):
            return None
        ((values, mask),) = self._chunks.iter_pieces(selection)
        # The first word of a UUID or a wide decimal is encoded by itself.
        keys = values.view("<i8")[::2] if width == 16 else values.astype(numpy.int64, copy=False)
        if mask is not None:  # The slot of a NULL can hold a value that the filter excluded.
            keys = numpy.where(mask, keys, keys[mask.argmax()] * mask.any())
        return keys, mask

    def _create_text_form(self, sample: pyarrow.Array) -> _CodeChunks | _TextChunks:
        if has_repeats(sample):
            return _CodeChunks(self._type, self._is_compressed)
        return _TextChunks(self._is_compressed)

    def _replace_records(self, sample: pyarrow.Array) -> None:
        """Convert the earlier chunks to a form that accepts strings of any length."""
        previous, self._chunks = self._chunks, self._create_text_form(sample)
        for index, row_count in enumerate(self._row_counts):
            slices = [slice(0, row_count * (i == index)) for i in range(len(self._row_counts))]
            self._chunks.add_chunk(next(previous.iter_arrays(RowSelection(slices))), None)


def encode_array(array: pyarrow.Array, is_compressed: bool) -> EncodedColumn:
    buffer = ColumnBuffer(array.type, is_compressed)
    buffer.add_chunk(array)
    return next(buffer.encode_pieces(RowSelection()))


def _add_validity(
    piece: EncodedColumn,
    column_type: pyarrow.DataType,
    count: int,
    mask: _Mask,
    is_compressed: bool,
) -> EncodedColumn:
    """`piece` has the values that `mask` selects, and the `byte_count` of their text alone."""
    byte_count = piece.byte_count + (get_width(column_type) or 4) * count
    if mask is None:
        return replace(piece, byte_count=byte_count)
    validity = encode_block(_pack_bits(mask).data, is_compressed)
    return replace(piece, byte_count=byte_count + (count + 7) // 8, validity=validity)


def _pack_bits(mask: NDArray[numpy.bool]) -> NDArray[numpy.uint8]:
    return numpy.packbits(mask, bitorder="little")


def _narrow_codes(encoded: pyarrow.DictionaryArray) -> numpy.ndarray:
    is_small = len(encoded.dictionary) <= SMALL_DICTIONARY_SIZE
    return view_array(encoded.indices, "<i4").astype(numpy.uint8 if is_small else numpy.int32)
