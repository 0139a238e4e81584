"""Times analyses at an owner with 13 months of history, and at the same owner with 90 days.

    python -m bench.table_history DIRECTORY [--scale 0.4]

Both tables are on one node, and have the columns that the analyses read. Their last 90 days are
equal. Scale 1 is the largest bank's rate, and needs 20 GB.
"""

import json
import statistics
import time
from datetime import timedelta
from pathlib import Path

import click

from bench.reference.dataset import PERIOD_END, Dataset
from bench.reference.workload import LOOKUP_TEMPLATE, TEMPLATES, Workload
from consentry import Client
from consentry.contracts.table_rules import PART_ROWS_TARGET
from consentry.devtools.alliance import LocalAlliance

BANK = "bank_01"
DAY_COUNTS = {"quarter": 90, "history": 396}
COLUMNS = "transaction_id, booked_at, account_id, counterparty_account_id, amount, channel"
WINDOW_ANALYSES = ("case_accounts", "structuring")


def load_table(admin: Client, dataset: Dataset, name: str) -> None:
    end_hour = (DAY_COUNTS["history"] - DAY_COUNTS["quarter"]) * 24
    sql = dataset.get_later_sql(BANK, end_hour - DAY_COUNTS[name] * 24, end_hour)
    shifted = f"SELECT * REPLACE (booked_at - to_hours({end_hour}) AS booked_at) FROM ({sql})"
    with dataset.connect(4) as connection:
        rows = connection.sql(f"SELECT {COLUMNS} FROM ({shifted})")
        admin.load_table(name, rows.to_arrow_reader(PART_ROWS_TARGET))


def run_analysis(analyst: Client, contract: dict, table: str) -> tuple[float, list]:
    sql = contract["sql"].replace("alliance.transactions", f"alliance.{table}")
    started_at = time.monotonic()
    result = analyst.submit(contract | {"sql": sql}).fetch_result(timeout_seconds=300)
    return time.monotonic() - started_at, result.to_pylist()


def wait_for_indexes(admin: Client) -> None:
    previous = None
    while previous != (current := [table.key_indexes for table in admin.list_tables()]):
        previous = current
        time.sleep(5)


def measure_analyses(alliance: LocalAlliance, dataset: Dataset, count: int) -> dict:
    analyst, admin = alliance.connect(BANK), alliance.connect(BANK, "admin")
    workload, report = Workload(dataset, [], "history", 0), {}
    for template in (LOOKUP_TEMPLATE, *map(TEMPLATES.get, WINDOW_ANALYSES)):
        durations: dict[str, list[float]] = {name: [] for name in DAY_COUNTS}
        for index in range(count + 1):
            contract = workload.draw_analysis(template, [BANK]).contract
            if template is not LOOKUP_TEMPLATE:
                contract["parameters"] |= {"since": PERIOD_END - timedelta(30), "until": PERIOD_END}
            results = []
            for name in sorted(DAY_COUNTS, reverse=bool(index % 2)):
                seconds, rows = run_analysis(analyst, contract, name)
                durations[name] += [seconds] if index else []
                results.append(rows)
            assert template is LOOKUP_TEMPLATE or results[0] == results[1]
            if not index:
                wait_for_indexes(admin)
        report[template.name] = {
            name: {"median": round(statistics.median(items), 3), "max": round(max(items), 3)}
            for name, items in durations.items()
        }
    return report


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--scale", default=0.4)
@click.option("--count", default=40, help="Of each analysis, on each table.")
def main(directory: Path, scale: float, count: int) -> None:
    dataset, options = Dataset(scale), {"nodes_per_bank": 1, "synthetic_row_count": 0}
    with LocalAlliance.create(directory, bank_count=1, **options) as alliance:
        for name in DAY_COUNTS:
            load_table(alliance.connect(BANK, "admin"), dataset, name)
        for _ in range(3):
            print(json.dumps(measure_analyses(alliance, dataset, count)), flush=True)


if __name__ == "__main__":
    main()
