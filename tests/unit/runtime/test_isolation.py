import asyncio
import math
from types import SimpleNamespace

from consentry.runtime import isolation, liveness
from consentry.runtime.liveness import FailureDetector, LoadEstimate
from tests.support.simulator.runner import run_simulation


def test_isolation_ends_only_after_a_lasting_contact(monkeypatch):
    monkeypatch.setattr(isolation, "monotonic", lambda: asyncio.get_running_loop().time())

    async def list_verdicts():
        witness = SimpleNamespace(
            measure_silence=lambda: float(witness.is_silent),
            is_late=lambda: witness.is_silent,
            is_unreachable=lambda _: witness.is_silent,
            probe_for_recovery=lambda: None,
            receive_time=0.0,
        )
        load, verdicts = LoadEstimate(), []
        load.silences.record_silence(isolation.monotonic())
        detector = isolation.IsolationDetector(lambda: [witness, witness], load)
        for is_silent, seconds in [(False, 1), (True, 0.3), (False, 0.5), (True, 20), (False, 2)]:
            witness.is_silent = is_silent
            detector.is_isolated()
            await asyncio.sleep(seconds)
            verdicts.append(detector.is_isolated())
        return verdicts

    assert run_simulation(list_verdicts()) == [False, True, True, True, False]


def measure_detection_seconds(monkeypatch, connection_seconds, pause_start_seconds=math.inf):
    """Three peers are silent. Every 0.6 s, a further peer answers for `connection_seconds`.

    All peers are silent for 0.35 s from `pause_start_seconds`.
    """
    for module in (isolation, liveness):
        monkeypatch.setattr(module, "monotonic", lambda: asyncio.get_running_loop().time())

    async def run_scenario():
        loop, load, peers = asyncio.get_running_loop(), LoadEstimate(), []
        started_at = loop.time()

        def add_peer(answer_seconds):
            silent_at = loop.time() + answer_seconds

            def send_pong():
                peer.record_receive()
                peer.record_pong()

            def send_ping():
                paused_seconds = loop.time() - started_at - pause_start_seconds
                delay_seconds = 0.35 - paused_seconds if 0 <= paused_seconds < 0.35 else 0.001
                if loop.time() < silent_at:
                    loop.call_later(delay_seconds, send_pong)

            peers.insert(0, peer := FailureDetector(send_ping, load))
            peer.record_connect(0.001)
            peer.record_receive()

        for _ in range(3):
            add_peer(0)
        detector = isolation.IsolationDetector(
            lambda: sorted(peers, key=lambda peer: -peer.receive_time)[:3], load
        )
        for step in range(1, 100):
            load.silences.record_silence(loop.time())
            if detector.is_isolated():
                return loop.time() - started_at
            await asyncio.sleep(0.1)
            if step % 6 == 0:
                add_peer(connection_seconds)
        return math.inf

    return run_simulation(run_scenario())


def test_connections_that_work_briefly_do_not_hide_an_isolation(monkeypatch):
    assert measure_detection_seconds(monkeypatch, 0.1) < 1.5


def test_node_with_three_silent_witnesses_and_an_answering_peer_is_not_isolated(monkeypatch):
    assert measure_detection_seconds(monkeypatch, math.inf) == math.inf


def test_witnesses_that_stay_silent_shorten_the_timeout_only_briefly(monkeypatch):
    """A pause from 5.05 s covers two checks, which an isolation requires."""
    assert measure_detection_seconds(monkeypatch, math.inf, 5.05) == math.inf
