"""Stage plans give the pooled result for any sizes, bucket count and division into tasks."""

import re
from random import Random

import pyarrow
import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters, get_python_value
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, GroupGuard
from consentry.ir.stages import FragmentLayout, format_fragment_hash
from consentry.model.errors import ConflictError
from consentry.planner.api import create_plan, find_hash_keys
from tests.support.planner.execution import Alliance, create_table
from tests.support.planner.stage_execution import StageExecutor, plan_stages
from tests.unit.planner.test_equivalence import QUERIES, VALUES

LARGE, MEDIUM, SMALL = 1 << 34, 1 << 22, 1 << 10
PAIRS = "FROM alliance.payments a JOIN alliance.payments b ON a.dst = b.src"
PAID_ACCOUNTS = "FROM alliance.payments p JOIN alliance.accounts a ON a.account = p.dst"
SAME_DAY = "date_trunc('day', a.paid_at) = date_trunc('day', b.paid_at)"

executor = StageExecutor()


def run_stages(alliance, request, values=None, *, sizes=None, seed=0, bucket_count=3, **options):
    """Create the relations of the last stage in the escrow, and return the stage plan, if any.

    `sizes` has the bytes of each table's fragments. A `seed` of None keeps one task per bucket.
    """
    plan = create_plan(request)
    stage_plan = plan_stages(request, plan, lambda f: (sizes or {}).get(f.table, LARGE), **options)
    if stage_plan is None:
        return None
    values = {p.name.lower(): get_python_value(p) for p in create_parameters(values or {})}
    values[MIN_GROUP_SIZE_PARAMETER] = 2
    fragments = {}
    for fragment in plan.fragments:
        tables = []
        for owner in [fragment.owner] if fragment.owner else alliance.owners:
            table = alliance.release(fragment, owner, values)
            names = pyarrow.repeat(owner, table.num_rows)
            tables.append(table if fragment.owner else table.append_column("_owner", names))
        fragments[fragment.name] = pyarrow.concat_tables(tables)
    random = None if seed is None else Random(seed)
    tables = executor.run_stages(request, plan, stage_plan, fragments, values, bucket_count, random)
    alliance.stage(replace(plan, fragments=(), steps=()))
    for name, table in tables.items():
        alliance.escrow.register("rows", table)
        create_table(alliance.escrow, name, "FROM rows", {})
    for step in stage_plan.final.steps:
        create_table(alliance.escrow, step.name, step.sql, values)
    return stage_plan


def assert_stages_match_pooled(alliance, sql, values=None, *, is_ordered=False, **options):
    stage_plan = run_stages(alliance, alliance.create_request(sql, values), values, **options)
    if stage_plan is not None:
        alliance.assert_staged_matches_pooled(stage_plan.final, sql, values, is_ordered)
    return stage_plan


def describe_layouts(alliance, sql, stage_plan):
    """Return each fragment's table, followed by the columns that its owners hash."""
    request = alliance.create_request(sql)
    descriptions = []
    for fragment, keys, layout in zip(
        create_plan(request).fragments, find_hash_keys(request), stage_plan.layouts, strict=True
    ):
        text = " ".join(keys.expressions[index].sql for index in layout.key_indexes)
        names = (column.name for column in fragment.columns if f"({column.name} " in text)
        descriptions.append(" ".join([fragment.table, *names]))
    return sorted(descriptions)


def list_broadcast_fragments(stage_plan):
    """Return the fragments of which some task reads all rows."""
    inputs = (item for stage in stage_plan.stages for item in stage.inputs)
    names = {item.source_name for item in inputs if item.distribution == "broadcast"}
    names |= {fragment.name for fragment in stage_plan.final.fragments}
    return [layout.fragment_name for layout in stage_plan.layouts if layout.fragment_name in names]


