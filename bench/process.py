"""Settings of a benchmark's own process."""

import resource
import signal
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

ResultT = TypeVar("ResultT")

_is_terminated = threading.Event()


def prepare_process() -> None:
    """Raise the limit on open files, and unwind on SIGTERM as on Ctrl-C.

    Unwinding ends the clients, resumes paused nodes and stops a temporary alliance.
    """
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    # A script's background job inherits SIG_IGN for SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, _handle_termination)


def run_unless_terminated(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run `coroutine` in a new event loop, unless the process has already received SIGTERM.

    Outside a loop the signal raises `KeyboardInterrupt`, which C code may discard: msgspec does
    while it hashes a type. Within a loop the signal cancels the main task.
    """

    async def run_checked() -> ResultT:
        if _is_terminated.is_set():
            coroutine.close()
            raise KeyboardInterrupt
        return await coroutine

    return uvloop.run(run_checked())


def _handle_termination(*_: object) -> None:
    _is_terminated.set()
    signal.raise_signal(signal.SIGINT)
