"""Expected failures: sizes that only a count of rows or buckets bounds."""

import os

import pytest

from consentry.streams.receiver import _Staging


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each bucket has its own file")
def test_stream_of_many_buckets_holds_few_descriptors(tmp_path):
    initial_count = len(os.listdir("/proc/self/fd"))
    staging = _Staging(str(tmp_path), input_count=128)
    descriptor_count = len(os.listdir("/proc/self/fd")) - initial_count
    staging.close()
    assert descriptor_count <= 16
