"""Decides whether an approver grants a permit, and under which guard it logs it."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.model.encoding import compute_digest
from consentry.model.errors import (
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId, Roster
from consentry.protocol.approving import (
    check_approved,
    check_unexpired,
    check_unrevoked,
    create_revoked_error,
    get_coverage_end,
    get_guard_keys,
)
from consentry.protocol.attaching import (
    create_attachment_error,
    create_origin_error,
    find_widened_term,
    get_result_terms,
)
from consentry.protocol.constraints import is_implied
from consentry.protocol.retaining import get_term_scope, list_permit_terms
from consentry.wire.consent import Attempt, Permit
from consentry.wire.contract import Conditions, Contract, is_recipient
from consentry.wire.records import (
    POLICY_PREFIX,
    ROSTER_PREFIX,
    DecisionRecord,
    PermitRecord,
    SlotRecord,
    get_sequence_key,
)
from consentry.wire.runs import Outcome

ORIGIN_COUNT_MAX = 64
OPEN_ATTEMPT_COUNT_MAX = 256  # Per run and holder


@dataclass(frozen=True, slots=True)
class PermitRequest:
    issuer: str
    caller: NodeId  # As authenticated by TLS
    attempt: Attempt
    contract: Contract  # The one that `attempt` names
    open_attempt_count: int  # The holder's other attempts of this run that have an open permit


@dataclass(frozen=True, slots=True)
class OriginApproval:
    contract: Contract
    decision: DecisionRecord | None  # None if the current policy refuses the origin


@dataclass(frozen=True, slots=True, kw_only=True)
class IssuerState:
    """What the issuer's ledger says. It may be stale, which the guard of the append detects."""

    now: float
    pin: SlotRecord | None  # Of the attempt's slot
    plan_id: str  # Execution only: the issuer's own plan, which `containment` has accepted
    has_column_limits: bool = False  # Its policy limits the columns of a table that the plan reads
    has_fragments: bool = False  # The plan reads a table of the issuer
    is_partitioned_template: bool = False  # The contract has `deliver`, and a hash approved it
    outcome: Outcome | None  # Of the run. Only the requester's member has it.
    roster: Roster
    policy_version: int
    decision: DecisionRecord  # As evaluated under `policy_version` or a later policy
    epoch: int  # Of the issuer's latest hold, which has ended and is older than the contract
    origins: Mapping[str, OriginApproval]  # By origin id: those that the issuer approved
    stored_keys: Sequence[str]  # The guard keys that have refused an earlier append


@dataclass(frozen=True, slots=True)
class GuardedPermit:
    """A permit's record. Only the issuer's own successful append under `guard` authorizes it."""

    record: PermitRecord
    variant: str
    guard: tuple[str, ...]


def decide_permit(request: PermitRequest, state: IssuerState) -> tuple[Permit, GuardedPermit]:
    """Return the permit and its record, or raise the refusal.

    The issuer signs the permit only once the guarded append has succeeded.
    """
    issuer, attempt, contract = request.issuer, request.attempt, request.contract
    # 1. P1: the caller is the holder, and is a listed escrow or a recipient's gateway.
    check_request(request)
    # 2. P4: the run has its slot under the run limit, and the snapshots that the issuer pinned.
    pin = _check_pin(issuer, attempt, state.pin)
    #    A purge bars executions on them, and stops those that its `revoke` finds.
    snapshot_ids = pin.snapshots.values() if attempt.kind == "execution" else ()
    _check_unpurged(request, snapshot_ids, state.stored_keys)
    # 3. P4: the requester's member executes only open runs, and delivers only the one outcome.
    if issuer == contract.requester:
        _check_outcome(attempt, state.outcome)
    # 4. P1: the contract is in force.
    check_unexpired(issuer, state.now, contract.expires_at)
    # 5. P1, P2: the issuer approves it under its current policy, for this escrow, unrevoked.
    _check_decision(issuer, attempt, state.decision, state.stored_keys)
    #    P1, P2: so it does each origin of an attached run, whose conditions carry over.
    added, attached = state.decision.conditions, {}
    for origin_id in filter(state.origins.__contains__, contract.attached_origin_ids):
        attached[origin_id] = _check_attached_origin(request, state, state.origins[origin_id])
        carried = state.origins[origin_id].contract.conditions.merge(attached[origin_id].conditions)
        added = added.merge(replace(carried, pre=()))
    _check_carried_conditions(request, state, attached)
    conditions = contract.conditions.merge(added)
    #    Its own preconditions come first, so the requester's reveal nothing about refused rows.
    conditions = replace(conditions, pre=state.decision.conditions.merge(conditions).pre)
    # 6. P1, P2: the same holds for a step's origins. An execution permit omits any other, and
    #    the escrow recomputes. A delivery is refused, because the result derives from the origin.
    #    A delivery permit includes the origins' conditions, so the escrow checks the result
    #    against them. P4: they only tighten, so that refusal is final.
    if attempt.kind == "delivery":
        for origin in state.origins.values():
            if origin.decision is not None:
                conditions = conditions.merge(replace(origin.decision.conditions, pre=()))
    origins = attached | {
        origin_id: origin.decision
        for origin_id, origin in state.origins.items()
        if origin.decision is not None and _allows_reuse(request, state, origin, conditions)
    }
    if attempt.kind == "delivery" and len(origins) < len(state.origins):
        raise create_revoked_error(issuer, None)
    # 7. P2: the issuer can ask each end of the attempt's streams to stop.
    #    P5: no execution serves a requester that the issuer has removed.
    check_members(issuer, state.roster, list_participants(attempt, contract))
    # 8. P2, P5: the append fails if a decision or the roster has been withdrawn or superseded.
    decisions = [state.decision, *origins.values()]
    guarded = guard_permit(
        attempt, decisions, state.policy_version, state.roster, snapshot_ids, state.stored_keys
    )
    snapshots = pin.snapshots if attempt.kind == "execution" and not attempt.snapshots else {}
    if attempt.kind == "execution":  # The escrow evaluates the contract's postconditions last.
        conditions = replace(conditions, post=added.post)
    permit = Permit(
        attempt.attempt_id,
        guarded.variant,
        conditions,
        tuple(origins),
        snapshots,
        state.epoch,
        state.plan_id,
        state.has_column_limits,
        retention=list_permit_terms(attempt, state.decision, state.stored_keys),
        is_provisional=bool(conditions.pre) and state.has_fragments,
    )
    return permit, guarded


