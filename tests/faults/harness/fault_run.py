"""Runs the workload, with or without injected faults, and records everything for the checker."""

import time
from typing import NamedTuple

from tests.faults.harness.disk_scan import record_disk_scan
from tests.faults.harness.injector import Injector
from tests.faults.harness.restores import record_restores
from tests.faults.harness.users import Users, map_in_threads
from tests.faults.harness.workload import Workload

ROW_COUNT = 6000
PARTITION_BYTES = 2 << 20  # A join with the wires of two banks exceeds this
_FINALIZED_LOAD_SECONDS = 3


class Load(NamedTuple):
    seed: int
    duration_seconds: float
    analyses_per_second: float
    wave_size: int  # Analyses that are submitted at once, every few minutes
    schedule_count: int = 0  # They last throughout, so no revocation names a table or a member


def run_with_faults(testbed, recorder, load, fault_seconds_max):
    """Start `testbed`, and inject faults under `load`."""
    for bank in testbed.banks:
        testbed.mount_tmpfs(f"{bank}/0")
    testbed.start(archive_age_seconds=min(max(load.duration_seconds / 20, 4), 60))
    users = _set_up_users(testbed.alliance, recorder, load.seed, testbed.new_banks)
    with Workload(users, load), Injector(testbed, recorder, load.seed, fault_seconds_max):
        recorder.has_error.wait(load.duration_seconds)
    for bank in testbed.banks:
        with recorder.record_interval("read_archive", bank=bank) as entry:
            entry["file_count"] = len(testbed.list_archive_files(testbed.list_nodes(bank)[0]))
    record_observations(testbed, users)
    _record_operations(users)
    with recorder.record_errors():
        record_disk_scan(testbed, recorder)
        record_restores(testbed, recorder)


def run_with_upgrade(testbed, recorder, load, upgrade):
    """Start `testbed` with the earlier release, and complete the `RollingUpgrade` under `load`."""
    testbed.start(python_path=upgrade.earlier_path)
    users = _set_up_users(testbed.alliance, recorder, load.seed, testbed.new_banks)
    deadline = time.monotonic() + load.duration_seconds
    with Workload(users, load):
        upgrade.upgrade_alliance()
        recorder.has_error.wait(max(deadline - time.monotonic(), _FINALIZED_LOAD_SECONDS))
    record_observations(testbed, users)
    _record_operations(users)


def run_without_faults(alliance, recorder, load):
    """Load a running alliance. Faults from elsewhere must end before the load does."""
    users = _set_up_users(alliance, recorder, load.seed)
    print(f"load started at {time.time():.3f}", flush=True)
    with Workload(users, load):
        recorder.has_error.wait(load.duration_seconds)
    users.record_final_state()
    _record_operations(users)


def record_observations(testbed, users):
    # Transfers first: the audit trails then hold a record for each.
    with users.recorder.record_interval("read_transfers") as entry:
        entry["transfers"] = testbed.list_transfers()
    users.record_final_state()
    # Events last: they then cover each transfer and each record.
    with users.recorder.record_interval("read_node_events") as entry:
        entry["events"] = testbed.list_node_events()


def _set_up_users(alliance, recorder, seed, new_banks=()):
    retaining_banks = [bank for bank in alliance.banks[1::2] if bank not in new_banks]
    users = Users(alliance, recorder, seed, retaining_banks, new_banks)
    users.set_up_banks(ROW_COUNT)
    users.load_wires()
    users.load_archives()
    return users


def _record_operations(users):
    for record in (users.record_holdings, users.verify_audit_export):
        map_in_threads(record, [*users.banks, *users.new_banks])
