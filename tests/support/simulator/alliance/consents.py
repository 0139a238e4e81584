"""What each member has consented to, as known from its officers' calls alone.

Times are step counts of the loop. A call that has started but not returned may or may not have
taken effect, so it can justify a flow but never forbids one.
"""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from functools import cache

from consentry.policy.document import parse_policy

RULE_NAME = "standard"
NEVER = float("inf")
RETAINED_PURPOSE, RETENTION_SECONDS = "fraud", 400


@dataclass(frozen=True)
class PolicyTerms:
    purposes: tuple[str, ...]  # Approved by rule; an officer reviews the others
    trusted_escrows: tuple[str, ...]
    max_result_rows: int | None = None
    retaining_escrows: tuple[str, ...] = ()  # They may retain all tables, for `RETAINED_PURPOSE`
    postconditions: tuple[str, ...] = ()
    condition: str | None = None  # The rule also needs it. Only its scenario checks that.
    rule_name: str = RULE_NAME

    def add_condition(self, condition):
        return replace(self, condition=condition)


@cache
def create_policy(terms):
    conditions = {"max_result_rows": terms.max_result_rows} if terms.max_result_rows else {}
    if terms.postconditions:
        conditions["post"] = list(terms.postconditions)
    when = " || ".join(f'contract.purpose == "{name}"' for name in terms.purposes) or "false"
    when = f"({when}) && {terms.condition}" if terms.condition else when
    rule = {"name": terms.rule_name, "when": when, "action": "approve", "conditions": conditions}
    rule["allow_join_keys"] = rule["allow_standing"] = True
    policy = {"trusted_escrows": list(terms.trusted_escrows), "host_for": ["*"], "rules": [rule]}
    if terms.retaining_escrows:
        entry = {"table": "*", "columns": ["*"], "escrows": list(terms.retaining_escrows)}
        entry |= {"purposes": [RETAINED_PURPOSE], "retention": f"{RETENTION_SECONDS}s"}
        policy["retained_inputs"] = [entry]
    return parse_policy(policy)


@dataclass
class Review:
    is_approval_requested: bool = False
    is_rejection_requested: bool = False
    is_approved: bool = False
    is_rejected: bool = False
    max_result_rows: int | None = None  # Of an acknowledged approval


@dataclass
class Generation:
    recorded_step: float = NEVER
    acknowledged_step: float = NEVER
    reinstatement_step: float = NEVER  # Of the first call to reinstate
    # The member's approvals at the first call to reinstate, or None before that call
    approvals: dict | None = None


@dataclass
class MemberConsents:
    member: str
    policies: list = field(default_factory=list)  # [terms, step of its acknowledgment]
    policy_start_steps: list = field(default_factory=list)  # Of the calls that applied them
    reviews: dict = field(default_factory=lambda: defaultdict(Review))  # By contract id
    generations: dict = field(default_factory=lambda: defaultdict(Generation))  # (scope, number)
    approvals: dict = field(default_factory=dict)  # Contract id -> escrows that it signed for

    def list_possible_policies(self, start_step):
        """Return the policies that may have been in force at some time since `start_step`."""
        first = max(
            (index for index, (_, step) in enumerate(self.policies) if step < start_step), default=0
        )
        return [terms for terms, _ in self.policies[first:]]

    def allows_flow(self, contract_id, contract, escrow, start_step, row_count=0):
        review = self.reviews[contract_id]
        if review.is_rejected or row_count > (review.max_result_rows or row_count):
            return False
        return any(
            (escrow in terms.trusted_escrows or self.member not in contract.owners)
            and (
                review.is_approval_requested
                or (
                    contract.function is None
                    and contract.purpose in terms.purposes
                    and row_count <= (terms.max_result_rows or row_count)
                )
            )
            for terms in self.list_possible_policies(start_step)
        )

    def find_revocations(self, contract_id, contract, escrow):
        """Yield each (scope, generation) whose revocation certainly covers the contract."""
        for (scope, _), generation in self.generations.items():
            covered_escrow = escrow
            if generation.approvals is not None:  # Only earlier approvals stay withdrawn.
                if contract_id not in generation.approvals:
                    continue
                covered_escrow = escrow if escrow in generation.approvals[contract_id] else None
            if scope.name in self._list_names(scope.kind, contract_id, contract, covered_escrow):
                yield scope, generation

    def _list_names(self, kind, contract_id, contract, escrow):
        if kind == "rule":
            return [] if self.reviews[contract_id].is_approval_requested else [RULE_NAME]
        recipients = [name.partition("/")[0] for name in contract.recipients]
        tables = [schema.table for schema in contract.computation.tables]
        return {
            "contract": [contract_id],
            "purpose": [contract.purpose],
            "table": tables if self.member in contract.owners else [],
            "counterparty": [*contract.approvers, *recipients, escrow],
            "escrow": [escrow],
            "retention": [],
        }[kind]
