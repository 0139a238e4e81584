"""Refuses a data file whose values deltalake or PyIceberg would change without an error."""

from collections.abc import Iterable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any, NoReturn

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from pyarrow import types

from consentry.columnar.arrow_trees import iter_arrays
from consentry.columnar.parquet_checks import (
    check_page_checksums,
    exceeds_nanosecond_range,
    find_inexact_columns,
    find_julian_columns,
    iter_leaf_types,
)
from consentry.model.errors import InvalidRequestError

_EXPORT_HINT = "Export the table as plain Parquet files, and load those"


def refuse_values(description: str) -> NoReturn:
    raise InvalidRequestError(
        f"{description}, which the table's library would not read exactly. {_EXPORT_HINT}"
    )


def check_delta_file(path: Path, schema: pyarrow.Schema) -> None:
    """`schema` is that of the table's rows."""
    _check_data_file(path, schema)
    names = set(_iter_field_paths(schema))
    lower_names = {name.lower() for name in names}
    for name in _iter_field_paths(pyarrow.parquet.read_schema(path)):
        if name not in names and name.lower() in lower_names:  # Spark ignores case.
            refuse_values(f"column {name!r} has another case than in the table")


def check_iceberg_file(path: Path, table: Any) -> None:
    """`table` is PyIceberg's."""
    from pyiceberg.io.pyarrow import pyarrow_to_schema

    _check_data_file(path, table.schema().as_arrow())
    if exceeds_nanosecond_range(path):
        refuse_values("an INT96 timestamp is outside the years 1677 to 2262")
    with pyarrow.parquet.ParquetFile(path) as file:
        if not any(field.type.num_fields for field in file.schema_arrow):
            return
        file_schema = pyarrow_to_schema(file.schema_arrow, table.name_mapping(), True)
        stored_fields = {field.field_id: field for field in file_schema.fields}
        for field in table.schema().fields:
            if field.field_type.is_primitive or not (stored := stored_fields.get(field.field_id)):
                continue
            if _has_misread_field(field.field_type, stored.field_type, is_cast_by_name=False):
                refuse_values(f"column {field.name!r} has renamed or replaced nested fields")
            if _has_struct_items(file.schema_arrow.field(stored.name).type) and any(
                _has_null_struct_list(batch[0])
                for batch in file.iter_batches(columns=[stored.name])
            ):
                refuse_values(f"column {field.name!r} has a NULL list or map of structs")


def _check_data_file(path: Path, schema: pyarrow.Schema) -> None:
    check_page_checksums(path)
    for name in find_julian_columns(path):
        refuse_values(f"column {name!r} has dates or times in Spark's legacy calendar")
    if not any(map(_has_nanosecond_type, schema)):
        for name in _iter_nanosecond_columns(path):
            refuse_values(f"column {name!r} has nanoseconds")


def _has_nanosecond_type(field: pyarrow.Field) -> bool:
    return any(getattr(item, "unit", None) == "ns" for item in iter_leaf_types(field.type))


def _iter_nanosecond_columns(path: Path) -> Iterator[str]:
    """Yield the columns with a timestamp that is no whole number of microseconds."""
    with pyarrow.parquet.ParquetFile(path, coerce_int96_timestamp_unit="us") as file:
        if any(column.physical_type == "INT96" for column in file.schema):
            descriptions = find_inexact_columns(path)
            yield from (name for name, text in descriptions.items() if "nanoseconds" in text)
        for field in filter(_has_nanosecond_type, file.schema_arrow):
            batches = file.iter_batches(columns=[field.name])
            for array in chain.from_iterable(iter_arrays(batch[0]) for batch in batches):
                if types.is_timestamp(array.type):
                    nanoseconds = pyarrow.compute.nanosecond(array.cast(pyarrow.timestamp("ns")))
                    if pyarrow.compute.max(nanoseconds).as_py():
                        yield field.name


def _iter_field_paths(fields: Iterable[pyarrow.Field], prefix: str = "") -> Iterator[str]:
    for field in fields:
        yield prefix + field.name
        data_types = [field.type]
        while data_types:
            if types.is_struct(data_type := data_types.pop()):
                yield from _iter_field_paths(data_type, f"{prefix}{field.name}.")
            else:
                data_types += _list_item_types(data_type)


def _list_item_types(data_type: pyarrow.DataType) -> list[pyarrow.DataType]:
    if types.is_map(data_type):
        return [data_type.key_type, data_type.item_type]
    return [data_type.field(index).type for index in range(data_type.num_fields)]


def _has_struct_items(data_type: pyarrow.DataType) -> bool:
    """Return whether PyIceberg 0.12 rebuilds a list or map of `data_type`, without its NULLs."""
    item_types = _list_item_types(data_type)
    if types.is_struct(data_type):
        return any(map(_has_struct_items, item_types))
    return bool(item_types) and types.is_struct(item_types[-1])


def _has_null_struct_list(array: pyarrow.Array) -> bool:
    if not _has_struct_items(array.type):
        return False
    if types.is_struct(array.type):
        return any(map(_has_null_struct_list, array.drop_null().flatten()))
    items = array.items if types.is_map(array.type) else array.flatten()
    return array.null_count > 0 or _has_null_struct_list(items)


def _has_misread_field(table_type: Any, file_type: Any, *, is_cast_by_name: bool) -> bool:
    """PyIceberg 0.12 matches fields by id only in the structs that it rebuilds."""
    from pyiceberg.types import ListType, MapType, StructType

    if isinstance(table_type, StructType) and isinstance(file_type, StructType):
        fields_by_id = {field.field_id: field for field in file_type.fields}
        fields_by_name = {field.name: field for field in file_type.fields}
        pairs = [(field, fields_by_id.get(field.field_id)) for field in table_type.fields]
        if is_cast_by_name and any(
            fields_by_name.get(field.name) is not stored
            or (stored is None and field.initial_default is not None)
            for field, stored in pairs
        ):
            return True
        children = [(field.field_type, stored.field_type) for field, stored in pairs if stored]
        if not children:  # The struct itself would be NULL.
            return True
    elif isinstance(table_type, ListType) and isinstance(file_type, ListType):
        children = [(table_type.element_type, file_type.element_type)]
        is_cast_by_name |= not isinstance(table_type.element_type, StructType)
    elif isinstance(table_type, MapType) and isinstance(file_type, MapType):
        children = [(table_type.key_type, file_type.key_type)]
        children.append((table_type.value_type, file_type.value_type))
        is_cast_by_name |= not isinstance(table_type.value_type, StructType)
    else:
        return False
    return any(_has_misread_field(*pair, is_cast_by_name=is_cast_by_name) for pair in children)
