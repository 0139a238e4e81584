"""Nodes recover after moves, replacements and a failed certificate reload."""

import shutil
import signal

from tests.support.production import (
    Bank,
    allocate_host,
    run_command,
    wait_until,
)
from tests.unit.node.test_backup import assert_backup_fails, corrupt_secret, remove_secrets_checksum


def test_nodes_find_their_moved_peers(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        run_command("node", "backup", bank.node_directories[0], tmp_path / "backup")
        bank.start_nodes()
        for index in (1, 2):
            bank.replace_node(index, "--node", allocate_host())
        for index in range(3):
            bank.kill_node(index)
        bank.start_nodes()  # No roster has the new addresses.

        bank.add_to_roster([bank])
        for index in range(3):
            bank.stop_node(index)
        bank.start_nodes()
        bank.kill_node(0)
        shutil.rmtree(bank.node_directories[0])
        run_command("node", "restore", tmp_path / "backup", bank.node_directories[0])
        bank.start_nodes([0])


def test_admin_ends_the_recovery_of_replacements_only(tmp_path):
    with Bank(tmp_path, "bank_a", 1) as bank:
        directory = bank.node_directories[0]
        shutil.rmtree(directory)
        run_command("member", "replace-node", bank.member_directory, 0, "--output", directory)
        bank.start_nodes(expected_state="waiting")
        bank.run_as("admin", "node", "end-recovery", "--reason", "disk lost", "--yes")
        wait_until(lambda: bank.get_state(0) == "ready")


def test_backup_verifies_an_old_storage_key_once_the_node_has_started(tmp_path):
    with Bank(tmp_path, "bank_a", 1) as bank:
        directory = bank.node_directories[0]
        remove_secrets_checksum(directory)
        bank.start_nodes()
        bank.stop_node(0)
        corrupt_secret(directory, "storage_key")
        assert_backup_fails(directory, tmp_path, "secrets.json")


def test_truncated_certificate_leaves_the_old_one_in_use(tmp_path):
    with Bank(tmp_path, "bank_a", 1) as bank:
        bank.start_nodes()
        run_command("member", "renew", bank.member_directory)
        data = (bank.member_directory / "renewed" / "node_0" / "node.pem").read_bytes()
        (bank.node_directories[0] / "node.pem").write_bytes(data[:-60])
        bank.processes[0].send_signal(signal.SIGHUP)
        wait_until(lambda: "cannot reload" in bank.get_log_path(0).read_text())
        assert bank.get_state(0) == "ready"