def get_attached_conditions(contract: Contract, state: IssuerState) -> dict[str, Conditions]:
    """Return the output conditions that the issuer's approval of each attached origin has now."""
    return {
        origin_id: replace(origin.decision.conditions, pre=())
        for origin_id in contract.attached_origin_ids
        if (origin := state.origins.get(origin_id)) and origin.decision is not None
    }


def guard_permit(
    attempt: Attempt,
    decisions: Sequence[DecisionRecord],
    policy_version: int,
    roster: Roster,
    snapshot_ids: Iterable[str],
    stored_keys: Sequence[str] = (),
) -> GuardedPermit:
    """Step 8. Either the append sees a revocation, or that revocation sees the record's scopes."""
    retained = list(map(get_term_scope, list_permit_terms(attempt, decisions[0], stored_keys)))
    approved = [scope for item in decisions for scope in item.scopes]
    scopes = tuple(dict.fromkeys(approved + retained))
    guard = [name for item in decisions for name in get_guard_keys(item)]
    guard += [scope.revocation_key for scope in retained]
    guard += map(get_purge_key, snapshot_ids)
    guard += [get_sequence_key(POLICY_PREFIX, policy_version + 1), get_next_roster_key(roster)]
    return GuardedPermit(PermitRecord(attempt, scopes), compute_digest(scopes)[:16], tuple(guard))


def get_next_roster_key(roster: Roster) -> str:
    return get_sequence_key(ROSTER_PREFIX, roster.version + 1)


def list_participants(attempt: Attempt, contract: Contract) -> list[str]:
    """Return the members that may send or receive under `attempt`, or for which it computes."""
    parties = (contract.requester, *contract.owners) if attempt.kind == "execution" else ()
    return list(dict.fromkeys([attempt.holder.member, attempt.escrow, *parties]))


def check_members(member: str, roster: Roster, names: Iterable[str]) -> None:
    """The error is retryable, since a removal withdraws no approval and can be undone."""
    if missing := [name for name in names if name not in roster]:
        raise UnavailableError(f"{', '.join(missing)} is not in the roster of {member}")


def get_purge_key(snapshot_id: str) -> str:
    return f"purged/{snapshot_id}"


def check_holder(node: NodeId, attempt: Attempt) -> None:
    """P5: a permit is of use to its holder only."""
    if node != attempt.holder:
        raise PermissionDeniedError(f"{node} is not the holder {attempt.holder}")


def check_request(request: PermitRequest) -> None:
    """Step 1, which an issuer also runs before it reads or writes its ledger for the request."""
    attempt, contract, member = request.attempt, request.contract, request.caller.member
    check_holder(request.caller, attempt)
    if contract.is_parent:
        raise PermissionDeniedError("a standing contract runs only through its child contracts")
    if attempt.escrow not in contract.escrows:
        raise PermissionDeniedError(f"{attempt.escrow} is not an escrow of the contract")
    if len(attempt.origin_ids) > ORIGIN_COUNT_MAX:
        raise InvalidRequestError(f"an attempt names at most {ORIGIN_COUNT_MAX} origins")
    if attempt.kind == "execution":
        if member != attempt.escrow:
            raise PermissionDeniedError(f"{member} is not the escrow {attempt.escrow}")
    elif not (
        attempt.recipient
        and attempt.recipient.startswith(f"{member}/")
        and is_recipient(attempt.recipient, contract.recipients)
    ):
        raise RefusedError(
            RefusalReason.NOT_RECIPIENT,
            request.issuer,
            f"{attempt.recipient} at {member} is not a recipient of the contract",
        )
    if request.open_attempt_count >= OPEN_ATTEMPT_COUNT_MAX:
        raise OverloadedError(
            f"{attempt.holder} already holds {OPEN_ATTEMPT_COUNT_MAX} open permits of "
            f"{request.issuer} for run {attempt.run_id}"
        )


