import asyncio
from types import SimpleNamespace

from consentry.runtime import isolation
from consentry.runtime.liveness import LoadEstimate
from tests.support.simulator.runner import run_simulation


def test_isolation_ends_only_after_a_lasting_contact(monkeypatch):
    monkeypatch.setattr(isolation, "monotonic", lambda: asyncio.get_running_loop().time())

    async def list_verdicts():
        witness = SimpleNamespace(
            measure_silence=lambda: float(witness.is_silent),
            is_late=lambda: witness.is_silent,
            is_unreachable=lambda _: witness.is_silent,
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
