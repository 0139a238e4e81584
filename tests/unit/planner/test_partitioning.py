import re

import pytest

from consentry.model.plan import choose_partition_plan
from consentry.planner.api import create_partition_plans, create_plan
from tests.unit.planner.test_equivalence import QUERIES, VALUES

PARTITION_COUNT = 3

PAIRS = "FROM alliance.payments a JOIN alliance.payments b ON a.dst = b.src"
PAID_ACCOUNTS = "FROM alliance.payments p JOIN alliance.accounts a ON a.account = p.dst"
SAME_DAY = "date_trunc('day', a.paid_at) = date_trunc('day', b.paid_at)"


def assert_partitions_match_pooled(
    alliance, sql, values=None, *, measures_groups=False, is_ordered=False, subjects=None
):
    """Run every partition plan of `sql`, and return them."""
    request = alliance.create_request(sql, values, subjects=subjects)
    plan, partition_plans = create_plan(request), create_partition_plans(request, measures_groups)
    has_size = measures_groups and plan.queries[0].measured_sql is not None
    expected_size = alliance.measure_group_size(plan, values) if has_size else None
    for partition_plan in partition_plans:
        for item, fragment in zip(
            partition_plan.inputs, partition_plan.partial.fragments, strict=True
        ):
            base = plan.get_fragment(item.fragment_name)
            assert (fragment.columns, fragment.count_sql) == (base.columns, base.count_sql)
        alliance.stage_partials(partition_plan, PARTITION_COUNT, values)
        alliance.assert_staged_matches_pooled(partition_plan.merge, sql, values, is_ordered)
        assert (partition_plan.merge.queries[0].measured_sql is not None) == has_size
        if has_size:
            assert alliance.measure_staged_group_size(partition_plan.merge, values) == expected_size
    return partition_plans


def describe_inputs(partition_plan):
    """Return the table and the distribution of each input, with the columns that it hashes."""
    descriptions = []
    for item, fragment in zip(partition_plan.inputs, partition_plan.partial.fragments, strict=True):
        names = [column.name for column in fragment.columns if column.name in (item.hash_sql or "")]
        descriptions.append(" ".join([fragment.table, item.distribution, *names]))
    return sorted(descriptions)


def choose_plan(partition_plans, account_bytes):
    table_bytes = {"payments": 1000, "accounts": account_bytes}
    first = partition_plans[0]
    fragment_bytes = {
        item.fragment_name: table_bytes[fragment.table]
        for item, fragment in zip(first.inputs, first.partial.fragments, strict=True)
    }
    return choose_partition_plan(partition_plans, fragment_bytes, 5)


@pytest.mark.parametrize(
    ("sql", "account_bytes", "expected_inputs"),
    [
        pytest.param(
            f"SELECT a.kind, count(*), sum(least(a.amount, b.amount)) {PAIRS} AND {SAME_DAY} "
            "WHERE b.paid_at > a.paid_at GROUP BY 1",
            0,
            ["payments hash paid_at"],
            id="self_join_with_shared_time_key",
        ),
        pytest.param(
            f"SELECT count(*) {PAIRS} WHERE b.paid_at - a.paid_at BETWEEN '1 hour' AND '2 days'",
            0,
            ["payments hash dst", "payments hash src"],
            id="self_join_with_interval_comparison",
        ),
        pytest.param(
            f"SELECT count(*), max(a.id + b.id) {PAIRS} AND a.kind = b.kind",
            0,
            ["payments hash dst kind", "payments hash src kind"],
            id="self_join_with_shared_category",
        ),
        pytest.param(
            f"SELECT country, avg(amount), avg(score), count_if(id>3) {PAID_ACCOUNTS} GROUP BY 1",
            20,
            ["accounts broadcast", "payments split"],
            id="small_dimension",
        ),
        pytest.param(
            f"SELECT country, count(DISTINCT src), sum(amount) {PAID_ACCOUNTS} GROUP BY 1",
            900,
            ["accounts hash account", "payments hash dst"],
            id="large_dimension",
        ),
        pytest.param(
            f"SELECT account, median(amount) {PAID_ACCOUNTS} GROUP BY 1 HAVING count(*) > 2",
            900,
            ["accounts hash account", "payments hash dst"],
            id="groups_contain_the_key",
        ),
        pytest.param(
            "SELECT id, name FROM alliance.payments, alliance.accounts WHERE account = dst",
            900,
            ["accounts hash account", "payments hash dst"],
            id="equality_in_where",
        ),
        pytest.param(
            "SELECT id, name FROM alliance.payments FULL JOIN alliance.accounts ON account = id",
            20,
            ["accounts hash account", "payments hash id"],
            id="full_join_on_different_types",
        ),
        pytest.param(
            "SELECT id, name FROM alliance.accounts LEFT JOIN alliance.payments ON account = dst",
            20,
            ["accounts hash account", "payments hash dst"],
            id="preserved_side_is_not_broadcast",
        ),
        pytest.param(
            "SELECT account, median(id) FROM alliance.payments LEFT JOIN alliance.accounts "
            "ON account = src AND id > 50 GROUP BY 1, dst",
            20,
            ["accounts broadcast", "payments hash dst"],
            id="null_extended_group_key_is_not_hashed",
        ),
        pytest.param(
            "SELECT id FROM alliance.payments WHERE dst IN (SELECT account FROM alliance.accounts)",
            900,
            ["accounts hash account", "payments hash dst"],
            id="in_subquery",
        ),
        pytest.param(
            "SELECT id, sum(amount) OVER (PARTITION BY src ORDER BY id) FROM alliance.payments",
            0,
            ["payments hash src"],
            id="window",
        ),
    ],
)
def test_cheapest_partition_plan_fits_the_sizes(alliance, sql, account_bytes, expected_inputs):
    partition_plans = assert_partitions_match_pooled(alliance, sql)
    assert describe_inputs(choose_plan(partition_plans, account_bytes)) == expected_inputs


