"""Writes an alliance with archives, holds, saved steps and retained cells, for later releases.

`python -m tests.integration.formats.stored_alliance tests/integration/formats/<release>.tar.xz`
The file contains the keys and tokens of that alliance, which exists only in this test.
"""

import os
import shutil
import ssl
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.health import wait_for_nodes
from consentry.devtools.preparation import DEFAULT_POLICY
from consentry.devtools.processes import wait_until
from consentry.node.backup import copy_node_directory
from tests.integration.formats.stored_member import BANK, CONTRACT, PAYMENTS

# The `faketime` command fails if a killed process with the same id has left its semaphore.
FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
X509_V_FLAG_NO_CHECK_TIME = 0x200000
HELD_BANK = "bank_02"
SAVING_CONTRACT = {**CONTRACT, "escrows": [BANK], "valid_for": "7d"}
RETAINING_CONTRACT = {
    **SAVING_CONTRACT,
    "title": "Retained",
    "sql": "FROM bank_01.fees ORDER BY paid_on",
    "reuse": None,
}
RETENTION = {
    "table": "fees",
    "columns": ["*"],
    "escrows": ["*"],
    "purposes": ["*"],
    "retention": "7d",
}
OPTIONS = {
    "bank_count": 2,
    "nodes_per_bank": 3,
    "synthetic_row_count": 0,
    "policy": {**DEFAULT_POLICY, "retained_inputs": [RETENTION]},
    "hosts": ["127.0.0.1"],
    "base_port": 14040,  # The stored rosters name the ports, so they are outside `AUTOMATIC_PORTS`.
    "node_memory_bytes": 1 << 30,
    "node_thread_count": 2,
    "node_job_count": 2,
}


def shift_node_clocks(offset_seconds):
    """Return a context in which new processes have a shifted wall clock."""
    return mock.patch.dict(
        os.environ,
        LD_PRELOAD=os.fspath(FAKETIME_LIBRARY),
        FAKETIME=f"{offset_seconds:+.0f}",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )


def restore_member(alliance, bank):
    nodes = [node for node in alliance.nodes if node.member == bank]
    for node in nodes:
        alliance.kill_node(bank, node.index)
        copy_node_directory(Path(node.data_directory), alliance.directory / "backup")
        shutil.rmtree(node.data_directory)
        (alliance.directory / "backup").rename(node.data_directory)
    nodes = alliance._launch([(bank, node.index) for node in nodes])
    wait_for_nodes(alliance.directory, nodes, ["recovering"], 60)
    time.sleep(3)  # The nodes must have asked each other for their state.
    alliance.connect(bank, "admin").end_recovery_wait("restored")
    alliance.start()


def has_archived(node):
    return "deleted archived rows" in Path(node.data_directory, "node.log").read_text()


def create_backdated_alliance(directory, options):
    with shift_node_clocks(-45 * 86400):  # The certificates must be valid on that day too.
        # Under libfaketime 0.9.10, `time.sleep` fails with EINVAL.
        code = "import select, time; time.sleep = lambda s: select.select([], [], [], s); "
        code += f"from {LocalAlliance.__module__} import LocalAlliance as A; "
        subprocess.check_call(
            [sys.executable, "-c", f"{code}A.create({directory!r}, **{options!r})"]
        )


def archive_history(alliance):
    """Restart a backdated alliance at the real time, and wait until its first bank has archived."""
    alliance.stop()
    alliance.start()
    wait_until(lambda: all(map(has_archived, alliance.nodes[:3])), 120, lambda: "archiving")


def pack_alliance(alliance, path):
    alliance.close_clients()
    for node in alliance.nodes:
        alliance.kill_node(node.member, node.index)
    with tarfile.open(path, "w:xz") as archive:
        archive.add(
            alliance.directory, ".", filter=lambda e: None if e.name.endswith(".log") else e
        )


@contextmanager
def start_packed_alliance(path, directory):
    """Extract `path` into `directory`, and start its nodes at an hour after it was written."""
    with tarfile.open(path) as archive:
        archive.extractall(directory)
        written_at = max(entry.mtime for entry in archive)
    load_verify_locations = ssl.SSLContext.load_verify_locations

    def load_without_expiry(context, *arguments, **options):
        # This process has the real time, at which the stored certificates may have expired.
        context.verify_flags |= X509_V_FLAG_NO_CHECK_TIME
        load_verify_locations(context, *arguments, **options)

    with (
        mock.patch.object(ssl.SSLContext, "load_verify_locations", load_without_expiry),
        LocalAlliance(directory) as alliance,
    ):
        with shift_node_clocks(written_at + 3600 - time.time()):
            alliance.start()
        yield alliance


def write_alliance(path):
    with tempfile.TemporaryDirectory() as directory, LocalAlliance(directory) as alliance:
        create_backdated_alliance(directory, OPTIONS)
        for table in ("payments", "fees"):
            alliance.connect(BANK, "admin").load_table(table, PAYMENTS, idempotency_key=table)
        contract = {**SAVING_CONTRACT, "title": "Archived", "reuse": None}
        alliance.connect(BANK).submit(contract, idempotency_key="archived").fetch_result(60)
        alliance.connect(BANK, "officer").revoke(purpose="research", in_advance=True)
        archive_history(alliance)

        restore_member(alliance, BANK)
        alliance.connect(BANK, "officer").end_hold()
        for contract in (SAVING_CONTRACT, RETAINING_CONTRACT):
            alliance.connect(BANK).submit(contract).fetch_result(60)
        officer = alliance.connect(BANK, "officer")
        wait_until(lambda: len({h.kind for h in officer.list_holdings()}) == 3, 60, lambda: "cells")
        restore_member(alliance, HELD_BANK)
        pack_alliance(alliance, path)


if __name__ == "__main__":
    write_alliance(sys.argv[1])
