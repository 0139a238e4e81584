"""A revocation that waits for failed nodes is acknowledged once they return or are replaced.

No request repeats the revocation, so the member's nodes must finish it by themselves.
"""

from contextlib import contextmanager

import pytest

from consentry import RevocationPendingError
from tests.faults.harness import restores
from tests.faults.scenarios import (
    ESCROW,
    GATEWAY,
    OWNERS,
    REQUESTER,
    submit_analysis,
    wait_until,
)

REVOKER = OWNERS[0]


@contextmanager
def replace_nodes(testbed, nodes, wiped_count):
    with testbed.stop_nodes(nodes):
        yield
        for node in nodes[:wiped_count]:
            testbed.wipe_disk(node)


@contextmanager
def restore_bank(testbed, bank, snapshot):
    testbed.kill_nodes(testbed.list_nodes(bank))
    yield
    restores.restore_backups(testbed, snapshot)


def assert_pending(officer, run, expected_name):
    with pytest.raises(RevocationPendingError) as error:
        officer.revoke(contract_id=run.contract_id, timeout_seconds=1)
    assert error.value.recorded
    assert expected_name in error.value.waiting_for


def wait_for_acknowledgment(testbed, bank, run):
    """Return its time. Unlike a request for the status, the audit trail resumes nothing."""
    auditor = testbed.alliance.connect(bank, "auditor")
    terms = {"contract_id": run.contract_id, "kind": "revocation_acknowledgment"}
    (record,) = wait_until(lambda: list(auditor.iter_audit_records(**terms)), "the acknowledgment")
    return record.time


def wait_for_closed_permits(testbed, run):
    for bank in (REQUESTER, *OWNERS):
        officer = testbed.alliance.connect(bank, "officer")
        wait_until(
            lambda officer=officer: (
                not officer.preview_revocation(contract_id=run.contract_id).open_permit_count
            ),
            f"the closing of the permits of {bank}",
        )


def create_fault(testbed, name):
    """Return the fault, and whom a revocation waits for during it."""
    escrow_nodes = testbed.list_nodes(ESCROW)
    if name == "restored_escrow":
        return restore_bank(testbed, ESCROW, restores.take_snapshot(testbed, ESCROW)), ESCROW
    return {
        "partitioned_escrow": (testbed.isolate_nodes(escrow_nodes), ESCROW),
        "replaced_escrow_nodes": (replace_nodes(testbed, escrow_nodes, 2), ESCROW),
        "replaced_gateway": (replace_nodes(testbed, [GATEWAY], 1), GATEWAY),
    }[name]


# The last fault puts the escrow on hold.
@pytest.mark.parametrize(
    "name", ["partitioned_escrow", "replaced_escrow_nodes", "replaced_gateway", "restored_escrow"]
)
def test_revocation_of_a_download_outlasts_a_failure(testbed, module_users, start_download, name):
    proposal = submit_analysis(module_users, "rows")
    module_users.wait_for_run(proposal)
    fault, awaited_name = create_fault(testbed, name)
    download = start_download(proposal)
    download.wait_for_first_bytes()
    with fault:
        assert_pending(testbed.alliance.connect(REVOKER, "officer"), proposal.run, awaited_name)
    wait_for_acknowledgment(testbed, REVOKER, proposal.run)
    wait_for_closed_permits(testbed, proposal.run)
    assert download.finish()["outcome"] == "unknown"


def test_revocation_of_a_restored_bank_outlasts_a_lost_node(testbed, module_users):
    proposal, lost_node = submit_analysis(module_users, escrows=("bank_05",)), "bank_05/3"
    module_users.wait_for_run(proposal)
    with replace_nodes(testbed, [lost_node], 1):
        restores.restore_backups(testbed, restores.take_snapshot(testbed, REVOKER))
        assert_pending(testbed.alliance.connect(REVOKER, "officer"), proposal.run, lost_node)
    wait_for_acknowledgment(testbed, REVOKER, proposal.run)
    wait_for_closed_permits(testbed, proposal.run)
