"""`consentry member`: the commands that use the member's certificate authority."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from consentry.cli.common import Group, print_fields, print_line, print_result, timeout_option

if TYPE_CHECKING:
    from consentry.node.provisioning import Endpoint

DEFAULT_PORT = 7400

_directory_argument = click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
_addresses_option = click.option(
    "--node",
    "addresses",
    metavar="HOST[:PORT]",
    multiple=True,
    required=True,
    help=f"Once for each of 1, 3 or 5 nodes. A node uses PORT (default {DEFAULT_PORT}) for peers, "
    "PORT+1 for data and PORT+2 for HTTPS.",
)
_yes_option = click.option("--yes", is_flag=True, help="Confirm without a prompt.")
_listen_host_option = click.option(
    "--listen-host",
    metavar="HOST",
    help="Address to bind, such as 0.0.0.0 behind NAT. Default: each node's own host.",
)


@click.group(cls=Group)
def member() -> None:
    """Create and maintain a member. Only a change of its keys needs running nodes."""


@member.command()
@_directory_argument
@click.option("--name", required=True, help="The member's name in the alliance, such as bank_01.")
@_addresses_option
@_listen_host_option
@click.option("--admin", default="admin", show_default=True, help="The first admin's user name.")
def init(
    directory: Path, name: str, addresses: tuple[str, ...], listen_host: str | None, admin: str
) -> None:
    """Create a member in DIRECTORY: its authority, nodes, public file and first admin."""
    from consentry.client.profile import Profile, write_profile
    from consentry.contracts.validation import MEMBER, USER
    from consentry.model.files import sync_tree
    from consentry.model.membership import compute_member_fingerprint
    from consentry.node.authentication import create_bootstrap_tokens
    from consentry.node.member_directory import MemberDirectory

    MEMBER.check_name("--name", name)
    USER.check_name("--admin", admin)
    endpoints = [_parse_endpoint(address, listen_host) for address in addresses]
    member_directory = MemberDirectory(directory)
    identity = member_directory.initialize(name, endpoints)
    node_directories = list(map(member_directory.get_node_directory, range(len(endpoints))))
    profile = Profile(
        member=name,
        urls=tuple(identity.api_urls),
        ca_certificate=identity.authority.certificate_pem,
        token=create_bootstrap_tokens(node_directories, {admin: ["admin"]})[admin],
    )
    write_profile(member_directory.admin_profile_path, profile)
    sync_tree(directory)
    _print_summary(
        {
            "member_file": member_directory.member_file_path,
            "fingerprint": compute_member_fingerprint(identity.info),
            "admin_profile": member_directory.admin_profile_path,
            "node_directories": node_directories,
        },
        "Move each node directory to its machine and start it with `consentry node run`. "
        f"Keep {directory} private: it holds the authority's key.",
    )


@member.command()
@click.argument("member_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
def show(member_file: Path) -> None:
    """Show the name, addresses and fingerprint of MEMBER_FILE."""
    from consentry.model.membership import compute_member_fingerprint, read_member_file

    info = read_member_file(member_file)
    _print_summary(
        {
            "member": info.name,
            "version": info.version,
            "peer_addresses": [node.peer_address for node in info.nodes],
            "data_addresses": [node.data_address for node in info.nodes],
            "fingerprint": compute_member_fingerprint(info),
        }
    )


@member.command()
@_directory_argument
def renew(directory: Path) -> None:
    """Issue a new key and certificate for every node of the member in DIRECTORY."""
    from consentry.node.member_directory import MemberDirectory

    _print_summary(
        {"certificates": MemberDirectory(directory).renew_certificates()},
        "Move each file into its node's directory, then send the node SIGHUP.",
    )


@member.command("rotate-keys")
@_directory_argument
@timeout_option(30.0)
@_yes_option
def rotate_keys(directory: Path, timeout_seconds: float, yes: bool) -> None:
    """Replace the keys and certificates of all nodes of the member in DIRECTORY, which must run.

    The default profile is DIRECTORY/admin.toml. After an interruption, repeat the command.
    """
    from consentry.cli.keys import rotate_member_keys

    rotate_member_keys(directory, (), timeout_seconds, yes)


@member.command("revoke-node")
@_directory_argument
@click.argument("indexes", metavar="INDEX...", type=int, nargs=-1, required=True)
@timeout_option(30.0)
@_yes_option
def revoke_node(
    directory: Path, indexes: tuple[int, ...], timeout_seconds: float, yes: bool
) -> None:
    """Make every member refuse the stolen nodes INDEX, and replace the keys of the other nodes.

    The default profile is DIRECTORY/admin.toml. Repeat the command until it exits with 0.
    After `replace-node`, it revokes the replacement.
    """
    from consentry.cli.keys import rotate_member_keys

    rotate_member_keys(directory, indexes, timeout_seconds, yes)


@member.command()
@_directory_argument
@click.argument(
    "node_directories",
    nargs=-1,
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
)
@_addresses_option
@_listen_host_option
@click.option(
    "--output",
    "-o",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="A new directory, which receives one for each node.",
)
@_yes_option
def resize(
    directory: Path,
    node_directories: tuple[Path, ...],
    addresses: tuple[str, ...],
    listen_host: str | None,
    output_directory: Path,
    yes: bool,
) -> None:
    """Change the node count. NODE_DIRECTORIES are those of all current nodes, which are stopped.

    After an interruption, repeat the command.
    """
    from msgspec.structs import replace

    from consentry.client.profile import load_profile, write_profile
    from consentry.model.membership import compute_member_fingerprint
    from consentry.node.member_directory import MemberDirectory
    from consentry.node.resize import resize_member

    endpoints = [_parse_endpoint(address, listen_host) for address in addresses]
    click.echo(
        f"This copies the ledger, tables and results of {len(node_directories)} node(s) into each "
        f"of {len(endpoints)} new one(s), with new keys. The old nodes can never run again. "
        "Approvals and revocations stay, and saved steps and retained inputs are lost.",
        err=True,
    )
    if not yes:
        click.confirm("Continue?", abort=True, err=True)
    member_directory = MemberDirectory(directory)
    identity = resize_member(member_directory, node_directories, endpoints, output_directory)
    if (path := member_directory.admin_profile_path).exists():
        write_profile(path, replace(load_profile(path), urls=tuple(identity.api_urls)))
    _print_summary(
        {
            "node_directories": [output_directory / f"node_{i}" for i in range(len(endpoints))],
            "api_urls": identity.api_urls,
            "fingerprint": compute_member_fingerprint(identity.info),
        },
        "Move each node directory to its machine, copy your own settings into its node.toml, and "
        "start all nodes. Update `urls` in users' profiles, and delete the old directories.",
    )


@member.command("replace-node")
@_directory_argument
@click.argument("index", type=int)
@click.option(
    "--output",
    "-o",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="The new node directory.",
)
@click.option("--node", "address", metavar="HOST[:PORT]", help="The new address, if it changes.")
@_listen_host_option
def replace_node(
    directory: Path,
    index: int,
    output_directory: Path,
    address: str | None,
    listen_host: str | None,
) -> None:
    """Give the identity of the lost node INDEX to an empty directory.

    The old machine must never run again: a node identity runs on one machine at a time.
    """
    from consentry.client.profile import load_profile
    from consentry.model.membership import compute_member_fingerprint
    from consentry.node.authentication import add_admin_token
    from consentry.node.member_directory import MemberDirectory

    if address is None and listen_host is not None:
        raise click.UsageError("--listen-host needs --node")
    member_directory = MemberDirectory(directory)
    endpoint = None if address is None else _parse_endpoint(address, listen_host)
    profile_path = member_directory.admin_profile_path
    profile = load_profile(profile_path) if profile_path.exists() else None
    identity = member_directory.replace_node(index, output_directory, endpoint)
    if profile is not None:  # If no ledger survives, `end-recovery` still needs an admin.
        add_admin_token(output_directory, profile.token)
    next_step = "Start the node with `consentry node run`."
    if endpoint is not None:
        next_step += (
            " The member's other nodes then find it, even while they recover. Once it is ready, "
            "it announces its address to every member. Update the URL in users' profiles."
        )
    _print_summary(
        {
            "node_directory": output_directory,
            "api_url": identity.api_urls[index],
            "member_file": member_directory.member_file_path,
            "fingerprint": compute_member_fingerprint(identity.info),
        },
        next_step,
    )


def _parse_endpoint(address: str, listen_host: str | None) -> "Endpoint":
    from consentry.node.provisioning import Endpoint
    from consentry.transport.addresses import split_address

    has_port = ":" in address.rpartition("]")[2]
    host, port = split_address(address if has_port else f"{address}:{DEFAULT_PORT}")
    if not 1 <= port <= 65533:
        raise click.BadParameter(f"{address}: the port must be 1 to 65533", param_hint="--node")
    if host in ("0.0.0.0", "::"):
        raise click.BadParameter(
            f"peers cannot connect to {host}; pass it to --listen-host", param_hint="--node"
        )
    return Endpoint(host, port, port + 1, port + 2, listen_host)


def _print_summary(summary: dict[str, object], next_step: str | None = None) -> None:
    def print_text() -> None:
        print_fields(
            {
                name.replace("_", " ").capitalize(): (
                    ", ".join(map(str, value)) if isinstance(value, list) else value
                )
                for name, value in summary.items()
            }
        )
        if next_step is not None:
            print_line(f"\n{next_step}")

    print_result(summary, print_text)
