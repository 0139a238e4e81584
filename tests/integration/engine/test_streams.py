import asyncio
import os
import socket
import ssl
import struct

import msgspec
import pytest
from blake3 import blake3

from consentry.model.encoding import decode, encode
from consentry.model.errors import (
    DiskWriteError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeAddress, NodeId
from consentry.streams import protocol as wire
from consentry.transport.addresses import split_address
from consentry.transport.tls import TlsIdentity
from consentry.wire.versions import SUPPORTED_VERSIONS, VersionRange
from consentry.workers.interface import InputEstimate
from consentry.workers.messages import Segment
from tests.support.engine import (
    create_part_files,
    create_scan,
    open_workspace,
    select_value,
    wait_until,
)

SMALL_SCAN = create_scan("SELECT range AS n FROM range(1000)")
ENDLESS_SCAN = create_scan("SELECT hash(range) AS n FROM range(1000000000000)")


def serve_scan(owner, scan):
    """Send `scan` for every request. Return the lists of streams and of `send` outcomes."""
    streams, outcomes = [], []

    async def send(stream, request):
        streams.append(stream)
        outcomes.extend(await asyncio.gather(stream.send([scan]), return_exceptions=True))

    owner.engine.serve_streams(send)
    return streams, outcomes


def create_identity(member):
    path = member.config.key_file
    return TlsIdentity(member.name, path, path, member.environment.roster)


def encode_frame(message):
    body = msgspec.msgpack.encode(message)
    return struct.pack("<I", len(body)) + body


def connect_raw(escrow, owner):
    """Return a blocking TLS socket to the owner's data port, authenticated as the escrow."""
    identity = create_identity(escrow)
    address = escrow.environment.roster.get_member(owner.name).nodes[0].data_address
    return identity.get_client_context(owner.name).wrap_socket(
        socket.create_connection(split_address(address), timeout=30),
        server_hostname=identity.server_name,
    )


def read_until_closed(tls_socket):
    data = bytearray()
    try:
        while chunk := tls_socket.recv(1 << 20):
            data += chunk
    except (ConnectionError, ssl.SSLError):
        pass
    return data


def test_stream_reports_peer_and_byte_count_and_reuses_its_connection(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        streams, outcomes = serve_scan(owner, SMALL_SCAN)
        async with open_workspace(escrow) as workspace:
            parts = [(await workspace.pull(owner.node, b"")).parts[0] for _ in range(3)]
        await wait_until(lambda: len(outcomes) == 3)
        assert outcomes == [None] * 3
        assert [stream.peer for stream in streams] == [escrow.node] * 3
        assert [stream.get_byte_count(0) for stream in streams] == [
            part.byte_count for part in parts
        ]
        assert 8000 < parts[0].byte_count < 9000
        assert len(list_workers("sender")[0].net_connections("tcp")) == 1


def test_large_and_small_streams_do_not_share_a_receiver(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            for is_large in (False, True, False, True):
                await workspace.pull(owner.node, encode(SMALL_SCAN), is_large=is_large)
            receivers = list_workers("receiver")
            assert [len(worker.net_connections("tcp")) for worker in receivers] == [1, 1]


@pytest.mark.parametrize("is_established", [False, True])
def test_pulls_use_the_connections_of_preconnect(run_scenario, list_workers, is_established):
    def count_connections():
        return sum(len(worker.net_connections("tcp")) for worker in list_workers("sender"))

    @run_scenario()
    async def _(escrow, owner):
        streams, _ = serve_scan(owner, SMALL_SCAN)
        for _ in range(3):
            escrow.engine.preconnect(owner.node, 2)
        escrow.engine.preconnect(NodeId("unknown", 0), 1)
        if is_established:
            await wait_until(lambda: count_connections() == 2)
        assert streams == []
        async with open_workspace(escrow) as workspace:
            await asyncio.gather(*(workspace.pull(owner.node, b"") for _ in range(2)))
            with pytest.raises(UnavailableError, match="not in the roster"):
                await workspace.pull(NodeId("unknown", 0), b"")
        assert count_connections() == 2


def test_handler_error_reaches_the_puller_and_keeps_the_connection_usable(run_scenario):
    async def refuse_or_send(stream, request):
        if request == b"refuse":
            raise PermissionDeniedError("no permit")
        if request == b"send":
            await stream.send([SMALL_SCAN])

    @run_scenario()
    async def _(escrow, owner):
        owner.engine.serve_streams(refuse_or_send)
        async with open_workspace(escrow) as workspace:
            with pytest.raises(PermissionDeniedError, match="no permit"):
                await workspace.pull(owner.node, b"refuse")
            with pytest.raises(UnavailableError, match="sent no stream"):
                await workspace.pull(owner.node, b"return")
            assert (await workspace.pull(owner.node, b"send")).parts[0].byte_count > 0


@pytest.mark.parametrize("failing_row", [0, 900_000])
def test_failed_fragment_is_refused_without_cell_values(run_scenario, failing_row):
    value = f"CASE WHEN range = {failing_row} THEN 'secret' ELSE '1' END"
    scan = create_scan(f"SELECT ({value})::BIGINT AS n FROM range(1000000)")

    @run_scenario()
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            with pytest.raises(RefusedError) as caught:
                await workspace.pull(owner.node, encode(scan))
        assert caught.value.reason is RefusalReason.EXECUTION_FAILED
        assert caught.value.member == owner.name
        assert "secret" not in str(caught.value)


def test_missing_part_is_retryable(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        parts = create_part_files(owner.write_part("SELECT 1 AS n"))
        os.unlink(parts[0].path)
        scan = msgspec.structs.replace(select_value(SMALL_SCAN, "n"), parts=parts)
        async with open_workspace(escrow) as workspace:
            with pytest.raises(UnavailableError):
                await workspace.pull(owner.node, encode(scan))


def test_stream_that_the_escrow_cannot_store_raises_disk_write_error(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        escrow.config.spill_directory.rmdir()
        async with open_workspace(escrow) as workspace:
            with pytest.raises(DiskWriteError):
                await workspace.pull(owner.node, encode(ENDLESS_SCAN))


def test_fragment_cannot_read_the_node_key(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        scan = create_scan(f"SELECT size AS n FROM read_text('{owner.config.key_file}')")
        async with open_workspace(escrow) as workspace:
            with pytest.raises(RefusedError):
                await workspace.pull(owner.node, encode(scan))


def test_send_after_abort_raises(run_scenario):
    outcomes = []

    async def abort_then_send(stream, request):
        await stream.abort()
        outcomes.extend(await asyncio.gather(stream.send([SMALL_SCAN]), return_exceptions=True))
        outcomes.append(stream.get_byte_count(0))

    @run_scenario()
    async def _(escrow, owner):
        owner.engine.serve_streams(abort_then_send)
        async with open_workspace(escrow) as workspace:
            with pytest.raises(UnavailableError):
                await workspace.pull(owner.node, b"")
        assert isinstance(outcomes[0], UnavailableError)
        assert outcomes[1] == 0


def test_abort_discards_unsent_bytes_while_the_sender_is_paused(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        streams, outcomes = serve_scan(owner, ENDLESS_SCAN)
        with await asyncio.to_thread(connect_raw, escrow, owner) as tls_socket:
            tls_socket.sendall(encode_frame(wire.StreamRequest(SUPPORTED_VERSIONS, b"")))
            await wait_until(lambda: streams and streams[0].get_byte_count(0) > 1 << 20)
            (sender,) = list_workers("sender")
            keep_sender = await asyncio.to_thread(connect_raw, escrow, owner)
            sender.suspend()
            await asyncio.sleep(0.1)
            await streams[0].abort()
            byte_count = streams[0].get_byte_count(0)
            receive_buffer_bytes = tls_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
            sender.resume()
            received = await asyncio.to_thread(read_until_closed, tls_socket)
        keep_sender.close()
        await wait_until(lambda: outcomes)
        assert len(received) <= receive_buffer_bytes < byte_count
        assert streams[0].get_byte_count(0) == byte_count
        assert isinstance(outcomes[0], UnavailableError)


@pytest.mark.parametrize("action", ["stop", "close", "cancel", "kill_sender", "kill_receiver"])
def test_interrupted_stream_fails_at_both_ends_and_the_next_succeeds(
    run_scenario, list_workers, action
):
    @run_scenario()
    async def _(escrow, owner):
        streams, outcomes = serve_scan(owner, ENDLESS_SCAN)
        async with open_workspace(escrow) as workspace:
            pull = asyncio.create_task(workspace.pull(owner.node, b""))
            await wait_until(lambda: streams and streams[0].get_byte_count(0))
            if action in ("stop", "close"):
                await getattr(workspace, action)()
                with pytest.raises(UnavailableError):
                    await workspace.pull(owner.node, b"")
            elif action == "cancel":
                pull.cancel()
            else:
                list_workers(action.removeprefix("kill_"))[0].kill()
            with pytest.raises(asyncio.CancelledError if action == "cancel" else UnavailableError):
                await pull
            await wait_until(lambda: outcomes)
        assert isinstance(outcomes[0], UnavailableError)
        serve_scan(owner, SMALL_SCAN)
        async with open_workspace(escrow) as workspace:
            assert (await workspace.pull(owner.node, b"")).parts[0].byte_count > 0


SEGMENT = encode_frame(wire.SegmentHeader(0, Segment(5, 8))) + b"12345678"
CHECKSUM = blake3(b"12345678").digest()


@pytest.mark.parametrize(
    ("reply", "expected_message"),
    [
        pytest.param(SEGMENT, "closed", id="cut_at_batch_boundary"),
        pytest.param(SEGMENT + encode_frame(wire.Trailer(6, CHECKSUM)), "trailer", id="row_count"),
        pytest.param(SEGMENT + encode_frame(wire.Trailer(5, bytes(32))), "trailer", id="checksum"),
        pytest.param(
            encode_frame(wire.SegmentHeader(0, Segment(1, 1 << 40))), "size", id="segment"
        ),
        pytest.param(
            encode_frame(wire.SegmentHeader(0, Segment(1, 8, 1 << 40))), "size", id="bomb"
        ),
        pytest.param(encode_frame(wire.SegmentHeader(0, Segment(1, -8))), "size", id="negative"),
        pytest.param(encode_frame(wire.SegmentHeader(1, Segment(1, 8))), "input_index", id="input"),
        pytest.param(
            SEGMENT + encode_frame(wire.Trailer(5, CHECKSUM, (InputEstimate(1, ()),))),
            "estimates",
            id="estimate_after_rows",
        ),
        pytest.param(b"\xff\xff\xff\xff", "exceeds", id="oversized_message"),
        pytest.param(b"\x03\0\0\0abc", "failed", id="malformed_message"),
    ],
)
def test_invalid_stream_is_discarded(run_scenario, reply, expected_message):
    async def send_reply(reader, writer):
        await reader.read(1)
        writer.write(reply)
        writer.close()

    @run_scenario()
    async def _(escrow, owner):
        context = create_identity(owner).get_server_context()
        async with await asyncio.start_server(send_reply, "127.0.0.1", 0, ssl=context) as server:
            address = NodeAddress("", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            roster = escrow.environment.roster
            roster.replace_members(
                [msgspec.structs.replace(info, nodes=(address,)) for info in roster]
            )
            async with open_workspace(escrow) as workspace:
                with pytest.raises(UnavailableError, match=expected_message):
                    await workspace.pull(owner.node, b"")


@pytest.mark.parametrize(
    "request_bytes",
    [b"\xff\xff\xff\xff", b"\x03\0\0\0abc", SEGMENT, encode_frame(wire.Confirmation(b""))],
    ids=["oversized", "malformed", "segment", "confirmation"],
)
def test_invalid_request_never_reaches_the_handler(run_scenario, request_bytes):
    @run_scenario()
    async def _(escrow, owner):
        streams, _ = serve_scan(owner, SMALL_SCAN)
        with await asyncio.to_thread(connect_raw, escrow, owner) as tls_socket:
            tls_socket.sendall(request_bytes)
            assert await asyncio.to_thread(read_until_closed, tls_socket) == b""
        assert streams == []


def test_confirmation_sent_before_the_trailer_is_not_accepted(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        _, outcomes = serve_scan(owner, SMALL_SCAN)
        with await asyncio.to_thread(connect_raw, escrow, owner) as tls_socket:
            messages = (
                wire.StreamRequest(SUPPORTED_VERSIONS, b""),
                wire.Confirmation(bytes(16)),
            )
            tls_socket.sendall(b"".join(map(encode_frame, messages)))
            await wait_until(lambda: outcomes)
        assert isinstance(outcomes[0], UnavailableError)


def test_unknown_protocol_version_is_named(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        with await asyncio.to_thread(connect_raw, escrow, owner) as tls_socket:
            tls_socket.sendall(encode_frame(wire.StreamRequest(VersionRange(1, 2), b"")))
            reply = await asyncio.to_thread(tls_socket.recv, 1000)
        assert "the peer supports 1 to 2" in decode(reply[4:], wire.Failure).error.message


def test_removed_member_loses_its_pooled_connection(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        streams, _ = serve_scan(owner, SMALL_SCAN)
        async with open_workspace(escrow) as workspace:
            await workspace.pull(owner.node, b"")
            roster = owner.environment.roster
            roster.replace_members([roster.get_member(owner.name)])
            with pytest.raises(UnavailableError):
                await workspace.pull(owner.node, b"")
        assert len(streams) == 1


def test_server_of_another_member_gets_no_request(run_scenario):
    @run_scenario(owner_count=2)
    async def _(escrow, owner, impostor):
        streams, _ = serve_scan(impostor, SMALL_SCAN)
        roster = escrow.environment.roster
        nodes = roster.get_member(impostor.name).nodes
        roster.replace_members([msgspec.structs.replace(info, nodes=nodes) for info in roster])
        async with open_workspace(escrow) as workspace:
            for node in (owner.node, NodeId("unknown", 0)):
                with pytest.raises(UnavailableError):
                    await workspace.pull(node, b"")
        assert streams == []
