"""Key changes after a replacement or a restore, on real processes."""

import shutil

import pytest

from consentry.model.membership import is_successor
from consentry.node.member_directory import MemberDirectory
from tests.integration.operations.test_keys import change_keys
from tests.integration.operations.test_resize import join_banks
from tests.support.production import (
    Bank,
    create_contract,
    fetch_total,
    run_command,
    wait_until,
)


def get_document(bank, name):
    with bank.connect("admin") as admin:
        return next(item.member for item in admin.get_roster().entries if item.member.name == name)


def end_recovery(bank, exit_code=0):
    arguments = ("node", "end-recovery", "--reason", "site lost", "--yes")
    return bank.run_as("admin", *arguments, exit_code=exit_code)


def restore_node(bank, index, backup):
    shutil.rmtree(bank.node_directories[index])
    run_command("node", "restore", backup, bank.node_directories[index])


def test_revocation_after_a_replacement_ends_the_key_of_the_replacement(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank, Bank(tmp_path, "bank_b", 1) as peer:
        join_banks(bank, peer)
        peer.kill_node(0)
        bank.kill_node(2)
        change_keys(bank, "revoke-node", 2, "--timeout", 0, exit_code=4)
        bank.replace_node(2)
        verify_key = get_document(bank, bank.name).get_latest_key(2).verify_key
        peer.start_nodes()
        assert change_keys(bank, "revoke-node", 2)["state"] == "acknowledged"
        keys = {key.verify_key: key for key in get_document(peer, bank.name).keys}
        assert keys[verify_key].is_revoked


@pytest.mark.parametrize("move_count", [0, 6], ids=["earlier_version", "later_version"])
def test_one_rotation_recovers_the_keys_that_a_restore_has_lost(tmp_path, move_count):
    with Bank(tmp_path, "bank_a", 1) as bank, Bank(tmp_path, "bank_b", 1) as peer:
        join_banks(bank, peer)
        directory = MemberDirectory(bank.member_directory)
        identity = directory.load_identity()
        run_command("node", "backup", bank.node_directories[0], tmp_path / "backup")
        for _ in range(2):
            change_keys(bank, "rotate-keys")
        bank.run_as("officer", "revoke", "--table", "payments")
        lost_document = get_document(peer, bank.name)

        bank.kill_node(0)
        restore_node(bank, 0, tmp_path / "backup")
        for _ in range(move_count):
            identity = identity.move_node(0, identity.endpoints[0])
        directory.store_identity(identity)
        bank.start_nodes(expected_state="waiting")
        end_recovery(bank)
        assert change_keys(bank, "rotate-keys")["state"] == "acknowledged"
        document = get_document(peer, bank.name)
        assert document == directory.load_identity().info
        assert is_successor(document, lost_document)
        wait_until(lambda: bank.run_as("officer", "hold")["restored_revocations"])
        bank.run_as("officer", "hold", "end", "--yes")
        with bank.connect("analyst") as analyst:
            assert fetch_total(analyst.submit(create_contract([peer], peer))) == 30


def test_recovery_does_not_end_without_a_running_node_of_an_earlier_rotation(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.set_up([1, 2])
        bank.stop_node(0)
        run_command("node", "backup", bank.node_directories[0], tmp_path / "backup")
        bank.start_nodes([0])
        for _ in range(5):  # The backup's key is then not in the first batch of credentials.
            change_keys(bank, "rotate-keys")
        for index in range(3):
            bank.kill_node(index)
        restore_node(bank, 0, tmp_path / "backup")
        for index in (1, 2):
            shutil.rmtree(path := bank.node_directories[index])
            run_command("member", "replace-node", bank.member_directory, index, "--output", path)
        bank.start_nodes(expected_state="waiting")
        assert "bank_a/0 runs" in end_recovery(bank, exit_code=1)
        assert "majority" in change_keys(bank, "rotate-keys", exit_code=1)
        end_recovery(bank)
        with bank.connect("admin") as admin:
            assert [(table.name, table.row_count) for table in admin.list_tables()] == [
                ("payments", 2)
            ]
