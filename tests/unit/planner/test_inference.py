import pytest

from consentry.ir.scan_sql import format_row_count
from consentry.planner.api import create_plan
from consentry.protocol.containment import find_excess
from consentry.wire.flows import create_flows
from tests.support.planner.join_queries import create_alliance, create_query

SINCE = "p.booked >= TIMESTAMP '2027-02-01'"
PAIRS = "SELECT p.id, l.id AS login FROM alliance.payments p {} alliance.logins l ON {}"
ASOF = "p.account = l.account AND p.booked >= l.booked"


@pytest.fixture(scope="module")
def banks():
    return create_alliance("integer")


def count_rows(banks, sql, table):
    """Return the rows of `table` that the flows allow, and those that leave."""
    plan = banks.plan(sql)
    banks.assert_matches_pooled(plan.apply_reductions(), sql)
    (fragment,) = (item for item in plan.apply_reductions().fragments if item.table == table)
    banks.pooled.execute(f"CREATE OR REPLACE TEMP VIEW source AS FROM bank_01.{table}")
    [(allowed_count,)] = banks.pooled.sql(format_row_count(fragment.spec.stated_terms)).fetchall()
    return allowed_count, banks.release(fragment, "bank_01", {}).num_rows


@pytest.mark.parametrize(
    ("sql", "table", "share_max"),
    [
        pytest.param(PAIRS.format("JOIN", "p.account = l.account"), "payments", 0.99, id="null"),
        pytest.param(
            PAIRS.format("JOIN", f"l.booked > p.booked - INTERVAL 1 DAY WHERE {SINCE}"),
            "logins",
            0.5,
            id="shifted_range",
        ),
        pytest.param(
            PAIRS.format("LEFT JOIN", f"l.booked + INTERVAL 2 HOUR > p.booked WHERE {SINCE}"),
            "logins",
            0.5,
            id="inverted_shift_in_outer_join",
        ),
        pytest.param(
            PAIRS.format("JOIN", f"l.booked::DATE = p.booked::DATE WHERE {SINCE}"),
            "logins",
            0.5,
            id="truncation",
        ),
        pytest.param(
            PAIRS.format("ASOF LEFT JOIN", f"{ASOF} WHERE p.booked < TIMESTAMP '2027-01-28'"),
            "logins",
            0.5,
            id="asof_upper_bound",
        ),
        pytest.param(
            PAIRS.format("ASOF JOIN", f"{ASOF} WHERE {SINCE}")
            + " AND l.booked > p.booked - INTERVAL 1 DAY",
            "logins",
            0.5,
            id="asof_tolerance",
        ),
        pytest.param(
            "SELECT id FROM alliance.accounts WHERE name NOT IN (SELECT name FROM alliance.logins)",
            "logins",
            0.06,
            id="distinct_under_in",
        ),
        pytest.param(
            "SELECT name FROM alliance.logins EXCEPT SELECT name FROM alliance.payments",
            "logins",
            0.06,
            id="distinct_under_except",
        ),
        pytest.param(
            "SELECT a.id, count(DISTINCT l.name) FILTER (l.amount > 5) FROM alliance.logins l "
            "JOIN alliance.accounts a USING (name) GROUP BY 1",
            "logins",
            0.07,
            id="distinct_values_of_a_predicate",
        ),
        pytest.param(
            "SELECT count(DISTINCT name) FILTER (amount > 5), count(*) FROM alliance.logins",
            "logins",
            0.1,
            id="filtered_distinct_count",
        ),
        pytest.param(
            "SELECT name, amount > 5, count(*) FROM alliance.logins GROUP BY ALL",
            "logins",
            0.1,
            id="two_keys",
        ),
        pytest.param(
            "SELECT id, name FROM alliance.logins ORDER BY amount DESC, id LIMIT 4 OFFSET 2",
            "logins",
            0.1,
            id="top_n",
        ),
    ],
)
def test_owner_omits_rows_that_cannot_affect_the_result(banks, sql, table, share_max):
    allowed_count, released_count = count_rows(banks, sql, table)
    assert 0 < released_count <= share_max * allowed_count


@pytest.mark.parametrize(
    "sql",
    [
        PAIRS.format("RIGHT JOIN", f"l.account = p.account AND l.booked > p.booked AND {SINCE}"),
        PAIRS.format("ASOF JOIN", f"p.booked >= l.booked WHERE {SINCE} AND l.amount > 5"),
        PAIRS.format("JOIN", f"l.booked > p.booked - INTERVAL 1 MONTH WHERE {SINCE}"),
        PAIRS.format("JOIN", "l.id > p.id - 9223372036854775807 WHERE p.id > -5"),
        "SELECT id FROM alliance.accounts WHERE account NOT IN "
        "(SELECT account + id * 0 FROM alliance.logins)",
        "SELECT name, count(*) FROM (FROM alliance.logins ORDER BY id LIMIT 50%) GROUP BY 1",
        "SELECT name FROM alliance.logins EXCEPT ALL SELECT name FROM alliance.payments",
        "SELECT DISTINCT min(amount, 30) FROM alliance.logins",
    ],
)
def test_owner_releases_every_row_that_can_affect_the_result(banks, sql):
    assert count_rows(banks, sql, "logins") == (60, 60)


def test_owner_seeks_no_duplicates_among_timestamps(banks):
    (fragment,) = banks.plan("SELECT DISTINCT name, booked FROM alliance.logins").fragments
    assert fragment.reduction is None


def test_inferred_terms_change_neither_flows_nor_row_counts(banks):
    plan = banks.plan(PAIRS.format("JOIN", f"l.booked > p.booked WHERE {SINCE}"))
    (fragment,) = (item for item in plan.fragments if item.table == "logins")
    assert [term.expression.columns for term in fragment.spec.inferred_terms] == [("booked",)]
    assert create_flows(plan).get_fragment(fragment.name).row_filter is None
    assert format_row_count(fragment.spec.stated_terms) == "SELECT count(*) FROM source"


def test_saved_step_keeps_the_duplicates_that_its_group_sizes_count(banks):
    sql = (
        "WITH step AS (SELECT p.name, max(l.amount) AS top FROM alliance.payments p "
        "JOIN alliance.logins l USING (name) GROUP BY 1) FROM step"
    )
    assert all(item.reduction for item in banks.plan(sql).fragments)
    assert not any(item.reduction for item in banks.plan(sql, save=["step"]).fragments)


def check_generated_query(banks, seed):
    """Return the plan of `seed`, whose result is that of the pooled database."""
    sql, values = create_query(banks, seed)
    request = banks.create_request(sql, values)
    plan = create_plan(request)
    assert find_excess(request, create_flows(plan), plan) is None
    banks.assert_matches_pooled(plan.apply_reductions(), sql, values)
    return plan


def test_generated_joins_match_the_pooled_database(banks):
    fragments = [f for seed in range(60) for f in check_generated_query(banks, seed).fragments]
    assert sum(bool(item.spec.inferred_terms) for item in fragments) > 30
    assert sum(bool(item.reduction) for item in fragments) > 15
