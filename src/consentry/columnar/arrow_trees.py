"""Traverses nested Arrow arrays and types. The node process must not import this module."""

from collections.abc import Callable, Iterator

import pyarrow
from pyarrow import types


def iter_arrays(array: pyarrow.Array) -> Iterator[pyarrow.Array]:
    """Yield `array` and the arrays that are nested in it, except the members of a union."""
    yield array
    children = []
    if types.is_map(array.type):
        children = [array.keys, array.items]
    elif types.is_struct(array.type):
        children = array.flatten()
    elif types.is_dictionary(array.type):
        children = [array.dictionary]
    elif types.is_run_end_encoded(array.type):
        children = [array.values]
    elif types.is_nested(array.type) and not types.is_union(array.type):
        children = [array.flatten()]
    for child in children:
        yield from iter_arrays(child)


def replace_types(
    data_type: pyarrow.DataType, replace_type: Callable[[pyarrow.DataType], pyarrow.DataType]
) -> pyarrow.DataType:
    """Apply `replace_type` to the types that are nested in `data_type`, and then to the result."""
    fields = [data_type.field(index) for index in range(data_type.num_fields)]
    replaced = [field.with_type(replace_types(field.type, replace_type)) for field in fields]
    if replaced != fields:
        if types.is_struct(data_type):
            data_type = pyarrow.struct(replaced)
        elif types.is_map(data_type):
            data_type = pyarrow.map_(*replaced[0].type)
        elif types.is_union(data_type) or types.is_run_end_encoded(data_type):
            raise pyarrow.ArrowInvalid(f"the members of {data_type} cannot be converted")
        else:
            data_type = pyarrow.large_list(replaced[0])
    return replace_type(data_type)


def has_period_type(field: pyarrow.Field) -> bool:
    """Return whether `field` has pandas periods. Without pandas, only its metadata says so."""
    data_type = field.type.value_type if pyarrow.types.is_dictionary(field.type) else field.type
    return (
        getattr(data_type, "extension_name", None) == "pandas.period"
        or (field.metadata or {}).get(b"ARROW:extension:name") == b"pandas.period"
        or any(has_period_type(data_type.field(index)) for index in range(data_type.num_fields))
    )
