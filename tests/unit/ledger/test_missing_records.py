from types import SimpleNamespace

from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.interface import Record
from consentry.ledger.requests import publish_missing_records


def test_record_in_a_corrupt_archive_file_is_skipped():
    """A node calls this for its roster's events as it starts, before it can repair the file."""
    archived, missing = Record("event/archived", b"", 0.0), Record("event/missing", b"", 0.0)

    def get_local(key):
        if key == archived.key:
            raise ArchiveFileError("0" * 64)

    published = []
    ledger = SimpleNamespace(get_local=get_local, publish=published.extend)
    publish_missing_records(ledger, [archived, missing])
    assert published == [missing]
