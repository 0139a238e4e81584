"""Scenarios for runs with part ranges or stages, and for flows of join keys."""

import asyncio
from contextlib import suppress
from unittest import mock

from consentry.consent.messages import CreateRequestKey, StopAttempts
from consentry.escrow.messages import CancelRun
from consentry.model.errors import ConsentryError
from consentry.policy.document import parse_policy
from tests.support.simulator.alliance.consents import RULE_NAME
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.planner import LOCAL_JOIN_ROW_COUNT
from tests.support.simulator.alliance.scenarios import (
    SCOPE,
    delay_requests,
    pause_machine,
    revoke_at,
    start_workload,
)
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.loop import NO_PROCESS


def _draw_draft(workload, **fields):
    return workload.create_draft(TABLES[: workload.random.randint(1, 2)], **fields)


async def lose_owner_node_during_part_ranges(seed):
    """The owner's other nodes send the part range of the one that crashes."""
    async with start_workload(seed, OWNERS[:1]) as workload:
        world = workload.world
        world.storages[OWNERS[0]].part_count = 3

        def crash_node(machines):
            world.loop.call_soon(workload.random.choice(world.list_machines(OWNERS[0])).crash)

        workload.add_trigger("batch", workload.random.randint(1, 6), crash_node)
        await workload.run_analysis(_draw_draft(workload))


async def lose_node_during_stages(seed):
    """An escrow node, which may be the coordinating one, crashes or pauses for long."""
    async with start_workload(seed, [ESCROW], has_stages=True) as workload:
        world, random = workload.world, workload.random

        def disable_node(machines):
            machine = random.choice(world.list_machines(ESCROW))
            world.loop.call_soon(machine.crash) if seed % 2 else pause_machine(
                workload, machine, 12
            )

        workload.add_trigger(
            random.choice(["task", "exchange"]), random.randint(1, 12), disable_node
        )
        workload.add_trigger("task", 1, workload.load_table)
        analyst = await workload.run_analysis(_draw_draft(workload))
        assert analyst.status.state == "ready"
        assert world.counts["tasks"] > 0


async def overlap_runs_with_stages(seed):
    """Two runs of one contract have the same stages and different snapshots."""
    async with start_workload(seed, [ESCROW] if seed % 2 else [], has_stages=True) as workload:
        workload.world.slow_work_probability = 0.3

        def repeat_run(machines):
            workload.load_table(machines)
            workload.start(workload.repeat_run(next(iter(workload.world.checker.contracts))))

        workload.add_trigger("task", 1, repeat_run)
        await workload.run_analysis(_draw_draft(workload, max_runs=2))


async def hash_with_another_engine_version(seed):
    """One node would hash differently. The run must be computed without it, or whole."""
    async with start_workload(seed, [ESCROW], has_stages=True) as workload:
        world = workload.world
        machines = world.list_machines(OWNERS[0] if seed % 2 else ESCROW)
        world.engine_versions[workload.random.choice(machines).node] = "2"
        analyst = await workload.run_analysis(workload.create_draft(TABLES))
        assert analyst.status.state == "ready"


async def revoke_during_stages(seed):
    async with start_workload(seed, [ESCROW], has_stages=True) as workload:
        workload.world.slow_work_probability = workload.random.choice([0.0, 0.5])
        revoke_at(
            workload,
            ["Permit", "send", "batch", "task", "exchange"],
            count=workload.random.randint(4, 12),
        )
        workload.start(workload.run_analysis(_draw_draft(workload)))


async def fetch_pieces_as_requester(seed):
    """Another member repeats a request that the escrow's nodes send to each other."""
    async with start_workload(seed, [ESCROW], has_stages=True) as workload:
        [requester] = workload.world.list_machines(REQUESTER)

        async def repeat_request(sender):
            for stream in [item for item in sender.engine.streams if item.is_exchange]:
                with suppress(ConsentryError):
                    await requester.engine.create_workspace().pull(sender.node, stream.request)

        workload.add_trigger("exchange", 1, lambda nodes: workload.start(repeat_request(nodes[0])))
        await workload.run_analysis(_draw_draft(workload))


async def revoke_keys_without_holder(seed):
    """The holder does not learn of the revocation in time, and its keys wait in a socket buffer."""
    async with start_workload(seed, [ESCROW] if seed % 2 else []) as workload:
        world, workload.may_reject = workload.world, False
        delay_requests(workload, StopAttempts, seconds=2.5)
        for machine in world.list_machines(ESCROW):  # As the API does after the first policy
            await machine.process.create_task(machine.services.witnesses.publish())
        # An escrow that approves starts no key release after its own revocation.
        revoker = ESCROW if seed % 3 == 0 else REQUESTER
        approvers = (ESCROW,) if revoker == ESCROW else ()

        def hold_keys(machines):
            links = [(machines[0].node, item.node) for item in world.list_machines(OWNERS[1])]
            world.network.cut_links.update(links)
            heal = world.network.cut_links.difference_update
            world.loop.call_later(1.2, heal, links, context=NO_PROCESS)
            if seed % 3 == 1:
                world.loop.call_later(
                    0.1, pause_machine, workload, machines[0], 2, context=NO_PROCESS
                )
            revoke(machines)

        def revoke(machines):
            workload.start(workload.officers[revoker].revoke(SCOPE))

        world.slow_work_probability = 0.5 if revoker == ESCROW else 0.0
        workload.add_trigger(
            *(("batch", 2, revoke) if revoker == ESCROW else ("keys", 1, hold_keys))
        )
        workload.start(workload.run_analysis(workload.create_key_draft(approvers=approvers), 0))


