"""Builds the user's view of a run."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, get_args

from msgspec import Struct

from consentry.contracts.parameters import add_type_tags, get_python_value
from consentry.model.encoding import decode
from consentry.wire.contract import Contract
from consentry.wire.runs import Outcome, RunRecord, get_requester
from consentry.wire.signing import Signed
from consentry.wire.views import Phase, RunEvent, RunInput, RunState, RunStatus, Timings, WaitReason

_PHASES = get_args(Phase)
_FIXED_VALUE_LENGTH_MAX = 1000  # Every status and list of runs repeats the values.


class _Pins(Struct, frozen=True):
    """The fields of an `Approval` that a status shows."""

    snapshots: dict[str, str]
    complete_through: dict[str, datetime] = {}


def _list_inputs(approvals: Sequence[Signed]) -> tuple[RunInput, ...]:
    pins = {signed.member: decode(signed.payload, _Pins) for signed in approvals}
    return tuple(
        RunInput(owner, table, pins[owner].complete_through.get(table))
        for owner in sorted(pins)
        for table in pins[owner].snapshots
    )


def describe_parameters(contract: Contract) -> dict[str, Any]:
    chosen = contract.standing.run_parameters if contract.standing else ()
    return {
        item.name: add_type_tags(get_python_value(item))
        for item in contract.parameters
        if len(item.value) <= _FIXED_VALUE_LENGTH_MAX or item.name in chosen
    }


def create_status(
    run: RunRecord,
    outcome: Outcome | None,
    state: RunState = "pending_approval",
    waiting_for: Mapping[str, WaitReason] = {},
    events: Sequence[RunEvent] = (),
    timings: Timings | None = None,
    approvals: Sequence[Signed] = (),
) -> RunStatus:
    """Describe a run by its outcome or, without one, by the driver's progress."""
    result, refusal = (outcome.result, outcome.refusal) if outcome else (None, None)
    if outcome is not None:
        state, waiting_for, events = "ready" if result else "refused", {}, outcome.events
        timings, approvals = outcome.timings, outcome.approvals
    timings = {"planning": run.planning_seconds, **(timings or {})}
    return RunStatus(
        run_id=run.run_id,
        contract_id=run.public_contract_id,
        child_contract_id=run.contract_id if run.child else None,
        title=run.title,
        requester=f"{get_requester(run.run_id)}/{run.user}",
        submitted_at=run.submitted_at,
        parameters=run.parameters,
        state=state,
        waiting_for=tuple(waiting_for),
        wait_reasons=dict(waiting_for),
        reason=refusal.reason if refusal else None,
        member=refusal.member if refusal else None,
        message=refusal.message if refusal else None,
        escrow=result.escrow if result else None,
        reused_intermediates=result.reused_labels if result else (),
        reuse_misses=outcome.reuse_misses if outcome else (),
        inputs=_list_inputs(approvals),
        events=(RunEvent(run.submitted_at, "submitted"), *events),
        timings={name: round(timings[name], 3) for name in _PHASES if name in timings},
    )
