"""Scenarios for retained inputs, and the mutations that remove each of their rules."""

import asyncio
import contextlib
from dataclasses import replace

from consentry.consent.invalidation.retained_inputs import ListRetainedInputs
from consentry.consent.messages import DeleteDerivedData, StopAttempts
from consentry.escrow.messages import CancelRun
from consentry.escrow.store.objects import RETAINED_GROUP
from consentry.model.errors import ConsentryError
from consentry.wire.consent import Scope
from tests.simulation.alliance.test_deletion import list_receipted_objects
from tests.support.simulator.alliance.cells import OBJECT_BYTES
from tests.support.simulator.alliance.consents import RETENTION_SECONDS
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.flow_scenarios import revoke_at_disclosure
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import (
    ESCROW,
    INITIAL_POLICY,
    OWNERS,
    REQUESTER,
    RETAINING_POLICY,
)
from tests.support.simulator.mutation import Edit

OWNER = OWNERS[0]
_RETENTION = Scope("retention", TABLES[0])
_DELETION_SECONDS = 150.0  # Covers a sweep that repeats a deletion


@contextlib.asynccontextmanager
async def _start_retaining(seed, replicated_members=(), is_warm=True, has_stages=False):
    """Only `OWNER` allows retention."""
    async with start_workload(seed, replicated_members, has_stages) as workload:
        workload.world.slow_work_probability = 0.0
        await workload.officers[OWNER].apply_policy(RETAINING_POLICY)
        if is_warm:
            await _run_analysis(workload)
            assert _list_objects(workload)
        yield workload


async def _run_analysis(workload, draft=None):
    """Return the number of sets that the run reused."""
    counts = workload.world.counts
    earlier_count = counts["reused cell sets"]
    analyst = await workload.run_analysis(draft or workload.create_draft(), fetch_count=0)
    assert analyst.status.state == "ready"
    return counts["reused cell sets"] - earlier_count


def _list_objects(workload):
    machines = workload.world.list_machines(ESCROW)
    return {name: sets for item in machines for name, sets in item.cell_store.objects.items()}


def _get_first_contract(workload):
    return Scope("contract", workload.analysts[0].status.contract_id)


def _require_deleted(workload, is_covered):
    kept = [sets for sets in _list_objects(workload).values() if is_covered(sets[0].cells)]
    workload.world.require(not kept, "deletion", f"the escrow still keeps {kept}")


async def use_cells_under_other_terms(seed):
    async with _start_retaining(seed) as workload:
        assert await _run_analysis(workload)
        await _run_analysis(workload, workload.create_draft(purpose="audit"))
        await _run_analysis(workload, workload.create_draft(escrows=(OWNERS[1],)))
        await _run_analysis(workload, workload.create_draft(TABLES[1:], retain_inputs=False))
        await _run_analysis(workload, workload.create_key_draft())
        await asyncio.sleep(RETENTION_SECONDS)
        await _run_analysis(workload)


async def expire_cells(seed):
    async with _start_retaining(seed) as workload:
        object_ids = sorted(_list_objects(workload))
        await asyncio.sleep(RETENTION_SECONDS + _DELETION_SECONDS)
        _require_deleted(workload, lambda cells: True)
        assert await list_receipted_objects(workload.world.list_machines(OWNER)[0]) == object_ids


async def use_cells_before_their_deletion(seed):
    """The term or the first contract ends, and the escrow does not learn of it."""
    async with _start_retaining(seed) as workload:
        officer = workload.officers[OWNER]
        delay_requests(workload, DeleteDerivedData, ListRetainedInputs)
        if seed % 3 == 0:
            await officer.revoke(_get_first_contract(workload))
        elif seed % 3 == 1:
            await officer.reinstate(_RETENTION, await officer.revoke(_RETENTION))
        else:
            await officer.apply_policy(INITIAL_POLICY)
            await officer.apply_policy(RETAINING_POLICY)
        assert _list_objects(workload)
        assert not await _run_analysis(workload)
        assert await _run_analysis(workload)


