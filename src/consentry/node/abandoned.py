"""Keeps the files of a ledger replica that the node has replaced by a new one."""

import shutil
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.interface import Ledger
from consentry.model.files import sync_paths, sync_tree, write_file
from consentry.node.config import ABANDONED_DIRECTORY_NAME, BLOB_DIRECTORY_NAME, LEDGER_FILE_NAME
from consentry.tables.records import BLOB_PREFIX

# The table parts that the node had at that time. It exists until `move_unknown_blobs` has run.
_BLOB_LIST_NAME = "blobs.txt"
_PARQUET_MAGIC = b"PAR1"


def abandon_ledger(directory: Path) -> Path:
    """Move the closed ledger of the node in `directory` to a new directory, and return that."""
    parent = directory / ABANDONED_DIRECTORY_NAME
    parent.mkdir(exist_ok=True)
    prefix = time.strftime("%Y%m%dT%H%M%SZ-", time.gmtime())
    destination = Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
    paths = (directory / BLOB_DIRECTORY_NAME).iterdir()
    blob_ids = [path.name for path in paths if _is_table_part(path)]
    write_file(destination / _BLOB_LIST_NAME, "\n".join(blob_ids).encode())
    sync_tree(parent)
    # The database moves first. Without it, the next start ignores any log that remains.
    for path in sorted(directory.glob(f"{LEDGER_FILE_NAME}*")):
        path.rename(destination / path.name)
        sync_paths([destination, directory])
    return destination


def move_unknown_blobs(directory: Path, ledger: Ledger) -> None:
    """Move each blob that `ledger` has never listed to its abandoned ledger, before any sweep."""
    for list_path in (directory / ABANDONED_DIRECTORY_NAME).glob(f"*/{_BLOB_LIST_NAME}"):
        destination = list_path.with_name(BLOB_DIRECTORY_NAME)
        destination.mkdir(exist_ok=True)
        for blob_id in list_path.read_text().split():
            path = directory / BLOB_DIRECTORY_NAME / blob_id
            if path.exists() and not _is_listed(ledger, blob_id):
                shutil.move(path, destination / blob_id)
        sync_paths([destination])
        list_path.unlink()


def _is_table_part(path: Path) -> bool:
    """A result must stay where the sweep deletes it, since it holds other members' data."""
    with suppress(OSError), path.open("rb") as file:
        return not path.suffix and file.read(len(_PARQUET_MAGIC)) == _PARQUET_MAGIC
    return False


def _is_listed(ledger: Ledger, blob_id: str) -> bool:
    try:
        return ledger.get_local(BLOB_PREFIX + blob_id) is not None
    except ArchiveFileError:
        return True  # An index of the archive has the key.
