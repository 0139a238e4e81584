"""Evaluates a contract under a member's policy. The result depends on nothing else."""

from collections.abc import Collection, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from types import MappingProxyType
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from consentry.contracts.hashes import (
    find_same_text_hashes,
    get_function_hash,
    has_same_text,
)
from consentry.contracts.parameters import get_python_value
from consentry.ir.plan import FormRequest
from consentry.model.errors import RefusalReason
from consentry.policy.children import is_within_limits
from consentry.policy.document import Policy, Rule, Template, matches_member
from consentry.policy.expressions import EvaluationError, remove_comments
from consentry.policy.guards import (
    create_form_request,
    find_guard_violations,
    find_token_violations,
    find_unmeasured_size,
)
from consentry.policy.parameter_kinds import keeps_limit_kind, may_evade_integer_test
from consentry.policy.parameter_readings import (
    Conversions,
    is_boolean,
    iter_number_readings,
    iter_possible_readings,
    iter_readings,
    iter_typed_readings,
    reads_parameters,
    resolve_presence_tests,
)
from consentry.policy.variables import (
    RULE_DIALECT,
    VARIABLES,
    convert_decimals,
    get_column_uses,
    respell_parameters,
)
from consentry.wire.contract import Conditions, Contract, GroupSizeWaiver
from consentry.wire.views import DecisionAction

# Raised by each release that refuses what an earlier one approved. An approval of a lower version
# is evaluated again at its next permit.
EVALUATION_VERSION = 3
SAFE_FORM_VERSION = 2  # From this version on, an approval with a `min_group_size` has a safe form
GROUP_GUARD_VERSION = 3  # From this version on, its plan measures each table that the size covers
BARRED_ESCROW_VERSION = 3  # From this version on, a renewal adds no escrow that was ever revoked

_PARAMETERS = "contract.parameters"
_TEMPLATE_HASH = "contract.template_hash"
_UNCHECKED_FORM = "its form has not been checked"
_NO_CONVERSIONS: Conversions = MappingProxyType({})
_NEEDS_REVIEW = "so an officer must review the contract"
_UNREVIEWED = "and no officer has seen this run"
_ACTION_PHRASES = {
    "approve": "approves the contract",
    "review": "requires review by an officer",
    "reject": "rejects the contract",
}


class Evaluation(Struct, frozen=True):
    action: DecisionAction
    message: str
    rule: str | None = None  # Name of the rule or template that matched
    reason: RefusalReason | None = None  # Set if `action` is "reject"
    conditions: Conditions = Conditions()  # In addition to the contract's own
    escrows: tuple[str, ...] = ()  # The contract's escrows that the member accepts
    form_request: FormRequest | None = None  # Set if the outcome depends on the planner's answer
    # What an approval has to waive. `conditions` then has no `min_group_size`.
    group_size_waiver: GroupSizeWaiver | None = None


def evaluate_limits(contract: Contract, member: str, policy: Policy) -> Evaluation:
    """Apply the part of `policy` that binds officers too. The action is approve or reject."""
    message = f"the contract is within the limits of {member}"
    if member not in contract.senders:
        return Evaluation("approve", message, escrows=contract.escrows)
    escrows = tuple(
        escrow for escrow in contract.escrows if matches_member(policy.trusted_escrows, escrow)
    )
    if not escrows:
        return Evaluation(
            "reject",
            f"{member} trusts none of the escrows {', '.join(contract.escrows)}; "
            "choose one from its catalog, or ask it to extend trusted_escrows",
            reason=RefusalReason.NO_TRUSTED_ESCROW,
        )
    if not policy.tables:
        return Evaluation("approve", message, escrows=escrows)
    tables = contract.get_tables(member)
    violations = _find_subject_violations(contract, member, policy, tables)
    violations += _find_column_violations(contract, member, policy)
    violations += _find_key_flow_violations(contract, member, policy)
    violations += find_token_violations(contract, member, policy)
    sized_tables = _list_sized_tables(contract, member, policy)
    violations = violations or find_guard_violations(contract, member, sized_tables)
    if violations:
        return Evaluation("reject", "; ".join(violations), reason=RefusalReason.POLICY_VIOLATION)
    min_group_size = max(filter(None, map(policy.get_min_group_size, tables)), default=None)
    return Evaluation(
        "approve", message, conditions=Conditions(min_group_size=min_group_size), escrows=escrows
    )


