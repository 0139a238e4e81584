"""Decides which cells an escrow may keep, and the keys of which retained cells an owner sends.

A release of retained cells passes `verify_release` like any other. These rules only narrow it.
"""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.ir.plan import Fragment
from consentry.protocol.approving import get_guard_keys
from consentry.wire.consent import Attempt, Scope
from consentry.wire.records import POLICY_PREFIX, DecisionRecord, ScopeGeneration, get_sequence_key
from consentry.wire.retention import CellSet, RetentionTerm, find_derivation


@dataclass(frozen=True, slots=True, kw_only=True)
class OwnerState:
    """What the owner's replica says. It may be stale, which the guard of the release detects."""

    now: float
    policy_version: int
    policy_generation: int
    find_decision: Callable[[str], DecisionRecord | None]  # The latest one, by contract id
    has_record: Callable[[str], bool]  # By key


@dataclass(frozen=True, slots=True)
class CellGrant:
    terms: Mapping[str, RetentionTerm]  # By column: the term under which it may be kept and used
    usable: Mapping[int, CellSet]  # By index in the request, with only the usable columns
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


def select_column_terms(
    terms: Iterable[RetentionTerm], fragment: Fragment, has_join_keys: bool
) -> dict[str, RetentionTerm]:
    """Return the first term of each column of `fragment`. Owner and escrow both apply this.

    Rows that another member's keys have selected would keep those keys beyond the attempt. Partial
    aggregates need one term that covers all the table's columns behind them.
    """
    terms = [term for term in terms if term.table == fragment.table]
    if not terms or has_join_keys:
        return {}
    if (derivation := find_derivation(fragment.apply_reduction().spec)) is None:
        return {}
    if derivation:
        names = {name.lower() for name in fragment.source_columns}
        covering = [term for term in terms if names and names.issubset(term.columns)]
        return {column.name: term for column in fragment.columns for term in covering[:1]}
    return {
        column.name: term
        for column in fragment.columns
        for term in reversed(terms)
        if column.name.lower() in term.columns
    }


def has_term_ended(term: RetentionTerm, state: OwnerState) -> bool:
    """P2, P5: a stricter policy or a revocation ends a term for good."""
    is_superseded = term.policy_generation < state.policy_generation
    return is_superseded or state.has_record(get_term_scope(term).revocation_key)


def is_withdrawn(decision: DecisionRecord, state: OwnerState) -> bool:
    """P2, P3: return whether the approval under which cells were first sent no longer holds."""
    return not decision.is_approved or any(map(state.has_record, get_guard_keys(decision)))


def grant_cells(
    terms: Mapping[str, RetentionTerm], offered: Sequence[CellSet], state: OwnerState
) -> CellGrant:
    """`terms` come from the owner's own permit, and `offered` is what the escrow claims to hold."""
    # 1. P2, P5: the term has not ended since the permit was issued.
    terms = {name: term for name, term in terms.items() if not has_term_ended(term, state)}
    # 2. P2: the owner has not withdrawn the approval under which the cells were first sent.
    origins = {
        contract_id: decision
        for contract_id in dict.fromkeys(item.contract_id for item in offered)
        if (decision := state.find_decision(contract_id)) and not is_withdrawn(decision, state)
    }
    # 3. P1: the cells are unexpired, and of a column that this fragment releases under their term.
    usable = {
        index: replace(item, columns=columns)
        for index, item in enumerate(offered)
        if item.contract_id in origins and is_unexpired(item, state.now)
        if (columns := list_usable_columns(item, terms))
    }
    # 4. P2, P5: the append fails if the replica has missed a policy or a revocation.
    return CellGrant(terms, usable, guard_cells(origins.values(), state.policy_version))


def is_unexpired(cells: CellSet, now: float) -> bool:
    return now < cells.expires_at


def list_usable_columns(cells: CellSet, terms: Mapping[str, RetentionTerm]) -> tuple[str, ...]:
    return tuple(n for n in cells.columns if n in terms and terms[n].term_id == cells.term_id)


def guard_cells(origins: Iterable[DecisionRecord], policy_version: int) -> list[str]:
    keys = dict.fromkeys(key for decision in origins for key in get_guard_keys(decision))
    return [*keys, get_sequence_key(POLICY_PREFIX, policy_version + 1)]