def _check_pin(issuer: str, attempt: Attempt, pin: SlotRecord | None) -> SlotRecord:
    if pin is None:
        raise UnavailableError(f"{issuer} has not approved run {attempt.run_id}")
    if pin.run_id != attempt.run_id:
        raise PermissionDeniedError(f"slot {attempt.slot} belongs to another run at {issuer}")
    if attempt.snapshots and attempt.snapshots.get(issuer, {}) != pin.snapshots:
        raise PermissionDeniedError(f"the attempt names snapshots that {issuer} did not pin")
    return pin


def _check_unpurged(
    request: PermitRequest, snapshot_ids: Iterable[str], stored_keys: Sequence[str]
) -> None:
    if any(get_purge_key(snapshot_id) in stored_keys for snapshot_id in snapshot_ids):
        raise create_purge_error(request.issuer, request.contract)


def create_purge_error(member: str, contract: Contract) -> RefusedError:
    return RefusedError(
        RefusalReason.INPUT_UNAVAILABLE,
        member,
        f"{member} has purged rows of a snapshot that the run pinned. "
        + ("Compute its attached runs again." if contract.attached_runs else "Start a new run."),
    )


def _check_outcome(attempt: Attempt, outcome: Outcome | None) -> None:
    if attempt.kind == "execution":
        if outcome is not None:
            raise UnavailableError(f"run {attempt.run_id} has already finished")
        return
    if outcome is None:
        raise UnavailableError(f"run {attempt.run_id} has no recorded outcome yet")
    result = outcome.result
    if result is None or (result.escrow, result.result_id) != (attempt.escrow, attempt.result_id):
        raise PermissionDeniedError(f"the attempt does not name the result of {attempt.run_id}")


def _check_decision(
    issuer: str, attempt: Attempt, decision: DecisionRecord, stored_keys: Sequence[str]
) -> None:
    check_approved(issuer, decision)
    check_unrevoked(issuer, decision, stored_keys)
    check_escrow(issuer, decision, attempt.escrow)


def check_escrow(issuer: str, decision: DecisionRecord, escrow: str) -> None:
    if escrow not in decision.escrows:
        raise RefusedError(
            RefusalReason.NO_TRUSTED_ESCROW,
            issuer,
            f"{issuer} does not trust {escrow} as an escrow. List another escrow.",
        )


def _check_attached_origin(
    request: PermitRequest, state: IssuerState, approval: OriginApproval
) -> DecisionRecord:
    """Unlike a saved step, an attached run cannot be computed again, so this refuses the run."""
    issuer, origin, decision = request.issuer, approval.contract, approval.decision
    if decision is None:
        raise create_origin_error(issuer)
    _check_decision(issuer, request.attempt, decision, state.stored_keys)
    if request.attempt.kind == "execution":
        check_unexpired(issuer, state.now, get_coverage_end(origin))
    cause = find_widened_term(request.contract, get_result_terms("", origin))
    # The attached run may itself have read a step of `origin`.
    if cause is not None and not (origin.reuse and origin.reuse.admits(request.contract)):
        raise create_attachment_error(issuer, cause)
    return decision


def _check_carried_conditions(
    request: PermitRequest, state: IssuerState, attached: Mapping[str, DecisionRecord]
) -> None:
    """P1: an origin's own conditions test no hidden rows, since their owners did not see them."""
    contract = request.contract
    if request.attempt.kind != "execution" or not contract.hides_rows_from_requester:
        return
    known = contract.conditions.merge(state.decision.conditions)
    for origin_id, decision in attached.items():
        own = state.origins[origin_id].contract.conditions
        if contract.flows.fragments and not is_implied(own, known.merge(decision.conditions)):
            raise create_attachment_error(
                request.issuer,
                f"its conditions would test rows that {contract.requester} does not receive. "
                "Repeat them in this contract's conditions, so that the owners review them",
            )


def list_omitted_members(contract: Contract, state: IssuerState) -> tuple[str, ...]:
    """P1: no hash covers `recipients`, so a refusal would show whether an omitted one has rows."""
    if not (state.has_fragments and state.is_partitioned_template):
        return ()
    return tuple(sorted({item.name for item in state.roster} - set(contract.recipient_members)))


def _allows_reuse(
    request: PermitRequest, state: IssuerState, approval: OriginApproval, conditions: Conditions
) -> bool:
    origin, decision = approval.contract, approval.decision
    assert decision is not None
    try:
        _check_decision(request.issuer, request.attempt, decision, state.stored_keys)
        if request.attempt.kind == "execution":
            check_unexpired(request.issuer, state.now, get_coverage_end(origin))
    except RefusedError:
        return False
    return (
        origin.reuse is not None
        and origin.reuse.admits(request.contract)
        and conditions.implies(origin.conditions.merge(decision.conditions))
    )
