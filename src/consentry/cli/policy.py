"""`consentry policy`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

import click

from consentry.cli.common import Group, connect, connect_for_scan, print_line, print_result

if TYPE_CHECKING:
    from consentry.client.blocking import Client
    from consentry.client.documents import Document
    from consentry.wire.api import PolicyPreview

_file_argument = click.argument("file", type=click.Path(path_type=Path))
_yes_option = click.option("--yes", "is_confirmed", is_flag=True, help="Apply without a preview.")


@click.group(cls=Group, invoke_without_command=True)
@click.pass_context
def policy(context: click.Context) -> None:
    """Show, check or apply the member's policy. Without a subcommand, show it."""
    if context.invoked_subcommand is None:
        context.invoke(show)


@policy.command()
def show() -> None:
    """Print the current policy as YAML that `apply` accepts."""
    info = connect().get_policy()
    author = f", applied by {info.user}" if info.user else ""
    author += f", proposed by {info.proposed_by}" if info.proposed_by else ""
    text = f"# Version {info.version}{author}\n{info.text.rstrip()}"
    print_result(info, lambda: print_line(text))


@policy.command()
@_file_argument
def check(file: Path) -> None:
    """Check the fields and rules of FILE offline. `apply` also checks that its names exist."""
    from consentry.client.documents import encode_policy
    from consentry.policy.document import parse_policy

    parse_policy(encode_policy(file))
    print_result({"is_valid": True}, lambda: print_line(f"{file} is a valid policy."))


@policy.command()
@_file_argument
def preview(file: Path) -> None:
    """Show the contracts that FILE would approve, reject and end. Applies nothing."""
    effects = connect_for_scan().preview_policy(file)
    text = _describe_effects(effects) or "No waiting or approved contract is affected."
    print_result(effects, lambda: print_line(text))


@policy.command()
@_file_argument
@_yes_option
def apply(file: Path, is_confirmed: bool) -> None:
    """Replace the policy with FILE. Exit code 4 means that it waits for a second officer.

    It first prints the contracts that FILE decides or ends, and on a terminal asks to continue.
    A FILE whose `# Version` line is outdated is refused, unless you confirm it at the prompt.
    """
    from consentry.client.documents import encode_policy

    content = encode_policy(file)
    client = connect() if is_confirmed else connect_for_scan()
    base_version = effects_digest = None
    if not is_confirmed:
        base_version = _confirm_base_version(client, content)
        effects_digest = _confirm_effects(client, content)
    _print_version(client.apply_policy(content, base_version, expected_effects=effects_digest))


@policy.command()
def proposals() -> None:
    """Print the looser policies that wait for a second officer."""
    items = connect().list_policy_proposals()
    texts = [
        f"# Proposal {item.proposal_id} by {item.user}, to replace version {item.base_version}\n"
        + "".join(f"# - {change}\n" for change in item.loosenings)
        + item.text
        for item in items
    ]
    print_result(items, lambda: print_line("\n".join(texts).rstrip() or "No proposal waits."))


@policy.command()
@click.argument("proposal_id")
@_yes_option
def approve(proposal_id: str, is_confirmed: bool) -> None:
    """Apply another officer's proposal, after the same preview as `apply`."""
    client, effects_digest = connect() if is_confirmed else connect_for_scan(), None
    for proposal in client.list_policy_proposals():
        if proposal.proposal_id == proposal_id and not is_confirmed:
            effects_digest = _confirm_effects(client, proposal.policy)
            break
    _print_version(client.approve_policy(proposal_id, expected_effects=effects_digest))


@policy.command()
@click.argument("proposal_id")
def reject(proposal_id: str) -> None:
    """Reject or withdraw a proposal. The current policy becomes a new version, which ends all."""
    _print_version(connect().reject_policy(proposal_id))


def _confirm_base_version(client: "Client", content: bytes) -> int:
    """Return the current version, unless `content` would undo later changes unconfirmed."""
    from consentry.client.documents import check_policy_base
    from consentry.model.errors import ConflictError

    current = client.get_policy()
    try:
        check_policy_base(content, current)
    except ConflictError as error:
        if not sys.stdin.isatty():
            raise
        print_line(error, stderr=True)
        click.confirm(f"Replace version {current.version} anyway?", abort=True, err=True)
    return current.version


def _confirm_effects(client: "Client", document: "Document | bytes") -> str | None:
    """Return the digest of the effects that a user at a terminal has seen."""
    effects = client.preview_policy(document)
    if text := _describe_effects(effects):
        print_line(text, stderr=True)
        if sys.stdin.isatty():
            click.confirm("Apply the policy?", abort=True, err=True)
    return effects.effects_digest if sys.stdin.isatty() else None


def _describe_effects(effects: "PolicyPreview") -> str:
    lines = []
    for label, group in (
        ("Waiting or suspended contracts that it approves", effects.approved),
        ("Waiting contracts that it rejects for good", effects.rejected),
        ("Approved contracts that it ends", effects.ended),
    ):
        if group.count:
            lines.append(f"{label}: {group.count}")
            lines += [f"  {c.contract_id}  {c.title}: {c.message}" for c in group.contracts]
    if effects.removed_rules:
        lines.append(f"Rules and templates that it removes: {', '.join(effects.removed_rules)}")
    return "\n".join(lines)


def _print_version(version: int) -> None:
    print_result({"version": version}, lambda: print_line(f"Applied policy version {version}."))
