"""A table is replaced, with its columns in another order, while a contract awaits its review."""

import pyarrow
import pytest

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    wait_for_review,
)


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=1, nodes_per_bank=1, policy=create_policy(), synthetic_row_count=0
    )


@pytest.mark.parametrize(
    ("sql", "reads_by_position"),
    [
        ("SELECT 1 AS a, 2 AS b UNION ALL SELECT * FROM bank_01.payments", True),
        ("SELECT a - b FROM alliance.payments t(a, b)", True),
        ("SELECT #1 - #2 FROM bank_01.payments", True),
        ("SELECT t::VARCHAR FROM bank_01.payments t", True),
        ("SELECT payer - payee FROM bank_01.payments", False),
    ],
)
def test_run_is_refused_if_it_reads_moved_columns_by_position(
    alliance, analyst, sql, reads_by_position
):
    admin, officer = (alliance.connect("bank_01", role) for role in ("admin", "officer"))
    rows = pyarrow.table({"payer": [5], "payee": [6]})
    admin.load_table("payments", rows, "replace")
    fields = {"purpose": "review", "owners": ["bank_01"], "escrows": ["bank_01"]}
    run = analyst.submit(create_contract(sql=sql, **fields))
    wait_for_review(officer, run)
    admin.load_table("payments", rows.select(["payee", "payer"]), "replace")
    officer.approve(run.contract_id)
    if reads_by_position:
        assert_refused(run, "input_unavailable", "bank_01")
    else:
        assert run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)[0].to_pylist() == [-1]
