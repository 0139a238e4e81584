"""Builds the user's view of a run."""

from collections.abc import Mapping, Sequence
from typing import get_args

from consentry.wire.runs import Outcome, RunRecord, get_requester
from consentry.wire.views import Phase, RunEvent, RunState, RunStatus, Timings, WaitReason

_PHASES = get_args(Phase)


def create_status(
    run: RunRecord,
    outcome: Outcome | None,
    state: RunState = "pending_approval",
    waiting_for: Mapping[str, WaitReason] = {},
    events: Sequence[RunEvent] = (),
    timings: Timings | None = None,
) -> RunStatus:
    """Describe a run by its outcome or, without one, by the driver's progress."""
    result, refusal = (outcome.result, outcome.refusal) if outcome else (None, None)
    if outcome is not None:
        state, waiting_for, events = "ready" if result else "refused", {}, outcome.events
        timings = outcome.timings
    timings = {"planning": run.planning_seconds, **(timings or {})}
    return RunStatus(
        run_id=run.run_id,
        contract_id=run.contract_id,
        title=run.title,
        requester=f"{get_requester(run.run_id)}/{run.user}",
        submitted_at=run.submitted_at,
        state=state,
        waiting_for=tuple(waiting_for),
        wait_reasons=dict(waiting_for),
        reason=refusal.reason if refusal else None,
        member=refusal.member if refusal else None,
        message=refusal.message if refusal else None,
        escrow=result.escrow if result else None,
        reused_intermediates=result.reused_labels if result else (),
        events=(RunEvent(run.submitted_at, "submitted"), *events),
        timings={name: round(timings[name], 3) for name in _PHASES if name in timings},
    )
