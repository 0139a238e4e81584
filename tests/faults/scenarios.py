"""Steps and assertions that the named fault cases share."""

import threading

from consentry.devtools import processes
from tests.faults.checker.history import History
from tests.faults.checker.promises import check_promises
from tests.faults.harness.fault_run import record_observations
from tests.faults.harness.recorder import read_history
from tests.faults.harness.users import TIMEOUT_SECONDS, repeat_call

REQUESTER = "bank_01"
OWNERS = ("bank_02", "bank_03")
ESCROW = "bank_04"
GATEWAY_INDEX = 1
GATEWAY = f"{REQUESTER}/{GATEWAY_INDEX}"
# The time for which a test watches a flow that must not proceed.
STALL_SECONDS = 2
HELD_BYTES = 16_000


class SlowDownload:
    """A client that stops reading after its first bytes, until `finish`."""

    def __init__(self, executor, users, proposal, node_index=GATEWAY_INDEX):
        self._has_started = threading.Event()
        self._may_continue = threading.Event()
        self._future = executor.submit(users.download, proposal, node_index, self._block)

    def _block(self):
        self._has_started.set()
        self._may_continue.wait()

    def wait_for_first_bytes(self):
        assert self._has_started.wait(TIMEOUT_SECONDS)

    def finish(self):
        self._may_continue.set()
        return self._future.result()


def assert_no_violation(testbed, users):
    """A single case need not exercise every promise, but each of its runs must have finished."""
    record_observations(testbed, users)
    verdicts = check_promises(History(read_history(users.recorder.path)))
    assert {name: item.violations for name, item in verdicts.items() if item.violations} == {}
    assert [gap for gap in verdicts["P4"].gaps if "unfinished" in gap] == []


def wait_until(get_value, description):
    processes.wait_until(get_value, TIMEOUT_SECONDS, lambda: description)
    return get_value()


def submit_analysis(users, template="medians", owners=OWNERS, escrows=(ESCROW,), **terms):
    proposal = users.create_proposal(REQUESTER, owners, escrows, template, **terms)
    repeat_call(lambda: users.submit(proposal))
    return proposal


def assert_delivered(users, proposal):
    """Return the summary of the result, which the checker compares with pooled DuckDB."""
    users.wait_for_run(proposal)
    entry = users.fetch(proposal)
    assert entry["outcome"] == "ok", entry
    return entry["result"]


def assert_refused(users, proposal, reason="revoked"):
    entry = users.fetch(proposal)
    assert entry.get("reason") == reason, entry


def assert_stalled(users, proposal):
    entry = users.fetch(proposal, STALL_SECONDS)
    assert entry["outcome"] == "unknown", entry


def revoke_scope(users, bank, kind, name):
    """Return a time at which the revocation was acknowledged."""
    entry = users.call_scope("revoke", bank, kind, name, timeout_seconds=TIMEOUT_SECONDS)
    assert entry["outcome"] == "ok", entry
    return entry["end"]


def revoke_contract(users, proposal, bank=OWNERS[0]):
    return revoke_scope(users, bank, "contract", proposal.run.contract_id)


def assert_revocation_pending(users, proposal):
    scope = OWNERS[0], "contract", proposal.run.contract_id
    entry = users.call_scope("revoke", *scope, timeout_seconds=STALL_SECONDS)
    assert entry["outcome"] == "unknown", entry


def approve_contract(users, proposal, banks):
    for bank in banks:
        repeat_call(lambda bank=bank: users.decide("approve", bank, proposal))


def list_records(users, bank, proposal, kind):
    return users.list_audit_records(bank, contract_id=proposal.run.contract_id, kind=kind)


def wait_for_permits(users, proposal, attempt_kind):
    """Return the holder of an attempt that every approver has permitted."""

    def find_holders():
        attempts = [
            {
                (record.attempt_id, record.details["holder"])
                for record in list_records(users, bank, proposal, "permit")
                if record.details["attempt_kind"] == attempt_kind
            }
            for bank in proposal.approvers
        ]
        return sorted(holder for _, holder in set.intersection(*attempts))

    return wait_until(find_holders, f"the {attempt_kind} permits of {proposal.key}")[0]


def list_transfers(testbed, bank, since, receivers=None):
    """Return the transfers from `bank` that moved bytes after `since`."""
    senders, receivers = testbed.list_nodes(bank), receivers or testbed.nodes
    transfers = [t for t in testbed.list_transfers() if t["end"] > since]
    return [t for t in transfers if t["sender"] in senders and t["receiver"] in receivers]


def wait_for_transfer(testbed, bank, since, receivers=None):
    return wait_until(
        lambda: list_transfers(testbed, bank, since, receivers), f"a transfer from {bank}"
    )[0]


def hold_requests(testbed, bank):
    """Keep the requests for fragments from reaching `bank`."""
    return testbed.stall_traffic(testbed.nodes, testbed.list_nodes(bank), channel="data")


def wait_for_held_request(testbed, bank):
    """Under `hold_requests`. A holder that sends one has every permit."""
    nodes = testbed.list_nodes(bank)
    wait_until(lambda: testbed.count_stalled_requests(nodes), f"a request to {bank}")


def wait_for_release_write(testbed, bank, permit_records):
    """Return once a sender has opened its parts and tries to log a release, with no majority."""
    prefixes = [f"release/{record.attempt_id}/" for record in permit_records]
    wait_until(
        lambda: any(testbed.has_written(n, p) for n in testbed.list_nodes(bank) for p in prefixes),
        f"a release record at {bank}",
    )


def hold_transfers(testbed, bank, receivers=None, **options):
    """Stall each transfer from `bank` after its first bytes."""
    senders = testbed.list_nodes(bank)
    return testbed.stall_traffic(
        senders, receivers or testbed.nodes, after_bytes=HELD_BYTES, **options
    )
