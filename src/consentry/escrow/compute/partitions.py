"""Writes a partitioned result: one Arrow IPC stream for each recipient's member.

A stream must be a function of its own rows. So it shares no dictionary or buffer with the others,
and its batch sizes do not depend on where its rows were.
"""

from collections.abc import Callable, Sequence

import pyarrow
from msgspec.structs import replace
from pyarrow import types

from consentry.columnar.arrow_trees import replace_types
from consentry.escrow.compute.conditions import check_postconditions, create_refusal, write_stream
from consentry.escrow.compute.field_metadata import rename_fields
from consentry.escrow.compute.relations import create_table_source
from consentry.escrow.compute.session import Batches, Session
from consentry.escrow.store.result_format import ResultSink
from consentry.ir.graph import CheckResult
from consentry.ir.plan import Column
from consentry.model.sql import deduplicate_names, quote_identifier, quote_literal
from consentry.wire.storage import ResultPartition
from consentry.workers.messages import ObjectFile, ObjectSummary

WHOLE_RESULT = "__consentry_whole_result"

_BATCH_ROW_COUNT = 16_384


def write_query_partitions(
    session: Session, columns: Sequence[Column], check: CheckResult, target: ObjectFile
) -> ObjectSummary:
    """Write the table `WHOLE_RESULT` of `session`, which has `columns`."""
    names = [column.name for column in columns]

    def write_rows(filter_sql: str, sink: ResultSink) -> int:
        sql = f"FROM {WHOLE_RESULT} WHERE {filter_sql}"
        with session.export_query(sql, columns) as (schema, batches):
            return write_stream(rename_fields(schema, names), _regroup_rows(batches), check, sink)

    return _write_partitions(session, names, check, target, write_rows)


def write_table_partitions(
    session: Session, table: pyarrow.Table, check: CheckResult, target: ObjectFile
) -> ObjectSummary:
    """Write a function's output. DuckDB only selects its rows, since it would change types."""
    names, schema = table.schema.names, pyarrow.schema(map(_unshare_field, table.schema))
    table = table.rename_columns(deduplicate_names(names))
    table = table.cast(rename_fields(schema, table.schema.names))
    session.add_source(WHOLE_RESULT, create_table_source(table))

    def write_rows(filter_sql: str, sink: ResultSink) -> int:
        mask = session.open_reader(f"SELECT {filter_sql} FROM {WHOLE_RESULT}").read_all()
        batches = table.filter(mask.column(0)).to_batches()
        return write_stream(schema, _regroup_rows(batches), check, sink)

    return _write_partitions(session, names, check, target, write_rows)


def _write_partitions(
    session: Session,
    names: Sequence[str],
    check: CheckResult,
    target: ObjectFile,
    write_rows: Callable[[str, ResultSink], int],
) -> ObjectSummary:
    partitioning = check.partitioning
    assert partitioning is not None
    (row_count,) = session.fetch_row(f"SELECT count(*) FROM {WHOLE_RESULT}")
    session.add_view("result", f"FROM {WHOLE_RESULT}")
    check_postconditions(session, check, row_count)
    if (index := partitioning.find_column(names)) is None:
        raise create_refusal(f"the result needs exactly one column {partitioning.column_name!r}")
    # As bytes, because under a collation one value can equal the names of two members.
    key_sql = f"encode({quote_identifier(deduplicate_names(names)[index])}::VARCHAR)"
    sink, partitions, written_count = ResultSink(target), {}, 0
    for member in partitioning.members:
        filter_sql, offset = f"{key_sql} = '{member}'::BLOB", sink.byte_count
        if check.statements:
            session.add_view("result", f"FROM {WHOLE_RESULT} WHERE {filter_sql}")
            check_postconditions(session, check, 0)
        written_count += write_rows(filter_sql, sink)
        partitions[member] = ResultPartition(offset, sink.byte_count - offset)
    if written_count != row_count and partitioning.omitted_members:
        names_sql = ", ".join(f"encode({quote_literal(n)})" for n in partitioning.omitted_members)
        (omitted_count,) = session.fetch_row(
            f"SELECT count(*) FROM {WHOLE_RESULT} WHERE {key_sql} IN ({names_sql})"
        )
        row_count -= omitted_count
    if written_count != row_count:
        raise create_refusal(
            f"the column {partitioning.column_name!r} of a row is NULL or names no recipient's "
            "member. Filter those rows out, or add the member to recipients"
        )
    return replace(sink.finish(row_count), partitions=partitions)


def _regroup_rows(batches: Batches) -> Batches:
    """Yield batches of a fixed row count. DuckDB ends one with each row group of the whole."""
    pending, row_count = [], 0
    for batch in batches:
        offset = 0
        while offset < batch.num_rows:
            pending.append(piece := batch.slice(offset, _BATCH_ROW_COUNT - row_count))
            offset, row_count = offset + piece.num_rows, row_count + piece.num_rows
            if row_count == _BATCH_ROW_COUNT:
                yield from _concatenate_rows(pyarrow.Table.from_batches(pending))
                pending, row_count = [], 0
    if pending:
        yield from _concatenate_rows(pyarrow.Table.from_batches(pending))


def _concatenate_rows(table: pyarrow.Table) -> Batches:
    """Halve `table` if a column overflows its 32-bit offsets, which only its own values decide."""
    try:
        batch = pyarrow.concat_batches(table.to_batches())
    except pyarrow.ArrowInvalid:
        if table.num_rows == 1:
            raise
    else:
        yield batch
        return
    for half in (table.slice(0, table.num_rows // 2), table.slice(table.num_rows // 2)):
        yield from _concatenate_rows(half)


def _unshare_field(field: pyarrow.Field) -> pyarrow.Field:
    return field.with_type(replace_types(field.type, _unshare_type))


def _unshare_type(data_type: pyarrow.DataType) -> pyarrow.DataType:
    """Replace a type whose filtered array keeps the values of the other rows."""
    if isinstance(data_type, pyarrow.BaseExtensionType):
        storage_type = replace_types(data_type.storage_type, _unshare_type)
        return data_type if storage_type == data_type.storage_type else storage_type
    if types.is_dictionary(data_type) or types.is_run_end_encoded(data_type):
        return replace_types(data_type.value_type, _unshare_type)
    if types.is_list_view(data_type) or types.is_large_list_view(data_type):
        return pyarrow.large_list(data_type.value_field)
    if types.is_string_view(data_type):
        return pyarrow.large_string()
    return pyarrow.large_binary() if types.is_binary_view(data_type) else data_type
