"""`consentry cluster`: an alliance for tests, demonstrations and benchmarks."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

import click
import msgspec

from consentry.cli.common import Group, print_line, print_result, print_table
from consentry.devtools import layout
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import (
    DEFAULT_BASE_PORT,
    DEFAULT_ROW_COUNT,
    AllianceOptions,
    prepare_alliance,
)
from consentry.model.errors import ConflictError

_directory_argument = click.argument(
    "directory", type=click.Path(file_okay=False, resolve_path=True, path_type=Path)
)
_positive = click.IntRange(min=1)
_ALLIANCE_OPTIONS = (
    click.option("--banks", "bank_count", type=_positive, help="Number of banks. Default: 5."),
    click.option("--nodes-per-bank", type=click.Choice([1, 3, 5]), help="Default: 3."),
    click.option(
        "--data-directory",
        type=click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path),
        help="Load <bank>/<table>.parquet from this directory.",
    ),
    click.option(
        "--synthetic-rows",
        "synthetic_row_count",
        type=click.IntRange(min=0),
        help=f"Mean synthetic transactions per bank; 0 loads none. Default: {DEFAULT_ROW_COUNT}.",
    ),
    click.option("--seed", type=click.IntRange(0, 2**63), help="Seed of the synthetic data."),
    click.option(
        "--policy",
        type=click.File(encoding="utf-8"),
        callback=lambda _context, _parameter, file: file and file.read(),
        help="Policy of every bank. Default: trust all, and approve fraud_investigation.",
    ),
    click.option(
        "--node-memory-mib",
        "node_memory_bytes",
        type=_positive,
        callback=lambda _context, _parameter, mebibytes: mebibytes and mebibytes * 2**20,
        help="Memory for each node's jobs.",
    ),
    click.option("--node-threads", "node_thread_count", type=_positive, help="Threads per job."),
    click.option("--node-jobs", "node_job_count", type=_positive, help="Concurrent jobs per node."),
    click.option(
        "--node-partition-mib",
        "node_partition_bytes",
        type=_positive,
        callback=lambda _context, _parameter, mebibytes: mebibytes and mebibytes * 2**20,
        help="Input size above which a run has stages.",
    ),
)


def _add_alliance_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in reversed(_ALLIANCE_OPTIONS):
        command = option(command)
    return command


def _select_given(options: dict[str, Any]) -> dict[str, Any]:
    if options["data_directory"] and options["synthetic_row_count"] is not None:
        raise click.UsageError("--data-directory and --synthetic-rows exclude each other")
    return {name: value for name, value in options.items() if value is not None}


@click.group(cls=Group)
def cluster() -> None:
    """Run a test alliance on this machine, or spread over several."""


@cluster.command("up")
@_directory_argument
@_add_alliance_options
def start_cluster(directory: Path, **options: Any) -> None:
    """Create an alliance in DIRECTORY, and return when every node serves.

    If DIRECTORY holds an alliance, its stopped nodes are started with the data that they have.
    """
    given_options = _select_given(options)
    if (directory / layout.CLUSTER_FILE_NAME).exists():
        _check_unchanged(directory, given_options)
        alliance = LocalAlliance(directory)
        alliance.start()
    else:
        alliance = LocalAlliance.create(directory, **given_options)
    banks = alliance.banks
    print_result(
        {"nodes": alliance.nodes},
        lambda: print_line(
            f"{len(alliance.nodes)} nodes of {len(banks)} banks serve. To use them:\n"
            f"  export CONSENTRY_PROFILE={alliance.get_profile_path(banks[0])}"
        ),
    )


def _check_unchanged(directory: Path, options: dict[str, Any]) -> None:
    existing = layout.read_cluster_file(directory)
    bank_count = len({node.member for node in existing.nodes})
    existing_options = {
        **msgspec.structs.asdict(existing.setup),
        "bank_count": bank_count,
        "nodes_per_bank": len(existing.nodes) // bank_count,
    }
    for name, value in options.items():
        if str(value) != str(existing_options.get(name)):
            raise ConflictError(
                f"{directory} holds an alliance, whose {name} cannot be changed; "
                "omit the option, or choose another directory"
            )


@cluster.command("prepare")
@_directory_argument
@click.option(
    "--hosts",
    "hosts_file",
    type=click.File(encoding="utf-8"),
    required=True,
    help="File of host names, one per line. Nodes are assigned to them in rotation.",
)
@click.option(
    "--base-port", type=click.IntRange(1024, 16383), default=DEFAULT_BASE_PORT, show_default=True
)
@_add_alliance_options
def prepare_cluster(directory: Path, hosts_file: TextIO, base_port: int, **options: Any) -> None:
    """Create an alliance for several machines in DIRECTORY, and start nothing.

    Copy DIRECTORY to every host, and run `start-host` on all of them at the same time. Every copy
    holds the keys of all banks, so use this for tests only.
    """
    hosts = hosts_file.read().split()
    if not hosts:
        raise click.UsageError(f"{hosts_file.name} names no host")
    prepare_alliance(
        directory, AllianceOptions(hosts=hosts, base_port=base_port, **_select_given(options))
    )
    nodes = LocalAlliance(directory).nodes
    print_result(
        {"nodes": nodes}, lambda: print_line(f"Prepared {len(nodes)} nodes on {len(hosts)} hosts.")
    )


@cluster.command("start-host")
@_directory_argument
@click.argument("host")
def start_host(directory: Path, host: str) -> None:
    """Start the nodes of HOST on this machine, and generate and load their share of the data."""
    alliance = LocalAlliance(directory)
    alliance.start(host)
    nodes = [node for node in alliance.nodes if node.host == host]
    print_result({"nodes": nodes}, lambda: print_line(f"{len(nodes)} nodes of {host} serve."))


@cluster.command("start-node")
@_directory_argument
@click.argument("bank")
@click.argument("index", type=int)
def start_node(directory: Path, bank: str, index: int) -> None:
    """Restart node INDEX of BANK. Indexes start at 0."""
    alliance = LocalAlliance(directory)
    alliance.restart_node(bank, index)
    node = alliance.get_node(bank, index)
    print_result(node, lambda: print_line(f"Started {node} with pid {node.pid}."))


@cluster.command("status")
@_directory_argument
def print_status(directory: Path) -> None:
    """Show the state of every node."""
    node_states = LocalAlliance(directory).get_node_states()

    def print_states() -> None:
        print_table(
            ["Member", "Index", "State", "Pid", "API"],
            [(n.member, n.index, state, n.pid, n.api_url) for n, state in node_states],
        )
        counts = Counter(state for _, state in node_states)
        print_line(", ".join(f"{count} {state}" for state, count in counts.items()))

    nodes = [{**msgspec.structs.asdict(node), "state": state} for node, state in node_states]
    print_result({"nodes": nodes}, print_states)


@cluster.command("down")
@_directory_argument
def stop_cluster(directory: Path) -> None:
    """Stop every process of the alliance on this machine. Its files stay."""
    alliance = LocalAlliance(directory)
    alliance.stop()  # First, so that processes are stopped even if cluster.json was deleted
    nodes = alliance.nodes
    print_result({"nodes": nodes}, lambda: print_line(f"Stopped the alliance in {directory}."))