def evaluate_contract(
    contract: Contract,
    member: str,
    policy: Policy,
    violation: str | None = _UNCHECKED_FORM,
    *,
    conversions: Conversions = _NO_CONVERSIONS,
) -> Evaluation:
    """Apply the limits, then the first matching rule, then the first matching template.

    If the evaluation has a `form_request`, evaluate again with the planner's answer to it as
    `violation`. Until then, the action is review. If an entry reads parameters, pass the result of
    `Engine.find_parameter_conversions` as `conversions`.
    """
    limits = evaluate_limits(contract, member, policy)
    evaluation = _match_entries(contract, member, policy.entries, limits, conversions)
    has_size = not evaluation.conditions.allows_single_values
    if evaluation.action != "approve" and not has_size:
        return evaluation
    request = create_form_request(contract, member, policy, has_min_group_size=has_size)
    if request is None:
        return evaluation
    review = replace(evaluation, action="review", rule=None)
    is_by_rule = evaluation.action == "approve" and any(
        rule.name == evaluation.rule for rule in policy.rules
    )
    if violation is _UNCHECKED_FORM and (has_size or is_by_rule):
        return replace(review, form_request=request)
    if evaluation.action == "approve" and contract.conditions.pre:  # No template hash covers them
        evaluation = replace(
            review,
            message=f"{member} has a min_group_size or aggregate limit, so an officer must review "
            "the contract: its own preconditions count the rows of any group, however small",
        )
    elif is_by_rule and violation is not None:
        message = (
            f"rule {evaluation.rule!r} of {member} approves only queries in a safe form under its "
            f"{'min_group_size' if has_size else 'aggregate limit'}, so an officer must review "
            f"this one{'' if has_size else f': {violation}'}"
        )
        # The rule's conditions bind a template, as they bind an officer.
        evaluation = _match_entries(contract, member, policy.templates, review, conversions)
        if evaluation.action == "review":
            evaluation = replace(review, message=message)
    evaluation = _require_waiver(contract, member, policy, evaluation, violation)
    if evaluation.group_size_waiver is None:
        return evaluation
    message = f"The query is not in a safe form, because {violation}"
    if evaluation.action != "approve":
        cause = evaluation.message
    elif any(item.waive_group_size for item in policy.templates if item.name == evaluation.rule):
        message = f"{evaluation.message}, and waives min_group_size. {message}"
        return replace(evaluation, message=message)
    else:
        cause = f"template {evaluation.rule!r} of {member} does not set waive_group_size"
    message = f"{cause}. {message}. An approval needs a waiver of min_group_size"
    return replace(evaluation, action="review", rule=None, message=message)


def evaluate_review(
    contract: Contract,
    member: str,
    policy: Policy,
    violation: str | None = _UNCHECKED_FORM,
    *,
    conversions: Conversions = _NO_CONVERSIONS,
    unreviewed_names: Collection[str] = (),
) -> Evaluation:
    """Apply what binds an officer: the limits, and the first matching rule or template.

    A `reject` rule rejects the contract. Any other entry adds its conditions. The caller must
    check that the officers have given the `group_size_waiver`. See `evaluate_contract` for
    `violation` and `conversions`. No officer has seen the values of the parameters
    `unreviewed_names`, so an entry that reads one and fails or is ambiguous rejects the contract.
    """
    limits = evaluate_limits(contract, member, policy)
    evaluation = _match_entries(
        contract, member, policy.entries, limits, conversions, unreviewed_names
    )
    if evaluation.action == "reject":
        return evaluation
    evaluation = replace(limits, conditions=evaluation.conditions)
    if violation is _UNCHECKED_FORM and not evaluation.conditions.allows_single_values:
        request = create_form_request(contract, member, policy, has_min_group_size=True)
        return replace(evaluation, action="review", form_request=request)
    return _require_waiver(contract, member, policy, evaluation, violation)


