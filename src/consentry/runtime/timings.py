"""Attributes a run's wall time to phases. The tasks of one run share a `Stopwatch`."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from consentry.wire.views import Phase

_current_stopwatch: ContextVar["Stopwatch | None"] = ContextVar("stopwatch", default=None)


class Stopwatch:
    """Is in one phase at a time, so the phases add up to its age."""

    def __init__(self, phase: Phase) -> None:
        self.phase = phase
        self._entered_at = asyncio.get_running_loop().time()
        self._seconds: dict[Phase, float] = {}

    def enter_phase(self, phase: Phase) -> None:
        self._seconds = self.get_timings()
        self.phase, self._entered_at = phase, asyncio.get_running_loop().time()

    def get_timings(self) -> dict[Phase, float]:
        seconds = asyncio.get_running_loop().time() - self._entered_at
        return self._seconds | {self.phase: self._seconds.get(self.phase, 0.0) + seconds}

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Receive the `enter_phase` calls of this task, and of the tasks that it starts."""
        token = _current_stopwatch.set(self)
        try:
            yield
        finally:
            _current_stopwatch.reset(token)


def enter_phase(phase: Phase) -> None:
    """Advance the active stopwatch, if there is one."""
    if (stopwatch := _current_stopwatch.get()) is not None:
        stopwatch.enter_phase(phase)
