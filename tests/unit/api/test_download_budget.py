"""The shares of a gateway's download buffers."""

from contextlib import ExitStack, suppress

import pytest

from consentry.model.errors import OverloadedError
from consentry.node.api.download_budget import DownloadBudget

MIB = 1 << 20


def start_downloads(budget, stack, user_name, count, chunk_bytes=MIB):
    """Return the number of downloads that were admitted."""
    admitted_count = 0
    for _ in range(count):
        with suppress(OverloadedError):
            stack.enter_context(budget.admit_download(user_name, chunk_bytes < MIB))(chunk_bytes)
            admitted_count += 1
    return admitted_count


@pytest.mark.parametrize("count", [64, 256])
def test_stalled_downloads_of_one_user_leave_a_share_to_the_others(count):
    budget = DownloadBudget(4096 * MIB)
    for _ in range(2):  # Closed downloads return their share.
        with ExitStack() as stack:
            counts = [start_downloads(budget, stack, name, count) for name in "abcdefghi"]
        assert counts == [64, 32, 16, 8, 4, 2, 1, 1, 1]


def test_small_results_count_by_their_size():
    with ExitStack() as stack:
        assert start_downloads(DownloadBudget(64 * MIB), stack, "a", 2048, 8192) == 2048
