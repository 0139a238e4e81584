"""Fills a stopped alliance's ledgers with a long history, by copying the records of real runs.

Each copy has its own contract, run, attempts, times and signatures, so its audit export verifies.
"""

import hashlib
import sqlite3
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import astuple, replace

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import NodeEntry
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.storage.checksums import compute_checksum
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.locators import compute_locator
from consentry.model.encoding import decode, encode
from consentry.model.identity import Roster
from consentry.node.config import LEDGER_FILE_NAME, load_secrets
from consentry.node.roster_store import read_bootstrap_roster
from consentry.wire.consent import Attempt, Permit
from consentry.wire.contract import Contract
from consentry.wire.records import PermitRecord, PermitSet, ReleaseRecord, get_audit_index_fields
from consentry.wire.signing import Signed, Signer

_RECORD_COLUMNS = "key, value, time, group_name, topic, subject"
_CONTRACT_VALID_SECONDS = 86400


@dataclass(frozen=True)
class History:
    member: str  # Receives all records of each contract
    escrow: str  # Receives the records of the unexpired results
    finished_ids: list[str]  # Contracts to copy, each with one delivered run
    pending_id: str  # A contract to copy that waits for an officer of `member`
    contract_count: int
    unexpired_count: int
    pending_count: int


@dataclass(frozen=True)
class _Template:
    contract_id: str
    contract: Contract
    attempts: list[Attempt]
    records: list[Record]


def write_history(alliance: LocalAlliance, history: History) -> None:
    """The alliance must be stopped, and its replicas must agree."""
    nodes = alliance.nodes
    node_counts = Counter(node.member for node in nodes)
    for node in nodes:
        with closing(open_database(_get_path(node), node_counts[node.member])) as database:
            database.apply_log()
    templates = {
        bank: [
            _load_template(alliance, history.member, bank, contract_id)
            for contract_id in [history.pending_id, *history.finished_ids]
        ]
        for bank in (history.member, history.escrow)
    }
    keys = {n.member: load_secrets(Path(n.data_directory)).signing_key for n in nodes}
    targets = [node for node in nodes if node.member in templates]
    now = time.time()
    with ProcessPoolExecutor(len(targets)) as executor:
        futures = [
            executor.submit(_write_replica, node, history, templates[node.member], keys, now)
            for node in targets
        ]
        log_ends = [future.result() for future in futures]
    # The replicas are equal, so anti-entropy has nothing to compare.
    for node in targets:
        with closing(_connect(node)) as connection, connection:
            connection.executemany(
                "INSERT OR REPLACE INTO cursors VALUES (?, ?, ?)",
                [
                    (peer.index, *log_end)
                    for peer, log_end in zip(targets, log_ends, strict=True)
                    if peer.member == node.member and peer is not node
                ],
            )
            connection.execute("UPDATE redo_log SET checksum = NULL")
        open_database(_get_path(node), node_counts[node.member]).close()  # Adds the checksums


def _get_path(node: NodeEntry) -> Path:
    return Path(node.data_directory) / LEDGER_FILE_NAME


def _connect(node: NodeEntry) -> sqlite3.Connection:
    return sqlite3.connect(_get_path(node))


def _read_records(node: NodeEntry) -> list[Record]:
    with closing(_connect(node)) as connection:
        return [
            Record(*row) for row in connection.execute(f"SELECT {_RECORD_COLUMNS} FROM records")
        ]


def _load_template(alliance: LocalAlliance, member: str, bank: str, contract_id: str) -> _Template:
    records = _read_records(alliance.get_node(member, 0))
    signed = next(decode(r.value, Signed) for r in records if r.key == f"contract/{contract_id}")
    attempts = [
        decode(record.value, PermitRecord).attempt
        for record in records
        if record.key.startswith("permit/") and record.subject == contract_id
    ]
    if bank == member:
        ids = {contract_id, *(a.run_id for a in attempts), *(a.attempt_id for a in attempts)}
    else:
        records = _read_records(alliance.get_node(bank, 0))
        ids = {f"result/{attempt.result_id}" for attempt in attempts if attempt.result_id}
    records = [record for record in records if any(id_ in record.key for id_ in ids)]
    keys = {record.key for record in records}
    for key in keys:
        if key.startswith("permit/") and CLOSED_PREFIX + key not in keys:
            raise RuntimeError(f"{key} is still open at {bank}, so every copy of it would be")
    return _Template(contract_id, decode(signed.payload, Contract), attempts, records)


