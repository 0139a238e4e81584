import subprocess
import sys
from pathlib import Path

PROGRAM = """
import asyncio, contextlib, signal
from bench.process import prepare_process, run_unless_terminated

prepare_process()
with contextlib.suppress(KeyboardInterrupt):
    signal.raise_signal(signal.SIGTERM)
run_unless_terminated(asyncio.sleep(0))
"""


def test_sigterm_ends_the_process_although_its_exception_was_discarded():
    command = [sys.executable, "-c", PROGRAM]
    process = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True)
    assert process.returncode != 0
    assert "KeyboardInterrupt" in process.stderr
