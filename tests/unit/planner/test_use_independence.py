"""A change of a column that keeps the outcomes of its declared uses does not change the result.

Each generated query compares `secret` with guesses, or groups by it. Adding one offset to all of
them keeps the outcome of every comparison. Without a use, any change must keep the result.
"""

import random

import pytest

from tests.support.planner.execution import Alliance

OFFSET = 1000
SETUP_SQL = """
CREATE TABLE bank_01.secrets AS SELECT i AS id, {offset} + {secret} AS secret FROM range(6) t(i);
CREATE TABLE bank_01.guesses AS SELECT {offset} + i AS guess FROM range(12) t(i);
"""
SECRETS = [
    "bank_01.secrets",
    "(SELECT id, secret + 0 AS secret FROM bank_01.secrets)",
    "(SELECT id, copy AS secret FROM bank_01.secrets, LATERAL (SELECT secret AS copy))",
    "(SELECT id, (SELECT secret) AS secret FROM bank_01.secrets)",
    "(SELECT id, max(secret) AS secret FROM bank_01.secrets GROUP BY id)",
    "(FROM bank_01.secrets UNION ALL FROM bank_01.secrets)",
]
GUESSES = [
    "bank_01.guesses",
    "(SELECT range + OFFSET AS guess FROM range(12))",
    "(SELECT unnest(range(OFFSET, OFFSET + 12)) AS guess)",
    "(FROM bank_01.guesses UNION FROM bank_01.guesses)",
    "(WITH RECURSIVE r(guess) AS (SELECT OFFSET UNION ALL "
    "SELECT guess + 1 FROM r WHERE guess < OFFSET + 11) FROM r)",
]
TESTS = [
    "{} = {}",
    "{} IS NOT DISTINCT FROM {}",
    "{} IN ({})",
    "{} = {} + 0",
    "{} - {} = 0",
    "NOT ({} <> {})",
    "{} <= {}",
    "{0} BETWEEN {1} AND {1}",
    "CASE WHEN {} = {} THEN true END",
    "list_contains([{}], {})",
]
# Each has the column `value`.
MATCHES = [
    "SELECT guess AS value FROM g JOIN s ON {test}",
    "SELECT guess AS value FROM s LEFT JOIN g ON {test}",
    "SELECT guess AS value FROM g, s WHERE id = 9 OR {test}",
    "SELECT guess AS value FROM g SEMI JOIN s ON {test}",
    "SELECT guess AS value FROM g ANTI JOIN s ON {test}",
    "SELECT guess AS value FROM g WHERE NOT EXISTS (FROM s WHERE {test})",
    "SELECT guess AS value FROM g WHERE guess NOT IN (SELECT secret FROM s)",
    "SELECT guess AS value FROM (SELECT guess, {test} AS is_match FROM g, s) WHERE is_match",
    "SELECT value FROM (SELECT guess AS value, guess + 0 AS guess FROM g) JOIN s ON {test}",
    "SELECT guess AS value FROM (SELECT guess + 0 AS guess, secret + 0 AS secret FROM g, s) "
    "WHERE {test}",
    "SELECT max(guess) FILTER ({test}) AS value FROM g, s GROUP BY id",
    "SELECT guess AS value FROM g, s GROUP BY guess HAVING bool_or({test})",
    "SELECT guess AS value FROM g, s QUALIFY rank() OVER (ORDER BY ({test}) IS NOT TRUE) = 1",
    "SELECT (SELECT max(guess) FROM g JOIN (SELECT s.secret) ON {test}) AS value FROM s",
    "SELECT guess AS value FROM s, LATERAL (SELECT guess FROM g JOIN (SELECT s.secret) ON {test})",
    "SELECT guess AS value FROM g EXCEPT (FROM g EXCEPT SELECT secret FROM s)",
    "SELECT guess AS value FROM g INTERSECT SELECT secret FROM s",
    "SELECT guess AS value FROM (SELECT unnest(range(OFFSET, OFFSET + 12)) AS guess, secret "
    "FROM s) WHERE {test}",
    "SELECT id AS value FROM g JOIN s ON {test}",
    "SELECT min(id) OVER (PARTITION BY secret) AS value FROM s",
    "SELECT min(id) AS value FROM s GROUP BY secret",
    "SELECT a.id AS value FROM s a JOIN s b ON a.secret IS NOT DISTINCT FROM b.secret",
    "SELECT (SELECT sum(id) FROM s JOIN (SELECT a.secret AS copy) "
    "ON secret IS NOT DISTINCT FROM copy) AS value FROM s a",
    "SELECT id AS value FROM s",
]
OUTPUTS = ["value", "DISTINCT value", "value, count(*)", "max(value)", "sum(value)", "count(*)"]


@pytest.fixture(scope="module")
def banks():
    """Return the original tables, those with an offset, and those with other secrets."""
    variants = [(0, "i % 3 * 4"), (OFFSET, "i % 3 * 4"), (0, "i // 2 + 9")]
    return [Alliance(("bank_01",), SETUP_SQL.format(offset=o, secret=s)) for o, s in variants]


def fetch_rows(alliance, sql, offset=0):
    return sorted(alliance.pooled.sql(sql.replace("OFFSET", str(offset))).fetchall(), key=repr)


@pytest.mark.parametrize("index", range(len(MATCHES)))
def test_result_depends_on_a_column_only_through_its_uses(banks, index):
    original, shifted, changed = banks
    generator = random.Random(index)
    for _ in range(25):
        test = generator.choice(TESTS).format(*generator.sample(["guess", "secret"], 2))
        output = generator.choice(OUTPUTS)
        sql = (
            f"WITH s AS (FROM {generator.choice(SECRETS)}), "
            f"g AS (FROM {generator.choice(GUESSES)}) "
            f"SELECT {output} FROM ({MATCHES[index].format(test=test)})"
        ) + " GROUP BY value" * ("," in output)
        usage = original.plan(sql.replace("OFFSET", "0")).column_usage
        uses = {use for item in usage if item.column == "secret" for use in item.uses}
        if uses <= {"join", "filter"}:
            assert fetch_rows(shifted, sql, OFFSET) == fetch_rows(original, sql), (sql, uses)
        if not uses:
            assert fetch_rows(changed, sql) == fetch_rows(original, sql), sql


@pytest.mark.parametrize(
    ("sql", "expected_uses"),
    [
        ("SELECT id FROM {s} JOIN {g} ON guess + 1 = secret", ("join",)),
        ("SELECT count(DISTINCT guess), sum(id) FROM {s} JOIN {g} ON guess = secret", ("join",)),
        ("SELECT sum(id) FROM {s} JOIN {g} ON guess = secret GROUP BY guess", ("join",)),
        ("SELECT id, (SELECT count(*) FROM {g} WHERE guess < secret) FROM {s}", ("join",)),
        ("SELECT guess FROM {s}, {g} WHERE guess > 5 OR secret > 5", ("join",)),
        ("SELECT id FROM {s} WHERE id < secret", ("filter",)),
        ("SELECT id FROM {s}, LATERAL (SELECT secret AS copy)", ()),
    ],
)
def test_comparison_with_an_unreturned_column_adds_no_use(banks, sql, expected_uses):
    usage = banks[0].plan(sql.format(s=SECRETS[0], g=GUESSES[0])).column_usage
    assert [item.uses for item in usage if item.column == "secret"] == [expected_uses]
