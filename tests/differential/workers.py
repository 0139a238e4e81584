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

_CASE_TIMEOUT_SECONDS = 90
_RUN_COUNT_MAX = 20  # Of a case's query, in all modes and row orders
_REDUCTION_TIMEOUT_SECONDS = 180
_SLOW_REFERENCE = "slow reference"  # A worker's request for the following timeout
_SLOW_REFERENCE_TIMEOUT_SECONDS = 600


class Worker:
    def __init__(self, calls, directory, alliance_directory, is_reducing, is_scaled=False):
        self._arguments = (calls, directory, alliance_directory, is_reducing, is_scaled)
        self._is_reducing = is_reducing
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
        started_at = time.monotonic()
        self._connection.send(seed)
        if (case := self._receive()) is None:
            return Outcome(
                Case(seed, Statement("", "", {})),
                "undefined",
                "the reference crashed or did not end",
            )
        # Creating the case ran its query once, in the reference.
        reference_seconds = time.monotonic() - started_at
        timeout_seconds = _CASE_TIMEOUT_SECONDS + _RUN_COUNT_MAX * reference_seconds
        if (outcome := self._receive(timeout_seconds)) is None:
            return Outcome(case, "differing", "a crash, or no end")
        if self._is_reducing and outcome.verdict == "differing":
            return self._receive(_REDUCTION_TIMEOUT_SECONDS) or outcome
        return outcome

    def _receive(self, timeout_seconds=_CASE_TIMEOUT_SECONDS):
        with suppress(EOFError):
            while self._connection.poll(timeout_seconds):
                if (message := self._connection.recv()) != _SLOW_REFERENCE:
                    return message
                timeout_seconds = max(timeout_seconds, _SLOW_REFERENCE_TIMEOUT_SECONDS)
            self._process.kill()
        self._process.join()
        assert self._process.exitcode < 0, "a worker raised an exception"
        self.close()
        return None


def _serve(connection, calls, directory, alliance_directory, is_reducing, is_scaled):
    tempfile.tempdir = tempfile.mkdtemp(dir=directory)  # Deleted even if this process is killed
    directory = Path(tempfile.tempdir)
    if alliance_directory is None:
        target = InProcessTarget(directory)
    else:
        target = AllianceTarget(LocalAlliance(alliance_directory), directory, is_scaled=is_scaled)
    checker = Checker(target, calls, directory)
    checker.on_slow_reference = lambda: connection.send(_SLOW_REFERENCE)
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
