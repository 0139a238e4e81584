"""A Delta or Iceberg table loads exactly and at its current version, or is refused."""

import json
import shutil
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import LongType

from consentry import InvalidRequestError
from tests.unit.loading.conversion import convert
from tests.unit.loading.lake_tables import (
    create_iceberg_table,
    register_in_delta,
    register_in_iceberg,
)

ITEM, ITEM_TYPE = {"a": 1, "b": 2}, pa.struct([("a", "int64"), ("b", "int64")])
# A value that contains ITEM, its type, Iceberg's path of ITEM, and whether PyIceberg rebuilds it
NESTINGS = {
    "struct": (ITEM, ITEM_TYPE, "v", True),
    "list": ([ITEM], pa.list_(ITEM_TYPE), "v.element", True),
    "map": ([("k", ITEM)], pa.map_(pa.string(), ITEM_TYPE), "v.value", True),
    "list_of_lists": ([[ITEM]], pa.list_(pa.list_(ITEM_TYPE)), "v.element.element", False),
    "map_of_lists": (
        [("k", [ITEM])],
        pa.map_(pa.string(), pa.list_(ITEM_TYPE)),
        "v.value.element",
        False,
    ),
}


def create_nested_table(directory, nesting):
    value, data_type, *_ = NESTINGS[nesting]
    rows = pa.table({"id": [1], "v": pa.array([value], data_type)})
    (table := create_iceberg_table(directory, rows.schema)).append(rows)
    return table


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize("change", ["rename", "replace"])
def test_changed_nested_field_is_exact_or_refused(tmp_path, nesting, change):
    table, (*_, prefix, is_rebuilt) = create_nested_table(tmp_path, nesting), NESTINGS[nesting]
    with table.update_schema() as update:
        update.add_column((*prefix.split("."), "c"), LongType())
    assert "{'a': 1, 'b': 2, 'c': NULL}" in convert(table.metadata_location)["v"][1][0]
    with table.update_schema() as update:
        if change == "rename":
            update.rename_column(f"{prefix}.b", "d")
        else:
            update.delete_column(f"{prefix}.b")
    with table.update_schema() as update:
        update.add_column((*prefix.split("."), "b"), LongType())
    if is_rebuilt:
        assert "'c': NULL, 'b': NULL}" in convert(table.metadata_location)["v"][1][0]
    else:
        with pytest.raises(InvalidRequestError, match="'v' has renamed or replaced nested fields"):
            convert(table.metadata_location)


def test_struct_without_any_stored_field_is_refused(tmp_path):
    table = create_nested_table(tmp_path, "list")
    with table.update_schema() as update:
        update.add_column(("v", "element", "c"), LongType())
        update.delete_column("v.element.a").delete_column("v.element.b")
    with pytest.raises(InvalidRequestError, match="replaced nested fields"):
        convert(table.metadata_location)


@pytest.mark.parametrize(
    ("values", "is_refused"),
    [
        ([None, {"hits": [ITEM]}, {"hits": []}], False),
        ([{"hits": None}, {"hits": [ITEM]}], True),
        ([[{"hits": None}, {"hits": [ITEM]}]], True),
        ([None, [None, [ITEM]]], False),
        ([None, [1]], False),
    ],
)
def test_only_a_lost_null_list_is_refused(tmp_path, values, is_refused):
    pq.write_table(pa.table({"v": values}), path := tmp_path / "a.parquet")
    if is_refused:
        with pytest.raises(InvalidRequestError, match="NULL list or map of structs"):
            convert(register_in_iceberg(path))
    else:
        assert convert(register_in_iceberg(path)) == convert(path)


@pytest.mark.parametrize("register_file", [register_in_delta, register_in_iceberg])
def test_corrupt_page_is_refused(tmp_path, register_file):
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"v": [222222]}), path, write_page_checksum=True, **options)
    path.write_bytes(path.read_bytes().replace(*(n.to_bytes(8, "little") for n in (222222, 1))))
    with pytest.raises(InvalidRequestError, match=r"a\.parquet: column 'v' .* is corrupt"):
        convert(register_file(path))


def test_delta_column_of_another_case_is_refused(tmp_path):
    pq.write_table(pa.table({"V": [1]}), path := tmp_path / "a.parquet")
    with pytest.raises(InvalidRequestError, match="'V' has another case"):
        convert(register_in_delta(path, pa.schema([("v", "int64")])))


def test_delta_variant_is_refused(tmp_path):
    encoding = pa.struct([pa.field(name, "binary", False) for name in ("metadata", "value")])
    variants = pa.array([{"metadata": b"\x01\0\0", "value": b"\x0c\x2a"}], encoding)
    pq.write_table(pa.table({"variant": [1], "v": variants}), path := tmp_path / "a.parquet")
    fields = [
        {"name": name, "type": type_name, "nullable": True, "metadata": {}}
        for name, type_name in (("variant", "long"), ("v", "variant"))
    ]
    schema = deltalake.Schema.from_json(json.dumps({"type": "struct", "fields": fields}))
    with pytest.raises(InvalidRequestError, match=r"'v': .* encoding of a VARIANT"):
        convert(register_in_delta(path, schema))
    assert convert(tmp_path, columns=["variant"]) == {"variant": ("BIGINT", ["1"])}


def test_delta_directory_may_be_a_file_url(tmp_path):
    deltalake.write_deltalake(tmp_path, pa.table({"n": [1]}))
    assert convert(f"file://{tmp_path}") == {"n": ("BIGINT", ["1"])}


def test_delta_partition_of_escaped_bytes_is_refused(tmp_path):
    deltalake.write_deltalake(tmp_path, pa.table({"n": [1], "b": [b"z"]}), partition_by=["b"])
    with pytest.raises(InvalidRequestError, match="escaped bytes"):
        convert(tmp_path)


@pytest.mark.parametrize("has_numbered_file", [False, True])
def test_iceberg_directory_never_loads_an_old_version(tmp_path, has_numbered_file):
    table = create_iceberg_table(tmp_path, pa.schema([("id", "int64")]))
    table.append(pa.table({"id": [1]}))
    old_path = Path(table.metadata_location.removeprefix("file://"))
    if has_numbered_file:  # As before the table joined a catalog
        shutil.move(old_path, old_path := old_path.with_name("v7.metadata.json"))
        shutil.copy(old_path, table.metadata_location.removeprefix("file://"))
    table.append(pa.table({"id": [2]}))
    directory, hint_path = old_path.parents[1], old_path.with_name("version-hint.text")
    for stale_hint in ("7", old_path.name.removesuffix(".metadata.json")):
        hint_path.write_text(stale_hint)
        with pytest.raises(InvalidRequestError, match="is the newest version"):
            convert(directory)
    hint_path.write_text(Path(table.metadata_location).name + "\n")
    assert sorted(convert(directory)["id"][1]) == ["1", "2"]
