"""The fork server process, and the call loop of the workers that it forks."""

import asyncio
import fcntl
import gc
import importlib
import inspect
import io
import os
import resource
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, NoReturn, get_type_hints

import msgspec
import uvloop

from consentry.engine import warm_up
from consentry.model.errors import ConsentryError
from consentry.model.thresholds import Thresholds, set_thresholds
from consentry.workers import sandbox
from consentry.workers.channel import Channel, Kind, Message
from consentry.workers.linux import open_process_file

_PLANNER_MEMORY_BYTES = 2 << 30
# Nodes must answer pings and revocations however busy their workers are. The roles here have
# short calls that other nodes time, so they come next.
_NICENESS_BY_ROLE = {"sender": 0, "receiver": 3, "planner": 3, "task": 3}
_DEFAULT_NICENESS = 5

_CallBody = tuple[str, msgspec.Raw]


def identify_process() -> tuple[int, io.FileIO]:
    return os.getpid(), open_process_file(os.getpid())


def answer_ping() -> None:
    """The watchdog sees the CPU time that this call takes."""


def join_node(role: str, lock_file: io.FileIO, thresholds: Thresholds) -> None:
    set_thresholds(thresholds)
    Path("/proc/self/comm").write_text(role)  # The name that `ps` and `top` show
    os.nice(_NICENESS_BY_ROLE.get(role, _DEFAULT_NICENESS))
    # If the machine runs out of memory, the kernel kills the largest worker and not the node.
    Path("/proc/self/oom_score_adj").write_text("1000")
    os.dup2(lock_file.fileno(), sandbox.LOCK_DESCRIPTOR)


def prepare_planner() -> None:
    sandbox.limit_memory(_PLANNER_MEMORY_BYTES)
    sandbox.enter_sandbox(writable_directory=None, private_paths=())


@cache
def _resolve_function(name: str) -> tuple[Callable[..., Any], Any]:
    """Return the function, and the type of its argument tuple."""
    module_name, _, attribute = name.partition(":")
    if module_name == "engine.worker_main":
        function = globals()[attribute]
    else:
        function = getattr(importlib.import_module(f"consentry.{module_name}"), attribute)
    hints = get_type_hints(function)
    return function, tuple[*(hints[name] for name in inspect.signature(function).parameters)]  # type: ignore[misc]


def _invoke(message: Message) -> Any:
    name, arguments = message.decode(_CallBody)
    function, argument_type = _resolve_function(name)
    return function(*message.decode(argument_type, arguments))


def _send_failure(channel: Channel, call_id: int, error: BaseException) -> None:
    if isinstance(error, ConsentryError):
        channel.send(Kind.ERROR, call_id, error.to_info())
    else:
        # The exception's text may quote a cell value.
        text = "".join(traceback.format_tb(error.__traceback__)) + type(error).__name__
        channel.send(Kind.CRASH, call_id, text)


def _serve_sequentially(channel: Channel) -> None:
    while True:
        messages = channel.receive()
        while messages:
            message = messages.pop(0)
            try:
                channel.send(Kind.RESULT, message.call_id, _invoke(message))
            except Exception as error:
                _send_failure(channel, message.call_id, error)
            for file in message.files:
                file.close()


async def _serve_concurrently(channel: Channel) -> None:
    tasks: set[asyncio.Task[None]] = set()

    async def run_call(message: Message) -> None:
        try:
            result = _invoke(message)
            if inspect.iscoroutine(result):
                result = await result
            elif inspect.isasyncgen(result):
                async for item in result:
                    channel.send(Kind.ITEM, message.call_id, item)
                result = None
            channel.send(Kind.RESULT, message.call_id, result)
        except Exception as error:
            _send_failure(channel, message.call_id, error)

    def start_call(message: Message) -> None:
        task = asyncio.create_task(run_call(message))
        tasks.add(task)
        task.add_done_callback(tasks.discard)

    closed = asyncio.Event()
    channel.attach(start_call, lambda _: closed.set())
    await closed.wait()
    os._exit(0)


def _exit_with_node(liveness_descriptor: int) -> None:
    """Have the kernel send SIGKILL when the node's end of the socket closes.

    PR_SET_PDEATHSIG cannot do this: the parent of a worker is the fork server, not the node.
    """
    descriptor = os.dup2(liveness_descriptor, sandbox.LIVENESS_DESCRIPTOR)
    os.close(liveness_descriptor)
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
    if select.select([descriptor], [], [], 0)[0]:
        os._exit(0)


def _join_node_group(control_socket: socket.socket) -> None:
    """Join the node's process group, so that stopping that group also stops its workers."""
    # The pid is the first field of the credentials.
    node_pid = control_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
    with suppress(PermissionError):  # The node is in another session than a shared fork server
        os.setpgid(0, os.getpgid(node_pid))


def _reap_workers(*_: object) -> None:
    """Unlike ignoring SIGCHLD, waiting adds the workers' CPU time to the fork server's counters."""
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _run_worker(is_concurrent: bool, socket_descriptor: int, liveness_descriptor: int) -> NoReturn:
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        _exit_with_node(liveness_descriptor)
        control_socket = socket.socket(fileno=socket_descriptor)
        _join_node_group(control_socket)
        channel = Channel(control_socket)
        if is_concurrent:
            uvloop.run(_serve_concurrently(channel))
        else:
            _serve_sequentially(channel)
    finally:
        os._exit(0)


def run_fork_server(process_count: int) -> None:
    """Fork a worker for each request on standard input, until the last node closes it."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core file would hold plaintext rows
    signal.signal(signal.SIGCHLD, _reap_workers)
    for signal_number in (signal.SIGINT, signal.SIGHUP):  # Meant for the node in a worker's group
        signal.signal(signal_number, signal.SIG_IGN)
    warm_up.warm_up()
    gc.collect()
    gc.freeze()  # A collection in a worker would otherwise copy the shared pages
    if (thread_count := len(os.listdir("/proc/self/task"))) != 1:
        raise RuntimeError(
            f"the fork server has thread_count={thread_count} and cannot fork safely"
        )
    request_socket = socket.socket(fileno=os.dup(0))
    with open(os.devnull, "rb") as null_file:
        os.dup2(null_file.fileno(), 0)
    for _ in range(process_count - 1):
        if os.fork() == 0:
            break
    while True:
        request, descriptors, _, _ = socket.recv_fds(request_socket, 1, 2)
        if not request:
            os._exit(0)
        if os.fork() == 0:
            request_socket.close()
            _run_worker(bool(request[0]), *descriptors)
        for descriptor in descriptors:
            os.close(descriptor)


if __name__ == "__main__":
    run_fork_server(int(sys.argv[1]))
