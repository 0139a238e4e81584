"""Analyses of the sample `20K_fanin200cycle200` of github.com/IBM/AMLSim, split over five banks.

Set `CONSENTRY_AMLSIM_DIRECTORY` to the directory of its `nodes.csv` and `transactions.csv`.
"""

import os
from pathlib import Path

import duckdb
import pytest

from consentry.devtools.pooled import PooledDatabase, find_difference

SAMPLE_DIRECTORY = os.environ.get("CONSENTRY_AMLSIM_DIRECTORY")
BANK_COUNT = 5

pytestmark = pytest.mark.skipif(not SAMPLE_DIRECTORY, reason="CONSENTRY_AMLSIM_DIRECTORY is unset")

FAN_IN = """
    SELECT a.nodeid, a.isFraud, count(DISTINCT t.sourceNodeId) AS payer_count,
        count(DISTINCT t._owner) AS bank_count, sum(t.value) AS total
    FROM alliance.transfers t JOIN alliance.accounts a ON a.nodeid = t.targetNodeId
    GROUP BY ALL HAVING payer_count >= 8 AND bank_count >= 3
    ORDER BY a.nodeid"""

TRIANGLES = """
    SELECT DISTINCT a.sourceNodeId AS first_id, b.sourceNodeId AS second_id,
        c.sourceNodeId AS third_id
    FROM alliance.transfers a
    JOIN alliance.transfers b ON b.sourceNodeId = a.targetNodeId
    JOIN alliance.transfers c ON c.sourceNodeId = b.targetNodeId AND c.targetNodeId = a.sourceNodeId
    WHERE a.sourceNodeId < b.sourceNodeId AND a.sourceNodeId < c.sourceNodeId
    ORDER BY ALL"""

CYCLES_OF_FLAGGED_ACCOUNTS = """
    WITH RECURSIVE flagged AS (SELECT nodeid FROM alliance.accounts WHERE isFraud = 1),
    edges AS (
        SELECT DISTINCT sourceNodeId AS source_id, targetNodeId AS target_id FROM alliance.transfers
        WHERE sourceNodeId IN (FROM flagged) AND targetNodeId IN (FROM flagged)),
    walks AS (
        SELECT source_id AS first_id, target_id AS last_id, 1 AS hop_count FROM edges
        UNION
        SELECT first_id, target_id, hop_count + 1
        FROM walks JOIN edges ON source_id = last_id
        WHERE hop_count < 6 AND last_id <> first_id)
    SELECT first_id, min(hop_count) AS cycle_length FROM walks WHERE last_id = first_id
    GROUP BY first_id ORDER BY first_id"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance, tmp_path_factory):
    data_directory = tmp_path_factory.mktemp("amlsim")
    sources = {"accounts": ("nodes", "nodeid"), "transfers": ("transactions", "sourceNodeId")}
    with duckdb.connect(config={"threads": 1}) as connection:
        for bank_index in range(BANK_COUNT):
            bank_directory = data_directory / f"bank_{bank_index + 1:02d}"
            bank_directory.mkdir()
            for table, (file_name, key) in sources.items():
                rows = connection.read_csv(str(Path(SAMPLE_DIRECTORY, f"{file_name}.csv")))
                rows = rows.filter(f"{key} % {BANK_COUNT} = {bank_index}")
                rows.write_parquet(str(bank_directory / f"{table}.parquet"))
    return create_module_alliance(bank_count=BANK_COUNT, data_directory=data_directory)


@pytest.mark.parametrize(
    "sql", [FAN_IN, TRIANGLES, CYCLES_OF_FLAGGED_ACCOUNTS], ids=["fan_in", "triangles", "cycles"]
)
def test_result_matches_pooled_duckdb(alliance, sql):
    contract = {"purpose": "fraud_investigation", "owners": alliance.banks, "sql": sql}
    result = alliance.connect("bank_01").submit(contract).fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        expected = pooled.run_contract(contract)
    assert expected.num_rows > 0
    assert find_difference(result, expected) is None
