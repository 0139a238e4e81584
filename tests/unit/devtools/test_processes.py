"""A process can exit at any moment of a search or a stop."""

import os
import signal
import subprocess

import psutil
import pytest

from consentry.devtools import processes


@pytest.fixture
def exiting_process(tmp_path, monkeypatch):
    """Its `stat` file cannot be opened any more, but psutil's next check still finds the file."""
    environment = {**os.environ, processes.MARKER_VARIABLE: str(tmp_path)}
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, env=environment) as child:
        process = psutil.Process(child.pid)
    exists, stat_path = os.path.exists, f"/proc/{child.pid}/stat"
    monkeypatch.setattr(os.path, "exists", lambda path: path == stat_path or exists(path))
    monkeypatch.setattr(psutil, "pids", lambda: [child.pid])
    return process


def test_wait_for_an_exiting_process_ends(exiting_process):
    processes.wait_for_exit([exiting_process], timeout_seconds=0)


def test_search_omits_an_exiting_process(exiting_process, tmp_path):
    assert processes.find_processes(tmp_path) == []


def test_signal_reaches_the_process_after_an_exiting_one(exiting_process):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        processes.send_signal([exiting_process, psutil.Process(child.pid)], signal.SIGKILL)
    assert child.returncode == -signal.SIGKILL
