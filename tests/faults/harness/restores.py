"""Takes a whole bank back to a time before a revocation, and records what flows afterwards.

This also removes records from the bank's audit trail, so it follows all other observations.
"""

import secrets
import shutil

from consentry.node.backup import copy_node_directory
from tests.faults.harness.proposal import DEFAULT_TERMS, RULE_PURPOSES, Proposal
from tests.faults.harness.users import TIMEOUT_SECONDS, map_in_threads

REVOKED_PURPOSE, OTHER_PURPOSE = RULE_PURPOSES[:2]
_STALL_SECONDS = 2


def take_snapshot(testbed, bank):
    """Return what a file system snapshot of all of the bank's disks would hold."""
    nodes = testbed.list_nodes(bank)
    return dict(zip(nodes, testbed.copy_disks(nodes), strict=True))


def roll_back(testbed, snapshot):
    with testbed.stop_nodes(list(snapshot)):
        for node, copy in snapshot.items():
            testbed.restore_disk(node, copy)


def restore_backups(testbed, snapshot):
    """Do what `consentry node restore` and `consentry node end-recovery` do."""
    nodes = list(snapshot)
    testbed.kill_nodes(nodes)
    for node, copy in snapshot.items():
        marked_copy = copy.with_suffix(".backup")
        copy_node_directory(copy, marked_copy)
        shutil.rmtree(copy)
        testbed.restore_disk(node, marked_copy)
    testbed.launch_nodes(nodes)
    testbed.alliance.connect(nodes[0].partition("/")[0], "admin").end_recovery_wait("restore")
    testbed.wait_until_serving(nodes)


RESTORE_KINDS = {"rollback": roll_back, "restore": restore_backups}


def submit_contract(testbed, owner, purpose):
    requester, escrow = testbed.banks[0], testbed.banks[-1]
    terms = {"owners": [owner], "escrows": [escrow], "template": "medians", "step": "step"}
    terms = {**DEFAULT_TERMS, **terms, "purpose": purpose, "max_runs": 3}
    contract = Proposal(f"restore_{secrets.token_hex(4)}", requester, terms).create_contract()
    return testbed.alliance.connect(requester).submit(contract)


def record_restores(testbed, recorder):
    """Apply each kind of restore to another bank."""
    banks = testbed.banks[1 : 1 + len(RESTORE_KINDS)]
    for bank, kind in zip(banks, RESTORE_KINDS, strict=True):
        _record_restore(testbed, recorder, bank, kind)


def _record_restore(testbed, recorder, bank, kind):
    analyst = testbed.alliance.connect(testbed.banks[0])
    officer = testbed.alliance.connect(bank, "officer")

    def fetch(case, run, timeout_seconds=TIMEOUT_SECONDS):
        with recorder.record_call("restore_fetch", bank=bank, kind=kind, case=case):
            run.fetch_result(timeout_seconds)

    known = submit_contract(testbed, bank, OTHER_PURPOSE)
    fetch("before", known)
    snapshot = take_snapshot(testbed, bank)
    forgotten = submit_contract(testbed, bank, OTHER_PURPOSE)
    fetch("before", forgotten)
    officer.revoke(contract_id=forgotten.contract_id, timeout_seconds=TIMEOUT_SECONDS)
    officer.revoke(purpose=REVOKED_PURPOSE, timeout_seconds=TIMEOUT_SECONDS)
    with recorder.record_interval("fault", kind=f"bank_{kind}", nodes=list(snapshot)):
        RESTORE_KINDS[kind](testbed, snapshot)
    fetch("older", forgotten)
    revoked, allowed = (submit_contract(testbed, bank, p) for p in (REVOKED_PURPOSE, OTHER_PURPOSE))
    map_in_threads(lambda run: fetch("held", run, _STALL_SECONDS), [revoked, allowed])
    officer.revoke(purpose=REVOKED_PURPOSE, timeout_seconds=TIMEOUT_SECONDS)
    officer.end_hold()
    fetch("revoked", revoked)
    fetch("after", allowed)
    for run in (known, forgotten):
        fetch("older", run)
        fetch("older", analyst.start_run(run.contract_id))
