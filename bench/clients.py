"""The analysts, in several processes, so that the load generator does not limit the load."""

import asyncio
import math
import multiprocessing
import pickle
import signal
import socket
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from functools import cache
from itertools import count
from pathlib import Path
from typing import Any

import psutil
import pyarrow as pa
import uvloop

import consentry
from bench.workload import Analysis
from consentry.client.asynchronous import AsyncClient
from consentry.devtools.layout import get_profile_path
from consentry.model.errors import ConsentryError, OverloadedError

ANALYSIS_TIMEOUT_SECONDS = 600.0
_LENGTH_BYTES = 4


@dataclass
class Outcome:
    analysis: Analysis
    scheduled_at: float  # On the monotonic clock, which all processes of a host share
    submit_seconds: float = math.inf  # From the scheduled start until the run is recorded
    seconds: float = math.inf  # From the scheduled start to the delivered result
    result: pa.Table | None = None
    run_id: str | None = None
    contract_id: str | None = None
    error: BaseException | None = None


class _ClientProcess:
    """The parent's end of the socket to one process."""

    def __init__(self, pid: int, writer: asyncio.StreamWriter) -> None:
        self.process = psutil.Process(pid)
        self.writer = writer
        self.replies: dict[int, asyncio.Future[Outcome]] = {}

    async def receive_replies(self, reader: asyncio.StreamReader) -> None:
        async for call_id, outcome in _iter_messages(reader):
            reply = self.replies.pop(call_id)
            if not reply.cancelled():
                reply.set_result(outcome)
        for reply in self.replies.values():
            if not reply.cancelled():
                reply.set_exception(RuntimeError(f"client process {self.process.pid} has exited"))


class ClientPool:
    def __init__(self, processes: list[_ClientProcess]) -> None:
        self._processes = processes
        self._call_ids = count()

    async def run_analysis(
        self, analysis: Analysis, scheduled_at: float, submit_timeout_seconds: float | None
    ) -> Outcome:
        """Have the process with the fewest open calls run and time `analysis`."""
        process = min(self._processes, key=lambda candidate: len(candidate.replies))
        call_id = next(self._call_ids)
        reply = process.replies[call_id] = asyncio.get_running_loop().create_future()
        request = (call_id, Outcome(analysis, scheduled_at), submit_timeout_seconds)
        _write_message(process.writer, request)
        return await reply

    def get_cpu_seconds(self) -> float:
        return sum(sum(item.process.cpu_times()[:2]) for item in self._processes)


@asynccontextmanager
async def open_client_pool(directory: Path, process_count: int) -> AsyncIterator[ClientPool]:
    """Start `process_count` processes that use the analyst profiles of the alliance `directory`."""
    context = multiprocessing.get_context("spawn")

    async def start_process() -> _ClientProcess:
        own_socket, child_socket = socket.socketpair()
        with child_socket:
            child = context.Process(target=_run_process, args=(directory, child_socket))
            child.start()
        stack.push_async_callback(asyncio.to_thread, child.join)
        reader, writer = await asyncio.open_connection(sock=own_socket)
        stack.callback(writer.transport.abort)
        await reader.readexactly(1)
        process = _ClientProcess(child.pid, writer)
        stack.callback(asyncio.create_task(process.receive_replies(reader)).cancel)
        return process

    async with AsyncExitStack() as stack:
        yield ClientPool(await asyncio.gather(*(start_process() for _ in range(process_count))))


def _run_process(directory: Path, parent_socket: socket.socket) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent closes the socket instead.
    uvloop.run(_serve_calls(directory, parent_socket))


async def _serve_calls(directory: Path, parent_socket: socket.socket) -> None:
    @cache
    def get_client(bank: str) -> AsyncClient:
        client = consentry.connect_async(get_profile_path(directory, bank, "analyst"))
        stack.push_async_callback(client.close)
        return client

    async def serve_call(call_id: int, outcome: Outcome, timeout_seconds: float | None) -> None:
        await _run_analysis(get_client(outcome.analysis.requester), outcome, timeout_seconds)
        _write_message(writer, (call_id, outcome))

    reader, writer = await asyncio.open_connection(sock=parent_socket)
    writer.write(b"\0")  # The imports are done.
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        tasks = set()
        async for arguments in _iter_messages(reader):
            task = group.create_task(serve_call(*arguments))
            tasks.add(task)
            task.add_done_callback(tasks.discard)
        for task in tasks:
            task.cancel()


async def _run_analysis(
    client: AsyncClient, outcome: Outcome, submit_timeout_seconds: float | None
) -> None:
    await asyncio.sleep(outcome.scheduled_at - time.monotonic())
    try:
        run = await client.submit(outcome.analysis.contract, timeout_seconds=submit_timeout_seconds)
        outcome.submit_seconds = time.monotonic() - outcome.scheduled_at
        outcome.run_id, outcome.contract_id = run.run_id, run.contract_id
        outcome.result = await run.fetch_result(timeout_seconds=ANALYSIS_TIMEOUT_SECONDS)
        outcome.seconds = time.monotonic() - outcome.scheduled_at
    except (ConsentryError, TimeoutError) as error:
        # The client retries an overloaded node until its timeout, and pickling drops the cause.
        is_overloaded = isinstance(error.__cause__, OverloadedError)
        outcome.error = error.__cause__ if is_overloaded else error


def _write_message(writer: asyncio.StreamWriter, message: object) -> None:
    data = pickle.dumps(message)
    writer.write(len(data).to_bytes(_LENGTH_BYTES) + data)


async def _iter_messages(reader: asyncio.StreamReader) -> AsyncIterator[Any]:
    """Yield messages until the other end closes the socket."""
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            length = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
            yield pickle.loads(await reader.readexactly(length))