def _require_waiver(
    contract: Contract, member: str, policy: Policy, evaluation: Evaluation, violation: str | None
) -> Evaluation:
    """Replace a `min_group_size` that cannot be enforced by its waiver, or reject the contract."""
    size = evaluation.conditions.min_group_size or 1
    if (
        violation is None  # An unsafe form has no guard, and needs the waiver instead
        and not contract.get_tables(member)
        and (cause := find_unmeasured_size(contract, member, size))
    ):
        return Evaluation("reject", cause, reason=RefusalReason.POLICY_VIOLATION)
    if violation is None or size <= 1:
        return evaluation
    if not policy.allow_group_size_waiver:
        message = (
            f"{member} allows no waiver of its min_group_size (allow_group_size_waiver is false), "
            f"and the query is not in a safe form, because {violation}"
        )
        return Evaluation("reject", message, reason=RefusalReason.POLICY_VIOLATION)
    return replace(
        evaluation,
        conditions=replace(evaluation.conditions, min_group_size=None),
        group_size_waiver=GroupSizeWaiver(
            size, _list_sized_tables(contract, member, policy), violation
        ),
    )


def _list_sized_tables(contract: Contract, member: str, policy: Policy) -> tuple[str, ...]:
    tables = contract.get_tables(member)
    return tuple(table for table in tables if (policy.get_min_group_size(table) or 1) > 1)


def add_officer_conditions(
    contract: Contract, member: str, evaluation: Evaluation, added: Conditions
) -> Evaluation:
    """Return `evaluation` with an officer's conditions, which also bind a rule that decides."""
    if evaluation.action != "approve":
        return evaluation
    message = find_unevaluated_condition(contract, member, added)
    if message := message or find_unmeasured_size(contract, member, added.min_group_size):
        return Evaluation("reject", message, reason=RefusalReason.POLICY_VIOLATION)
    return replace(evaluation, conditions=evaluation.conditions.merge(added))


def find_unevaluated_condition(contract: Contract, member: str, added: Conditions) -> str | None:
    """Return why nobody would evaluate a condition that an officer of `member` adds."""
    if not added.pre or contract.get_fragments(member):
        return None
    return (
        f"conditions.pre: an officer's precondition counts the rows of {member}, but the contract "
        "reads none; put it in the contract, which every owner evaluates"
    )


def _match_entries(
    contract: Contract,
    member: str,
    entries: Sequence[Rule | Template],
    limits: Evaluation,
    conversions: Conversions,
    unreviewed_names: Collection[str] = (),
) -> Evaluation:
    if limits.action == "reject":
        return limits
    matcher = _Matcher(contract, member, conversions)
    ambiguity = None
    for entry in entries:
        if not matcher.matches_entry(entry):
            continue
        evaluation = _apply_entry(entry, contract, member, limits)
        if evaluation.action != "reject" and (
            violation := _find_size_violation(contract, member, entry.conditions)
        ):
            return Evaluation("reject", violation, reason=RefusalReason.POLICY_VIOLATION)
        if evaluation.action == "reject" and not matcher.is_unknown:
            return evaluation
        if not matcher.is_undecided and ambiguity is None:
            return evaluation
        limits = replace(limits, conditions=limits.conditions.merge(evaluation.conditions))
        if not matcher.is_undecided:
            break
        if reads_parameters(entry.when or "", unreviewed_names):
            message = _describe_undecided(entry, member, matcher, _UNREVIEWED)
            return Evaluation("reject", message, reason=RefusalReason.POLICY_VIOLATION)
        # If the entry does not match, a later one decides, so that one binds an officer too.
        ambiguity = ambiguity or _describe_undecided(entry, member, matcher, _NEEDS_REVIEW)
    else:
        limits = replace(limits, conditions=limits.conditions.merge(matcher.outdated_conditions))
        if violation := _find_size_violation(contract, member, matcher.outdated_conditions):
            return Evaluation("reject", violation, reason=RefusalReason.POLICY_VIOLATION)
    message = ambiguity or f"no rule of {member} matches, so an officer must review the contract"
    return replace(limits, action="review", message="; ".join([message, *matcher.notes]))