async def end_term_after_permit(seed):
    """The request for cells is slow, and may reach a replica that has missed the change."""
    async with _start_retaining(seed, [OWNER]) as workload:
        world, officer = workload.world, workload.officers[OWNER]
        lagging = workload.random.choice(world.list_machines(OWNER))
        [escrow] = world.list_machines(ESCROW)

        async def end_term():
            await asyncio.sleep(0.05)
            links = [
                (item.node, lagging.node)
                for item in world.list_machines(OWNER)
                if item is not lagging
            ]
            world.network.cut_links.update(links)
            await (
                officer.revoke(_get_first_contract(workload))
                if seed % 2
                else officer.apply_policy(INITIAL_POLICY)
            )
            world.network.cut_links.difference_update(links)
            escrow.resume()

        def pause_escrow(machines):
            escrow.pause()
            workload.start(end_term())

        delay_requests(workload, DeleteDerivedData, ListRetainedInputs)
        workload.add_trigger("Permit", 3, pause_escrow)
        await _run_analysis(workload)


async def revoke_retention_during_run(seed):
    """The revocation races a fill or a use. The run then finishes with fresh releases."""
    async with _start_retaining(seed, OWNERS, is_warm=seed % 2) as workload:
        workload.world.slow_work_probability = workload.random.choice([0.0, 0.5])
        if seed % 4 > 1:
            delay_requests(workload, StopAttempts, seconds=2.5)
        revocations = []

        def revoke(machines):
            workload.disturb(machines)
            revocations.append(workload.start(workload.officers[OWNER].revoke(_RETENTION)))

        workload.add_trigger(workload.random.choice(["Permit", "send", "batch", "load"]), 1, revoke)
        await _run_analysis(workload)
        await revocations[0]
        await _run_analysis(workload)
        await asyncio.sleep(_DELETION_SECONDS)
        _require_deleted(workload, lambda cells: True)


async def revoke_contract_during_fill(seed):
    """Its cells are deleted, and those of another contract stay."""
    async with _start_retaining(seed) as workload:
        world, kept_ids = workload.world, set(_list_objects(workload))

        def revoke(machines):
            *_, sets = _list_objects(workload).values()
            scope = Scope("contract", sets[0].cells.contract_id)
            workload.disturb(machines)
            workload.start(workload.officers[OWNER].revoke(scope))

        workload.add_trigger("fill", 1, revoke)
        await workload.run_analysis(workload.create_draft(TABLES[1:]), fetch_count=0)
        await asyncio.sleep(_DELETION_SECONDS)
        assert world.counts["revocations"] == 1
        world.require(set(_list_objects(workload)) == kept_ids, "deletion", "wrong cells remain")
        assert await _run_analysis(workload)


async def delete_cells_during_use(seed):
    """The owner has sent the keys, and the first contract's cells vanish before they are read."""
    async with _start_retaining(seed) as workload:
        world, first = workload.world, _get_first_contract(workload)

        def revoke(machines):
            world.slow_work_probability = 1.0
            workload.start(workload.officers[OWNER].revoke(first))

        workload.add_trigger(workload.random.choice(["send", "load"]), 1, revoke)
        await _run_analysis(workload)
        await asyncio.sleep(_DELETION_SECONDS)
        assert world.counts["revocations"] == 1
        _require_deleted(workload, lambda cells: cells.contract_id == first.name)


async def restore_escrow_disk(seed):
    """One node's ledger and cells return from before the deletion."""
    async with _start_retaining(seed, [ESCROW]) as workload:
        world, first = workload.world, _get_first_contract(workload)
        machine = next(item for item in world.list_machines(ESCROW) if item.cell_store.objects)
        image, objects = machine.disk.image, dict(machine.cell_store.objects)
        await workload.officers[OWNER].revoke(first)
        await asyncio.sleep(3.0)
        assert not _list_objects(workload)
        machine.restore(image)
        machine.cell_store.objects = objects
        await world.boot_all()
        await asyncio.sleep(3.0)
        _require_deleted(workload, lambda cells: True)
        assert not await _run_analysis(workload)


async def damage_cells(seed):
    async with _start_retaining(seed) as workload:
        world, object_ids = workload.world, set(_list_objects(workload))
        store = world.list_machines(ESCROW)[0].cell_store
        store.corrupt_ids.update(object_ids) if seed % 2 else store.objects.clear()
        await _run_analysis(workload)
        damaged_count = world.counts["damaged cell sets"]
        assert damaged_count
        assert await _run_analysis(workload)
        assert world.counts["damaged cell sets"] == damaged_count
        assert object_ids.isdisjoint(store.objects)


