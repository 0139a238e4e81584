"""Runs the client's conversion without a node."""

import tempfile
from pathlib import Path

import duckdb

from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.ir.plan import Column
from consentry.wire.storage import TableInfo


def create_column(*values):
    """Return a CSV file that has `values` in the column `v`."""
    return "".join(f"{key};{value}\n" for key, value in [("key", "v"), *enumerate(values)]).encode()


def convert(
    data,
    *,
    schema=None,
    rename=None,
    columns=(),
    table_types=None,
    time_zone=None,
    derive=None,
    **csv_arguments,
):
    """Return {column name: (type, values as text)}. `table_types` describes an existing table."""
    table = None
    if table_types is not None:
        table_columns = tuple(Column(*item) for item in table_types.items())
        table = TableInfo("transfers", table_columns, "", 0, 0, 0.0, "")
    mapping = ColumnMapping(rename or {}, columns, schema or {}, time_zone, derive or {})
    with tempfile.TemporaryDirectory() as directory:
        if isinstance(data, bytes):
            content, data = data, Path(directory, "in[put]*.csv")
            data.write_bytes(content)
        paths = []
        for part in iter_parts(data, mapping, CsvOptions(**csv_arguments), table, lambda _: None):
            paths.append(f"{directory}/{len(paths)}.parquet")
            Path(paths[-1]).write_bytes(part.data)
        with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
            connection.execute("SET TimeZone = 'UTC'")
            relation = connection.read_parquet(paths)
            values = relation.select("COLUMNS(*)::VARCHAR").to_arrow_table().columns
            return {
                name: (str(sql_type), column.to_pylist())
                for name, sql_type, column in zip(
                    relation.columns, relation.types, values, strict=True
                )
            }
