"""Lets the testbed set a node's wall clock, fail or hang its syncs, and identify its connections.

The hooks also make a node archive early, and report that an officer's request waits for a contract.
A test that expects one of several escrows can hide the machine's load, which they all share.
A test can also suspend a node's submissions before their checks, or before the vote for their run.

Python imports this from PYTHONPATH. It acts only in the processes that the supervisor forks, which
read their control files from `<alliance>/faults/<bank>/<index>/`.
"""

import asyncio
import errno
import os
import socket
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.parse import quote

_POLL_SECONDS = 0.05


def _find_node_directory():
    """A node's standard error is `<alliance>/nodes/<bank>/<index>/node.log`."""
    return Path(os.readlink("/proc/self/fd/2")).parent


def _find_control_path(name):
    directory = _find_node_directory()
    return Path(os.environ["CONSENTRY_FAULTS"], directory.parent.name, directory.name, name)


def _install_hooks():
    get_real_time, sync_file = time.time, os.fdatasync
    connect_socket = socket.socket.connect
    offset_seconds = read_at = 0.0

    def get_time():
        nonlocal offset_seconds, read_at
        if time.monotonic() - read_at > _POLL_SECONDS:
            read_at = time.monotonic()
            try:
                offset_seconds = float(_find_control_path("clock_offset").read_text())
            except (FileNotFoundError, ValueError):
                offset_seconds = 0.0
        return get_real_time() + offset_seconds

    def sync_or_fail(descriptor):
        with suppress(FileNotFoundError):
            _find_control_path("fail_sync").unlink()
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        sync_file(descriptor)

    def sync_unless_hung(sync, descriptor):
        while _find_control_path("hang_syncs").exists():
            time.sleep(_POLL_SECONDS)
        sync(descriptor)

    def connect_from_node_host(tcp_socket, address):
        """The relay identifies the node by the source address `127.1.<bank>.<index>`."""
        if tcp_socket.family == socket.AF_INET and tcp_socket.getsockname()[1] == 0:
            directory = _find_node_directory()
            bank_number = int(directory.parent.name.removeprefix("bank_"))
            tcp_socket.bind((f"127.1.{bank_number}.{directory.name}", 0))
        connect_socket(tcp_socket, address)

    time.time = get_time
    os.fdatasync, os.fsync = (partial(sync_unless_hung, sync) for sync in (sync_or_fail, os.fsync))
    socket.socket.connect = connect_from_node_host


def _report_contract_waits():
    from consentry.consent.approval.reviews import Reviews

    wait_for_contract = Reviews._wait_for_contract

    async def report_and_wait(reviews, contract_id):
        path = _find_control_path(f"waited_for_{quote(contract_id[:64], safe='')}")
        path.touch()
        return await wait_for_contract(reviews, contract_id)

    Reviews._wait_for_contract = report_and_wait


async def _wait_at_breakpoint(name):
    while _find_control_path(f"suspend_{name}").exists():
        _find_control_path(f"reached_{name}").touch()
        await asyncio.sleep(_POLL_SECONDS / 10)


def _add_submission_breakpoints():
    from consentry.ledger.replication.paxos import Proposer
    from consentry.runs.open_runs import RUN_GROUP
    from consentry.runs.submissions import Submissions

    start_run, decide = Submissions.start_run, Proposer.decide

    async def wait_and_start_run(*arguments):
        await _wait_at_breakpoint("submission")
        return await start_run(*arguments)

    async def wait_and_decide(proposer, proposals, appends):
        if any(record.group == RUN_GROUP for record in proposals):
            await _wait_at_breakpoint("run_vote")
        return await decide(proposer, proposals, appends)

    Submissions.start_run, Proposer.decide = wait_and_start_run, wait_and_decide


def _allow_hiding_host_load():
    from consentry.runtime import cpu

    assert "consentry.node.process" not in sys.modules  # It imports the function by name
    is_saturated = cpu.is_host_saturated
    cpu.is_host_saturated = lambda: is_saturated() and not _find_control_path("hide_load").exists()


def _report_events():
    from node_events import report_events

    report_events(partial(_find_control_path, "events.jsonl"))


def _archive_early(age_seconds):
    from consentry.ledger.archive import archiver, rule
    from consentry.tables import retirement, store

    assert archiver.SEGMENT_PERIOD_SECONDS > archiver.CHECK_INTERVAL_SECONDS > age_seconds
    rule.AGE_SECONDS_MIN = archiver.AGE_SECONDS_MIN = archiver.SEGMENT_PERIOD_SECONDS = age_seconds
    archiver.CHECK_INTERVAL_SECONDS = age_seconds / 2
    archiver.SEGMENT_VERSION_COUNT, archiver.KEPT_VERSION_COUNT = 8, 4
    retirement.MERGED_PART_VERSION_COUNT = store._VERSIONS_PER_RETIREMENT = 4


if "consentry.devtools.supervisor" in sys.orig_argv:
    _install_hooks()
    _allow_hiding_host_load()
    _report_events()
    _report_contract_waits()
    _add_submission_breakpoints()
    if age_text := os.environ.get("CONSENTRY_FAULTS_ARCHIVE_AGE"):
        _archive_early(float(age_text))
