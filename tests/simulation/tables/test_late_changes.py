"""Copies and repetitions of table changes, and the audit records of interrupted changes."""

import asyncio
from unittest import mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from consentry.contracts.table_rules import ColumnRequest, DeletionRequest, LoadRequest
from consentry.ledger.interface import Record
from consentry.ledger.requests import RecordedOutcome
from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import AuthenticationError, ConflictError, StaleRequestError
from consentry.model.identity import User
from consentry.model.part_files import PartTooWideError
from consentry.node.authentication import TokenStore
from consentry.node.roster_store import RosterStore
from consentry.tables import mutation_tasks as upkeep_tasks
from consentry.tables import parquet_tasks
from consentry.tables.records import Snapshot
from consentry.wire.records import AUDIT_TOPIC, EventRecord, RosterVersion
from tests.simulation.tables.test_upkeep import delete_rows
from tests.support.simulator.alliance.clients import create_outcome
from tests.support.simulator.table_cluster import ADMIN

NAME = "transfers"
SECOND_ADMIN = User("admin_2", frozenset({"admin"}))


@pytest.mark.parametrize("is_accepted", [False, True])
def test_late_replacement_does_not_remove_a_later_load(simulate, is_accepted):
    async def run_scenario(machines):
        late, other, _ = machines
        base = await other.load({"id": [1]})
        request = LoadRequest((await late.upload({"id": [0]}),), "replace", None, base.snapshot_id)
        outcome = RecordedOutcome(late.environment, late.ledger, "id", lambda: asyncio.sleep(5))
        replacement = late.tables.load_table(ADMIN, NAME, request, outcome)
        if is_accepted:
            replacement = asyncio.ensure_future(replacement)
            await asyncio.sleep(1)
        await other.load({"id": [2]})
        with pytest.raises(StaleRequestError):
            await replacement
        assert await other.read_values() == [1, 2]

    simulate(run_scenario, node_count=3)


def test_late_edit_passes_later_appends_only_if_it_keeps_their_rows(simulate):
    async def run_scenario(machines):
        machine = machines[0]
        base_id = (await machine.load({"id": [1, 2]})).snapshot_id
        await machine.load({"id": [2, 3]})
        with pytest.raises(StaleRequestError):
            await delete_rows(machine, "id = 2", expected_snapshot_id=base_id)
        await delete_rows(machine, "id = 1", expected_snapshot_id=base_id)
        assert await machine.read_values() == [2, 2, 3]

        base_id = (await machine.load({"id": [4]}, "replace")).snapshot_id
        later = await machine.load({"id": [5]}, "replace")
        upkeep = machine.tables.upkeep
        with pytest.raises(StaleRequestError):
            await delete_rows(machine, "true", expected_snapshot_id=base_id)
        with pytest.raises(StaleRequestError):
            await upkeep.add_column(ADMIN, NAME, ColumnRequest("note", "DATE", None, base_id))
        await upkeep.undo_load(ADMIN, NAME, later.snapshot_id)
        with pytest.raises(StaleRequestError):
            await upkeep.undo_load(ADMIN, NAME, base_id, base_id)
        assert await machine.read_values() == [4]

    simulate(run_scenario, node_count=1)


def test_change_is_not_written_if_its_token_was_revoked_during_the_checks(simulate):
    async def refuse_token():
        raise AuthenticationError("the token was revoked")

    async def run_scenario(machines):
        [machine] = machines
        await machine.load({"id": [1]})
        outcome = RecordedOutcome(machine.environment, machine.ledger, "id", refuse_token)
        with pytest.raises(AuthenticationError):
            await machine.tables.upkeep.delete_rows(ADMIN, NAME, DeletionRequest("true"), outcome)
        assert await machine.read_values() == [1]

    simulate(run_scenario, node_count=1)


