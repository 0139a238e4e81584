"""The system call filters of workers, as classic BPF programs.

No allowed call creates a socket or a process, signals another process, or changes a file's
metadata. `fallocate` is denied because it can exceed RLIMIT_FSIZE. A denied call fails with EPERM.
Landlock decides which paths the file calls may use.
"""

import errno
import fcntl
import mmap
import os
import struct
import termios

from consentry.workers.linux import create_sandbox_error

# Machine -> (AUDIT_ARCH value, index into the pairs of system call numbers)
_ARCHITECTURES = {"x86_64": (0xC000003E, 0), "aarch64": (0xC00000B7, 1)}

_UNCONDITIONAL_CALLS: dict[str, tuple[int, int | None]] = {
    "read": (0, 63),
    "write": (1, 64),
    "readv": (19, 65),
    "writev": (20, 66),
    "pread64": (17, 67),
    "pwrite64": (18, 68),
    "preadv": (295, 69),
    "pwritev": (296, 70),
    "lseek": (8, 62),
    "fstat": (5, 80),
    "newfstatat": (262, 79),
    "statx": (332, 291),
    "stat": (4, None),
    "lstat": (6, None),
    "statfs": (137, 43),
    "fstatfs": (138, 44),
    "access": (21, None),
    "faccessat": (269, 48),
    "faccessat2": (439, 439),
    "readlink": (89, None),
    "readlinkat": (267, 78),
    "getdents64": (217, 61),
    "getcwd": (79, 17),
    "unlink": (87, None),
    "unlinkat": (263, 35),
    "ftruncate": (77, 46),
    "fsync": (74, 82),
    "fdatasync": (75, 83),
    "fadvise64": (221, 223),
    "dup": (32, 23),
    "munmap": (11, 215),
    "mprotect": (10, 226),
    "mremap": (25, 216),
    "madvise": (28, 233),
    "brk": (12, 214),
    "futex": (202, 98),
    "set_robust_list": (273, 99),
    "rseq": (334, 293),
    "membarrier": (324, 283),
    "sched_yield": (24, 124),
    "sched_getaffinity": (204, 123),
    "getcpu": (309, 168),
    "nanosleep": (35, 101),
    "clock_nanosleep": (230, 115),
    "clock_gettime": (228, 113),
    "clock_getres": (229, 114),
    "gettimeofday": (96, 169),
    "times": (100, 153),
    "getrusage": (98, 165),
    "sysinfo": (99, 179),
    "uname": (63, 160),
    "getrandom": (318, 278),
    "getpid": (39, 172),
    "gettid": (186, 178),
    "getppid": (110, 173),
    "getuid": (102, 174),
    "geteuid": (107, 175),
    "getgid": (104, 176),
    "getegid": (108, 177),
    "rt_sigaction": (13, 134),
    "rt_sigprocmask": (14, 135),
    "rt_sigreturn": (15, 139),
    "sigaltstack": (131, 132),
    "restart_syscall": (219, 128),
    "poll": (7, None),
    "ppoll": (271, 73),
    "epoll_create1": (291, 20),
    "epoll_ctl": (233, 21),
    "epoll_wait": (232, None),
    "epoll_pwait": (281, 22),
    "eventfd2": (290, 19),
    "recvmsg": (47, 212),
    "sendmsg": (46, 211),
    "sendto": (44, 206),
    "exit": (60, 93),
    "exit_group": (231, 94),
}
_CONDITIONAL_CALLS: dict[str, tuple[int, int | None]] = {
    "openat": (257, 56),
    "open": (2, None),
    "clone": (56, 220),
    "clone3": (435, 435),
    "close": (3, 57),
    "dup2": (33, None),
    "dup3": (292, 24),
    "fcntl": (72, 25),
    "ioctl": (16, 29),
    "mmap": (9, 222),
    "prlimit64": (302, 261),
    "tgkill": (234, 131),
}
_CALL_NUMBERS = (
    _CONDITIONAL_CALLS | _UNCONDITIONAL_CALLS | {"truncate": (76, 45), "openat2": (437, 437)}
)

_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16  # In `struct seccomp_data`
_ALLOW, _ERRNO, _KILL_PROCESS = 0x7FFF0000, 0x00050000, 0x80000000
_DENY = _ERRNO | errno.EPERM
_CLONE_THREAD = 0x10000
_MAP_GROWSDOWN = 0x100


def create_allowlist(process_id: int, protected_descriptors: tuple[int, ...]) -> bytes:
    bodies = _create_conditions(process_id, protected_descriptors)
    return _assemble_program(bodies | dict.fromkeys(_UNCONDITIONAL_CALLS, _return(_ALLOW)), _DENY)


