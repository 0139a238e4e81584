"""Starts real nodes, injects faults into them, and rotates and revokes their keys."""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import urlsplit

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import get_identity_path, get_member_path, read_cluster_file
from consentry.devtools.preparation import AllianceOptions, prepare_alliance, replace_lost_directory
from tests.promises.model import BANKS
from tests.support.alliances import wait_until
from tests.support.thresholds import LOW_THRESHOLDS

NODES_PER_BANK = 3  # Per bank
SINGLE_NODE_FAULT_KINDS = ["erase", "rotate", "revoke"]
_COMMAND = Path(sys.executable).with_name("consentry")
_PENDING_EXIT_CODE = 4
_CLONE_NEWNET = 0x40000000
_FIRST_GROUP_ID = 61_000
_LIMITS = {"memory_bytes": 1 << 30, "thread_count": 1, "job_count": 3, "partition_bytes": 200_000}
# Tables of 10,000 rows get part ranges, cached scans and stages.
_THRESHOLDS = LOW_THRESHOLDS | {
    name: value * 300 for name, value in LOW_THRESHOLDS.items() if value >= 8
}
_THRESHOLDS["fetched_input_memory_share_max"] = 0.0003


class Cluster(LocalAlliance):
    def __init__(self, directory, has_partitions=False):
        """With `has_partitions`, moves the calling thread to a new network namespace."""
        super().__init__(directory)
        self.fault_kinds = ["kill", "stop", "pause"]
        if has_partitions:
            if ctypes.CDLL(None).unshare(_CLONE_NEWNET):
                raise PermissionError("partitions need root, to create a network namespace")
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            self.fault_kinds.append("partition")

    def start_new(self, limits=_LIMITS, thresholds=_THRESHOLDS):
        options = AllianceOptions(
            bank_count=len(BANKS), nodes_per_bank=NODES_PER_BANK, synthetic_row_count=0
        )
        prepare_alliance(self.directory, options)
        self._sections = {"limits": limits, "thresholds": thresholds}
        for node in self.nodes:
            self._write_settings(node)
        self._start_processes([(node.member, node.index) for node in self.nodes])
        self.start()

    @contextmanager
    def inject_fault(self, kind, node_ids):
        """Keep the fault `kind` on the (bank, index) nodes until the context exits."""
        bank, index = node_ids[0]
        if kind == "rotate":
            self._change_keys(bank, "rotate-keys")
        elif kind == "revoke":  # The node keeps running, as a stolen one would.
            self._change_keys(bank, "revoke-node", str(index))
        elif kind == "partition":
            assert kind in self.fault_kinds, "a partition needs has_partitions=True"
            rules = "".join(map(self._format_drop_rules, node_ids))
            chain = f"chain output {{\ntype filter hook output priority 0\n{rules}}}"
            _run_nft(f"table inet faults {{\n{chain}\n}}")
        elif kind == "stop":  # Each node hands its ledger off, if a majority is still running.
            for node in (self.get_node(*node_id) for node_id in node_ids):
                os.kill(node.pid, signal.SIGTERM)
                wait_until(lambda node=node: not node.is_running)
        else:
            for node_id in node_ids:
                (self.pause_node if kind == "pause" else self.kill_node)(*node_id)
        try:
            yield
        finally:
            if kind == "partition":
                _run_nft("delete table inet faults")
            elif kind == "pause":
                for node_id in node_ids:
                    self.resume_node(*node_id)
            elif kind != "rotate":
                for node_id in node_ids if kind in ("erase", "revoke") else ():
                    self.kill_node(*node_id)
                    node = self.get_node(*node_id)
                    shutil.rmtree(node.data_directory)
                    replace_lost_directory(self.directory, read_cluster_file(self.directory), node)
                    self._write_settings(node)
                self._start_processes(node_ids)

    def _change_keys(self, bank, command, *arguments):
        """The command needs a member directory, which a local alliance lacks."""
        paths = {
            "identity.json": get_identity_path(self.directory, bank),
            "member.json": get_member_path(self.directory, bank),
        }
        with TemporaryDirectory(dir=self.directory) as directory:
            for name, path in paths.items():
                shutil.copy(path, Path(directory, name))
            options = [
                "--yes",
                "--timeout",
                "10",
                "--profile",
                self.get_profile_path(bank, "admin"),
            ]
            command = [_COMMAND, "member", command, directory, *arguments, *options]
            process = subprocess.run(command, capture_output=True, text=True, check=False)
            assert process.returncode in (0, _PENDING_EXIT_CODE), process.stderr
            for name, path in paths.items():
                shutil.copy(Path(directory, name), path)

    def _write_settings(self, node):
        with Path(node.data_directory, "node.toml").open("a") as file:
            for section, values in self._sections.items():
                file.write(f"\n[{section}]\n")
                file.writelines(f"{name} = {value}\n" for name, value in values.items())

    def _start_processes(self, node_ids):
        def start_process(node_id):
            # The packet filter identifies a node's outgoing connections by its group id.
            group_id = _get_group_id(*node_id) if "partition" in self.fault_kinds else os.getgid()
            command = [_COMMAND, "cluster", "start-node"]
            command += map(str, [self.directory, *node_id])
            subprocess.run(command, check=True, group=group_id, stdout=subprocess.DEVNULL)

        with ThreadPoolExecutor(len(node_ids)) as executor:
            list(executor.map(start_process, node_ids))
        self.start_nodes(node_ids)  # Waits for their recovery

    def _format_drop_rules(self, node_id):
        """Clients can still reach the node."""
        node = self.get_node(*node_id)
        api_port = urlsplit(node.api_url).port
        ports = ", ".join(str(port) for port in node.ports if port != api_port)
        return (
            f"meta skgid {_get_group_id(*node_id)} tcp sport != {api_port} drop\n"
            f"tcp dport {{ {ports} }} drop\ntcp sport {{ {ports} }} drop\n"
        )


def _get_group_id(bank, index):
    return _FIRST_GROUP_ID + BANKS.index(bank) * NODES_PER_BANK + index


def _run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