@pytest.mark.parametrize(
    ("sql", "expected_layouts", "expected_stage_count"),
    [
        pytest.param(
            f"SELECT stddev(amount), corr(id, score), arg_max(memo, id) {PAID_ACCOUNTS}",
            ["accounts account", "payments dst"],
            1,
            id="exported_states",
        ),
        pytest.param(
            "SELECT country, avg(amount) FROM alliance.payments, alliance.accounts "
            "WHERE account = dst GROUP BY 1",
            ["accounts account", "payments dst"],
            2,
            id="equality_in_where",
        ),
        pytest.param(
            f"SELECT count(*) {PAIRS} AND {SAME_DAY} WHERE b.paid_at > a.paid_at",
            ["payments dst paid_at"],
            2,
            id="one_fragment_under_two_keys",
        ),
        pytest.param(
            f"SELECT count(*) {PAID_ACCOUNTS} JOIN alliance.accounts b ON b.account = p.src",
            ["accounts account", "payments dst"],
            2,
            id="two_join_keys",
        ),
        pytest.param(
            "SELECT id, name FROM alliance.payments FULL JOIN alliance.accounts ON account = id",
            ["accounts account", "payments id"],
            1,
            id="full_join_on_different_types",
        ),
        pytest.param(
            "SELECT count(*) FROM alliance.payments JOIN alliance.accounts "
            "ON lower(name) = replace(memo, 'memo', 'name')",
            ["accounts name", "payments memo"],
            1,
            id="join_on_expressions",
        ),
        pytest.param(
            "SELECT a.id, b.paid_at FROM alliance.payments a ASOF LEFT JOIN alliance.payments b "
            "ON a.src = b.src AND a.paid_at > b.paid_at",
            ["payments src"],
            1,
            id="asof_join",
        ),
        pytest.param(
            f"SELECT account, median(amount), list(id ORDER BY id) {PAID_ACCOUNTS} GROUP BY 1",
            ["accounts account", "payments dst"],
            1,
            id="groups_contain_the_join_key",
        ),
        pytest.param(
            f"SELECT count(DISTINCT dst), count(DISTINCT dst) FILTER (id > 9) {PAID_ACCOUNTS}",
            ["accounts account", "payments dst"],
            1,
            id="distinct_join_key",
        ),
        pytest.param(
            "SELECT count(DISTINCT src), sum(DISTINCT dst) FILTER (id > 9), count(DISTINCT memo), "
            "avg(amount) FROM alliance.payments",
            ["payments"],
            2,
            id="several_distinct_aggregates",
        ),
        pytest.param(
            "SELECT id, sum(amount) OVER (PARTITION BY src ORDER BY id), "
            "rank() OVER (PARTITION BY dst, src ORDER BY id) FROM alliance.payments",
            ["payments src"],
            1,
            id="windows_with_a_common_key",
        ),
        pytest.param(
            "SELECT id FROM alliance.payments WHERE NOT EXISTS "
            "(FROM alliance.accounts WHERE account = dst AND score > id)",
            ["accounts account", "payments dst"],
            1,
            id="correlated_subquery",
        ),
        pytest.param(
            "SELECT src FROM alliance.payments EXCEPT ALL SELECT account FROM alliance.accounts",
            ["accounts account", "payments src"],
            1,
            id="set_operation",
        ),
        pytest.param(
            "SELECT dst, rank() OVER (PARTITION BY dst ORDER BY sum(amount), kind) "
            "FROM alliance.payments GROUP BY dst, kind",
            ["payments _key_0"],
            1,
            id="partial_aggregates",
        ),
        pytest.param(
            "SELECT kind, count(DISTINCT src) FROM alliance.payments GROUP BY 1",
            ["payments _key_0 _key_1"],
            2,
            id="distinct_rows",
        ),
    ],
)
def test_owners_hash_by_the_keys_that_avoid_exchanges(
    alliance, sql, expected_layouts, expected_stage_count
):
    stage_plan = assert_stages_match_pooled(alliance, sql)
    assert describe_layouts(alliance, sql, stage_plan) == expected_layouts
    assert len(stage_plan.stages) == expected_stage_count
    assert list_broadcast_fragments(stage_plan) == []


