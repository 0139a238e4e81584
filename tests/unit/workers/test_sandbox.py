from concurrent.futures import ThreadPoolExecutor

import pytest

from consentry.model.errors import UnavailableError
from consentry.workers import linux, sandbox


def test_kernel_without_landlock_raises_a_retryable_error(monkeypatch, tmp_path):
    monkeypatch.setattr(linux, "CREATE_RULESET", -1)  # Fails with ENOSYS
    with pytest.raises(UnavailableError, match=r"sandbox is unavailable \(Landlock"):
        sandbox.restrict_writes(str(tmp_path))


def test_process_with_a_second_thread_is_not_half_confined(tmp_path):
    with ThreadPoolExecutor(1) as executor, pytest.raises(RuntimeError, match="thread_count"):
        executor.submit(sandbox.restrict_writes, str(tmp_path)).result()
