"""A template hash approves its SQL only while its tables have the reviewed columns."""

import pytest
from msgspec.structs import replace

from consentry.contracts.hashes import compute_text_hash, get_template_hash
from consentry.ir.plan import Column, TableSchema
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract
from tests.support.policies import create_contract

JOIN = "FROM bank_03.requests r JOIN bank_02.accounts AS a ON r.number = a.id"
EXISTS = "FROM bank_02.accounts a WHERE EXISTS (FROM bank_03.requests r WHERE {})"
KEY_SQL = "FROM bank_02.accounts WHERE id IN (SELECT id FROM bank_03.requests)"


def create_variant(sql, *added_names, type_name="BIGINT"):
    """Return a contract whose table `requests` also has the columns `added_names`."""
    tables = tuple(
        TableSchema(owner, table, tuple(Column(name, type_name) for name in names))
        for owner, table, names in (
            ("bank_02", "accounts", ("id", "balance", "country")),
            ("bank_03", "requests", (*added_names, "number")),
        )
    )
    contract = create_contract(sql=sql, uses={})
    computation = replace(contract.computation, tables=(*contract.computation.tables, *tables))
    return replace(contract, computation=computation)


def list_actions(template_hash, contract):
    """Return the actions for `contract` of a template and of a rule with `template_hash`."""
    rule = {"name": "r", "when": f'contract.template_hash == "{template_hash}"'}
    policies = (
        parse_policy({"trusted_escrows": ["*"], key: [entry]})
        for key, entry in (
            ("templates", {"name": "t", "hash": template_hash}),
            ("rules", rule | {"action": "approve"}),
        )
    )
    return [evaluate_contract(contract, "bank_02", policy).action for policy in policies]


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        (KEY_SQL, "id"),
        (KEY_SQL, "ID"),
        (EXISTS.format("a.balance > 9"), "a"),
        (EXISTS.format('"Country" = 1'), "country"),
        (f'SELECT 1 AS "net sum" {JOIN} ORDER BY -"net sum"', "net sum"),
        (f"SELECT 1 AS sum€ {JOIN} ORDER BY -sum€", "sum€"),
        (f"WITH j AS (SELECT r.*, a.country {JOIN}) SELECT j.country FROM j", "country"),
        ("SELECT (SELECT max(a.id) FROM bank_03.requests a) FROM bank_02.accounts a", "id"),
        ("FROM bank_02.accounts NATURAL JOIN bank_03.requests", "country"),
        (f"SELECT COLUMNS('bal.*') {JOIN}", "ballot"),
        (f"SELECT r.*, a.id, a.balance {JOIN} ORDER BY 3 LIMIT 1", "note"),
        (f"SELECT a.country FROM (SELECT r.*, a.country {JOIN}) a", "country"),
        (f"SELECT id_1 FROM (SELECT r.*, a.id, a.balance AS id {JOIN})", "id"),
    ],
)
def test_added_or_dropped_column_that_a_name_can_bind_to_goes_to_review(sql, name):
    variants = create_variant(sql), create_variant(sql, name)
    for reviewed, changed in (variants, variants[::-1]):
        assert list_actions(get_template_hash(reviewed), reviewed) == ["approve", "approve"]
        assert list_actions(get_template_hash(reviewed), changed) == ["review", "review"]


@pytest.mark.parametrize("name", ["note", "balance", "id", "total", "accounts", "se", "bal"])
def test_any_added_column_changes_the_hash(name):
    sql = f"SELECT sum(a.balance) AS total {JOIN} WHERE a.country = 'se' -- note"
    assert get_template_hash(create_variant(sql, name)) != get_template_hash(create_variant(sql))


@pytest.mark.parametrize("item", ["unnest(s)", "s.*", "s.x"])
def test_hash_covers_the_fields_of_a_struct(item):
    sql = KEY_SQL.replace("bank_03.requests", f"(SELECT {item} FROM bank_03.requests)")
    type_names = ("STRUCT(x BIGINT)", "STRUCT(x BIGINT, id BIGINT)")
    variants = (create_variant(sql, "s", type_name=name) for name in type_names)
    assert len(set(map(get_template_hash, variants))) == 2


