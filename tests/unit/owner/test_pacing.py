import asyncio
import itertools
import math
import socket
import time
from collections import Counter
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from consentry.streams.pacing import WRITER_COUNT, Flow, Pacer, _find_common_delay
from consentry.streams.sockets import read_tcp_statistics
from tests.support.simulator.loop import SimulatedLoop

KIB = 1 << 10


@pytest.fixture
def run_simulated(monkeypatch):
    loop = SimulatedLoop()
    monkeypatch.setattr("consentry.streams.pacing.monotonic", loop.time)
    return loop.run


def create_flow(remote_host="192.0.2.1"):
    with socket.socket() as closed_socket:
        return Flow(closed_socket, remote_host)


async def write_batch(pacer, flow, rank, chunk_count, on_chunk):
    with pacer.track_batch(flow, rank):
        for index in range(chunk_count):
            await pacer.acquire_bytes(flow, 200 * KIB, is_inside_segment=index > 0)
            on_chunk(rank)


def test_batches_are_written_in_the_order_of_their_ranks(run_simulated):
    async def write_batches():
        pacer, ranks = Pacer(), []
        await write_batch(pacer, create_flow(), 0, 10, ranks.append)  # Uses up the burst
        await asyncio.gather(
            *(write_batch(pacer, create_flow(), rank, 10, ranks.append) for rank in [3, 1, 2])
        )
        return ranks

    ranks = run_simulated(write_batches())
    assert ranks == sorted(ranks)


def test_overtaken_segment_keeps_delivering_bytes(run_simulated):
    """The receiver takes a silence of 0.55 s for a stall, and a segment has no heartbeats."""

    async def write_batches():
        pacer, times, loop = Pacer(), [], asyncio.get_running_loop()
        await asyncio.gather(
            write_batch(pacer, create_flow(), 2, 12, lambda _: times.append(loop.time())),
            write_batch(pacer, create_flow(), 1, 1000, lambda _: None),
        )
        return [end - start for start, end in itertools.pairwise(times)]

    assert 0.1 < max(run_simulated(write_batches())) < 0.2


def test_streams_within_the_machine_are_not_paced(run_simulated):
    async def measure_batch():
        start_time = asyncio.get_running_loop().time()
        await write_batch(Pacer(), create_flow(None), 0, 1000, lambda _: None)
        return asyncio.get_running_loop().time() - start_time

    assert run_simulated(measure_batch()) == 0


def test_streams_with_stalled_receivers_do_not_count_as_writers(run_simulated):
    async def compute_limits():
        pacer = Pacer()
        with ExitStack() as stack:
            for _ in range(100):
                stack.enter_context(pacer.track_batch(create_flow(), 0))
            blocked_limit = pacer.compute_writer_limit()
            await asyncio.sleep(1)
            stalled_limit = pacer.compute_writer_limit()
        return blocked_limit, stalled_limit, pacer.compute_writer_limit()

    blocked_limit, stalled_limit, idle_limit = run_simulated(compute_limits())
    assert idle_limit == WRITER_COUNT < blocked_limit < stalled_limit == WRITER_COUNT + 100


@pytest.mark.parametrize("is_link_bound", [True, False])
def test_total_rate_is_reported_only_while_the_link_limits_it(
    run_simulated, monkeypatch, is_link_bound
):
    written_bytes, link_rate = Counter(), 1e6
    monkeypatch.setattr("consentry.streams.rate_control.INITIAL_BYTES_PER_SECOND", link_rate)
    monkeypatch.setattr("consentry.streams.pacing.RateController.update_rate", lambda *_: None)
    monkeypatch.setattr(
        "consentry.streams.pacing.read_tcp_statistics",
        lambda tcp_socket: SimpleNamespace(
            acknowledged_bytes=written_bytes[tcp_socket],
            round_trip_seconds=0.001,
            round_trip_seconds_min=0.001,
            has_pending_bytes=False,
        ),
    )

    async def write_for_one_second(pacer):
        flow, loop = create_flow(), asyncio.get_running_loop()
        end_time = loop.time() + 1
        with flow.tcp_socket, pacer.track_batch(flow, 0):
            while loop.time() < end_time:
                byte_count = await pacer.acquire_bytes(flow, 1000, False)
                written_bytes[flow.tcp_socket] += byte_count
                await asyncio.sleep(0 if is_link_bound else 0.03)

    async def measure_rates():
        pacer = Pacer()
        await asyncio.gather(*(write_for_one_second(pacer) for _ in range(5)))
        rate = pacer.compute_saturated_rate()
        await asyncio.sleep(1)
        return rate, pacer.compute_saturated_rate()

    expected = pytest.approx(link_rate, rel=0.1) if is_link_bound else math.inf
    assert run_simulated(measure_rates()) == (expected, math.inf)


def test_delay_of_one_receiver_is_not_the_links():
    assert _find_common_delay([(0.1, 60), (0.001, 40)], 100) == 0.001
    assert _find_common_delay([(0.1, 90), (0.001, 10)], 100) == 0.1


def test_tcp_statistics_count_acknowledged_bytes():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as sender,
    ):
        sender.sendall(bytes(1000))
        client.recv(1000)
        while (statistics := read_tcp_statistics(sender)).has_pending_bytes:
            time.sleep(0.01)
    assert statistics.acknowledged_bytes == 1000
    assert 0 < statistics.round_trip_seconds_min <= statistics.round_trip_seconds < 10
    assert read_tcp_statistics(sender) is None
