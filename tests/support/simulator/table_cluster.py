"""One member on the simulated network and clock, with real blob files."""

import asyncio
import io
from importlib import import_module

import pyarrow as pa
import pyarrow.parquet as pq

from consentry.contracts.table_rules import LoadRequest
from consentry.ledger.interface import Record
from consentry.model.identity import User
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.records import TICK_PREFIX
from consentry.tables.store import TableStore
from consentry.wire.records import get_sequence_key
from consentry.workers.database import open_cursor
from consentry.workers.part_file_system import format_relation, mount_parts
from tests.support.simulator.world import Machine

ADMIN = User("admin", frozenset({"admin"}))
DAY_SECONDS = 86400


class InlineEngine:
    async def run_task(self, function, arguments, result_type):
        module, name = function.split(":")
        return getattr(import_module(f"consentry.{module}"), name)(*arguments)


class StorageMachine(Machine):
    @property
    def directory(self):
        return self.world.directory / str(self.node.index)

    def boot(self):
        super().boot()
        self.blobs = ReplicatedBlobStore(
            self.environment, self.transport, self.ledger, self.directory
        )
        self.tables = TableStore(
            self.environment, self.transport, self.ledger, self.blobs, InlineEngine()
        )

    def start_services(self):
        self.blobs.start()
        self.tables.start()

    def list_files(self):
        return sorted(path.name for path in self.directory.iterdir())

    async def write_blob(self, data):
        blob_id = self.environment.create_id()
        await self.blobs.receive(blob_id, iter_chunks(data))
        return await self.blobs.describe(blob_id)

    async def commit_blob(self, data, expires_at=None):
        blob = await self.write_blob(data)
        await self.blobs.commit(blob, expires_at)
        return blob

    async def upload(self, table, name=None):
        buffer = io.BytesIO()
        pq.write_table(pa.table(table), buffer)
        chunks = iter_chunks(buffer.getvalue())
        return (await self.tables.upload_part(ADMIN, chunks, table=name)).part_id

    async def load(self, table, mode="append", name="transfers", idempotency_key=None):
        request = LoadRequest((await self.upload(table, name),), mode, idempotency_key)
        return await self.tables.load_table(ADMIN, name, request)

    async def read_values(self, snapshot_id=None, column="id"):
        snapshot_id = snapshot_id or (await self.tables.list_tables())["transfers"].snapshot_id
        parts = await self.tables.get_parts(snapshot_id)
        table = (await self.tables._catalog.read_snapshot(snapshot_id)).table
        with self.tables.repair_on_corruption(parts), mount_parts(parts), open_cursor() as cursor:
            relation = format_relation(parts, table.columns)
            rows = cursor.execute(f"SELECT {column} FROM {relation}").fetchall()
        return [value for (value,) in rows]

    async def restart(self):
        self.crash()
        self.boot()
        await self.ledger.wait_until_active()
        await asyncio.sleep(0)


def advance_clocks(machines, day_count):
    """Set the wall clocks. No time elapses."""
    for machine in machines:
        machine.clock_offset += day_count * DAY_SECONDS


async def advance_time(machines, day_count):
    """Set the wall clocks, and commit the ticks of `day_count` days at the first machine."""
    advance_clocks(machines, day_count)
    ledger, retention = machines[0].ledger, machines[0].tables._retention
    first_number = await retention._ticks.read_last_number() + 1
    await retention._ticks.commit_tick(first_number, retention._ensure_version_after_uploads)
    numbers = range(first_number, first_number + round(day_count * 24))
    keys = [get_sequence_key(TICK_PREFIX, number) for number in numbers]
    first = ledger.get_local(keys[0])
    await ledger.append([Record(key, first.value, first.time) for key in keys])


async def iter_chunks(data):
    yield data
