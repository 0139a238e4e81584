import asyncio
import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.model.part_files import CorruptPartError
from consentry.tables import parquet_tasks
from consentry.wire.records import AUDIT_TOPIC, EventRecord
from tests.support.simulator.table_cluster import ADMIN, advance_time, iter_chunks


async def list_events(machine):
    return [decode(r.value, EventRecord) for r in await machine.ledger.list_records(AUDIT_TOPIC)]


def test_append_replace_and_drop_keep_pinned_snapshots_readable(simulate):
    async def run_scenario(machines):
        await machines[0].load({"id": [1, 2], "Name": ["a", "b"]}, name="Transfers")
        second = await machines[1].load({"name": ["c"], "id": [3]})
        assert [column.name for column in second.columns] == ["id", "Name"]
        third = await machines[2].load({"id": ["x"]}, "replace")
        assert await machines[3].read_values() == ["x"]
        with pytest.raises(ConflictError):
            await machines[3].tables.drop_table(ADMIN, "transfers", second.snapshot_id)
        for _ in range(2):
            await machines[3].tables.drop_table(ADMIN, "transfers", third.snapshot_id)
        assert await machines[4].tables.list_tables() == {}
        assert await machines[4].read_values(second.snapshot_id) == [1, 2, 3]
        events = await list_events(machines[0])
        assert [(event.kind, event.user, event.details.get("row_count")) for event in events] == [
            ("table_load", "admin", 2),
            ("table_load", "admin", 1),
            ("table_load", "admin", 1),
            ("table_drop", "admin", None),
        ]

    simulate(run_scenario)


@pytest.mark.parametrize("seed", range(6))
def test_concurrent_retried_loads_apply_once_while_nodes_crash(simulate, seed):
    async def run_scenario(machines):
        random = machines[0].world.random

        async def send_request(request):
            while True:
                machine = random.choice(machines)
                if machine.is_up:
                    load = machine.tables.load_table(ADMIN, "transfers", request)
                    task = machine.process.create_task(load)
                    await asyncio.wait([task], timeout=5)
                    with contextlib.suppress(UnavailableError, asyncio.InvalidStateError):
                        return task.result()
                await asyncio.sleep(0.1)

        async def restart_nodes():
            for _ in range(4):
                await asyncio.sleep(random.uniform(0, 0.5))
                await random.choice(machines).restart()

        requests = [LoadRequest((await machines[0].upload({"id": [i]}),)) for i in range(6)]
        _, *results = await asyncio.gather(restart_nodes(), *map(send_request, requests * 2))
        assert results[:6] == results[6:]
        assert sorted(await machines[0].read_values()) == list(range(6))
        assert len(await list_events(machines[0])) == 6

    simulate(run_scenario, seed=seed)


def test_idempotency_key_survives_later_loads_and_rejects_other_data(simulate):
    async def run_scenario(machines):
        first = await machines[0].load({"id": [1]}, idempotency_key="monday")
        await machines[1].load({"id": [2]})
        assert await machines[2].load({"id": [1]}, idempotency_key="monday") == first
        with pytest.raises(ConflictError, match="used for another load"):
            await machines[2].load({"id": [3]}, idempotency_key="monday")
        assert await machines[0].read_values() == [1, 2]

    simulate(run_scenario)


def test_idempotency_key_is_refused_once_its_rows_are_gone(simulate):
    async def run_scenario(machines):
        await machines[0].load({"id": [1]}, idempotency_key="monday")
        await machines[1].load({"id": [2]}, idempotency_key="tuesday")
        table = await machines[2].load({"id": [1]}, "replace", idempotency_key="repair")
        with pytest.raises(ConflictError, match="was used for this load before"):
            await machines[0].load({"id": [2]}, idempotency_key="tuesday")
        assert await machines[1].load({"id": [1]}, "replace", idempotency_key="repair") == table
        await machines[2].tables.drop_table(ADMIN, "transfers", table.snapshot_id)
        with pytest.raises(ConflictError, match="was used for this load before"):
            await machines[0].load({"id": [1]}, "replace", idempotency_key="repair")

    simulate(run_scenario, node_count=3)


def test_column_without_values_takes_the_type_of_a_later_append(simulate):
    async def run_scenario(machines):
        notes = [None, None, "x", None, *"abcdefgh"]
        for index, note in enumerate(notes):
            table = await machines[0].load({"id": [index], "note": [note]})
            assert await machines[1].read_values(column="note") == notes[: index + 1]
        assert table.columns[1].type == "VARCHAR"

    simulate(run_scenario, node_count=3)


def test_small_appends_are_merged_in_order(simulate):
    async def run_scenario(machines):
        for index in range(40):
            columns = [("id", [index]), ("negated", [-index])]
            table = await machines[index % 3].load(dict(columns[:: 1 if index % 2 else -1]))
        assert len(await machines[0].tables.get_parts(table.snapshot_id)) < 10
        assert await machines[1].read_values() == list(range(40))

    simulate(run_scenario, node_count=3)


def test_part_that_changes_during_a_merge_is_not_merged(simulate, monkeypatch):
    merge_parts = parquet_tasks.merge_parts

    def merge_changed_parts(parts, *arguments):
        monkeypatch.setattr(parquet_tasks, "merge_parts", merge_parts)
        pq.write_table(pa.table({"id": [-1]}), parts[0].path)
        merge_parts(parts, *arguments)

    async def run_scenario(machines):
        failure_count = 0
        for index in range(20):
            try:
                await machines[0].load({"id": [index]})
            except UnavailableError:
                failure_count += 1
                await machines[0].load({"id": [index]})
        assert (failure_count, await machines[1].read_values()) == (1, list(range(20)))

    monkeypatch.setattr(parquet_tasks, "merge_parts", merge_changed_parts)
    simulate(run_scenario, node_count=3)


