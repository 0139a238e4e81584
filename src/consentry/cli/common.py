"""Options and output functions that all commands share.

Text may come from other members, so nothing here interprets markup or passes control characters.
"""

import signal
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import cache
from typing import TYPE_CHECKING, Any

import click

from consentry.model.text import escape_control_characters

if TYPE_CHECKING:
    from rich.console import Console
    from rich.text import Text

    from consentry.client.blocking import Client

EXIT_ERROR = 1
EXIT_REFUSED = 3
EXIT_PENDING = 4

limit_option = click.option(
    "--limit", type=click.IntRange(min=1), default=100, show_default=True, help="Most to list."
)


def timeout_option(default: float | None) -> Callable[[Callable[..., None]], Callable[..., None]]:
    return click.option(
        "--timeout",
        "--timeout-seconds",
        "timeout_seconds",
        type=click.FloatRange(min=0),
        default=default,
        show_default=True,
        metavar="SECONDS",
        help="Wait at most this long, then exit with code 4.",
    )


def collect_assignments(pairs: Iterable[Sequence[str]]) -> dict[str, str]:
    """Return the values of a repeatable NAME=VALUE option. Two for one name are an error."""
    values: dict[str, str] = {}
    for name, value in pairs:
        if values.setdefault(name, value) != value:
            raise click.BadParameter(f"{name!r} is given twice: {values[name]!r} and {value!r}")
    return values


def _store_option(context: click.Context, parameter: click.Parameter, value: object) -> None:
    if value:
        context.meta[f"consentry.{parameter.name}"] = value


class Command(click.Command):
    """A command that accepts `--profile` and `--json`."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.params += [
            click.Option(
                ["--profile"],
                metavar="FILE",
                help="Profile with node URLs, CA and token. Default: $CONSENTRY_PROFILE.",
                expose_value=False,
                callback=_store_option,
            ),
            click.Option(
                ["--json"],
                is_flag=True,
                help="Print JSON.",
                expose_value=False,
                callback=_store_option,
            ),
        ]

    def parse_args(self, context: click.Context, args: list[str]) -> list[str]:
        """Refuse a repeated option of which click would silently use only the last value."""
        _, _, parameters = self.make_parser(context).parse_args(list(args))
        for option, count in Counter(parameters).items():
            has_one_value = isinstance(option, click.Option) and not (
                option.multiple or option.is_flag
            )
            if count > 1 and has_one_value:
                raise click.UsageError(
                    f"Option {option.opts[0]!r} can be given only once.", context
                )
        return super().parse_args(context, args)


class Group(Command, click.Group):
    command_class = Command
    group_class = type


def is_json() -> bool:
    return "consentry.json" in click.get_current_context().meta


def get_profile_path() -> str | None:
    return click.get_current_context().meta.get("consentry.profile")


def connect(**options: float) -> "Client":
    """Return a client for the selected profile. It is closed when the command ends."""
    from consentry.client.blocking import connect

    return click.get_current_context().with_resource(connect(get_profile_path(), **options))


def connect_for_scan(timeout_seconds: float = 600.0) -> "Client":
    """Return a client for requests that read all approvals or revocations.

    The member must first answer one request within the usual timeout.
    """
    connect().get_user()
    return connect(timeout_seconds=timeout_seconds)


def interrupt_on_sigterm() -> None:
    """Make SIGTERM unwind the command like Ctrl-C, so that its temporary files are removed."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@cache
def get_console(*, stderr: bool = False) -> "Console":
    from rich.console import Console

    console = Console(stderr=stderr, markup=False, emoji=False, highlight=False)
    if not console.is_terminal:
        console.width = 10_000  # A pipe has no width, and wrapped identifiers cannot be searched.
    return console


def create_text(value: object, style: str = "") -> "Text":
    from rich.text import Text

    if isinstance(value, Text):
        return value
    return Text(escape_control_characters("" if value is None else str(value)), style)


def print_json(value: object) -> None:
    """Print `value` as ASCII JSON, in which every control character is escaped."""
    import json

    import msgspec

    click.echo(json.dumps(msgspec.json.decode(msgspec.json.encode(value, enc_hook=str)), indent=2))


def print_result(value: object, print_text: Callable[[], object]) -> None:
    """Print `value` if `--json` was given, and call `print_text` otherwise."""
    if is_json():
        print_json(value)
    else:
        print_text()


def print_line(text: object = "", style: str = "", *, stderr: bool = False) -> None:
    get_console(stderr=stderr).print(create_text(text, style), soft_wrap=True)


def print_unavailable(members: Sequence[str]) -> None:
    if members:
        print_line(
            f"This list is incomplete: no answer from {', '.join(members)}.", "yellow", stderr=True
        )


_COLUMN_WIDTH_MIN = 4
_COLUMN_GAP = 3


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    from rich import box
    from rich.table import Table

    console, names = get_console(), list(map(create_text, headers))
    cells = [list(map(create_text, row)) for row in rows]
    widths = (max(text.cell_len for text in column) for column in zip(names, *cells, strict=True))
    if sum(min(width, _COLUMN_WIDTH_MIN) + _COLUMN_GAP for width in widths) > console.width:
        # Rich would narrow the columns until they show nothing, so each value gets a line.
        for row in cells or [[create_text("")] * len(names)]:
            for name, cell in zip(names, row, strict=True):
                console.print(name + ":", cell, soft_wrap=True)
            console.print()
        return
    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    for name in names:
        table.add_column(name, overflow="fold")
    for row in cells:
        table.add_row(*row)
    console.print(table)


def print_fields(fields: dict[str, object]) -> None:
    """Print one aligned `name  value` line for each value that is not None or empty."""
    from rich.table import Table

    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold")
    grid.add_column(overflow="fold")
    for name, value in fields.items():
        if value not in (None, ""):
            grid.add_row(create_text(name), create_text(value))
    get_console().print(grid)


def format_time(unix_seconds: float | None) -> str:
    if unix_seconds is None:
        return ""
    return time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime(unix_seconds))


def format_bytes(byte_count: int | None) -> str:
    from rich.filesize import decimal

    return "" if byte_count is None else decimal(byte_count)
