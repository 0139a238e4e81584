"""Compares every join kind with nested loops in Python, since pooled DuckDB shares its defects."""

import operator
import random
import threading
from collections import Counter

import pytest

from consentry.model.errors import InvalidContractError
from tests.support.planner.execution import Alliance

KINDS = ("INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")
OPERATORS = {">=": operator.ge, ">": operator.gt, "<=": operator.le, "<": operator.lt}
RANDOM = random.Random(1)
# (id, key, time). Each side has keys that the other lacks. No two right rows have one time.
LEFT_ROWS = [
    (i, RANDOM.choice([None, 0, 1, 2]), RANDOM.choice([None, *range(90)])) for i in range(100)
]
RIGHT_ROWS = [
    (i, RANDOM.choice([None, 1, 2, 3, 4]), time)
    for i, time in enumerate([None, *RANDOM.sample(range(120), 39)])
]


@pytest.fixture(scope="module")
def alliance():
    statements = (
        f"CREATE TABLE bank_01.{name} AS FROM (VALUES {str(rows)[1:-1]}) v(id, key, time);"
        for name, rows in (("lefts", LEFT_ROWS), ("rights", RIGHT_ROWS))
    )
    return Alliance(("bank_01",), "".join(statements).replace("None", "NULL"))


def join_rows(kind, is_asof, comparison, has_key, left_rows, right_rows):
    pairs = []
    for left_id, key, time in left_rows:
        matches = [
            row
            for row in right_rows
            if None not in (time, row[2])
            and OPERATORS[comparison](time, row[2])
            and (not has_key or (key is not None and key == row[1]))
        ]
        if is_asof and matches:
            matches = [min(matches, key=lambda row: abs(row[2] - time))]
        if kind in ("SEMI", "ANTI"):
            pairs += [(left_id,)] * (bool(matches) == (kind == "SEMI"))
        else:
            pairs += [(left_id, row[0]) for row in matches]
            pairs += [(left_id, None)] * (kind in ("LEFT", "FULL") and not matches)
    if kind in ("RIGHT", "FULL"):
        matched_ids = {right_id for _, right_id in pairs}
        pairs += [(None, row[0]) for row in right_rows if row[0] not in matched_ids]
    return Counter(pairs)


def fetch_rows(alliance, sql, thread_count):
    alliance.escrow.execute(f"SET threads = {thread_count}")
    timeout = threading.Timer(20, alliance.escrow.interrupt)  # A defective ASOF join never ends
    timeout.start()
    try:
        return Counter(alliance.escrow.execute(sql).fetchall())
    finally:
        timeout.cancel()


@pytest.mark.parametrize(("left_count", "right_count"), [(100, 40), (1, 40), (0, 5), (5, 0)])
@pytest.mark.parametrize("is_asof", [True, False], ids=["asof", "plain"])
@pytest.mark.parametrize("kind", KINDS)
def test_join_equals_nested_loops(alliance, kind, is_asof, left_count, right_count):
    for comparison, has_key in zip(OPERATORS, (True, False, False, True), strict=True):
        sql = (
            f"SELECT l.id{'' if kind in ('SEMI', 'ANTI') else ', r.id'} "
            f"FROM (FROM bank_01.lefts WHERE id < {left_count}) l {'ASOF' * is_asof} {kind} JOIN "
            f"(FROM bank_01.rights WHERE id < {right_count}) r "
            f"ON l.time {comparison} r.time {'AND l.key = r.key' * has_key}"
        )
        plan = alliance.plan(sql)
        alliance.stage(plan)
        rows = LEFT_ROWS[:left_count], RIGHT_ROWS[:right_count]
        expected = join_rows(kind, is_asof, comparison, has_key, *rows)
        for thread_count in (1, 4):
            assert fetch_rows(alliance, plan.queries[0].sql, thread_count) == expected


def test_nested_asof_joins_in_a_saved_step_keep_every_right_row(alliance):
    sql = """WITH step AS (
        SELECT r.id FROM (FROM bank_01.lefts WHERE id = 0) l ASOF RIGHT JOIN (
            SELECT b.* FROM bank_01.lefts a ASOF FULL JOIN bank_01.rights b USING (key, time)
        ) r USING (key, time)
    ) SELECT DISTINCT id FROM step WHERE id IS NOT NULL"""
    plan = alliance.plan(sql, save=["step"])
    alliance.escrow.execute("SET threads = 1")
    alliance.stage(plan)
    assert fetch_rows(alliance, plan.queries[0].sql, 1) == Counter((r[0],) for r in RIGHT_ROWS)


def test_asof_right_join_without_generated_sql_is_refused(alliance):
    sql = "FROM range(3) l(time) ASOF RIGHT JOIN bank_01.rights USING (time)"
    with pytest.raises(InvalidContractError, match="ASOF RIGHT or FULL JOIN is not supported"):
        alliance.plan(sql)