async def require_group_size(world):
    """The requester's member acts like release 0.6.0, which adds a size to a plan without a guard.

    The owners and the escrow must then omit each pass that the size forbids.
    """
    rule = {"name": RULE_NAME, "when": "true", "action": "approve", "allow_join_keys": True}
    rules = [{**rule, "conditions": {"min_group_size": 2}}]
    policy = parse_policy({"trusted_escrows": ["*"], "rules": rules})
    [machine] = world.list_machines(REQUESTER)
    decisions = machine.services.reviews._decisions
    evaluate_rules = decisions.evaluate_rules

    async def evaluate_without_guard(*arguments):
        with mock.patch("consentry.policy.evaluation.find_unmeasured_size", return_value=None):
            return await evaluate_rules(*arguments)

    decisions.evaluate_rules = evaluate_without_guard
    await machine.process.create_task(machine.services.policies.apply_policy(OFFICER, policy, 1))


async def share_keys(seed):
    """Streams break. Sometimes a policy adds a minimum group size, which forbids the keys."""
    async with start_workload(seed, OWNERS) as workload:
        world, workload.may_reject = workload.world, False
        if seed % 3 == 0:
            await require_group_size(world)
        world.network.faults.loss_probability = 0.02
        await workload.run_analysis(workload.create_key_draft())
        world.network.faults.loss_probability = 0.0


async def _limit_columns(world):
    rules = [{"name": RULE_NAME, "when": "true", "action": "approve"}]
    tables = {TABLES[1]: {"columns": {"account_id": ["output"]}}}
    policy = parse_policy({"trusted_escrows": ["*"], "rules": rules, "tables": tables})
    machine = world.list_machines(OWNERS[1])[0]
    await machine.process.create_task(machine.services.policies.apply_policy(OFFICER, policy, 1))
    world.checker.has_column_limits = True


async def join_within_owners(seed):
    """The check passes, fails, is forbidden by a limit, or lacks inputs that are left to stages."""
    case = seed % 6
    async with start_workload(seed, OWNERS, has_stages=case == 4) as workload:
        world, workload.may_reject = workload.world, False
        world.storages[OWNERS[0]].part_count = 3
        world.checker.has_foreign_reference = case == 1
        if case in (2, 3):
            await (require_group_size if case == 2 else _limit_columns)(world)
        if case == 5:
            revoke_at(workload, ["send", "batch"], count=workload.random.randint(2, 8))
        world.network.faults.loss_probability = 0.02
        analyst = await workload.run_analysis(workload.create_draft(TABLES, LOCAL_JOIN_ROW_COUNT))
        world.network.faults.loss_probability = 0.0
        assert case == 5 or analyst.status.state == "ready"
        assert case != 0 or world.counts["computations on matching rows"] > 0


async def revoke_before_request_arrives(seed):
    """The holder is paused, and its request with a key check or a bucket count is delayed."""
    is_staged = seed % 2 == 1
    async with start_workload(
        seed, OWNERS if seed % 4 > 1 else [], has_stages=is_staged
    ) as workload:
        await revoke_at_disclosure(workload, _submit_join(workload, is_staged))


async def revoke_at_disclosure(workload, submission):
    world, workload.may_reject = workload.world, False
    paused = world.loop.create_future()

    def hold_request(machines):
        world.network.dropped_data_ports.add(machines[1].node)
        machines[0].pause()
        paused.set_result(machines[0])

    workload.add_trigger("disclosure", 1, hold_request)
    await submission
    holder = await asyncio.wait_for(paused, 10)
    await asyncio.wait_for(workload.officers[REQUESTER].revoke(SCOPE), 3)
    world.network.dropped_data_ports.clear()
    holder.resume()
    await asyncio.sleep(5)


async def revoke_before_request_key(seed):
    """The holder does not learn of the revocation, and its call for a request's key is delayed."""
    is_staged = seed % 2 == 1
    async with start_workload(seed, has_stages=is_staged) as workload:
        workload.may_reject, has_called = False, asyncio.Event()

        def get_extra_delay(source, destination, request, is_reply):
            if isinstance(request, CreateRequestKey) and not is_reply:
                has_called.set()
                return 2.0
            return 20.0 * isinstance(request, (StopAttempts, CancelRun))

        await _submit_join(workload, is_staged)
        workload.world.network.get_extra_delay = get_extra_delay
        await asyncio.wait_for(has_called.wait(), 10)
        await workload.officers[REQUESTER].revoke(SCOPE)
        await asyncio.sleep(5)


async def _submit_join(workload, is_staged):
    delay_requests(workload, StopAttempts, CancelRun)
    draft = workload.create_draft(TABLES, 3 if is_staged else LOCAL_JOIN_ROW_COUNT)
    await Analyst(workload.world, REQUESTER).submit(draft)


FLOW_SCENARIOS = (
    revoke_before_request_arrives,
    revoke_before_request_key,
    join_within_owners,
    revoke_keys_without_holder,
    share_keys,
    lose_node_during_stages,
    overlap_runs_with_stages,
    hash_with_another_engine_version,
    revoke_during_stages,
    fetch_pieces_as_requester,
)
