"""`consentry table`: load, list, change and drop the member's own tables."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from consentry.cli.common import (
    EXIT_PENDING,
    Group,
    collect_assignments,
    connect,
    format_bytes,
    format_time,
    get_console,
    interrupt_on_sigterm,
    print_line,
    print_result,
    print_table,
)

if TYPE_CHECKING:
    from consentry.client.loading.options import LoadProgress, ProgressCallback
    from consentry.contracts.table_rules import LoadMode, TableChange
    from consentry.wire.storage import TableInfo


def _parse_assignments(
    context: click.Context, parameter: click.Parameter, values: tuple[str, ...]
) -> dict[str, str]:
    pairs = []
    for value in values:
        # An expression may contain "=", and so may a name in a file's header.
        left, _, right = (
            value.partition("=") if parameter.name == "derive" else value.rpartition("=")
        )
        # A name in a file's header may have outer spaces, and is found with or without them.
        left, right = left.strip() if parameter.name == "derive" else left, right.strip()
        if not left.strip() or not right:
            raise click.BadParameter(f"{value!r} does not have the form {parameter.metavar}")
        pairs.append((left, right))
    return collect_assignments(pairs)


@click.group(cls=Group)
def table() -> None:
    """Load, list, change and drop this member's tables."""


@table.command("load")
@click.argument("name")
@click.argument("source")
@click.option(
    "--mode",
    type=click.Choice(["append", "replace", "upsert"]),
    default="append",
    show_default=True,
)
@click.option(
    "--key", multiple=True, metavar="COLUMN", help="Identifies a row of an upsert. Repeatable."
)
@click.option(
    "--complete-through",
    metavar="TIME",
    help="Declare that the table has all its rows before this ISO 8601 time. Without an offset, it "
    "is in --time-zone, or else in UTC.",
)
@click.option(
    "--schema",
    "schema_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="YAML or JSON mapping of column names to types. Only these columns are loaded.",
)
@click.option(
    "--type",
    "types",
    multiple=True,
    metavar="COLUMN=TYPE",
    callback=_parse_assignments,
    help="Declare one column's DuckDB type.",
)
@click.option(
    "--rename",
    multiple=True,
    metavar="OLD=NEW",
    callback=_parse_assignments,
    help="Rename a column.",
)
@click.option(
    "--derive",
    multiple=True,
    metavar="COLUMN=SQL",
    callback=_parse_assignments,
    help="Add or replace a column, such as 'amount=round(amount, 2)'.",
)
@click.option("--column", "columns", multiple=True, help="Load only these columns (new names).")
@click.option("--time-zone", help="Of the times without a UTC offset, such as Europe/Berlin.")
@click.option("--idempotency-key", help="Repeating a load with this key has no further effect.")
@click.option("--source-table", help="PostgreSQL table to read.")
@click.option("--query", help="PostgreSQL query to read.")
@click.option("--delimiter", help="CSV field separator. Default: comma, semicolon, tab or |.")
@click.option("--encoding", default="utf-8-sig", help="CSV encoding. Default: UTF-8.")
@click.option("--skip-lines", type=click.IntRange(min=0), help="Lines above the CSV header.")
@click.option(
    "--skip-footer-lines", type=click.IntRange(min=0), help="Non-empty lines below the last row."
)
@click.option("--keep-subtotals", is_flag=True, help="Load CSV rows that look like subtotals.")
@click.option("--column-names", help="Comma-separated names for a CSV file without a header.")
@click.option("--decimal-separator", type=click.Choice([".", ","]))
@click.option("--date-format", help="Such as %d/%m/%Y.")
@click.option("--null-values", multiple=True, help="Text that means NULL, such as N/A. Repeatable.")
def load_table(
    name: str,
    source: str,
    mode: "LoadMode",
    key: tuple[str, ...],
    complete_through: str | None,
    schema_path: Path | None,
    types: dict[str, str],
    rename: dict[str, str],
    derive: dict[str, str],
    columns: tuple[str, ...],
    time_zone: str | None,
    idempotency_key: str | None,
    source_table: str | None,
    query: str | None,
    column_names: str | None,
    **csv_arguments: Any,
) -> None:
    """Atomically load SOURCE into the table NAME.

    SOURCE is a Parquet, CSV or JSON Lines file, a directory or quoted glob of them, or a Delta or
    Iceberg table, as a path or an s3:// URL. It can also be a postgresql:// URI.
    """
    from consentry.client.loading.options import CsvOptions, PostgresSource

    data: object = source
    if source.startswith(("postgresql://", "postgres://")):
        data = PostgresSource(source, source_table, query)
    elif source_table or query:
        raise click.UsageError("--source-table and --query need a postgresql:// SOURCE")
    schema = _read_schema(schema_path) if schema_path else {}
    names = [name.strip() for name in column_names.split(",")] if column_names else []
    interrupt_on_sigterm()
    client = connect()
    with _show_progress() as report_progress:
        info = client.load_table(
            name,
            data,
            mode,
            key=key,
            complete_through=complete_through,
            schema=_override_types(schema, types),
            rename=rename,
            columns=columns or list(schema),
            derive=derive,
            time_zone=time_zone,
            csv=CsvOptions(column_names=names, **csv_arguments),
            idempotency_key=idempotency_key,
            on_progress=report_progress,
        )
    if idempotency_key:  # A repetition returns the snapshot that the first load created.
        info = next((item for item in client.list_tables() if item.name == info.name), info)
    print_result(info, lambda: _print_columns(info))


