import pytest

from consentry.model.errors import InvalidPolicyError
from consentry.policy.document import parse_policy
from consentry.policy.names import check_names

COLUMNS_BY_TABLE = {"accounts": ["Customer_Name", "balance"], "payments": ["amount"]}
MEMBERS = ["bank_01", "bank_02"]


def create_rules(when, **fields):
    return {"rules": [{"name": "rule", "when": when, "action": "reject", **fields}]}


def check_document(document):
    check_names(parse_policy(document), COLUMNS_BY_TABLE, MEMBERS)


@pytest.mark.parametrize(
    ("document", "unknown_name"),
    [
        ({"trusted_escrows": ["bank_2"]}, "bank_2"),
        ({"host_for": ["*", "bank_03"]}, "bank_03"),
        ({"tables": {"acounts": {"columns": {"balance": []}}}}, "acounts"),
        ({"tables": {"accounts": {"columns": {"amount": []}}}}, "accounts.amount"),
        ({"tables": {"*": {"columns": {"custmer_name": [], "*": ["output"]}}}}, "*.custmer_name"),
        ({"tables": {"accounts": {"subject": "customer"}}}, "accounts.customer"),
        (create_rules('"bank_9" in contract.recipients'), "bank_9"),
        (create_rules("contract.requester in ['bank_01', 'Bank_02']"), "Bank_02"),
        (create_rules('contract.owners.exists(o, o == "bank_1")'), "bank_1"),
        (create_rules('["bank_1"].exists(m, m in contract.escrows)'), "bank_1"),
        (create_rules('"acounts" in contract.tables'), "acounts"),
        (create_rules('"accounts.name" in contract.columns'), "accounts.name"),
        (create_rules('"output" in contract.column_uses["acounts.balance"]'), "acounts.balance"),
        (create_rules("true", conditions={"pre": ["input.tables.pay.row_count > 9"]}), "pay"),
    ],
)
def test_unknown_name_is_refused_unless_it_is_intended(document, unknown_name):
    with pytest.raises(InvalidPolicyError) as exception_info:
        check_document(document)
    assert repr(unknown_name) in str(exception_info.value)
    check_document(document | {"intended_names": [unknown_name]})


def test_existing_names_and_other_literals_are_accepted():
    when = (
        'contract.purpose == "x" && "accounts.customer_name" in contract.columns && "filter" in '
        'contract.column_uses["payments.amount"] && contract.requester_user == "ann"'
    )
    tables = {"ACCOUNTS": {"subject": "customer_NAME"}, "*": {"columns": {"amount": [], "*": []}}}
    check_document({"trusted_escrows": ["*", "bank_02"], "tables": tables, **create_rules(when)})
    with pytest.raises(InvalidPolicyError, match="did you mean 'accounts'"):
        check_document({"tables": {"acounts": {}}})