def _describe_undecided(
    entry: Rule | Template, member: str, matcher: "_Matcher", consequence: str
) -> str:
    rule = f"rule {entry.name!r} of {member}"
    if matcher.error is not None:
        return f"{rule} failed, {consequence}: {matcher.error[:200]}"
    if matcher.ambiguous_names == [_TEMPLATE_HASH]:
        return (
            f"{rule} has a template hash of this SQL with other columns or tokens, {consequence}; "
            "add the new hash to that rule"
        )
    return (
        f"whether {rule} matches depends on how the SQL converts "
        f"{', '.join(matcher.ambiguous_names)}, {consequence}; pass a date, timestamp, number or "
        "text in the form that the rule has"
    )


def _find_size_violation(contract: Contract, member: str, conditions: Conditions) -> str | None:
    """Return why the plan cannot enforce the `min_group_size` of an owner's rule or template."""
    if conditions.allows_single_values:
        return None
    return next(iter(find_guard_violations(contract, member, contract.get_tables(member))), None)


def _apply_entry(
    entry: Rule | Template, contract: Contract, member: str, limits: Evaluation
) -> Evaluation:
    action = entry.action if isinstance(entry, Rule) else "approve"
    kind = "rule" if isinstance(entry, Rule) else "template"
    message = f"{kind} {entry.name!r} of {member} {_ACTION_PHRASES[action]}"
    if isinstance(entry, Rule) and entry.message:
        message += f": {entry.message}"
    if action == "reject":
        return Evaluation(action, message, entry.name, RefusalReason.REJECTED)
    conditions = limits.conditions.merge(_select_conditions(entry, contract, member))
    return Evaluation(action, message, entry.name, None, conditions, limits.escrows)


def _select_conditions(entry: Rule | Template, contract: Contract, member: str) -> Conditions:
    """Preconditions count the member's own rows, so they apply only if the contract reads some."""
    return entry.conditions if contract.get_fragments(member) else replace(entry.conditions, pre=())