async def fill_disk(seed):
    """A full disk retains nothing, and a quota keeps the most recently used objects."""
    async with _start_retaining(seed, is_warm=False) as workload:
        world, [machine] = workload.world, workload.world.list_machines(ESCROW)
        machine.cell_store.is_full = True
        await _run_analysis(workload)
        assert not machine.ledger.list_open_local(RETAINED_GROUP)
        machine.cell_store.is_full = False
        machine.crash()
        world.limits = replace(world.limits, retained_bytes=2 * OBJECT_BYTES)
        await world.boot_all()
        for _ in range(3):
            world.storages[OWNER].snapshot_numbers[TABLES[0]] += 1
            await _run_analysis(workload)
        assert await _run_analysis(workload)
        await asyncio.sleep(1.0)
        world.require(len(machine.cell_store.objects) == 2, "quota", "the quota is not kept")


async def use_cells_in_stages(seed):
    """Each node loads its share. Then one fails, or the term ends, while the shares are loaded."""
    async with _start_retaining(seed, [ESCROW, *OWNERS], has_stages=True) as workload:
        world, officer = workload.world, workload.officers[OWNER]
        fill_count = world.counts["retained cell sets"]
        assert await _run_analysis(workload) >= world.storages[OWNER].part_count
        assert world.counts["retained cell sets"] == fill_count
        assert not world.counts["cell sets read for another node"]

        def inject_fault(machines):
            if seed % 2:
                workload.start(officer.revoke(_RETENTION))
            else:
                machines[0].crash()

        workload.add_trigger("load", 1, inject_fault)
        await _run_analysis(workload)
        await world.boot_all()
        if seed % 2:
            await asyncio.sleep(_DELETION_SECONDS)
            _require_deleted(workload, lambda cells: True)


async def revoke_before_share_request_arrives(seed):
    """A node is paused, and its request for a share is delayed."""
    async with _start_retaining(seed, [ESCROW], has_stages=True) as workload:
        await workload.officers[OWNERS[1]].apply_policy(RETAINING_POLICY)  # No bucket is requested.
        delay_requests(workload, StopAttempts, CancelRun)
        draft = workload.create_draft()
        await revoke_at_disclosure(workload, Analyst(workload.world, REQUESTER).submit(draft))


async def _run_on_other_node(workload):
    """Return the number of sets that a run reused on a node that has none."""
    world = workload.world
    [holder] = [item for item in world.list_machines(ESCROW) if item.cell_store.objects]
    await asyncio.sleep(1.0)
    world.network.cut_links.update(
        (item.node, holder.node) for item in world.list_machines(REQUESTER)
    )
    return await _run_analysis(workload)


async def use_cells_of_other_node(seed):
    """That node is healthy, has damaged cells, or fails or deletes them while it is asked."""
    async with _start_retaining(seed, [ESCROW]) as workload:
        world, object_ids = workload.world, set(_list_objects(workload))
        [holder] = [item for item in world.list_machines(ESCROW) if item.cell_store.objects]

        def inject_fault(machines):
            if seed % 4 == 1:
                holder.cell_store.corrupt_ids.update(object_ids)
            elif seed % 4 == 2:
                holder.crash()
            elif seed % 4 == 3:
                world.slow_work_probability = 1.0
                workload.start(workload.officers[OWNER].revoke(_get_first_contract(workload)))

        workload.add_trigger("load", 1, inject_fault)
        assert await _run_on_other_node(workload)
        await world.boot_all()
        await asyncio.sleep(_DELETION_SECONDS if seed % 4 == 3 else 1.0)
        if seed % 4 == 0:
            assert world.counts["cell sets read for another node"]
            assert set(_list_objects(workload)) == object_ids
        elif seed % 2:
            is_deleted = object_ids.isdisjoint(_list_objects(workload))
            world.require(is_deleted, "deletion", "damaged or revoked cells remain")


async def fetch_cells_as_requester(seed):
    """Another member repeats a request that the escrow's nodes send to each other."""
    async with _start_retaining(seed, [ESCROW]) as workload:
        [requester], repetitions = workload.world.list_machines(REQUESTER), []

        async def repeat_request(sender):
            workload.world.network.cut_links.clear()
            for stream in [item for item in sender.engine.streams if item.is_exchange]:
                repetitions.append(stream)
                with contextlib.suppress(ConsentryError):
                    await requester.engine.create_workspace().pull(sender.node, stream.request)

        workload.add_trigger("exchange", 1, lambda nodes: workload.start(repeat_request(nodes[0])))
        await _run_on_other_node(workload)
        assert repetitions


