"""Creates a node's workers, and keeps the workers of different boots apart."""

import asyncio
import fcntl
import io
import logging
import shutil
import socket
import tempfile
from pathlib import Path

from consentry.model.errors import SandboxUnavailableError, UnavailableError
from consentry.model.thresholds import get_thresholds
from consentry.workers.config import EngineConfig
from consentry.workers.fork_server import ForkServer, start_fork_server
from consentry.workers.handle import Worker, WorkerFailedError, WorkerHungError
from consentry.workers.linux import get_landlock_version
from consentry.workers.watchdog import Watchdog, is_stopped

_START_TIMEOUT_SECONDS = 30.0
_RETRY_INTERVAL_SECONDS = 0.02
_LOCK_TIMEOUT_SECONDS = 60.0

_logger = logging.getLogger(__name__)


class Spawner:
    def __init__(self, config: EngineConfig, shared_fork_server: ForkServer | None) -> None:
        self._config = config
        self._shared_fork_server = shared_fork_server
        self._own_fork_server: ForkServer | None = None
        self._fork_server_timer: asyncio.TimerHandle | None = None
        self._lock_file: io.FileIO | None = None
        self._workers: set[Worker] = set()
        self._watchdog = Watchdog(self._workers, self._replace_stopped_fork_server)
        self.sandbox_error: SandboxUnavailableError | None = None  # Lasts until the next start

    async def start(self) -> None:
        """Wait until the workers of earlier boots have exited, then delete their files."""
        self._config.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        # Every worker inherits this open file, so the lock lasts until the last one has exited.
        lock_file = io.FileIO(self._config.directory / "workers.lock", "w")
        deadline = asyncio.get_running_loop().time() + _LOCK_TIMEOUT_SECONDS
        while True:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if asyncio.get_running_loop().time() > deadline:
                    lock_file.close()
                    raise UnavailableError(f"another process holds {lock_file.name}") from None
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        self._lock_file = lock_file
        if self._config.spill_directory.exists():
            shutil.rmtree(self._config.spill_directory)
        self._config.spill_directory.mkdir(mode=0o700)
        self._config.saved_step_directory.mkdir(mode=0o700, exist_ok=True)
        try:
            get_landlock_version()
        except SandboxUnavailableError as error:
            self._record_sandbox_error(error)

    def get_workers(self) -> list[Worker]:
        return list(self._workers)

    def check_sandbox(self) -> None:
        if self.sandbox_error is not None:
            raise SandboxUnavailableError(str(self.sandbox_error))

    async def stop(self) -> None:
        lock_file, self._lock_file = self._lock_file, None
        await asyncio.gather(*(worker.stop() for worker in self._workers))
        self._close_own_fork_server()
        if lock_file is not None:
            lock_file.close()

    async def spawn(self, role: str, *, is_concurrent: bool = False) -> Worker:
        """Return a started worker. A concurrent one runs coroutines on an event loop."""
        if self._shared_fork_server is not None and self._lock_file is not None:
            try:
                return await self._fork(self._shared_fork_server, role, is_concurrent)
            except UnavailableError as error:
                if isinstance(error.__cause__, TimeoutError):
                    raise  # The machine is overloaded, and another fork server would add to that
                _logger.warning("starting a private fork server: %s", error)
                self._shared_fork_server = None
        if self._lock_file is None:
            raise UnavailableError("the engine is not running")
        self.prestart_fork_server()
        assert self._own_fork_server is not None
        fork_server = self._own_fork_server
        try:
            return await self._fork(fork_server, role, is_concurrent)
        except WorkerHungError:
            if fork_server is self._own_fork_server:
                self._close_own_fork_server()
            raise

    async def prepare_worker(
        self, worker: Worker, function: str, arguments: tuple[object, ...]
    ) -> Worker:
        """Make the call that gives `worker` its role. It is killed if the call fails."""
        try:
            await worker.call(function, arguments, None)
        except BaseException as error:
            worker.kill()
            if isinstance(error, SandboxUnavailableError):
                self._record_sandbox_error(error)
            if isinstance(error, WorkerFailedError):  # No job is the cause
                raise UnavailableError(f"cannot prepare a worker: {error}") from None
            raise
        return worker

    def prestart_fork_server(self) -> bool:
        """Start the node's own fork server if a `spawn` would have to. Return whether it did."""
        if self._shared_fork_server is not None or self._lock_file is None:
            return False
        if self._own_fork_server is not None and self._own_fork_server.process.poll() is None:
            return False
        self._close_own_fork_server()
        self._own_fork_server = start_fork_server(stderr=None)
        self._restart_fork_server_timer()
        return True

    def create_spill_directory(self, worker: Worker) -> Path:
        """Return a new private directory that is deleted when `worker` exits."""
        directory = worker.spill_directory = Path(
            tempfile.mkdtemp(dir=self._config.spill_directory)
        )
        loop = asyncio.get_running_loop()
        worker.exited.add_done_callback(
            lambda _: loop.run_in_executor(None, shutil.rmtree, directory, True)
        )
        return directory

    async def _fork(self, fork_server: ForkServer, role: str, is_concurrent: bool) -> Worker:
        assert self._lock_file is not None
        control_socket, worker_socket = socket.socketpair()
        # Not a pipe, whose other end a process can reopen through /proc.
        liveness_socket, worker_liveness_socket = socket.socketpair()
        worker = Worker(
            control_socket,
            liveness_socket,
            role=role,
            is_concurrent=is_concurrent,
            fork_server_process_id=fork_server.process.pid,
            on_call=self._watchdog.start_timer,
        )
        self._workers.add(worker)
        worker.exited.add_done_callback(lambda _: self._remove_worker(worker))
        try:
            async with asyncio.timeout(_START_TIMEOUT_SECONDS):
                with worker_socket, worker_liveness_socket:
                    # The lock follows in a call: a request that waits in the socket of a paused
                    # fork server must not hold it.
                    descriptors = [worker_socket.fileno(), worker_liveness_socket.fileno()]
                    await _send_request(fork_server, bytes([is_concurrent]), descriptors)
                await worker.wait_until_started()
                arguments = (role, self._lock_file, get_thresholds())
                await worker.call("engine.worker_main:join_node", arguments, None)
        except BaseException as error:
            worker.kill()
            if isinstance(error, OSError | WorkerFailedError):
                raise UnavailableError(f"cannot start a worker: {error!r}") from error
            raise
        return worker

    def _replace_stopped_fork_server(self) -> None:
        """The replacement of a hung worker would otherwise hang too."""
        if self._own_fork_server is not None and is_stopped(self._own_fork_server.process.pid):
            self._close_own_fork_server()
            self.prestart_fork_server()

    def _record_sandbox_error(self, error: SandboxUnavailableError) -> None:
        if self.sandbox_error is None:
            _logger.error("this node leaves all plans, scans and jobs to other nodes: %s", error)
        self.sandbox_error = error

    def _remove_worker(self, worker: Worker) -> None:
        self._workers.discard(worker)
        if not self._workers and self._own_fork_server is not None:
            self._restart_fork_server_timer()

    def _restart_fork_server_timer(self) -> None:
        if self._fork_server_timer is not None:
            self._fork_server_timer.cancel()
        self._fork_server_timer = asyncio.get_running_loop().call_later(
            self._config.idle_timeout_seconds, self._close_idle_fork_server
        )

    def _close_idle_fork_server(self) -> None:
        if not self._workers:
            self._close_own_fork_server()

    def _close_own_fork_server(self) -> None:
        fork_server, self._own_fork_server = self._own_fork_server, None
        if fork_server is not None:
            fork_server.close()
            fork_server.process.kill()
            fork_server.process.wait()


async def _send_request(fork_server: ForkServer, request: bytes, descriptors: list[int]) -> None:
    while True:
        try:
            socket.send_fds(fork_server.request_socket, [request], descriptors)
            return
        except BlockingIOError:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
