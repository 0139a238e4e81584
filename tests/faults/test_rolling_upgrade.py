"""A short version of `python -m tests.faults --upgrade-from`, towards a generated next release."""

from tests.faults.checker.history import History
from tests.faults.checker.report import create_report
from tests.faults.harness.fault_run import PARTITION_BYTES, Load, run_with_upgrade
from tests.faults.harness.recorder import Recorder, read_history
from tests.faults.harness.testbed import Testbed
from tests.faults.harness.upgrades import CURRENT_PATH, RollingUpgrade
from tests.support.releases import NEXT_VERSION, create_next_release


def test_promises_hold_during_a_rolling_upgrade(tmp_path):
    recorder = Recorder(tmp_path / "history.jsonl")
    later_path = f"{create_next_release(tmp_path / 'next_release')}:{CURRENT_PATH}"
    with Testbed(tmp_path / "alliance", 5, PARTITION_BYTES) as testbed:
        load = Load(seed=1, duration_seconds=30, analyses_per_second=1, wave_size=10)
        upgrade = RollingUpgrade(testbed, recorder, CURRENT_PATH, later_path)
        run_with_upgrade(testbed, recorder, load, upgrade)
        for bank in testbed.banks:
            status = testbed.alliance.connect(bank, "admin").get_upgrade_status()
            assert status.active_version == NEXT_VERSION
    report, has_passed = create_report(History(read_history(recorder.path)))
    print(report)
    assert has_passed, report
