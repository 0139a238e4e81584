"""Forks node processes from one parent that has imported their code, and reaps them.

Usage: python -m consentry.devtools.supervisor NODE_DIRECTORY...

The nodes share the parent's memory pages, so a node costs neither the time nor the memory of
its imports. Standard output carries one line per node, `<pid> <start ticks>`, and is then closed.
"""

import ctypes
import gc
import os
import resource
import signal
import sys
import traceback
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import NoReturn

from consentry.devtools.processes import LOG_FILE_NAME, get_start_ticks
from consentry.model.tls import create_tls_context
from consentry.node.process import run_node
from consentry.workers.fork_server import ForkServer, start_fork_server

_PR_SET_CHILD_SUBREAPER = 36
_NODES_PER_FORK_SERVER = 16


def main() -> None:
    if os.fork():  # The launcher reaps this parent; the child is detached from it.
        return
    # Adopt the workers of killed nodes, so that they are reaped and their CPU time is counted.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    node_directories = [Path(argument) for argument in sys.argv[1:]]
    report_descriptor = os.dup(sys.stdout.fileno())
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    fork_server = start_fork_server(_get_fork_server_count(len(node_directories)), stderr=None)
    _load_libraries()
    gc.freeze()  # A collection in a node would otherwise write to, and copy, the shared pages.

    report_lines = []
    for directory in node_directories:
        pid = os.fork()
        if pid == 0:
            os.close(report_descriptor)
            _run_forked_node(directory, fork_server)
        os.setpgid(pid, pid)  # Also here, so that the group exists before its id is reported
        report_lines.append(f"{pid} {get_start_ticks(pid) or 0}\n")
    fork_server.close()
    with open(report_descriptor, "w") as report:
        report.writelines(report_lines)

    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # Exit only after the last child
    with suppress(ChildProcessError):
        while True:
            os.wait()


def _load_libraries() -> None:
    """Initialize what each node would otherwise initialize on first use, in private memory."""
    import_module("cel_expr_python.cel")
    import_module("encodings.idna")
    create_tls_context(is_server=True)


def _get_fork_server_count(node_count: int) -> int:
    return max(1, min(node_count // _NODES_PER_FORK_SERVER, len(os.sched_getaffinity(0)) // 4))


def _run_forked_node(directory: Path, fork_server: ForkServer) -> NoReturn:
    exit_code = 1
    try:
        os.setpgid(0, 0)
        with open(directory / LOG_FILE_NAME, "ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        run_node(directory, fork_server=fork_server)
        exit_code = 0
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


if __name__ == "__main__":
    main()
