"""A failed sync, a wrong clock, and a whole bank that is restored or rolled back."""

import pytest

from consentry import RevocationPendingError
from consentry.model.errors import ConflictError
from consentry.protocol.leases import LEASE_WAIT_SECONDS
from tests.faults.checker.history import History
from tests.faults.checker.operations import check_operations
from tests.faults.harness import restores
from tests.faults.harness.recorder import Recorder, read_history
from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    assert_delivered,
    revoke_contract,
    submit_analysis,
    wait_until,
)

BANK = OWNERS[0]


def test_node_whose_sync_failed_is_not_ready_until_it_restarts(testbed, users):
    node, proposal = f"{BANK}/1", submit_analysis(users)
    assert_delivered(users, proposal)
    admin = testbed.alliance.connect(BANK, "admin")
    with testbed.fail_sync(node):
        revoke_contract(users, proposal)
        wait_until(lambda: "storage_error" in [n.state for n in admin.get_health()], "the failure")
        states = {str(entry): state for entry, state in testbed.alliance.get_node_states()}
        assert [name for name, state in states.items() if state != "serving"] == [node]


@pytest.mark.parametrize("offset_seconds", [25 * 3600, -2 * 3600])
def test_one_wrong_clock_per_bank_refuses_nothing(testbed, users, offset_seconds):
    earlier = submit_analysis(users)
    assert_delivered(users, earlier)
    for index in range(5):  # Callers prefer one node of each bank.
        with (
            testbed.shift_clock(f"{REQUESTER}/{index}", offset_seconds),
            testbed.shift_clock(f"{BANK}/{index}", offset_seconds),
            testbed.shift_clock(f"{ESCROW}/{index}", offset_seconds),
        ):
            assert_delivered(users, submit_analysis(users))
            assert_delivered(users, earlier)
    logs = [(testbed.get_directory(n) / "node.log").read_text() for n in testbed.list_nodes(BANK)]
    assert any(f"clock by {-offset_seconds:+d} s" in log for log in logs)


# The remaining tests remove audit records, so they do not use the fixture that checks the history.


def test_nothing_flows_after_a_restore_or_rollback_until_an_officer_confirms(
    testbed, module_users, tmp_path
):
    recorder = Recorder(tmp_path / "history.jsonl")
    restores.record_restores(testbed, recorder)
    verdict = check_operations(History(read_history(recorder.path)))
    assert (verdict.violations, verdict.evidence["fetches around a restore"]) == ([], 22)
    for bank, kind in zip(OWNERS, ("rollback_detected", "forced_recovery"), strict=True):
        for audited_kind in (kind, "hold_ended"):
            assert len(module_users.list_audit_records(bank, kind=audited_kind)) == 1


def test_restored_bank_acknowledges_a_revocation_only_after_the_escrow(testbed, module_users):
    officer, silent_node = testbed.alliance.connect(ESCROW, "officer"), "bank_05/3"
    with testbed.pause_nodes([silent_node]):
        restores.restore_backups(testbed, restores.take_snapshot(testbed, ESCROW))
        with pytest.raises(RevocationPendingError, match="before the restore") as error:
            # The restored nodes first wait for the leases of their earlier boots.
            officer.revoke(table="payments", timeout_seconds=LEASE_WAIT_SECONDS + 2)
        assert (error.value.recorded, error.value.waiting_for) == (True, (silent_node,))
    assert officer.revoke(table="payments").state == "acknowledged"

    reviewed = officer.get_hold()
    officer.apply_policy({"required_officers": 2})
    with pytest.raises(ConflictError, match="not the current policy"):
        officer.end_hold(reviewed)
    for _ in range(2):
        status = officer.end_hold()
        assert (status.is_held, status.confirmed_by) == (True, ("officer",))
