"""Starts, stops and disturbs an alliance whose nodes run on this machine."""

import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from consentry.client.blocking import Client, connect
from consentry.devtools import layout, ports, processes
from consentry.devtools.health import NodeState, get_node_states, wait_for_nodes
from consentry.devtools.layout import NodeEntry
from consentry.devtools.preparation import (
    AllianceOptions,
    prepare_alliance,
    replace_lost_directory,
    write_missing_limits,
)
from consentry.devtools.synthetic.dataset import Dataset
from consentry.model.errors import NotFoundError, UnavailableError
from consentry.policy.document import parse_policy
from consentry.policy.names import list_names

START_TIMEOUT_SECONDS = 600.0
_RECOVERY_TIMEOUT_SECONDS = 60.0
_SETUP_THREAD_COUNT = 16


class LocalAlliance:
    """A handle on the alliance in `directory`. As a context manager, it stops the alliance."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory).resolve()
        self._clients: dict[tuple[str, str], Client] = {}
        self._clients_lock = threading.Lock()

    @classmethod
    def create(cls, directory: str | os.PathLike[str], **options: Any) -> "LocalAlliance":
        """Prepare and start a new alliance. `options` are the fields of `AllianceOptions`."""
        alliance = cls(directory)
        prepare_alliance(alliance.directory, AllianceOptions(**options))
        alliance.start()
        return alliance

    def __enter__(self) -> "LocalAlliance":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def nodes(self) -> list[NodeEntry]:
        return layout.read_cluster_file(self.directory).nodes

    @property
    def banks(self) -> list[str]:
        return list(dict.fromkeys(node.member for node in self.nodes))

    @property
    def data_directory(self) -> Path:
        """The directory from which `<bank>/<table>.parquet` was loaded."""
        setup = layout.read_cluster_file(self.directory).setup
        return Path(setup.data_directory or self.directory / "data")

    @property
    def dataset(self) -> Dataset:
        """The parameters of the synthetic data."""
        setup = layout.read_cluster_file(self.directory).setup
        return Dataset(len(self.banks), setup.synthetic_row_count, setup.seed)

    def get_node(self, bank: str, index: int) -> NodeEntry:
        return _find_node(self.nodes, bank, index)

    def get_node_states(self) -> list[tuple[NodeEntry, NodeState]]:
        nodes = self.nodes
        return list(zip(nodes, get_node_states(self.directory, nodes), strict=True))

    def get_profile_path(self, bank: str, role: str = "analyst") -> Path:
        return layout.get_profile_path(self.directory, bank, role)

    def connect(self, bank: str, role: str = "analyst") -> Client:
        """Return a shared client, which `stop` and `close_clients` close."""
        with self._clients_lock:
            if (bank, role) not in self._clients:
                self._clients[bank, role] = connect(self.get_profile_path(bank, role))
            return self._clients[bank, role]

    def close_clients(self) -> None:
        with self._clients_lock:
            while self._clients:
                self._clients.popitem()[1].close()

    def start(self, host: str = layout.LOCAL_HOST) -> None:
        """Start the nodes of `host`, and return when they serve and their banks are set up.

        A bank's first start needs all its nodes, so all hosts must be started at about one time.
        The host of a bank's node 0 applies its policy and loads its tables.
        """
        all_nodes = self.nodes
        nodes = [node for node in all_nodes if node.host == host]
        if not nodes:
            hosts = ", ".join(dict.fromkeys(node.host for node in all_nodes))
            raise NotFoundError(f"no node is on host {host!r}; the hosts are {hosts}")
        was_running = any(node.is_running for node in all_nodes)
        try:
            nodes = self._launch([(node.member, node.index) for node in nodes])
            initialized_members = layout.read_cluster_file(self.directory).initialized_members
            banks = [
                n.member for n in nodes if n.index == 0 and n.member not in initialized_members
            ]
            self._generate_data(banks)
            wait_for_nodes(self.directory, nodes, ["serving"], START_TIMEOUT_SECONDS)
            self._initialize_banks(banks)
        except BaseException:
            if not was_running:
                self.stop()
            raise

    def stop(self) -> None:
        """Stop every process of the alliance on this machine. The data stays."""
        self.close_clients()
        processes.stop_processes(self.directory)
        ports.release_ports(self.directory)

    def start_nodes(self, node_ids: Sequence[tuple[str, int]]) -> None:
        """Start the (bank, index) nodes that are not running, and wait until they serve.

        A node that cannot recover until more of its peers run is only awaited until it listens.
        """
        nodes = self._launch(node_ids)
        wait_for_nodes(self.directory, nodes, ["serving", "recovering"], START_TIMEOUT_SECONDS)
        banks = {node.member for node in nodes}
        peers = [node for node in self.nodes if node.member in banks]
        states: dict[str, list[NodeState]] = {bank: [] for bank in banks}
        for peer, state in zip(peers, get_node_states(self.directory, peers), strict=True):
            states[peer.member].append(state)
        recovering_nodes = [
            peer
            for peer in peers
            if states[peer.member][peer.index] == "recovering" and _can_recover(states[peer.member])
        ]
        wait_for_nodes(self.directory, recovering_nodes, ["serving"], _RECOVERY_TIMEOUT_SECONDS)

    def restart_node(self, bank: str, index: int) -> None:
        """Kill the node if it runs, and start it again on the same directory."""
        self.kill_node(bank, index)
        self.start_nodes([(bank, index)])

    def kill_node(self, bank: str, index: int) -> None:
        """Kill the node and its workers, and return once the node's process is gone."""
        node = self.get_node(bank, index)
        signal_node(node, signal.SIGKILL)
        processes.wait_until(
            lambda: not node.is_running, _RECOVERY_TIMEOUT_SECONDS, lambda: f"node {node} to exit"
        )

    def pause_node(self, bank: str, index: int) -> None:
        signal_node(self.get_node(bank, index), signal.SIGSTOP)

    def resume_node(self, bank: str, index: int) -> None:
        signal_node(self.get_node(bank, index), signal.SIGCONT)

    def _launch(self, node_ids: Iterable[tuple[str, int]]) -> list[NodeEntry]:
        with layout.update_cluster_file(self.directory) as cluster:
            nodes = [_find_node(cluster.nodes, bank, index) for bank, index in node_ids]
            if stopped_nodes := [node for node in nodes if not node.is_running]:
                local_nodes = [node for node in cluster.nodes if node.host == layout.LOCAL_HOST]
                ports.reserve_ports(self.directory, [p for n in local_nodes for p in n.ports])
                for node in stopped_nodes:
                    replace_lost_directory(self.directory, cluster, node)
                    write_missing_limits(cluster, node)
                is_restart = any(node.is_running for node in cluster.nodes)
                _fork_nodes(self.directory, stopped_nodes, is_restart)
        return nodes

    def _generate_data(self, banks: list[str]) -> None:
        setup = layout.read_cluster_file(self.directory).setup
        if banks and setup.data_directory is None and setup.synthetic_row_count:
            # Imported here because DuckDB and Arrow would slow every other cluster command.
            from consentry.devtools.synthetic.generator import write_dataset

            numbers = [number for number, bank in enumerate(self.banks, 1) if bank in banks]
            write_dataset(self.dataset, self.data_directory, numbers)

    def _initialize_banks(self, banks: list[str]) -> None:
        parsed = parse_policy(layout.read_cluster_file(self.directory).setup.policy)
        # All banks share one policy, whichever tables each of them holds now or loads later.
        names = dict.fromkeys([*parsed.intended_names, *list_names(parsed)])
        policy = msgspec.to_builtins(msgspec.structs.replace(parsed, intended_names=tuple(names)))
        data_directory = self.data_directory

        def initialize_bank(bank: str) -> None:
            with connect(self.get_profile_path(bank, "officer")) as officer:
                officer.apply_policy(policy)
            with connect(self.get_profile_path(bank, "admin")) as admin:
                for path in sorted((data_directory / bank).glob("*.parquet")):
                    admin.load_table(path.stem, path, mode="replace")

        with ThreadPoolExecutor(_SETUP_THREAD_COUNT) as executor:
            list(executor.map(initialize_bank, banks))
        with layout.update_cluster_file(self.directory) as cluster:
            cluster.initialized_members += banks