@pytest.mark.parametrize("bucket_count", [1, 2, 7])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM alliance.payments WHERE id NOT IN (SELECT account FROM alliance.accounts)",
        "SELECT id, src NOT IN (SELECT dst + 3 FROM alliance.payments WHERE dst < 5), "
        "src IN (SELECT account FROM alliance.accounts WHERE score < 0) FROM alliance.payments",
        "SELECT kind, src, grouping(src, kind), count(DISTINCT dst), median(amount), min(kind) "
        "FROM alliance.payments GROUP BY CUBE (kind, src)",
        "SELECT kind, count(*), sum(id) FROM alliance.payments WHERE id < 0 GROUP BY ROLLUP (kind)",
        "SELECT account, count(*), count(DISTINCT src) FROM alliance.payments "
        "LEFT JOIN alliance.accounts ON account = src AND id > 50 GROUP BY 1",
        "SELECT kind, count(DISTINCT (src, dst)) FROM alliance.payments GROUP BY 1",
        "SELECT kind, count(DISTINCT src) FILTER (id % 3 = 0), sum(DISTINCT src) FILTER (id > 9), "
        "count(DISTINCT id % 2 = 0) FILTER (id % 2 = 0), count(DISTINCT dst), count(*), "
        "avg(amount), max(id, 2) FROM alliance.payments GROUP BY 1",
        "SELECT DISTINCT ON (kind) kind, id FROM alliance.payments ORDER BY kind, amount, id",
        "SELECT id FROM alliance.payments a WHERE amount > "
        "(SELECT avg(amount) FROM alliance.payments b WHERE b.dst = a.src)",
        "WITH totals AS (SELECT dst, sum(amount) AS n FROM alliance.payments GROUP BY 1) "
        "SELECT a.dst, b.dst FROM totals a JOIN totals b ON a.n > b.n AND a.dst = b.dst + 1",
        "SELECT count(DISTINCT src), regr_count(id, src), stddev(id), median(id) "
        "FROM alliance.payments WHERE id < 0",
    ],
    ids=lambda sql: sql[:60],
)
def test_no_task_reads_a_whole_large_fragment(alliance, sql, bucket_count):
    stage_plan = assert_stages_match_pooled(alliance, sql, bucket_count=bucket_count)
    assert list_broadcast_fragments(stage_plan) == []


def test_small_side_is_broadcast_and_the_large_side_is_not_hashed(alliance):
    sql = f"SELECT country, sum(amount) {PAID_ACCOUNTS} GROUP BY 1"
    stage_plan = assert_stages_match_pooled(alliance, sql, sizes={"accounts": MEDIUM})
    assert describe_layouts(alliance, sql, stage_plan) == ["accounts", "payments"]
    assert len(list_broadcast_fragments(stage_plan)) == 1


def test_tasks_truncate_rows_before_the_last_stage(alliance):
    sql = f"SELECT name {PAID_ACCOUNTS} ORDER BY amount DESC, id, name LIMIT $count OFFSET 2"
    stage_plan = assert_stages_match_pooled(alliance, sql, {"count": 4}, is_ordered=True, seed=None)
    assert alliance.read_relation(*stage_plan.final_inputs).num_rows == 3 * 6


def test_recursion_runs_in_the_last_stage_over_a_reduced_input(alliance):
    sql = (
        f"WITH RECURSIVE edges AS (SELECT DISTINCT src, dst {PAID_ACCOUNTS} WHERE id < score * 9), "
        "reached(n) AS (SELECT 1 UNION SELECT dst FROM reached JOIN edges ON src = n) FROM reached"
    )
    stage_plan = assert_stages_match_pooled(alliance, sql)
    assert list_broadcast_fragments(stage_plan) == []
    assert " UNION " in stage_plan.final.queries[0].sql


def test_key_that_fails_on_a_dropped_row_does_not_fail_the_hash(alliance):
    sql = (
        "SELECT count(*) FROM alliance.payments a JOIN alliance.payments b "
        "ON a.id = (CASE WHEN b.src = 1 THEN '5' ELSE b.memo END)::BIGINT "
        "AND a.src = b.src AND a.memo != b.memo WHERE b.src = 1 OR b.src IS NULL AND b.id < 0"
    )
    assert assert_stages_match_pooled(alliance, sql)


@pytest.fixture(scope="module")
def skewed():
    """Half of the rows have a NULL `payee`, and half have the `hot` value 0."""
    setup_sql = """
    CREATE TABLE bank_01.events AS SELECT
        i AS id, CASE WHEN i % 2 = 0 THEN i END AS payee, i % 2 * i AS hot, i % 3 AS kind,
        CAST(hash(i, 1) % 2000000 AS BIGINT) - 500000 AS whole,
        CAST(whole / 100 AS DECIMAL(12, 2)) AS money, CAST(money AS DECIMAL(30, 3)) AS wide,
        CAST(whole / 7 AS FLOAT) AS narrow,
        CASE WHEN i % 5 = 0 THEN [NULL, 'inf', '-inf', 'nan', '1e308', '5e-324'][i % 6 + 1]::DOUBLE
            ELSE whole / 7 END AS fraction
    FROM range(12000) t(i);
    CREATE TABLE bank_01.ids AS SELECT i AS id FROM range(100) t(i)
    """
    return Alliance(("bank_01",), setup_sql)


