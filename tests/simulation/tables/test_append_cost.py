"""The sequential exchanges of an append, and the file operations of a table listing."""

import asyncio
import io
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.ledger.intents import INTENT_GROUP
from consentry.ledger.requests import RecordedOutcome
from tests.support.simulator.table_cluster import ADMIN, iter_chunks

ROUND_TRIP_SECONDS = 0.03  # Below the age at which a round is sent to further replicas


def create_outcome(machine, request_id):
    return RecordedOutcome(machine.environment, machine.ledger, request_id, mock.AsyncMock(), "id")


async def count_round_trips(operation):
    start_time = asyncio.get_running_loop().time()
    result = await operation
    return round((asyncio.get_running_loop().time() - start_time) / ROUND_TRIP_SECONDS), result


@pytest.mark.parametrize("node_index", [0, 4])
def test_append_needs_few_sequential_exchanges(simulate, node_index):
    async def run_scenario(machines):
        machine, buffer = machines[node_index], io.BytesIO()
        pq.write_table(pa.table({"id": [2]}), buffer)
        await machine.load({"id": [1]})
        await asyncio.sleep(2)
        machine.world.network.draw_latency = lambda: ROUND_TRIP_SECONDS / 2
        machine.world.network.get_extra_delay = None
        chunks, outcome = iter_chunks(buffer.getvalue()), create_outcome(machine, "upload")
        upload_count, part = await count_round_trips(
            machine.tables.upload_part(ADMIN, chunks, outcome, "transfers")
        )
        request, outcome = LoadRequest((part.part_id,), "append"), create_outcome(machine, "load")
        load_count, _ = await count_round_trips(
            machine.tables.load_table(ADMIN, "transfers", request, outcome)
        )
        assert (upload_count, load_count) == (6, 7)
        assert await machines[2].read_values() == [1, 2]

    simulate(run_scenario)


def test_concurrent_copies_of_a_load_leave_no_open_intent(simulate):
    async def run_scenario(machines):
        request = LoadRequest((await machines[0].upload({"id": [1]}),), "append")
        await asyncio.sleep(2)

        async def send_copy(machine):
            outcome = create_outcome(machine, "load")
            table = await machine.tables.load_table(ADMIN, "transfers", request, outcome)
            outcome.close_intents()
            return table

        assert len(set(await asyncio.gather(*map(send_copy, machines)))) == 1
        await asyncio.sleep(2)
        assert await machines[0].read_values() == [1]
        assert not await machines[0].ledger.list_open(INTENT_GROUP)

    simulate(run_scenario)


def test_listing_reads_only_the_index_directories_of_new_parts(simulate):
    async def run_scenario(machines):
        [machine] = machines
        for value in range(5):
            await machine.load({"id": [value]})
        await machine.tables.describe_tables()
        files = machine.blobs.replica.files
        with mock.patch.object(files, "list_index_sizes", wraps=files.list_index_sizes) as listing:
            await machine.load({"id": [5]})
            for _ in range(3):
                await machine.tables.describe_tables()
        assert [len(call.args[0]) for call in listing.call_args_list] == [1]

    simulate(run_scenario, node_count=1)