def signal_node(node: NodeEntry, signal_number: int) -> None:
    """Send a signal to the process group of a running node, which includes its workers."""
    if node.pid is not None and node.is_running:
        with suppress(ProcessLookupError):
            os.killpg(node.pid, signal_number)


def _find_node(nodes: list[NodeEntry], bank: str, index: int) -> NodeEntry:
    for node in nodes:
        if node.member == bank and node.index == index:
            return node
    raise NotFoundError(f"no node {bank}/{index}; the nodes are {nodes[0]} to {nodes[-1]}")


def _can_recover(states: list[NodeState]) -> bool:
    """Return whether a recovering node of a bank with these node states can become active."""
    are_all_up = all(state in ("serving", "recovering") for state in states)
    return are_all_up or states.count("serving") > len(states) // 2


def _fork_nodes(directory: Path, nodes: list[NodeEntry], is_restart: bool) -> None:
    """Start a supervisor for `nodes`, and store their process identities in them.

    With `is_restart`, it stays in the caller's session. Linux gives each session an equal share of
    busy cores, so one session per restart would starve the nodes of the first start.
    """
    log_path = directory / "supervisor.log"
    with open(log_path, "ab") as log_file:
        report = subprocess.run(
            [sys.executable, "-m", "consentry.devtools.supervisor"]
            + [node.data_directory for node in nodes],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=log_file,
            cwd="/",
            env={**os.environ, processes.MARKER_VARIABLE: str(directory)},
            start_new_session=not is_restart,
            process_group=0 if is_restart else None,
        ).stdout.splitlines()
    if len(report) != len(nodes):
        raise UnavailableError(f"the supervisor failed; {log_path} holds:\n{log_path.read_text()}")
    for node, line in zip(nodes, report, strict=True):
        node.pid, node.start_ticks = map(int, line.split())
