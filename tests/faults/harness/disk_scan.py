"""Searches the nodes' directories for stored objects, and for the rows of `cases`."""

import re
import time
from collections import defaultdict
from contextlib import suppress

import pyarrow
import pyarrow.parquet

from tests.faults.checker.dataset import MARKER_PATTERN
from tests.faults.checker.erasure import list_remnants
from tests.faults.checker.history import History
from tests.faults.harness.recorder import read_history

_FILE_ID_PATTERN = "(?:[0-9a-f]{24}-)?[0-9a-f]{32}"  # Only the id of a step's piece has a prefix
# A node that missed a deletion makes it up within its next sweep, which runs once a minute.
_CATCH_UP_TIMEOUT_SECONDS = 90


def record_disk_scan(testbed, recorder):
    """Record the first scan that finds nothing deleted, or else the one after the timeout."""
    history = History(read_history(recorder.path))
    deadline = time.monotonic() + _CATCH_UP_TIMEOUT_SECONDS
    with recorder.record_interval("scan_disks") as entry:
        while True:
            is_last = time.monotonic() > deadline
            entry["paths"] = index_files(testbed.directory / "nodes")
            remnants = list_remnants(history, entry["paths"])
            entry.setdefault("first_remnants", remnants)
            if is_last or not remnants:
                return
            time.sleep(1)


def index_files(directory):
    """Return the files' relative paths by each id in them, and by each marker in their contents."""
    paths = defaultdict(list)
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            if path.is_file():
                name = str(path.relative_to(directory))
                for key in {*re.findall(_FILE_ID_PATTERN, name), *_find_markers(path.read_bytes())}:
                    paths[key].append(name)
    return paths


def _find_markers(content):
    markers = {match.decode() for match in re.findall(MARKER_PATTERN.encode(), content)}
    if content.startswith(b"PAR1"):
        with suppress(pyarrow.ArrowException, OSError, UnicodeError):  # A fault has corrupted it
            file = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content))
            if "marker" in file.schema.names:
                markers.update(file.read(["marker"])["marker"].drop_null().unique().to_pylist())
    return markers
