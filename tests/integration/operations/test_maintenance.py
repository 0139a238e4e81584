"""Backups, disaster recovery and refused roster changes."""

import json
import shutil
from pathlib import Path

import pytest

from consentry import RefusedError
from tests.support.production import (
    Bank,
    allocate_host,
    create_contract,
    fetch_total,
    run_command,
    wait_until,
)


def test_restore_never_revives_a_revoked_contract(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.set_up([1, 2])
        contract = create_contract([bank], escrow=bank, max_runs=10)
        with bank.connect("analyst") as analyst:
            run = analyst.submit(contract)
            assert fetch_total(run) == 3

        def check_contract_is_refused():
            with bank.connect("analyst") as analyst, pytest.raises(RefusedError) as refusal:
                fetch_total(analyst.start_run(run.contract_id))
            assert refusal.value.reason == "revoked"

        def restore_node(index):
            shutil.rmtree(bank.node_directories[index])
            run_command("node", "restore", backups[index], bank.node_directories[index])

        backups = [tmp_path / f"backup_{index}" for index in range(3)]
        directory = bank.node_directories[0]
        assert "in use" in run_command("node", "run", directory, exit_code=1)
        for index in range(3):
            bank.stop_node(index)
            run_command("node", "backup", bank.node_directories[index], backups[index])
            bank.start_nodes([index])
        bank.run_as("officer", "revoke", "--contract-id", run.contract_id)
        end_recovery = ("admin", "node", "end-recovery", "--reason", "site lost", "--yes")
        assert "not waiting for recovery" in bank.run_as(*end_recovery, exit_code=1)

        # One restored node catches up from its peers.
        bank.kill_node(0)
        restore_node(0)
        bank.start_nodes([0])
        bank.kill_node(1)
        check_contract_is_refused()

        # No backup holds the revocation, so a wholly restored member waits for its operator.
        bank.kill_node(0)
        bank.kill_node(2)
        for index in range(3):
            restore_node(index)
        bank.start_nodes(expected_state="waiting")
        assert "admin" in bank.run_as("officer", *end_recovery[1:], exit_code=1)
        assert [bank.get_state(index) for index in range(3)] == ["waiting"] * 3
        bank.run_as(*end_recovery)
        wait_until(lambda: all(bank.get_state(index) == "ready" for index in range(3)))
        check_contract_is_refused()
        with bank.connect("analyst") as analyst:
            waiting = analyst.submit(contract)
            with pytest.raises(TimeoutError):
                waiting.wait(timeout_seconds=1)
            assert bank.run_as("auditor", "hold")["is_held"]
            assert "officer" in bank.run_as("admin", "hold", "end", "--yes", exit_code=1)
            assert bank.run_as("officer", "hold", "end", "--yes")["confirmed_by"] == ["officer"]
            assert fetch_total(waiting) == 3
        check_contract_is_refused()
        (event,) = bank.run_as("auditor", "audit", "list", "--kind", "forced_recovery")
        assert (event["user"], event["details"]["reason"]) == ("admin", "site lost")


def test_replacement_at_a_new_address_ends_a_recovery_wait_without_voiding(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.set_up([1, 2])
        with bank.connect("analyst") as analyst:
            run = analyst.submit(create_contract([bank], escrow=bank, max_runs=3))
            assert fetch_total(run) == 3

        def restart_survivors(expected_state):
            for index in (0, 1):
                bank.kill_node(index)
            bank.start_nodes([0, 1], expected_state)

        bank.kill_node(2)
        restart_survivors("waiting")
        bank.replace_node(2, "--node", allocate_host())
        wait_until(lambda: all(bank.get_state(index) == "ready" for index in range(3)))
        restart_survivors("ready")  # The roster still has the old address.
        bank.add_to_roster([bank])
        restart_survivors("ready")
        with bank.connect("analyst") as analyst:
            assert fetch_total(analyst.get_run(run.run_id)) == 3
            assert fetch_total(analyst.start_run(run.contract_id)) == 3
        assert not bank.run_as("officer", "hold")["is_held"]


def test_invalid_roster_changes_are_refused_with_their_cause(tmp_path):
    with Bank(tmp_path, "bank_a", 1) as bank, Bank(tmp_path, "bank_b", 1) as other:
        bank.start_nodes()
        own_file, other_file = (json.loads(Path(b.member_file).read_text()) for b in (bank, other))
        path = tmp_path / "edited.json"

        def add_edited_file(fingerprint=None, **fields):
            path.write_text(json.dumps(other_file | fields))
            fingerprint = fingerprint or run_command("member", "show", path)["fingerprint"]
            arguments = ("roster", "add", path, "--fingerprint", fingerprint)
            return bank.run_as("admin", *arguments, exit_code=1)

        own_authority = own_file["ca_certificate"]
        two_authorities = other_file["ca_certificate"] + own_authority
        assert "does not match" in add_edited_file(other.fingerprint, nodes=own_file["nodes"])
        assert "format_version is 2" in add_edited_file(other.fingerprint, format_version=2)
        assert "authority or key of bank_a" in add_edited_file(ca_certificate=own_authority)
        assert "one certificate" in add_edited_file(ca_certificate=two_authorities)
        assert "not a self-signed" in add_edited_file(ca_certificate="text")
        assert "with other keys" in add_edited_file(name="bank_a")
        assert "cannot remove" in bank.run_as("admin", "roster", "remove", "bank_a", exit_code=1)
        assert "not in the roster" in bank.run_as("admin", "roster", "remove", "x", exit_code=1)
        assert bank.run_as("admin", "roster", "list")["version"] == 0
