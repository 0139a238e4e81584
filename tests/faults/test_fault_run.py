"""A short, seeded version of `python -m tests.faults`."""

from tests.faults.checker.history import History
from tests.faults.checker.report import create_report
from tests.faults.harness.fault_run import PARTITION_BYTES, Load, run_with_faults
from tests.faults.harness.recorder import Recorder, read_history
from tests.faults.harness.testbed import Testbed


def test_promises_hold_under_random_faults(tmp_path):
    recorder = Recorder(tmp_path / "history.jsonl")
    with Testbed(tmp_path / "alliance", 5, PARTITION_BYTES, new_bank_count=1) as testbed:
        load = Load(seed=1, duration_seconds=30, analyses_per_second=2, wave_size=20)
        run_with_faults(testbed, recorder, load, fault_seconds_max=2)
    report, has_passed = create_report(History(read_history(recorder.path)))
    assert has_passed, report
