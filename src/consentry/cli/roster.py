"""`consentry roster`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from consentry.cli.common import Group, connect, print_line, print_result, print_table

if TYPE_CHECKING:
    from consentry.model.membership import RosterView


@click.group(cls=Group, invoke_without_command=True)
@click.pass_context
def roster(context: click.Context) -> None:
    """Manage the members that this member recognizes. Without a subcommand, list them."""
    if context.invoked_subcommand is None:
        context.invoke(list_members)


@roster.command("list")
def list_members() -> None:
    """List the members, their nodes and their fingerprints."""
    _print_roster(connect().get_roster())


@roster.command()
@click.argument(
    "member_files",
    nargs=-1,
    required=True,
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
)
@click.option(
    "--fingerprint",
    "fingerprints",
    multiple=True,
    required=True,
    help="One for each file, in order. Get it from that member by another channel than the file.",
)
def add(member_files: tuple[Path, ...], fingerprints: tuple[str, ...]) -> None:
    """Add the members in MEMBER_FILES, or update their addresses."""
    from consentry.model.membership import RosterEntry, read_member_file

    if len(fingerprints) != len(member_files):
        raise click.UsageError(
            f"got {len(member_files)} member files but {len(fingerprints)} fingerprints"
        )
    entries = [
        RosterEntry(read_member_file(path), "".join(fingerprint.lower().split()))
        for path, fingerprint in zip(member_files, fingerprints, strict=True)
    ]
    _print_roster(connect().add_members(entries))


@roster.command()
@click.argument("name")
def remove(name: str) -> None:
    """Remove the member NAME, stop its transfers, and reset its connections."""
    _print_roster(connect().remove_member(name))


def _print_roster(view: "RosterView") -> None:
    def print_text() -> None:
        rows = [
            (
                entry.member.name,
                " ".join(node.peer_address for node in entry.member.nodes),
                entry.fingerprint,
            )
            for entry in view.entries
        ]
        print_table(("Member", "Nodes", "Fingerprint"), rows)
        print_line(f"Roster version {view.version}")
        for permit in view.unconfirmed_permits:
            print_line(
                f"Not confirmed as stopped: the {permit.kind} of run {permit.run_id} "
                f"(contract {permit.contract_id[:8]}) at {permit.holder}"
            )
        members = {entry.member.name for entry in view.entries}
        recipients = filter(None, (permit.recipient for permit in view.unconfirmed_permits))
        if any(recipient.partition("/")[0] not in members for recipient in recipients):
            print_line("Revocations wait for these deliveries. See `consentry abandon --help`.")

    print_result(view, print_text)