class _Matcher:
    """Matches one contract against rules and templates, computing each variable at most once."""

    def __init__(self, contract: Contract, member: str, conversions: Conversions) -> None:
        self._contract = contract
        self._conversions = conversions
        self._member = member
        self._variables: dict[str, Any] = {}
        self._function_hash = get_function_hash(contract)
        self.notes: list[str] = []  # Why entries that nearly matched did not
        self.ambiguous_names: list[str] = []  # The latest entry matches only some readings of these
        self.is_unknown = False  # It may match none, since it fails on some reading
        self.error: str | None = None  # Why it failed on the values as written
        # Of the templates that would match if they had the current hash of their SQL
        self.outdated_conditions = Conditions()

    @property
    def is_undecided(self) -> bool:
        return self.error is not None or bool(self.ambiguous_names)

    def matches_entry(self, entry: Rule | Template) -> bool:
        """Return whether `entry` may match. `is_undecided` then says whether it also may not."""
        self.ambiguous_names, self.is_unknown, self.error = [], False, None
        try:
            if isinstance(entry, Rule):
                return self._matches_rule(entry)
            return self._matches_template(entry)
        except EvaluationError as error:
            # Skipping the entry could let a later one approve what this one would reject.
            self.error, self.is_unknown = str(error), True
            return True

    def _matches_rule(self, rule: Rule) -> bool:
        if rule.function_hashes and self._function_hash not in rule.function_hashes:
            return False
        if not self._evaluate_when(rule):
            return False
        if rule.action != "approve":
            return True
        if self._function_hash is not None and not rule.function_hashes:
            self.notes.append(f"rule {rule.name!r} does not list the function in function_hashes")
            return False
        if self._contract.flows.key_flows and not rule.allow_join_keys:
            self.notes.append(f"rule {rule.name!r} does not set allow_join_keys")
            return False
        return self._allows_standing(rule)

    def _allows_standing(self, entry: Rule | Template) -> bool:
        if self._contract.standing is None or entry.allow_standing:
            return True
        kind = "rule" if isinstance(entry, Rule) else "template"
        self.notes.append(f"{kind} {entry.name!r} does not set allow_standing")
        return False

    def _matches_template(self, template: Template) -> bool:
        current_hash = self._get_variable(_TEMPLATE_HASH)
        if template.hash == current_hash:
            return self._meets_template(template)
        has_conditions = template.conditions != Conditions()
        if has_same_text(template.hash, current_hash) or (
            has_conditions and find_same_text_hashes(template.hash, self._contract)
        ):
            self.notes.append(
                f"template {template.name!r} has this SQL, but another hash: a table has gained "
                "or lost a column, the types, order or tokenization of its columns have changed, "
                "or the hash is from release 0.4.0 or earlier"
            )
            is_binding = has_conditions
            with suppress(EvaluationError):
                is_binding = has_conditions and self._meets_template(template)
            if is_binding:
                conditions = _select_conditions(template, self._contract, self._member)
                self.outdated_conditions = self.outdated_conditions.merge(conditions)
        return False

    def _meets_template(self, template: Template) -> bool:
        parameters = {parameter.name.lower(): parameter for parameter in self._contract.parameters}
        for name, limits in template.parameters.items():
            if name not in parameters or not is_within_limits(
                self._contract.computation, name, get_python_value(parameters[name]), limits
            ):
                self.notes.append(f"${name} is outside the limits of template {template.name!r}")
                return False
            if not keeps_limit_kind(self._contract.computation, parameters[name], limits):
                self.notes.append(
                    f"${name} has the type {parameters[name].type}, which could evade the limits "
                    f"of template {template.name!r}"
                )
                return False
        return self._evaluate_when(template) and self._allows_standing(template)

    def _evaluate_when(self, entry: Rule | Template) -> bool:
        if entry.when is None:
            return True
        expression = remove_comments(entry.when)
        action = entry.action if isinstance(entry, Rule) else "approve"
        try:
            is_match = self._evaluate_expression(expression)
        except EvaluationError:
            if action == "reject" and self._matches_converted(expression):
                return True
            raise
        is_passed = is_match == (action == "approve") and not self.ambiguous_names
        if is_passed and (names := self._list_evading_floats(expression, is_match=is_match)):
            self.ambiguous_names, self.is_unknown = names, not is_match
            return True
        if "template_hash" not in expression:
            return is_match
        current_hash = self._get_variable(_TEMPLATE_HASH)
        if current_hash in expression or (is_match and action == "reject"):
            return is_match
        if not is_match and action == "approve" and entry.conditions == Conditions():
            return False
        # A change of columns or tokens must not lift the restriction of an outdated hash.
        updated = expression
        for outdated_hash in find_same_text_hashes(expression, self._contract):
            updated = updated.replace(outdated_hash, current_hash)
        if updated == expression or self._evaluate_expression(updated) == is_match:
            return is_match
        self.ambiguous_names = [_TEMPLATE_HASH]
        return True

    def _list_evading_floats(self, expression: str, *, is_match: bool) -> list[str]:
        """P1: return the floats that `expression` may test as integers, unlike the SQL."""
        if "parameters" not in expression:
            return []
        written = respell_parameters(self._get_variable(_PARAMETERS), expression)
        resolved = resolve_presence_tests(expression, written)

        def passes_test(name: str, value: float) -> bool:
            reading = written | {key: value for key in written if key.lower() == name.lower()}
            with suppress(EvaluationError):
                return self._evaluate_reading(expression, reading) == is_match
            return False

        names = [
            f"${item.name}"
            for item in self._contract.parameters
            if may_evade_integer_test(
                self._contract.computation,
                item,
                self._conversions.get(item.name.lower(), ()),
                partial(passes_test, item.name),
            )
            and reads_parameters(resolved, [item.name.lower()], ignores_float_tests=True)
        ]
        if names:
            # CEL cannot read this map, so only a `when` that other fields decide has a value.
            with suppress(EvaluationError):
                self._evaluate_reading(resolved, {"": object()})
                return []
        return names

    def _evaluate_reading(self, expression: str, parameters: dict[str, Any]) -> bool:
        values = {name: convert_decimals(value) for name, value in parameters.items()}
        return RULE_DIALECT.evaluate_expression(
            expression, lambda name: values if name == _PARAMETERS else self._get_variable(name)
        )

    def _may_differ(self, expression: str, written: dict[str, Any], *, is_match: bool) -> bool:
        """Return whether a value that the SQL may read for `written` changes `is_match`."""
        computation, conversions = self._contract.computation, self._conversions
        for reading in iter_typed_readings(written, expression, computation, conversions):
            with suppress(EvaluationError):  # The rule needs another type than this reading has.
                if self._evaluate_reading(expression, reading) != is_match:
                    return True
        readings = iter_possible_readings(written, expression, computation, conversions)
        return any(self._evaluate_reading(expression, item) != is_match for item in readings)

    def _matches_converted(self, expression: str) -> bool:
        """Return whether `expression`, which fails on the written values, holds for a reading."""
        written = respell_parameters(self._get_variable(_PARAMETERS), expression)
        for reading in chain(iter_readings(written, expression), iter_number_readings(written)):
            with suppress(EvaluationError):
                if self._evaluate_reading(expression, reading):
                    return True
        return False

    def _evaluate_expression(self, expression: str) -> bool:
        evaluate_with = partial(self._evaluate_reading, expression)
        if "parameters" not in expression:
            return evaluate_with({})
        written = respell_parameters(self._get_variable(_PARAMETERS), expression)
        is_match = evaluate_with(written)
        for reading in iter_readings(written, expression):
            names = [name for name in written if reading[name] is not written[name]]
            try:
                if evaluate_with(reading) == is_match:
                    continue
            except EvaluationError:
                # A rule that fails on a number in place of a Boolean takes it for a Boolean.
                booleans = {name: written[name] for name in names if is_boolean(written[name])}
                with suppress(EvaluationError):
                    if booleans and evaluate_with(reading | booleans) == is_match:
                        continue
                self.is_unknown = not is_match
            self.ambiguous_names = [f"${name}" for name in names]
            return True
        with suppress(EvaluationError):
            if not self._may_differ(expression, written, is_match=is_match):
                return is_match
        self.is_unknown = not is_match
        names = [name for name in written if name in expression] or list(written)
        self.ambiguous_names = [f"${name}" for name in names]
        return True

    def _get_variable(self, name: str) -> Any:
        if name not in self._variables:
            _, compute_value = VARIABLES[name]
            self._variables[name] = compute_value(self._contract, self._member)
        return self._variables[name]