def test_copy_of_a_committed_load_succeeds_after_a_deletion(simulate):
    async def run_scenario(machines):
        request = LoadRequest((await machines[0].upload({"id": [1, 2]}),))
        tables = []
        for machine in machines[:2]:
            outcome = create_outcome(machine, "id")
            tables.append(await machine.tables.load_table(ADMIN, NAME, request, outcome))
            await delete_rows(machine, "id = 1")
        assert tables[0] == tables[1]
        assert await machines[2].read_values() == [2]

    simulate(run_scenario, node_count=3)


def test_copy_of_a_purge_succeeds_although_the_other_copy_deleted_its_input(simulate):
    async def run_scenario(machines):
        slow, fast, _ = machines
        await fast.load({"id": [1, 2]})
        get_part_files = slow.blobs.get_part_files

        async def get_part_files_late(blobs):
            await asyncio.sleep(5)
            return await get_part_files(blobs)

        slow.blobs.get_part_files = get_part_files_late
        request = DeletionRequest("id = 1", True, "id")

        async def send_copy(machine):
            upkeep = machine.tables.upkeep
            change, version = await upkeep.delete_rows(
                ADMIN, NAME, request, create_outcome(machine, "id")
            )
            return change, (await upkeep.delete_purged_parts(version))[1]

        first, second = await asyncio.gather(send_copy(slow), send_copy(fast))
        assert first == second
        assert (first[0].removed_row_count, first[1].part_count) == (1, 1)

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_key_is_shared_by_admins_and_independent_of_the_encoding(simulate, is_legacy):
    async def run_scenario(machines):
        catalog = machines[0].tables._catalog
        commit_change, legacy_key = catalog.commit_change, "key"

        async def commit_legacy_change(change_id, create_successor, *arguments):
            async def create_legacy_successor(current):
                successor = await create_successor(current)
                del successor.event.details["idempotency_key"]
                return successor

            legacy_id = compute_digest(("table_load", ADMIN.name, legacy_key))
            return await commit_change(legacy_id, create_legacy_successor)

        async def repeat_load(rows):
            request = LoadRequest((await machines[1].upload(rows),), "append", "key")
            return await machines[1].tables.load_table(SECOND_ADMIN, NAME, request)

        if is_legacy:
            catalog.commit_change = commit_legacy_change
        rows = {"id": [1, 1, 2], "note": pa.nulls(3)}
        first = await machines[0].load(rows, idempotency_key="key")
        if is_legacy:
            legacy_key = "other_key"
            await machines[0].load({"id": [0]}, name="accounts")
        request = LoadRequest((await machines[1].upload({"id": [1]}),), "append", "key")
        assert (
            await machines[1].tables.load_table(SECOND_ADMIN, "accounts", request)
        ).row_count == 1 + is_legacy
        await machines[2].load({"id": [2, 3], "note": [None, "NULL"]})
        assert await repeat_load(rows) == first
        assert await repeat_load({"note": pa.nulls(3, pa.string()), "id": [1, 1, 2]}) == first
        for other_rows in ({**rows, "id": [1, 2, 2]}, {**rows, "note": [None, None, "NULL"]}):
            with pytest.raises(ConflictError, match="another load"):
                await repeat_load(other_rows)
        assert await machines[0].read_values() == [1, 1, 2, 2, 3]

    simulate(run_scenario, node_count=3)


def test_key_beyond_the_load_history_is_refused_only_once_its_own_rows_are_gone(
    simulate, monkeypatch
):
    monkeypatch.setattr("consentry.tables.loads.LOAD_HISTORY_LENGTH_MAX", 3)

    async def run_scenario(machines):
        [machine] = machines
        first = await machine.load({"id": [-1, -2]}, idempotency_key="key")
        for index in range(10):
            await machine.load({"id": [index]})
        await delete_rows(machine, "id IN (1, 9)")
        assert await machine.load({"id": [-1, -2]}, idempotency_key="key") == first
        await delete_rows(machine, "id = -2")
        with pytest.raises(ConflictError, match="rows were removed"):
            await machine.load({"id": [-1, -2]}, idempotency_key="key")

    simulate(run_scenario, node_count=1)


