"""The `consentry` command: lazy subcommand loading, error messages and exit codes."""

from importlib import import_module
from typing import Any

import click

from consentry.cli.common import (
    EXIT_ERROR,
    EXIT_PENDING,
    EXIT_REFUSED,
    Group,
    is_json,
    print_json,
    print_line,
)

# name -> ("module:attribute", short help). The help is here so that `--help` imports no module.
COMMANDS = {
    "explain": ("runs:explain", "Show a contract's flows without proposing it."),
    "submit": ("runs:submit", "Propose a contract and print the run id."),
    "run": ("runs:run", "Propose a contract, wait, and print or save the result."),
    "sql": ("sql:sql", "Run SQL without a contract file, or open a prompt."),
    "start": ("runs:start", "Start another run of a contract."),
    "schedule": ("schedule:schedule", "List or stop the schedules of standing contracts."),
    "status": ("runs:status", "Show the state of a run."),
    "rerun": ("runs:rerun", "Repeat an earlier run, optionally with other parameters."),
    "fetch": ("runs:fetch", "Print or save the result of a run."),
    "cancel": ("runs:cancel", "Cancel a run."),
    "runs": ("runs:runs", "List runs."),
    "catalog": ("catalog:catalog", "List the tables and columns that members publish."),
    "pending": ("reviews:pending", "List the contracts that wait for an officer."),
    "contracts": ("reviews:contracts", "List the contracts that this member received."),
    "show": ("reviews:show", "Show a contract and its flows."),
    "approve": ("reviews:approve", "Approve a contract."),
    "reject": ("reviews:reject", "Reject a contract."),
    "revoke": ("revocations:revoke", "Withdraw approvals and wait for the acknowledgment."),
    "reinstate": ("revocations:reinstate", "Allow new approvals in a revoked scope."),
    "abandon": ("revocations:abandon", "Stop waiting for a removed member's downloads."),
    "revocations": ("revocations:revocations", "List revocations and their states."),
    "holdings": ("revocations:holdings", "List what escrows store of this member's data."),
    "hosted": ("hosted:hosted", "List or evict what this member stores as an escrow."),
    "policy": ("policy:policy", "Show, check or apply the member's policy."),
    "hold": ("hold:hold", "Show or end the hold that follows a restore."),
    "table": ("table:table", "Load and list the member's tables."),
    "audit": ("audit:audit", "Search, export and verify the audit trail."),
    "token": ("token:token", "Create, list and revoke API tokens."),
    "webhook": ("webhook:webhook", "Add, list and remove webhooks."),
    "whoami": ("token:whoami", "Show the profile's member, user and roles."),
    "health": ("health:health", "Show the health of the member's nodes and their peers."),
    "upgrade": ("upgrade:upgrade", "Show or finalize the member's upgrade."),
    "console": ("console:console", "Print the address of the web console."),
    "member": ("member:member", "Create and maintain a member."),
    "node": ("node:node", "Run and maintain a node."),
    "roster": ("roster:roster", "Manage the members that this member recognizes."),
    "cluster": ("cluster:cluster", "Start and stop a local alliance."),
    "demo": ("demo:demo", "Run a fraud analysis on a temporary local alliance."),
}


class RootGroup(Group):
    def list_commands(self, context: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, context: click.Context, name: str) -> click.Command | None:
        if name not in COMMANDS:
            return None
        module, _, attribute = COMMANDS[name][0].partition(":")
        command: click.Command = getattr(import_module(f"consentry.cli.{module}"), attribute)
        return command

    def format_commands(self, context: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, text) for name, (_, text) in COMMANDS.items()])

    def invoke(self, context: click.Context) -> Any:
        from consentry.model.errors import ConsentryError

        try:
            return super().invoke(context)
        except BrokenPipeError:
            raise  # click ends quietly when the reader of a pipe exits.
        except (ConsentryError, OSError) as error:
            context.exit(report_error(error))


def report_error(error: Exception) -> int:
    """Print `error` and return the exit code."""
    from consentry.model import errors

    if isinstance(error, errors.ConsentryError):
        info = error.to_info()
    else:
        info = errors.ErrorInfo(
            "timeout" if isinstance(error, TimeoutError) else "error", str(error)
        )
    if is_json():
        print_json({"error": info})
    if isinstance(error, errors.RefusedError):
        source = f" by {error.member}" if error.member else ""
        print_line(f"Refused{source} ({error.reason}): {error}", "red", stderr=True)
        return EXIT_REFUSED
    if isinstance(
        error, errors.PolicyPendingError | errors.RevocationPendingError | errors.RunPendingError
    ):
        print_line(f"Pending: {error}", "yellow", stderr=True)
        return EXIT_PENDING
    print_line(f"Error: {error}", "red", stderr=True)
    return EXIT_ERROR


@click.group(cls=RootGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="consentry")
def main() -> None:
    """Contract-gated joint analyses across independent institutions.

    Exit codes: 0 success, 1 error, 2 usage, 3 refused, 4 still pending.
    """
