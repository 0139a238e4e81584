"""Expected failures: sizes that only a count of rows or buckets bounds."""

import os

import pytest

from consentry.streams.receiver import _Staging
from tests.support.engine import run_analysis


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a batch has 122,880 rows")
def test_result_with_long_values_has_batches_of_bounded_size(run_scenario):
    """This result has 128 MB. The export of a batch fails beyond 2 GiB of text in a column."""

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT repeat(md5(range::TEXT), 600) AS body FROM range(100)")
        table = await run_analysis(escrow, [owner], "SELECT body FROM alliance.t, range(67)")
        assert max(batch.nbytes for batch in table.to_batches()) < table.nbytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each bucket has its own file")
def test_stream_of_many_buckets_holds_few_descriptors(tmp_path):
    initial_count = len(os.listdir("/proc/self/fd"))
    staging = _Staging(str(tmp_path), input_count=128)
    descriptor_count = len(os.listdir("/proc/self/fd")) - initial_count
    staging.close()
    assert descriptor_count <= 16
