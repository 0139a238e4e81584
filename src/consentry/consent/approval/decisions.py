"""A member's decision on a contract: its evaluation and its records."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from consentry.consent.approval.condition_warnings import (
    find_disclosing_condition,
    find_filtered_precondition,
)
from consentry.consent.approval.endorsements import get_endorsement_prefix, list_endorsements
from consentry.consent.approval.index_records import create_index_records
from consentry.consent.approval.policies import Policies, PolicyVersion
from consentry.consent.approval.schemas import find_rebound_column
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.data import TableResources
from consentry.consent.scopes import (
    get_generation,
    get_pending_generation,
    get_review_prefix,
    is_omitted_escrow,
    list_reviewed_scopes,
    list_scopes,
)
from consentry.ledger.interface import CLOSED_PREFIX, Record, get_next_void_key
from consentry.model.encoding import compute_digest, decode, encode
from consentry.policy.document import Policy
from consentry.policy.evaluation import (
    EVALUATION_VERSION,
    Evaluation,
    add_officer_conditions,
    evaluate_contract,
    evaluate_review,
)
from consentry.policy.guards import create_form_request, restrict_computation
from consentry.policy.retention import iter_terms
from consentry.protocol.approving import (
    get_coverage_end,
)
from consentry.wire.consent import Scope, get_origin_id
from consentry.wire.contract import Contract
from consentry.wire.records import (
    AUDIT_TOPIC,
    COVERAGE_TOPIC,
    ESCROW_USE_TOPIC,
    POLICY_PREFIX,
    RETENTION_USE_TOPIC,
    VOID_PREFIX,
    CoverageRecord,
    DecisionRecord,
    get_audit_index_fields,
    get_scope_prefix,
    get_sequence_key,
    get_sequence_number,
)

_DAY_SECONDS = 86400.0


def get_decision_prefix(contract_id: str) -> str:
    return f"decision/{contract_id}/"


def get_origin_key(origin_id: str) -> str:
    return f"origin/{origin_id}"


def is_evaluated(decision: DecisionRecord, policy_version: int) -> bool:
    """Return whether this release's checks made `decision`, under at least `policy_version`."""
    is_current = decision.evaluation_version >= EVALUATION_VERSION
    return is_current and decision.policy_version >= policy_version


def _may_read_parameters(policy: Policy) -> bool:
    return any("parameters" in (entry.when or "") for entry in policy.entries)


@dataclass(frozen=True, slots=True)
class Assessment:
    """An evaluation under the policy and scope generations that a majority read returned."""

    evaluation: Evaluation
    policy: Policy
    proposal: DecisionRecord  # What to record if the contract is decided as evaluated
    revoked_scope: Scope | None
    decision: DecisionRecord | None  # The latest decision, if the read found one


