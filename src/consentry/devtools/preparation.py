"""Creates the directory of an alliance: members, node directories, users and profiles."""

import os
import tomllib
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import cycle, islice
from pathlib import Path
from typing import Any

from consentry.client.profile import Profile, write_profile
from consentry.devtools import layout
from consentry.devtools.ports import AUTOMATIC_PORTS, allocate_ports
from consentry.devtools.synthetic.dataset import get_bank_name
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.model.files import read_versioned_file, write_versioned_file
from consentry.model.identity import Role
from consentry.model.membership import read_member_file, write_member_file
from consentry.node.authentication import create_bootstrap_tokens
from consentry.node.config import CONFIG_FILE_NAME, NodeLimits
from consentry.node.provisioning import (
    Endpoint,
    MemberIdentity,
    create_member,
    write_node_directory,
)
from consentry.policy.document import parse_policy

NODE_COUNT_MAX = 1000
DEFAULT_ROW_COUNT = 2000
DEFAULT_BASE_PORT = 10000
PORTS_PER_NODE = 3
_BUSY_NODE_COUNT = 6  # Nodes that are assumed to use a machine's memory and cores at one time

DEFAULT_POLICY: dict[str, Any] = {
    "trusted_escrows": ["*"],
    "host_for": ["*"],
    "rules": [
        {
            "name": "fraud",
            "when": 'contract.purpose == "fraud_investigation"',
            "action": "approve",
            "allow_standing": True,
        }
    ],
}

# One user per role, because nobody may approve their own proposal. `officer_2` serves policies
# that require two officers.
USERS: dict[str, list[Role]] = {
    "analyst": ["analyst"],
    "officer": ["officer"],
    "officer_2": ["officer"],
    "auditor": ["auditor"],
    "admin": ["admin"],
}


@dataclass(frozen=True, kw_only=True)
class AllianceOptions:
    bank_count: int = 5
    nodes_per_bank: int = 3
    data_directory: Path | None = None  # Holds <bank>/<table>.parquet
    synthetic_row_count: int | None = None  # Mean per bank; 0 loads no table
    seed: int = 0
    policy: dict[str, Any] | str | None = None  # A document, or its YAML text
    hosts: Sequence[str] = ()  # Nodes are dealt to these in rotation. Default: this machine only
    base_port: int = DEFAULT_BASE_PORT  # With `hosts`: each host's first port
    node_memory_bytes: int | None = None
    node_thread_count: int | None = None
    node_job_count: int | None = None
    node_partition_bytes: int | None = None

    @property
    def banks(self) -> list[str]:
        return [get_bank_name(number) for number in range(1, self.bank_count + 1)]

    @property
    def node_count(self) -> int:
        return self.bank_count * self.nodes_per_bank

    @property
    def node_limits(self) -> dict[str, int]:
        limits = {
            "memory_bytes": self.node_memory_bytes,
            "thread_count": self.node_thread_count,
            "job_count": self.node_job_count,
            "partition_bytes": self.node_partition_bytes,
        }
        return {name: value for name, value in limits.items() if value}


def prepare_alliance(directory: Path, options: AllianceOptions) -> None:
    """Write everything that the nodes need into the absolute path `directory`. Starts nothing."""
    _check_options(directory, options)
    endpoints = _spread_endpoints(options) if options.hosts else []
    (directory / "members").mkdir(parents=True, exist_ok=True)
    (directory / "identities").mkdir(mode=0o700, exist_ok=True)
    endpoints = endpoints or _allocate_endpoints(directory, options)
    size = options.nodes_per_bank
    identities = [
        create_member(bank, endpoints[position * size : (position + 1) * size])
        for position, bank in enumerate(options.banks)
    ]
    roster = [identity.info for identity in identities]
    nodes = []
    for identity in identities:
        member = identity.info.name
        node_directories = [layout.get_node_directory(directory, member, i) for i in range(size)]
        for index, endpoint in enumerate(identity.endpoints):
            write_node_directory(node_directories[index], identity, index, roster)
            nodes.append(
                layout.NodeEntry(
                    member=member,
                    index=index,
                    api_url=endpoint.api_url,
                    peer_address=endpoint.peer_address,
                    data_directory=str(node_directories[index]),
                    data_address=endpoint.data_address,
                    host=endpoint.host,
                    ports=list(endpoint.ports),
                )
            )
        _write_profiles(directory, identity, node_directories)
        write_member_file(layout.get_member_path(directory, member), identity.info)
        write_versioned_file(layout.get_identity_path(directory, member), identity)
    row_count = options.synthetic_row_count
    setup = layout.Setup(
        policy=DEFAULT_POLICY if options.policy is None else options.policy,
        data_directory=str(options.data_directory.resolve()) if options.data_directory else None,
        synthetic_row_count=DEFAULT_ROW_COUNT if row_count is None else row_count,
        seed=options.seed,
    )
    cluster = layout.ClusterFile(nodes=nodes, setup=setup, node_limits=options.node_limits)
    layout.write_cluster_file(directory, cluster)