@table.command("list")
def list_tables() -> None:
    """List this member's tables. `consentry catalog` shows their columns."""
    tables = connect().list_tables()
    rows = [
        (
            info.name,
            len(info.columns),
            f"{info.row_count:,}",
            format_bytes(info.byte_count),
            format_time(info.loaded_at),
            info.loaded_by,
            format_time(info.complete_through.timestamp()) if info.complete_through else "",
            ", ".join(f"{i.column} ({format_bytes(i.byte_count)})" for i in info.key_indexes),
        )
        for info in tables
    ]
    headers = [
        "Table",
        "Columns",
        "Rows",
        "Size",
        "Loaded at",
        "Loaded by",
        "Complete through",
        "Indexes",
    ]
    print_result(tables, lambda: print_table(headers, rows))


@table.command("history")
@click.argument("name")
def list_loads(name: str) -> None:
    """List the recent loads of the table NAME, newest first."""
    loads = connect().list_loads(name)
    rows = [
        (
            load.load_id,
            load.mode,
            f"{load.row_count:,}",
            format_time(load.loaded_at),
            load.loaded_by,
        )
        for load in loads
    ]
    headers = ["Load", "Mode", "Remaining rows", "Loaded at", "Loaded by"]
    print_result(loads, lambda: print_table(headers, rows))


@table.command("undo")
@click.argument("name")
@click.argument("load_id", required=False)
@click.option("--yes", "is_confirmed", is_flag=True, help="Confirm the action without prompting.")
def undo_load(name: str, load_id: str | None, is_confirmed: bool) -> None:
    """Undo the load LOAD_ID of the table NAME, by default the latest one."""
    from consentry.client.loading.methods import get_latest_load

    client, details = connect(), ""
    if load_id is None:  # Another load may complete during the prompt.
        load = get_latest_load(name, client.list_loads(name))
        load_id = load.load_id
        details = (
            f" ({load.mode} of {load.row_count:,} rows by {load.loaded_by!r} at "
            f"{format_time(load.loaded_at)})"
        )
    if not is_confirmed:
        click.confirm(f"Undo the load {load_id}{details}?", abort=True, err=True)
    change = client.undo_load(name, load_id)
    print_result(change, lambda: _print_change(change))


@table.command("add-column")
@click.argument("name")
@click.argument("column")
@click.argument("sql_type", metavar="TYPE")
def add_column(name: str, column: str, sql_type: str) -> None:
    """Add COLUMN of a DuckDB TYPE to the table NAME. It is NULL in the existing rows."""
    info = connect().add_column(name, column, sql_type)
    print_result(info, lambda: _print_columns(info))