def test_key_is_refused_after_a_replacement_whose_manifest_has_no_history(simulate):
    async def run_scenario(machines):
        [machine] = machines
        catalog = machine.tables._catalog
        write_snapshot = catalog.write_snapshot
        catalog.write_snapshot = lambda item, _: write_snapshot(Snapshot(item.table, item.parts))
        await machine.load({"id": [1]}, idempotency_key="first")
        replacement = await machine.load({"id": [2, 3]}, "replace", idempotency_key="second")
        with pytest.raises(ConflictError, match="was replaced"):
            await machine.load({"id": [1]}, idempotency_key="first")
        assert (
            await machine.load({"id": [2, 3]}, "replace", idempotency_key="second") == replacement
        )

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("is_running", [False, True])
def test_roster_version_is_audited_although_its_coordinator_stops(simulate, is_running):
    async def run_scenario(machines):
        [machine] = machines
        environment, ledger = machine.environment, machine.ledger
        if is_running:
            RosterStore(environment, machine.transport, ledger)
        event = EventRecord("roster_change", ADMIN.name, {"version": 1})
        version = RosterVersion(1, tuple(environment.roster), event)
        await ledger.decide([Record("roster/00000001", encode(version), environment.get_time())])
        await asyncio.sleep(1)
        if not is_running:
            RosterStore(environment, machine.transport, ledger).load_local()
        assert [record.value for record in await ledger.list_records(AUDIT_TOPIC)] == [
            encode(event)
        ]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("operation", ["undo", "drop", "delete", "replace"])
def test_late_removal_does_not_undo_a_repeated_load(simulate, operation):
    async def run_scenario(machines):
        [machine] = machines
        tables = machine.tables
        load_id = (await machine.load({"id": [1]}, idempotency_key="key")).snapshot_id
        part_ids = (await machine.upload({"id": pa.array([], "int64")}),)
        send_request = {
            "undo": lambda base_id: tables.upkeep.undo_load(ADMIN, NAME, load_id, base_id),
            "drop": lambda base_id: tables.drop_table(ADMIN, NAME, base_id, is_strict=True),
            "delete": lambda base_id: delete_rows(machine, "true", expected_snapshot_id=base_id),
            "replace": lambda base_id: tables.load_table(
                ADMIN, NAME, LoadRequest(part_ids, "replace", None, base_id)
            ),
        }[operation]
        await machine.load({"id": [1]}, idempotency_key="key")
        with pytest.raises(StaleRequestError) as error_info:
            await send_request(load_id)
        assert (await tables.list_tables())[NAME].snapshot_id == load_id
        await send_request(error_info.value.snapshot_id)
        assert not any(table.row_count for table in (await tables.list_tables()).values())

    simulate(run_scenario, node_count=1)


def test_late_replacement_does_not_recreate_a_dropped_table(simulate):
    async def run_scenario(machines):
        [machine] = machines
        request = LoadRequest((await machine.upload({"id": [1]}),), "replace", None, "")
        await machine.tables.drop_table(ADMIN, NAME, (await machine.load({"id": [2]})).snapshot_id)
        with pytest.raises(StaleRequestError) as error_info:
            await machine.tables.load_table(ADMIN, NAME, request)
        assert await machine.tables.list_tables() == {}
        request = replace(request, expected_snapshot_id=error_info.value.snapshot_id)
        assert (await machine.tables.load_table(ADMIN, NAME, request)).row_count == 1

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("value", ["00123", 2**53 + 1, [1], {"a": 1}])
def test_undo_takes_back_the_type_that_its_load_gave_a_column(simulate, value):
    async def run_scenario(machines):
        [machine] = machines
        await machine.load({"id": [1], "note": pa.nulls(1)})
        loads = [
            await machine.load({"id": [2], "note": pa.array([note], "double")})
            for note in (1.5, 2.5, None)
        ]
        for load, expected in zip(loads, ("DOUBLE", '"NULL"'), strict=False):
            change = await machine.tables.upkeep.undo_load(ADMIN, NAME, load.snapshot_id)
            assert change.table.columns[1].type == expected
        await machine.load({"id": [3], "note": [value]})
        assert await machine.read_values(column="note") == [None, None, value]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("is_stored", [False, True])
