"""After a purge, no file of any node has the purged row, whenever that file was written."""

import asyncio
import contextlib
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.contracts.table_rules import DeletionRequest, LoadRequest
from consentry.ledger import replicated
from consentry.model.errors import ConflictError, StaleRequestError
from consentry.node import purge_completion
from consentry.tables.replica import CHUNK_BYTES, ReadBlobChunk, StoreBlob
from tests.simulation.tables.test_upkeep import delete_rows
from tests.support.simulator.table_cluster import ADMIN

ROWS = {"id": [7, 1]}


async def purge_row(machine):
    return await delete_rows(machine, "id = 7", purge=True)


async def assert_row_is_erased(machines):
    await asyncio.sleep(30)
    for machine in machines:
        for name in machine.list_files():
            assert {"id": 7} not in pq.read_table(machine.directory / name).to_pylist()


def test_part_that_arrives_after_its_deletion_is_removed(simulate):
    async def run_scenario(machines):
        machines[0].world.network.get_extra_delay = lambda _, node, request, is_reply: (
            3.0 * (isinstance(request, StoreBlob) and node == machines[2].node)
        )
        await machines[0].load(ROWS)
        await purge_row(machines[0])
        await assert_row_is_erased(machines)

    simulate(run_scenario, node_count=3)


def test_download_that_ends_after_its_deletion_is_removed(simulate):
    async def run_scenario(machines):
        machines[0].world.network.get_extra_delay = lambda _, __, request, is_reply: (
            0.5 * (isinstance(request, ReadBlobChunk) and is_reply)
        )
        blob = await machines[0].write_blob(bytes(CHUNK_BYTES + 1))
        commit = asyncio.ensure_future(machines[0].blobs.commit(blob))
        await asyncio.sleep(0.2)
        await machines[0].blobs.delete(blob)
        await asyncio.gather(commit, asyncio.sleep(30), return_exceptions=True)
        assert [machine.list_files() for machine in machines] == [[], [], []]

    simulate(run_scenario, node_count=3)


def test_upload_that_is_validated_during_a_purge_is_removed(simulate):
    async def run_scenario(machines):
        describe = machines[1].blobs.describe

        async def describe_late(blob_id):
            await asyncio.sleep(5)
            return await describe(blob_id)

        machines[1].blobs.describe = describe_late
        upload = asyncio.ensure_future(machines[1].upload(ROWS))
        await machines[0].load(ROWS)
        await purge_row(machines[0])
        with contextlib.suppress(StaleRequestError):
            await upload
        await assert_row_is_erased(machines)

    simulate(run_scenario, node_count=3)


def test_purge_leaves_an_upload_for_another_table_usable(simulate):
    async def run_scenario(machines):
        [machine] = machines
        other_id, covered_id = (
            await machine.upload({"name": ["a"]}, "names"),
            await machine.upload(ROWS),
        )
        await machine.load(ROWS)
        await purge_row(machine)
        with pytest.raises(ConflictError, match="before a purge"):
            await machine.tables.load_table(ADMIN, "copy", LoadRequest((covered_id,)))
        table = await machine.tables.load_table(ADMIN, "names", LoadRequest((other_id,)))
        assert await machine.read_values(table.snapshot_id, "name") == ["a"]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("suffix", ["", ".tmp"])
def test_file_that_a_crash_left_uncommitted_is_removed(simulate, suffix):
    async def run_scenario(machines):
        await machines[0].load({"id": [1]})
        await asyncio.sleep(1)
        [committed_name] = machines[2].list_files()
        (machines[2].directory / committed_name).touch()  # As after a restore from a backup
        pq.write_table(pa.table(ROWS), machines[2].directory / f"{'a' * 32}{suffix}")
        await machines[2].restart()
        await asyncio.sleep(1)
        assert machines[2].list_files() == [committed_name]

    simulate(run_scenario, node_count=3)


def test_node_that_cannot_write_its_ledger_deletes_purged_parts(simulate):
    async def run_scenario(machines):
        await machines[0].load(ROWS)
        await asyncio.sleep(1)
        machines[2].disk.fails_next_sync = True
        await machines[2].load({"id": [2]})
        await asyncio.sleep(1)
        await purge_row(machines[0])
        assert machines[2].ledger.get_status().storage_error
        await assert_row_is_erased(machines)

    simulate(run_scenario, node_count=3)


def test_size_of_a_purge_record_is_independent_of_the_history(simulate, monkeypatch):
    monkeypatch.setattr("consentry.tables.loads.LOAD_HISTORY_LENGTH_MAX", 3)

    async def run_scenario(machines):
        for _ in range(60):
            await machines[0].load(ROWS)
        monkeypatch.setattr(replicated, "MESSAGE_BYTES_MAX", 4000)
        assert (await purge_row(machines[0])).removed_row_count == 60
        await assert_row_is_erased(machines)

    simulate(run_scenario, node_count=1)


def test_another_node_completes_a_purge_in_batches(simulate, monkeypatch):
    monkeypatch.setattr(purge_completion, "SNAPSHOT_BATCH_SIZE", 2)

    async def run_scenario(machines):
        snapshot_ids = [(await machines[0].load(ROWS)).snapshot_id for _ in range(3)]
        await machines[0].tables.upkeep.delete_rows(
            ADMIN, "transfers", DeletionRequest("id = 7", True)
        )
        machines[0].crash()
        context = mock.Mock(
            ledger=machines[1].ledger,
            tables=machines[1].tables,
            environment=machines[1].environment,
        )
        erase = context.services.erasures.complete_purge = mock.AsyncMock(
            side_effect=lambda change, _: change
        )
        stopped_batches = []

        async def read_snapshots(change, batch):
            """A run that is not stopped yet must still find its parts, also after a crash."""
            for snapshot_id in batch:
                assert 7 in await machines[1].read_values(snapshot_id)
            stopped_batches.append(list(batch))

        context.services.erasures.stop_executions = read_snapshots
        resumption = asyncio.ensure_future(purge_completion.resume_purges(context))
        await asyncio.sleep(120)
        resumption.cancel()
        assert [list(call.args[1]) for call in erase.call_args_list] == [
            snapshot_ids[:2],
            snapshot_ids[2:],
        ]
        assert stopped_batches == [snapshot_ids[:2], snapshot_ids[2:]]
        await assert_row_is_erased(machines[1:])

    simulate(run_scenario, node_count=3)