def _find_subject_violations(
    contract: Contract, member: str, policy: Policy, tables: list[str]
) -> list[str]:
    return [
        f"{member} measures the groups of table {schema.table} by the subject column {subject}, "
        f"but the contract names {schema.subject or 'none'}; submit the contract again"
        for schema in contract.computation.tables
        if schema.owner in (None, member)
        and schema.table in tables
        and (subject := policy.get_subject(schema.table)) is not None
        and subject != (schema.subject or "").lower()
    ]


def _find_key_flow_violations(contract: Contract, member: str, policy: Policy) -> list[str]:
    return [
        f"{member} sets min_group_size for table {table}, so its column "
        f"{flow.source_column.name} cannot be in share_join_keys"
        for flow in contract.get_key_flows(member)
        for table in [contract.flows.get_fragment(flow.source_fragment).table]
        if (policy.get_min_group_size(table) or 1) > 1
    ]


def _find_column_violations(contract: Contract, member: str, policy: Policy) -> list[str]:
    violations = []
    for (table, column), uses in get_column_uses(contract, member).items():
        allowed = policy.get_allowed_uses(table, column)
        if allowed is None or "output" in allowed:  # Any other use discloses less than output
            continue
        denied = [use for use in uses if use not in allowed]
        if not uses and not allowed and column != policy.get_subject(table):
            denied = ["release"]
        if denied:
            violations.append(
                f"{member} does not allow the use {' or '.join(denied)} of column "
                f"{table}.{column} (allowed: {', '.join(allowed) or 'none'})"
            )
    return violations
