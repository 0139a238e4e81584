"""Runs whose inputs exceed the escrow's `partition_bytes`."""

from collections import Counter

import pytest

from tests.integration.consent.helpers import (
    OWNERS,
    TOTALS_SQL,
    assert_pooled_result,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
    wait_until,
)

SELF_JOIN_SQL = """
    WITH payments AS (
      SELECT account_id, counterparty_account_id, amount, booked_at, channel
      FROM alliance.transactions WHERE amount >= $min_amount)
    SELECT incoming.channel, count(*) AS pair_count,
      sum(least(incoming.amount, outgoing.amount)) AS forwarded_amount
    FROM payments incoming
    JOIN payments outgoing ON outgoing.account_id = incoming.counterparty_account_id
      AND date_trunc('day', outgoing.booked_at) = date_trunc('day', incoming.booked_at)
    GROUP BY incoming.channel ORDER BY incoming.channel
"""
ACCOUNT_JOIN_SQL = """
    SELECT t.channel, a._owner AS payee_bank, avg(t.amount * a.risk_score) AS weighted_amount
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.amount >= $min_amount GROUP BY ALL ORDER BY ALL
"""
ROWS_SQL = """
    SELECT t.transaction_id, t.amount, t.booked_at, a.customer_name
    FROM alliance.transactions t
    LEFT JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.amount >= $min_amount ORDER BY t.transaction_id
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=4,
        nodes_per_bank=3,
        policy=create_policy(),
        synthetic_row_count=20_000,
        node_partition_bytes=700_000,
    )


def list_partitions(alliance, run, bank):
    records = list_releases(alliance, run, [bank])
    return {item.details["partition"] for item in records if "partition" in item.details}


@pytest.mark.parametrize(
    "sql", [SELF_JOIN_SQL, ACCOUNT_JOIN_SQL, ROWS_SQL], ids=["self", "accounts", "rows"]
)
def test_partitioned_result_equals_pooled_result(alliance, analyst, pooled, sql):
    run = assert_pooled_result(analyst, pooled, create_contract(sql=sql))

    for owner in OWNERS:
        partitions = list_partitions(alliance, run, owner)
        assert len(partitions) >= 3
        assert partitions == {f"{n + 1} of {len(partitions)}" for n in range(len(partitions))}
    receivers = Counter(item.details["receiver"] for item in list_releases(alliance, run))
    assert len(receivers) == 3


def test_small_release_of_large_tables_is_not_partitioned(alliance, analyst, pooled):
    run = assert_pooled_result(analyst, pooled, create_contract(sql=TOTALS_SQL))

    assert list_partitions(alliance, run, OWNERS[0]) == set()


def test_partial_outputs_are_deleted_after_the_merge(alliance, analyst, pooled):
    run = assert_pooled_result(analyst, pooled, create_contract(sql=ACCOUNT_JOIN_SQL))
    officer = alliance.connect(OWNERS[0], "officer")

    def list_kinds():
        return [
            item.kind for item in officer.list_holdings() if item.contract_id == run.contract_id
        ]

    wait_until(lambda: list_kinds() == ["result"])


def test_conditions_apply_to_the_merged_result(alliance, analyst, pooled):
    contract = create_contract(sql=ROWS_SQL)
    row_count = pooled.run_contract(contract).num_rows

    assert_pooled_result(
        analyst, pooled, {**contract, "conditions": {"max_result_rows": row_count}}
    )
    refused = analyst.submit({**contract, "conditions": {"max_result_rows": row_count - 1}})

    assert_refused(refused, "postcondition_failed")
    assert list_partitions(alliance, refused, OWNERS[0])


def test_group_size_counts_the_rows_of_all_partitions(alliance, analyst, pooled):
    contract = create_contract(sql=SELF_JOIN_SQL)
    size = min(pooled.run_contract(contract)["pair_count"].to_pylist())

    run = assert_pooled_result(
        analyst, pooled, {**contract, "conditions": {"min_group_size": size // 2}}
    )
    refused = analyst.submit({**contract, "conditions": {"min_group_size": size + 1}})

    assert list_partitions(alliance, run, OWNERS[0])
    assert_refused(refused, "postcondition_failed")


def test_partitions_of_a_dead_node_run_elsewhere(alliance, analyst, pooled):
    alliance.kill_node("bank_04", 1)
    try:
        run = assert_pooled_result(analyst, pooled, create_contract(sql=SELF_JOIN_SQL))
    finally:
        alliance.restart_node("bank_04", 1)

    assert len(list_partitions(alliance, run, OWNERS[0])) >= 3