def test_partitions_truncate_rows_before_the_merge(alliance):
    sql = f"SELECT name {PAID_ACCOUNTS} ORDER BY amount DESC, id, name LIMIT $count OFFSET 2"
    partition_plans = assert_partitions_match_pooled(alliance, sql, {"count": 4}, is_ordered=True)
    alliance.stage_partials(partition_plans[0], PARTITION_COUNT, {"count": 4})
    assert alliance.read_relation("_partials").num_rows == PARTITION_COUNT * 6


def test_key_that_fails_on_a_dropped_row_does_not_fail_the_hash(alliance):
    sql = (
        "SELECT count(*) FROM alliance.payments a JOIN alliance.payments b "
        "ON a.id = (CASE WHEN b.src = 1 THEN '5' ELSE b.memo END)::BIGINT "
        "AND a.src = b.src AND a.memo != b.memo WHERE b.src = 1 OR b.src IS NULL AND b.id < 0"
    )
    assert assert_partitions_match_pooled(alliance, sql)


@pytest.mark.parametrize("subjects", [None, {"payments": "src"}], ids=["rows", "subjects"])
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT country, sum(amount) {PAID_ACCOUNTS} GROUP BY 1",
        f"SELECT a.kind, count(*) {PAIRS} GROUP BY 1",
        f"SELECT avg(n) FROM (SELECT account, src, count(*) AS n {PAID_ACCOUNTS} GROUP BY ALL)",
        f"SELECT account, sum(amount) {PAID_ACCOUNTS} GROUP BY 1 ORDER BY 2, 1 LIMIT 3",
    ],
)
def test_merge_measures_the_same_group_size(alliance, sql, subjects):
    assert assert_partitions_match_pooled(alliance, sql, measures_groups=True, subjects=subjects)


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param("SELECT id FROM alliance.payments", id="no_work_to_divide"),
        pytest.param(f"SELECT median(a.amount - b.amount) {PAIRS}", id="holistic_aggregate"),
        pytest.param(f"SELECT rank() OVER (ORDER BY a.id) {PAIRS}", id="global_window"),
        pytest.param(
            "SELECT count(*) FROM alliance.payments a JOIN alliance.payments b ON a.id < b.id",
            id="self_join_without_equality",
        ),
        pytest.param(
            "SELECT id FROM alliance.payments WHERE src NOT IN (SELECT dst FROM alliance.payments)",
            id="null_aware_anti_join",
        ),
        pytest.param(
            "SELECT id FROM bank_01.payments JOIN (FROM bank_01.accounts LIMIT 3) ON account = dst",
            id="nondeterministic_side",
        ),
    ],
)
def test_query_has_no_partition_plan(alliance, sql):
    assert create_partition_plans(alliance.create_request(sql), False) == ()


def test_merge_never_counts_row_ids_of_different_partitions(alliance):
    sql = f"SELECT avg(n) FROM (SELECT src, count(*) AS n {PAID_ACCOUNTS} GROUP BY 1)"
    assert assert_partitions_match_pooled(alliance, sql)
    assert create_partition_plans(alliance.create_request(sql), True) == ()


def test_query_that_saves_a_step_has_no_partition_plan(alliance):
    sql = f"WITH paid AS (SELECT id, name {PAID_ACCOUNTS}) SELECT * FROM paid"
    assert create_partition_plans(alliance.create_request(sql), False)
    assert create_partition_plans(alliance.create_request(sql, save=["paid"]), False) == ()


@pytest.mark.parametrize("sql", QUERIES, ids=lambda sql: sql[:70])
def test_partitioned_query_returns_the_pooled_result(alliance, sql):
    values = {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)}
    assert_partitions_match_pooled(alliance, sql, values, is_ordered="\nORDER BY" in sql)
