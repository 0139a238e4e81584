"""`consentry sql`: runs statements as contracts, from an argument, a pipe or a prompt."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from consentry.cli.catalog import catalog
from consentry.cli.common import Command, connect, print_line, timeout_option
from consentry.cli.main import report_error
from consentry.cli.runs import (
    create_deadline,
    follow_run,
    get_request_timeout,
    load_values,
    output_option,
    parameter_option,
)
from consentry.model.errors import ConsentryError
from consentry.model.sql import normalize_tokens, split_at_token


def _split_names(_context: click.Context, _option: object, text: str | None) -> list[str] | None:
    return None if text is None else [name.strip() for name in text.split(",")]


@click.command(cls=Command)
@click.argument("query", required=False)
@click.option("--purpose", required=True, help="The purpose of each contract.")
@click.option("--owners", required=True, metavar="A,B", callback=_split_names)
@click.option("--escrows", metavar="A,B", callback=_split_names)
@click.option("--recipients", metavar="A,B", callback=_split_names)
@click.option("--share-join-keys", metavar="A,B", callback=_split_names)
@click.option("--title")
@click.option("--case-reference")
@click.option("--legal-basis")
@click.option("--omit-small-groups", is_flag=True)
@parameter_option
@output_option
@timeout_option(None)
def sql(
    query: str | None,
    parameters: dict[str, str],
    output: Path | None,
    timeout_seconds: float | None,
    **options: Any,
) -> None:
    """Run QUERY as a contract. Without it, read statements from a prompt or standard input.

    The options without a description are the contract's fields of the same name.
    """
    client = connect()
    fields = {name: value for name, value in options.items() if value is not None}
    fields["parameters"] = load_values(parameters)
    is_interactive = query is None and sys.stdin.isatty()

    def run_statement(statement: str) -> None:
        deadline = create_deadline(timeout_seconds)
        request_seconds = get_request_timeout(timeout_seconds)
        run = client.submit({**fields, "sql": statement}, timeout_seconds=request_seconds)
        try:
            follow_run(run, output, deadline)
        except KeyboardInterrupt:
            run.cancel()
            raise

    if query is None and not is_interactive:
        try:
            query = sys.stdin.buffer.read().decode("utf-8-sig").replace("\r\n", "\n")
        except UnicodeDecodeError as error:
            raise click.UsageError(f"standard input is not UTF-8: {error}") from None
    statements = _split_statements(query or "")
    if output is not None and len(statements) != 1:
        raise click.UsageError(f"--output needs exactly one statement, got {len(statements)}")
    if is_interactive:
        _run_prompt(run_statement, fields["owners"])
    elif not statements:
        raise click.UsageError("expected a SELECT statement")
    for statement in statements:
        run_statement(statement)


def _split_statements(text: str) -> list[str]:
    return [item.strip() for item in split_at_token(text, ";") if _has_tokens(item)]


def _has_tokens(text: str) -> bool:
    return not normalize_tokens(text).isspace()


def _run_prompt(run_statement: Callable[[str], None], owners: list[str]) -> None:
    import readline  # noqa: F401  # Gives `input` line editing and history

    print_line("End a statement with ';'. '.tables' lists the tables, and '.quit' or Ctrl-D exits.")
    while True:
        try:
            text = input("consentry> ")
            if text.strip() == ".quit":
                return
            if text.strip() == ".tables":
                click.get_current_context().invoke(catalog, members=owners)
                continue
            while _has_tokens(split_at_token(text, ";")[-1]):
                text += "\n" + input("      ...> ")
            for statement in _split_statements(text):
                run_statement(statement)
        except EOFError:
            return print_line()
        except KeyboardInterrupt:
            print_line()
        except (ConsentryError, OSError) as error:
            report_error(error)