def test_stored_hash_approves_only_if_it_covers_the_columns():
    contract = create_variant(KEY_SQL, "id")
    for stored_hash, expected_action in (
        ("45fc47683b33ccad7f3ba7cad18576ebce266bd34b9d2b85d5ccc92ad2beebc6", "review"),  # 0.4.0
        ("45fc47683b33ccad7f3ba7cad18576ebd9141070853e74143c9253beb8cec61e", "approve"),  # 0.5.0
    ):
        assert list_actions(stored_hash, contract) == [expected_action] * 2
        assert list_actions(stored_hash, create_variant(JOIN, "id")) == ["review", "review"]


def test_added_column_goes_to_review_under_a_text_hash():
    text_hash = compute_text_hash(create_variant(KEY_SQL))
    assert list_actions(text_hash, create_variant(KEY_SQL, "id")) == ["review", "review"]


@pytest.mark.parametrize(
    ("reviewed_type", "changed_type"),
    [
        ("BIGINT", "DECIMAL(21,2)"),
        ("BIGINT", "DECIMAL(20,0)"),
        ("INTEGER", "DOUBLE"),
        ("DECIMAL(18,2)", "DECIMAL(22,6)"),
        ("BIGINT", "VARCHAR"),
        ("INTEGER", "BIGINT"),  # TRY returns a product that overflowed before
        ("DECIMAL(38,0)", "DECIMAL(18,0)"),  # A UNION no longer rounds its other branch
    ],
)
def test_hash_covers_the_exact_type(reviewed_type, changed_type):
    template_hash = get_template_hash(create_variant(KEY_SQL, type_name=reviewed_type))
    changed = create_variant(KEY_SQL, type_name=changed_type)
    assert list_actions(template_hash, changed) == ["review", "review"]


def test_hash_covers_the_columns_that_a_star_reads_from_an_alliance_table():
    def create_star_contract(*names):
        uses = dict.fromkeys(names, ("output",))
        contract = create_contract(sql="FROM alliance.transactions", uses=uses)
        table = TableSchema(None, "transactions", tuple(Column(name, "BIGINT") for name in names))
        return replace(contract, computation=replace(contract.computation, tables=(table,)))

    template_hash = get_template_hash(create_star_contract("id"))
    assert list_actions(template_hash, create_star_contract("id")) == ["approve", "approve"]
    assert list_actions(template_hash, create_star_contract("id", "amount")) == ["review", "review"]


@pytest.mark.parametrize(
    ("branch", "type_template"),
    [
        ("SELECT r.number FROM bank_03.requests r", "{}"),
        ("SELECT * FROM bank_03.requests", "{}"),
        ("SELECT r.x FROM bank_03.requests r(x)", "{}"),
        ("SELECT r.number.x FROM bank_03.requests r", "STRUCT(x {})"),
    ],
)
def test_hash_covers_the_type_of_a_united_column(branch, type_template):
    rows = f"(SELECT a.balance FROM bank_02.accounts a UNION ALL {branch})"
    contract = create_variant(f"SELECT u.balance // 100 FROM {rows} u")

    def replace_requests_type(type_name):
        *others, requests = contract.computation.tables
        columns = (Column("number", type_template.format(type_name)),)
        tables = (*others, replace(requests, columns=columns))
        return replace(contract, computation=replace(contract.computation, tables=tables))

    reviewed, changed = map(replace_requests_type, ("BIGINT", "DOUBLE"))
    assert list_actions(get_template_hash(reviewed), changed) == ["review", "review"]


def test_hash_covers_the_order_of_columns_that_are_read_by_index():
    sql = "SELECT x FROM alliance.transactions t(x, y) WHERE y IS NOT NULL"

    def create_ordered_contract(first_name, second_name):
        contract = create_contract(
            sql=sql, uses={first_name: ("output",), second_name: ("filter",)}
        )
        columns = (Column(first_name, "BIGINT"), Column(second_name, "BIGINT"))
        tables = (TableSchema(None, "transactions", columns),)
        return replace(contract, computation=replace(contract.computation, tables=tables))

    template_hash = get_template_hash(create_ordered_contract("id", "amount"))
    changed = create_ordered_contract("amount", "id")
    assert list_actions(template_hash, changed) == ["review", "review"]
