"""A run has the same outcome whether its rows are released afresh, retained or saved."""

import duckdb
import pytest

from tests.support.alliances import TIMEOUT_SECONDS, create_contract, create_policy

OWNERS, ESCROW = ("bank_01", "bank_02"), "bank_03"
RETENTION = {
    "table": "*",
    "columns": ["*"],
    "escrows": [ESCROW],
    "purposes": ["*"],
    "retention": "1h",
}
# bank_01 has a payment of an account of bank_02, whose own payment of it has no device.
TABLES = {
    "payments(id, account, device, amount, reference)": [
        "(1, 100, 7, 950, '4711'), (2, 200, 7, 990, '815')",
        "(3, 201, 8, 970, '4711'), (4, 200, NULL, 980, 'N/A')",
    ],
    "accounts(account, country)": ["(100, 'US'), (101, 'US')", "(200, 'CA'), (201, 'CA')"],
    "devices(device, platform)": ["(7, 'ios')", "(8, 'android')"],
}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = create_policy(retained_inputs=[RETENTION])
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, policy=policy, synthetic_row_count=0
    )
    with duckdb.connect(config={"threads": 1}) as connection:
        for declaration, owner_rows in TABLES.items():
            for owner, rows in zip(OWNERS, owner_rows, strict=True):
                table = connection.sql(f"FROM (VALUES {rows}) {declaration}").to_arrow_table()
                alliance.connect(owner, "admin").load_table(declaration.partition("(")[0], table)
    return alliance


def fetch_column(analyst, sql, **fields):
    contract = create_contract(sql=sql, owners=list(OWNERS), escrows=[ESCROW], **fields)
    return analyst.submit(contract).fetch_result(timeout_seconds=TIMEOUT_SECONDS)[0].to_pylist()


def test_key_check_sees_only_the_rows_of_a_fresh_release(analyst):
    sql = (
        "SELECT id, country, platform FROM alliance.payments JOIN alliance.accounts "
        "USING (account) JOIN alliance.devices USING (device) WHERE amount >= 900 ORDER BY 1"
    )
    assert fetch_column(analyst, sql) == [1, 2, 3]


def test_retained_rows_without_a_join_key_are_not_evaluated(analyst):
    sql = (
        "SELECT max(score) FROM (SELECT device, avg(reference::INTEGER) AS score "
        "FROM alliance.payments GROUP BY 1) JOIN alliance.devices USING (device)"
    )
    assert fetch_column(analyst, sql) == [4711]


def test_run_is_delivered_if_the_records_of_its_steps_exceed_one_ledger_write(analyst):
    labels = [f"step_{index}" for index in range(24)]
    ctes = ", ".join(f"{label} AS (FROM bank_01.payments WHERE id IN $ids)" for label in labels)
    sql = f"WITH {ctes} SELECT count(*) FROM (FROM {' UNION ALL FROM '.join(labels)})"
    parameters = {"ids": [1, *range(10**11, 10**11 + 15_000)]}
    fields = {"purpose": "fraud_many_steps", "parameters": parameters, "reuse": {"save": labels}}
    assert fetch_column(analyst, sql, **fields) == [24]


def test_run_is_recomputed_if_it_fails_on_the_rows_of_a_saved_step(analyst):
    saving_sql = "WITH recent AS (FROM alliance.payments) SELECT count(*) FROM recent"
    fields = {"purpose": "fraud_reuse"}
    assert fetch_column(analyst, saving_sql, reuse={"save": ["recent"]}, **fields) == [4]
    sql = (
        "WITH known AS MATERIALIZED (SELECT id, reference::BIGINT AS payee "
        "FROM alliance.payments JOIN alliance.devices USING (device)) "
        "SELECT id, (SELECT count(*) FROM known) FROM known WHERE payee = 4711 ORDER BY 1"
    )
    assert fetch_column(analyst, sql, **fields) == [1, 3]
