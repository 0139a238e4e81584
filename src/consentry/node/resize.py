"""Builds a member's directories for another node count, from those of its stopped nodes."""

import asyncio
import getpass
import shutil
import time
from collections.abc import Iterable, Sequence
from contextlib import AsyncExitStack, ExitStack, closing
from pathlib import Path

from msgspec import Struct

from consentry.ledger.archive.files import DIRECTORY_NAME as ARCHIVE_DIRECTORY_NAME
from consentry.ledger.interface import Record
from consentry.ledger.replication.history import History
from consentry.ledger.replication.merging import merge_replicas
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.model.files import read_versioned_file, sync_parent, sync_tree, write_versioned_file
from consentry.model.identity import Roster
from consentry.model.membership import compute_member_fingerprint, is_successor
from consentry.node.authentication import BOOTSTRAP_FILE_NAME, copy_bootstrap_tokens
from consentry.node.backup import list_missing_files
from consentry.node.config import (
    BLOB_DIRECTORY_NAME,
    CONFIG_FILE_NAME,
    LEDGER_FILE_NAME,
    load_config,
)
from consentry.node.locking import lock_directory
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint, MemberIdentity, write_node_directory
from consentry.node.roster_store import read_bootstrap_roster
from consentry.wire.records import AUDIT_TOPIC, ROSTER_PREFIX, EventRecord, RosterVersion

RETIRED_CONFIG_FILE_NAME = f"{CONFIG_FILE_NAME}.retired"
_INPUTS_FILE_NAME = "resize.json"


class _LedgerState(Struct, frozen=True, order=True):
    """Every start of a node changes the state of its ledger."""

    is_corrupt: bool
    boot_hash: int
    last_sequence: int


class _ResizeInputs(Struct, frozen=True):
    """What an output directory was built from. Its file is written last."""

    fingerprint: str
    ledger_states: tuple[_LedgerState, ...]


def resize_member(
    directory: MemberDirectory,
    sources: Sequence[Path],
    endpoints: Sequence[Endpoint],
    output_directory: Path,
) -> MemberIdentity:
    """Disable `sources`, and write `output_directory/node_<n>`. A failed call can be repeated."""
    partial_directory = output_directory.with_name(f"{output_directory.name}.partial")
    with directory.lock_identity() as identity, ExitStack() as locks:
        is_repeated = identity.endpoints == tuple(endpoints) and len(sources) != len(endpoints)
        for source in sources:
            _check_member(source, identity)
            locks.enter_context(lock_directory(source))
        if output_directory.exists():
            if not (is_repeated and _is_current_output(output_directory, identity, sources)):
                raise ConflictError(
                    f"{output_directory} exists, and is not the complete output for the current "
                    "state of these nodes; choose a new directory, and start no earlier output"
                )
        elif not (is_repeated and _is_current_output(partial_directory, identity, sources)):
            _check_sources(sources, identity.name, len(endpoints))
            identity = identity if is_repeated else identity.resize(endpoints)
            shutil.rmtree(partial_directory, ignore_errors=True)
            _write_nodes(identity, sources, partial_directory)
            directory.store_identity(identity)
        for path in (source / CONFIG_FILE_NAME for source in sources):
            if path.exists():
                sync_parent(path.rename(path.with_name(RETIRED_CONFIG_FILE_NAME)))
        if not output_directory.exists():  # Last, so that no old node can run once it exists
            sync_parent(partial_directory.rename(output_directory))
    return identity


def _is_current_output(output: Path, identity: MemberIdentity, sources: Sequence[Path]) -> bool:
    """Return whether `output` is complete, and no node of `sources` has run since its creation."""
    configs = (output / f"node_{i}" / CONFIG_FILE_NAME for i in range(len(identity.endpoints)))
    if not all(path.exists() for path in (output / _INPUTS_FILE_NAME, *configs)):
        return False
    inputs = read_versioned_file(output / _INPUTS_FILE_NAME, _ResizeInputs)
    if len(inputs.ledger_states) != len(sources):
        return False
    return inputs == _describe_inputs(identity, asyncio.run(_read_ledger_states(sources)))


def _describe_inputs(identity: MemberIdentity, states: Iterable[_LedgerState]) -> _ResizeInputs:
    return _ResizeInputs(compute_member_fingerprint(identity.info), tuple(sorted(states)))


async def _read_ledger_states(sources: Sequence[Path]) -> list[_LedgerState]:
    states = []
    for source in sources:
        database = open_database(source / LEDGER_FILE_NAME, len(sources))
        store = Store(database)
        try:
            History(store, "", len(sources))  # It adds records to a replica of an early release.
            await store.commits.resolve_when_synced()
            is_corrupt = database.corruption is not None
            states.append(_LedgerState(is_corrupt, store.boot_hash, store.commits.last_sequence))
        finally:
            await store.commits.close()
    return states


