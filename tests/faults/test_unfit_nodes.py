"""Nodes on a kernel without Landlock, and on a Python that lacks some system calls."""

import subprocess
import sys
from contextlib import ExitStack

from tests.support.alliances import create_contract, create_policy, wait_until

# A seccomp filter makes landlock_create_ruleset(2) fail with ENOSYS, also in child processes.
RUN_WITHOUT_LANDLOCK = """
import ctypes, pathlib, struct, sys
from consentry.node.process import run_node
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 444), (0x06, 0, 0, 0x50000 | 38), (0x06, 0, 0, 0x7FFF0000)]
program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(*map(ctypes.c_long, (38, 1, 0, 0, 0))) == 0
assert prctl(*map(ctypes.c_long, (22, 2)), struct.pack("HP", 4, ctypes.addressof(program))) == 0
run_node(pathlib.Path(sys.argv[1]))
"""
# conda-forge builds Python against a C library that predates these calls.
SITE_CUSTOMIZATION = """
import os, signal
for module, name in [(os, "memfd_create"), (os, "pidfd_open"), (signal, "pidfd_send_signal")]:
    vars(module).pop(name, None)
"""


def get_node_status(node):
    command = [sys.executable, "-c", "from consentry.cli.main import main; main()"]
    command += ["node", "status", node.data_directory]
    return subprocess.run(command, capture_output=True, text=True).stdout


def test_nodes_without_landlock_say_so_and_leave_their_work_to_another(create_alliance):
    alliance = create_alliance(bank_count=1, nodes_per_bank=3, policy=create_policy())
    contract = create_contract(owners=["bank_01"], escrows=["bank_01"])
    expected = alliance.connect("bank_01").submit(contract).fetch_result(60)
    with ExitStack() as stack:
        for index in (0, 1):  # Callers prefer these as approver and escrow
            node = alliance.get_node("bank_01", index)
            alliance.kill_node("bank_01", index)
            command = [sys.executable, "-c", RUN_WITHOUT_LANDLOCK, node.data_directory]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
            wait_until(lambda node=node: "no_sandbox" in get_node_status(node))
        for _ in range(3):
            alliance.close_clients()
            assert alliance.connect("bank_01").submit(contract).fetch_result(60).equals(expected)


def test_node_needs_no_optional_function_of_python(create_alliance, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    alliance = create_alliance(bank_count=1, nodes_per_bank=1, policy=create_policy())
    contract = create_contract(owners=["bank_01"], escrows=["bank_01"])
    assert alliance.connect("bank_01").submit(contract).fetch_result(60).num_rows > 0
