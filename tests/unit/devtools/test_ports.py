import socket
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from consentry.devtools import ports
from consentry.model.errors import ConflictError


@pytest.fixture
def directories(tmp_path, monkeypatch):
    """Alliance directories under a private registry, in which every port can be bound."""
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(ports, "AUTOMATIC_PORTS", range(20000, 20080))
    monkeypatch.setattr(ports, "_can_bind", lambda port: True)
    paths = [tmp_path / str(index) for index in range(8)]
    for path in paths:
        path.mkdir()
    return paths


def test_concurrent_allocations_are_disjoint(directories):
    with ThreadPoolExecutor(8) as executor:
        allocations = executor.map(lambda path: ports.allocate_ports(path, 10), directories)
    assert sorted(port for allocation in allocations for port in allocation) == list(
        range(20000, 20080)
    )


@pytest.mark.parametrize("free", [ports.release_ports, lambda path: path.rmdir()])
def test_ports_stay_reserved_until_released_or_deleted(directories, free):
    first, second, *_ = directories
    allocation = ports.allocate_ports(first, 80)
    with pytest.raises(ConflictError, match="only 0 are free"):
        ports.allocate_ports(second, 1)
    free(first)
    assert ports.allocate_ports(second, 1) == allocation[:1]


def test_restart_is_refused_if_another_alliance_took_a_port(directories):
    first, second, *_ = directories
    allocation = ports.allocate_ports(first, 50)
    ports.release_ports(first)
    ports.allocate_ports(second, 50)
    with pytest.raises(ConflictError, match=str(second)):
        ports.reserve_ports(first, allocation)


def test_listening_port_is_not_allocated(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        monkeypatch.setattr(ports, "AUTOMATIC_PORTS", range(port, port + 1))
        with pytest.raises(ConflictError):
            ports.allocate_ports(tmp_path, 1)
