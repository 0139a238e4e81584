"""Minimized queries that once differed. Each runs in every mode."""

from contextlib import closing

import pytest

from tests.differential.checker import Case
from tests.differential.queries import Statement
from tests.differential.workers import Worker

QUERIES = {
    "limit_from_a_subquery": "SELECT id FROM alliance.facts_0 ORDER BY id LIMIT (SELECT 3)",
    "table_only_in_a_recursive_term": """
        WITH RECURSIVE walk(node, hops) AS (
            SELECT 2::BIGINT, 0 UNION
            SELECT DISTINCT branch, hops + 1 FROM walk JOIN alliance.facts_0 ON node = account
            WHERE hops < 3)
        FROM walk""",
}


@pytest.fixture(scope="module")
def worker(tmp_path_factory):
    with closing(Worker({}, tmp_path_factory.mktemp("worker"), None, is_reducing=False)) as worker:
        yield worker


@pytest.mark.parametrize("name", QUERIES)
def test_query_matches_the_pooled_database(worker, name):
    sql = QUERIES[name]
    outcome = worker.check(Case(0, Statement(sql, sql, {})))
    assert (outcome.verdict, outcome.reason) == ("compared", "")
