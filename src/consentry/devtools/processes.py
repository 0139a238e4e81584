"""Finds and signals the processes of a local alliance, and never one that merely reuses a pid."""

import os
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import psutil

# Every process of an alliance inherits this environment variable. Its value is the directory.
MARKER_VARIABLE = "CONSENTRY_ALLIANCE_DIRECTORY"
LOG_FILE_NAME = "node.log"

_GRACE_PERIOD_SECONDS = 5.0
_KILL_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.02
# psutil passes on ENOENT if `/proc/<pid>/stat` exists when it checks again.
_EXIT_ERRORS = (psutil.NoSuchProcess, FileNotFoundError)


def get_start_ticks(pid: int) -> int | None:
    """Return when `pid` started, in clock ticks since boot, or None if it is gone or a zombie.

    The pair (pid, start ticks) identifies a process. Unlike psutil's creation time, it does not
    change when the system clock is set.
    """
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    # A thread group leader is a zombie while its other threads, which hold the files, still exit.
    state, thread_count, start_ticks = fields[0], int(fields[17]), int(fields[19])
    return None if state in b"ZX" and thread_count <= 1 else start_ticks


def find_processes(directory: Path) -> list[psutil.Process]:
    """Return the processes that carry the marker of `directory`, and their descendants."""
    processes = []
    unmarked_children = defaultdict(list)
    for pid in psutil.pids():
        with suppress(*_EXIT_ERRORS):
            process = psutil.Process(pid)
            if _get_marker(process) == str(directory):
                processes.append(process)
            else:
                unmarked_children[process.ppid()].append(process)
    for process in processes:  # Grows while it is traversed
        processes.extend(unmarked_children.pop(process.pid, ()))
    return processes


def stop_processes(directory: Path) -> None:
    """Terminate every process of the alliance, and kill those that outlast the grace period."""
    processes = find_processes(directory)
    send_signal(processes, signal.SIGTERM)
    send_signal(processes, signal.SIGCONT)
    with suppress(TimeoutError):
        wait_for_exit(processes, _GRACE_PERIOD_SECONDS)
    # Search again after each round, because a process may fork before the signal reaches it.
    while processes := [*filter(_is_running, processes), *find_processes(directory)]:
        send_signal(processes, signal.SIGKILL)
        wait_for_exit(processes)


def send_signal(processes: Iterable[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with suppress(*_EXIT_ERRORS):
            process.send_signal(signal_number)  # psutil refuses a reused pid


def wait_for_exit(
    processes: list[psutil.Process], timeout_seconds: float = _KILL_TIMEOUT_SECONDS
) -> None:
    wait_until(
        lambda: not any(map(_is_running, processes)),
        timeout_seconds,
        lambda: f"pids {[process.pid for process in processes if _is_running(process)]} to exit",
    )


def wait_until(
    is_done: Callable[[], bool], timeout_seconds: float, describe_condition: Callable[[], str]
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds:g} s for {describe_condition()}")
        time.sleep(_POLL_INTERVAL_SECONDS)


def get_cpu_seconds(directory: Path) -> float:
    """Return the CPU time of the alliance's processes, including those that have been reaped."""
    cpu_seconds = 0.0
    for process in find_processes(directory):
        with suppress(*_EXIT_ERRORS):
            times = process.cpu_times()
            cpu_seconds += times.user + times.system + times.children_user + times.children_system
    return cpu_seconds


def _is_running(process: psutil.Process) -> bool:
    with suppress(*_EXIT_ERRORS):
        return bool(process.is_running()) and get_start_ticks(process.pid) is not None
    return False


def _get_marker(process: psutil.Process) -> str | None:
    if process.pid == os.getpid():
        return None
    try:
        marker: str | None = process.environ().get(MARKER_VARIABLE)
    except psutil.AccessDenied:
        return None
    return marker
