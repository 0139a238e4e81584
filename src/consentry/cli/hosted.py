"""`consentry hosted`."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import click

from consentry.cli.common import (
    Group,
    connect,
    format_bytes,
    format_time,
    limit_option,
    print_result,
    print_table,
)

if TYPE_CHECKING:
    from consentry.wire.operations import HostedObject

_requester_option = click.option(
    "--requester", metavar="MEMBER[/USER]", help="The objects of this requester's contracts."
)


@click.group(cls=Group)
def hosted() -> None:
    """List or evict what this member stores as an escrow."""


@hosted.command("list")
@_requester_option
@limit_option
def list_objects(requester: str | None, limit: int) -> None:
    """List results, saved steps and retained inputs, largest first."""
    objects = connect().list_hosted_objects(requester=requester, limit=limit)
    print_result(objects, lambda: _print_objects(objects))


@hosted.command("evict")
@click.argument("object_ids", nargs=-1)
@_requester_option
@click.option("--yes", is_flag=True, help="Confirm without a prompt.")
def evict_objects(object_ids: tuple[str, ...], requester: str | None, yes: bool) -> None:
    """Delete OBJECT_IDS, or all objects of a requester. An evicted result cannot be fetched."""
    if bool(object_ids) == bool(requester):
        raise click.UsageError("Pass either OBJECT_IDS or --requester.")
    if requester and not yes:
        click.confirm(f"Delete every stored object of {requester}?", abort=True, err=True)
    objects = connect().evict_hosted_objects(object_ids, requester=requester)
    print_result(objects, lambda: _print_objects(objects))


def _print_objects(objects: Sequence["HostedObject"]) -> None:
    rows = (
        (
            item.object_id,
            item.kind,
            item.requester,
            item.contract_id[:12],
            format_bytes(item.byte_count),
            format_time(item.expires_at),
        )
        for item in objects
    )
    print_table(("Id", "Kind", "Requester", "Contract", "Size", "Expires"), rows)
