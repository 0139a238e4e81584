"""`consentry health`."""

from typing import TYPE_CHECKING

import click

from consentry.cli.common import (
    EXIT_ERROR,
    Command,
    connect,
    format_bytes,
    format_time,
    print_result,
    print_table,
)

if TYPE_CHECKING:
    from consentry.wire.api import NodeHealth


@click.command(cls=Command)
@click.option("--probe-peers", is_flag=True, help="Have each node call the whole roster first.")
def health(probe_peers: bool) -> None:
    """Show each node's state and the nodes it suspects. Exits with 1 unless all are ready."""
    nodes = connect().get_health(probe_peers)
    headers = (
        "URL",
        "Node",
        "State",
        "Release",
        "Disk free",
        "Certificate expires",
        "Key created",
        "Suspects",
        "Note",
    )
    print_result(nodes, lambda: print_table(headers, map(_create_row, nodes)))
    if any(node.state != "ready" for node in nodes):
        click.get_current_context().exit(EXIT_ERROR)


def _create_row(node: "NodeHealth") -> tuple[str, ...]:
    suspects = (f"{peer.member}/{index}" for peer in node.peers for index in peer.suspected_nodes)
    return (
        node.url,
        node.node,
        node.state,
        node.release or "",
        format_bytes(node.disk_free_bytes),
        format_time(node.certificate_expires_at),
        format_time(node.key_created_at),
        ", ".join(suspects),
        node.message,
    )
