"""Reads a run's result as one byte stream, across any number of failovers."""

import asyncio
import math
import secrets
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import TYPE_CHECKING

import aiohttp

from consentry.client.endpoint import Endpoint, NodeFaultError, Query
from consentry.client.leases import Lease, read_clock
from consentry.client.session import Deadline, Session, quote
from consentry.client.worker_threads import run_in_thread
from consentry.model.errors import ConsentryError, RunPendingError, UnavailableError
from consentry.runtime.tasks import wait_for_first

if TYPE_CHECKING:
    import pyarrow

STALL_SECONDS = 5.0
RECEIPT_TIMEOUT_SECONDS = 600.0


class _Download:
    """One HTTP request for the result, which is one delivery attempt at one node."""

    def __init__(self, session: Session, endpoint: Endpoint, run_id: str, offset: int) -> None:
        self.endpoint = endpoint
        self._session = session
        self._path = f"/v1/runs/{quote(run_id)}/result"
        self._fetch_id: str | None = None  # Set while the node may hold an open fetch
        self._response: aiohttp.ClientResponse | None = None
        self._lease: Lease | None = None
        self._offset = offset  # Every delivery of a run has the same bytes.
        self._unaccepted_chunks: list[bytes] = []  # They wait for a valid lease.

    @property
    def is_complete(self) -> bool:
        return self._response is not None and self._response.content.at_eof()

    async def read(self, deadline: Deadline, stall_seconds: float | None) -> bytes | None:
        """Return the next bytes, or b"" at the end of a complete response.

        Returns None if bytes have arrived without a valid lease. Reading must continue, since the
        renewal may be queued behind them. The gateway pauses, so only bytes in transit accumulate.
        Raises `TimeoutError` if nothing arrives for `stall_seconds`.
        """
        while self._response is None or self._lease is None:
            wait_seconds = min(deadline.get_wait_seconds(), stall_seconds or math.inf)
            async with asyncio.timeout(stall_seconds and stall_seconds + wait_seconds):
                await self._open(wait_seconds, deadline)
        content, lease = self._response.content, self._lease

        async def receive_chunk() -> None:
            with self.endpoint.translate_errors():
                self._unaccepted_chunks.append(await content.readany())

        async with asyncio.timeout(stall_seconds):
            if not self._unaccepted_chunks:
                await receive_chunk()
            elif self.is_complete:
                await lease.wait_until_valid()
            else:
                await wait_for_first([lease.wait_until_valid(), receive_chunk()])
        if not lease.is_valid():
            return None
        chunks, self._unaccepted_chunks = self._unaccepted_chunks, []
        return b"".join(chunks)

    async def _open(self, wait_seconds: float, deadline: Deadline) -> None:
        self._fetch_id = secrets.token_hex(16)
        query: Query = {
            "fetch_id": self._fetch_id,
            "wait_seconds": wait_seconds,
            "offset": self._offset or None,
            "lease": "true",
        }
        requested_at = read_clock()
        try:
            self._response = await self.endpoint.open_response("GET", self._path, query=query)
        except RunPendingError:
            self._fetch_id = None
            if deadline.is_expired:
                raise
        else:
            self._lease = Lease(self.endpoint, self._response, requested_at, self.close)

    def close(self) -> None:
        """Drop an unfinished connection, then tell any node that nothing more is accepted.

        That receipt closes the delivery's permits even if the delivering node is paused.
        """
        if self._lease is not None:
            self._lease.close()
        if self._response is not None:
            self._response.close()
        if self._fetch_id is not None:
            path, self._fetch_id = f"/v1/fetches/{self._fetch_id}/receipt", None
            self._session.start_background(
                self._session.request("POST", path, bytes, timeout_seconds=RECEIPT_TIMEOUT_SECONDS)
            )


