"""A table of the requester cannot change what a template of another owner computes."""

import pyarrow
import pytest

from tests.integration.consent.helpers import (
    TIMEOUT_SECONDS,
    create_contract,
    create_policy,
    wait_for_review,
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
        ("SELECT status FROM alliance.customers JOIN alliance.narrow USING (id)", 8),
        (
            "FROM alliance.narrow WHERE id IN "
            "(SELECT id FROM alliance.customers WHERE status = 'active')",
            2,
        ),
    ],
    ids=["only_valid_binding", "star"],
)
def test_omitted_column_without_another_binding_is_approved(
    submit_template, sql, expected_row_count
):
    assert submit_template(sql).fetch_result(TIMEOUT_SECONDS).num_rows == expected_row_count
