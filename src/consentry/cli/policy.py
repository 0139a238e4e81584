"""`consentry policy`."""

from pathlib import Path

import click

from consentry.cli.common import Group, connect, print_line, print_result

_file_argument = click.argument("file", type=click.Path(path_type=Path))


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
    text = f"# Version {info.version}{author}\n{info.text.rstrip()}"
    print_result(info, lambda: print_line(text))


@policy.command()
@_file_argument
def check(file: Path) -> None:
    """Check the fields and rules of FILE offline."""
    from consentry.client.documents import encode_policy
    from consentry.policy.document import parse_policy

    parse_policy(encode_policy(file))
    print_result({"is_valid": True}, lambda: print_line(f"{file} is a valid policy."))


@policy.command()
@_file_argument
def apply(file: Path) -> None:
    """Replace the policy with FILE."""
    version = connect().apply_policy(file)
    print_result({"version": version}, lambda: print_line(f"Applied policy version {version}."))
