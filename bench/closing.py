"""Times the closing of a backlog of open permits on running nodes: `python -m bench.closing`."""

import asyncio
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click
from msgspec.structs import replace

from consentry.consent.permits.open_permits import get_permit_key
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import NodeEntry
from consentry.ledger.interface import Record
from consentry.ledger.messages import ListTopic
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode, encode
from consentry.node.config import LEDGER_FILE_NAME
from consentry.wire.records import AUDIT_TOPIC, PermitRecord

_ISSUER, _ESCROW = "bank_02", "bank_04"
_CONTRACT = {
    "purpose": "fraud_investigation",
    "owners": ["bank_01", _ISSUER, "bank_03"],
    "escrows": [_ESCROW],
    "sql": "SELECT count(*) AS row_count FROM alliance.transactions",
}
_BATCH_SIZE = 1000
_TIMEOUT_SECONDS = 600
# Name -> attempt kind, and whether the holder runs
_CASES = {
    "execution": ("execution", True),
    "execution-dead-holder": ("execution", False),
    "delivery": ("delivery", True),
}


def _open_store(node: NodeEntry, node_count: int) -> Store:
    return Store(open_database(Path(node.data_directory) / LEDGER_FILE_NAME, node_count))


async def _read_permit(nodes: list[NodeEntry], kind: str) -> Record:
    """Return a permit record of `kind`. A minority of the replicas may lack it."""
    records: list[Record] = []
    for node in nodes:
        store = _open_store(node, len(nodes))
        query = ListTopic({}, AUDIT_TOPIC, None, "permit/", None, 10, False)
        records += map(store.index.load_record, store.index.find_topic_entries(query))
        await store.commits.close()
    return next(r for r in records if decode(r.value, PermitRecord).attempt.kind == kind)


def _write_permits(node: NodeEntry, node_count: int, template: Record, count: int) -> None:
    """Store copies of `template`, as the open permits of attempts that have ended."""
    permit = decode(template.value, PermitRecord)

    def create_copy(index: int) -> Record:
        attempt = replace(permit.attempt, nonce=f"{index:032x}")
        key = get_permit_key(attempt.attempt_id, "0" * 16)
        return replace(template, key=key, value=encode(PermitRecord(attempt, permit.scopes)))

    async def write_permits() -> None:
        store = _open_store(node, node_count)
        for start in range(0, count, _BATCH_SIZE):
            indexes = range(start, min(start + _BATCH_SIZE, count))
            store.store_records(list(map(create_copy, indexes)))
            await store.commits.resolve_when_synced(None)
        await store.commits.close()

    asyncio.run(write_permits())


def _time_closing(directory: Path, node_count: int, case: str, count: int, revoke: bool) -> float:
    kind, is_holder_running = _CASES[case]
    with LocalAlliance.create(directory, bank_count=4, nodes_per_bank=node_count) as alliance:
        alliance.connect("bank_01").submit(_CONTRACT).fetch_result(_TIMEOUT_SECONDS)
        time.sleep(4)  # The permits are returned, and every replica receives its copies.
        nodes = [alliance.get_node(_ISSUER, index) for index in range(node_count)]
        for node in nodes:
            alliance.kill_node(_ISSUER, node.index)
        template = asyncio.run(_read_permit(nodes, kind))
        write_permits = partial(
            _write_permits, node_count=node_count, template=template, count=count
        )
        with ProcessPoolExecutor(node_count) as executor:
            list(executor.map(write_permits, nodes))
        holder = decode(template.value, PermitRecord).attempt.holder
        if not is_holder_running:
            alliance.kill_node(holder.member, holder.index)
        alliance.start_nodes([(_ISSUER, node.index) for node in nodes])
        officer, started_at = alliance.connect(_ISSUER, "officer"), time.monotonic()
        if revoke:
            officer.revoke(table="transactions", timeout_seconds=_TIMEOUT_SECONDS)
            return time.monotonic() - started_at
        while _count_open_permits(alliance):
            if time.monotonic() - started_at > _TIMEOUT_SECONDS:
                raise TimeoutError(f"permits are still open after {_TIMEOUT_SECONDS} s")
            time.sleep(1)
        return time.monotonic() - started_at


def _count_open_permits(alliance: LocalAlliance) -> int:
    return (
        alliance.connect(_ISSUER, "officer")
        .preview_revocation(table="transactions")
        .open_permit_count
    )


@click.command(context_settings={"show_default": True})
@click.option("--permits", "permit_count", default=100_000)
@click.option("--nodes-per-bank", "node_count", default=5)
@click.option(
    "--case", "cases", type=click.Choice(list(_CASES)), multiple=True, default=list(_CASES)
)
@click.option("--revoke/--sweep", default=True, help="Revoke, or wait for the background sweep.")
def main(permit_count: int, node_count: int, cases: tuple[str, ...], revoke: bool) -> None:
    """Print the seconds from the issuer's start until no permit is open."""
    for case in cases:
        with tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory:
            seconds = _time_closing(Path(directory), node_count, case, permit_count, revoke)
        click.echo(f"{case:<24} {seconds:6.1f} s")


if __name__ == "__main__":
    main()
