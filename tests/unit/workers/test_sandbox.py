import subprocess
import sys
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


@pytest.mark.parametrize(
    "statement", ["os.truncate(path, 0)", "os.open(path, os.O_RDONLY | os.O_TRUNC)"]
)
def test_scanner_cannot_truncate_a_part_under_landlock_version_2(tmp_path, statement):
    part_path, spill_directory = tmp_path / "part", tmp_path / "spill"
    part_path.write_text("rows")
    spill_directory.mkdir()
    source = f"""
import os, sys
from consentry.workers import linux, sandbox
if os.fork():  # The child has one thread.
    sys.exit(os.wait()[1])
path, spill_directory = sys.argv[1:]
version = min(linux.get_landlock_version(), 2)
linux.get_landlock_version = lambda: version
sandbox.restrict_writes(spill_directory)
{statement}"""
    command = [sys.executable, "-c", source, part_path, spill_directory]
    process = subprocess.run(command, capture_output=True, text=True)
    assert part_path.read_text() == "rows"
    assert "PermissionError" in process.stderr
