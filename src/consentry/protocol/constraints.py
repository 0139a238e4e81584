"""Merges what a contract and the permits of its approvers demand of one attempt."""

from collections.abc import Iterable, Mapping
from functools import reduce

from msgspec import Struct, json
from msgspec.structs import replace

from consentry.ir.graph import CheckResult, ResultPartitioning
from consentry.ir.passes import CLEAR_VALUE_PASSES, Pass, find_excluded_passes
from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.consent import Permit
from consentry.wire.contract import Conditions, Contract

_QUOTED_LENGTH_MAX = 5000


class Constraints(Struct, frozen=True):
    conditions: Conditions = Conditions()
    denied_passes: frozenset[Pass] = frozenset()  # Besides those that `conditions` exclude
    partitioning: ResultPartitioning | None = None

    @property
    def result_check(self) -> CheckResult:
        return CheckResult(self.conditions.max_result_rows, self.conditions.post, self.partitioning)

    @property
    def checks_groups(self) -> bool:
        return not self.conditions.allows_single_values

    def allows_pass(self, name: Pass) -> bool:
        excluded = find_excluded_passes(["group_checks"] if self.checks_groups else [])
        return name not in excluded and name not in self.denied_passes

    def deny_passes(self, *names: Pass) -> "Constraints":
        return replace(self, denied_passes=self.denied_passes.union(names))


def merge_constraints(
    contract: Contract, permits: Mapping[str, Permit], omitted_members: Iterable[str] = ()
) -> Constraints:
    """`permits` are those of all approvers. Each owner and the escrow get the same value."""
    parts = []
    # Those who get the result come last, so that their SQL reads no refused result.
    for approver in sorted(
        contract.approvers,
        key=lambda name: (name == contract.requester, name in contract.recipient_members),
    ):
        added, is_owner = permits[approver].conditions, bool(contract.get_fragments(approver))
        parts.append(added if is_owner else _cover_unguarded_subjects(contract, added))
    parts.append(contract.conditions)
    denied: set[Pass] = set()
    # P1: a column limit exists to keep from a requester what the outcome of a key check discloses.
    if any(permit.has_column_limits for permit in permits.values()):
        denied.add("key_checks")
    if contract.token_key is not None:
        denied.update(CLEAR_VALUE_PASSES)
    if contract.reuse is None:
        denied.add("saving")
    conditions = reduce(Conditions.merge, dict.fromkeys(parts))
    if (partitioning := contract.partitioning) is not None:
        omitted = set(omitted_members).difference(partitioning.members)
        partitioning = replace(partitioning, omitted_members=tuple(sorted(omitted)))
    return Constraints(conditions, frozenset(denied), partitioning)


def _cover_unguarded_subjects(contract: Contract, added: Conditions) -> Conditions:
    """A non-owner's size covers all tables. Release 0.6.0 grants one under a narrower guard."""
    guard = contract.computation.group_guard
    keys = ((item.owner, item.table) for item in contract.computation.tables if item.subject)
    if guard is None or all(key in guard.tables for key in keys):
        return added
    return added.merge(Conditions(min_result_group_size=added.min_group_size or 1))


def is_implied(conditions: Conditions, known: Conditions) -> bool:
    """Return whether the output conditions in `conditions` test nothing that `known` does not."""
    size = None if conditions.allows_single_values else conditions.min_group_size
    return known.implies(Conditions(conditions.max_result_rows, size, post=conditions.post))


def list_observers(contract: Contract) -> list[str]:
    """Return the approvers that see a run's outcome, but not all of its rows of other owners."""
    if not contract.hides_rows_from_requester:
        return []
    recipients = contract.recipient_members if contract.deliver else []
    owners = set(filter(contract.get_fragments, contract.owners))
    return [
        name
        for name in contract.approvers
        if name in (contract.requester, *recipients) and owners - {name}
    ]


def find_unreviewed_conditions(
    contract: Contract, added: Mapping[str, Conditions]
) -> dict[str, Conditions]:
    """Return, by observer, its output conditions that the contract and some owner lack.

    `added` has the conditions of each approver's policy and officers. Those of an approver that is
    no observer count for every owner. Another observer's do not, since both could add one test.
    """
    if not (observers := list_observers(contract)):
        return {}
    shared = (conditions for name, conditions in added.items() if name not in observers)
    common = reduce(Conditions.merge, shared, contract.conditions)
    owners = filter(contract.get_fragments, contract.owners)
    known = {common.merge(added.get(name, Conditions())) for name in owners}
    unreviewed = {}
    for observer in filter(added.__contains__, observers):
        own = added[observer]
        has_limit = all(is_implied(Conditions(own.max_result_rows), item) for item in known)
        missing = Conditions(
            None if has_limit else own.max_result_rows,
            _find_unreviewed_size(contract, added) if observer == contract.requester else None,
            post=tuple(sql for sql in own.post if any(sql not in item.post for item in known)),
        )
        if missing != Conditions():
            unreviewed[observer] = missing
    return unreviewed


def _find_unreviewed_size(contract: Contract, added: Mapping[str, Conditions]) -> int | None:
    """Return the requester's `min_group_size`, unless the contract or another approver implies it.

    A contract's size covers every table, so it cannot replace another owner's table limit.
    """
    others = (conditions for name, conditions in added.items() if name != contract.requester)
    known = reduce(Conditions.merge, others, contract.conditions)
    size = added[contract.requester].min_group_size
    return None if is_implied(Conditions(min_group_size=size), known) else size


def check_observer_conditions(contract: Contract, permits: Mapping[str, Permit]) -> None:
    """P1: no observer adds a test of other owners' rows that it does not receive.

    No other approver reviews what its policy or officers add, and it sees whether that holds.
    """
    added = {name: permits[name].conditions for name in contract.approvers}
    for observer, conditions in find_unreviewed_conditions(contract, added).items():
        raise RefusedError(
            RefusalReason.POLICY_VIOLATION,
            observer,
            f"the conditions that {observer} adds would test rows of other owners that it does "
            "not receive. Submit a new contract that has them in its conditions, so that those "
            f"owners review them: {json.encode(conditions).decode()[:_QUOTED_LENGTH_MAX]}",
        )
