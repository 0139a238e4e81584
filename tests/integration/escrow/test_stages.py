"""Runs whose inputs exceed the escrow's `partition_bytes`."""

from collections import Counter

import pytest

from consentry.devtools.pooled import find_difference
from tests.support.alliances import (
    OWNERS,
    TIMEOUT_SECONDS,
    assert_pooled_result,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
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


def list_buckets(alliance, run, bank):
    """Return the number and the bucket count of each bucket that `bank` released."""
    details = [item.details for item in list_releases(alliance, run, [bank])]
    texts = [item["buckets"].split(" of ") for item in details if "buckets" in item]
    return [(int(number), int(count)) for numbers, count in texts for number in numbers.split(",")]


@pytest.mark.parametrize(
    "sql", [SELF_JOIN_SQL, ACCOUNT_JOIN_SQL, ROWS_SQL], ids=["self", "accounts", "rows"]
)
def test_staged_result_equals_pooled_result(alliance, analyst, pooled, sql):
    run = assert_pooled_result(analyst, pooled, create_contract(sql=sql))

    counts = Counter(list_buckets(alliance, run, OWNERS[0]))
    assert len(counts) >= 3
    assert set(counts) == {(index + 1, len(counts)) for index in range(len(counts))}
    assert set(counts.values()) <= {1, 2}  # Once for each fragment
    receivers = Counter(item.details["receiver"] for item in list_releases(alliance, run))
    assert len(receivers) == 3


def test_small_input_has_no_stages(alliance, analyst, pooled):
    sql = "SELECT count(*) FROM alliance.watchlist a JOIN alliance.watchlist b USING (account_id)"
    run = assert_pooled_result(analyst, pooled, create_contract(sql=sql, parameters={}))

    assert list_buckets(alliance, run, OWNERS[0]) == []


@pytest.mark.parametrize(
    "aggregate",
    [
        "median(t.amount)",
        "stddev(t.amount)",
        "count(DISTINCT t.account_id), count(DISTINCT t.amount), count(DISTINCT a.customer_name)",
        "max(t.amount ORDER BY t.transaction_id), mode(t.channel)",
    ],
)
def test_any_aggregate_has_stages(alliance, analyst, pooled, aggregate):
    sql = ACCOUNT_JOIN_SQL.replace("avg(t.amount * a.risk_score)", aggregate)
    run = assert_pooled_result(analyst, pooled, create_contract(sql=sql))

    assert list_buckets(alliance, run, OWNERS[0])


def test_step_of_a_run_with_stages_is_saved_and_reused(alliance, analyst, pooled):
    sql = f"WITH joined AS ({ROWS_SQL}) SELECT count(customer_name), sum(amount) FROM joined"
    contract = create_contract(sql=sql, purpose="fraud_saving")
    origin = assert_pooled_result(analyst, pooled, {**contract, "reuse": {"save": ["joined"]}})
    later = assert_pooled_result(analyst, pooled, contract)

    assert list_buckets(alliance, origin, OWNERS[0])
    assert later.get_status().reused_intermediates


def test_conditions_apply_to_the_merged_result(alliance, analyst, pooled):
    contract = create_contract(sql=ROWS_SQL)
    row_count = pooled.run_contract(contract).num_rows

    assert_pooled_result(
        analyst, pooled, {**contract, "conditions": {"max_result_rows": row_count}}
    )
    refused = analyst.submit({**contract, "conditions": {"max_result_rows": row_count - 1}})

    assert_refused(refused, "postcondition_failed")
    assert list_buckets(alliance, refused, OWNERS[0])


def test_group_size_counts_the_rows_of_all_buckets(alliance, analyst, pooled):
    aggregates = "count(*) AS pair_count, avg(t.amount)"
    contract = create_contract(
        sql=ACCOUNT_JOIN_SQL.replace("avg(t.amount * a.risk_score)", aggregates)
    )
    measure = """least(count(DISTINCT t.transaction_id) FILTER (t._owner != 'bank_01'),
        count(DISTINCT a.account_id))"""
    size_sql = contract["sql"].replace("count(*)", measure)
    size = min(pooled.run_contract(contract | {"sql": size_sql})["pair_count"].to_pylist())

    run = assert_pooled_result(
        analyst, pooled, {**contract, "conditions": {"min_group_size": size}}
    )
    refused = analyst.submit({**contract, "conditions": {"min_group_size": size + 1}})

    assert list_buckets(alliance, run, OWNERS[0])
    assert_refused(refused, "postcondition_failed")


def test_run_whose_stage_fails_on_a_row_is_repeated_as_one_job(alliance, analyst, pooled):
    # DuckDB drops this sort key, but a stage computes the operands of each aggregate.
    key = f"t.transaction_id + {2**63 - 1}"
    aggregate = f"histogram(t.channel ORDER BY {key})::VARCHAR"
    sql = ACCOUNT_JOIN_SQL.replace("avg(t.amount * a.risk_score)", aggregate)
    run = assert_pooled_result(analyst, pooled, create_contract(sql=sql))

    releases = list_releases(alliance, run)
    assert {"buckets" in item.details for item in releases} == {True, False}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each attempt pulls its own rows")
def test_rows_of_a_run_that_is_repeated_as_one_job_leave_once(alliance, analyst):
    aggregate = f"histogram(t.channel ORDER BY t.transaction_id + {2**63 - 1})::VARCHAR"
    sql = ACCOUNT_JOIN_SQL.replace("avg(t.amount * a.risk_score)", aggregate)
    run = analyst.submit(create_contract(sql=sql))
    run.fetch_result(TIMEOUT_SECONDS)
    assert {"buckets" in item.details for item in list_releases(alliance, run)} != {True, False}


def test_buckets_of_a_dead_node_run_elsewhere(alliance, analyst, pooled):
    alliance.kill_node("bank_04", 1)
    try:
        run = assert_pooled_result(analyst, pooled, create_contract(sql=SELF_JOIN_SQL))
    finally:
        alliance.restart_node("bank_04", 1)

    assert len(list_buckets(alliance, run, OWNERS[0])) >= 3


def test_attachments_join_in_stages(alliance, analyst, pooled):
    rows_sql = "SELECT transaction_id, account_id, amount FROM alliance.transactions"
    rows = analyst.submit(create_contract(sql=rows_sql, parameters={}))
    sql = (
        "SELECT t.transaction_id, t.booked_at, t.channel, a.amount, b.account_id "
        "FROM alliance.transactions t JOIN {} a USING (transaction_id) "
        "JOIN {} b USING (transaction_id) ORDER BY ALL"
    )
    contract = create_contract(sql=sql.format("attached.a", "attached.b"), parameters={})
    run = analyst.submit(contract, attachments={"a": rows, "b": rows.fetch_result()})
    expected = pooled.run_contract(contract | {"sql": sql.format(*[f"({rows_sql})"] * 2)})
    assert find_difference(run.fetch_result(), expected) is None
    assert list_buckets(alliance, run, OWNERS[0])
