"""The tutorials and the notebook run as written."""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[3]


def test_tutorials_and_notebook_run():
    paths = [*ROOT.glob("docs/tutorials/*.md"), *ROOT.glob("examples/*.ipynb")]
    command = [sys.executable, ROOT / "tests/installation/run_tutorials.py", *paths]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr
    assert process.stdout.count("\nran ") == len(paths) >= 3
