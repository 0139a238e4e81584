"""Key changes with revoked or paused nodes, or an outdated identity.json, on real processes."""

import shutil
import signal
import threading

import pytest

from consentry.client.profile import load_profile
from consentry.model.membership import is_successor
from consentry.node.member_directory import MemberDirectory
from tests.integration.operations.test_key_recovery import end_recovery, get_document, restore_node
from tests.integration.operations.test_keys import change_keys
from tests.integration.operations.test_resize import join_banks, resize_bank, start_resized_bank
from tests.support.production import Bank, allocate_host, run_command


def test_recovery_does_not_end_with_blank_ledgers_beside_a_revoked_backup(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.set_up([1, 2])
        bank.stop_node(0)
        run_command("node", "backup", bank.node_directories[0], tmp_path / "backup")
        change_keys(bank, "revoke-node", 0)
        restore_node(bank, 0, tmp_path / "backup")
        for index in (1, 2):
            bank.kill_node(index)
            shutil.rmtree(path := bank.node_directories[index])
            run_command("member", "replace-node", bank.member_directory, index, "--output", path)
        bank.start_nodes(expected_state="waiting")
        assert "bank_a/0 runs with a revoked key" in end_recovery(bank, exit_code=1)

        bank.kill_node(0)
        run_command("member", "replace-node", bank.member_directory, 0, "-o", tmp_path / "keys")
        for name in ("node.pem", "roster.json", "secrets.json"):
            shutil.copy(tmp_path / "keys" / name, bank.node_directories[0])
        bank.start_nodes([0], expected_state="waiting")
        end_recovery(bank)
        with bank.connect("admin") as admin:
            assert [table.row_count for table in admin.list_tables()] == [2]


def test_repeated_revocation_skips_the_versions_that_a_rollback_has_lost(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank, Bank(tmp_path, "bank_b", 1) as peer:
        join_banks(bank, peer)
        directory = MemberDirectory(bank.member_directory)
        identity = directory.load_identity()
        for index, path in enumerate(bank.node_directories):
            bank.stop_node(index)
            shutil.copytree(path, tmp_path / f"snapshot_{index}")
        bank.start_nodes()
        for _ in range(2):
            change_keys(bank, "rotate-keys")
        lost_document = get_document(peer, bank.name)
        for index in range(3):
            bank.kill_node(index)
            bank.node_directories[index] = tmp_path / f"snapshot_{index}"
        directory.store_identity(identity.add_keys([2]))  # An interrupted first call
        bank.start_nodes()
        change_keys(bank, "revoke-node", 2, "--timeout", 15)
        document = get_document(peer, bank.name)
        assert is_successor(document, lost_document)
        assert [node.index for node in document.list_revoked_nodes(lost_document.version)] == [2]


def test_identity_from_an_interrupted_revocation_does_not_revoke_the_replacement(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.start_nodes()
        directory = MemberDirectory(bank.member_directory)
        directory.store_identity(saved_identity := directory.load_identity().add_keys([2]))
        change_keys(bank, "revoke-node", 2)
        bank.replace_node(2)
        version = directory.load_identity().version
        for arguments, expected_indexes in [(("rotate-keys",), []), (("revoke-node", 1), [1])]:
            directory.store_identity(saved_identity)
            assert change_keys(bank, *arguments)["state"] == "acknowledged"
            revoked_nodes = directory.load_identity().info.list_revoked_nodes(version)
            assert [node.index for node in revoked_nodes] == expected_indexes


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "stopped"])
def test_revocation_needs_no_replacement_of_an_earlier_revoked_node(tmp_path, is_running):
    with Bank(tmp_path, "bank_a", 5) as bank:
        bank.start_nodes()
        change_keys(bank, "revoke-node", 0)
        if is_running:  # A renewal clears `unissued_indexes`, so only the certificate tells.
            run_command("member", "renew", bank.member_directory)
        else:
            bank.kill_node(0)
        assert "for bank_a/0, bank_a/1." in change_keys(bank, "revoke-node", 1)["next_step"]

        bank.replace_node(0)
        assert MemberDirectory(bank.member_directory).load_identity().unissued_indexes == (1,)


@pytest.mark.parametrize("change", ["resize", "move"])
@pytest.mark.parametrize(
    "arguments", [("rotate-keys",), ("revoke-node", 2)], ids=["rotation", "revocation"]
)
def test_outdated_identity_adopts_the_current_addresses(tmp_path, change, arguments):
    with Bank(tmp_path, "bank_a", 1 if change == "resize" else 3) as bank:
        bank.set_up([1, 2])
        directory = MemberDirectory(bank.member_directory)
        outdated_identity = directory.load_identity()
        outdated_profile = directory.admin_profile_path.read_bytes()
        if change == "resize":
            bank.stop_node(0)
            hosts = [*bank.hosts, allocate_host(), allocate_host()]
            start_resized_bank(bank, hosts, resize_bank(bank, hosts))
        else:
            bank.hosts[1] = allocate_host()
            bank.replace_node(1, "--node", bank.hosts[1])
        expected = directory.load_identity()
        with bank.connect("admin") as admin:
            admin.publish_member_document(expected.info)
        directory.store_identity(outdated_identity)
        directory.admin_profile_path.write_bytes(outdated_profile)

        assert change_keys(bank, *arguments)["state"] == "acknowledged"
        identity = directory.load_identity()
        assert identity.endpoints == expected.endpoints
        assert is_successor(identity.info, expected.info)
        assert list(load_profile(directory.admin_profile_path).urls) == expected.api_urls


def test_rotation_waits_for_a_paused_node_within_its_timeout(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.start_nodes()
        process = bank.processes[1]
        process.send_signal(signal.SIGSTOP)
        timer = threading.Timer(20, process.send_signal, [signal.SIGCONT])
        timer.start()
        try:
            assert change_keys(bank, "rotate-keys", "--timeout", 60)["state"] == "acknowledged"
        finally:
            timer.cancel()
            process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("index", [0, 1])
def test_outdated_identity_keeps_no_address_of_a_running_revoked_node(tmp_path, index):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.start_nodes()
        directory = MemberDirectory(bank.member_directory)
        outdated_identity = directory.load_identity()
        outdated_profile = directory.admin_profile_path.read_bytes()
        change_keys(bank, "revoke-node", index)
        revoked_process = bank.processes.pop(index)
        try:
            bank.hosts[index] = allocate_host()
            bank.replace_node(index, "--node", bank.hosts[index])
            expected = directory.load_identity()
            with bank.connect("admin") as admin:
                admin.publish_member_document(expected.info)
            directory.store_identity(outdated_identity)
            directory.admin_profile_path.write_bytes(outdated_profile)

            assert change_keys(bank, "rotate-keys")["state"] == "acknowledged"
            assert directory.load_identity().endpoints == expected.endpoints
        finally:
            revoked_process.kill()
            revoked_process.wait()
