"""No change that one officer may apply gives any contract a weaker outcome."""

import copy
import random
from itertools import product

import pytest
from msgspec.structs import replace

from consentry.contracts.hashes import get_function_hash, get_template_hash
from consentry.ir.plan import GroupGuard
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_review
from consentry.policy.loosening import list_loosenings
from consentry.wire.contract import Conditions, Function
from tests.support.policies import create_contract, create_key_flow_contract

MEMBER = "bank_02"
ACTIONS = ("approve", "review", "reject")
FUNCTION = Function("compute", "")
TOTAL_EXPRESSIONS = [
    "true",
    'contract.purpose == "fraud_investigation"',
    '"bank_09" in contract.recipients',
    "size(contract.join_keys) > 0",
    'contract.purpose in ["a", "b"] || !contract.purpose.startsWith("fraud")',
]
FAILING_EXPRESSIONS = [
    "contract.parameters.days > 90",
    '"join" in contract.column_uses.amount',
    'contract.recipients [1] == "bank_09"',
    "bool(contract.purpose)",
]
CONDITIONS = [{}, {}, {"max_result_rows": 10}, {"max_result_rows": 5}, {"min_group_size": 5}]
USES = [[], ["output"], ["output", "join"], ["join"], ["aggregate"], ["aggregate", "join"]]
QUERY_USES = {"account_id": ("join",), "amount": ("aggregate",)}
# By statement: whether its form is safe, as the planner would answer a `FormRequest`.
FORMS = {
    "safe": lambda request: True,
    "unsafe": lambda request: False,
    "weights": lambda request: ("transactions", "account_id") in request.join_columns,
    "distinct": lambda request: ("transactions", "amount") not in request.aggregate_only_columns,
}
VARIANTS = [
    {},
    {"values": {"days": 7}},
    {"values": {"days": 100}, "recipients": ("bank_01", "bank_09")},
    {"purpose": "marketing"},
    {"function": FUNCTION},
    {"conditions": Conditions(pre=("input.row_count > 1",))},
]
TEMPLATE_HASHES = [get_template_hash(create_contract(sql=sql)) for sql in ("safe", "unsafe")]


def list_contracts(policy):
    """Return the same drafts for every policy, as a requester plans them from its catalog."""
    has_guard = policy.has_min_group_size("transactions")
    fields = {
        "subject": policy.get_subject("transactions"),
        "group_guard": GroupGuard(((None, "transactions"),)) if has_guard else None,
    }
    contracts = [
        create_contract(sql=sql, uses=QUERY_USES, **fields, **variant)
        for sql, variant in product(FORMS, VARIANTS)
    ]
    fields["group_guard"] = GroupGuard(((MEMBER, "transactions"),)) if has_guard else None
    return [*contracts, create_key_flow_contract(sql="unsafe", **fields)]


def list_outcomes(policy):
    outcomes = []
    for contract in list_contracts(policy):
        evaluation = evaluate_contract(contract, MEMBER, policy)
        if request := evaluation.form_request:
            is_safe = FORMS[contract.computation.queries[0][1]](request)
            evaluation = evaluate_contract(contract, MEMBER, policy, None if is_safe else "unsafe")
        if evaluation.action == "review":
            evaluation = replace(evaluate_review(contract, MEMBER, policy), action="review")
        outcomes.append(evaluation)
    return outcomes