def test_null_join_keys_spread_over_the_buckets(skewed):
    sql = (
        "SELECT sum(whole), count(i.id) FROM bank_01.events LEFT JOIN bank_01.ids i ON i.id = payee"
    )
    (stage,) = assert_stages_match_pooled(skewed, sql, bucket_count=8, seed=None).stages
    assert max(executor.task_row_counts[stage.name]) < 1.2 * 12100 / 8


def test_hot_join_key_has_a_divisible_probe_side(skewed):
    sql = "SELECT count(*), avg(whole) FROM bank_01.events JOIN bank_01.ids i ON i.id = hot"
    (stage,) = assert_stages_match_pooled(skewed, sql, sizes={"ids": LARGE // 8}).stages
    (probe,) = (item for item in stage.inputs if item.is_divisible)
    assert "hot" in probe.hash_sql


def test_hot_group_is_aggregated_before_the_exchange(skewed):
    sql = "SELECT hot, kind, avg(whole), count(DISTINCT kind) FROM bank_01.events GROUP BY ALL"
    stage_plan = assert_stages_match_pooled(skewed, sql, bucket_count=8, seed=None)
    assert all(max(executor.task_row_counts[s.name]) < 1.2 * 12000 / 8 for s in stage_plan.stages)


@pytest.mark.parametrize("column", ["whole", "money", "wide", "narrow", "fraction", "hot"])
@pytest.mark.parametrize("keys", ["", "kind,", "id % 2999,"])
def test_quantiles_are_exact_and_no_task_holds_a_group(skewed, column, keys):
    sql = (
        f"SELECT {keys} median({column})::VARCHAR, quantile_disc({column}, 0.9)::VARCHAR, "
        f"quantile_cont({column}, [0, 0.03, 0.95, 1])::VARCHAR, count(*), "
        f"(quantile_cont({column}, 0.3) FILTER (id > 7000))::VARCHAR "
        "FROM bank_01.events GROUP BY ALL"
    )
    assert assert_stages_match_pooled(skewed, sql, bucket_count=2, seed=None)


@pytest.mark.parametrize(("memory_bytes", "has_one_pass"), [(LARGE * 8, True), (LARGE // 8, False)])
def test_quantile_that_is_joined_to_its_rows_has_one_pass_if_they_fit(
    skewed, memory_bytes, has_one_pass
):
    sql = (
        "SELECT id, middle FROM bank_01.events JOIN (SELECT hot, median(whole) AS middle "
        "FROM bank_01.events GROUP BY 1) USING (hot) WHERE whole > middle"
    )
    stage_plan = assert_stages_match_pooled(skewed, sql, memory_bytes=memory_bytes)
    assert (len(stage_plan.stages) == 1) == has_one_pass
    other_sql = "SELECT kind, median(money) FROM bank_01.events GROUP BY 1"
    assert len(assert_stages_match_pooled(skewed, other_sql, memory_bytes=memory_bytes).stages) > 2


def test_second_pass_of_a_quantile_reads_few_values(skewed):
    sql = "SELECT kind, median(money) FROM bank_01.events GROUP BY 1"
    last = assert_stages_match_pooled(skewed, sql, seed=None).stages[-1]
    assert sum(executor.task_row_counts[last.name]) < 100


@pytest.mark.parametrize("subjects", [None, {"payments": "src"}], ids=["rows", "subjects"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT kind, count(amount) FROM alliance.payments GROUP BY 1",
        f"SELECT country, sum(amount) {PAID_ACCOUNTS} GROUP BY 1",
        f"SELECT account, sum(amount) {PAID_ACCOUNTS} GROUP BY 1 ORDER BY 2, 1 LIMIT 3",
    ],
)
@pytest.mark.parametrize("account_bytes", [MEDIUM, LARGE])
def test_stages_measure_the_same_group_sizes(alliance, sql, subjects, account_bytes):
    request = alliance.create_request(sql, subjects=subjects, is_guarded=True)
    options = {"sizes": {"accounts": account_bytes}, "measures_groups": True}
    expected_size = alliance.measure_group_size(create_plan(request))
    final = run_stages(alliance, request, **options).final
    alliance.assert_staged_matches_pooled(final, sql)
    assert alliance.measure_staged_group_size(final) == expected_size

    tables = tuple((table.owner, table.table) for table in request.tables)
    request = replace(request, group_guard=GroupGuard(tables, ("bank_01",)))
    alliance.stage(plan := create_plan(request))
    expected = alliance.run_group_check(plan, 2)
    assert alliance.run_group_check(run_stages(alliance, request, **options).final, 2) == expected


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("clause", "query", "is_final"),
    [
        ("", "SELECT count(DISTINCT name) FROM paid", False),
        ("", "SELECT count(*) FROM paid a JOIN paid b ON a.name = b.name AND a.id < b.id", False),
        ("", "SELECT count(*) FROM alliance.payments JOIN paid USING (id)", False),
        ("ORDER BY id, name", "SELECT count(DISTINCT name) FROM paid", True),
    ],
)
def test_tasks_together_save_each_row_of_a_step_once(alliance, clause, query, is_final, seed):
    sql = f"WITH paid AS (SELECT id, name {PAID_ACCOUNTS} {clause}) {query}"
    request = alliance.create_request(sql, save=["paid"])
    alliance.stage(plan := create_plan(request))
    (step,) = plan.steps
    rows_sql = f"SELECT id, name FROM {step.name} ORDER BY ALL"
    expected_rows = alliance.escrow.sql(rows_sql).fetchall()
    stage_plan = run_stages(alliance, request, seed=seed)
    alliance.assert_staged_matches_pooled(stage_plan.final, sql)
    writers = [item for item in stage_plan.stages if item.steps and not item.is_single]
    assert len(writers) == (not is_final)
    assert alliance.escrow.sql(rows_sql).fetchall() == expected_rows


def test_each_input_of_a_function_is_a_query_of_the_last_stage(alliance):
    queries = {"paid": f"SELECT id, name {PAID_ACCOUNTS}", "pairs": f"SELECT count(*) {PAIRS}"}
    request = replace(alliance.create_request(queries["paid"]), queries=tuple(queries.items()))
    final = run_stages(alliance, request).final
    assert [query.name for query in final.queries] == list(queries)
    for query in final.queries:
        alliance.assert_staged_matches_pooled(replace(final, queries=(query,)), queries[query.name])


@pytest.mark.parametrize(
    ("call", "expected"), [("sum(amount)", True), ("sum(score)", False), ("first(memo)", False)]
)
def test_stage_reports_whether_it_is_deterministic(alliance, call, expected):
    request = alliance.create_request(f"SELECT {call} {PAID_ACCOUNTS}")
    (stage,) = plan_stages(request, create_plan(request), lambda _: LARGE).stages
    assert stage.is_deterministic == expected


@pytest.mark.parametrize(
    ("sql", "byte_count"),
    [
        pytest.param(f"SELECT count(*) {PAID_ACCOUNTS}", SMALL, id="small_inputs"),
        pytest.param("SELECT id FROM alliance.payments", LARGE, id="no_work_to_divide"),
    ],
)
def test_query_runs_as_one_job(alliance, sql, byte_count):
    request = alliance.create_request(sql)
    assert plan_stages(request, create_plan(request), lambda _: byte_count) is None


def test_owner_refuses_a_key_that_it_does_not_derive(alliance):
    request = alliance.create_request(f"SELECT count(*) {PAID_ACCOUNTS}")
    keys = find_hash_keys(request)[0]
    for index in (-1, len(keys.expressions)):
        with pytest.raises(ConflictError, match="out of range"):
            format_fragment_hash(keys, FragmentLayout(keys.fragment_name, (index,)))


@pytest.mark.parametrize("index", range(len(QUERIES)))
def test_listed_query_returns_the_pooled_result(alliance, index):
    sql = QUERIES[index]
    values = {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)}
    sizes = {"accounts": (LARGE, MEDIUM, SMALL)[index % 3]}
    is_ordered = "\nORDER BY" in sql
    assert_stages_match_pooled(
        alliance, sql, values, is_ordered=is_ordered, sizes=sizes, seed=index
    )
