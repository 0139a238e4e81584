"""The benchmark's instruments measure processes and connections of known behaviour correctly."""

import os
import subprocess
import sys
import time

import pytest

from bench.reference import host
from bench.reference.dataset import Dataset
from bench.reference.delay_proxy import DelayProxy
from bench.reference.usage import UsageSampler
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import update_cluster_file
from consentry.devtools.processes import MARKER_VARIABLE

BUSY_WORKER = """
import sys, time
open("/proc/self/comm", "w").write("scanner")
while time.process_time() < 0.3:
    pass
print(flush=True)
sys.stdin.read()
"""
# Acts as both nodes of one connection through the proxy, and exits after one round trip.
ROUND_TRIP = """
import socket, sys
port = int(input())
server = socket.create_server(("127.0.0.2", port))
client = socket.create_connection(("127.0.0.1", port))
client.sendall(b"x")
accepted, _ = server.accept()
accepted.sendall(accepted.recv(1))
assert client.recv(1) == b"x"
"""


@pytest.fixture
def alliance(tmp_path):
    """An alliance whose nodes are not started."""
    host.prepare(tmp_path, Dataset(bank_count=3), 1, ())
    with LocalAlliance(tmp_path) as alliance:
        yield alliance


def test_exited_worker_keeps_its_cpu_time_in_its_role(alliance):
    sampler = UsageSampler(alliance.directory, "bank_01")
    environment = {**os.environ, MARKER_VARIABLE: str(alliance.directory)}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", BUSY_WORKER], env=environment, **pipes) as worker:
        worker.stdout.readline()
        sampler.sample_usage()
        sampler.sample_usage()

    assert sampler.sample_usage().role_cpu_seconds == {"scanner": pytest.approx(0.3, abs=0.05)}


@pytest.mark.parametrize(
    ("caller", "round_trip_seconds", "expected_seconds_min"),
    [
        pytest.param("bank_02", 1, 1, id="between_members"),
        pytest.param("bank_01", 1000, 0, id="within_member"),
    ],
)
def test_proxy_delays_only_between_members(
    alliance, caller, round_trip_seconds, expected_seconds_min
):
    port = alliance.get_node("bank_01", 0).peer_address.rpartition(":")[2]
    command = [sys.executable, "-c", ROUND_TRIP]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, text=True, process_group=0) as process,
        DelayProxy(alliance.directory) as proxy,
    ):
        proxy.round_trip_seconds = round_trip_seconds
        with update_cluster_file(alliance.directory) as cluster:
            next(node for node in cluster.nodes if node.member == caller).pid = process.pid
        started_at = time.monotonic()
        process.communicate(f"{port}\n", timeout=60)

    assert process.returncode == 0
    assert time.monotonic() - started_at >= expected_seconds_min