def create_truncation_filter() -> bytes:
    """Return a program that denies only the truncation of a file by its path."""
    # A filter cannot read the flags of openat2.
    denials = {"truncate": _return(_DENY), "openat2": _return(_ERRNO | errno.ENOSYS)}
    return _assemble_program(_create_open_conditions() | denials, _ALLOW)


def _assemble_program(bodies: dict[str, bytes], default_action: int) -> bytes:
    if (machine := os.uname().machine) not in _ARCHITECTURES:
        raise create_sandbox_error(f"no seccomp filter exists for {machine}")
    architecture, index = _ARCHITECTURES[machine]
    program = _encode(_LOAD, _ARCHITECTURE_OFFSET)
    program += _encode(_JUMP_IF_EQUAL, architecture, 1, 0) + _return(_KILL_PROCESS)
    program += _encode(_LOAD, _NUMBER_OFFSET)
    for name, body in bodies.items():
        if (number := _CALL_NUMBERS[name][index]) is not None:
            program += _encode(_JUMP_IF_EQUAL, number, 0, len(body) // 8) + body
    return program + _return(default_action)


def _create_open_conditions() -> dict[str, bytes]:
    """Landlock before Linux 6.2 lets O_TRUNC empty a file that may only be read."""
    return {
        name: _return_if_any_bit(argument_index, os.O_TRUNC, _DENY) + _return(_ALLOW)
        for name, argument_index in (("openat", 2), ("open", 1))
    }


def _create_conditions(process_id: int, protected_descriptors: tuple[int, ...]) -> dict[str, bytes]:
    allow, deny = _return(_ALLOW), _return(_DENY)
    protect_first = _return_if_equal(0, protected_descriptors, _DENY)
    protect_second = _return_if_equal(1, protected_descriptors, _DENY)
    # F_SETOWN is absent because it can signal any process.
    commands = (fcntl.F_GETFD, fcntl.F_SETFD, fcntl.F_GETFL, fcntl.F_DUPFD_CLOEXEC)
    requests = (termios.FIOCLEX, termios.FIONCLEX, termios.TCGETS)
    return {
        **_create_open_conditions(),
        "clone": _return_if_any_bit(0, _CLONE_THREAD, _ALLOW) + deny,
        # A filter cannot read the flags of clone3. On ENOSYS the C library uses clone.
        "clone3": _return(_ERRNO | errno.ENOSYS),
        "close": protect_first + allow,
        "dup2": protect_second + allow,
        "dup3": protect_second + allow,
        "fcntl": _return_if_equal(1, commands, _ALLOW) + deny,
        "ioctl": _return_if_equal(1, requests, _ALLOW) + deny,
        # RLIMIT_DATA counts neither shared anonymous mappings nor stack mappings.
        "mmap": _return_if_any_bit(3, _MAP_GROWSDOWN, _DENY)
        + _encode(_JUMP_IF_ANY_BIT, mmap.MAP_ANONYMOUS, 1, 0)
        + allow
        + _return_if_any_bit(3, mmap.MAP_SHARED, _DENY)
        + allow,
        # Both halves of the pointer to the new limit must be zero, so limits can only be read.
        "prlimit64": _return_if_any_bit(2, 0xFFFFFFFF, _DENY)
        + _encode(_LOAD, _ARGUMENTS_OFFSET + 2 * 8 + 4)
        + _encode(_JUMP_IF_EQUAL, 0, 0, 1)
        + allow
        + deny,
        "tgkill": _return_if_equal(0, (process_id,), _ALLOW) + deny,
    }


def _return_if_equal(argument_index: int, values: tuple[int, ...], action: int) -> bytes:
    tests = (_encode(_JUMP_IF_EQUAL, value, 0, 1) + _return(action) for value in values)
    return _load_argument(argument_index) + b"".join(tests)


def _return_if_any_bit(argument_index: int, mask: int, action: int) -> bytes:
    return _load_argument(argument_index) + _encode(_JUMP_IF_ANY_BIT, mask, 0, 1) + _return(action)


def _load_argument(argument_index: int) -> bytes:
    """Load the low 32 bits."""
    return _encode(_LOAD, _ARGUMENTS_OFFSET + 8 * argument_index)


def _return(action: int) -> bytes:
    return _encode(_RETURN, action)


def _encode(opcode: int, operand: int, true_offset: int = 0, false_offset: int = 0) -> bytes:
    return struct.pack("HBBI", opcode, true_offset, false_offset, operand)
