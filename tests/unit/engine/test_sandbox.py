import pytest

from consentry.engine.worker import sandbox
from consentry.model.errors import RefusedError


def test_kernel_without_landlock_is_refused(monkeypatch, tmp_path):
    monkeypatch.setattr(sandbox, "_CREATE_RULESET", -1)  # Fails with ENOSYS
    with pytest.raises(RefusedError, match=r"sandbox is unavailable \(Landlock"):
        sandbox.restrict_writes(str(tmp_path))
