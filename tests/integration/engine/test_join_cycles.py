"""A job orders a cycle of joins by the distinct counts of its inputs."""

import duckdb
import pytest

from tests.differential import in_process
from tests.differential.datasets import OWNERS
from tests.differential.queries import Statement

TABLES = {
    "accounts": "SELECT range AS id, range % 2 AS country FROM range(20000)",
    "payments": "SELECT range % 20000 AS payer, range * 7 % 20000 AS payee FROM range(150000)",
}
JOINS = (
    "FROM bank_01.payments JOIN bank_01.accounts a ON a.id = payer "
    "JOIN bank_01.accounts b ON b.id = payee"
)
TOTALS = "SELECT a.country, count(*) {} GROUP BY 1"


@pytest.mark.parametrize(
    "source",
    [
        f"{JOINS} WHERE a.country = b.country",
        f"{JOINS.replace('JOIN', 'LEFT JOIN')} WHERE a.country = b.country",
        f"{JOINS} WHERE a.country IS NOT DISTINCT FROM b.country",
        f"{JOINS} WHERE NOT (a.country <> b.country)",
        f"{JOINS} WHERE a.country = b.country AND round(1.5, $digits) > 0",
        f"FROM (SELECT a.country, a.country = b.country AS is_local {JOINS}) a WHERE is_local",
    ],
)
def test_job_does_not_start_with_a_key_of_few_values(tmp_path, monkeypatch, source):
    """The join on `country` alone has 200 million rows, which exceed the job's memory."""
    monkeypatch.setattr(in_process, "_MEMORY_BYTES", 256 << 20)
    target = in_process.InProcessTarget(tmp_path)
    for name, sql in TABLES.items():
        path = tmp_path / f"{name}.parquet"
        duckdb.connect(config={"threads": 1}).sql(sql).write_parquet(str(path))
        target.load_table(name, {owner: [path] for owner in OWNERS})
    sql = TOTALS.format(source)
    (run,) = target.run_plain(Statement(sql, sql, {"digits": 1}))
    assert run.table[1].to_pylist() == [75_000, 75_000]
