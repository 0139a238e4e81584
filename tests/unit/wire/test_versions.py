import pytest

from consentry.model.errors import UnavailableError
from consentry.transport import connection, framing
from consentry.wire import versions
from consentry.wire.versions import SUPPORTED_VERSIONS, VersionRange, negotiate_version
from tests.support.transport import Echo, Network, run_async


@pytest.mark.parametrize(
    ("peer_range", "expected_version"),
    [((6, 7), 7), ((7, 8), 8), ((8, 9), 8), ((6, 6), None), ((9, 10), None), ((8, 7), None)],
)
def test_highest_common_version_is_chosen(monkeypatch, peer_range, expected_version):
    monkeypatch.setattr(versions, "SUPPORTED_VERSIONS", VersionRange(7, 8))
    if expected_version is None:
        with pytest.raises(UnavailableError, match="this node supports 7 to 8"):
            negotiate_version(VersionRange(*peer_range))
    else:
        assert negotiate_version(VersionRange(*peer_range)) == expected_version


def test_hello_frame_has_a_fixed_layout():
    frame = framing.encode_hello(VersionRange(6, 7), b"\x01")
    assert frame == bytes.fromhex("01000000 00 00 07000000 01000000 01")
    ((_, call_id, _, _),) = framing.FrameDecoder().feed(frame)
    assert framing.decode_versions(call_id) == VersionRange(6, 7)


@run_async
async def test_peer_that_also_supports_the_next_version_is_served(tmp_path, monkeypatch):
    highest = SUPPORTED_VERSIONS.highest
    monkeypatch.setattr(connection, "SUPPORTED_VERSIONS", VersionRange(highest, highest + 1))
    with Network(tmp_path) as network:
        (caller,), (callee,) = map(network.add_member, "ab")
        network.start_node(callee)
        assert await network.start_node(caller).call(callee, Echo(b"data")) == b"data"
