"""Scenarios for retained inputs, and the mutations that remove each of their rules."""

import asyncio
import contextlib
from dataclasses import replace

from consentry.consent.messages import DeleteDerivedData, ListDependencies, StopAttempts
from consentry.escrow.store.objects import RETAINED_GROUP
from consentry.model.errors import ConsentryError
from consentry.wire.consent import Scope
from tests.simulation.alliance.test_deletion import list_receipted_objects
from tests.support.simulator.alliance.consents import RETENTION_SECONDS
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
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
    """Return the number of outputs that the run reused."""
    counts = workload.world.counts
    earlier_count = counts["reused outputs"]
    analyst = await workload.run_analysis(draft or workload.create_draft(), fetch_count=0)
    assert analyst.status.state == "ready"
    return counts["reused outputs"] - earlier_count


def _list_objects(workload):
    """Return the id of the contract that added each piece on the escrow's disks, by piece id."""
    machines, contracts = workload.world.list_machines(ESCROW), workload.world.retaining_contracts
    piece_ids = {piece_id for item in machines for piece_id in item.step_store.piece_ids}
    return {key: contract_id for key, contract_id in contracts.items() if key in piece_ids}


def _get_first_contract(workload):
    return Scope("contract", workload.analysts[0].status.contract_id)


def _require_deleted(workload, is_covered):
    kept = list(filter(is_covered, _list_objects(workload).values()))
    workload.world.require(not kept, "deletion", f"the escrow still keeps {kept}")


async def use_outputs_under_other_terms(seed):
    async with _start_retaining(seed) as workload:
        assert await _run_analysis(workload)
        await _run_analysis(workload, workload.create_draft(purpose="audit"))
        await _run_analysis(workload, workload.create_draft(escrows=(OWNERS[1],)))
        await _run_analysis(workload, workload.create_draft(TABLES[1:], retain_inputs=False))
        await _run_analysis(workload, workload.create_key_draft())
        await asyncio.sleep(RETENTION_SECONDS)
        await _run_analysis(workload)


async def expire_outputs(seed):
    async with _start_retaining(seed) as workload:
        object_ids = sorted(name.partition("/")[2] for name in _list_objects(workload))
        await asyncio.sleep(RETENTION_SECONDS + _DELETION_SECONDS)
        _require_deleted(workload, bool)
        assert await list_receipted_objects(workload.world.list_machines(OWNER)[0]) == object_ids


async def use_outputs_before_their_deletion(seed):
    """The term or the first contract ends, and the escrow does not learn of it."""
    async with _start_retaining(seed) as workload:
        officer = workload.officers[OWNER]
        delay_requests(workload, DeleteDerivedData, ListDependencies)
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
    """The request for outputs is slow, and may reach a replica that has missed the change."""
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

        delay_requests(workload, DeleteDerivedData, ListDependencies)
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
        _require_deleted(workload, bool)


async def revoke_contract_during_fill(seed):
    """Its outputs are deleted, and those of another contract stay."""
    async with _start_retaining(seed) as workload:
        world, kept_ids = workload.world, set(_list_objects(workload))

        def revoke(machines):
            *_, contract_id = _list_objects(workload).values()
            scope = Scope("contract", contract_id)
            workload.disturb(machines)
            workload.start(workload.officers[OWNER].revoke(scope))

        workload.add_trigger("fill", 1, revoke)
        await workload.run_analysis(workload.create_draft(TABLES[1:]), fetch_count=0)
        await asyncio.sleep(_DELETION_SECONDS)
        assert world.counts["revocations"] == 1
        world.require(set(_list_objects(workload)) == kept_ids, "deletion", "wrong outputs remain")
        assert await _run_analysis(workload)


async def delete_outputs_during_use(seed):
    """The owner has sent the keys, and the first contract's outputs vanish before they are read."""
    async with _start_retaining(seed) as workload:
        world, first = workload.world, _get_first_contract(workload)

        def revoke(machines):
            world.slow_work_probability = 1.0
            workload.start(workload.officers[OWNER].revoke(first))

        workload.add_trigger(workload.random.choice(["send", "load"]), 1, revoke)
        await _run_analysis(workload)
        await asyncio.sleep(_DELETION_SECONDS)
        assert world.counts["revocations"] == 1
        _require_deleted(workload, lambda contract_id: contract_id == first.name)


