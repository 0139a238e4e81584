"""A new policy is refused if a rule compares a variable with a value that it cannot have."""

import pytest

from consentry.model.errors import InvalidPolicyError
from consentry.policy.document import parse_policy
from tests.unit.policy.test_names import check_document, create_rules

USES = 'contract.column_uses["accounts.balance"]'
LIST_FORMS = [
    "{value} in {variable}",
    "{variable} == [{valid}, {value}]",
    "{variable}.exists(item, item == {valid} || item == {value})",
    "{variable}.exists(item, {value} == item)",
    "{variable}.all(item, !(item in [{value}]))",
    "[{valid}, {value}].exists(item, item in {variable})",
    "{variable}[0] != {value}",
    "{variable} == [\n{value},  // it's blocked\n{valid}]",
    "{variable} == [{value}, {variable}[0]]",
    "{variable}.exists(x, x == {value}) && contract.approvers.exists(x, x == 'bank_01')",
    "{variable}.filter(x, x != {valid}).exists(y, (y) == ({value}))",
    "{value} in {variable} + {variable}",
    "{variable}.exists(x, x in {{{value}: 1.5}})",
    "{variable}[0] == (contract.reuse ? {valid} : r{value})",
]
# Each variable, with a value that it can have and values that it cannot
LIST_VARIABLES = {
    "contract.columns": ("accounts.balance", "*.balance", "accounts.*", "*", "balance", "A.b"),
    "contract.join_keys": ("accounts.balance", "*.balance", "accounts.Balance"),
    "contract.tables": ("accounts", "*", "bank_01.accounts", "Accounts"),
    "contract.recipients": ("bank_01", "*", "bank_*", "bank_01/analyst"),
    "contract.escrows": ("bank_01", "*"),
    "contract.run_parameters": ("days", "Days", "$days", "*"),
    "contract.attached_runs": ("cases", "attached.cases"),
    USES: ("output", "ouput", "Output", "*"),
}


def assert_refused(when, value):
    document = create_rules(when) | {"intended_names": [value]}
    parse_policy(document)  # A stored policy still opens
    with pytest.raises(InvalidPolicyError, match="can never match") as exception_info:
        check_document(document)
    assert repr(value) in str(exception_info.value)


@pytest.mark.parametrize("form", LIST_FORMS)
@pytest.mark.parametrize("variable", LIST_VARIABLES)
def test_impossible_item_is_refused(form, variable):
    valid, *values = LIST_VARIABLES[variable]
    fields = {"variable": variable, "valid": repr(valid)}
    check_document(create_rules(form.format(value=repr(valid), **fields)))
    for value in values:
        assert_refused(form.format(value=repr(value), **fields), value)


@pytest.mark.parametrize(
    ("form", "valid", "value"),
    [
        ("contract.requester == {}", "bank_01", "*"),
        ("contract.purpose == {}", "research", "*"),
        ("contract.columns.exists(c, c.startsWith({}))", "accounts.", "Accounts."),
        ("contract.columns.exists(c, c.endsWith({}))", "name", "Name"),
        ("contract.requester_user in [{}]", "team/ann", "bank_01/ann"),
        ("contract.partition_by != {}", "", "Payee_Bank"),
        ("contract.template_hash == {}", "0a" * 32, "0a0a0a0a"),
        ("contract.function_hash != {}", "", "0A" * 32),
        ("{} in contract.column_uses", "accounts.balance", "*.balance"),
        ("size(contract.column_uses[{}]) > 0", "accounts.balance", "*.balance"),
        ("contract.attached_frames[{}] > 9", "cases", "Cases"),
        ("contract.column_uses.exists(c, {} in contract.column_uses[c])", "join", "joins"),
    ],
)
def test_impossible_value_is_refused(form, valid, value):
    check_document(create_rules(form.format(repr(valid))))
    assert_refused(form.format(repr(value)), value)


@pytest.mark.parametrize(
    "when",
    [
        'contract.tables.exists(t, t + ".balance" in contract.columns)',
        'contract.reuse // was: contract.requester == "*"',
        '[contract.requester, contract.title] == ["bank_01", "*"]',
        '[contract.requester, "read"] == ["bank_01", "write"]',
        '[contract.requester, "read"] in [["bank_01", "read"], ["bank_02", "write"]]',
        'contract.tables.exists(x, contract.parameters.ids.exists(x, x == "A*"))',
        '(contract.reuse ? contract.requester : "none") == "none"',
        'contract.parameters.value in [null, 1u, -1, 2.5, b"*", {}, []]',
        " || ".join(['contract.requester == "bank_01"'] * 100),
        'contract.tables.exists(x, x == "accounts") && contract.owners.exists(x, x == "bank_01")',
        'contract.tables.exists(x, true) && contract.parameters.ids.exists(x, x == "A*")',
        'contract.columns.exists(c, c.startsWith("accounts.") && contract.title == "*")',
    ],
)
def test_other_literals_are_accepted(when):
    check_document(create_rules(when))


@pytest.mark.parametrize("name", ["customer_name", "*.customer_name"])
def test_suggestions_for_a_column_are_valid(name):
    any_table = 'contract.columns.exists(c, c.endsWith(".customer_name"))'
    with pytest.raises(InvalidPolicyError, match=r"'accounts\.customer_name'") as exception_info:
        check_document(create_rules(f"{name!r} in contract.columns"))
    assert any_table in str(exception_info.value)
    check_document(create_rules(any_table))
    with pytest.raises(InvalidPolicyError, match="custmer_name"):
        check_document(create_rules(any_table.replace("customer", "custmer")))


def test_field_selection_is_a_map_key():
    check_document(create_rules("has(contract.attached_frames.cases)"))
    assert_refused("has(contract.column_uses.name)", "name")


def test_misspelled_member_in_a_commented_list_is_refused():
    when = 'contract.requester in [\n"bank_1",  // sanctioned\n"bank_01"]'
    with pytest.raises(InvalidPolicyError, match="member 'bank_1'"):
        check_document(create_rules(when))
