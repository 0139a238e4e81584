"""The officer's commands for revoking and reinstating."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import click

from consentry.cli.common import (
    Command,
    connect,
    connect_for_scan,
    format_time,
    get_console,
    limit_option,
    print_fields,
    print_line,
    print_result,
    print_table,
    print_unavailable,
    timeout_option,
)

if TYPE_CHECKING:
    from consentry.wire.views import RevocationPreview, RevocationStatus

_SCOPE_OPTIONS = (
    click.option("--contract", "--contract-id", "contract_id", metavar="ID", help="One contract."),
    click.option("--table", metavar="NAME", help="Contracts that read this table of ours."),
    click.option("--purpose", metavar="NAME", help="Contracts with this purpose."),
    click.option("--counterparty", metavar="MEMBER", help="Contracts that involve this member."),
    click.option("--escrow", metavar="MEMBER", help="Contracts that may run in this escrow."),
    click.option("--rule", metavar="NAME", help="Contracts that this policy rule approved."),
    click.option("--retention", metavar="TABLE", help="Only what escrows retain of this table."),
)


def _add_scope_options(function: Callable[..., None]) -> Callable[..., None]:
    for option in reversed(_SCOPE_OPTIONS):
        function = option(function)
    return click.argument("positional_id", metavar="[CONTRACT_ID]", required=False)(function)


def _select_scope(arguments: dict[str, str | None]) -> dict[str, str]:
    given = [(name, value) for name, value in arguments.items() if value is not None]
    if len(given) != 1:
        raise click.UsageError(
            "Give exactly one of CONTRACT_ID, --contract, --table, --purpose, --counterparty, "
            "--escrow, --rule, --retention."
        )
    ((name, value),) = given
    return {"contract_id" if name == "positional_id" else name: value}


@click.command(cls=Command)
@_add_scope_options
@click.option("--reason", default="", help="Recorded in the audit trail.")
@click.option("--preview", "is_preview", is_flag=True, help="Only show what would be stopped.")
@click.option("--in-advance", is_flag=True, help="Accept a scope that matches nothing yet.")
@timeout_option(30.0)
def revoke(
    reason: str, is_preview: bool, in_advance: bool, timeout_seconds: float, **scope: Any
) -> None:
    """Withdraw this member's approvals in one scope.

    Exits with 0 only once the revocation is acknowledged. After exit code 4, repeat the command to
    continue waiting.
    """
    scope = _select_scope(scope)
    if is_preview:
        preview = connect_for_scan().preview_revocation(**scope)
        print_result(preview, lambda: _print_preview(preview))
        return
    client = connect()
    with get_console(stderr=True).status("Closing open permits"):
        status = client.revoke(
            reason=reason, timeout_seconds=timeout_seconds, in_advance=in_advance, **scope
        )
    print_result(status, lambda: _print_status(status))


@click.command(cls=Command)
@_add_scope_options
def reinstate(**scope: Any) -> None:
    """Allow new approvals in a revoked scope. Earlier approvals stay revoked."""
    scope = _select_scope(scope)
    status = connect().reinstate(**scope)
    print_result(status, lambda: _print_status(status))


@click.command(cls=Command)
def revocations() -> None:
    """List this member's revocations."""
    statuses = connect_for_scan().list_revocations()
    headers = ("Scope", "State", "Recorded", "By", "Waiting for")
    rows = (
        (
            item.scope,
            item.state,
            format_time(item.recorded_at),
            item.user,
            "\n".join(item.wait_reasons),
        )
        for item in statuses
    )
    print_result(statuses, lambda: print_table(headers, rows))


@click.command(cls=Command)
@click.argument("attempt_ids", metavar="[ATTEMPT_ID]...", nargs=-1)
@click.option("--reason", help="Required with ATTEMPT_ID. Recorded in the audit trail.")
def abandon(attempt_ids: tuple[str, ...], reason: str | None) -> None:
    """Stop waiting for the downloads of a member that was removed from the roster.

    If that member is only cut off, it can finish them after a revocation is acknowledged. Without
    ATTEMPT_ID, only lists the permits that can be abandoned.
    """
    if bool(attempt_ids) != bool(reason):
        raise click.UsageError("Give both ATTEMPT_ID and --reason, or neither to list the permits.")
    client = connect()
    if reason:
        permits, state = client.abandon_permits(attempt_ids, reason=reason), "abandoned"
    else:
        permits, state = client.list_abandonable_permits(), "open"
    headers = ("Attempt", "State", "Contract", "Run", "Recipient", "Gateway")
    rows = (
        (
            item.attempt_id[:12],
            state,
            item.contract_id[:12],
            item.run_id,
            item.recipient,
            item.holder,
        )
        for item in permits
    )
    print_result(permits, lambda: print_table(headers, rows))


@click.command(cls=Command)
@limit_option
def holdings(limit: int) -> None:
    """List the results, saved steps and retained inputs that escrows store of our data."""
    objects = connect().list_holdings(limit)
    headers = ("Contract", "Escrow", "Kind", "Label", "Tables", "Expires")
    rows = (
        (
            item.contract_id,
            item.escrow,
            item.kind,
            item.label,
            ", ".join(item.tables),
            format_time(item.expires_at),
        )
        for item in objects
    )
    print_result(objects, lambda: print_table(headers, rows))
    print_unavailable(objects.unavailable_members)


def _print_status(status: "RevocationStatus") -> None:
    print_fields(
        {
            "Scope": status.scope,
            "State": status.state,
            "By": status.user,
            "Reason": status.reason,
            "Recorded": format_time(status.recorded_at),
            "Acknowledged": format_time(status.acknowledged_at),
        }
    )
    if status.covered is not None:
        print_line()
        _print_preview(status.covered)


def _print_preview(preview: "RevocationPreview") -> None:
    print_fields(
        {
            "Approved contracts": preview.contract_count,
            "Pending contracts": preview.pending_count,
            "Open permits": preview.open_permit_count,
        }
    )
    if contracts := preview.contracts + preview.pending_contracts:
        print_line()
        print_table(("Contract", "Title"), contracts)