async def restore_escrow_disk(seed):
    """One node's ledger and outputs return from before the deletion."""
    async with _start_retaining(seed, [ESCROW]) as workload:
        world, first = workload.world, _get_first_contract(workload)
        machine = next(item for item in world.list_machines(ESCROW) if item.step_store.piece_ids)
        image, objects = machine.disk.image, set(machine.step_store.piece_ids)
        await workload.officers[OWNER].revoke(first)
        await asyncio.sleep(3.0)
        assert not _list_objects(workload)
        machine.restore(image)
        machine.step_store.piece_ids = objects
        await world.boot_all()
        await asyncio.sleep(3.0)
        _require_deleted(workload, bool)
        assert not await _run_analysis(workload)


async def damage_outputs(seed):
    async with _start_retaining(seed) as workload:
        world, object_ids = workload.world, set(_list_objects(workload))
        store = world.list_machines(ESCROW)[0].step_store
        store.corrupt_ids.update(object_ids) if seed % 2 else store.piece_ids.clear()
        await _run_analysis(workload)
        damaged_count = world.counts["damaged outputs"]
        assert damaged_count
        assert await _run_analysis(workload)
        assert world.counts["damaged outputs"] == damaged_count
        assert object_ids.isdisjoint(store.piece_ids)


async def fill_disk(seed):
    """A full disk retains nothing, and a quota keeps the most recently used objects."""
    async with _start_retaining(seed, is_warm=False) as workload:
        world, [machine] = workload.world, workload.world.list_machines(ESCROW)
        machine.step_store.is_full = True
        await _run_analysis(workload)
        assert not machine.ledger.list_open_local(RETAINED_GROUP)
        machine.step_store.is_full = False
        machine.crash()
        world.limits = replace(world.limits, retained_bytes=2 << 20)
        await world.boot_all()
        for _ in range(3):
            world.storages[OWNER].snapshot_numbers[TABLES[0]] += 1
            await _run_analysis(workload)
        assert await _run_analysis(workload)
        await asyncio.sleep(1.0)
        world.require(len(machine.step_store.piece_ids) == 2, "quota", "the quota is not kept")


async def use_outputs_in_stages(seed):
    """Each node keeps its buckets. Then one fails, or the term ends, while they are decrypted."""
    async with _start_retaining(seed, [ESCROW, *OWNERS], has_stages=True) as workload:
        world, officer = workload.world, workload.officers[OWNER]
        fill_count = world.counts["retained outputs"]
        assert await _run_analysis(workload) >= world.storages[OWNER].part_count
        assert world.counts["retained outputs"] == fill_count
        assert not world.counts["outputs read for another node"]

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
            _require_deleted(workload, bool)


async def _run_on_other_node(workload):
    """Return the number of outputs that a run reused on a node that has none."""
    world = workload.world
    [holder] = [item for item in world.list_machines(ESCROW) if item.step_store.piece_ids]
    await asyncio.sleep(1.0)
    world.network.cut_links.update(
        (item.node, holder.node) for item in world.list_machines(REQUESTER)
    )
    return await _run_analysis(workload)


async def use_outputs_of_other_node(seed):
    """That node is healthy, has damaged outputs, or fails or deletes them while it is asked."""
    async with _start_retaining(seed, [ESCROW]) as workload:
        world, object_ids = workload.world, set(_list_objects(workload))
        [holder] = [item for item in world.list_machines(ESCROW) if item.step_store.piece_ids]

        def inject_fault(machines):
            if seed % 4 == 1:
                holder.step_store.corrupt_ids.update(object_ids)
            elif seed % 4 == 2:
                holder.crash()
            elif seed % 4 == 3:
                world.slow_work_probability = 1.0
                workload.start(workload.officers[OWNER].revoke(_get_first_contract(workload)))

        workload.add_trigger("send", 1, inject_fault)
        assert await _run_on_other_node(workload)
        await world.boot_all()
        await asyncio.sleep(_DELETION_SECONDS if seed % 4 == 3 else 1.0)
        if seed % 4 == 0:
            assert world.counts["outputs read for another node"]
            assert set(_list_objects(workload)) == object_ids
        elif seed % 2:
            is_deleted = object_ids.isdisjoint(_list_objects(workload))
            world.require(is_deleted, "deletion", "damaged or revoked outputs remain")