RETENTION_SCENARIOS = [
    use_cells_in_stages,
    revoke_before_share_request_arrives,
    use_cells_of_other_node,
    fetch_cells_as_requester,
    use_cells_under_other_terms,
    expire_cells,
    use_cells_before_their_deletion,
    end_term_after_permit,
    revoke_retention_during_run,
    revoke_contract_during_fill,
    delete_cells_during_use,
    restore_escrow_disk,
    damage_cells,
    fill_disk,
]

_RULES = "protocol.retaining"
_TERMS = "policy.retention:iter_terms"
_STORE = "escrow.store.retained_inputs:RetainedInputs"

MUTATIONS = {
    **group_mutations(
        revoke_before_share_request_arrives,
        share_request_not_encrypted=[
            Edit(
                "escrow.stages.shares:ShareLoader._pull_source",
                "node, payload",
                "node, encode(request)",
            )
        ],
    ),
    **group_mutations(
        use_cells_in_stages,
        share_has_other_parts=[
            Edit("owner.scans:create_release_scan", "if part.blob_id in part_ids", "")
        ],
        share_not_awaited=[
            Edit(
                "escrow.stages.layout:ExecutionLayout.list_producer_buckets",
                "candidates[0]",
                "STAGED_ROWS",
            )
        ],
    ),
    **group_mutations(
        use_cells_of_other_node,
        damaged_cells_of_other_node_kept=[
            Edit(f"{_STORE}._handle_fetch", "self.delete_damaged_objects", "list")
        ],
    ),
    **group_mutations(
        fetch_cells_as_requester,
        cells_leave_the_escrow=[
            Edit(
                f"{_STORE}._handle_fetch",
                "resources.environment.node, stream",
                "stream.peer, stream",
            )
        ],
    ),
    **group_mutations(
        use_cells_under_other_terms,
        cells_retained_for_any_purpose=[
            Edit(_TERMS, "_matches_name(entry.purposes, contract.purpose)", "True")
        ],
        cells_retained_by_any_escrow=[Edit(_TERMS, "_matches_name(entry.escrows, name)", "True")],
        cells_retained_against_contract=[
            Edit("owner.cells:create_cell_release", "if contract.retain_inputs", "if True"),
            Edit(
                "escrow.fetch.cell_pulls:CellPuller._create_offer",
                "execution.entry.contract.retain_inputs",
                "True",
            ),
        ],
        cells_retained_after_join_keys=[
            Edit(f"{_RULES}:select_column_terms", "or has_join_keys", "")
        ],
        expired_cells_used=[Edit(f"{_RULES}:is_unexpired", "now < cells.expires_at", "True")],
    ),
    **group_mutations(
        use_cells_before_their_deletion,
        cells_of_revoked_contract_used=[
            Edit(f"{_RULES}:grant_cells", "and not is_withdrawn(decision, state)", ""),
            Edit(f"{_RULES}:grant_cells", "origins.values()", "()"),
        ],
        reinstatement_revives_cells=[
            Edit(
                _TERMS,
                "(entry, table, policy_generation, generation)",
                "(entry, table, policy_generation)",
            )
        ],
        restored_policy_revives_cells=[
            Edit(
                _TERMS,
                "(entry, table, policy_generation, generation)",
                "(entry, table, generation)",
            )
        ],
    ),
    **group_mutations(
        end_term_after_permit,
        keys_sent_after_stricter_policy=[
            Edit(f"{_RULES}:grant_cells", "if not has_term_ended(term, state)", "")
        ],
        keys_not_guarded_by_origin=[Edit(f"{_RULES}:grant_cells", "origins.values()", "()")],
        keys_not_guarded_by_policy=[
            Edit(f"{_RULES}:guard_cells", "policy_version + 1", "policy_version + 9")
        ],
    ),
    **group_mutations(
        revoke_retention_during_run,
        permit_not_indexed_under_term=[
            Edit("protocol.issuing:guard_permit", "approved + retained", "approved")
        ],
        cells_of_ended_term_not_deleted=[
            Edit(
                "consent.invalidation.retained_inputs:RetentionTerms._sweep_escrow",
                "has_term_ended(term, state)",
                "False",
            )
        ],
    ),
    **group_mutations(
        restore_escrow_disk,
        restored_cells_kept=[Edit(f"{_STORE}._recover_objects", "object_id not in live", "False")],
    ),
    **group_mutations(
        fill_disk,
        quota_not_kept=[
            Edit(f"{_STORE}._index_object", "self._byte_count > self.quota_bytes", "False")
        ],
    ),
}
