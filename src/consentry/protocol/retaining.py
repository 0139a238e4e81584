"""Decides which scan outputs an escrow may keep, and the keys of which ones an owner sends.

A release of retained outputs passes `verify_release` like any other. These rules only narrow it.
"""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass

from consentry.ir.scans import Distinct, ScanSpec
from consentry.protocol.approving import get_guard_keys
from consentry.wire.consent import Attempt, Scope
from consentry.wire.records import POLICY_PREFIX, DecisionRecord, ScopeGeneration, get_sequence_key
from consentry.wire.retention import KeyContext, OutputOffer, RetentionTerm


@dataclass(frozen=True, slots=True, kw_only=True)
class OwnerState:
    """What the owner's replica says. It may be stale, which the guard of the release detects."""

    now: float
    policy_version: int
    policy_generation: int
    find_decision: Callable[[str], DecisionRecord | None]  # The latest one, by contract id
    has_record: Callable[[str], bool]  # By key


@dataclass(frozen=True, slots=True)
class OutputGrant:
    terms: Sequence[RetentionTerm]  # Those under which outputs may be kept and used
    offers: Mapping[int, OutputOffer]  # Those whose keys may be sent, by index in the request
    guard: Sequence[str]  # For the release's record, besides the result of `verify_release`


def get_term_scope(term: RetentionTerm) -> ScopeGeneration:
    return ScopeGeneration(Scope("retention", term.table), term.scope_generation)


def list_permit_terms(
    attempt: Attempt, decision: DecisionRecord, stored_keys: Container[str]
) -> tuple[RetentionTerm, ...]:
    """P2: return the terms that a permit states, and under whose scopes it is guarded and indexed.

    A revoked term does not refuse the permit: the run then gets fresh releases.
    """
    return tuple(
        term
        for term in decision.retention
        if attempt.kind == "execution"
        and attempt.escrow in term.escrows
        and get_term_scope(term).revocation_key not in stored_keys
    )


def list_covering_terms(terms: Iterable[RetentionTerm], spec: ScanSpec) -> list[RetentionTerm]:
    """Return the terms that cover all the table's columns behind the outputs of `spec`.

    Rows that join keys have selected would keep those keys beyond the attempt.
    """
    if spec.key_match is not None or not isinstance(spec.reduction, Distinct | None):
        return []
    names = {name.lower() for name in spec.source_columns}
    return [t for t in terms if t.table == spec.table and names and names.issubset(t.columns)]


def has_term_ended(term: RetentionTerm, state: OwnerState) -> bool:
    """P2, P5: a stricter policy or a revocation ends a term for good."""
    is_superseded = term.policy_generation < state.policy_generation
    return is_superseded or state.has_record(get_term_scope(term).revocation_key)


def is_withdrawn(decision: DecisionRecord, state: OwnerState) -> bool:
    """P2, P3: return whether the approval under which an output was first sent no longer holds."""
    return not decision.is_approved or any(map(state.has_record, get_guard_keys(decision)))


def grant_outputs(
    terms: Iterable[RetentionTerm], offers: Mapping[int, OutputOffer], state: OwnerState
) -> OutputGrant:
    """`terms` come from the owner's own permit, and `offers` from the escrow."""
    # 1. P2, P5: the term has not ended since the permit was issued.
    terms = [term for term in terms if not has_term_ended(term, state)]
    # 2. P2: the owner has not withdrawn the approval under which the outputs were first sent.
    origins = {
        contract_id: decision
        for contract_id in dict.fromkeys(offer.context.contract_id for offer in offers.values())
        if (decision := state.find_decision(contract_id)) and not is_withdrawn(decision, state)
    }
    # 3. P1: the outputs are unexpired, and were kept under a term of this release.
    usable = {
        index: offer
        for index, offer in offers.items()
        if offer.context.contract_id in origins and is_unexpired(offer.context, state.now)
        if any(term.term_id == offer.context.term_id for term in terms)
    }
    # 4. P2, P5: the append fails if the replica has missed a policy or a revocation.
    return OutputGrant(terms, usable, guard_outputs(origins.values(), state.policy_version))


def is_unexpired(context: KeyContext, now: float) -> bool:
    return now < context.expires_at


def guard_outputs(origins: Iterable[DecisionRecord], policy_version: int) -> list[str]:
    keys = dict.fromkeys(key for decision in origins for key in get_guard_keys(decision))
    return [*keys, get_sequence_key(POLICY_PREFIX, policy_version + 1)]
