"""A purge reaches an abandoned directory that has only a list of purges."""

import asyncio
from unittest import mock

from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.node.abandoned import AbandonedPartPurger
from consentry.tables.records import CatalogVersion, Purge, PurgeReference, Snapshot
from consentry.wire.storage import TableInfo


def test_directory_without_a_table_list_is_purged_by_columns(tmp_path):
    directory, records = tmp_path / "abandoned" / "first", {}
    (directory / "blobs").mkdir(parents=True)
    (directory / "purges.txt").write_text("applied")
    for name in ("applied", "new"):
        (directory / "blobs" / name).touch()
        table = TableInfo(name, (), name, 0, 0, 0.0, "admin")
        snapshot = Snapshot(table, (), purge=Purge(column_sets=(frozenset([name]),)))
        records[f"snapshot/{name}"] = Record(f"snapshot/{name}", encode(snapshot), 0.0)
    purges = (PurgeReference(2, "applied", 0.0), PurgeReference(3, "new", 0.0))
    last = Record("catalog/3", encode(CatalogVersion(3, purges=purges)), 0.0)
    ledger = mock.Mock(get_local=records.get, get_last_local=lambda _: last)

    async def read_column_names(function, arguments, result_type):
        return frozenset([arguments[0].rpartition("/")[2]])

    purger = AbandonedPartPurger(tmp_path, ledger, mock.Mock(run_task=read_column_names))
    asyncio.run(purger.apply_purges())
    assert [path.name for path in directory.glob("blobs/*")] == ["applied"]
