"""With `tokenize`, the result stays the same, and the escrow never holds an identifier."""

import json
import subprocess
import sys
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest

from consentry import InvalidContractError, RefusedError
from tests.support.alliances import (
    apply_as_both_officers,
    assert_refused,
    create_policy,
    wait_for_review,
)
from tests.support.api.http_client import send_request

OWNERS = ["bank_01", "bank_02"]
ESCROW, OUTSIDER = "bank_04", "bank_03"
PREFIX = "PLANTED"
ACCOUNTS = [f"{PREFIX}-{'é' * (index % 3)}{index}" for index in range(40)]
PAYMENT_COUNT = 60_000  # At each owner. Their result has several chunks
SQL = """
    SELECT a.account, a.risk, count(DISTINCT p.payer) AS payer_count, sum(p.amount) AS total
    FROM alliance.payments p JOIN alliance.accounts a ON a.account = p.payee
    WHERE p.payer IN $payers OR a.risk = 0 GROUP BY 1, 2 ORDER BY total, risk
"""
CLEAR_CONTRACT = {
    "purpose": "fraud_investigation",
    "owners": OWNERS,
    "escrows": [ESCROW],
    "parameters": {"payers": ACCOUNTS[:3]},
    "sql": SQL,
}
CONTRACT = {**CLEAR_CONTRACT, "tokenize": ["payments.payer", "payments.payee"]}
ROWS_CONTRACT = {**CONTRACT, "parameters": {}, "sql": "FROM alliance.payments ORDER BY amount"}
TABLES = {"payments": {"tokenize": ["payer", "payee"]}}


def create_payments(index):
    numbers = range(index * PAYMENT_COUNT, (index + 1) * PAYMENT_COUNT)
    return pa.table(
        {
            "payer": [ACCOUNTS[n % 37] if n % 50 else None for n in numbers],
            "payee": [ACCOUNTS[n % 40] for n in numbers],
            "amount": numbers,
        }
    )


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=4, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for index, bank in enumerate(OWNERS):
        admin = alliance.connect(bank, "admin")
        admin.load_table("payments", create_payments(index))
        accounts = {"account": ACCOUNTS[index::2], "risk": range(index, 40, 2)}
        admin.load_table("accounts", pa.table(accounts))
    return alliance


@pytest.fixture(scope="module")
def expected_result(alliance):
    """Another member computes it, so that `ESCROW` sees no clear value."""
    return (
        alliance.connect("bank_01").submit({**CLEAR_CONTRACT, "escrows": [OUTSIDER]}).fetch_result()
    )


@pytest.fixture
def analyst(alliance):
    return alliance.connect("bank_01")


@pytest.fixture
def apply_policy(alliance):
    yield lambda **fields: apply_as_both_officers(alliance, "bank_02", create_policy(**fields))
    apply_as_both_officers(alliance, "bank_02", create_policy())


def find_planted_files(alliance, bank):
    paths = (path for path in (alliance.directory / "nodes" / bank).rglob("*") if path.is_file())
    return [path for path in paths if PREFIX.encode() in path.read_bytes()]


def test_result_equals_the_clear_one_and_the_escrow_stores_no_identifier(
    alliance, analyst, expected_result
):
    run = analyst.submit(CONTRACT)
    assert run.fetch_result().equals(expected_result)
    assert analyst.rerun(run.run_id).fetch_result().equals(expected_result)
    records = alliance.connect(ESCROW, "auditor").iter_audit_records(contract_id=run.contract_id)
    assert PREFIX not in str(list(records))
    (record, *_) = alliance.connect("bank_02", "auditor").iter_audit_records(
        contract_id=run.contract_id
    )
    assert ACCOUNTS[0] in record.contract.parameters["payers"]
    assert "accounts.account" in record.contract.tokenized_columns
    assert find_planted_files(alliance, OUTSIDER)  # The search finds the clear run's parameters
    assert not find_planted_files(alliance, ESCROW)


def test_recipient_that_is_no_approver_opens_a_result_of_many_chunks(alliance, analyst):
    run = analyst.submit({**ROWS_CONTRACT, "recipients": [OUTSIDER], "escrows": []})
    assert run.wait().escrow == ESCROW
    result = alliance.connect(OUTSIDER).get_run(run.run_id).fetch_result()
    assert result.equals(
        pa.concat_tables(map(create_payments, range(2))).append_column("_owner", result["_owner"])
    )