class Decisions:
    def __init__(self, resources: TableResources, contracts: Contracts, policies: Policies) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies

    async def assess_contract(
        self,
        entry: SignedContract,
        *,
        is_by_officer: bool = False,
        omitted_escrows: Sequence[str] = (),
    ) -> Assessment:
        """Evaluate the contract. With `is_by_officer`, a `review` outcome is an approval."""
        member = self._resources.member
        decision_prefix = get_decision_prefix(entry.contract_id)
        endorsement_prefix = get_endorsement_prefix(entry.contract_id)
        review_prefix = get_review_prefix(entry.contract_id)
        own_prefixes = [decision_prefix, endorsement_prefix, review_prefix]
        while True:
            # The scopes depend on the evaluation, so the read confirms the policy afterwards.
            known = self._policies.get_known_policy()
            if is_by_officer:
                evaluation = await self.evaluate_for_officer(entry.contract, known.policy)
            else:
                evaluation = await self.evaluate_rules(entry.contract, known.policy)
            if escrows := tuple(name for name in evaluation.escrows if name not in omitted_escrows):
                evaluation = replace(evaluation, escrows=escrows)
            scopes = list_scopes(entry.contract_id, entry.contract, member, evaluation)
            prefixes = [get_scope_prefix(scope) for scope in scopes]
            tables = entry.contract.get_tables(member) if known.policy.retained_inputs else []
            retention_prefixes = [get_scope_prefix(Scope("retention", name)) for name in tables]
            records = await self._resources.ledger.read_last(
                [POLICY_PREFIX, VOID_PREFIX, *own_prefixes, *prefixes, *retention_prefixes]
            )
            if self._policies.get_known_policy(records.get(POLICY_PREFIX)) is known:
                break
        review = None if decision_prefix in records else records.get(review_prefix)
        if review is not None and not is_by_officer and evaluation.action == "approve":
            evaluation = self._keep_unpreviewed_review(entry, evaluation, known, review)
        reviewed = list_reviewed_scopes(review, entry.contract, member)
        if dropped := {get_scope_prefix(item): item for item in reviewed if item not in scopes}:
            records |= await self._resources.ledger.read_last(list(dropped))
        states = [
            (generation, is_revoked)
            for prefix, scope in (*zip(prefixes, scopes, strict=True), *dropped.items())
            for generation, is_revoked in [
                get_pending_generation(scope, records.get(prefix), review)
            ]
            if is_revoked or prefix not in dropped
        ]
        decision = None
        if decision_prefix in records:
            decision = decode(records[decision_prefix].value, DecisionRecord)
        elif revoked_escrows := {
            item.scope.name
            for item, is_revoked in states
            if is_revoked and is_omitted_escrow(item.scope, evaluation, review)
        }.difference(omitted_escrows):
            omitted = [*omitted_escrows, *revoked_escrows]
            return await self.assess_contract(
                entry, is_by_officer=is_by_officer, omitted_escrows=omitted
            )
        # A decision of officers includes each acknowledged endorsement. Any other was refused.
        if endorsement_prefix in records and not (decision and decision.officers):
            endorsed = [item for item, _ in states if item.scope.kind != "rule"]
            for item in await list_endorsements(self._resources, entry.contract_id, endorsed):
                evaluation = add_officer_conditions(
                    entry.contract, member, evaluation, item.conditions
                )
        generations = {
            table: current.generation
            for table, prefix in zip(tables, retention_prefixes, strict=True)
            for current, is_revoked in [
                get_generation(Scope("retention", table), records.get(prefix))
            ]
            if not is_revoked
        }
        terms = iter_terms(
            known.policy.retained_inputs,
            entry.contract,
            member,
            evaluation.escrows,
            known.retention_generation,
            generations,
        )
        proposal = DecisionRecord(
            is_approved=evaluation.action == "approve",
            policy_version=known.version,
            rule=evaluation.rule,
            message=evaluation.message,
            reason=evaluation.reason,
            conditions=evaluation.conditions,
            escrows=evaluation.escrows,
            scopes=tuple(generation for generation, _ in states),
            void_number=get_sequence_number(get_next_void_key(records.get(VOID_PREFIX))),
            evaluation_version=EVALUATION_VERSION,
            retention=tuple(terms),
            group_size_waiver=evaluation.group_size_waiver,
        )
        return Assessment(
            evaluation,
            known.policy,
            proposal,
            next((generation.scope for generation, is_revoked in states if is_revoked), None),
            decision,
        )

    def _keep_unpreviewed_review(
        self, entry: SignedContract, evaluation: Evaluation, known: PolicyVersion, review: Record
    ) -> Evaluation:
        """A contract can become pending between the last check of a preview and the policy."""
        is_withdrawn = self._resources.ledger.get_local(CLOSED_PREFIX + review.key) is not None
        if is_withdrawn or known.may_approve_pending(entry.contract_id):
            return evaluation
        message = (
            f"{evaluation.rule!r} of {self._resources.member} matches, but an officer must review "
            f"it: the preview of policy version {known.version} did not list this contract"
        )
        return replace(evaluation, action="review", rule=None, message=message)

    async def find_violation(
        self, contract: Contract, policy: Policy, *, is_officer_size: bool = True
    ) -> str | None:
        """Return why a `min_group_size` of this member cannot be enforced on `contract`."""
        member = self._resources.member
        request = create_form_request(
            contract, member, policy, has_min_group_size=True, is_officer_size=is_officer_size
        )
        assert request is not None
        return await self._resources.engine.find_aggregation_violation(request)

    async def _evaluate_with_form(
        self, evaluate: Callable[..., Evaluation], contract: Contract, policy: Policy
    ) -> Evaluation:
        member, engine = self._resources.member, self._resources.engine
        if contract.parameters and _may_read_parameters(policy):
            conversions = await engine.find_parameter_conversions(contract.computation)
            evaluate = partial(evaluate, conversions=conversions)
        evaluation = evaluate(contract, member, policy)
        if evaluation.form_request is None:
            return evaluation
        violation = await engine.find_aggregation_violation(evaluation.form_request)
        return evaluate(contract, member, policy, violation)

    async def evaluate_for_officer(self, contract: Contract, policy: Policy) -> Evaluation:
        """Like `evaluate_review`, with the planner's proof of form if a limit needs one."""
        names: set[str] = set()
        if contract.parent and _may_read_parameters(policy):
            reviewed = (await self._contracts.get_parent(contract)).contract.parameters
            names = {item.name.lower() for item in contract.parameters if item not in reviewed}
        evaluate = partial(evaluate_review, unreviewed_names=names)
        return await self._evaluate_with_form(evaluate, contract, policy)

    async def evaluate_rules(self, contract: Contract, policy: Policy) -> Evaluation:
        """Like `evaluate_contract`, with the planner's proof of form if a limit needs one."""
        member = self._resources.member
        evaluation = await self._evaluate_with_form(evaluate_contract, contract, policy)
        is_by_hash = evaluation.action == "approve" and policy.is_hash_entry(
            evaluation.rule, contract
        )
        if is_by_hash and (column := await find_rebound_column(self._resources, contract)):
            message = (
                f"whether another owner has the column {column} changes the meaning of the SQL "
                f"that {evaluation.rule!r} of {member} approves, so an officer must review it"
            )
            evaluation = replace(evaluation, action="review", rule=None, message=message)
        elif is_by_hash and (
            table := await self._contracts.plans.find_widened_table(
                contract, restrict_computation(contract, member, policy)
            )
        ):
            message = (
                f"{evaluation.rule!r} of {member} matches, but an officer must review it: a "
                f"min_group_size, subject or omit_small_groups that {member} does not set makes it "
                f"release more of {table} than the template hash covers"
            )
            evaluation = replace(evaluation, action="review", rule=None, message=message)
        return await self._apply_condition_warnings(contract, evaluation)

    async def _apply_condition_warnings(
        self, contract: Contract, evaluation: Evaluation
    ) -> Evaluation:
        """Turn an approval with a warning into a review, whose message has each warning."""
        if evaluation.action == "reject":
            return evaluation
        member, conditions = self._resources.member, evaluation.conditions
        disclosure = find_disclosing_condition(contract, member, conditions)
        is_approved = evaluation.action == "approve" and disclosure is None
        # No rule relies on the contract's own preconditions, but an officer may.
        expressions = conditions.pre + (() if is_approved else contract.conditions.pre)
        miscount = await find_filtered_precondition(self._resources, contract, expressions)
        if not (warnings := list(filter(None, [disclosure, miscount]))):
            return evaluation
        if evaluation.action == "approve":
            cause = f"{evaluation.rule!r} of {member} matches, but an officer must review it"
            return replace(
                evaluation, action="review", rule=None, message=f"{cause}: {'; '.join(warnings)}"
            )
        return replace(evaluation, message="; ".join([evaluation.message, *warnings]))

    def create_records(
        self, entry: SignedContract, proposal: DecisionRecord, number: int = 0
    ) -> tuple[Record, list[Record]]:
        """Return the record to decide, and the index records to append with it."""
        contract_id, contract = entry.contract_id, entry.contract
        key = get_sequence_key(get_decision_prefix(contract_id), number)
        record = self._resources.create_record(
            key, proposal, topic=AUDIT_TOPIC, subject=entry.public_id
        )
        if not proposal.is_approved:
            return record, [Record(**get_audit_index_fields("kind=rejection", record.time))]
        coverage = CoverageRecord(
            contract_id,
            contract.title,
            contract.requester,
            proposal.escrows,
            proposal.scopes,
            is_child=contract.parent is not None,
        )
        # A revocation must find the contract for as long as an escrow may keep what it added.
        ends = (contract.expires_at + term.retention_seconds for term in proposal.retention)
        coverage_end = max([get_coverage_end(contract), *ends])
        # The digest keeps a competing proposal from replacing the record of the chosen one.
        coverage_prefix = get_sequence_key(f"coverage/{contract_id}/", number)
        index_records = [
            Record(
                f"{coverage_prefix}/{compute_digest(coverage)[:16]}",
                encode(coverage),
                coverage_end,
                topic=COVERAGE_TOPIC,
                subject=entry.public_id,
            )
        ]
        # Rounded up to a whole day, so that most approvals repeat a record that is already stored.
        use_end = (coverage_end // _DAY_SECONDS + 1) * _DAY_SECONDS
        index_records += [
            Record(
                f"{ESCROW_USE_TOPIC}/{escrow}/{use_end:.0f}",
                encode(escrow),
                use_end,
                topic=ESCROW_USE_TOPIC,
            )
            for escrow in proposal.escrows
        ]
        index_records += [
            Record(
                f"{RETENTION_USE_TOPIC}/{use_end:012.0f}/{escrow}",
                encode(escrow),
                use_end,
                topic=RETENTION_USE_TOPIC,
            )
            for escrow in dict.fromkeys(
                name for term in proposal.retention for name in term.escrows
            )
        ]
        scopes = (item.scope for item in proposal.scopes)
        attachments = contract.attachments if contract.parent is None else ()
        index_records += create_index_records(contract_id, scopes, attachments, coverage_end)
        if contract.reuse is not None:
            origin_key = get_origin_key(get_origin_id(contract_id))
            index_records.append(self._resources.create_record(origin_key, contract_id))
        return record, index_records
