"""A deterministic asyncio event loop with virtual time, shared by all simulated processes."""

import asyncio
import contextlib
import contextvars
import gc
import heapq
import itertools
import logging
import warnings
from collections import deque

_current_process = contextvars.ContextVar("process", default=None)
# The context of callbacks that no pause or crash affects.
NO_PROCESS = contextvars.Context()


class Violation(AssertionError):
    """A checked property does not hold. `name` identifies the property."""

    def __init__(self, name, message):
        super().__init__(f"{name}: {message}")
        self.name = name


class Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback = callback
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.arguments = None


class Process:
    """The owner of the callbacks and tasks that descend from `run`. It can be paused or killed."""

    def __init__(self, loop, name):
        self.name = name
        self.is_alive = True
        self.is_paused = False
        self.parked = []
        self.context = contextvars.Context()
        self.context.run(_current_process.set, self)
        self._loop = loop

    def run(self, function, *arguments):
        return self.context.copy().run(function, *arguments)

    def create_task(self, coroutine):
        return self._loop.create_task(coroutine, context=self.context.copy())

    def call_later(self, delay, callback, *arguments):
        return self._loop.call_later(delay, callback, *arguments, context=self.context)

    def resume(self):
        self.is_paused = False
        self._loop.ready.extend(self.parked)
        self.parked = []


class _ErrorLogHandler(logging.Handler):
    """Fails the schedule when production code logs an unexpected exception."""

    def __init__(self, loop):
        super().__init__(logging.ERROR)
        self._loop = loop

    def emit(self, record):
        if record.exc_info:
            self._loop.fail(record.exc_info[1])


class SimulatedLoop(asyncio.AbstractEventLoop):
    def __init__(self):
        self.now = 0.0
        self.step_count = 0  # Callbacks of simulated processes
        self.ready = deque()
        self.is_tracing = False
        self._timers = []
        self._counter = itertools.count()
        self._tasks = []
        self._step_hooks = {}
        self._error = None

    def time(self):
        return self.now

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def is_running(self):
        return True

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None):
        # Tasks of killed processes stay referenced, so that their `finally` blocks never run.
        task = asyncio.Task(coro, loop=self, name=name, context=context)
        self._tasks.append(task)
        return task

    def call_soon(self, callback, *args, context=None):
        handle = Handle(callback, args, context)
        self.ready.append(handle)
        return handle

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self.now + delay, callback, *args, context=context)

    def call_at(self, when, callback, *args, context=None):
        handle = Handle(callback, args, context)
        heapq.heappush(self._timers, (when, next(self._counter), handle))
        return handle

    def call_exception_handler(self, context):
        """Ignore unretrieved exceptions of futures. `run` reports those of tasks."""

    def call_after_steps(self, step_count, hook):
        """Call `hook(process)` between two callbacks, with the process that ran the first one."""
        self._step_hooks[self.step_count + step_count] = hook

    def fail(self, error):
        """End the schedule with `error`, even if the calling code catches exceptions."""
        if self._error is None:
            self._error = error

    def trace(self, *values):
        if self.is_tracing:
            print(f"{self.now:10.4f}", *values)

    def count_timers(self):
        """Return the number of pending timers of live simulated processes."""
        owners = [
            handle.context.get(_current_process) for *_, handle in self._timers if handle.callback
        ]
        return sum(owner is not None and owner.is_alive for owner in owners)

    def run(self, coroutine):
        """Run `coroutine` outside any process, then discard everything that is still pending."""
        logger = logging.getLogger("consentry")
        handler = _ErrorLogHandler(self)
        logger.addHandler(handler)
        asyncio._set_running_loop(self)
        gc.disable()
        try:
            main = self.create_task(coroutine)
            while not main.done() and self._error is None:
                self._run_iteration()
            self._raise_first_error(main)
            return main.result()
        finally:
            with warnings.catch_warnings(action="ignore"):  # Of coroutines that never started
                for task in self._tasks:
                    with contextlib.suppress(Exception):
                        task.get_coro().close()
            gc.enable()
            asyncio._set_running_loop(None)
            logger.removeHandler(handler)

    def _raise_first_error(self, main):
        if self._error is not None:
            raise self._error
        for task in self._tasks:
            if task is not main and task._log_traceback:  # Nobody retrieved its exception
                error = task.exception()
                if not type(error).__module__.startswith("consentry."):
                    raise error

    def _run_iteration(self):
        ready, timers = self.ready, self._timers
        while not ready:
            if not timers:
                raise Violation("liveness", "every task is blocked and no timer is pending")
            when, _, handle = heapq.heappop(timers)
            if handle.callback is not None:
                self.now = max(self.now, when)
                ready.append(handle)
        while ready and self._error is None:
            handle = ready.popleft()
            if handle.callback is None:
                continue
            process = handle.context.get(_current_process)
            if process is None:
                handle.context.run(handle.callback, *handle.arguments)
            elif process.is_paused:
                process.parked.append(handle)
            elif process.is_alive:
                handle.context.run(handle.callback, *handle.arguments)
                self.step_count += 1
                if self.step_count in self._step_hooks:
                    self._step_hooks.pop(self.step_count)(process)
