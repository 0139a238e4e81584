"""The officer's commands for reviewing contracts."""

from collections.abc import Callable, Sequence
from functools import partial
from textwrap import indent
from typing import TYPE_CHECKING, Any

import click

from consentry.cli.common import (
    Command,
    connect,
    format_time,
    limit_option,
    print_fields,
    print_line,
    print_result,
    print_table,
)
from consentry.cli.flows import print_flows

if TYPE_CHECKING:
    from consentry.wire.views import ContractInfo

_contract_ids_argument = click.argument(
    "contract_ids", metavar="CONTRACT_ID...", nargs=-1, required=True
)


@click.command(cls=Command)
@limit_option
@click.option("--requester", metavar="MEMBER[/USER]", help="Only this requester's.")
@click.option("--purpose", help="Only those with this purpose.")
@click.option(
    "--template-hash", "--template", "template_hash", help="Only those whose hash starts with this."
)
@click.option("--group-by", metavar="FIELDS", help="Count by requester, user, purpose or template.")
def pending(limit: int, group_by: str | None, **filters: str | None) -> None:
    """List the contracts that wait for an officer."""
    if group_by is None:
        found = connect().list_pending(limit, **filters)
        return print_result(found, lambda: _print_list(found, limit))
    groups = connect().group_pending(group_by, min(limit, 1000), **filters)
    names = [name.capitalize() for name in (groups[0].values if groups else ())]
    rows = (
        (
            *(value[:12] if name == "template" else value for name, value in item.values.items()),
            f"{item.count:,}",
            format_time(item.received_at),
            item.contract_id[:12],
            item.title,
        )
        for item in groups
    )
    print_result(
        groups, lambda: print_table((*names, "Count", "Oldest", "Contract", "Title"), rows)
    )


@click.command(cls=Command)
@limit_option
def contracts(limit: int) -> None:
    """List the contracts that this member was asked to approve."""
    found = connect().list_contracts(limit)
    print_result(found, lambda: _print_list(found, limit))


@click.command(cls=Command)
@click.argument("contract_id")
def show(contract_id: str) -> None:
    """Show CONTRACT_ID: its flows, terms and code."""
    info = connect().get_contract(contract_id)
    print_result(info, lambda: _print_contract(info))


@click.command(cls=Command)
@_contract_ids_argument
@click.option("--max-result-rows", type=click.IntRange(min=1), help="Refuse a larger result.")
@click.option("--min-group-size", type=click.IntRange(min=1), help="Refuse smaller groups.")
@click.option("--pre", multiple=True, metavar="CEL", help="Add a precondition.")
@click.option("--post", multiple=True, metavar="SQL", help="Add a postcondition.")
@click.option(
    "--waive-group-size",
    is_flag=True,
    help="Run a query that is not in a safe form without this member's min_group_size.",
)
def approve(contract_ids: tuple[str, ...], waive_group_size: bool, **conditions: Any) -> None:
    """Approve each CONTRACT_ID, optionally with additional conditions. Stops at an error."""
    decide = partial(connect().approve, conditions=conditions, waive_group_size=waive_group_size)
    _decide_each(contract_ids, decide)


@click.command(cls=Command)
@_contract_ids_argument
@click.option("--reason", default="", help="Shown to the requester.")
def reject(contract_ids: tuple[str, ...], reason: str) -> None:
    """Reject each CONTRACT_ID. Stops at an error."""
    client = connect()
    _decide_each(contract_ids, lambda contract_id: client.reject(contract_id, reason))


def _decide_each(contract_ids: Sequence[str], decide: Callable[[str], "ContractInfo"]) -> None:
    """Print each decision when it is made, so that a later error hides none."""
    for info in map(decide, contract_ids):
        print_result(info, partial(_print_header, info))


def _print_list(infos: Sequence["ContractInfo"], limit: int) -> None:
    for info in infos:
        _print_header(info)
        print_line()
    if not infos:
        print_line("No contracts.")
    elif len(infos) == limit:
        print_line(f"Stopped at --limit {limit}.", "yellow")


def _print_header(info: "ContractInfo") -> None:
    waiver = info.group_size_waiver
    print_fields(
        {
            "Contract": info.contract_id,
            "Title": info.title,
            "Purpose": info.purpose,
            "Case": info.contract.case_reference,
            "Legal basis": info.contract.legal_basis,
            "Requester": info.requester,
            "Received": format_time(info.received_at),
            "State": info.state,
            "Decided by": ", ".join(info.decided_by),
            "Revoked by": info.revoked_by,
            "Note": info.message,
            "Needs waiver" if info.state == "pending" else "Waived": waiver
            and f"min_group_size={waiver.min_group_size}",
        }
    )


def _print_contract(info: "ContractInfo") -> None:
    import msgspec

    contract = info.contract
    _print_header(info)
    print_flows(info.flows, contract.escrows, contract.recipients, info.summary)
    print_fields(
        {
            **{
                f"Our {name}": value for name, value in msgspec.to_builtins(info.conditions).items()
            },
            "Template hash": info.template_hash,
            "Function hash": info.function_hash,
        }
    )
    sources = list(contract.computation.queries)
    if contract.function is not None:
        sources.append((f"function {contract.function.name}", contract.function.source))
    for name, source in sources:
        print_line(f"\n{name}:", "bold")
        print_line(indent(source.rstrip(), "│ ", lambda _: True))
