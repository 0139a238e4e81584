"""Runs the workload, with or without injected faults, and records everything for the checker."""

import time

from tests.faults.harness.injector import Injector
from tests.faults.harness.users import Users
from tests.faults.harness.workload import Workload

ROW_COUNT = 6000


def run_with_faults(testbed, recorder, seed, duration_seconds, rate, fault_seconds_max):
    """Start `testbed`, and inject faults under a load of `rate` analyses per second."""
    for bank in testbed.banks:
        testbed.mount_tmpfs(f"{bank}/0")
    testbed.start()
    users = Users(testbed.alliance, recorder, seed)
    users.set_up_banks(ROW_COUNT)
    with Workload(users, seed, rate), Injector(testbed, recorder, seed, fault_seconds_max):
        time.sleep(duration_seconds)
    record_observations(testbed, users)


def run_without_faults(alliance, recorder, seed, duration_seconds, rate):
    """Load a running alliance. Faults from elsewhere must end before `duration_seconds` does."""
    users = Users(alliance, recorder, seed)
    users.set_up_banks(ROW_COUNT)
    print(f"load started at {time.time():.3f}", flush=True)
    with Workload(users, seed, rate):
        time.sleep(duration_seconds)
    users.record_final_state()


def record_observations(testbed, users):
    # Transfers first: the audit trails then hold a record for each.
    with users.recorder.record_interval("read_transfers") as entry:
        entry["transfers"] = testbed.list_transfers()
    users.record_final_state()