def _check_member(source: Path, identity: MemberIdentity) -> None:
    document = Roster(read_bootstrap_roster(source)).get_member(identity.name)
    if document.verify_key != identity.info.verify_key:
        raise InvalidRequestError(f"{source} belongs to another member named {identity.name}")


def _check_sources(sources: Sequence[Path], member: str, node_count: int) -> None:
    for source in sources:
        if (
            not (source / CONFIG_FILE_NAME).exists()
            and (source / RETIRED_CONFIG_FILE_NAME).exists()
        ):
            raise ConflictError(
                f"an earlier resize has disabled {source}. Only if none of its new nodes has run, "
                f"delete them, rename {RETIRED_CONFIG_FILE_NAME} to {CONFIG_FILE_NAME}, and repeat "
                "the command"
            )
    configs = list(map(load_config, sources))
    count = len(configs[0].api_urls)
    expected = [(member, index, count) for index in range(count)]
    if sorted((item.member, item.index, len(item.api_urls)) for item in configs) != expected:
        raise InvalidRequestError(
            f"give the directory of each of the {count} node(s) of {member} once; "
            "replace a lost node first"
        )
    if count == node_count:
        raise InvalidRequestError(f"{member} already has {count} node(s)")


def _write_nodes(identity: MemberIdentity, sources: Sequence[Path], output: Path) -> None:
    states = dict(zip(sources, asyncio.run(_read_ledger_states(sources)), strict=True))
    sources = sorted(sources, key=lambda source: states[source].is_corrupt)
    output.mkdir(mode=0o700, parents=True)
    members = read_bootstrap_roster(sources[0])
    roster = [identity.info if item.name == identity.name else item for item in members]
    nodes = [output / f"node_{index}" for index in range(len(identity.endpoints))]
    for index, node in enumerate(nodes):
        write_node_directory(node, identity, index, roster, is_first_start=False)
    first, *others = nodes
    names = [BLOB_DIRECTORY_NAME, ARCHIVE_DIRECTORY_NAME]
    _copy_files(sources[0], first, [f"{LEDGER_FILE_NAME}*"])
    copy_bootstrap_tokens(sources, first)
    if states[sources[0]].is_corrupt:  # The merge then takes those records from another node.
        with closing(open_database(first / LEDGER_FILE_NAME, len(sources))) as database:
            database.apply_log()
            database.delete_corrupt_records()
    for source in sources:
        _copy_files(source, first, [f"{name}/*" for name in names])
    asyncio.run(_merge_ledgers(identity, first, sources))
    config = load_config(first)
    for source in sources[1:]:
        if not (paths := asyncio.run(list_missing_files(first, config))):
            break
        for path in paths:
            if path.startswith(tuple(names)) and (source / path).is_file():
                shutil.copy(source / path, first / path)
    else:  # A crash can separate the deletion of a result or an old part from its record.
        if paths := asyncio.run(list_missing_files(first, config, is_current_only=True)):
            raise ConflictError(
                f"no node has an intact {min(paths)}; start the nodes, and check `consentry health`"
            )
    for node in others:
        patterns = [f"{LEDGER_FILE_NAME}*", BOOTSTRAP_FILE_NAME, *(f"{name}/*" for name in names)]
        _copy_files(first, node, patterns)
    sync_tree(output)
    write_versioned_file(output / _INPUTS_FILE_NAME, _describe_inputs(identity, states.values()))


def _copy_files(source: Path, destination: Path, patterns: Sequence[str]) -> None:
    """Copy the files that match `patterns`, unless `destination` has them."""
    for path in (path for pattern in patterns for path in source.glob(pattern)):
        if path.is_file() and not (target := destination / path.relative_to(source)).exists():
            target.parent.mkdir(mode=0o700, exist_ok=True)
            shutil.copy(path, target)


async def _merge_ledgers(identity: MemberIdentity, target: Path, sources: Sequence[Path]) -> None:
    async with AsyncExitStack() as stack:
        stores = []
        for directory in (target, *sources):
            stores.append(Store(open_database(directory / LEDGER_FILE_NAME, len(sources))))
            stack.push_async_callback(stores[-1].commits.close)
        merged, *replicas = stores
        await merge_replicas(merged, replicas, len(identity.endpoints))
        if (record := merged.get_last_record(ROSTER_PREFIX)) is not None:
            recorded = Roster(decode(record.value, RosterVersion).members).get_member(identity.name)
            if recorded.version >= identity.version or not is_successor(identity.info, recorded):
                raise ConflictError(
                    "identity.json is older than the member's keys; start the nodes, and run "
                    "`consentry member rotate-keys` first"
                )
        details = {"previous_node_count": len(sources), "node_count": len(identity.endpoints)}
        value = encode(EventRecord("member_resized", getpass.getuser(), details))
        key = f"event/member_resized.{identity.version}"
        merged.store_records([Record(key, value, time.time(), topic=AUDIT_TOPIC)])
        await merged.commits.resolve_when_synced()
