"""A table of the requester cannot change what a template of another owner computes."""

import pyarrow
import pytest

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    create_contract,
    create_policy,
    wait_for_review,
    wait_until,
)

TABLE = pyarrow.table({"id": [1, 2], "status": ["active", "withdrawn"]})


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for bank, narrow in (("bank_01", TABLE.select(["id"])), ("bank_02", TABLE)):
        for name, table in (("customers", TABLE), ("consents", TABLE), ("narrow", narrow)):
            alliance.connect(bank, "admin").load_table(name, table)
    return alliance


@pytest.fixture
def submit_template(analyst, apply_policy):
    def submit(sql):
        owners = ["bank_01", "bank_02"]
        contract = create_contract(sql=sql, owners=owners, escrows=["bank_03"], parameters={})
        template = {"name": "reviewed", "hash": analyst.explain(contract).template_hash}
        apply_policy("bank_02", rules=[], templates=[template])
        return analyst.submit(contract)

    return submit


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE EXISTS (FROM alliance.{} s WHERE s.id = c.id AND status = 'active')",
        "NATURAL JOIN alliance.{}",
    ],
    ids=["subquery", "natural_join"],
)
def test_name_that_binds_to_another_table_needs_an_officer(alliance, submit_template, clause):
    sql = f"SELECT count(*) FROM alliance.customers c {clause}"
    assert submit_template(sql.format("consents")).fetch_result(TIMEOUT_SECONDS).num_rows == 1
    officer, run = alliance.connect("bank_02", "officer"), submit_template(sql.format("narrow"))
    wait_for_review(officer, run)
    assert "narrow.status" in officer.get_contract(run.contract_id).message


@pytest.mark.parametrize(
    ("sql", "expected_row_count"),
    [
        ("SELECT c.status FROM alliance.customers c JOIN alliance.narrow USING (id)", 8),
        ("SELECT count(*) AS statuses FROM (SELECT DISTINCT * FROM alliance.narrow)", 1),
        (
            "FROM alliance.narrow WHERE id IN "
            "(SELECT id FROM alliance.customers WHERE status = 'active')",
            2,
        ),
    ],
    ids=["only_valid_binding", "longer_name", "star"],
)
def test_omitted_column_without_another_binding_is_approved(
    submit_template, sql, expected_row_count
):
    assert submit_template(sql).fetch_result(TIMEOUT_SECONDS).num_rows == expected_row_count


@pytest.mark.parametrize(
    ("table", "condition"),
    [
        ("narrow", "status IN (SELECT status FROM {})"),
        ("consents", "EXISTS (FROM {} s WHERE s.id = c.id AND status = 'active')"),
    ],
    ids=["dropped", "added"],
)
def test_name_that_the_requester_can_rebind_needs_an_officer(
    alliance, submit_template, table, condition
):
    run = submit_template(
        f"SELECT c.id FROM bank_02.customers c WHERE {condition.format(f'bank_01.{table}')}"
    )
    officer = alliance.connect("bank_02", "officer")
    wait_for_review(officer, run)
    assert f"{table}.status" in officer.get_contract(run.contract_id).message


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE id IN (SELECT id FROM bank_01.narrow) AND status = 'active'",
        "WHERE id IN (SELECT id FROM bank_01.consents) AND status = 'active'",
        "WHERE EXISTS (FROM bank_01.consents s WHERE s.id = c.id AND s.status = 'active')",
        "JOIN (FROM bank_01.narrow) USING (id) WHERE status = 'active'",
    ],
)
def test_requester_table_without_another_binding_is_approved(submit_template, clause):
    run = submit_template(f"SELECT status FROM bank_02.customers c {clause}")
    assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"status": "active"}]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM alliance.narrow JOIN bank_01.consents USING (id) WHERE status = 'active'",
        "SELECT (SELECT status FROM alliance.narrow LIMIT 1) AS band "
        "FROM (SELECT id AS status FROM bank_02.customers)",
        "SELECT status, (SELECT status FROM bank_01.narrow LIMIT 1) AS band FROM bank_02.customers",
    ],
    ids=["joined_table", "other_type", "requester_table"],
)
def test_rebound_output_or_joined_column_needs_an_officer(alliance, submit_template, sql):
    officer, run = alliance.connect("bank_02", "officer"), submit_template(sql)
    wait_for_review(officer, run)
    assert "narrow.status" in officer.get_contract(run.contract_id).message


