"""A recursion that a counter bounds runs as hash joins, and any other in the last stage."""

import pytest

from tests.unit.planner.test_stages import assert_stages_match_pooled, list_broadcast_fragments

SQL = """
WITH RECURSIVE reached(account, hop) AS (
    SELECT dst, {start} FROM alliance.payments WHERE id < 4
    {keyword}
    SELECT p.dst, {next_hop} FROM {source} WHERE p.id % 5 = 0 AND {condition})
SELECT account, hop, count(*) FROM reached GROUP BY ALL
"""
DEFAULTS = {
    "start": "1",
    "keyword": "UNION ALL",
    "next_hop": "r.hop + 1",
    "source": "reached r JOIN alliance.payments p ON p.src = r.account",
    "condition": "r.hop < 3",
}


@pytest.mark.parametrize(
    "parts",
    [
        {},
        {"keyword": "UNION"},
        {"start": "0::BIGINT", "next_hop": "2 + r.hop", "condition": "3 >= r.hop + 1"},
        {"start": "3"},
        {"condition": "r.hop <= 4 AND r.hop < 100"},
        {"source": "alliance.payments p, reached r", "condition": "r.hop < 3 AND src = account"},
        {
            "source": "reached r LEFT JOIN alliance.payments p ON p.src = r.account",
            "condition": "r.hop < 3 AND p.dst IN (SELECT account FROM alliance.accounts)",
        },
    ],
    ids=str,
)
def test_no_task_reads_the_whole_table_of_a_bounded_recursion(alliance, parts):
    stage_plan = assert_stages_match_pooled(alliance, SQL.format_map(DEFAULTS | parts))
    assert list_broadcast_fragments(stage_plan) == []
    assert "_recursion_" not in stage_plan.final.queries[0].sql


def test_parameter_bounds_a_recursion(alliance):
    sql = SQL.format_map(DEFAULTS | {"condition": "r.hop < $Hops"})
    stage_plan = assert_stages_match_pooled(alliance, sql, {"Hops": 4}, integers=(("hops", 4),))
    assert list_broadcast_fragments(stage_plan) == []


@pytest.mark.parametrize(
    "parts",
    [
        {"start": "id::INTEGER"},
        {"condition": "(r.hop < 2 OR r.hop = 2)"},
        {"condition": "r.hop < 2.5"},
        {"keyword": "UNION", "condition": "r.hop < 50"},
        {"keyword": "UNION", "next_hop": "r.hop"},
        {"keyword": "UNION", "next_hop": "(r.hop + 1) % 3"},
        {"next_hop": "r.hop + -1", "condition": "r.hop < 3 AND r.hop > -2"},
    ],
    ids=str,
)
def test_recursion_without_a_proved_small_bound_runs_in_the_last_stage(alliance, parts):
    stage_plan = assert_stages_match_pooled(alliance, SQL.format_map(DEFAULTS | parts))
    assert "_recursion_" in stage_plan.final.queries[0].sql
