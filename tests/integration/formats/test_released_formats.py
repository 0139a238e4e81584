import tarfile
from pathlib import Path

import pytest

import consentry
from tests.integration.formats.stored_member import BANK, CONTRACT, OPTIONS, PAYMENTS

ARCHIVE_PATHS = sorted(Path(__file__).parent.glob("*.tar.gz"))


def test_an_archive_exists():
    assert ARCHIVE_PATHS


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_stored_member_opens_whole(create_alliance, archive_path):
    alliance = create_alliance(**OPTIONS)
    alliance.close_clients()
    alliance.kill_node(BANK, 0)
    node_directory = Path(alliance.get_node(BANK, 0).data_directory)
    for path in node_directory.glob("ledger.db*"):
        path.unlink()
    with tarfile.open(archive_path) as archive:
        for entry in archive:
            if entry.isfile():
                (node_directory / entry.name).write_bytes(archive.extractfile(entry).read())
    alliance.start_nodes([(BANK, 0)])

    analyst, officer = alliance.connect(BANK), alliance.connect(BANK, "officer")
    runs = [(run.status.title, run.state) for run in analyst.list_runs()]
    assert runs == [("Research", "ready"), ("Payments", "ready")]
    deciders = [contract.decided_by for contract in officer.list_contracts()]
    assert deciders == [("officer",), ("rule:fraud",)]
    assert officer.get_policy().version == 1
    assert officer.get_revocation(purpose="research").state == "acknowledged"
    kinds = {record.kind for record in alliance.connect(BANK, "auditor").iter_audit_records()}
    assert {"table_load", "approval", "permit", "release", "delivery", "revocation"} <= kinds

    assert analyst.submit(CONTRACT).fetch_result(60).to_pylist() == PAYMENTS.to_pylist()
    with pytest.raises(consentry.RefusedError, match="revoked"):
        analyst.submit({**CONTRACT, "purpose": "research"}).fetch_result(60)
