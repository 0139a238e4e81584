from consentry.runtime.stalls import PathHealth


def test_one_path_with_many_stalled_streams_does_not_lengthen_timeouts():
    paths = PathHealth()
    for _ in range(50):
        paths.record_stall("a", now=1.0)
    assert paths.scale_timeout(0.5, now=1.0) == 0.5


def test_many_stalled_paths_lengthen_timeouts_for_a_while():
    paths = PathHealth()
    for path in "abcd":
        paths.record_stall(path, now=1.0)
    assert paths.scale_timeout(0.5, now=1.0) == 0.5  # No path delivers, so this node is at fault.
    paths.record_progress("e", gap_seconds=0.0, now=1.0)
    assert paths.scale_timeout(0.5, now=1.0) == 4.5
    assert paths.scale_timeout(0.5, now=10.0) == 0.5


def test_gaps_of_streams_that_recovered_lengthen_timeouts():
    paths = PathHealth()
    paths.record_progress("a", gap_seconds=0.8, now=1.0)
    paths.record_progress("a", gap_seconds=20.0, now=1.0)
    assert paths.scale_timeout(0.5, now=1.0) == 1.6


def test_stalled_path_is_probed_at_intervals_until_it_delivers():
    paths = PathHealth()
    paths.record_stall("a", now=0.0)
    assert [paths.claim_probe("a", now) for now in (1, 2, 3, 4)] == [False, True, False, True]
    paths.record_progress("a", gap_seconds=0.0, now=5.0)
    assert not paths.is_stalled("a")
    assert not paths.claim_probe("a", now=10.0)
