"""T4: large joins that no filter or partial aggregate reduces."""

import asyncio
import time
from datetime import timedelta
from itertools import pairwise
from pathlib import Path

import pyarrow as pa

from bench import driver
from bench.report import Report, count_released_bytes, format_report, transpose_reports
from bench.single import compare_alternately
from bench.testbed import CORE_COUNT, Settings, Testbed, log_progress, open_testbed
from bench.workload import Analysis, create_analysis, create_dataset, get_largest_banks
from consentry.devtools.pooled import PooledDatabase, find_difference
from consentry.devtools.synthetic.dataset import PERIOD_DAYS, PERIOD_END, PERIOD_START
from consentry.model.views import AuditRecord

_WARM_UP_COUNT = 3  # Trino's compiler and the owners' column caches both need more than one run
# Excludes only the rows that an earlier run on the same alliance has appended.
_PERIOD_FILTER = f"booked_at < TIMESTAMP '{PERIOD_END}'"

# In both joins, a result row is a text key with sums, and no joined pair spans two days.
LARGE_JOIN = {
    "title": "Payments that are followed by a payment of the payee within the same hour",
    "sql": f"""
        WITH payments AS (
          SELECT account_id, counterparty_account_id, amount, booked_at, channel
          FROM alliance.transactions WHERE {_PERIOD_FILTER})
        SELECT incoming.channel, count(*) AS pair_count,
          sum(least(incoming.amount, outgoing.amount)) AS forwarded_amount
        FROM payments incoming
        JOIN payments outgoing ON outgoing.account_id = incoming.counterparty_account_id
          AND date_trunc('hour', outgoing.booked_at) = date_trunc('hour', incoming.booked_at)
        WHERE outgoing.booked_at > incoming.booked_at
        GROUP BY incoming.channel ORDER BY incoming.channel""",
}
ACCOUNT_JOIN = {
    "title": "Payments by channel and the payee's country, weighted by the payee's risk",
    "sql": f"""
        SELECT t.channel, a.country, count(*) AS payment_count,
          sum(t.amount * a.risk_score) AS weighted_amount,
          count(*) FILTER (WHERE t.booked_at < a.opened_on + INTERVAL '90' DAY) AS new_payee_count
        FROM alliance.transactions t
        JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
        WHERE {_PERIOD_FILTER}
        GROUP BY t.channel, a.country ORDER BY t.channel, a.country""",
}
JOINS = {"self": LARGE_JOIN, "accounts": ACCOUNT_JOIN}


async def measure_large_join(
    settings: Settings,
    gigabytes: float | None,
    join_name: str,
    escrow: str | None,
    window_count: int | None,
    repeat_count: int,
    trino_home: Path | None,
) -> Report:
    """T4: one large join that no filter reduces, beside pooled DuckDB and Trino."""
    async with open_testbed(settings) as testbed:
        dataset = testbed.alliance.dataset
        if gigabytes is not None or not dataset.mean_row_count:
            input_bytes = 1e9 * (gigabytes or 50 * settings.scale)
            dataset = create_dataset(len(testbed.banks), input_bytes, dataset.seed)
        table_set = await testbed.load_dataset("large_join", dataset)
        template = {**JOINS[join_name], **({"escrows": [escrow]} if escrow else {})}
        analysis = create_analysis(template, table_set, get_largest_banks(table_set))
        if window_count is None:
            report = await compare_alternately(
                testbed, analysis, _WARM_UP_COUNT, repeat_count, trino_home
            )
        else:
            report = await _measure_alone(testbed, analysis, window_count, repeat_count)
        return {"input_gb": analysis.input_bytes / 1e9, **report}


async def _measure_alone(
    testbed: Testbed, analysis: Analysis, window_count: int, repeat_count: int
) -> Report:
    """Time every run, the cold first one too, on a host that cannot hold the pooled join."""
    outcomes, runs = [], []
    for _ in range(repeat_count):
        since = time.time()
        outcome = await driver.run_analysis(testbed, analysis)
        if outcome.error:
            raise outcome.error
        outcomes.append(outcome)
        releases = await testbed.list_releases({outcome.contract_id}, since)
        runs.append({"seconds": outcome.seconds, **_summarize_releases(releases)})
        log_progress(format_report({"delivered": runs[-1]}))
    expected = await asyncio.to_thread(_compute_in_windows, testbed, analysis, window_count)
    for outcome in outcomes:
        if difference := find_difference(outcome.result, expected):
            raise driver.CheckFailedError(f"wrong result: {difference}")
    return transpose_reports(runs)


def _summarize_releases(releases: list[AuditRecord]) -> Report:
    """Attribute the released bytes, so that a repeated partition or a hedged stream shows."""
    partitioned = [item for item in releases if "partition" in item.details]
    incomplete = [item for item in partitioned if not item.details.get("is_complete")]
    released_bytes = count_released_bytes(releases)
    return {
        "released_gb": released_bytes / 1e9,
        "unpartitioned_gb": (released_bytes - count_released_bytes(partitioned)) / 1e9,
        "incomplete_gb": count_released_bytes(incomplete) / 1e9,
        "partitions": len({item.details["partition"] for item in partitioned}),
        "attempts": len({item.attempt_id for item in releases}),
    }


def _compute_in_windows(testbed: Testbed, analysis: Analysis, window_count: int) -> pa.Table:
    """Return the sum of pooled DuckDB's results over `window_count` ranges of whole days."""
    bounds = [
        f"TIMESTAMP '{PERIOD_START + timedelta(days=PERIOD_DAYS * index // window_count)}'"
        for index in range(window_count + 1)
    ]
    bounds[0] = "TIMESTAMP '-infinity'"
    parts = []
    with PooledDatabase(testbed.data_directory, CORE_COUNT) as database:
        for start, end in pairwise(bounds):
            window_filter = f"booked_at >= {start} AND booked_at < {end}"
            sql = analysis.contract["sql"].replace(_PERIOD_FILTER, window_filter)
            parts.append(database.run_contract({**analysis.contract, "sql": sql}))
    table = pa.concat_tables(parts)
    keys = [field.name for field in table.schema if pa.types.is_string(field.type)]
    sums = table.group_by(keys).aggregate([(n, "sum") for n in table.column_names if n not in keys])
    return sums.rename_columns(table.column_names).sort_by([(key, "ascending") for key in keys])
