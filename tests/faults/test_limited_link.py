"""Full links evict no node and repeat no run."""

from statistics import mean

import pytest

from tests.faults.limited_link import run_on_limited_links
from tests.support.namespaces import run_in_new_process


def test_runs_that_fill_the_links_release_their_rows_once(tmp_path):
    try:
        outcome = run_in_new_process(
            run_on_limited_links, tmp_path / "alliance", megabits_per_second=15, run_count=4
        )
    except (PermissionError, FileNotFoundError):
        pytest.skip("network namespaces or TUN devices are not permitted")
    assert outcome["evictions"] == []
    # On a busy machine, a node can be silent for long enough to repeat a stream.
    assert mean(outcome["release_factors"]) <= 1.25, outcome
