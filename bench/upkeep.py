"""Times each change of a table through the client and the CLI: `python -m bench.upkeep`."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import msgspec

from consentry.devtools.alliance import LocalAlliance

TABLE = "transactions"
DAY_COUNT = 90
ROWS_SQL = """
    SELECT n AS transaction_id,
           TIMESTAMP '2026-10-01' + to_seconds(n * 90 * 86400 // $row_count) AS booked_at,
           lpad((hash(n) % 1000000)::VARCHAR, 10, '0') AS account_id,
           'DE' || lpad((hash(n, 1) % 5000000)::VARCHAR, 20, '0') AS counterparty_account_id,
           'bank_' || 10 + hash(n, 2) % 30 AS counterparty_bank,
           ((hash(n, 3) % 10000000) / 100)::DECIMAL(18, 2) AS amount,
           ['EUR', 'USD', 'GBP'][1 + n % 3] AS currency,
           ['wire', 'card', 'cash', 'debit'][1 + n % 4] AS channel,
           ['DE', 'FR', 'US', 'GB', 'PL'][1 + n % 5] AS country,
           (hash(n, 4) % 1000)::INTEGER AS merchant_category,
           nullif(hash(n, 5) % 2000000, 0)::BIGINT AS device_id,
           hash(n, 6) % 1000 = 0 AS is_flagged,
           'R' || hex(hash(n, 7)) AS reference,
           'Customer ' || hash(n) % 1000000 AS customer_name,
           CASE WHEN n % 4 = 0 THEN 'Invoice ' || hash(n, 8) % 10000 || ', paid' END AS memo
    FROM range($start, $end) AS t(n)
"""


def write_rows(path: Path, row_count: int, start: int, end: int) -> None:
    parameters = {"row_count": row_count, "start": start, "end": end, "path": str(path)}
    with duckdb.connect(config={"threads": 4, "async_threads": 0}) as connection:
        connection.execute("SET enable_progress_bar = false")
        connection.execute(f"COPY ({ROWS_SQL}) TO $path (COMPRESSION zstd)", parameters)


def measure_call(label: str, function: Callable[[], Any]) -> None:
    started_at = time.perf_counter()
    outcome = msgspec.to_builtins(function())
    seconds = time.perf_counter() - started_at
    names = ("row_count", "removed_row_count", "purged_part_count")
    counts = [f"{name}={outcome[name]:,}" for name in names if name in outcome]
    print(f"  {label:34}{seconds:8.2f} s ", *counts, flush=True)


def measure_table(alliance: LocalAlliance, directory: Path, row_count: int) -> None:
    admin, path = alliance.connect("bank_01", "admin"), directory / "rows.parquet"
    profile = alliance.get_profile_path("bank_01", "admin")

    def run_command(name: str, *arguments: str) -> Any:
        program = Path(sys.executable).with_name("consentry")
        command = [str(program), "--profile", str(profile), "--json", "table", name, TABLE]
        return json.loads(subprocess.check_output([*command, *arguments]))

    write_rows(path, row_count, 0, row_count)
    account_ids = duckdb.sql(f"SELECT account_id FROM '{path}' LIMIT 2 OFFSET {row_count // 2}")
    erasures = [f"account_id = '{account_id}'" for (account_id,) in account_ids.fetchall()]
    print(f"{row_count:,} rows, {path.stat().st_size / 1e6:,.1f} MB")
    measure_call("client: load", partial(admin.load_table, TABLE, path, "replace"))
    write_rows(path, row_count, row_count, row_count + row_count // DAY_COUNT)
    load_day = partial(admin.load_table, TABLE, path, derive={"amount": "round(amount, 1)"})
    measure_call("client: append a day, derived", load_day)
    derive = ("--derive", "amount=round(amount, 1)")
    measure_call("CLI: append a day, derived", partial(run_command, "load", str(path), *derive))
    measure_call("client: history", partial(admin.list_loads, TABLE))
    measure_call("CLI: history", partial(run_command, "history"))
    measure_call("client: undo", partial(admin.undo_load, TABLE))
    measure_call("CLI: undo", partial(run_command, "undo", "--yes"))
    measure_call("client: add a column", partial(admin.add_column, TABLE, "score", "DOUBLE"))
    measure_call("CLI: add a column", partial(run_command, "add-column", "note", "VARCHAR"))
    delete = partial(run_command, "delete-rows", "--yes", "--where")
    days = [f"booked_at < '2026-10-0{day}'" for day in (2, 3)]
    measure_call("client: delete the oldest day", partial(admin.delete_rows, TABLE, days[0]))
    measure_call("CLI: delete the oldest day", partial(delete, days[1]))
    erase = partial(admin.delete_rows, TABLE, erasures[0], purge=True)
    measure_call("client: erase an account", erase)
    measure_call("CLI: erase an account", partial(delete, erasures[1], "--purge"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[9000, 70_000_000])
    parser.add_argument("--nodes", type=int, default=5, help="Each needs 9 GB for 70 million rows")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalAlliance.create(
            Path(directory, "alliance"),
            bank_count=1,
            nodes_per_bank=arguments.nodes,
            synthetic_row_count=0,
        ) as alliance,
    ):
        for row_count in arguments.rows:
            measure_table(alliance, Path(directory), row_count)


if __name__ == "__main__":
    main()
