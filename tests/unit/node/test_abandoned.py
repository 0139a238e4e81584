"""A purge reaches an abandoned directory that has only a list of purges."""

import asyncio
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.node.abandoned import AbandonedPartPurger
from consentry.tables.records import CatalogVersion, Purge, PurgeReference, Snapshot
from consentry.wire.storage import TableInfo


@pytest.mark.parametrize(("applied_id", "expected_file_count"), [("purge", 1), ("earlier", 0)])
def test_any_new_purge_empties_a_directory_without_a_table_list(
    tmp_path, applied_id, expected_file_count
):
    directory = tmp_path / "abandoned" / "first"
    (directory / "blobs").mkdir(parents=True)
    (directory / "blobs" / "part").touch()
    (directory / "purges.txt").write_text(applied_id)
    snapshot = Snapshot(TableInfo("cards", (), "purge", 0, 0, 0.0, "admin"), (), purge=Purge())
    records = {"snapshot/purge": Record("snapshot/purge", encode(snapshot), 0.0)}
    version = CatalogVersion(2, purges=(PurgeReference(2, "purge", 0.0),))
    last = Record("catalog/2", encode(version), 0.0)
    ledger = mock.Mock(get_local=records.get, get_last_local=lambda _: last)
    asyncio.run(AbandonedPartPurger(tmp_path, ledger).apply_purges())
    assert len(list(directory.glob("blobs/*"))) == expected_file_count
