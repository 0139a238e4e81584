"""`consentry hold`."""

from typing import TYPE_CHECKING

import click

from consentry.cli.common import (
    EXIT_PENDING,
    Group,
    connect,
    format_time,
    print_fields,
    print_line,
    print_result,
)

if TYPE_CHECKING:
    from consentry.wire.holds import HoldStatus


@click.group(cls=Group, invoke_without_command=True)
@click.pass_context
def hold(context: click.Context) -> None:
    """Show or end the hold that follows a restore. Without a subcommand, show it."""
    if context.invoked_subcommand is None:
        context.invoke(show)


@hold.command()
def show() -> None:
    """Show whether the member is on hold, during which it grants and releases nothing."""
    status = connect().get_hold()
    print_result(status, lambda: _print_status(status))


@hold.command()
@click.option("--yes", is_flag=True, help="Confirm without a prompt.")
def end(yes: bool) -> None:
    """Confirm the policy and the revocations. Exits with 4 if another officer must confirm too."""
    client = connect()
    status = client.get_hold()
    if status.is_held and not yes:
        click.confirm(
            f"Is policy version {status.policy_version} current, and does `consentry revocations` "
            "list every revocation that must stay in force?",
            abort=True,
            err=True,
        )
    status = client.end_hold(status)
    print_result(status, lambda: _print_status(status))
    if status.is_held:
        click.get_current_context().exit(EXIT_PENDING)


def _print_status(status: "HoldStatus") -> None:
    if status.hold_id is None:
        print_line("The member is not on hold.")
        return
    print_fields(
        {
            "State": "on hold" if status.is_held else "ended",
            "Cause": status.description,
            "Started": format_time(status.started_at),
            "Ended": format_time(status.ended_at),
            "Policy version": status.policy_version,
            "Confirmed by": ", ".join(status.confirmed_by),
            "Revocations wait for": ", ".join(status.waiting_for),
            "Restored revocations": ", ".join(status.restored_revocations),
            "Witnesses missing from": ", ".join(status.unanswered_members),
        }
    )
    if status.is_held:
        missing_count = status.required_officers - len(status.confirmed_by)
        print_line(
            "\nRecent policy versions and unwitnessed revocations may be lost. Check "
            "`consentry policy` and `consentry revocations`, and repeat what is missing. Then "
            f"{missing_count} more officer(s) must run `consentry hold end`."
        )