@table.command("delete-rows")
@click.argument("name")
@click.option("--where", required=True, help="A SQL condition, such as \"customer_id = '007'\".")
@click.option(
    "--purge",
    is_flag=True,
    help="Also delete the old files and saved steps at once. Runs that need them are refused.",
)
@click.confirmation_option(prompt="Delete the rows for good?")
def delete_rows(name: str, where: str, purge: bool) -> None:
    """Atomically delete the rows of the table NAME for which a condition is true."""
    change = connect().delete_rows(name, where, purge=purge)
    print_result(change, lambda: _print_purge(change) if purge else _print_change(change))
    if change.pending_escrows:
        print_line(
            f"No answer from {', '.join(change.pending_escrows)}: their saved steps are deleted "
            "once they answer. Repeat this command to list their results.",
            stderr=True,
        )
    if change.waiting_for:
        print_line(
            f"No answer from {', '.join(change.waiting_for)}: a run may still be reading the "
            "rows. Repeat this command to confirm that it has stopped.",
            stderr=True,
        )
    if change.pending_escrows or change.waiting_for:
        click.get_current_context().exit(EXIT_PENDING)


@table.command("drop")
@click.argument("name")
@click.confirmation_option(prompt="Remove the table from the catalog?")
def drop_table(name: str) -> None:
    """Remove the table NAME from the catalog. To stop runs that use it, revoke the table."""
    connect().drop_table(name)
    print_result({"dropped": name}, lambda: print_line(f"Dropped {name}."))


def _read_schema(path: Path) -> dict[str, str]:
    from consentry.model.documents import load_document

    schema = load_document(path.read_bytes())
    if not isinstance(schema, dict) or not all(isinstance(item, str) for item in schema.values()):
        raise click.BadParameter(f"{path} must map column names to types", param_hint="--schema")
    return schema


def _override_types(schema: dict[str, str], types: dict[str, str]) -> dict[str, str]:
    """Return `schema` with `types`, which may spell its names as a CSV file's header does."""
    from consentry.client.loading.source import normalize_header

    remaining = dict(schema)
    for name in types:
        spellings = [item for item in schema if normalize_header(item) == normalize_header(name)]
        # `Fee (%)` and `Fee ($)` are two columns.
        if (
            len(spellings) == 1
            and len({name.lower(), spellings[0].lower(), normalize_header(name)}) < 3
        ):
            remaining.pop(spellings[0], None)
    return remaining | types


def _print_columns(info: "TableInfo") -> None:
    print_line(f"{info.name} now has {info.row_count:,} rows ({format_bytes(info.byte_count)}).")
    print_table(["Column", "Type"], [(column.name, column.type) for column in info.columns])


def _print_change(change: "TableChange") -> None:
    print_line(
        f"Removed {change.removed_row_count:,} rows. {change.table.name} now has "
        f"{change.table.row_count:,} rows ({format_bytes(change.table.byte_count)})."
    )


def _print_purge(change: "TableChange") -> None:
    _print_change(change)
    print_line(
        f"Purged {change.purged_part_count:,} old parts and {change.deleted_step_count:,} saved "
        f"steps. {len(change.stored_results):,} stored results may hold the rows."
    )
    if change.stored_results:
        rows = [
            (result.contract_id, result.escrow, result.label, format_time(result.expires_at))
            for result in change.stored_results
        ]
        print_table(["Contract", "Escrow", "Title", "Expires"], rows)
        print_line("An officer deletes a result by revoking its contract.")
    if child_ids := [i.child_contract_id for i in change.stored_results if i.child_contract_id]:
        print_line("That ends a standing contract. To delete only its listed results, revoke:")
        print_line("\n".join(child_ids))


@contextmanager
def _show_progress() -> Iterator["ProgressCallback"]:
    from rich.progress import Progress, TimeElapsedColumn

    console = get_console(stderr=True)
    with Progress(
        *Progress.get_default_columns(),
        TimeElapsedColumn(),
        console=console,
        transient=True,
        disable=not console.is_terminal,
    ) as bar:
        task = bar.add_task("reading", total=None)

        def report_progress(progress: "LoadProgress") -> None:
            count = f" {progress.completed:,}" if progress.completed else ""
            description = progress.stage + count
            bar.update(
                task, description=description, completed=progress.completed, total=progress.total
            )

        yield report_progress
