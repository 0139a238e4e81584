"""Real nodes behind a rate-limited link with a long tail-drop queue."""

import pytest

from bench.emulated_network import NetworkOptions
from bench.link import LinkBenchmark, LinkScenario
from tests.support.namespaces import run_in_new_process

QUEUE_MILLISECONDS = 300


def measure_link(directory, scenario, options):
    """Return the report, or a string with the reason why the network cannot be created."""
    try:
        benchmark = LinkBenchmark(directory, scenario, options)
    except (PermissionError, FileNotFoundError) as error:
        return f"needs network namespaces, TUN devices and the ip command: {error}"
    with benchmark:
        benchmark.start_nodes()
        return benchmark.measure_load()


def test_streams_fill_a_slow_link_without_filling_its_queue(tmp_path):
    """Without pacing, the queue is nearly full, and every control message waits in it."""
    scenario = LinkScenario(
        megabits=20,
        nodes_per_bank=1,
        large_count=6,
        large_megabytes=4,
        small_megabytes=0.4,
        warm_up_seconds=4,
        seconds=6,
    )
    options = NetworkOptions(queue_seconds=QUEUE_MILLISECONDS / 1000)
    report = run_in_new_process(measure_link, tmp_path, scenario, options)
    if isinstance(report, str):
        pytest.skip(report)
    assert report["utilization"][0] > 0.6, report
    assert report["queue_p50_p99_ms"][0] < QUEUE_MILLISECONDS / 2, report
    assert report["loaded"]["small"][0] < report["loaded"]["large"][0] / 3, report
