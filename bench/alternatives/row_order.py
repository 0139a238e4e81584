"""Measures the bytes of the tuning analyses' fragments with each way to order and truncate rows."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args

import click
import pyarrow

from bench.reference.dataset import PERIOD_END, Dataset, IdForm, write_tables
from bench.reference.workload import Workload, select_templates
from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.scan_sql import format_scan
from consentry.planner import api
from consentry.streams.codec.segments import TableBuffer, encode_segment, split_batch
from consentry.streams.codec.selection import RowSelection
from consentry.workers import database
from tests.support.planner.execution import format_exact_scan, get_time_units

_BANK = "bank_02"
_ROW_COUNT_MAX = 6 << 20  # Of the table, as in one scan task that aggregates
_WINDOW_ROW_COUNT = 8 * database.BATCH_ROW_COUNT


def _iter_batches(
    table: pyarrow.Table, row_count: int = database.BATCH_ROW_COUNT
) -> Iterator[pyarrow.RecordBatch]:
    for offset in range(0, len(table), row_count):
        yield from table.slice(offset, row_count).combine_chunks().to_batches()


def _iter_sorted_windows(table: pyarrow.Table) -> Iterator[pyarrow.RecordBatch]:
    """The rejected design: sort eight segments' rows together."""
    for window in _iter_batches(table, _WINDOW_ROW_COUNT):
        buffer = TableBuffer(window.schema, True, keeps_text=True)
        buffer.add_batch(window)
        buffer.choose_sort_column(RowSelection())
        order = buffer.sort_rows(RowSelection())
        rows = window if order is None else window.take(order)
        yield from _iter_batches(pyarrow.table(rows))


def _measure_encoding(table: pyarrow.Table, is_unordered: bool, has_windows: bool = False) -> str:
    """Return the bytes per row, and the least CPU time per row of five runs."""
    durations = []
    for _ in range(5):
        started_at = time.process_time_ns()
        batches = _iter_sorted_windows(table) if has_windows else _iter_batches(table)
        pieces = (piece for batch in batches for piece in split_batch(batch))
        segments = [encode_segment(piece, True, is_unordered)[0] for piece in pieces]
        durations.append(time.process_time_ns() - started_at)
    row_count = sum(segment.row_count for segment in segments)
    byte_count = sum(segment.byte_count for segment in segments)
    return f"{byte_count / row_count:5.2f}; {min(durations) // row_count:3}"


def _measure_analysis(directory: Path, contract: dict[str, Any]) -> Iterator[tuple[str, list[str]]]:
    queries, parameters = (("sql", contract["sql"]),), create_parameters(contract["parameters"])
    cursor, schemas = database.open_cursor(), []
    for owner, name in api.find_tables(queries):
        relation = cursor.read_parquet(str(directory / f"{name}.parquet"))
        columns = tuple(map(Column, relation.columns, map(str, relation.types)))
        schemas.append(TableSchema(owner, name, columns))
    request = PlanRequest(queries, tuple(schemas), tuple((p.name, p.type) for p in parameters))
    values = database.get_parameter_values(parameters) | {"_owner": _BANK}
    for fragment in api.create_plan(request).apply_reductions().fragments:
        if not (fragment.spec.is_unordered or get_time_units(fragment)):
            continue
        rows = f"read_parquet('{directory / fragment.table}.parquet')"
        cursor.execute(
            f"CREATE OR REPLACE TEMP VIEW source AS FROM {rows} "
            f"WHERE file_row_number >= (SELECT count(*) - {_ROW_COUNT_MAX} FROM {rows})"
        )
        exact, truncated = (
            database.open_reader(cursor, sql, values).read_all()
            for sql in (format_exact_scan(fragment.spec), format_scan(fragment.spec))
        )
        if len(exact) >= database.BATCH_ROW_COUNT:
            cells = [_measure_encoding(table, False) for table in (exact, truncated)]
            cells.append(_measure_encoding(truncated, fragment.spec.is_unordered))
            yield fragment.table, [*cells, _measure_encoding(truncated, False, has_windows=True)]


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--cache", "cache_directory", type=click.Path(path_type=Path), required=True)
@click.option("--scale", default=1.0)
@click.option("--id-form", type=click.Choice(get_args(IdForm)), default="integer")
def main(cache_directory: Path, scale: float, id_form: IdForm) -> None:
    dataset = Dataset(scale, id_form)
    directory = write_tables(dataset, cache_directory, [_BANK], 1) / _BANK
    database.set_lossless_export(True)
    click.echo("Bytes; nanoseconds per row: as scanned, truncated, also sorted, in sorted windows")
    for template in select_templates(["tuning"]):
        workload = Workload(dataset, [template], template.name, 0)
        contract = workload.draw_analysis(template, [_BANK]).contract
        if "since" in (values := contract["parameters"]):
            values.update(since=PERIOD_END - (values["until"] - values["since"]), until=PERIOD_END)
        for table, cells in _measure_analysis(directory, contract):
            click.echo(f"{template.name:24}{table:14}{' | '.join(cells)}")


if __name__ == "__main__":
    main()
