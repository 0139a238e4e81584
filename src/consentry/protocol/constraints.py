"""Merges what a contract and the permits of its approvers demand of one attempt."""

from collections.abc import Mapping
from functools import reduce

from msgspec import Struct
from msgspec.structs import replace

from consentry.ir.graph import CheckResult, ResultPartitioning
from consentry.ir.passes import CLEAR_VALUE_PASSES, Pass, find_excluded_passes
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


def merge_constraints(contract: Contract, permits: Mapping[str, Permit]) -> Constraints:
    """`permits` are those of all approvers. Each owner and the escrow get the same value."""
    parts = []
    # Those who get the result come last, so that their SQL reads no refused result.
    for approver in sorted(
        contract.approvers,
        key=lambda name: (name == contract.requester, name in contract.recipient_members),
    ):
        parts.append(permits[approver].conditions)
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
    return Constraints(conditions, frozenset(denied), contract.partitioning)