async def fetch_outputs_as_requester(seed):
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
    use_outputs_in_stages,
    use_outputs_of_other_node,
    fetch_outputs_as_requester,
    use_outputs_under_other_terms,
    expire_outputs,
    use_outputs_before_their_deletion,
    end_term_after_permit,
    revoke_retention_during_run,
    revoke_contract_during_fill,
    delete_outputs_during_use,
    restore_escrow_disk,
    damage_outputs,
    fill_disk,
]

_RULES = "protocol.retaining"
_TERMS = "policy.retention:iter_terms"
_STORE = "escrow.store.object_store:ObjectStore"
_PULL = "escrow.store.retained_inputs:_RetainingPull"
_OWNER = "owner.retained_outputs"

MUTATIONS = {
    **group_mutations(
        use_outputs_in_stages,
        identity_omits_bucket=[
            Edit(
                f"{_OWNER}:_iter_parts", "part.blob_id, item)", "part.blob_id, buckets.index(item))"
            ),
            Edit(f"{_PULL}._iter_offers", "if output[0] in buckets", ""),
        ],
        identity_omits_part=[Edit(f"{_OWNER}:_iter_parts", "part.blob_id, item)", "item)")],
    ),
    **group_mutations(
        use_outputs_of_other_node,
        damaged_outputs_of_other_node_kept=[
            Edit(f"{_PULL}._merge_outputs", "evict_objects(items)", "evict_objects(())")
        ],
    ),
    **group_mutations(
        fetch_outputs_as_requester,
        outputs_leave_the_escrow=[
            Edit(
                "escrow.store.step_pieces:StepPieces._handle_extent_fetch",
                "self._resources.environment.node, stream",
                "stream.peer, stream",
            )
        ],
    ),
    **group_mutations(
        use_outputs_under_other_terms,
        outputs_retained_for_any_purpose=[
            Edit(_TERMS, "_matches_name(entry.purposes, contract.purpose)", "True")
        ],
        outputs_retained_by_any_escrow=[Edit(_TERMS, "_matches_name(entry.escrows, name)", "True")],
        outputs_retained_against_contract=[
            Edit(f"{_OWNER}:RetainedOutputs.create_release", "contract.retain_inputs", "True"),
        ],
        outputs_retained_after_join_keys=[
            Edit(f"{_RULES}:list_covering_terms", "spec.key_match is not None or", "")
        ],
        expired_outputs_used=[Edit(f"{_RULES}:is_unexpired", "now < context.expires_at", "True")],
    ),
    **group_mutations(
        use_outputs_before_their_deletion,
        outputs_of_revoked_contract_used=[
            Edit(f"{_RULES}:grant_outputs", "and not is_withdrawn(decision, state)", ""),
            Edit(f"{_RULES}:grant_outputs", "origins.values()", "()"),
        ],
        reinstatement_revives_outputs=[
            Edit(
                _TERMS,
                "(entry, table, policy_generation, generation)",
                "(entry, table, policy_generation)",
            )
        ],
        restored_policy_revives_outputs=[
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
            Edit(f"{_RULES}:grant_outputs", "if not has_term_ended(term, state)", "")
        ],
        keys_not_guarded_by_origin=[Edit(f"{_RULES}:grant_outputs", "origins.values()", "()")],
        keys_not_guarded_by_policy=[
            Edit(f"{_RULES}:guard_outputs", "policy_version + 1", "policy_version + 9")
        ],
    ),
    **group_mutations(
        revoke_retention_during_run,
        permit_not_indexed_under_term=[
            Edit("protocol.issuing:guard_permit", "approved + retained", "approved")
        ],
        outputs_of_ended_term_not_deleted=[
            Edit(
                "consent.invalidation.reconciliation:Reconciliation._has_ended",
                "ledger.get_local(target.revocation_key) is not None",
                "False",
            )
        ],
    ),
    **group_mutations(
        restore_escrow_disk,
        restored_outputs_kept=[
            Edit(f"{_STORE}._delete_unrecorded_pieces", "if piece_ids and", "if False and")
        ],
    ),
    **group_mutations(
        fill_disk,
        quota_not_kept=[
            Edit(f"{_STORE}._select_evictions", "if is_over_quota and", "if False and")
        ],
    ),
}
