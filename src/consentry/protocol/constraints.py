"""Merges what a contract and the permits of its approvers demand of one attempt."""

from collections.abc import Iterable, Mapping
from functools import reduce

from msgspec import Struct
from msgspec.structs import replace

from consentry.ir.graph import CheckResult, ResultPartitioning
from consentry.ir.passes import CLEAR_VALUE_PASSES, Pass, find_excluded_passes
from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.consent import Permit
from consentry.wire.contract import Conditions, Contract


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


def check_requester_conditions(contract: Contract, permits: Mapping[str, Permit]) -> None:
    """P1: the requester's member adds no test of other owners' rows that it does not receive.

    No other approver sees what its policy or officers add, and it sees whether that holds.
    """
    requester = contract.requester
    others = [name for name in contract.approvers if name != requester]
    if not (contract.hides_rows_from_requester and any(map(contract.get_fragments, others))):
        return
    parts = (permits[name].conditions for name in others)
    known = reduce(Conditions.merge, parts, contract.conditions)
    if not is_implied(permits[requester].conditions, known):
        raise RefusedError(
            RefusalReason.POLICY_VIOLATION,
            requester,
            f"the max_result_rows, min_group_size or postconditions that {requester} adds would "
            "test rows of other owners that it does not receive. Repeat them in the contract's "
            "conditions, so that those owners review them",
        )
