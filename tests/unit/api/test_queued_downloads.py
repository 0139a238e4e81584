"""A client with one URL tells a queued download from one whose gateway has failed."""

import asyncio
import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from consentry.client import results
from consentry.client.balancer import Balancer
from consentry.client.session import Deadline
from consentry.model.errors import InvalidRequestError
from consentry.wire.api import PeerHealth
from tests.support.simulator.runner import run_simulation


def create_health_check(node_count, suspected_nodes=()):
    async def get_health():
        return SimpleNamespace(peers=[PeerHealth("bank_01", node_count, suspected_nodes)])

    return get_health


async def refuse_health_check():
    raise InvalidRequestError("a node of 0.6.0 has no parameter probe_member")


@pytest.fixture(autouse=True)
def replace_lease(monkeypatch):
    lease = SimpleNamespace(is_valid=lambda: True)
    monkeypatch.setattr(results, "Lease", lambda *_: lease)


def measure_read(get_health, chunk_seconds, other_seconds, header_seconds=0.0):
    """Return when a read ends, and its outcome. Another download lasts for `other_seconds`."""

    async def run_scenario():
        loop, balancer = asyncio.get_running_loop(), Balancer("bank_01", get_health)

        def create_download(header_seconds, chunk_seconds):
            content = SimpleNamespace(readany=lambda: asyncio.sleep(chunk_seconds, b"rows"))
            response = SimpleNamespace(content=content)
            endpoint = SimpleNamespace(
                balancer=balancer,
                translate_errors=nullcontext,
                open_response=lambda *_, **__: asyncio.sleep(header_seconds, response),
            )
            return results._Download(None, endpoint, "run", 0)

        async def read_other_download():
            download = create_download(0, 1)
            for _ in range(other_seconds):
                await download.read(Deadline(None), results.STALL_SECONDS)

        started_at, other = loop.time(), asyncio.create_task(read_other_download())
        download = create_download(header_seconds, chunk_seconds)
        try:
            outcome = await download.read(Deadline(None), results.STALL_SECONDS)
        except TimeoutError:
            outcome = "timeout"
        seconds = loop.time() - started_at
        await other
        return math.floor(seconds + 0.01), outcome

    return run_simulation(run_scenario())


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("header_seconds", [0, 40])
def test_download_waits_while_another_receives_bytes(node_count, header_seconds):
    outcome = measure_read(create_health_check(node_count), 60, 200, header_seconds)
    assert outcome == (60 + header_seconds, b"rows")


@pytest.mark.parametrize(
    ("get_health", "other_seconds", "expected_seconds"),
    [
        pytest.param(create_health_check(3), 0, 5, id="no_other_download"),
        pytest.param(create_health_check(3), 20, 25, id="other_download_has_ended"),
        pytest.param(create_health_check(3, (1,)), 200, 5, id="silent_node"),
        pytest.param(lambda: asyncio.sleep(1000), 200, 6, id="unanswered_health_check"),
        pytest.param(refuse_health_check, 200, 5, id="refused_health_check"),
        pytest.param(create_health_check(3), 200, 120, id="lost_connection"),
    ],
)
def test_stalled_download_times_out(get_health, other_seconds, expected_seconds):
    assert measure_read(get_health, 1000, other_seconds) == (expected_seconds, "timeout")