def _write_replica(
    node: NodeEntry,
    history: History,
    templates: list[_Template],
    keys: dict[str, bytes],
    now: float,
) -> tuple[str, int]:
    """Return the replica's boot id and last sequence number."""
    roster = Roster(read_bootstrap_roster(Path(node.data_directory)))
    signers = {member: Signer(member, key, roster) for member, key in keys.items()}
    with closing(_connect(node)) as connection, connection:
        connection.executescript("PRAGMA synchronous = OFF; PRAGMA cache_size = -1000000;")
        count = history.contract_count if node.member == history.member else history.unexpired_count
        records = _iter_copies(history, count, templates, signers, now)
        connection.executemany(
            f"INSERT OR IGNORE INTO records ({_RECORD_COLUMNS}, checksum, locator)"
            " VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            ((*astuple(r), compute_checksum(r), compute_locator(r.key)) for r in records),
        )
        connection.create_function("compute_locator", 1, compute_locator)
        connection.execute(
            "INSERT OR IGNORE INTO open_records SELECT group_name, sequence FROM records r"
            " WHERE group_name != '' AND NOT EXISTS"
            " (SELECT 1 FROM records WHERE locator = compute_locator(? || r.key))",
            (CLOSED_PREFIX,),
        )
        return connection.execute(
            "SELECT boot_id, (SELECT max(sequence) FROM records) FROM boots"
            " WHERE last_sequence IS NULL"
        ).fetchone()


def _iter_copies(
    history: History, count: int, templates: list[_Template], signers: dict[str, Signer], now: float
) -> Iterator[Record]:
    """Yield the latest `count` contracts, oldest first, at an even rate."""
    pending, *finished = templates
    interval_seconds = _CONTRACT_VALID_SECONDS / history.unexpired_count
    for index in reversed(range(count)):
        template = pending if index < history.pending_count else finished[index % len(finished)]
        created_at = now - 60 - index * interval_seconds
        yield from _copy_records(template, index, created_at, signers)


def _copy_records(
    template: _Template, index: int, created_at: float, signers: dict[str, Signer]
) -> Iterable[Record]:
    def derive_id(old_id: str) -> str:
        prefix, dot, digits = old_id.rpartition(".")
        return (
            prefix + dot + hashlib.sha256(f"{old_id}/{index}".encode()).hexdigest()[: len(digits)]
        )

    original = template.contract
    shift_seconds = created_at - original.created_at
    contract = replace(
        original, created_at=created_at, expires_at=original.expires_at + shift_seconds
    )
    signed = signers[contract.requester].sign(contract)
    # Each replacement has the length of what it replaces, so the encodings stay valid.
    replacements = {
        template.contract_id.encode(): signed.digest.encode(),
        encode(original.expires_at): encode(contract.expires_at),
    }

    def replace_ids(data: bytes) -> bytes:
        for old, new in replacements.items():
            data = data.replace(old, new)
        return data

    for attempt in template.attempts:
        for old_id in filter(None, (attempt.run_id, attempt.result_id)):
            replacements[old_id.encode()] = derive_id(old_id).encode()
        new_attempt = decode(replace_ids(encode(attempt)), Attempt)
        replacements[attempt.attempt_id.encode()] = new_attempt.attempt_id.encode()

    for record in template.records:
        value = encode(signed) if record.key.startswith("contract/") else replace_ids(record.value)
        if record.key.startswith("permit_set/"):
            permit_set = decode(value, PermitSet)
            permits = [
                signers[p.member].sign(decode(p.payload, Permit)) for p in permit_set.permits
            ]
            value = encode(replace(permit_set, permits=tuple(permits)))
        key, subject = (
            replace_ids(text.encode()).decode() for text in (record.key, record.subject)
        )
        yield replace(
            record, key=key, value=value, time=record.time + shift_seconds, subject=subject
        )
        if key.startswith(("release/", "permit/")):
            is_release = key.startswith("release/")
            item = decode(value, ReleaseRecord) if is_release else decode(value, PermitRecord)
            for term in item.list_index_terms():
                yield Record(**get_audit_index_fields(term, record.time + shift_seconds))
