"""Lists that the nodes answer from indexes."""

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_purpose,
    wait_for_review,
)


def test_holdings_pages_merge_escrows_and_kinds(alliance, analyst, monkeypatch):
    sql = "WITH t AS (SELECT amount FROM alliance.transactions) SELECT sum(amount) AS total FROM t"
    saving = {"sql": sql, "parameters": {}, "reuse": {"save": ["t"]}, "purpose": create_purpose()}
    contracts = [create_contract(escrows=[escrow]) for escrow in ["bank_04", "bank_05"] * 2]
    runs = [analyst.submit(contract) for contract in [create_contract(**saving), *contracts]]
    assert {run.wait(TIMEOUT_SECONDS).state for run in runs} == {"ready"}
    officer = alliance.connect("bank_02", "officer")
    monkeypatch.setattr("consentry.client.session.PAGE_SIZE_MAX", 2)
    contract_ids = [run.contract_id for run in runs]
    holdings = [item for item in officer.list_holdings() if item.contract_id in contract_ids]
    assert [(item.kind, item.contract_id) for item in holdings if item.kind == "result"] == [
        ("result", contract_id) for contract_id in reversed(contract_ids)
    ]
    assert [item.label for item in holdings if item.kind == "intermediate"] == ["t"]


def test_indexed_audit_searches_equal_a_full_scan(alliance, analyst):
    analyst.submit(create_contract(escrows=["bank_02"])).fetch_result(TIMEOUT_SECONDS)
    run = analyst.submit(create_contract(purpose="marketing", owners=["bank_01"]))
    officer = alliance.connect("bank_01", "officer")
    wait_for_review(officer, run)
    officer.reject(run.contract_id, reason="not allowed")
    assert_refused(run, "rejected")
    for bank, field, value, expected_kinds in (
        ("bank_01", "kind", "rejection", {"rejection"}),
        ("bank_01", "table", "transactions", {"table_load", "release"}),
        ("bank_01", "destination", "bank_02", {"release"}),
        ("bank_02", "destination", "bank_01", {"delivery"}),
    ):
        auditor = alliance.connect(bank, "auditor")
        expected = [r for r in auditor.iter_audit_records() if getattr(r, field) == value]
        found = list(auditor.iter_audit_records(**{field: value}))
        assert [record.key for record in found] == [record.key for record in expected]
        assert expected_kinds <= {record.kind for record in found}


def test_run_search_matches_the_case_reference(analyst):
    run = analyst.submit(create_contract(case_reference="CASE-77"))
    analyst.submit(create_contract(case_reference="CASE-78"))
    assert [item.run_id for item in analyst.list_runs(search="case-77")] == [run.run_id]
