"""Who may send a scan task. Its output is not a logged release."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from consentry.model.errors import PermissionDeniedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.owner.replica_scans import GetScanBacklog, ReplicaScans, RunScanTask


@pytest.mark.parametrize(
    ("member", "version", "error_type"),
    [("escrow", "1", PermissionDeniedError), ("owner", "2", UnavailableError)],
)
def test_task_of_another_member_or_version_is_refused(member, version, error_type):
    handlers = {}
    router = SimpleNamespace(register=handlers.__setitem__)
    engine = SimpleNamespace(steps=SimpleNamespace(version="1"))
    resources = SimpleNamespace(member="owner", transport=router, streams=router, engine=engine)
    scanners = SimpleNamespace(offloader=SimpleNamespace())
    ReplicaScans(resources, scanners, None, Path(), SimpleNamespace(handle_request=None)).start()
    stream = SimpleNamespace(peer=NodeId(member, 0))

    with pytest.raises(error_type):
        asyncio.run(handlers[RunScanTask](stream, RunScanTask(version, b"", False, False)))
    assert GetScanBacklog.is_internal
