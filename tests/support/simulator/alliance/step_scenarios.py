"""Scenarios for the storage of saved steps, and the mutations that remove each of its rules."""

import asyncio
import contextlib
from dataclasses import replace

from consentry.consent.invalidation.deletion_reports import ReportDeletion
from consentry.wire.contract import Conditions, ReuseDraft
from tests.simulation.alliance.test_deletion import list_receipted_objects, list_step_ids
from tests.support.simulator.alliance import scenarios
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.planner import UNSTAGED_REUSE_ROW_COUNT
from tests.support.simulator.alliance.restores import end_hold, force_recovery, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.step_checker import check_recorded_pieces
from tests.support.simulator.alliance.workload import ESCROW, OWNERS
from tests.support.simulator.loop import NO_PROCESS
from tests.support.simulator.mutation import Edit

_REUSE = ReuseDraft(("joined",), "1h")
_DELETION_SECONDS = 400.0  # By then each node has had its turn to take over a deletion


@contextlib.asynccontextmanager
async def _start_saving(seed, has_stages=True):
    async with start_workload(seed, [ESCROW], has_stages) as workload:
        workload.world.slow_work_probability = 0.0
        yield workload
        await check_recorded_pieces(workload.world)


async def _run_analysis(workload, tables=TABLES[:1], **fields):
    """Return whether the run reused a step."""
    analyst = await workload.run_analysis(workload.create_draft(tables, **fields), fetch_count=1)
    assert analyst.status.state == "ready"
    await asyncio.sleep(2.0)
    return bool(analyst.status.reused_intermediates)


def _list_holders(workload):
    return [item for item in workload.world.list_machines(ESCROW) if item.step_store.piece_ids]


async def _require_deleted(workload, step_ids):
    world = workload.world
    world.require(not _list_holders(workload), "deletion", "a node still has a piece")
    receipted_ids = await list_receipted_objects(world.list_machines(OWNERS[0])[0])
    counts = [receipted_ids.count(step_id) for step_id in step_ids]
    world.require(counts == [1], "deletion", f"the step has receipt counts {counts}")


async def reuse_after_restart(seed):
    """The step is read in place by stages, by one job, or together with another table."""
    async with _start_saving(seed, has_stages=seed % 4 > 0) as workload:
        world = workload.world
        await _run_analysis(workload, reuse=_REUSE)
        assert len(_list_holders(workload)) == (3 if seed % 4 else 1)
        for machine in world.list_machines(ESCROW):
            machine.crash()
        await world.boot_all()
        await asyncio.sleep(5.0)
        world.released_slices.clear()
        row_count = UNSTAGED_REUSE_ROW_COUNT if seed % 4 == 2 else 3
        assert await _run_analysis(workload, TABLES[: 1 + (seed % 4 == 3)], row_count=row_count)
        assert {item.table for item in world.released_slices} <= {TABLES[1]}
        assert bool(world.counts["fetched step pieces"]) == (seed % 4 == 2)


