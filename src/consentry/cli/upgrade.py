"""`consentry upgrade`."""

from typing import TYPE_CHECKING

import click

from consentry.cli.common import Group, connect, print_fields, print_line, print_result, print_table
from consentry.model.errors import ConflictError

if TYPE_CHECKING:
    from consentry.wire.upgrades import UpgradeStatus


@click.group(cls=Group, invoke_without_command=True)
@click.pass_context
def upgrade(context: click.Context) -> None:
    """Show or finalize the member's upgrade. Without a subcommand, show it."""
    if context.invoked_subcommand is None:
        context.invoke(show_status)


@upgrade.command("status")
def show_status() -> None:
    """Show the active protocol version, each node's release, and the next step."""
    status = connect().get_upgrade_status()
    print_result(status, lambda: _print_status(status))


@upgrade.command("finalize")
@click.option("--yes", is_flag=True, help="Confirm without a prompt.")
def finalize_upgrade(yes: bool) -> None:
    """Activate the protocol version that all nodes support. No node can roll back afterwards."""
    client = connect()
    status = client.get_upgrade_status()
    if status.can_finalize:
        click.echo(
            f"This changes the active version from {status.active_version} to "
            f"{status.target_version}. The member then accepts that version's contract terms and "
            "writes its formats, and no node can return to the previous release.",
            err=True,
        )
        if not yes:
            click.confirm("Finalize?", abort=True, err=True)
        status = client.finalize_upgrade(status.target_version)
    elif status.target_version > status.active_version:
        raise ConflictError(f"cannot finalize version {status.target_version}. {status.next_step}")
    print_result(status, lambda: _print_status(status))


def _print_status(status: "UpgradeStatus") -> None:
    rows = ((n.node, n.release or "no answer", str(n.versions or "")) for n in status.nodes)
    print_table(("Node", "Release", "Protocol versions"), rows)
    print_line("")
    fields: dict[str, object] = {"Active version": status.active_version}
    if status.target_version > status.active_version:
        fields["Upgrading to"] = status.target_version
        fields["Rollback"] = "possible" if status.can_roll_back else "no longer possible"
    print_fields(fields | {"Next step": status.next_step or "None."})
