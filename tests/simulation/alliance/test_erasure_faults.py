"""Escrows delete their copies despite an owner's wrong clock, or a deletion that fails."""

import asyncio
import errno
from unittest import mock

import pytest

from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_escrow_limits import list_step_ids
from tests.simulation.alliance.test_refused_approvals import list_audited_users
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, RETAINING_POLICY
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


@pytest.mark.parametrize("operation", ["purge", "revocation"])
def test_owner_whose_clock_is_ahead_has_its_step_deleted(operation):
    async def run_scenario():
        async with start_workload(0) as workload:
            draft = workload.create_draft(reuse=ReuseDraft(("joined",), "1h"))
            await workload.run_analysis(draft, fetch_count=0)
            assert await list_step_ids(workload.world)
            (machine,) = workload.world.list_machines(OWNER)
            machine.clock_error = 100 * 86400.0
            await asyncio.sleep(10)
            if operation == "purge":
                await workload.purge_table(OWNER, TABLES[0])
            else:
                await workload.officers[OWNER].revoke(SCOPE)
                await asyncio.sleep(200)
            assert not await list_step_ids(workload.world)
            machine.clock_error = 0.0

    run_simulation(run_scenario())


def test_failed_deletion_of_a_retained_input_is_repeated():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[OWNER].apply_policy(RETAINING_POLICY)
            await workload.run_analysis(workload.create_draft(), fetch_count=0)
            store = workload.world.list_machines(ESCROW)[0].step_store
            with mock.patch.object(store, "delete_piece", side_effect=OSError(errno.EIO, "")):
                await workload.officers[OWNER].revoke(SCOPE)
                await asyncio.sleep(150)
            assert store.piece_ids
            await asyncio.sleep(90)
            assert not store.piece_ids

    run_simulation(run_scenario())


@pytest.mark.parametrize("offset_days", [0, 5])
def test_escrow_whose_clock_is_ahead_lists_its_result(offset_days):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(), fetch_count=0)
            owner, escrow = (workload.world.list_machines(name)[0] for name in (OWNER, ESCROW))
            escrow.clock_error = offset_days * 86400.0
            listing = owner.services.holdings.list_holdings(OFFICER, cursor=None, limit=10)
            holdings, _ = await owner.process.create_task(listing)
            escrow.clock_error = 0.0
            assert holdings

    run_simulation(run_scenario())


@pytest.mark.parametrize("valid_for", ["1h", "2m"])
def test_revocation_deletes_the_file_of_a_result_that_may_have_expired(valid_for):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(valid_for=valid_for), fetch_count=0)
            await asyncio.sleep(200)
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(360)
            assert workload.world.storages[ESCROW].deleted_blob_ids

    run_simulation(run_scenario())


@pytest.mark.parametrize("valid_for", ["1h", "2m"])
def test_revocation_obtains_the_receipt_of_a_result_that_may_have_expired(valid_for):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(valid_for=valid_for), fetch_count=0)
            await asyncio.sleep(200)
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(360)
            return await list_audited_users(workload.world.list_machines(OWNER)[0], "deletion")

    assert run_simulation(run_scenario())


@pytest.mark.parametrize("offset_days", [0, 5])
def test_owner_whose_clock_is_ahead_lists_the_result_that_it_hosts(offset_days):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(escrows=(OWNER,)), fetch_count=0)
            (owner,) = workload.world.list_machines(OWNER)
            owner.clock_error = offset_days * 86400.0
            listing = owner.services.holdings.list_holdings(OFFICER, cursor=None, limit=10)
            holdings, _ = await owner.process.create_task(listing)
            owner.clock_error = 0.0
            assert holdings

    run_simulation(run_scenario())
