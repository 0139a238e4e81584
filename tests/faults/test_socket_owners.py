"""The relay's attribution of a connection to a node, on which P1 and P2 rest."""

import json
import os
import socket
import threading

import pytest

from consentry.devtools.processes import get_start_ticks
from tests.faults.harness.socket_owners import SocketOwners


@pytest.fixture
def accepted_socket():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()),
        listener.accept()[0] as accepted,
    ):
        yield accepted


@pytest.mark.parametrize("reusing_task", ["process", "thread"])
def test_dead_node_whose_pid_was_reused_owns_no_socket(
    tmp_path, executor, accepted_socket, reusing_task
):
    """A thread id may equal an old pid, and /proc/<tid>/fd lists the files of its process."""
    task_ids = {
        "process": os.getpid(),
        "thread": executor.submit(threading.get_native_id).result(),
    }
    start_ticks = get_start_ticks(os.getpid())
    nodes = [
        {"member": "never_started", "index": 0, "pid": None, "start_ticks": None},
        {
            "member": "dead",
            "index": 1,
            "pid": task_ids[reusing_task],
            "start_ticks": start_ticks - 1,
        },
        {"member": "running", "index": 4, "pid": os.getpid(), "start_ticks": start_ticks},
    ]
    cluster_path = tmp_path / "cluster.json"
    cluster_path.write_text(json.dumps({"nodes": nodes}))
    assert SocketOwners(cluster_path).find_owner(accepted_socket) == "running/4"
