"""In CI, a skipped test fails unless `conftest.py` lists its reason."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.conftest import ALLOWED_SKIP_REASONS

MODULES = {
    "call": "def test_it(): pytest.skip({reason!r})",
    "marker": "@pytest.mark.skipif(True, reason={reason!r})\ndef test_it(): pass",
    "module": "pytest.skip({reason!r}, allow_module_level=True)",
}


@pytest.mark.parametrize(
    ("ci", "reason", "expected_summary"),
    [
        pytest.param("true", "Chromium is not installed", "1 failed, 2 errors", id="unlisted"),
        pytest.param("true", ALLOWED_SKIP_REASONS[0], "3 skipped", id="listed"),
        pytest.param("", "Chromium is not installed", "3 skipped", id="outside_ci"),
    ],
)
def test_skip_fails_only_in_ci_and_for_an_unlisted_reason(tmp_path, ci, reason, expected_summary):
    shutil.copy(Path(__file__).parents[1] / "conftest.py", tmp_path)
    for name, source in MODULES.items():
        (tmp_path / f"test_{name}.py").write_text(f"import pytest\n{source.format(reason=reason)}")
    command = [sys.executable, "-m", "pytest", "-q", "--continue-on-collection-errors"]
    result = subprocess.run(
        command, cwd=tmp_path, env=os.environ | {"CI": ci}, capture_output=True, text=True
    )
    assert result.stdout.splitlines()[-1].startswith(expected_summary), result.stdout
