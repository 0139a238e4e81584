"""Recursive queries over a table whose hash table exceeds the escrow's memory."""

import duckdb
import pytest

from consentry.devtools.pooled import PooledDatabase, find_difference

ROW_COUNT = 2_000_000  # Of each bank
SQL = """
WITH RECURSIVE reached(account, paid_at, hop) AS (
    SELECT payee, paid_at, 1 FROM alliance.transfers WHERE payer < 20
    UNION ALL
    SELECT t.payee, t.paid_at, r.hop + 1 FROM reached r JOIN alliance.transfers t
    ON t.payer = r.account AND t.paid_at > r.paid_at WHERE {condition})
SELECT hop, count(*) AS path_count, sum(account) AS checksum FROM reached GROUP BY 1 ORDER BY 1
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance, tmp_path_factory):
    data_directory = tmp_path_factory.mktemp("transfers")
    for number in (1, 2):
        (bank_directory := data_directory / f"bank_{number:02d}").mkdir()
        duckdb.sql(
            f"SELECT range AS payer, (hash(range, {number}) % {ROW_COUNT})::BIGINT AS payee, "
            f"(hash({number}, range) % 1000)::BIGINT AS paid_at FROM range({ROW_COUNT})"
        ).write_parquet(str(bank_directory / "transfers.parquet"))
    return create_module_alliance(
        bank_count=2, nodes_per_bank=1, data_directory=data_directory, node_memory_bytes=64 << 20
    )


@pytest.mark.parametrize("condition", ["r.hop < $hop_count", "r.hop < $hop_count * 1000"])
def test_recursion_is_not_refused_for_memory(alliance, condition):
    contract = {
        "purpose": "fraud_investigation",
        "owners": alliance.banks,
        "sql": SQL.format(condition=condition),
        "parameters": {"hop_count": 3},
    }
    result = alliance.connect("bank_01").submit(contract).fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        expected = pooled.run_contract(contract)
    assert expected.num_rows >= 3
    assert find_difference(result, expected) is None
