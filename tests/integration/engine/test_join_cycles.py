"""A job orders a cycle of joins by the distinct counts of its inputs."""

import duckdb

from consentry.engine.worker import compute
from tests.differential import in_process
from tests.differential.datasets import OWNERS
from tests.differential.queries import Statement

TABLES = {
    "accounts": "SELECT range AS id, range % 2 AS country FROM range(20000)",
    "payments": "SELECT range % 20000 AS payer, range * 7 % 20000 AS payee FROM range(150000)",
}
SQL = (
    "SELECT a.country, count(*) FROM bank_01.payments JOIN bank_01.accounts a ON a.id = payer "
    "JOIN bank_01.accounts b ON b.id = payee WHERE a.country = b.country GROUP BY 1"
)


def test_job_does_not_start_with_a_key_of_few_values(tmp_path, monkeypatch):
    """The join on `country` alone has 200 million rows, which exceed the job's memory."""
    monkeypatch.setattr(in_process, "_MEMORY_BYTES", 256 << 20)
    monkeypatch.setattr(compute, "_SINGLE_THREAD_ROW_COUNT_MAX", 0)  # The target sets it again
    target = in_process.InProcessTarget(tmp_path)
    for name, sql in TABLES.items():
        path = tmp_path / f"{name}.parquet"
        duckdb.connect(config={"threads": 1}).sql(sql).write_parquet(str(path))
        target.load_table(name, {owner: [path] for owner in OWNERS})
    (run,) = target.run_plain(Statement(SQL, SQL, {}))
    assert run.table[1].to_pylist() == [75_000, 75_000]
