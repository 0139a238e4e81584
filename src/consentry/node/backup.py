"""Copies the directory of a stopped node, as a backup or from one."""

import shutil
from contextlib import closing, nullcontext
from pathlib import Path

from consentry.ledger.database import open_database
from consentry.model.errors import InvalidRequestError
from consentry.model.files import sync_tree
from consentry.node.config import (
    ABANDONED_DIRECTORY_NAME,
    CONFIG_FILE_NAME,
    ENGINE_DIRECTORY_NAME,
    LEDGER_FILE_NAME,
    LOCK_FILE_NAME,
    load_config,
)
from consentry.node.locking import lock_directory
from consentry.node.provisioning import create_empty_directory


def copy_node_directory(source: Path, destination: Path) -> None:
    """Copy everything durable, and mark the copy of the ledger as possibly out of date.

    A node that starts from the copy catches up from its peers. If most nodes start from copies,
    later revocations may be lost, so they wait for an operator, and the member is then on hold.
    """
    config = load_config(source)
    if destination.resolve().is_relative_to(config.directory):
        raise InvalidRequestError(f"{destination} is inside {source}")
    # A backup has no lock file, and may be on read-only storage.
    has_run = (source / LOCK_FILE_NAME).exists()
    with lock_directory(source) if has_run else nullcontext():
        create_empty_directory(destination)
        excluded = shutil.ignore_patterns(
            ABANDONED_DIRECTORY_NAME, CONFIG_FILE_NAME, ENGINE_DIRECTORY_NAME, LOCK_FILE_NAME
        )
        shutil.copytree(source, destination, ignore=excluded, dirs_exist_ok=True)
    destination.chmod(0o700)
    with closing(open_database(destination / LEDGER_FILE_NAME, len(config.api_urls))) as database:
        database.set_initialized(False)
    sync_tree(destination)
    # Last, so that an interrupted copy is not a node directory.
    shutil.copy(source / CONFIG_FILE_NAME, destination)
    sync_tree(destination)