def replace_lost_directory(
    directory: Path, cluster: layout.ClusterFile, node: layout.NodeEntry
) -> None:
    """Give the node's identity to an empty disk, if its directory was deleted or emptied."""
    node_directory = Path(node.data_directory)
    if (node_directory / CONFIG_FILE_NAME).exists():
        return
    identity = read_versioned_file(layout.get_identity_path(directory, node.member), MemberIdentity)
    members = dict.fromkeys(entry.member for entry in cluster.nodes)
    roster = [read_member_file(layout.get_member_path(directory, member)) for member in members]
    write_node_directory(node_directory, identity, node.index, roster, is_first_start=False)


def write_missing_limits(cluster: layout.ClusterFile, node: layout.NodeEntry) -> None:
    """Give a node without limits its share of this machine, which may not be the preparing one.

    Few of the nodes on a machine compute at the same time, so each gets more than an even share.
    """
    path = Path(node.data_directory, CONFIG_FILE_NAME)
    if "limits" in tomllib.loads(path.read_text(encoding="utf-8")):
        return
    machine = NodeLimits()
    share_count = min(sum(other.host == node.host for other in cluster.nodes), _BUSY_NODE_COUNT)
    limits = {
        "memory_bytes": machine.memory_bytes // share_count,
        "thread_count": machine.thread_count,
        "job_count": max(machine.job_count // share_count, 2),
        **(cluster.node_limits or {}),
    }
    with open(path, "a", encoding="utf-8") as file:
        file.write("\n[limits]\n" + "".join(f"{key} = {value}\n" for key, value in limits.items()))
        file.flush()
        os.fsync(file.fileno())


def _check_options(directory: Path, options: AllianceOptions) -> None:
    if options.nodes_per_bank not in (1, 3, 5):
        raise InvalidRequestError(f"a bank has 1, 3 or 5 nodes, not {options.nodes_per_bank}")
    if not 1 <= options.node_count <= NODE_COUNT_MAX:
        raise InvalidRequestError(
            f"an alliance has 1 to {NODE_COUNT_MAX} nodes, not {options.node_count}"
        )
    if options.data_directory is not None:
        if options.synthetic_row_count is not None:
            raise InvalidRequestError("give either a data directory or a synthetic row count")
        if not any(any((options.data_directory / b).glob("*.parquet")) for b in options.banks):
            raise InvalidRequestError(
                f"{options.data_directory} holds no file named <bank>/<table>.parquet, "
                f"such as {options.banks[0]}/transactions.parquet"
            )
    if options.policy is not None:
        parse_policy(options.policy)
    if (directory / layout.CLUSTER_FILE_NAME).exists() or (directory / "nodes").exists():
        raise ConflictError(f"{directory} already holds an alliance; delete it or choose another")


def _allocate_endpoints(directory: Path, options: AllianceOptions) -> list[Endpoint]:
    ports = allocate_ports(directory, options.node_count * PORTS_PER_NODE)
    return [
        Endpoint(layout.LOCAL_HOST, ports[first], ports[first + 1], ports[first + 2])
        for first in range(0, len(ports), PORTS_PER_NODE)
    ]


def _spread_endpoints(options: AllianceOptions) -> list[Endpoint]:
    endpoints = []
    node_counts: Counter[str] = Counter()
    for host in islice(cycle(options.hosts), options.node_count):
        port = options.base_port + node_counts[host] * PORTS_PER_NODE
        node_counts[host] += 1
        endpoints.append(Endpoint(host, port, port + 1, port + 2, "0.0.0.0"))
    last_port = max(endpoint.api_port for endpoint in endpoints)
    if last_port >= AUTOMATIC_PORTS.stop:
        raise InvalidRequestError(
            f"base port {options.base_port} needs ports up to {last_port}; "
            f"choose a lower one, since ports from {AUTOMATIC_PORTS.stop} are ephemeral"
        )
    return endpoints


def _write_profiles(
    directory: Path, identity: MemberIdentity, node_directories: list[Path]
) -> None:
    member, ca_certificate = identity.info.name, identity.info.ca_certificate
    for user, token in create_bootstrap_tokens(node_directories, USERS).items():
        profile = Profile(
            member=member, urls=tuple(identity.api_urls), ca_certificate=ca_certificate, token=token
        )
        write_profile(layout.get_profile_path(directory, member, user), profile)
    layout.get_ca_path(directory, member).write_text(ca_certificate)
