"""Runs that share join keys, and whose inputs exceed the escrow's `partition_bytes`."""

import duckdb
import pytest

from consentry.devtools.pooled import PooledDatabase, find_difference
from consentry.ir.plan import JOIN_KEY_COUNT_MAX
from tests.support.alliances import create_policy, list_releases

RULE = {"name": "keys", "when": "true", "action": "approve", "allow_join_keys": True}
SQL = """
SELECT count(*) AS match_count, sum(p.amount * (s.account % 7)) AS weighted
FROM alliance.payments p JOIN alliance.suspects s ON s.account = p.payee WHERE s.account < $limit
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance, tmp_path_factory):
    data_directory = tmp_path_factory.mktemp("keys")
    for number in (1, 2):
        (bank_directory := data_directory / f"bank_{number:02d}").mkdir()
        rows = f"FROM range({number}, {JOIN_KEY_COUNT_MAX + 1000}, 2)"
        for name, columns in [
            ("suspects", "range AS account"),
            ("payments", "(hash(range) % 2000000)::BIGINT AS payee, range AS amount"),
        ]:
            path = bank_directory / f"{name}.parquet"
            duckdb.sql(f"SELECT {columns} {rows}").write_parquet(str(path))
    return create_module_alliance(
        bank_count=2,
        nodes_per_bank=3,
        data_directory=data_directory,
        policy=create_policy(rules=[RULE]),
        node_partition_bytes=2_000_000,
    )


@pytest.mark.parametrize(("limit", "expected_receiver_count"), [(900_000, 1), (2_000_000, 3)])
def test_target_of_too_many_keys_crosses_all_links(alliance, limit, expected_receiver_count):
    contract = {
        "purpose": "fraud_investigation",
        "owners": alliance.banks,
        "sql": SQL,
        "parameters": {"limit": limit},
        "share_join_keys": ["suspects.account"],
    }
    run = alliance.connect("bank_01").submit(contract)
    result = run.fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        assert find_difference(result, pooled.run_contract(contract)) is None
    receivers = {item.details["receiver"] for item in list_releases(alliance, run, alliance.banks)}
    assert len(receivers) == expected_receiver_count