class ResultStream:
    """The result in Arrow's IPC stream format."""

    def __init__(self, session: Session, run_id: str, gateway: Endpoint | None) -> None:
        self._session = session
        self._run_id = run_id
        self._gateway = gateway
        self._download: _Download | None = None
        self._offset = 0
        self._is_complete = False
        self._faulty_endpoints: set[Endpoint] = set()  # Since bytes were last accepted
        # A single URL may be a load balancer, whose other nodes answer the probes of a paused one.
        self._stall_seconds = STALL_SECONDS if len(session.endpoints) == 1 else None

    async def read(self, deadline: Deadline, *, is_per_wait: bool = False) -> bytes:
        """Return the next bytes, or none once the whole result has arrived.

        With `is_per_wait`, bytes that wait for a lease restart the wait.
        """
        if self._is_complete:
            return b""
        timeout_seconds = deadline.get_timeout_seconds()
        while (chunk := await self._read_once(deadline, timeout_seconds)) is None:
            if not is_per_wait:
                timeout_seconds = deadline.get_timeout_seconds()
        return chunk

    async def _read_once(self, deadline: Deadline, timeout_seconds: float) -> bytes | None:
        current, self._download = self._download, None
        downloads = {current.endpoint: current} if current else {}

        async def read_from(endpoint: Endpoint) -> tuple[_Download, bytes | None]:
            if endpoint not in downloads:
                downloads[endpoint] = _Download(self._session, endpoint, self._run_id, self._offset)
            try:
                download = downloads[endpoint]
                return download, await download.read(deadline, self._stall_seconds)
            except Exception as error:
                downloads.pop(endpoint).close()
                is_pending = isinstance(error, RunPendingError)  # The node's own answer
                if isinstance(error, TimeoutError) and not is_pending and self._stall_seconds:
                    self._stall_seconds *= 2  # The node may only be slow.
                    raise UnavailableError(f"the download from {endpoint.url} stalled") from None
                if isinstance(error, NodeFaultError):
                    self._faulty_endpoints.add(endpoint)
                    if self._faulty_endpoints.issuperset(self._session.endpoints):
                        raise ConsentryError(str(error)) from None
                raise

        try:
            self._download, chunk = await self._session.run(
                read_from,
                timeout_seconds,
                first=current.endpoint if current else self._session.resolve_gateway(self._gateway),
            )
        finally:
            for download in downloads.values():
                if download is not self._download:
                    download.close()
        if chunk is None:
            return None
        self._faulty_endpoints.clear()
        self._offset += len(chunk)
        if self._download.is_complete:
            self._is_complete = True
            await self.aclose()
        return chunk

    async def aclose(self) -> None:
        if self._download is not None:
            self._download.close()


async def fetch_table(
    session: Session, run_id: str, timeout_seconds: float | None, gateway: Endpoint | None
) -> "pyarrow.Table":
    deadline = Deadline(timeout_seconds)
    data = bytearray()
    async with aclosing(ResultStream(session, run_id, gateway)) as stream:
        while chunk := await stream.read(deadline):
            data += chunk
    return await run_in_thread(_read_table, data)


async def iter_batches(
    session: Session,
    run_id: str,
    timeout_seconds: float | None,
    start_timeout_seconds: float | None,
    gateway: Endpoint | None,
) -> AsyncGenerator["pyarrow.RecordBatch"]:
    async with aclosing(ResultStream(session, run_id, gateway)) as stream:
        # The wait for the run may be long, so it must not occupy a thread.
        first_chunk = await stream.read(Deadline(start_timeout_seconds))
        async with aclosing(_BlockingFile(stream, first_chunk, timeout_seconds)) as file:
            reader = await run_in_thread(_open_reader, file)
            batch_count = 0
            while (batch := await run_in_thread(_read_batch, reader)) is not None:
                batch_count += 1
                yield batch
        # Arrow accepts a stream that stops between batches; only HTTP proves that it is complete.
        while await stream.read(Deadline(timeout_seconds), is_per_wait=True):
            pass
    if batch_count == 0:
        import pyarrow

        columns = [pyarrow.nulls(0, field.type) for field in reader.schema]
        yield pyarrow.record_batch(columns, schema=reader.schema)


def _read_table(data: bytearray) -> "pyarrow.Table":
    import pyarrow

    reader = _open_reader(data)
    return pyarrow.Table.from_batches(iter(lambda: _read_batch(reader), None), reader.schema)


def _read_batch(reader: "pyarrow.RecordBatchReader") -> "pyarrow.RecordBatch | None":
    from consentry.columnar.validation import validate_batch

    batch = next(reader, None)
    if batch is not None:
        try:
            validate_batch(batch)
        except ValueError as error:
            raise ConsentryError(f"the escrow sent an invalid Arrow batch: {error}") from None
    return batch


def _open_reader(source: object) -> "pyarrow.RecordBatchReader":
    import pyarrow

    return pyarrow.ipc.open_stream(
        pyarrow.py_buffer(source) if isinstance(source, bytearray) else source
    )


class _BlockingFile:
    """Lets Arrow's blocking reader, in another thread, pull from a `ResultStream`."""

    def __init__(self, stream: ResultStream, data: bytes, timeout_seconds: float | None) -> None:
        self.closed = False
        self._stream = stream
        self._buffer = bytearray(data)
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._fill_task: asyncio.Task[object] | None = None

    def read(self, byte_count: int) -> bytes:
        if len(self._buffer) < byte_count:
            asyncio.run_coroutine_threadsafe(self._fill(byte_count), self._loop).result()
        data = bytes(memoryview(self._buffer)[:byte_count])
        del self._buffer[:byte_count]
        return data

    async def _fill(self, byte_count: int) -> None:
        self._fill_task = asyncio.current_task()
        while len(self._buffer) < byte_count and not self.closed:
            chunk = await self._stream.read(Deadline(self._timeout_seconds), is_per_wait=True)
            if not chunk:
                return
            self._buffer += chunk

    async def aclose(self) -> None:
        self.closed = True
        if self._fill_task is not None:
            self._fill_task.cancel()
