"""A file that a command reports as written survives a power loss."""

import os

import pytest

from consentry.client.files import replace_file
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint


@pytest.fixture
def synced_inodes(monkeypatch):
    inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.add(os.fstat(descriptor).st_ino))
    return inodes


def test_renewed_certificate_is_synced(tmp_path, synced_inodes):
    member = MemberDirectory(tmp_path / "member")
    member.initialize("bank_01", [Endpoint("127.0.0.1", 7400, 7401, 7402)])
    synced_inodes.clear()
    (path,) = member.renew_certificates()
    assert {item.stat().st_ino for item in (path, *path.parents[:3])} <= synced_inodes


def test_export_is_synced(tmp_path, synced_inodes):
    with replace_file(tmp_path / "audit.jsonl") as path:
        path.write_text("{}")
    assert {(tmp_path / "audit.jsonl").stat().st_ino, tmp_path.stat().st_ino} <= synced_inodes
