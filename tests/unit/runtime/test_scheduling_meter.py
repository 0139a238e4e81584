"""A node that waits for cores is busy. Only one that is not runnable is impaired."""

from contextlib import closing

import pytest

from consentry.runtime.cpu import SchedulingMeter
from consentry.runtime.liveness import Health
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize(
    ("ticks", "expected"),
    [
        pytest.param([(0.03, 0.0)] * 5, Health.HEALTHY, id="punctual"),
        pytest.param([(0.03, 0.0)] * 4 + [(9.0, 0.0)], Health.HEALTHY, id="one_pause"),
        pytest.param([(0.5, 0.47)] * 5, Health.BUSY, id="run_queue"),
        pytest.param([(0.1, 0.0)] * 5, Health.IMPAIRED, id="suspended"),
        pytest.param([(0.6, 0.5)] * 5, Health.IMPAIRED, id="suspended_under_load"),
        pytest.param([(0.1, 0.0)] * 5 + [(0.03, 0.0)] * 5, Health.HEALTHY, id="recovered"),
    ],
)
def test_health_follows_from_idle_and_run_queue_seconds(ticks, expected):
    async def measure_health():
        with closing(SchedulingMeter()) as meter:
            for clocks in ticks:
                meter._read_clocks = lambda clocks=clocks: clocks
                meter._handle_tick((0.0, 0.0))
            return meter.get_health()

    assert run_simulation(measure_health()) is expected
