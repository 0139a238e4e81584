"""Checks seeds in worker processes, and survives a query that crashes DuckDB or never ends."""

import multiprocessing
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

from consentry.devtools.alliance import LocalAlliance
from tests.differential.checker import Case, Checker, Outcome
from tests.differential.in_process import InProcessTarget
from tests.differential.queries import Statement
from tests.differential.reducer import reduce_case
from tests.differential.running import AllianceTarget

# Each limits the sum over all modes of one case, or over one reduction.
_TARGET_TIMEOUT_SECONDS = 90
_REFERENCE_TIMEOUT_SECONDS = 180


class Worker:
    def __init__(
        self,
        calls,
        directory,
        alliance_directory,
        is_reducing,
        is_scaled=False,
        checker_type=Checker,
    ):
        self._arguments = (
            calls,
            directory,
            alliance_directory,
            is_reducing,
            is_scaled,
            checker_type,
        )
        self._is_reducing = is_reducing
        self._is_target_running = False
        self._process = None

    def close(self):
        if self._process is not None:
            self._process.kill()
            self._process.join()
            self._process = None

    def check(self, seed):
        """`seed` may also be a `Case`."""
        if self._process is None:
            context = multiprocessing.get_context("spawn")
            self._connection, child_connection = context.Pipe()
            self._process = context.Process(
                target=_serve, args=(child_connection, *self._arguments)
            )
            self._process.start()
            child_connection.close()
        self._connection.send(seed)
        outcome, case = None, self._receive()
        if case is None or (outcome := self._receive()) is None:
            case = case or Case(seed, Statement("", "", {}))
            if self._is_target_running:
                return Outcome(case, "differing", "a crash, or no end")
            return Outcome(case, "unfinished", "the reference crashed or did not end")
        if self._is_reducing and outcome.verdict == "differing":
            return self._receive() or outcome
        return outcome

    def _receive(self):
        """Return None after a crash or a timeout. The reference never extends the product's."""
        self._is_target_running = False
        remaining_seconds = {True: _TARGET_TIMEOUT_SECONDS, False: _REFERENCE_TIMEOUT_SECONDS}
        started_at = time.monotonic()
        with suppress(EOFError):
            while (seconds := remaining_seconds[self._is_target_running]) > 0:
                if not self._connection.poll(seconds):
                    break
                remaining_seconds[self._is_target_running] -= time.monotonic() - started_at
                started_at = time.monotonic()
                if not isinstance(message := self._connection.recv(), bool):
                    return message
                self._is_target_running = message
            self._process.kill()
        self._process.join()
        assert self._process.exitcode < 0, "a worker raised an exception"
        self.close()
        return None


class _ObservedTarget:
    """Calls `report_state(is_running)` before and after every method of `target`."""

    def __init__(self, target, report_state):
        self._target, self._report_state = target, report_state

    def __getattr__(self, name):
        attribute = getattr(self._target, name)

        def call_method(*arguments, **options):
            self._report_state(True)
            try:
                return attribute(*arguments, **options)
            finally:
                self._report_state(False)

        return call_method if callable(attribute) else attribute


def _serve(connection, calls, directory, alliance_directory, is_reducing, is_scaled, checker_type):
    tempfile.tempdir = tempfile.mkdtemp(dir=directory)  # Deleted even if this process is killed
    directory = Path(tempfile.tempdir)
    if alliance_directory is None:
        target = InProcessTarget(directory)
    else:
        target = AllianceTarget(LocalAlliance(alliance_directory), directory, is_scaled=is_scaled)
    checker = checker_type(_ObservedTarget(target, connection.send), calls, directory)
    while True:
        request = connection.recv()
        case = request if isinstance(request, Case) else checker.create_case(request)
        connection.send(case)
        try:
            outcome = checker.check_case(case)
        except Exception:
            outcome = Outcome(case, "differing", f"an exception: {traceback.format_exc(-3)}")
        connection.send(outcome)
        if is_reducing and outcome.verdict == "differing":
            connection.send(
                outcome if "an exception" in outcome.reason else reduce_case(checker, outcome)
            )
