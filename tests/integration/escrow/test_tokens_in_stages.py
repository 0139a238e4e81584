"""Owners hash tokens into buckets, and no process of the escrow ever holds an identifier."""

from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.integration.escrow.test_stages import (
    ACCOUNT_JOIN_SQL,
    ROWS_SQL,
    SELF_JOIN_SQL,
    list_buckets,
)
from tests.support.alliances import (
    OWNERS,
    assert_pooled_result,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
)

ESCROW, CLEAR_ESCROW = "bank_04", "bank_05"
TOKENIZE = ["transactions.account_id", "transactions.counterparty_account_id"]
MAPPING_BYTES_MAX = 1 << 30  # A larger mapping only reserves addresses


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=5,
        nodes_per_bank=3,
        policy=create_policy(),
        synthetic_row_count=20_000,
        node_partition_bytes=700_000,
    )


def iter_memory(process):
    with (
        suppress(FileNotFoundError, ProcessLookupError),
        open(f"/proc/{process.pid}/mem", "rb", 0) as memory,
    ):
        for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
            addresses, permissions, *_ = line.split()
            start, end = (int(text, 16) for text in addresses.split("-"))
            if permissions.startswith("rw") and end - start <= MAPPING_BYTES_MAX:
                with suppress(OSError):  # Unmapped meanwhile
                    memory.seek(start)
                    yield memory.read(end - start)


def has_identifier(alliance, bank, identifiers):
    """Search the files and logs of the bank's nodes, and the memory of all their processes."""
    for node in (item for item in alliance.nodes if item.member == bank):
        process = psutil.Process(node.pid)
        paths = (path for path in Path(node.data_directory).rglob("*") if path.is_file())
        sources = [
            map(Path.read_bytes, paths),
            *map(iter_memory, [process, *process.children(True)]),
        ]
        if any(item in data for source in sources for data in source for item in identifiers):
            return True
    return False


@pytest.mark.parametrize(
    "sql", [SELF_JOIN_SQL, ACCOUNT_JOIN_SQL, ROWS_SQL], ids=["self", "accounts", "rows"]
)
def test_staged_result_equals_pooled_result(alliance, analyst, pooled, sql):
    # `ROWS_SQL` releases `customer_name` in clear, which `ESCROW` must never receive.
    contract = create_contract(sql=sql, tokenize=TOKENIZE, escrows=[CLEAR_ESCROW])
    run = assert_pooled_result(analyst, pooled, contract)
    assert len(list_buckets(alliance, run, OWNERS[0])) >= 3


def test_integer_parameters_are_tokenized(alliance, analyst, pooled):
    accounts_sql = "SELECT account_id FROM alliance.transactions ORDER BY transaction_id LIMIT 3"
    accounts = pooled.run_contract(create_contract(sql=accounts_sql, parameters={}))[0].to_pylist()
    sql = """
        SELECT counterparty_account_id, account_id = $first FROM alliance.transactions
        WHERE account_id IN $accounts ORDER BY transaction_id
    """
    parameters = {"accounts": accounts, "first": accounts[0]}
    contract = create_contract(sql=sql, parameters=parameters, tokenize=TOKENIZE)
    run = assert_pooled_result(analyst, pooled, contract)
    assert analyst.get_draft(run.contract_id)["parameters"] == parameters
    (record, *_) = alliance.connect(ESCROW, "auditor").iter_audit_records(
        contract_id=run.contract_id
    )
    assert str(accounts[0]) not in str(record.contract.parameters)


def test_min_group_size_counts_tokenized_subjects(analyst, pooled, apply_policy):
    limits = {"subject": "account_id", "min_group_size": 3, "tokenize": ["account_id"]}
    apply_policy("bank_02", tables={"transactions": limits})
    assert analyst.explain(create_contract()).flows[0].tokenized_columns == ("account_id",)
    assert_pooled_result(analyst, pooled, create_contract())
    sql = "SELECT account_id, count(*) FROM bank_02.transactions GROUP BY 1"
    assert_refused(analyst.submit(create_contract(sql=sql, parameters={})), "postcondition_failed")


def test_saved_step_of_a_clear_contract_is_not_read(analyst, pooled):
    sql = f"WITH joined AS ({ROWS_SQL}) SELECT count(customer_name), sum(amount) FROM joined"
    contract = create_contract(sql=sql, escrows=[CLEAR_ESCROW])
    assert_pooled_result(analyst, pooled, {**contract, "reuse": {"save": ["joined"]}})
    run = assert_pooled_result(analyst, pooled, {**contract, "tokenize": TOKENIZE})
    assert not run.get_status().reused_intermediates


def test_tokens_are_neither_retained_nor_replaced_by_retained_rows(
    alliance, analyst, pooled, apply_policy
):
    entry = {
        "table": "*",
        "columns": ["*"],
        "escrows": [CLEAR_ESCROW],
        "purposes": ["*"],
        "retention": "1h",
    }
    apply_policy("bank_02", retained_inputs=[entry])
    contract = create_contract(sql=SELF_JOIN_SQL, escrows=[CLEAR_ESCROW])
    for terms in ({}, {"tokenize": TOKENIZE}, {"tokenize": TOKENIZE}):
        run = assert_pooled_result(analyst, pooled, contract | terms)
        releases = list_releases(alliance, run, ["bank_02"])
        assert any("retain" in str(item.details) for item in releases) == (not terms)


def test_escrow_has_no_identifier_in_files_or_memory(alliance, analyst, pooled):
    contract = create_contract(sql=ROWS_SQL.replace("SELECT", "SELECT a.account_id,"))
    names = pooled.run_contract(contract)["customer_name"].drop_null().unique().to_pylist()
    identifiers = [name.encode() for name in names[:3]]
    tokenize = [*TOKENIZE, "accounts.customer_name"]

    assert_pooled_result(analyst, pooled, {**contract, "escrows": [CLEAR_ESCROW]})
    assert has_identifier(alliance, CLEAR_ESCROW, identifiers)
    assert not has_identifier(alliance, ESCROW, identifiers), "an earlier test released the names"
    assert_pooled_result(analyst, pooled, {**contract, "escrows": [ESCROW], "tokenize": tokenize})
    assert not has_identifier(alliance, ESCROW, identifiers)
