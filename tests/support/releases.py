"""Builds a successor of the current release, and restarts nodes with another release."""

import os
import shutil
import signal
from pathlib import Path
from unittest import mock

import consentry
from consentry.wire.versions import SUPPORTED_VERSIONS
from tests.support.alliances import wait_until

CURRENT_VERSION = SUPPORTED_VERSIONS.highest
NEXT_VERSION = CURRENT_VERSION + 1
NEXT_RELEASE = "99.0.0"
LATER_TERM_TITLE = "With a later term"  # The next release gives such a contract `later_term`


def create_next_release(directory):
    """Copy the package, add a version, a contract term and a migration, and return `directory`."""
    package = directory / "consentry"
    shutil.copytree(Path(consentry.__file__).parent, package)

    def insert_text(name, anchor, text):
        source = (package / name).read_text()
        assert source.count(anchor) == 1, f"{name} must contain {anchor!r} once"
        (package / name).write_text(source.replace(anchor, text + anchor))

    versions = f"SUPPORTED_VERSIONS = VersionRange({SUPPORTED_VERSIONS.lowest}, {NEXT_VERSION})\n"
    insert_text("wire/versions.py", "def negotiate_version", versions)
    (package / "model/version.py").write_text(f"VERSION = {NEXT_RELEASE!r}\n")
    insert_text("wire/contract.py", '    tag = "Contract"\n', "    later_term: bool = False\n")
    term = f"later_term=draft.title == {LATER_TERM_TITLE!r}, "
    insert_text("runs/drafting.py", "title=draft.title,", term)
    entry = f"TERM_VERSIONS['later_term'] = {NEXT_VERSION}\n"
    insert_text("contracts/term_versions.py", "def find_later_terms", entry)
    migration = f"DEFERRED_MIGRATIONS.append(({NEXT_VERSION}, 'CREATE TABLE later (id);'))\n"
    insert_text("ledger/storage/schema.py", "def prepare_schema", migration)
    return directory


def install_release(alliance, bank, index, python_path):
    """Stop the node as an operator does, and start it with the package on `python_path`."""
    node = alliance.get_node(bank, index)
    if node.is_running:
        os.kill(node.pid, signal.SIGTERM)
    wait_until(lambda: not node.is_running)
    with mock.patch.dict(os.environ, PYTHONPATH=str(python_path)):
        alliance.start_nodes([(bank, index)])
