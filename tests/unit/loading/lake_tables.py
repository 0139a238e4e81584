"""Registers an existing Parquet file in a Delta or Iceberg table, as a migration does."""

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake.transaction import AddAction
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record


def read_table_schema(path):
    return pa.schema(
        (field.name, pa.timestamp("us") if pa.types.is_timestamp(field.type) else field.type)
        for field in pq.read_schema(path)
    )


def register_in_delta(path, schema=None):
    schema = schema or read_table_schema(path)
    action = AddAction(path.name, path.stat().st_size, {}, 0, True, "{}")
    table = deltalake.DeltaTable.create(path.parent, schema)
    table.create_write_transaction([action], "append", schema)
    return path.parent


def create_iceberg_table(directory, schema):
    catalog = SqlCatalog("c", uri="sqlite://", warehouse=f"file://{directory}")
    catalog.create_namespace("n")
    return catalog.create_table("n.t", schema)


def register_in_iceberg(path):
    table = create_iceberg_table(path.parent, read_table_schema(path))
    data_file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=pq.read_metadata(path).num_rows,
        file_size_in_bytes=path.stat().st_size,
    )
    with table.transaction() as transaction:
        mapping = table.schema().name_mapping.model_dump_json()
        transaction.set_properties({"schema.name-mapping.default": mapping})
        with transaction.update_snapshot().fast_append() as append:
            append.append_data_file(data_file)
    return table.metadata_location.removeprefix("file://")