async def delete_step_during_outage(seed):
    """A node is down during a revocation or an expiry, or returns with a disk from before it."""
    async with _start_saving(seed) as workload:
        world, is_revoked = workload.world, seed % 2
        await _run_analysis(
            workload, reuse=_REUSE if is_revoked else ReuseDraft(("joined",), "30s")
        )
        step_ids, machine = await list_step_ids(world), _list_holders(workload)[seed // 4 % 3]
        image, piece_ids = machine.disk.image, set(machine.step_store.piece_ids)
        if seed % 4 < 2:
            machine.crash()
        if is_revoked:
            await workload.officers[OWNERS[0]].revoke(SCOPE)
        await asyncio.sleep(_DELETION_SECONDS)
        world.require(_list_holders(workload) in ([], [machine]), "deletion", "a piece remains")
        if machine.is_up:
            machine.restore(image)
            machine.step_store.piece_ids = piece_ids
        await world.boot_all()
        await asyncio.sleep(5.0)
        await _require_deleted(workload, step_ids)


async def restore_whole_escrow(seed):
    """Most nodes return from before a deletion, so that the step's record is open again."""
    async with _start_saving(seed) as workload:
        world = workload.world
        await _run_analysis(workload, reuse=_REUSE)
        snapshot = take_snapshot(world, ESCROW)
        piece_ids = {machine: set(machine.step_store.piece_ids) for machine in snapshot}
        await workload.officers[OWNERS[0]].revoke(SCOPE)
        await asyncio.sleep(_DELETION_SECONDS)
        for machine in snapshot:
            machine.restore(snapshot[machine])
            machine.step_store.piece_ids = piece_ids[machine]
        await force_recovery(snapshot)
        await world.boot_all()
        await asyncio.sleep(_DELETION_SECONDS)
        world.require(not _list_holders(workload), "deletion", "a restored piece remains")
        await end_hold(world, ESCROW)


async def expire_step_while_owner_is_down(seed):
    async with _start_saving(seed, has_stages=seed % 2) as workload:
        world, reports = workload.world, []
        await _run_analysis(workload, reuse=ReuseDraft(("joined",), "30s"))
        step_ids = await list_step_ids(world)
        world.network.request_observers.append(lambda _, __, request: reports.append(type(request)))
        world.list_machines(OWNERS[0])[0].crash()
        await asyncio.sleep(100.0)
        assert ReportDeletion in reports
        await world.boot_all()
        await asyncio.sleep(_DELETION_SECONDS)
        await _require_deleted(workload, step_ids)


async def damage_piece(seed):
    """A piece is corrupt or missing, or its node returns empty or with another version."""
    async with _start_saving(seed) as workload:
        world = workload.world
        await _run_analysis(workload, reuse=_REUSE)
        step_ids, machine = (
            await list_step_ids(world),
            workload.random.choice(_list_holders(workload)),
        )
        store = machine.step_store
        if seed % 4 == 0:
            store.corrupt_ids.add(min(store.piece_ids))
        elif seed % 4 == 1:
            store.piece_ids.remove(min(store.piece_ids))
        elif seed % 4 == 2:
            machine.restore(None)
            store.piece_ids.clear()
        else:
            machine.crash()
            store.version = "2"
        await world.boot_all()
        await asyncio.sleep(2.0)
        row_count = UNSTAGED_REUSE_ROW_COUNT if seed % 8 > 3 else 3
        assert not await _run_analysis(workload, row_count=row_count)
        await _require_deleted(workload, step_ids)


async def reuse_while_holder_is_silent(seed):
    """The run recomputes, and the step serves again once the node is back."""
    async with _start_saving(seed) as workload:
        await _run_analysis(workload, reuse=_REUSE)
        machine = _list_holders(workload)[seed % 3]
        machine.pause()
        assert not await _run_analysis(workload, row_count=UNSTAGED_REUSE_ROW_COUNT + seed % 2)
        machine.resume()
        await asyncio.sleep(30.0)
        await _run_analysis(workload)  # Its calls end the other nodes' suspicion
        assert await _run_analysis(workload)


async def lose_node_while_saving(seed):
    """The other nodes save its pieces again. The checker verifies the rows of the reuse."""
    async with _start_saving(seed) as workload:
        world = workload.world
        crashed = []

        def crash_node(machines):
            crashed.extend(machines)
            world.loop.call_later(0.004 * (seed // 3), machines[0].crash, context=NO_PROCESS)

        workload.add_trigger("save", 1 + seed % 3, crash_node)
        await _run_analysis(workload, TABLES, reuse=_REUSE)
        assert not crashed[0].is_up
        await world.boot_all()
        await asyncio.sleep(30.0)
        await _run_analysis(workload, TABLES)
        assert await _run_analysis(workload, TABLES)


async def refuse_run_after_saving(seed):
    """The stages have saved their pieces when the final job fails."""
    async with _start_saving(seed) as workload:
        draft = workload.create_draft(
            row_count=10, reuse=_REUSE, conditions=Conditions(max_result_rows=5)
        )
        assert (await workload.run_analysis(draft, fetch_count=0)).status.state == "refused"
        assert workload.world.step_pieces
        assert not await list_step_ids(workload.world)


async def exceed_quota(seed):
    """The quota holds two steps, and the one that was used least recently goes."""
    async with start_workload(seed) as workload:
        world, [machine] = workload.world, workload.world.list_machines(ESCROW)
        machine.crash()
        world.limits = replace(world.limits, saved_step_bytes=2 << 20)
        await world.boot_all()
        await _run_analysis(workload, TABLES[:1], reuse=_REUSE)
        await _run_analysis(workload, TABLES[1:], reuse=_REUSE)
        assert await _run_analysis(workload, TABLES[:1])
        await _run_analysis(workload, TABLES[:1], reuse=_REUSE, owners=OWNERS[:1])
        world.require(len(machine.step_store.piece_ids) == 2, "quota", "the quota is not kept")
        assert await _run_analysis(workload, TABLES[:1])
        assert not await _run_analysis(workload, TABLES[1:])


STEP_SCENARIOS = [
    reuse_after_restart,
    delete_step_during_outage,
    restore_whole_escrow,
    expire_step_while_owner_is_down,
    damage_piece,
    reuse_while_holder_is_silent,
    lose_node_while_saving,
    refuse_run_after_saving,
    exceed_quota,
]

_STORE = "escrow.store.object_store:ObjectStore"
_SHARES = "consent.permits.step_keys:create_key_shares"
_UNSWEPT = Edit(f"{_STORE}._delete_unrecorded_pieces", "if piece_ids and", "if False and")

MUTATIONS = {
    **group_mutations(
        scenarios.revoke_origin,
        share_of_revoked_origin_sent=[Edit(_SHARES, "*permit.origin_ids", "*attempt.origin_ids")],
    ),
    **group_mutations(
        reuse_after_restart,
        share_sent_to_gateway=[Edit(_SHARES, 'attempt.kind != "execution"', "False")],
        task_reads_every_piece=[
            Edit(
                "escrow.stages.layout:ExecutionLayout.list_step_pieces", "in buckets", "is not None"
            )
        ],
        piece_left_out_of_record=[
            Edit(
                "escrow.stages.coordination:_collect_step_pieces",
                "output in items",
                "output in items[1:]",
            )
        ],
    ),
    **group_mutations(
        delete_step_during_outage,
        piece_of_deleted_step_returns=[_UNSWEPT],
        expiry_needs_the_coordinating_node=[
            Edit(
                f"{_STORE}._select_evictions",
                "is_overdue(environment, item.expires_at)",
                "False",
            )
        ],
    ),
    **group_mutations(
        expire_step_while_owner_is_down,
        receipt_of_expiry_lost=[Edit("escrow.store.receipts:_send_receipts", "return", "pass")],
    ),
    **group_mutations(
        damage_piece,
        damaged_step_kept=[
            Edit("escrow.jobs:Jobs._execute_graph", "isinstance(error, DamagedStepError)", "False")
        ],
    ),
    **group_mutations(
        restore_whole_escrow,
        step_from_before_hold_kept=[
            Edit("escrow.store.objects:LocalObject.is_readable", ">= epoch", ">= 0")
        ],
    ),
    **group_mutations(refuse_run_after_saving, pieces_of_refused_run_kept=[_UNSWEPT]),
    **group_mutations(
        exceed_quota,
        step_quota_ignored=[Edit(f"{_STORE}._select_evictions", "> free_bytes[item.group]", "< 0")],
    ),
}
