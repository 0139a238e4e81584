"""The rate controller on a fluid model of a link, in steps of 5 ms."""

import random
from collections import deque
from statistics import fmean, median

import pytest

from consentry.streams.rate_control import (
    CONTROL_INTERVAL_SECONDS,
    INITIAL_BYTES_PER_SECOND,
    RateController,
)

STEP_SECONDS = 0.005
QUEUE_SECONDS = 0.1
ROUND_TRIP_STEP_COUNT = 6


def simulate_link(get_megabits, node_count=1, pause_seconds=0, get_extra_delay=lambda _: 0, seed=0):
    """Return each node's share of the capacity, and the median queue delay, from 10 to 30 s.

    A tunnel before the link pauses for `pause_seconds` on average, about every 50 ms.
    """
    generator, pause_end_time = random.Random(seed), 0
    controllers = [RateController() for _ in range(node_count)]
    queue, in_flight = deque(), deque([[]] * ROUND_TRIP_STEP_COUNT)  # Of [time, node, bytes]
    tunnel, arrived, acknowledged, delays = [], [], [0] * node_count, [0] * node_count
    shares, queue_delays = [], []
    for step in range(1, round(30 / STEP_SECONDS)):
        now = step * STEP_SECONDS
        capacity = get_megabits(now) * 125_000
        rates = [controller.bytes_per_second for controller in controllers]
        tunnel += [[now, node, rate * STEP_SECONDS] for node, rate in enumerate(rates)]
        queued_bytes = sum(item[2] for item in queue)
        if now >= pause_end_time:
            free_share = (QUEUE_SECONDS * capacity - queued_bytes) / sum(item[2] for item in tunnel)
            queue += [[start, node, size * min(free_share, 1)] for start, node, size in tunnel]
            tunnel = []
        delivered, budget = [], capacity * STEP_SECONDS
        while queue and budget > 0:
            size = min(queue[0][2], budget)
            delivered.append([*queue[0][:2], size])
            budget, queue[0][2] = budget - size, queue[0][2] - size
            if queue[0][2] <= 0:
                queue.popleft()
        in_flight.append(delivered)
        arrived += in_flight.popleft()
        if now >= pause_end_time:
            for start_time, node, size in arrived:
                acknowledged[node] += size
                delay = now - start_time - ROUND_TRIP_STEP_COUNT * STEP_SECONDS
                delays[node] = delay + get_extra_delay(now)
            arrived = []
            if pause_seconds and generator.random() < STEP_SECONDS / 0.05:
                pause_end_time = now + generator.expovariate(1 / pause_seconds)
        for node, controller in enumerate(controllers):
            if (step + node) % round(CONTROL_INTERVAL_SECONDS / STEP_SECONDS) == 0:
                rate, acknowledged[node] = acknowledged[node] / CONTROL_INTERVAL_SECONDS, 0
                controller.update_rate(now, rate, delays[node], controller.bytes_per_second)
        if now > 10:
            sizes = [sum(x[2] for x in delivered if x[1] == node) for node in range(node_count)]
            shares.append([size / STEP_SECONDS / capacity for size in sizes])
            queue_delays.append(queued_bytes / capacity)
    return [fmean(values) for values in zip(*shares, strict=True)], median(queue_delays)


@pytest.mark.parametrize("megabits", [50, 300, 1000, 10_000])
def test_link_is_full_with_a_short_queue(megabits):
    [share], delay_seconds = simulate_link(lambda _: megabits)
    assert share > 0.95
    assert delay_seconds < 0.015


def test_nodes_share_a_link():
    shares, delay_seconds = simulate_link(lambda _: 1000, node_count=5)
    assert sum(shares) > 0.95
    assert min(shares) > 0.05
    assert delay_seconds < 0.02


def test_rate_follows_a_changing_capacity():
    [share], delay_seconds = simulate_link(lambda now: 200 if now % 10 < 5 else 1000)
    assert share > 0.9
    assert delay_seconds < QUEUE_SECONDS / 2


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("pause_seconds", [0.005, 0.015])
def test_pauses_of_a_busy_host_do_not_starve_the_link(node_count, pause_seconds):
    shares, _ = simulate_link(lambda _: 1000, node_count, pause_seconds)
    assert sum(shares) > 0.9


@pytest.mark.parametrize("seconds", [0.02, 0.1])
def test_longer_route_does_not_starve_the_link(seconds):
    [share], _ = simulate_link(lambda _: 1000, get_extra_delay=lambda now: seconds * (now > 3))
    assert share > 0.9


def test_rate_returns_to_the_initial_one_while_the_link_is_idle():
    controller = RateController()
    for index in range(1, 18):
        controller.update_rate(index * CONTROL_INTERVAL_SECONDS, 5e6, 0.08, 5e6)
    assert controller.bytes_per_second < 5e6
    controller.record_idle_time(10)
    assert controller.bytes_per_second == INITIAL_BYTES_PER_SECOND


def test_backlog_of_the_sockets_is_not_taken_for_other_traffic():
    controller = RateController()
    for index in range(1, 100):  # The link delivers at its full rate, whatever is written.
        delay_seconds = 0.2 if index > 10 else 0
        controller.update_rate(index * CONTROL_INTERVAL_SECONDS, 2.5e6, delay_seconds, None)
    assert controller.is_congested
