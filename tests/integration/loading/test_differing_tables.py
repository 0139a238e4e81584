from decimal import Decimal

import pyarrow as pa
import pytest

from consentry import InvalidContractError, RefusedError

SCHEMAS = {
    "bank_01": {"id": "INTEGER", "amount": "DECIMAL(15,2)", "branch": "BIGINT"},
    "bank_02": {"id": "BIGINT", "amount": "DECIMAL(18,4)", "branch": "VARCHAR"},
}
ROWS = {
    "bank_01": {"id": [1, 2], "amount": ["10.25", "-1"], "branch": [7, 8], "note": [None, None]},
    "bank_02": {"id": [2**40], "amount": ["10.2501"], "branch": ["north"], "note": ["x"]},
}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)
    for bank, schema in SCHEMAS.items():
        alliance.connect(bank, "admin").load_table("payments", pa.table(ROWS[bank]), schema=schema)
    return alliance


def submit(alliance, sql, owners=tuple(SCHEMAS), **fields):
    contract = {"title": "Check", "purpose": "fraud_investigation", "owners": list(owners)}
    return alliance.connect("bank_01").submit({**contract, "sql": sql, **fields})


@pytest.mark.parametrize("owners", [tuple(SCHEMAS), tuple(SCHEMAS)[::-1]])
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT sum(amount) FROM alliance.payments", [(Decimal("19.5001"),)]),
        ("SELECT id FROM alliance.payments WHERE amount > 10.25", [(2**40,)]),
        ("SELECT id FROM alliance.payments WHERE amount = 10.25", [(1,)]),
        ("SELECT id FROM alliance.payments WHERE id < 10000000000 AND amount < 0", [(2,)]),
        ("SELECT count(*), count(note) FROM (SELECT * FROM alliance.payments)", [(3, 1)]),
        (
            "SELECT * EXCLUDE (branch, _owner) FROM alliance.payments ORDER BY id",
            [(1, Decimal("10.25"), None), (2, Decimal(-1), None), (2**40, Decimal("10.2501"), "x")],
        ),
        (
            "SELECT branch FROM bank_01.payments JOIN (SELECT min(id) id FROM alliance.payments) "
            "USING (id)",
            [(7,)],
        ),
    ],
)
def test_types_are_united_and_unread_columns_may_differ(alliance, owners, sql, expected):
    rows = submit(alliance, sql, owners).fetch_result(60).to_pylist()
    assert [tuple(row.values()) for row in rows] == expected


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM alliance.payments",
        "SELECT id FROM alliance.payments WHERE branch = 7",
        "SELECT id FROM alliance.payments ORDER BY branch LIMIT 1",
        "SELECT count(branch) FROM alliance.payments",
        "SELECT upper(branch) FROM alliance.payments",
        "SELECT count(*) FROM (SELECT DISTINCT * FROM alliance.payments)",
        "SELECT count(*) FROM alliance.payments NATURAL JOIN bank_01.payments AS own",
    ],
)
def test_reading_a_conflicting_column_names_both_banks_and_types(alliance, sql):
    message = "payments.branch is BIGINT at bank_01 but VARCHAR at bank_02"
    with pytest.raises(InvalidContractError, match=message):
        submit(alliance, sql)


def test_owner_refuses_a_contract_whose_type_would_round_its_values(alliance):
    admin = alliance.connect("bank_02", "admin")
    admin.load_table("fees", pa.table({"fee": [1]}))
    run = submit(alliance, "SELECT fee FROM alliance.fees", ["bank_02"], max_runs=2)
    assert run.fetch_result(60).num_rows == 1
    admin.load_table("fees", pa.table({"fee": [1.5]}), "replace")
    with pytest.raises(RefusedError, match=r"bank_02.fees.fee is DOUBLE, but .* as BIGINT"):
        alliance.connect("bank_01").start_run(run.contract_id).fetch_result(60)
