"""Times table loads into one local bank of five nodes: `python -m bench.loading`."""

import argparse
import tempfile
import time
from pathlib import Path

import duckdb

from consentry.devtools.alliance import LocalAlliance

ROWS_SQL = """
    SELECT n AS transaction_id,
           lpad((hash(n) % 1000000)::VARCHAR, 10, '0') AS account_id,
           ((hash(n, 1) % 10000000) / 100)::DECIMAL(18, 2) AS amount,
           TIMESTAMP '2026-01-01' + to_seconds((hash(n, 2) % 31536000)::BIGINT) AS booked_at,
           ['wire', 'card', 'cash'][1 + n % 3] AS channel,
           'Customer ' || hash(n, 3) % 100000 AS customer_name
    FROM range($row_count) AS t(n)
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 1_000_000, 10_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalAlliance.create(
            Path(directory, "alliance"), bank_count=1, nodes_per_bank=5, synthetic_row_count=0
        ) as alliance,
        duckdb.connect(config={"threads": 4, "async_threads": 0}) as connection,
    ):
        admin = alliance.connect("bank_01", "admin")
        for row_count in arguments.rows:
            for suffix in ("parquet", "csv"):
                path = Path(directory, f"transactions.{suffix}")
                parameters = {"row_count": row_count, "path": str(path)}
                connection.execute(f"COPY ({ROWS_SQL}) TO $path (FORMAT {suffix})", parameters)
                durations = []
                for _ in range(arguments.repeats):
                    started_at = time.perf_counter()
                    table = admin.load_table("transactions", path, "replace")
                    durations.append(f"{time.perf_counter() - started_at:.3f}")
                    assert table.row_count == row_count
                megabytes = path.stat().st_size / 1e6
                print(f"{row_count:>11,} rows {suffix:8} {megabytes:8.2f} MB", *durations, "s")


if __name__ == "__main__":
    main()
