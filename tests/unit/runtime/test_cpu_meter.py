from consentry.runtime import cpu
from consentry.runtime.cpu import CpuMeter, read_runnable_seconds


def test_event_loop_that_never_idles_is_busy_with_half_a_core(tmp_path, monkeypatch):
    path = tmp_path / "schedstat"
    monkeypatch.setattr(cpu, "_STATISTICS_PATH", path)
    meter = CpuMeter(read_runnable_seconds)
    verdicts = []
    for now, run_seconds, queued_seconds in [(0, 0, 0), (1, 0.5, 0.5), (2, 1, 0.5)]:
        path.write_text(f"{int(run_seconds * 1e9)} {int(queued_seconds * 1e9)} 100\n")
        verdicts.append(meter.is_busy(now))

    assert verdicts == [False, True, False]
