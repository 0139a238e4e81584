"""With several threads, DuckDB interleaves a union's branches on the left of a POSITIONAL JOIN."""

import duckdb
import pytest

from consentry.escrow.compute.session import Session
from tests.differential.datasets import OWNERS
from tests.differential.in_process import InProcessTarget
from tests.differential.queries import Statement

ROWS = "(FROM bank_01.numbers UNION ALL SELECT id + 6000 FROM bank_02.numbers)"


@pytest.mark.parametrize(
    ("join", "expected_thread_count"),
    [(f"POSITIONAL JOIN {ROWS} b", 1), (f"JOIN {ROWS} b ON a.id = b.id", 2)],
)
def test_only_a_positional_join_is_limited_to_one_thread(
    tmp_path, monkeypatch, join, expected_thread_count
):
    thread_counts = set()

    def create_session(cursor, executor, parameters, thread_count):
        thread_counts.add(thread_count)
        return Session(cursor, executor, parameters, thread_count)

    monkeypatch.setattr("consentry.escrow.compute.session.Session", create_session)
    target, path = InProcessTarget(tmp_path), tmp_path / "numbers.parquet"
    duckdb.execute(f"COPY (SELECT range AS id FROM range(6000)) TO '{path}'")
    target.load_table("numbers", {owner: [path] for owner in OWNERS})
    sql = f"SELECT count(*) FILTER (a.id = b.id) AS n FROM {ROWS} a {join}"
    (run,) = target.run_plain(Statement(sql, sql, {}))
    assert thread_counts == {expected_thread_count}
    assert run.table.to_pylist() == [{"n": 12000}]