def change_policy(generator, document):
    """Return a copy of `document` with one random edit."""
    document, choose = copy.deepcopy(document), generator.choice
    rule = {
        "when": choose(TOTAL_EXPRESSIONS * 2 + FAILING_EXPRESSIONS),
        "action": choose(("approve", *ACTIONS)),
        "conditions": choose(CONDITIONS),
        "allow_join_keys": choose([False, True]),
        "function_hashes": choose(
            [[], [], [get_function_hash(create_contract(function=FUNCTION))]]
        ),
    }
    template = {
        "hash": choose(TEMPLATE_HASHES),
        "when": choose([None, None, None, *TOTAL_EXPRESSIONS[:2], FAILING_EXPRESSIONS[0]]),
        "conditions": choose(CONDITIONS),
        "parameters": choose([{}, {"days": {"max": 30}}, {"days": {"max": 200}}]),
    }
    field = choose(["rules", "rules", "rules", "templates", "tables", "tables"])
    if field == "tables":
        name = choose(["transactions", "transactions", "*"])
        limits = document["tables"].setdefault(name, {})
        key = choose(["columns", "columns", "min_group_size", "subject"])
        if key == "min_group_size":
            limits[key] = choose([None, 5, 9])
        elif key == "subject" and name != "*":
            limits[key] = choose([None, *QUERY_USES])
        else:
            limits.setdefault("columns", {"*": ["output"]})[choose([*QUERY_USES])] = choose(USES)
        return document
    entries, entry = document[field], rule if field == "rules" else template
    operation = choose(["insert", "insert", "edit", "edit", "remove"]) if entries else "insert"
    if operation == "insert":
        name = f"{field}_{generator.getrandbits(32)}"
        entries.insert(generator.randint(0, len(entries)), entry | {"name": name})
    elif operation == "remove":
        entries.remove(choose(entries))
    else:
        key = choose([*entry, "action" if field == "rules" else "parameters"])
        choose(entries)[key] = entry[key]
    return document


@pytest.mark.parametrize("seed", range(4))
def test_tightening_gives_no_contract_a_weaker_outcome(seed):
    generator, stricter_count = random.Random(seed), 0
    for _ in range(60):
        document = {"trusted_escrows": ["*"], "tables": {}, "rules": [], "templates": []}
        for _ in range(generator.randint(2, 12)):
            document = change_policy(generator, document)
        old = parse_policy(document)
        old_outcomes = list_outcomes(old)
        for _ in range(25):
            changed = change_policy(generator, document)
            if generator.random() < 0.3:
                changed = change_policy(generator, changed)
            new = parse_policy(changed)
            if new == old or list_loosenings(old, new):
                continue
            for before, after in zip(old_outcomes, list_outcomes(new), strict=True):
                context = (document, changed, before, after)
                assert ACTIONS.index(after.action) >= ACTIONS.index(before.action), context
                stricter_count += after.action != before.action
                conditions = after.conditions
                if (after.rule or "").startswith("templates"):  # Its SQL has been reviewed
                    conditions = replace(conditions, strict_groups=True)
                if after.action == before.action:
                    assert conditions.merge(before.conditions) == conditions, context
    assert stricter_count > 500


@pytest.mark.parametrize("when", TOTAL_EXPRESSIONS + FAILING_EXPRESSIONS)
def test_reject_rule_before_another_is_a_loosening_only_if_it_can_fail(when):
    rules = [{"name": "old", "when": "true", "action": "reject"}]
    new = parse_policy({"rules": [{"name": "new", "when": when, "action": "reject"}, *rules]})
    changes = list_loosenings(parse_policy({"rules": rules}), new)
    assert bool(changes) == (when in FAILING_EXPRESSIONS)


def test_review_in_place_of_approve_is_a_loosening_before_a_reject_rule():
    reject = {"name": "keys", "when": "size(contract.join_keys) > 0", "action": "reject"}
    old, new = (
        parse_policy({"rules": [{"name": "all", "when": "true", "action": action}, reject]})
        for action in ("approve", "review")
    )
    assert list_loosenings(old, new)


@pytest.mark.parametrize(
    "change", [{"columns": {"id": ["output", "join"]}}, {"subject": "id"}, {"subject": "balance"}]
)
def test_limit_that_admits_more_safe_forms_is_a_loosening(change):
    limits = {"min_group_size": 5, "columns": {"id": ["output"], "balance": ["aggregate"]}}
    old, new = (parse_policy({"tables": {"accounts": item}}) for item in (limits, limits | change))
    assert list_loosenings(old, new)
