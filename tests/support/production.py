"""Operates members through the documented commands only, each node on its own loopback address."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import consentry

COMMAND = str(Path(sys.executable).with_name("consentry"))
TIMEOUT_SECONDS = 120
POLICY = """
trusted_escrows: ["*"]
host_for: ["*"]
rules: [{name: fraud, when: 'contract.purpose == "fraud_investigation"', action: approve}]
"""

_host_numbers = itertools.count(1)


def allocate_host():
    """Return a loopback address that no concurrent test process uses."""
    high, low = divmod(os.getpid() % (254 * 256), 256)
    return f"127.{high + 1}.{low}.{next(_host_numbers)}"


def run_command(*arguments, exit_code=0):
    """Return the JSON output on success, and all output otherwise."""
    process = subprocess.run(
        [COMMAND, *map(str, arguments), "--json"],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    output = process.stdout + process.stderr
    assert process.returncode == exit_code, output
    return output if exit_code else json.loads(process.stdout)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)


class Bank:
    def __init__(self, root, name, node_count):
        self.name = name
        self.root = root / name
        self.member_directory = self.root / "member"
        self.hosts = [allocate_host() for _ in range(node_count)]
        self.processes = {}
        options = [f"--node={host}" for host in self.hosts]
        summary = run_command("member", "init", self.member_directory, "--name", name, *options)
        self.member_file, self.fingerprint = summary["member_file"], summary["fingerprint"]
        self.profiles = {"admin": summary["admin_profile"]}
        self.node_directories = [self.root / f"machine_{index}" for index in range(node_count)]
        for source, target in zip(summary["node_directories"], self.node_directories, strict=True):
            shutil.move(source, target)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for index in list(self.processes):
            self.kill_node(index)

    def run_as(self, role, *arguments, exit_code=0):
        return run_command(*arguments, "--profile", self.profiles[role], exit_code=exit_code)

    def connect(self, role):
        return consentry.connect(self.profiles[role], timeout_seconds=TIMEOUT_SECONDS)

    def start_nodes(self, indexes=None, expected_state="ready"):
        indexes = range(len(self.hosts)) if indexes is None else indexes
        for index in indexes:
            with self.get_log_path(index).open("a") as log_file:
                arguments = [COMMAND, "node", "run", self.node_directories[index]]
                self.processes[index] = subprocess.Popen(arguments, stderr=log_file)
        for index in indexes:
            wait_until(lambda index=index: self.get_state(index) == expected_state)

    def get_log_path(self, index):
        return self.root / f"node_{index}.log"

    def get_state(self, index):
        assert self.processes[index].poll() is None, self.get_log_path(index).read_text()
        arguments = [COMMAND, "node", "status", self.node_directories[index], "--json"]
        return json.loads(subprocess.run(arguments, capture_output=True).stdout)["state"]

    def stop_node(self, index):
        self.processes[index].terminate()
        assert self.processes[index].wait(TIMEOUT_SECONDS) == 0
        del self.processes[index]

    def kill_node(self, index):
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def set_up(self, amounts):
        """Start the nodes, create users, apply a policy and load the table `payments`."""
        self.start_nodes()
        for role in ("analyst", "officer", "auditor"):
            self.profiles[role] = self.root / f"{role}.toml"
            self.run_as("admin", "token", "create", role, "--role", role, "-o", self.profiles[role])
        (self.root / "policy.yaml").write_text(POLICY)
        self.run_as("officer", "policy", "apply", self.root / "policy.yaml")
        (self.root / "payments.csv").write_text("\n".join(["amount", *map(str, amounts)]) + "\n")
        self.run_as("admin", "table", "load", "payments", self.root / "payments.csv")

    def add_to_roster(self, banks):
        files = [bank.member_file for bank in banks]
        options = [f"--fingerprint={bank.fingerprint}" for bank in banks]
        return self.run_as("admin", "roster", "add", *files, *options)

    def replace_node(self, index, *options):
        if index in self.processes:
            self.kill_node(index)
        self.node_directories[index] = self.root / f"replacement_{index}"
        arguments = [self.member_directory, index, "--output", self.node_directories[index]]
        self.fingerprint = run_command("member", "replace-node", *arguments, *options)[
            "fingerprint"
        ]
        self.start_nodes([index])


def create_contract(banks, escrow, **fields):
    return {
        "title": "Total payments",
        "purpose": "fraud_investigation",
        "owners": [bank.name for bank in banks],
        "escrows": [escrow.name],
        "sql": "SELECT sum(amount::BIGINT)::BIGINT AS total FROM alliance.payments",
        **fields,
    }


def fetch_total(run):
    return run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)["total"][0].as_py()
