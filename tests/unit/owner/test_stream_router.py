import asyncio
from types import SimpleNamespace

from consentry.consent.messages import EncryptedRequest, InputRequest, ReleaseRequest
from consentry.consent.streams import StreamRouter
from consentry.model.encoding import encode
from consentry.model.identity import NodeId


def test_backlog_of_bucket_requests_does_not_delay_a_plain_request():
    async def run():
        handled, entry_points = [], []
        router = StreamRouter(SimpleNamespace(serve_streams=entry_points.append))

        async def record_request(stream, request):
            handled.append(type(request))

        router.register(EncryptedRequest, record_request)
        router.register(ReleaseRequest, record_request)
        stream = SimpleNamespace(peer=NodeId("escrow", 0))
        requests = [EncryptedRequest("key", b"")] * 100 + [
            ReleaseRequest(b"", (InputRequest("f"),))
        ]
        await asyncio.gather(*(entry_points[0](stream, encode(item)) for item in requests))
        return handled

    handled = asyncio.run(run())
    assert len(handled) == 101
    assert handled.index(ReleaseRequest) <= 4
