"""The output of `member resize` has every record of the old nodes, or the command fails."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.replication.history import History
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.node.authentication import BOOTSTRAP_FILE_NAME, create_bootstrap_tokens
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint
from consentry.node.resize import resize_member

ENDPOINTS = [Endpoint(f"10.0.0.{index}", 1, 2, 3) for index in range(5)]
KEYS = [f"key/{index}" for index in range(3)]


def store_keys(directories, keys):
    async def store_records(directory):
        store = Store(open_database(directory / "ledger.db", 3))
        store.store_records([Record(key, key.encode(), 1.0) for key in keys])
        History(store, "", 3)
        await store.commits.close()

    for directory in directories:
        asyncio.run(store_records(directory))
        with closing(open_database(directory / "ledger.db", 3)) as database:
            database.apply_log()


def assert_output_has_keys(output, keys):
    async def read_values(directory):
        database = open_database(directory / "ledger.db", len(ENDPOINTS))
        store = Store(database)
        try:
            return database.corruption, [record.value for record in store.get_records(keys)]
        finally:
            await store.commits.close()

    for index in range(len(ENDPOINTS)):
        values = asyncio.run(read_values(output / f"node_{index}"))
        assert values == (None, [key.encode() for key in keys])


def corrupt_record(directory, key, assignment="value = x'00'"):
    with closing(sqlite3.connect(directory / "ledger.db")) as connection, connection:
        statement = f"UPDATE records SET {assignment} WHERE key = ?"
        assert connection.execute(statement, (key,)).rowcount == 1


@pytest.fixture
def member(tmp_path):
    member = MemberDirectory(tmp_path / "member")
    member.initialize("bank_01", ENDPOINTS[:3])
    return member


@pytest.fixture
def sources(member):
    directories = [member.get_node_directory(index) for index in range(3)]
    store_keys(directories, KEYS)
    return directories


def interrupt_resize(member, sources, output, rename_count):
    """Fail the rename that follows `rename_count` successful ones."""
    rename, results = Path.rename, iter(range(rename_count))

    def rename_or_fail(path, target):
        if next(results, None) is None:
            raise InterruptedError
        return rename(path, target)

    with mock.patch.object(Path, "rename", rename_or_fail), pytest.raises(InterruptedError):
        resize_member(member, sources, ENDPOINTS, output)


@pytest.mark.parametrize("rename_count", range(4))
def test_interrupted_resize_has_no_output_and_can_be_repeated(member, sources, rename_count):
    output = member.path / "new"
    interrupt_resize(member, sources, output, rename_count)
    assert not output.exists()
    identity = resize_member(member, sources, ENDPOINTS, output)
    assert resize_member(member, sources, ENDPOINTS, output) == identity
    assert not any((source / "node.toml").exists() for source in sources)
    assert_output_has_keys(output, KEYS)


@pytest.mark.parametrize("rename_count", range(2))
def test_repetition_keeps_what_the_old_nodes_stored_meanwhile(member, sources, rename_count):
    output = member.path / "new"
    interrupt_resize(member, sources, output, rename_count)
    store_keys(sources[1:], ["key/late"])
    if rename_count:
        with pytest.raises(ConflictError, match="has disabled"):
            resize_member(member, sources, ENDPOINTS, output)
        (sources[0] / "node.toml.retired").rename(sources[0] / "node.toml")
    resize_member(member, sources, ENDPOINTS, output)
    assert_output_has_keys(output, [*KEYS, "key/late"])


def test_output_of_earlier_copies_and_incomplete_output_are_refused(member, sources, tmp_path):
    copies = [shutil.copytree(source, tmp_path / source.name) for source in sources]
    resize_member(member, copies, ENDPOINTS, tmp_path / "new")
    store_keys(sources, ["key/late"])
    with pytest.raises(ConflictError, match="choose a new directory"):
        resize_member(member, sources, ENDPOINTS, tmp_path / "new")
    resize_member(member, sources, ENDPOINTS, tmp_path / "later")
    assert_output_has_keys(tmp_path / "later", [*KEYS, "key/late"])
    shutil.rmtree(tmp_path / "later" / "node_4")
    with pytest.raises(ConflictError, match="choose a new directory"):
        resize_member(member, sources, ENDPOINTS, tmp_path / "later")


@pytest.mark.parametrize("assignment", ["value = x'00'", "time = 2.0", "topic = 'other'"])
@pytest.mark.parametrize("indexes", [(0,), (1,), (0, 1), (0, 1, 2)])
def test_intact_copy_replaces_a_corrupt_record(member, sources, indexes, assignment):
    for index in indexes:
        corrupt_record(sources[index], KEYS[index], assignment)
    resize_member(member, sources, ENDPOINTS, member.path / "new")
    assert_output_has_keys(member.path / "new", KEYS)


@pytest.mark.parametrize("corrupt_count", [1, 2])
def test_intact_copy_replaces_a_corrupt_token_file(member, sources, corrupt_count):
    create_bootstrap_tokens(sources, {"admin": ["admin"]})
    expected = (sources[0] / BOOTSTRAP_FILE_NAME).read_bytes()
    for source in sources[:corrupt_count]:
        (source / BOOTSTRAP_FILE_NAME).write_bytes(expected.replace(b":", b";", 1))
    resize_member(member, sources, ENDPOINTS, member.path / "new")
    paths = member.path.glob(f"new/node_*/{BOOTSTRAP_FILE_NAME}")
    assert [path.read_bytes() for path in paths] == [expected] * len(ENDPOINTS)


def test_token_file_without_an_intact_copy_fails_the_resize(member, sources):
    for source in sources:
        (source / BOOTSTRAP_FILE_NAME).write_text("{")
    with pytest.raises(InvalidRequestError, match=BOOTSTRAP_FILE_NAME):
        resize_member(member, sources, ENDPOINTS, member.path / "new")
    assert all((source / "node.toml").exists() for source in sources)


def test_record_without_an_intact_copy_fails_the_resize(member, sources):
    store_keys(sources[:2], ["key/late"])
    for source in sources[:2]:
        corrupt_record(source, "key/late")
    with pytest.raises(ConflictError, match="corrupt record"):
        resize_member(member, sources, ENDPOINTS, member.path / "new")
    assert all((source / "node.toml").exists() for source in sources)
