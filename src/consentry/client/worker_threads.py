"""Runs blocking work on threads of its own.

A pool would not do. Its threads may all wait for the network while a host name lookup waits for
one of them, and it accepts no work once the main thread has ended.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


def start_thread(
    function: Callable[..., ResultT], *arguments: Any, is_daemon: bool = False
) -> Future[ResultT]:
    """Unless `is_daemon` is set, the process does not exit before `function` returns."""
    future: Future[ResultT] = Future()
    future.set_running_or_notify_cancel()

    def call_function() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=call_function, name="consentry-worker", daemon=is_daemon).start()
    return future


async def run_in_thread(function: Callable[..., ResultT], *arguments: Any) -> ResultT:
    return await asyncio.wrap_future(start_thread(function, *arguments))
