"""Removes the data that an Arrow array holds but does not show.

Filtering a categorical column keeps every category, and masking a value keeps it under the NULL.
A contract function's author and the conditions see neither, but the recipient would receive both.
"""

import pyarrow
import pyarrow.compute

from consentry.columnar.arrow_trees import replace_types

_VIEW_TYPES = {
    pyarrow.string_view(): pyarrow.large_string(),
    pyarrow.binary_view(): pyarrow.large_binary(),
}


def compact_batch(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """Return an equal batch. Unions, list views and run-end encoded arrays are left unchanged."""
    columns = [_compact_array(column) for column in batch.columns]
    return pyarrow.RecordBatch.from_arrays(columns, schema=batch.schema)


def _compact_array(array: pyarrow.Array) -> pyarrow.Array:
    if isinstance(array, pyarrow.ExtensionArray):
        return array.type.wrap_array(_compact_array(array.storage))
    if isinstance(array, pyarrow.DictionaryArray):
        return _compact_dictionary(array)
    if isinstance(array, pyarrow.StructArray):
        # `flatten` copies the NULLs of the struct to its fields.
        children = [_compact_array(child) for child in array.flatten()]
        return _replace_children(array, [array.is_valid().buffers()[1]], children)
    if isinstance(array, pyarrow.ListArray | pyarrow.LargeListArray | pyarrow.FixedSizeListArray):
        plain_type = replace_types(array.type, lambda item: _VIEW_TYPES.get(item, item))
        array = _copy_values(array.cast(plain_type))  # `take` accepts no nested view
        buffers = array.buffers()[: array.type.num_buffers]
        return _replace_children(array, buffers, [_compact_array(array.values)])
    if array.type in _VIEW_TYPES:
        return _copy_values(array.cast(_VIEW_TYPES[array.type])).cast(array.type)
    # Also without NULLs, because the IPC writer pads a slice with the values that follow it.
    return array if array.type.num_fields else _copy_values(array)


def _compact_dictionary(array: pyarrow.DictionaryArray) -> pyarrow.Array:
    used_indices = array.indices.unique().drop_null().sort()
    indices = pyarrow.compute.index_in(array.indices, used_indices).cast(array.type.index_type)
    return pyarrow.DictionaryArray.from_arrays(
        _compact_array(indices),
        _compact_array(array.dictionary.take(used_indices)),
        ordered=array.type.ordered,
    )


def _copy_values(array: pyarrow.Array) -> pyarrow.Array:
    """`take` writes zeros or an empty value for each NULL."""
    return array.take(pyarrow.arange(0, len(array)))


def _replace_children(
    array: pyarrow.Array, buffers: list[pyarrow.Buffer | None], children: list[pyarrow.Array]
) -> pyarrow.Array:
    return pyarrow.Array.from_buffers(array.type, len(array), buffers, children=children)