def test_download_resumes_at_an_offset_of_the_clear_stream(alliance, analyst):
    run = analyst.submit(ROWS_CONTRACT)
    run.wait()
    profile, path = (
        analyst.profile,
        f"/v1/runs/{run.run_id}/result",
    )
    data = send_request(profile, "GET", path).data
    assert pa.ipc.open_stream(data).read_all()["payee"][0].as_py() == ACCOUNTS[0]
    for offset in (5, len(data) // 2, len(data)):
        assert send_request(profile, "GET", f"{path}?offset={offset}").data == data[offset:]


def test_command_line_explains_and_runs_the_contract(alliance, tmp_path):
    (path := tmp_path / "contract.json").write_text(json.dumps(CONTRACT))
    command = [
        Path(sys.executable).with_name("consentry"),
        "--profile",
        alliance.get_profile_path("bank_01"),
    ]
    explanation = subprocess.check_output([*command, "explain", "--graph", path], text=True)
    assert "which tokenizes payer, payee" in explanation
    assert "only tokens of" in explanation
    assert ACCOUNTS[3] in subprocess.check_output([*command, "run", path], text=True)


def test_uuid_and_nested_columns_keep_their_types(alliance, analyst, tmp_path):
    rows_sql = """
        SELECT md5(i::VARCHAR)::UUID AS id, nullif(i - 2, 0)::SMALLINT AS code, [i] AS items,
          {'at': TIMESTAMPTZ '2027-01-01'} AS event, i * 1.5 AS amount FROM range(5) t(i)
    """
    duckdb.sql(rows_sql).write_parquet(str(path := tmp_path / "devices.parquet"))
    alliance.connect("bank_01", "admin").load_table("devices", path)
    sql = "FROM bank_01.devices ORDER BY amount"
    contract = {**ROWS_CONTRACT, "sql": sql, "tokenize": ["devices.id", "devices.code"]}
    expected = analyst.submit({**contract, "tokenize": [], "escrows": [OUTSIDER]}).fetch_result()
    assert analyst.submit(contract).fetch_result().equals(expected)
    with pytest.raises(InvalidContractError, match="Only text, integer and UUID"):
        analyst.submit({**contract, "tokenize": ["devices.amount"]})


def test_owners_normalize_before_they_tokenize(analyst):
    sql = """
        SELECT DISTINCT lower(payee) AS name FROM alliance.payments
        WHERE upper(payee) IN (SELECT upper(account) FROM alliance.accounts WHERE risk = 1)
    """
    result = analyst.submit({**ROWS_CONTRACT, "sql": sql}).fetch_result()
    assert result.to_pydict() == {"name": [ACCOUNTS[1].lower()]}


def test_empty_result_keeps_its_columns(analyst):
    contract = {**ROWS_CONTRACT, "sql": "SELECT payer FROM alliance.payments WHERE amount < 0"}
    assert analyst.submit(contract).fetch_result().to_pydict() == {"payer": []}


def test_explanation_and_review_mark_each_column(alliance, analyst):
    explanation = analyst.explain(CONTRACT)
    flows = {flow.table: flow for flow in explanation.flows}
    assert flows["accounts"].tokenized_columns == ("account",)
    assert "Tokenized: payer and payee. In clear: amount." in flows["payments"].description
    run = analyst.submit({**CONTRACT, "purpose": "research", "owners": OWNERS[:1]})
    wait_for_review(officer := alliance.connect("bank_01", "officer"), run)
    summary = " ".join(officer.get_contract(run.contract_id).summary)
    assert "only tokens of accounts.account, payments.payee, payments.payer, $payers" in summary
    assert ACCOUNTS[0] in summary


def test_policy_tokenizes_without_the_term_and_ends_earlier_approvals(
    analyst, apply_policy, expected_result
):
    earlier = analyst.submit({**CLEAR_CONTRACT, "escrows": [OUTSIDER], "max_runs": 2})
    earlier.wait()
    apply_policy(tables=TABLES)
    assert "tokenizes column" in str(
        assert_refused(analyst.start_run(earlier.contract_id), "policy_violation")
    )
    assert analyst.explain(CLEAR_CONTRACT).flows[0].tokenized_columns
    assert analyst.submit(CLEAR_CONTRACT).fetch_result().equals(expected_result)
    unrelated = {
        **CLEAR_CONTRACT,
        "parameters": {},
        "sql": "SELECT min(amount) FROM alliance.payments",
    }
    assert analyst.submit({**unrelated, "escrows": ["bank_02"]}).fetch_result()[0][0].as_py() == 0


def test_postcondition_of_a_rule_refuses_a_result_with_tokens(analyst, apply_policy):
    conditions = {"post": ["SELECT bool_and(account NOT LIKE 'PLANT%') FROM result"]}
    apply_policy(
        rules=[{"name": "all", "when": "true", "action": "approve", "conditions": conditions}]
    )
    with pytest.raises(RefusedError, match="postcondition"):
        analyst.submit(CONTRACT).fetch_result(timeout_seconds=30)


def test_postcondition_of_a_rule_counts_a_result_with_tokens(analyst, apply_policy):
    def fetch_result(row_count_max):
        conditions = {"post": [f"SELECT count(*) <= {row_count_max} FROM result"]}
        apply_policy(
            rules=[{"name": "all", "when": "true", "action": "approve", "conditions": conditions}]
        )
        return analyst.submit(CONTRACT).fetch_result(timeout_seconds=30)

    expected = analyst.submit(CONTRACT).fetch_result(timeout_seconds=30)
    assert fetch_result(expected.num_rows).sort_by("account") == expected.sort_by("account")
    with pytest.raises(RefusedError, match="does not hold"):
        fetch_result(expected.num_rows - 1)


def test_children_of_a_standing_contract_tokenize_their_parameters(alliance, analyst):
    rules = [{"name": "all", "when": "true", "action": "approve", "allow_standing": True}]
    apply_as_both_officers(alliance, "bank_01", create_policy(rules=rules))
    try:
        standing = analyst.submit(
            {
                **CONTRACT,
                "owners": ["bank_01"],
                "parameters": {"one": ACCOUNTS[0]},
                "run_parameters": {"one": {}},
                "sql": "SELECT DISTINCT payee, payee = $one FROM alliance.payments "
                "WHERE payee = $one",
            }
        )
        for account in ACCOUNTS[1:3]:
            result = analyst.start_run(
                standing.contract_id, parameters={"one": account}
            ).fetch_result()
            assert [column.to_pylist() for column in result.columns] == [[account], [True]]
    finally:
        apply_as_both_officers(alliance, "bank_01", create_policy())
    assert not find_planted_files(alliance, ESCROW)


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"escrows": ["bank_02"]}, "has the key"),
        ({"recipients": [ESCROW]}, "has the key"),
        ({"escrows": [], "approvers": [OUTSIDER, ESCROW]}, "has the key"),
        ({"tokenize": ["payments.payor"]}, "payments.payer"),
        ({"share_join_keys": ["accounts.account"]}, "share_join_keys"),
        ({"deliver": {"partition_by": "account"}}, "deliver: cannot be combined"),
        (
            {"conditions": {"post": ["SELECT min(account) > '' FROM result"]}},
            "cannot evaluate a postcondition",
        ),
        ({"run_parameters": {"payers": {"values": ACCOUNTS[:3]}}}, "would read these limits"),
        ({"sql": f"{SQL}, account"}, r"line 5, column \d+: ORDER BY"),
    ],
)
def test_unsupported_contract_is_invalid(analyst, fields, expected_message):
    with pytest.raises(InvalidContractError, match=expected_message):
        analyst.submit({**CONTRACT, **fields})


def test_result_with_tokens_cannot_be_attached(analyst):
    (run := analyst.submit(CONTRACT)).wait()
    contract = {
        **CLEAR_CONTRACT,
        "parameters": {},
        "sql": "FROM attached.r",
        "attachments": {"r": {"run_id": run.run_id}},
    }
    with pytest.raises(InvalidContractError, match="has tokenized columns"):
        analyst.submit(contract)
