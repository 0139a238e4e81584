"""Writes a history, one JSON entry per line. `checker.history` describes the entries."""

import json
import threading
import time
import traceback
from contextlib import contextmanager
from http.client import HTTPException

from consentry.model.errors import (
    ConsentryError,
    RefusedError,
    RevocationPendingError,
    UnavailableError,
)

_INDETERMINATE_ERRORS = (UnavailableError, RevocationPendingError, OSError, HTTPException)


def read_history(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


class Recorder:
    def __init__(self, path):
        self.path = path
        self.has_error = threading.Event()
        self._lock = threading.Lock()
        path.write_text("")

    def add_entries(self, entries):
        text = "".join(f"{json.dumps(entry)}\n" for entry in entries)
        with self._lock, open(self.path, "a") as file:
            file.write(text)

    @contextmanager
    def record_interval(self, op, **fields):
        """Yield the entry, to which the body may add fields."""
        entry = {"op": op, **fields, "start": time.time()}
        try:
            yield entry
        finally:
            entry["end"] = time.time()
            self.add_entries([entry])

    @contextmanager
    def record_call(self, op, **fields):
        """Like `record_interval`. An error of the client becomes the entry's outcome."""
        with self.record_interval(op, **fields, outcome="unknown") as entry:
            try:
                yield entry
                entry["outcome"] = "ok"
            except RefusedError as error:
                entry.update(outcome="refused", reason=error.reason, message=str(error))
            except _INDETERMINATE_ERRORS as error:
                entry.update(message=repr(error))
            except ConsentryError as error:
                # An internal error may follow a write.
                outcome = "unknown" if error.code == ConsentryError.code else "failed"
                entry.update(outcome=outcome, code=error.code, message=str(error))

    @contextmanager
    def record_errors(self):
        """Record an exception of a background thread, which then ends and fails the run."""
        try:
            yield
        except Exception:
            now = time.time()
            entry = {"op": "error", "start": now, "end": now, "message": traceback.format_exc()}
            self.add_entries([entry])
            self.has_error.set()
