"""The excess over `max_released_bytes_per_day` does not grow with the number of runs."""

from random import Random

import pytest

from consentry.consent.release_reservations import STREAM_COUNT_MAX, ReleaseReservations

LIMIT = 10_000


def release_runs(seed, run_count, stream_sizes, estimate_factor):
    """Interleave the streams of all runs. Return the released bytes, and the finished runs."""
    random, reservations = Random(seed), ReleaseReservations()
    remaining = {str(index): list(stream_sizes) for index in range(run_count)}
    open_sizes, released_bytes, finished_count, now = {}, 0, 0, 0.0
    while remaining:
        now += 0.1
        reservations.forget_ended_runs(remaining, now)
        run_id = random.choice(list(remaining))
        stream_id = f"{run_id}/{len(remaining[run_id])}"
        if stream_id in open_sizes:
            released_bytes += open_sizes.pop(stream_id)
            reservations.close_stream(stream_id)
            if len(remaining[run_id]) == 1:
                finished_count += 1
                del remaining[run_id]
            else:
                del remaining[run_id][0]
            continue
        size = remaining[run_id][0]
        verdict = reservations.reserve_stream(
            run_id, stream_id, size * estimate_factor, released_bytes, LIMIT, now
        )
        if verdict == "granted":
            open_sizes[stream_id] = size
        elif verdict == "exhausted":
            del remaining[run_id]
    return released_bytes, finished_count


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("run_count", [10, 200])
@pytest.mark.parametrize("stream_sizes", [[3000], [1, 3000], [1000] * 3, [20_000] * 2], ids=str)
@pytest.mark.parametrize("estimate_factor", [1, 5])
def test_excess_is_at_most_one_stream_and_one_run(seed, run_count, stream_sizes, estimate_factor):
    released_bytes, finished_count = release_runs(seed, run_count, stream_sizes, estimate_factor)
    assert LIMIT <= released_bytes < LIMIT + max(stream_sizes) + sum(stream_sizes)
    assert finished_count > 0


@pytest.mark.parametrize("run_count", [100, 400])
def test_underestimates_add_a_bounded_number_of_streams(run_count):
    released_bytes, _ = release_runs(0, run_count, [3000], estimate_factor=0)
    assert released_bytes < LIMIT + STREAM_COUNT_MAX * 3000


def test_every_run_finishes_far_below_the_limit():
    assert release_runs(0, 200, [1, 2], estimate_factor=1) == (600, 200)


def count_granted_streams(reservations, run_name, estimated_bytes, bytes_max):
    verdicts = [
        reservations.reserve_stream(key, key, estimated_bytes, 0, LIMIT, 0.0, 0, bytes_max)
        for key in (f"{run_name}{index}" for index in range(1000))
    ]
    return verdicts.count("granted")


@pytest.mark.parametrize(
    ("estimated_bytes", "bytes_max", "expected"),
    [(1, 5, 1000), (0, 100, 100), (200, 100, 50), (1, LIMIT, STREAM_COUNT_MAX)],
)
def test_streams_wait_only_if_open_ones_can_use_the_limit(estimated_bytes, bytes_max, expected):
    granted_count = count_granted_streams(ReleaseReservations(), "a", estimated_bytes, bytes_max)
    assert granted_count == expected


def test_small_streams_do_not_wait_for_selective_scans_of_large_tables():
    reservations = ReleaseReservations()
    assert count_granted_streams(reservations, "large", 10, LIMIT) == STREAM_COUNT_MAX
    assert count_granted_streams(reservations, "small", 1, 5) == 1000


def test_stream_without_a_closure_is_freed_after_its_run():
    reservations = ReleaseReservations()
    assert reservations.reserve_stream("a", "a/0", LIMIT, 0, LIMIT, 0.0) == "granted"
    for running_ids, now, expected in [("ab", 60, "wait"), ("b", 61, "wait"), ("b", 70, "granted")]:
        reservations.forget_ended_runs(running_ids, now)
        assert reservations.reserve_stream("b", "b/0", 1, 0, LIMIT, now) == expected