def test_undo_keeps_a_struct_type_that_a_remaining_part_stores(simulate, is_stored):
    async def run_scenario(machines):
        [machine], value = machines, {"os": "ios"}
        await machine.load({"id": [0, 1], "note": pa.nulls(2)})
        load = await machine.load({"id": [2], "note": [{"system": "ios"}]})
        if is_stored:
            await delete_rows(machine, "id = 0")  # Writes the first part with the inferred type
        await machine.tables.upkeep.undo_load(ADMIN, NAME, load.snapshot_id)
        if is_stored:
            with pytest.raises(ConflictError):
                await machine.load({"id": [3], "note": [value]})
            value = {"system": "android"}
        await machine.load({"id": [3], "note": [value]})
        assert (await machine.read_values(column="note"))[-2:] == [None, value]

    simulate(run_scenario, node_count=1)


def test_next_request_of_a_stale_deletion_precedes_the_waiting_appends(simulate):
    async def run_scenario(machines):
        [machine] = machines
        base_id = (await machine.load({"id": [1]})).snapshot_id
        await machine.load({"id": [1]})
        with pytest.raises(StaleRequestError) as error_info:
            await delete_rows(machine, "id = 1", expected_snapshot_id=base_id)
        append = asyncio.ensure_future(machine.load({"id": [1]}))
        await asyncio.sleep(1)
        change = await delete_rows(
            machine, "id = 1", expected_snapshot_id=error_info.value.snapshot_id
        )
        assert (change.removed_row_count, (await append).row_count) == (2, 1)

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("is_retry", [False, True])
def test_later_deletion_evaluates_the_condition_of_a_stale_one_again(simulate, is_retry):
    async def run_scenario(machines):
        [machine] = machines
        base_id = (await machine.load({"id": [1, 2]})).snapshot_id
        current_id = (await machine.load({"id": [1]})).snapshot_id
        # Like a condition with `now()`, it matches fewer rows at first.
        with (
            mock.patch.object(upkeep_tasks, "format_expression", return_value="(id = 1)"),
            pytest.raises(StaleRequestError) as error_info,
        ):
            await delete_rows(machine, "id < 3", expected_snapshot_id=base_id)
        if is_retry:
            current_id = error_info.value.snapshot_id
            await asyncio.sleep(60)
        change = await delete_rows(machine, "id < 3", expected_snapshot_id=current_id)
        assert change.removed_row_count == 3

    simulate(run_scenario, node_count=1)


def test_append_succeeds_although_its_parts_are_too_wide_to_merge(simulate, monkeypatch):
    monkeypatch.setattr(parquet_tasks, "merge_parts", mock.Mock(side_effect=PartTooWideError()))

    async def run_scenario(machines):
        for index in range(10):
            await machines[0].load({"id": [index]})
        assert await machines[0].read_values() == list(range(10))

    simulate(run_scenario, node_count=1)
    parquet_tasks.merge_parts.assert_called()


@pytest.mark.parametrize("delay_seconds", [1, 11])  # During the first pause, or the second
def test_write_that_has_passed_its_token_check_does_not_follow_the_revocation(
    simulate, tmp_path, delay_seconds
):
    async def run_scenario(machines):
        [machine] = machines
        tokens = TokenStore(machine.environment, machine.ledger, tmp_path)
        issued = await tokens.create_token("admin", ["admin"], "admin", 3600)
        await machine.load({"id": [1]})

        async def authenticate_and_pause():
            await tokens.authenticate(issued.token)
            await asyncio.sleep(10)

        outcome = RecordedOutcome(
            machine.environment, machine.ledger, "id", authenticate_and_pause, issued.info.token_id
        )
        deletion = asyncio.ensure_future(
            machine.tables.upkeep.delete_rows(ADMIN, NAME, DeletionRequest("true"), outcome)
        )
        await asyncio.sleep(delay_seconds)
        await tokens.revoke_token(issued.info.token_id, "admin")
        expected = await machine.tables.list_tables()
        await asyncio.wait([deletion])
        assert await machine.tables.list_tables() == expected

    simulate(run_scenario, node_count=1)


