"""`consentry console`."""

from pathlib import Path
from urllib.parse import urlencode

import click

from consentry.cli.common import Command, connect, print_line, print_result
from consentry.model.errors import UnavailableError


@click.command(cls=Command)
@click.option(
    "--with-token",
    is_flag=True,
    help="Print a link that fills in the profile's token. Keep it as secret as the profile.",
)
@click.option(
    "--ca-output",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the member's CA certificate to this file, for import into a browser.",
)
def console(with_token: bool, ca_output: Path | None) -> None:
    """Print the address of the web console on a node that answers."""
    client = connect()
    if ca_output is not None:
        ca_output.write_text(client.profile.ca_certificate)
    nodes = [node for node in client.get_health() if node.state != "unreachable"]
    if not nodes:
        raise UnavailableError(f"no node answers: {', '.join(client.profile.urls)}")
    url = min(nodes, key=lambda node: node.state != "ready").url.rstrip("/") + "/"
    if with_token:
        url += "#" + urlencode({"profile_token": client.profile.token})
    else:
        print_line("Sign in with the profile's token, or add --with-token.", "dim", stderr=True)
    print_result({"url": url}, lambda: print_line(url))
