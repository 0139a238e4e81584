import pytest
from msgspec.structs import replace

from consentry.contracts.description import describe_flows, summarize_contract
from consentry.contracts.drafts import parse_draft, validate_contract
from consentry.contracts.hashes import get_template_hash
from consentry.model.errors import InvalidContractError
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_review
from consentry.wire.contract import Conditions, ReuseTerms
from consentry.wire.views import SharedKeys
from tests.support.policies import create_contract, create_key_flow_contract

CONTRACT = create_key_flow_contract()
RULE = {"name": "all", "when": "true", "action": "approve"}
DRAFT = {"purpose": "p", "owners": "bank_01", "sql": "SELECT 1", "share_join_keys": "t.id"}


def create_policy(**fields):
    return parse_policy({"trusted_escrows": ["*"], **fields})


@pytest.mark.parametrize("member", CONTRACT.approvers)
def test_rule_approves_join_keys_only_if_it_allows_them(member):
    evaluation = evaluate_contract(CONTRACT, member, create_policy(rules=[RULE]))
    assert evaluation.action == "review"
    assert "allow_join_keys" in evaluation.message
    policy = create_policy(rules=[RULE | {"allow_join_keys": True}])
    assert evaluate_contract(CONTRACT, member, policy).action == "approve"


def test_rejecting_rule_needs_no_opt_in():
    policy = create_policy(rules=[RULE | {"action": "reject"}])
    assert evaluate_contract(CONTRACT, "bank_02", policy).action == "reject"


def test_template_of_the_same_sql_does_not_approve_join_keys():
    policy = create_policy(templates=[{"name": "t", "hash": get_template_hash(create_contract())}])
    assert evaluate_contract(create_contract(), "bank_02", policy).action == "approve"
    assert evaluate_contract(CONTRACT, "bank_02", policy).action == "review"


def test_rule_sees_the_own_keys_and_their_receivers():
    when = (
        'contract.join_keys == ["transactions.account_id"] '
        '&& contract.join_key_receivers == ["bank_03"]'
    )
    policy = create_policy(rules=[RULE | {"when": when, "allow_join_keys": True}])
    actions = [evaluate_contract(CONTRACT, owner, policy).action for owner in CONTRACT.owners]
    assert actions == ["approve", "review"]


@pytest.mark.parametrize("limits", [{"min_group_size": 2}, {"columns": {"account_id": ["join"]}}])
def test_table_limits_of_the_source_bind_its_officers(limits):
    policy = create_policy(tables={"transactions": limits})
    assert evaluate_review(CONTRACT, "bank_02", policy).reason == "policy_violation"
    assert evaluate_review(CONTRACT, "bank_03", policy, None).action == "approve"


def test_description_names_the_keys_and_their_receivers():
    source, target = describe_flows(CONTRACT)
    assert source.shared_keys == (SharedKeys("account_id", ("bank_03",)),)
    assert "values of account_id on to bank_03" in source.description
    assert (target.shared_keys, target.reduced_column) == ((), "account_id")
    (sentence,) = (item for item in summarize_contract(CONTRACT) if "join keys" in item)
    assert "bank_02.transactions.account_id" in sentence
    assert "to bank_03." in sentence


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"share_join_keys": "id"}, "expected table.column"),
        ({"share_join_keys": ["t.id", "T.ID"]}, "more than once"),
        ({"reuse": {"save": "step"}}, "cannot be combined with reuse"),
        ({"conditions": {"min_group_size": 2}}, "cannot be combined with min_group_size"),
    ],
)
def test_invalid_declaration_is_refused(fields, expected_message):
    assert parse_draft(DRAFT).share_join_keys == ("t.id",)
    with pytest.raises(InvalidContractError, match=expected_message):
        parse_draft(DRAFT | fields)


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"reuse": ReuseTerms(60, ("p",), ("bank_01",))}, "reuse"),
        ({"conditions": Conditions(min_group_size=2)}, "min_group_size"),
        ({"flows": replace(CONTRACT.flows, fragments=())}, "unknown fragment"),
        (
            {"computation": create_contract().computation},
            "requires computation.shared_join_keys",
        ),
    ],
)
def test_invalid_received_contract_is_refused(fields, expected_message):
    validate_contract(CONTRACT)
    with pytest.raises(InvalidContractError, match=expected_message):
        validate_contract(replace(CONTRACT, **fields))