def test_added_column_with_the_name_of_a_join_key_needs_an_officer(submit_template):
    run = submit_template(
        "SELECT c.id FROM bank_02.customers c JOIN bank_02.consents USING (status) "
        "WHERE EXISTS (FROM bank_01.consents s WHERE s.id = c.id AND status = 'active')"
    )
    wait_until(
        lambda: run.get_status().is_finished or "review" in run.get_status().wait_reasons.values()
    )
    assert not run.get_status().is_finished


@pytest.mark.parametrize(
    ("owner", "table", "condition", "reviewed_columns", "changed_columns"),
    [
        ("bank_01", "bank_01.added", "id IN (SELECT id FROM {})", {}, {"id": [1]}),
        (
            "bank_01",
            "bank_01.dropped",
            "EXISTS (FROM {} WHERE c.status = 'withdrawn')",
            {"c": [{"status": "active"}]},
            {},
        ),
        (
            "bank_01",
            "alliance.completed",
            "EXISTS (FROM {} WHERE status = 'active')",
            {},
            {"status": ["active"]},
        ),
        (
            "bank_03",
            "bank_03.third",
            "EXISTS (FROM {} WHERE status = 'active')",
            {},
            {"status": ["active"]},
        ),
    ],
    ids=["added_key", "dropped_struct", "completed_share", "other_owner"],
)
def test_column_change_after_the_review_needs_an_officer(
    alliance, analyst, apply_policy, owner, table, condition, reviewed_columns, changed_columns
):
    def load_columns(bank, columns):
        rows = pyarrow.table({"number": [1], **columns})
        alliance.connect(bank, "admin").load_table(table.partition(".")[2], rows, mode="replace")

    def list_planned_columns():
        flows = analyst.explain(contract | {"sql": f"FROM {table}"}).flows
        return {column for flow in flows for column in flow.columns}

    sql = f"SELECT c.id FROM bank_02.customers c WHERE {condition.format(table)}"
    owners = [owner, "bank_02"]
    contract = create_contract(sql=sql, owners=owners, escrows=["bank_03"], parameters={})
    load_columns("bank_02", changed_columns)
    load_columns(owner, reviewed_columns)
    template = {"name": "reviewed", "hash": analyst.explain(contract).template_hash}
    apply_policy("bank_02", rules=[], templates=[template])
    load_columns(owner, changed_columns)
    wait_until(lambda: list_planned_columns() == {"number", *changed_columns})

    officer, run = alliance.connect("bank_02", "officer"), analyst.submit(contract)
    wait_for_review(officer, run)
    assert "gained or lost a column" in officer.get_contract(run.contract_id).message


@pytest.mark.parametrize(
    ("table", "items", "reviewed_columns", "changed_type"),
    [
        ("retyped", "balance // 100 * 100", {"balance": [1]}, pyarrow.decimal128(21, 2)),
        ("widened", "*", {}, pyarrow.int64()),
    ],
)
def test_reloaded_share_that_exposes_exact_values_needs_an_officer(
    alliance, analyst, apply_policy, table, items, reviewed_columns, changed_type
):
    def load_columns(bank, columns):
        rows = pyarrow.table({"number": [1], **columns})
        alliance.connect(bank, "admin").load_table(table, rows, mode="replace")

    sql, owners = f"SELECT {items} FROM alliance.{table}", ["bank_01", "bank_02"]
    contract = create_contract(sql=sql, owners=owners, escrows=["bank_03"], parameters={})
    load_columns("bank_02", {"balance": [1234]})
    load_columns("bank_01", reviewed_columns)
    reviewed_hash = analyst.explain(contract).template_hash
    apply_policy("bank_02", rules=[], templates=[{"name": "reviewed", "hash": reviewed_hash}])
    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).num_rows == 2
    load_columns("bank_01", {"balance": pyarrow.array([1]).cast(changed_type)})
    wait_until(lambda: analyst.explain(contract).template_hash != reviewed_hash)

    wait_for_review(alliance.connect("bank_02", "officer"), analyst.submit(contract))
