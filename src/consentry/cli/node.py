"""`consentry node`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from consentry.cli.common import (
    EXIT_ERROR,
    Group,
    connect,
    print_fields,
    print_line,
    print_result,
)
from consentry.model.errors import ConflictError

if TYPE_CHECKING:
    from consentry.node.config import NodeConfig

_STATUS_TIMEOUT_SECONDS = 4.0
_DIRECTORY = click.Path(file_okay=False, path_type=Path)


@click.group(cls=Group)
def node() -> None:
    """Run and maintain a node."""


@node.command()
@click.argument("directory", type=_DIRECTORY)
def run(directory: Path) -> None:
    """Run the node in DIRECTORY until SIGTERM. SIGHUP reloads its certificate."""
    from consentry.node.process import run_node

    run_node(directory)


@node.command()
@click.argument("directory", type=_DIRECTORY)
def status(directory: Path) -> None:
    """Show whether the node in DIRECTORY is ready. Needs no token. Exits with 1 if it is not."""
    from consentry.node.config import load_config

    config = load_config(directory)
    state, message = _probe_node(config)
    url = config.api_urls[config.index]
    print_result(
        {"node": str(config.node), "url": url, "state": state, "message": message},
        lambda: print_fields({"Node": config.node, "URL": url, "State": state, "Note": message}),
    )
    if state != "ready":
        click.get_current_context().exit(EXIT_ERROR)


@node.command()
@click.argument("directory", type=_DIRECTORY)
@click.argument("backup_directory", type=_DIRECTORY)
def backup(directory: Path, backup_directory: Path) -> None:
    """Copy the node in DIRECTORY, which may run, to BACKUP_DIRECTORY, with its keys and tables.

    Exits with 1 if a key, certificate, table part, result or archive file is missing or corrupt.
    """
    if defect := _copy_node(directory, backup_directory):
        raise ConflictError(
            f"{defect}. Keep your earlier backups. Start the node, and once it is ready, repeat "
            "the backup into a new directory"
        )
    _print_copy(backup_directory)


@node.command()
@click.argument("backup_directory", type=_DIRECTORY)
@click.argument("directory", type=_DIRECTORY)
def restore(backup_directory: Path, directory: Path) -> None:
    """Create the node directory DIRECTORY from BACKUP_DIRECTORY."""
    if defect := _copy_node(backup_directory, directory):
        print_line(f"{defect}. The node copies them from any peer.", "yellow", stderr=True)
    _print_copy(directory)


@node.command("declare-lost")
@click.argument("indexes", metavar="INDEX...", type=int, nargs=-1, required=True)
@click.option("--reason", required=True, help="Recorded in the audit trail.")
@click.confirmation_option(
    prompt="The other nodes will serve without these, and approvals stay valid. That is safe only "
    "if the lost disks and any rolled-back ones together are a minority. Continue?"
)
def declare_lost(indexes: tuple[int, ...], reason: str) -> None:
    """End a recovery wait for the nodes INDEX. All other nodes must run."""
    connect().declare_nodes_lost(indexes, reason)
    print_result(
        {"state": "recovered"},
        lambda: print_line(
            "Recovery has ended. Replace the lost nodes soon, with `consentry member "
            "replace-node`: until then, a crash of another node can start a new wait."
        ),
    )


@node.command("end-recovery")
@click.option("--reason", required=True, help="Recorded in the audit trail.")
@click.confirmation_option(
    prompt="This voids all of the member's contracts, puts it on hold, and may lose changes that "
    "only the unreachable nodes hold. `consentry node declare-lost` voids nothing. Continue?"
)
def end_recovery(reason: str) -> None:
    """Let a majority of nodes serve without waiting for lost ones. Starts a hold."""
    connect().end_recovery_wait(reason)
    print_result(
        {"state": "recovered"},
        lambda: print_line(
            "Recovery has ended and earlier contracts are void. Recent changes to the roster, "
            "tables and tokens may be lost. The member grants nothing until an officer has checked "
            "the policy and the revocations, and has run `consentry hold end`."
        ),
    )


def _copy_node(source: Path, destination: Path) -> str | None:
    """Return a description of the files that the copy lacks, if any.

    Raises `ConflictError` if they include a key or certificate, which no peer supplies.
    """
    from consentry.node.backup import copy_node_directory
    from consentry.node.credential_checks import CREDENTIAL_FILE_NAMES

    if not (paths := copy_node_directory(source, destination)):
        return None
    defect = (
        f"{destination} is incomplete: {len(paths)} file(s) are missing, partial or corrupt, "
        f"such as {paths[0]}"
    )
    if names := [name for name in CREDENTIAL_FILE_NAMES if name in paths]:
        raise ConflictError(
            f"{defect}. No node can use it. Keep your earlier backups. In {source}, replace "
            f"{' and '.join(names)} from one of them, or from the output of "
            "`consentry member replace-node`. Then repeat the command into a new directory"
        )
    return defect


def _print_copy(destination: Path) -> None:
    print_result({"directory": destination}, lambda: print_line(f"Wrote {destination}"))


def _probe_node(config: "NodeConfig") -> tuple[str, str]:
    """Return the node's state and the reason for it."""
    import http.client
    import ssl
    from contextlib import closing
    from urllib.parse import urlsplit

    from consentry.model.identity import Roster
    from consentry.node.roster_store import read_bootstrap_roster

    member = Roster(read_bootstrap_roster(config.directory)).get_member(config.member)
    connection = http.client.HTTPSConnection(
        urlsplit(config.api_urls[config.index]).netloc,
        timeout=_STATUS_TIMEOUT_SECONDS,
        context=ssl.create_default_context(cadata=member.ca_certificate),
    )
    try:
        with closing(connection):
            connection.request("GET", "/v1/health/ready")
            response = connection.getresponse()
            is_ready, body = response.status == http.HTTPStatus.OK, response.read()
    except (OSError, http.client.HTTPException) as error:
        return "unreachable", str(error)
    if is_ready:
        return "ready", ""
    if b"storage_error" in body:
        return "storage_error", "it cannot write its ledger; `consentry health` gives the cause"
    if b"no_sandbox" in body:
        return "no_sandbox", "it cannot confine its workers; `consentry health` gives the cause"
    return "waiting", "it needs its member's other nodes; `consentry health` gives the cause"
