"""Removes the metadata of Arrow fields, which would carry text that no condition can see."""

import pyarrow

_LIST_FACTORIES = {
    pyarrow.ListType: pyarrow.list_,
    pyarrow.LargeListType: pyarrow.large_list,
    pyarrow.ListViewType: pyarrow.list_view,
    pyarrow.LargeListViewType: pyarrow.large_list_view,
}


def remove_metadata(field: pyarrow.Field) -> pyarrow.Field:
    """Return `field` without metadata at any depth."""
    return pyarrow.field(field.name, _remove_type_metadata(field.type), field.nullable)


def _remove_type_metadata(data_type: pyarrow.DataType) -> pyarrow.DataType:
    fields = [remove_metadata(data_type.field(index)) for index in range(data_type.num_fields)]
    match data_type:
        case pyarrow.BaseExtensionType():
            storage_type = _remove_type_metadata(data_type.storage_type)
            is_unchanged = storage_type.equals(data_type.storage_type, check_metadata=True)
            return data_type if is_unchanged else storage_type
        case pyarrow.DictionaryType():
            value_type = _remove_type_metadata(data_type.value_type)
            return pyarrow.dictionary(data_type.index_type, value_type, data_type.ordered)
        case pyarrow.StructType():
            return pyarrow.struct(fields)
        case pyarrow.MapType():
            return pyarrow.map_(*fields[0].type, keys_sorted=data_type.keys_sorted)
        case pyarrow.FixedSizeListType():
            return pyarrow.list_(fields[0], data_type.list_size)
        case pyarrow.UnionType():
            return pyarrow.union(fields, data_type.mode, data_type.type_codes)
        case pyarrow.RunEndEncodedType():
            return pyarrow.run_end_encoded(*(field.type for field in fields))
    return _LIST_FACTORIES[type(data_type)](*fields) if fields else data_type


def rename_fields(schema: pyarrow.Schema, names: list[str]) -> pyarrow.Schema:
    return pyarrow.schema(f.with_name(name) for f, name in zip(schema, names, strict=True))
