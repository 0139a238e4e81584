"""Linux system calls that Python lacks, in all builds or in those for an old C library."""

import ctypes
import io
import os
import signal
import socket
import struct
import time
from contextlib import suppress

from consentry.model.errors import SandboxUnavailableError

# These system call numbers are equal on all architectures.
_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434
CREATE_RULESET, ADD_RULE, RESTRICT_SELF = 444, 445, 446
_CREATE_RULESET_VERSION = 1
_MFD_CLOEXEC = 1
_STAT_BYTES_MAX = 256  # The state follows a process id and a name of 16 bytes.
_M_TRIM_THRESHOLD = -1
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}
_SCHED_ATTR = struct.Struct("=IIQiIQQQ")
_RESET_ON_FORK = 1
_SHORT_SLICE_NANOSECONDS = 300_000

libc = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> io.FileIO:
    return io.FileIO(_check_errno(libc.memfd_create(name.encode(), _MFD_CLOEXEC)), "r+")


def duplicate_file(file: io.FileIO | socket.socket) -> io.FileIO:
    """Return a descriptor of its own, which stays open when `file` is closed."""
    return io.FileIO(os.dup(file.fileno()))


def set_trim_threshold(byte_count: int) -> None:
    """Let `malloc` keep this much freed memory, so that its next use costs no page faults."""
    libc.mallopt(_M_TRIM_THRESHOLD, byte_count)


def shorten_time_slice() -> None:
    """Let this thread preempt busy ones when it wakes. Its share of the CPU stays the same.

    Linux before 6.12 ignores the slice, and a failure costs only latency.
    """
    niceness = os.getpriority(os.PRIO_PROCESS, 0)
    attributes = _SCHED_ATTR.pack(
        _SCHED_ATTR.size,
        os.SCHED_OTHER,
        _RESET_ON_FORK,
        niceness,
        0,
        _SHORT_SLICE_NANOSECONDS,
        0,
        0,
    )
    if (number := _SCHED_SETATTR.get(os.uname().machine)) is not None:
        libc.syscall(*convert_to_longs(number, 0, attributes, 0))


def open_process_file(process_id: int) -> io.FileIO:
    """Return a pidfd."""
    return io.FileIO(_check_errno(libc.syscall(*convert_to_longs(_PIDFD_OPEN, process_id, 0))))


def kill_process(process_file: io.FileIO) -> None:
    arguments = convert_to_longs(_PIDFD_SEND_SIGNAL, process_file.fileno(), signal.SIGKILL, 0, 0)
    _check_errno(libc.syscall(*arguments))


def get_process_cpu_seconds(process_id: int) -> float:
    """Return the CPU time of all threads at the scheduler's resolution, or 0 without a process."""
    try:
        return time.clock_gettime(~process_id << 3 | 2)  # The id from clock_getcpuclockid(3)
    except OSError:
        return 0.0


def list_thread_states(process_id: int) -> list[str]:
    """Return the state letter of each thread, as in proc_pid_stat(5)."""
    states = []
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            path = f"/proc/{process_id}/task/{thread_id}/stat"
            with suppress(FileNotFoundError, ProcessLookupError), io.FileIO(path) as file:
                states.append(file.read(_STAT_BYTES_MAX).rpartition(b") ")[2][:1].decode())
    return states


def get_landlock_version() -> int:
    return call_landlock(CREATE_RULESET, 0, 0, _CREATE_RULESET_VERSION)


def call_landlock(*arguments: int | bytes) -> int:
    return check_sandbox_call("Landlock", libc.syscall(*convert_to_longs(*arguments)))


def convert_to_longs(*arguments: int | bytes) -> list[object]:
    """Widen integers, because ctypes passes 32 bits to a variadic function."""
    return [ctypes.c_long(value) if isinstance(value, int) else value for value in arguments]


def check_sandbox_call(mechanism: str, result: int) -> int:
    if result < 0:
        raise create_sandbox_error(f"{mechanism}: {os.strerror(ctypes.get_errno())}")
    return result


def create_sandbox_error(cause: str) -> SandboxUnavailableError:
    return SandboxUnavailableError(
        f"the sandbox is unavailable ({cause}); a node needs Linux 5.13 or newer with Landlock"
    )


def _check_errno(result: int) -> int:
    if result < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return result
