"""Confines a worker: Landlock limits its files, and seccomp its system calls."""

import ctypes
import os
import resource
import site
import struct
import sys
import sysconfig
from collections.abc import Iterable
from functools import cache
from pathlib import Path

import pyarrow

import consentry
from consentry.workers import linux
from consentry.workers.seccomp import create_allowlist, create_truncation_filter

# A sandboxed process can neither close nor change these two descriptors.
LIVENESS_DESCRIPTOR = 200
LOCK_DESCRIPTOR = 201

# From linux/landlock.h and linux/prctl.h
_RULE_PATH_BENEATH = 1
_WRITE_FILE, _READ_FILE, _READ_DIRECTORY = 1 << 1, 1 << 2, 1 << 3
_REMOVE_FILE, _MAKE_REGULAR, _TRUNCATE = 1 << 5, 1 << 8, 1 << 14
_ACCESS_BIT_COUNTS = {1: 13, 2: 14, 3: 15, 4: 15}  # By ABI version; later versions have 16
_READ = _READ_FILE | _READ_DIRECTORY
_SPILL = _READ | _WRITE_FILE | _REMOVE_FILE | _MAKE_REGULAR | _TRUNCATE
_PR_SET_SECCOMP, _PR_SET_NO_NEW_PRIVS = 22, 38
_SECCOMP_MODE_FILTER = 2

_SYSTEM_PATHS = (
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/share/zoneinfo",
    "/etc/ld.so.cache",
    "/dev/null",
    "/dev/urandom",
    "/proc/cpuinfo",
    "/proc/meminfo",
    "/sys/devices/system/cpu",
    "/sys/fs/cgroup",
    "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size",  # Else hash tables get no huge pages
)
# Not all of /proc/self, whose `net` lists every connection of the machine.
_PROCESS_FILES = ("cgroup", "maps", "stat", "statm", "status")


@cache
def get_library_paths() -> list[Path]:
    """Return what a sandbox may read. Not `sys.path`, which can include a working directory."""
    paths = [
        *_SYSTEM_PATHS,
        *site.getsitepackages(),
        site.getusersitepackages(),
        sysconfig.get_path("stdlib"),
        os.path.join(sys.base_prefix, "lib"),
        *consentry.__path__,
        os.path.dirname(pyarrow.__path__[0]),  # Differs from the above after `pip install --target`
    ]
    return list(dict.fromkeys(Path(path).resolve() for path in paths if os.path.exists(path)))


def enter_sandbox(writable_directory: str | None, private_paths: Iterable[str]) -> None:
    """Irreversibly confine this process, which must have one thread.

    Raises `SandboxUnavailableError` if the kernel cannot, or if a private path would stay readable.
    """
    for path in private_paths:
        if any(map(Path(path).resolve().is_relative_to, get_library_paths())):
            raise linux.create_sandbox_error("the node's files are inside a library directory")
    process_paths = [f"/proc/self/{name}" for name in _PROCESS_FILES]
    for path in process_paths:
        os.open(path, os.O_PATH)  # A rule names an inode, which procfs replaces once it is unused
    rules = dict.fromkeys([*map(str, get_library_paths()), *process_paths], _READ)
    if writable_directory is not None:
        rules[writable_directory] = _SPILL
    with open(os.devnull, "wb") as null_file:
        os.dup2(null_file.fileno(), sys.stderr.fileno())
    _restrict_files(rules)
    _install_filter(create_allowlist(os.getpid(), (LIVENESS_DESCRIPTOR, LOCK_DESCRIPTOR)))


def _install_filter(program: bytes) -> None:
    instructions = ctypes.create_string_buffer(program, len(program))
    header = struct.pack("HP", len(program) // 8, ctypes.addressof(instructions))
    linux.check_sandbox_call(
        "seccomp",
        linux.libc.prctl(*linux.convert_to_longs(_PR_SET_SECCOMP, _SECCOMP_MODE_FILTER), header),
    )


def restrict_writes(writable_directory: str) -> None:
    """Make every other file read-only. DuckDB's `allowed_directories` also permits overwriting."""
    _restrict_files({"/": _READ, writable_directory: _SPILL})
    _install_filter(create_truncation_filter())


def limit_memory(byte_count: int) -> None:
    """Allow `byte_count` of private memory beyond what was inherited from the fork server."""
    data_page_count = int(Path("/proc/self/statm").read_text().split()[5])
    limit = data_page_count * resource.getpagesize() + byte_count
    resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))


def _restrict_files(rules: dict[str, int]) -> None:
    version = linux.get_landlock_version()
    if (thread_count := len(os.listdir("/proc/self/task"))) != 1:
        raise RuntimeError(f"Landlock would confine only one of thread_count={thread_count}")
    handled_access = (1 << _ACCESS_BIT_COUNTS.get(version, 16)) - 1
    ruleset = linux.call_landlock(linux.CREATE_RULESET, struct.pack("Q", handled_access), 8, 0)
    for path, access in rules.items():
        descriptor = os.open(path, os.O_PATH)
        access = access & handled_access if os.path.isdir(path) else _READ_FILE
        rule = struct.pack("=Qi", access, descriptor)
        linux.call_landlock(linux.ADD_RULE, ruleset, _RULE_PATH_BENEATH, rule, 0)
        os.close(descriptor)
    linux.check_sandbox_call(
        "no_new_privs", linux.libc.prctl(*linux.convert_to_longs(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    )
    linux.call_landlock(linux.RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)
