"""A client with one URL abandons a stalled download, whatever its other downloads receive."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from consentry.client import results
from consentry.client.endpoint import Endpoint
from consentry.client.session import Deadline
from consentry.model.errors import UnavailableError
from consentry.wire.api import PeerHealth
from tests.support.simulator.runner import run_simulation


class BalancedEndpoint(Endpoint):
    """All three nodes answer health checks, and only the run "stalled" receives no bytes."""

    url, translate_errors = "https://balancer", nullcontext

    def __init__(self, header_seconds):
        self._header_seconds = header_seconds
        self.assume_load_balancer("bank_01")

    async def _send(self, *_, **__):
        return SimpleNamespace(peers=[PeerHealth("bank_01", 3, ())])

    async def open_response(self, method, path, query):
        header_seconds, chunk_seconds = (
            (self._header_seconds, 1000) if "stalled" in path else (0, 1)
        )
        content = SimpleNamespace(
            readany=lambda: asyncio.sleep(chunk_seconds, b"rows"), at_eof=lambda: False
        )
        response = SimpleNamespace(content=content, close=lambda: None)
        return await asyncio.sleep(header_seconds, response)


@pytest.mark.parametrize(("header_seconds", "expected_seconds"), [(0, 5), (1000, 10)])
def test_stalled_download_sends_its_receipt_while_another_receives_bytes(
    monkeypatch, header_seconds, expected_seconds
):
    """The retry may reach another gateway, and a revocation waits for the receipt."""
    lease = SimpleNamespace(is_valid=lambda: True, close=lambda: None)
    monkeypatch.setattr(results, "Lease", lambda *_: lease)

    async def run_scenario():
        loop, endpoint, paths = asyncio.get_running_loop(), BalancedEndpoint(header_seconds), []
        session = SimpleNamespace(
            endpoints=[endpoint],
            resolve_gateway=lambda _: endpoint,
            run=lambda operation, _, first: operation(first),
            request=lambda method, path, *_, **__: path,
            start_background=paths.append,
        )

        async def read_other_download():
            stream = results.ResultStream(session, "other", None)
            for _ in range(200):
                assert await stream.read(Deadline(None)) == b"rows"

        started_at, other = loop.time(), asyncio.create_task(read_other_download())
        with pytest.raises(UnavailableError, match="stalled"):
            await results.ResultStream(session, "stalled", None).read(Deadline(None))
        assert loop.time() - started_at == pytest.approx(expected_seconds, abs=0.1)
        assert [path.rpartition("/")[2] for path in paths] == ["receipt"]
        await other

    run_simulation(run_scenario())