def test_appends_at_another_node_do_not_starve_a_deletion(simulate):
    async def run_scenario(machines):
        async def append_rows():
            while True:
                await machines[2].load({"id": [1, 2]})

        expected_id = (await machines[0].load({"id": [1, 2]})).snapshot_id
        loaders = [asyncio.ensure_future(append_rows()) for _ in range(4)]
        for _ in range(6):
            await asyncio.sleep(0.1)
            try:
                await delete_rows(machines[0], "id = 1", expected_snapshot_id=expected_id)
                break
            except StaleRequestError as error:
                expected_id = error.snapshot_id
        else:
            pytest.fail("every request was stale")
        await asyncio.sleep(1.2)
        assert 1 in await machines[0].read_values(column="id")
        for loader in loaders:
            loader.cancel()

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize(
    ("delay_seconds", "timeout_seconds"),
    [(1, 15), (3, 15), (18, 90), (25, 125), (100, 700)],
)
def test_appends_at_another_node_do_not_starve_a_slow_purge(
    simulate, delay_seconds, timeout_seconds
):
    async def run_scenario(machines):
        catalog = machines[0].tables._catalog
        read_surviving_version = catalog.read_surviving_version

        async def read_version_slowly(number):
            await asyncio.sleep(delay_seconds)  # Models a long history on a busy node
            return await read_surviving_version(number)

        async def append_rows():
            while True:
                await machines[2].load({"id": [2]})
                await asyncio.sleep(0.3)

        expected_id, change = (await machines[0].load({"id": [1]})).snapshot_id, None
        loader = asyncio.ensure_future(append_rows())
        with mock.patch.object(catalog, "read_surviving_version", read_version_slowly):
            try:
                async with asyncio.timeout(timeout_seconds):
                    while change is None:
                        try:
                            change = await delete_rows(
                                machines[0], "id = 1", purge=True, expected_snapshot_id=expected_id
                            )
                        except StaleRequestError as error:
                            expected_id = error.snapshot_id
            except TimeoutError:
                pass
            finally:
                loader.cancel()
        assert change is not None

    simulate(run_scenario, node_count=3)


def test_purge_that_hangs_delays_appends_at_another_node_for_a_limited_time(simulate):
    async def run_scenario(machines):
        catalog, is_hung = machines[0].tables._catalog, asyncio.Event()
        read_surviving_version, appended_tables = catalog.read_surviving_version, []

        async def lose_first_attempt_and_hang(number):
            if appended_tables:
                is_hung.set()
                await asyncio.Event().wait()
            await asyncio.sleep(3)
            appended_tables.append(await machines[2].load({"id": [2]}))
            return await read_surviving_version(number)

        expected_id = (await machines[0].load({"id": [1]})).snapshot_id
        with mock.patch.object(catalog, "read_surviving_version", lose_first_attempt_and_hang):
            purge = asyncio.ensure_future(
                delete_rows(machines[0], "id = 1", purge=True, expected_snapshot_id=expected_id)
            )
            await is_hung.wait()
            await asyncio.sleep(0.5)
            append = asyncio.ensure_future(machines[2].load({"id": [3]}))
            await asyncio.sleep(15)
            assert not append.done()
            await asyncio.wait_for(append, 8)
            await asyncio.wait_for(machines[2].load({"id": [4]}), 3)
            purge.cancel()

    simulate(run_scenario, node_count=3)
