"""Drafts the child contracts of a standing contract, and gives each run a slot of it."""

import itertools
from bisect import bisect_left
from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.data import EngineResources
from consentry.consent.tokens import sign_contract
from consentry.contracts.parameters import create_parameters
from consentry.contracts.standing import create_child, get_values, get_window_end, get_windows
from consentry.ir.plan import Plan
from consentry.ledger.interface import Record
from consentry.model.conversion import suggest_name
from consentry.model.encoding import decode
from consentry.model.errors import InvalidContractError
from consentry.policy.children import verify_child
from consentry.policy.parameter_kinds import convert_run_values
from consentry.policy.retyped_flows import has_retyped_flows
from consentry.protocol.containment import find_excess
from consentry.wire.contract import Contract
from consentry.wire.flows import create_flows
from consentry.wire.records import EventRecord, SlotRecord, get_slot_key
from consentry.wire.runs import (
    SCHEDULE_GROUP,
    ChildRun,
    RunRecord,
    get_run_key,
    get_schedule_end_key,
    get_schedule_key,
)

_SLOTS = range(1 << 24)  # `register_child` continues beyond these.


def draft_child(
    resources: EngineResources,
    contracts: Contracts,
    parent: SignedContract,
    values: Mapping[str, Any],
    window_index: int | None,
    user: str | None = None,
) -> SignedContract:
    """Without `window_index`, the run has the schedule's latest window, if there is a schedule."""
    contract, now = parent.contract, resources.environment.get_time()
    values = get_values(contract) | dict(values)
    if contract.schedule is not None:
        windows = get_windows(contract)
        end = windows.get_latest_end(now) if window_index is None else windows.ends[window_index]
        values |= windows.get_values(end)
        now = max(now, end)
    child = create_child(
        parent.contract_id,
        contract,
        create_parameters(values),
        min(now, contract.expires_at - 0.001),  # The run of an expired contract is refused.
        resources.environment.create_id(),
        is_scheduled=window_index is not None,
        user=user,
    )
    verify_child(parent.contract_id, contract, child)
    return contracts.verify_contract(sign_contract(resources.signer, child), resources.member)


async def draft_requested_child(
    resources: EngineResources,
    contracts: Contracts,
    parent: SignedContract,
    values: Mapping[str, Any],
    user: str,
) -> SignedContract:
    """Return the child of a run that `user` starts, or raise `InvalidContractError`."""
    terms = parent.contract.standing
    names = {name.lower(): name for name in (terms.run_parameters if terms else ())}
    if unknown := [name for name in values if name.lower() not in names]:
        raise InvalidContractError(
            f"parameters.{unknown[0][:80]}: is not among the contract's run_parameters; "
            f"{suggest_name(unknown[0], names)}"
        )
    values = {names[name.lower()]: value for name, value in values.items()}
    values = convert_run_values(parent.contract, values)
    child = draft_child(resources, contracts, parent, values, None, user)
    await _check_schedule_stop(resources, parent.contract_id, child.contract)
    plan, checks = await contracts.plans.plan_draft(child.contract.computation)
    await resources.engine.check_constants(checks.constants, child.contract.parameters)
    if retyped := retype_flows(parent.contract, child.contract, plan):
        signed = sign_contract(resources.signer, retyped)
        child = contracts.verify_contract(signed, resources.member)
    await contracts.plans.get_plan(child.contract_id, child.contract)
    return child


async def _check_schedule_stop(resources: EngineResources, parent_id: str, child: Contract) -> None:
    """Refuse `child` if its window has ended after the stop of its schedule."""
    if (window_end := get_window_end(child)) is None:
        return
    record = await resources.find_record(get_schedule_end_key(parent_id))
    if record is None or window_end <= record.time:
        return
    details = decode(record.value, EventRecord).details
    if details["state"] == "stopped":
        raise InvalidContractError(
            f"the schedule was stopped before its latest window ended ({details['message']}), so "
            "that window gets no run. Submit a new contract"
        )


def retype_flows(parent: Contract, child: Contract, plan: Plan) -> Contract | None:
    """Return `child` with the flows of its values' types, or None if it needs the parent's."""
    computation, flows = child.computation, create_flows(plan)
    if computation == parent.computation or not find_excess(computation, parent.flows, plan):
        return None
    for candidate in (replace(parent.flows, queries=flows.queries), flows):
        retyped = replace(child, flows=candidate)
        if not find_excess(computation, candidate, plan) and has_retyped_flows(parent, retyped):
            return retyped
    pairs = zip(computation.parameter_types, parent.computation.parameter_types, strict=True)
    (name, type_name), (_, default_type) = next(pair for pair in pairs if pair[0] != pair[1])
    raise InvalidContractError(
        f"parameters.{name}: with a value of the type {type_name}, the SQL needs other flows than "
        f"were approved for its default of the type {default_type}. Pass a value of that type, or "
        "submit a contract whose default has this one"
    )


def describe_child(resources: EngineResources, entry: SignedContract) -> ChildRun | None:
    if (parent := entry.contract.parent) is None:
        return None

    def is_free(slot: int) -> bool:
        return resources.ledger.get_local(get_slot_key(parent.contract_id, slot)) is None

    # A search for the last key would read every archive file that has a slot of the contract.
    first_slot = bisect_left(_SLOTS, True, key=is_free)
    end = get_window_end(entry.contract)
    is_first = parent.is_scheduled and end == get_windows(entry.contract).ends.start
    return ChildRun(parent.contract_id, first_slot, is_first)


def list_local_run_records(resources: EngineResources, run: RunRecord) -> list[Record]:
    """Append these with each record that lists `run`, which may so far be only on this node."""
    record = resources.ledger.get_local(get_run_key(run.run_id))
    return [] if record is None else [record]


async def register_child(resources: EngineResources, run: RunRecord) -> int:
    """Return the run's slot of its standing contract. The first window's run starts the schedule.

    Every node probes from the same slot, and no earlier one is free. So the slots have no gap,
    and list each run once.
    """
    ledger, child = resources.ledger, run.child
    assert child is not None
    claim = SlotRecord(run.run_id, {}, child_id=run.contract_id)
    for slot in itertools.count(child.first_slot):
        key = get_slot_key(child.parent_id, slot)
        if (record := ledger.get_local(key)) is None:
            proposal = resources.create_record(key, claim)
            (record,) = await ledger.decide([proposal], list_local_run_records(resources, run))
            await ledger.append([record])
        if decode(record.value, SlotRecord).run_id == run.run_id:
            break
    key = get_schedule_key(child.parent_id)
    if child.starts_schedule and ledger.get_local(key) is None:
        group = SCHEDULE_GROUP
        schedule = resources.create_record(key, run, group=group, topic=group, subject=run.user)
        await ledger.append([schedule])
    return slot
