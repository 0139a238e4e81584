"""A cached shape gives exactly the plan, the checks or the error of the signed SQL."""

import pytest
from msgspec.structs import replace

from tests.support.planner.shapes import ShapeCache

PAYMENTS = "FROM alliance.payments"
JOIN = f"SELECT name, memo {PAYMENTS} JOIN alliance.accounts ON src = account"
LONG_LIST = ", ".join(map(str, range(2, 600)))


def count_calls(alliance, sql, literals, **options):
    """Return the planner calls of a member that plans `sql` with each of `literals`."""
    cache = ShapeCache()
    for literal in literals:
        request = alliance.create_request(sql.replace("{}", str(literal)), **options)
        ShapeCache().assert_exact(request)
        cache.plan_request(request)
    return cache.call_count


@pytest.mark.parametrize(
    ("condition", "literals"),
    [
        ("amount >= {}", [2, 500, 2**31 - 1]),
        ("src > -{} AND dst <> {}", [2, 500]),
        ("id = {}", [2**32, 2**63 - 1]),
        ("kind = '{}'", ["card", "é日😀 -- $x */", "5"]),
        ("lower(memo) NOT LIKE '{}'", ["%1%", "memo _"]),
        ("paid_at BETWEEN '{}' AND DATE '2027-03-01'", ["2027-01-05", "1900-01-01"]),
        ("paid_at < TIMESTAMP '{}'", ["2027-01-05 00:00:00", "2027-01-09 23:59:59"]),
        ("paid_at < '{}+02:00'::TIMESTAMPTZ", ["2027-01-05T08:00", "2027-01-09T23:59"]),
        ("src IN ({})", ["2, 3", "7,7,\n9", LONG_LIST]),
        ("kind NOT IN ({})", ["'card', 'wire'", "'a', 'b', 'c, d'"]),
        ("/* it's > 7 */ amount > {} -- or < '8", [2, 500]),
    ],
)
def test_other_literals_need_no_planner_call(alliance, condition, literals):
    assert count_calls(alliance, f"{JOIN} WHERE {condition}", literals) == 1


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id {PAYMENTS} WHERE src::TINYINT > {{}}",
        f"FROM (SELECT src::TINYINT::INTEGER AS x {PAYMENTS}) WHERE x > {{}}",
        f"SELECT amount > {{}} {PAYMENTS}",
        f"SELECT COLUMNS('id|5') FROM (SELECT id, amount > {{}} {PAYMENTS})",
        f"SELECT round(amount, (100 > {{}})::INTEGER) AS x {PAYMENTS}",
        f"SELECT id {PAYMENTS} WHERE src > {{}} LIMIT (100 > {{}})::INTEGER",
        f"SELECT id {PAYMENTS} LIMIT len(list_filter([100], lambda x: x > {{}}))",
        f"SELECT id {PAYMENTS} WHERE paid_at - paid_at > '{{}} days'",
        f"SELECT id {PAYMENTS} WHERE src = '{{}}'",
        f"SELECT id {PAYMENTS} WHERE kind COLLATE nocase = 'K{{}}'",
        # The SQL denotes a sentinel without containing its text.
        f"SELECT id {PAYMENTS} WHERE src > {{}} AND id > 1_987_650_000",
        f"SELECT id {PAYMENTS} WHERE src > {{}} AND id > 1.98765e9",
        f"SELECT id {PAYMENTS} WHERE src > {{}} LIMIT 1987649999 + 1",
        f"SELECT id {PAYMENTS} WHERE kind = 'k{{}}' OR memo = e'text \\x31987650000'",
        f"SELECT id {PAYMENTS} WHERE src > {{}} AND id > 1987650000 + 0",
        # The tokenizer takes these for literals.
        f"SELECT id {PAYMENTS} WHERE memo = $$ > {{}} $$",
        f"SELECT id {PAYMENTS} WHERE memo = e'\\' = ' OR id IN (1, {{}}) OR memo = ' x'",
        f"SELECT id {PAYMENTS} /* /* */ = '*/ WHERE id IN (1, {{}}) --'",
    ],
)
def test_literal_whose_value_can_matter_is_planned_itself(alliance, sql):
    assert count_calls(alliance, sql, [5, 300, 7]) >= 3


@pytest.mark.parametrize("other", ["src > 5", "src > (5)", "src IN (5, (6))", "src > 0"])
def test_equal_conditions_share_a_fragment_only_if_their_values_are_equal(alliance, other):
    cache = ShapeCache()
    for condition in ("src > 6", "src > 5", "src > 0", "src IN (6, 5)", "src IN (5, 6)"):
        sql = f"SELECT id {PAYMENTS} WHERE {other} UNION ALL SELECT id {PAYMENTS} WHERE {condition}"
        cache.assert_exact(alliance.create_request(sql))


@pytest.mark.parametrize(
    "text",
    ["2027-02-30", "2027-01-05 10:00:00", "2027-01-05 00:00:00", "__consentry", "a''b", 'a"\\'],
)
def test_invalid_or_special_text_is_not_hidden_by_a_cached_shape(alliance, text):
    cache = ShapeCache()
    for column in ("paid_at::DATE", "memo"):
        for item in ("2027-01-05", "2027-01-06 00:00:00", "card", text):
            sql = f"SELECT id {PAYMENTS} WHERE {column} = '{item}'"
            request = alliance.create_request(f"SELECT id {PAYMENTS}")
            cache.assert_exact(replace(request, queries=(("sql", sql),)))


def test_shared_keys_have_the_values(alliance):
    sql = f"{JOIN} WHERE country = '{{}}'"
    assert count_calls(alliance, sql, ["US", "CA"], share=["accounts.account"]) == 1


def test_saved_step_is_planned_with_its_literals(alliance):
    sql = f"WITH large AS (SELECT id {PAYMENTS} WHERE amount > {{}}) FROM large"
    assert count_calls(alliance, sql, [5, 300], save=["large"]) == 2