def test_conflicting_append_names_every_difference(simulate):
    async def run_scenario(machines):
        await machines[0].load({"id": [1], "amount": [2]})
        with pytest.raises(ConflictError) as exception_info:
            await machines[0].load({"id": ["1"], "total": [2]})
        for text in ["'id' is BIGINT in the table but VARCHAR", "'amount' is missing", "'total'"]:
            assert text in str(exception_info.value)
        assert await machines[0].read_values() == [1]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize(
    ("names", "expected_message"),
    [(["_Owner"], "reserved"), (["id", "ID"], "repeated"), (["a\x1b"], "printable")],
)
def test_part_with_invalid_column_names_is_refused(simulate, names, expected_message):
    async def run_scenario(machines):
        with pytest.raises(InvalidRequestError, match=expected_message):
            await machines[0].upload(pa.table([[{"id": 1}]] * len(names), names))
        assert machines[0].list_files() == []

    simulate(run_scenario, node_count=1)


def test_invalid_requests_are_refused(simulate):
    async def run_scenario(machines):
        tables = machines[0].tables
        part_id = await machines[0].upload({"id": [1]})
        with pytest.raises(InvalidRequestError, match="not a valid Parquet"):
            await tables.upload_part(ADMIN, iter_chunks(b"id\n1\n"))
        with pytest.raises(InvalidRequestError, match="invalid table name"):
            await tables.load_table(ADMIN, "a/b", LoadRequest((part_id,)))
        with pytest.raises(InvalidRequestError, match="more than once"):
            await tables.load_table(ADMIN, "t", LoadRequest((part_id, part_id)))
        with pytest.raises(NotFoundError):
            await tables.load_table(ADMIN, "t", LoadRequest(("0" * 32,)))
        with pytest.raises(PermissionDeniedError):
            await tables.load_table(User("a", frozenset({"analyst"})), "t", LoadRequest((part_id,)))
        assert await tables.list_tables() == {}

    simulate(run_scenario, node_count=1)


def test_retention_counts_from_when_a_snapshot_was_superseded(simulate):
    async def run_scenario(machines):
        old = await machines[0].load({"id": [1]})
        await machines[0].upload({"id": [99]})
        await advance_time(machines, 100)
        await machines[0].load({"id": [2]}, "replace")
        await advance_time(machines, 30.5)
        await machines[0].tables.apply_retention()
        assert await machines[1].read_values(old.snapshot_id) == [1]
        assert len(machines[0].list_files()) == 2
        await advance_time(machines, 100)
        await machines[0].tables.apply_retention()
        await asyncio.sleep(10)
        with pytest.raises(RefusedError, match="no longer stores"):
            await machines[1].read_values(old.snapshot_id)
        assert await machines[1].read_values() == [2]
        assert [len(machine.list_files()) for machine in machines] == [1] * 3

    simulate(run_scenario, node_count=3)


def test_retention_deletes_an_unused_upload_and_no_part_of_a_current_table(simulate):
    async def run_scenario(machines):
        await machines[0].load({"id": [1]})
        part_id = await machines[0].upload({"id": [2]})
        await asyncio.sleep(1)
        await advance_time(machines[1:2], 1000)
        await machines[1].tables.apply_retention()
        with pytest.raises(ConflictError, match="upload it again"):
            await machines[0].tables.load_table(ADMIN, "transfers", LoadRequest((part_id,)))
        await machines[0].load({"id": [2]})
        assert await machines[2].read_values() == [1, 2]

    simulate(run_scenario, node_count=3)


def test_upload_that_misses_a_majority_leaves_no_file(simulate):
    async def run_scenario(machines):
        for machine in machines[1:]:
            machine.directory.rmdir()
        with pytest.raises(UnavailableError, match="blob storage failed"):
            await machines[0].upload({"id": [1]})
        assert machines[0].list_files() == []

    simulate(run_scenario, node_count=3)


def test_part_is_reported_lost_only_once_every_node_has_answered(simulate):
    async def run_scenario(machines):
        table = await machines[0].load({"id": [1, 2]})
        await asyncio.sleep(2)
        for machine in machines:
            for name in machine.list_files():
                (machine.directory / name).write_bytes(b"corrupt")
        machines[-1].crash()
        with pytest.raises(CorruptPartError):
            await machines[0].read_values(table.snapshot_id)
        with pytest.raises(UnavailableError):
            await machines[0].tables.get_parts(table.snapshot_id)
        await machines[-1].restart()
        await asyncio.sleep(10)
        with pytest.raises(RefusedError) as caught:
            await machines[0].tables.get_parts(table.snapshot_id)
        assert caught.value.reason is RefusalReason.INPUT_UNAVAILABLE

    simulate(run_scenario)


def test_repair_waits_for_a_paused_node_that_has_the_only_good_copy(simulate):
    async def run_scenario(machines):
        table = await machines[0].load({"id": [1, 2]})
        await asyncio.sleep(2)
        for machine in machines[:-1]:
            for name in machine.list_files():
                (machine.directory / name).write_bytes(b"corrupt")
        machines[-1].pause()
        with pytest.raises(CorruptPartError):
            await machines[0].read_values(table.snapshot_id)
        read = asyncio.create_task(machines[0].read_values(table.snapshot_id))
        await asyncio.sleep(2)  # The other nodes are asked repeatedly meanwhile.
        machines[-1].resume()
        assert await read == [1, 2]

    simulate(run_scenario)
