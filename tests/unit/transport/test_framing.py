import contextlib
import random

import pytest

from consentry.model.errors import InvalidRequestError, UnavailableError
from consentry.model.identity import NodeId
from consentry.transport import framing
from consentry.transport.addresses import join_address, split_address
from consentry.transport.dispatch import Dispatcher, decode_response, encode_message
from consentry.transport.framing import FrameDecoder, ProtocolError, encode_frame
from consentry.transport.interface import Request


class Nested(Request[dict[str, list[NodeId]]], frozen=True):
    tag = "Nested"
    names: dict[str, list[NodeId]]


def create_frames(generator):
    return [
        (
            generator.randint(framing.HELLO, framing.PONG),
            generator.getrandbits(64),
            generator.randbytes(generator.choice([0, 4, 255])),
            generator.randbytes(generator.choice([0, 1, 14, 300])),
        )
        for _ in range(generator.randint(1, 20))
    ]


def decode_in_chunks(data, generator):
    decoder, frames, offset = FrameDecoder(), [], 0
    while offset < len(data):
        size = generator.choice([0, 1, 7, 14, 100, 5000])
        frames += decoder.feed(data[offset : offset + size])
        offset += size
    return frames


def mutate_bytes(data, generator):
    mutated = bytearray(data)
    for _ in range(generator.randint(1, 4)):
        start = generator.randrange(len(mutated) + 1)
        replacement = generator.randbytes(generator.randint(0, 3))
        mutated[start : start + generator.randint(0, 3)] = replacement
    return bytes(mutated)


def test_frames_survive_any_chunking():
    for seed in range(500):
        generator = random.Random(seed)
        frames = create_frames(generator)
        data = b"".join(encode_frame(*frame) for frame in frames)
        assert decode_in_chunks(data, generator) == frames, f"{seed=}"


def test_mutated_stream_yields_a_prefix_of_itself_or_a_protocol_error():
    error_count = 0
    for seed in range(3000):
        generator = random.Random(seed)
        data = b"".join(encode_frame(*frame) for frame in create_frames(generator))
        data = mutate_bytes(data, generator)
        try:
            frames = decode_in_chunks(data, generator)
        except ProtocolError:
            error_count += 1
        else:
            assert data.startswith(b"".join(encode_frame(*frame) for frame in frames)), f"{seed=}"
    assert 0 < error_count < 3000


def test_oversized_frame_is_refused_from_its_header():
    header = encode_frame(framing.REQUEST, payload=bytes(framing.PAYLOAD_BYTES_MAX + 1))[:14]
    with pytest.raises(ProtocolError, match="33554433 bytes exceeds the limit"):
        FrameDecoder().feed(header)


def test_mutated_payload_decodes_or_raises_a_typed_error():
    dispatcher = Dispatcher("bank")
    dispatcher.register(Nested, lambda peer, request: request.names)
    request = Nested({"é": [NodeId("bank_01", 2)], "b": []})
    for seed in range(5000):
        generator = random.Random(seed)
        with contextlib.suppress(InvalidRequestError):
            payload = mutate_bytes(encode_message(request), generator)
            assert isinstance(dispatcher.decode_request("Nested", payload), Nested)
        with contextlib.suppress(UnavailableError):
            payload = mutate_bytes(encode_message(request.names), generator)
            assert isinstance(decode_response(Nested, payload), dict)


def test_deeply_nested_payload_is_refused():
    dispatcher = Dispatcher("bank")
    dispatcher.register(Nested, lambda peer, request: request.names)
    with pytest.raises(InvalidRequestError, match="malformed Nested"):
        dispatcher.decode_request("Nested", b"\x81\xa1x" + b"\x91" * 1_000_000)


@pytest.mark.parametrize("host", ["10.0.0.1", "node-1.bank.example", "fd00::1"])
def test_address_round_trip(host):
    assert split_address(join_address(host, 7400)) == (host, 7400)


@pytest.mark.parametrize(
    "address", ["", "host", ":1", "host:", "host:65536", "fd00::1:80", "a b:1"]
)
def test_invalid_address_is_refused(address):
    with pytest.raises(InvalidRequestError, match="expected host:port"):
        split_address(address)
