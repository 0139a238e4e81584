"""Stages the fragments that other fragments narrow, after those."""

import itertools
from collections.abc import Callable, Sequence

import msgspec

from consentry.escrow.fetch.input_fetcher import EstimateObserver, InputFetcher
from consentry.escrow.fetch.join_keys import KeySet, collect_keys, list_key_flows
from consentry.ir.plan import Fragment, KeyFlow, LocalJoin, Plan
from consentry.model.thresholds import get_thresholds
from consentry.protocol.key_checks import list_checked_joins
from consentry.runtime.tasks import gather_or_cancel
from consentry.workers.interface import JoinKeys

# Receives whether the round may start stages. Only the last may, since join keys need all rows of
# the earlier ones on this node. Rows that keys narrow come to this node too, so their actual size
# decides afterwards: an owner's estimate may be that of the whole table.
ObserverFactory = Callable[[bool], EstimateObserver]


async def stage_plan(
    staging: InputFetcher, plan: Plan, get_observer: ObserverFactory, memory_bytes: int
) -> None:
    """Stage every row of the fragments of `plan` that can affect its result."""
    execution = staging.execution
    if list_key_flows(execution, plan):
        await _stage_with_keys(staging, plan, get_observer, memory_bytes)
        return
    joins = list_checked_joins(execution.entry.contract.flows, plan, execution.constraints)
    if joins:
        await _stage_with_checks(staging, plan, joins, memory_bytes)
    else:
        await staging.stage_small_inputs(plan.fragments)
    await staging.stage_large_inputs(get_observer(True))


async def _stage_with_checks(
    staging: InputFetcher, plan: Plan, joins: Sequence[LocalJoin], memory_bytes: int
) -> None:
    """Ask for only the matching rows of each target of `joins` whose check passes."""
    execution = staging.execution
    targets = [plan.get_fragment(join.target_fragment) for join in joins]
    proofs = [join.check.proof for join in joins if join.check is not None]
    fragments = [f for f in plan.fragments if f not in targets] + proofs
    await gather_or_cancel([staging.stage_small_inputs(fragments), staging.log_key_checks(joins)])
    passed = []
    # A check that lacks any row of its source or proof shows nothing.
    if await staging.stage_moderate_inputs():
        inputs = staging.list_inputs()
        for join in joins:
            parts = (item.part for item in inputs if item.fragment_name == join.source_fragment)
            if sum(part.byte_count for part in parts) > get_thresholds().checked_source_bytes_max:
                continue
            found = await collect_keys(
                execution, plan.create_check_plan(join), inputs, memory_bytes
            )
            if found is not None and found.count == 0:
                passed.append(join.target_fragment)
    staging.discard_fragments(proofs)
    await staging.stage_small_inputs(targets, matched_names=passed)


async def _stage_with_keys(
    staging: InputFetcher, plan: Plan, get_observer: ObserverFactory, memory_bytes: int
) -> None:
    """Stage each target of a key flow once the fragments behind its keys are complete."""
    targets = {
        name: tuple(flows)
        for name, flows in itertools.groupby(plan.key_flows, lambda flow: flow.target_fragment)
    }

    async def stage_fragments(
        fragments: Sequence[Fragment], key_set: KeySet | None = None, *, is_last: bool = False
    ) -> None:
        key_sets = {fragments[0].name: key_set} if key_set else {}
        await staging.stage_small_inputs(fragments, key_sets)
        await staging.stage_large_inputs(get_observer(is_last and key_set is None))

    async def collect_flow_keys(flow: KeyFlow) -> JoinKeys | None:
        key_plan = plan.create_key_plan(flow)
        return await collect_keys(staging.execution, key_plan, staging.list_inputs(), memory_bytes)

    async def trace_fragment(target: Fragment, flows: Sequence[KeyFlow]) -> bool:
        """Return whether the hops reached a frontier without new keys."""
        sent: set[str] = set()
        for hop in range(get_thresholds().hop_count_max):
            frontier = await collect_flow_keys(flows[0])
            if frontier is None or frontier.count > get_thresholds().traced_key_count_max:
                break
            added = [key for key in msgspec.json.decode(frontier.data) if key not in sent]
            if hop and not added:
                return True
            sent.update(added)
            keys = JoinKeys(msgspec.json.encode(added), len(added))
            await stage_fragments([target], KeySet(flows, keys, is_first_hop=not hop))
        staging.discard_fragments([target])
        return False

    await stage_fragments([item for item in plan.fragments if item.name not in targets])
    for name, flows in targets.items():
        target, is_last = plan.get_fragment(name), name == next(reversed(targets))
        if not flows[0].is_traced:
            keys = await collect_flow_keys(flows[0])
            await stage_fragments([target], KeySet(flows, keys) if keys else None, is_last=is_last)
        elif not await trace_fragment(target, flows):
            await stage_fragments([target], is_last=is_last)
