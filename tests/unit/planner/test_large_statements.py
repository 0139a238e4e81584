"""A long statement costs a constant number of binds, or is refused before it is planned."""

import pytest

from consentry.dialect import database
from consentry.model.errors import InvalidContractError

TEMPLATES = {
    "values": (
        "SELECT label, sum(amount) FROM alliance.payments JOIN (VALUES {}) "
        "v(src, label, day, rate) USING (src) GROUP BY label",
        "({0}, 'n{0}', DATE '2027-01-01', -{0}.5)",
        ", ",
    ),
    "in": ("SELECT count(*) FROM alliance.payments WHERE src IN ({})", "{}", ", "),
    "case": (
        "SELECT CASE {} END AS k, count(*) FROM alliance.payments GROUP BY k",
        "WHEN src = {0} THEN {0}",
        " ",
    ),
}


def create_sql(name, item_count):
    template, item, separator = TEMPLATES[name]
    return template.format(separator.join(map(item.format, range(item_count))))


def create_cte_chain(cte_count):
    ctes = (f"c{i + 1} AS (SELECT id + 1 AS id FROM c{i} WHERE id > {i})" for i in range(cte_count))
    return f"WITH c0 AS (FROM alliance.payments), {', '.join(ctes)} FROM c{cte_count}"


@pytest.mark.parametrize("name", TEMPLATES)
def test_number_of_duckdb_calls_does_not_grow_with_a_list(alliance, monkeypatch, name):
    calls, fetch_rows = [], database._fetch_rows
    monkeypatch.setattr(database, "_fetch_rows", lambda *a: calls.append(a) or fetch_rows(*a))
    sql = create_sql(name, 1000)
    plan = alliance.plan(sql)
    assert len(calls) < 50
    assert alliance.assert_matches_pooled(plan, sql) > 0


def test_long_chain_of_ctes_returns_the_pooled_result(alliance):
    sql = create_cte_chain(60)
    assert alliance.assert_matches_pooled(alliance.plan(sql), sql) > 0


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        pytest.param(create_sql("case", 5000), "5001 operators.*limit is 5000", id="operators"),
        pytest.param(create_cte_chain(250), "relational operators.*limit is 500", id="depth"),
    ],
)
def test_statement_past_a_limit_is_refused(alliance, sql, expected_message):
    with pytest.raises(InvalidContractError, match=expected_message):
        alliance.plan(sql)
