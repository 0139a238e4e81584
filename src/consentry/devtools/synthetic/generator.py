"""Writes each bank's synthetic tables as Parquet.

Every value is a hash of (seed, bank, row index), so a bank's share needs no other bank's rows,
and DuckDB streams it to the file in bounded memory.
"""

import os
from bisect import bisect
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import accumulate
from pathlib import Path

import duckdb
import pyarrow as pa

from consentry.devtools.synthetic.dataset import (
    ACCOUNT_ID_STRIDE,
    PERIOD_DAYS,
    PERIOD_START,
    TRANSACTION_ID_STRIDE,
    Dataset,
    get_bank_name,
)
from consentry.devtools.synthetic.patterns import Row, plant_patterns

# Arrow size of all five tables of a bank, divided by its number of transactions.
ARROW_BYTES_PER_TRANSACTION = 88

# Every 16th transaction is a wire. Wires go to the banks in rotation, so that the receiving bank
# can enumerate its credits without generating the other banks' transactions.
_WIRE_INTERVAL = 16
_PAYEE_BANK_QUANTILE_COUNT = 4096

_MACROS = """
CREATE MACRO draw(bank, i, stream) AS
    (hash(xor(hash(bank * {transaction_stride} + i), hash({seed} * 64 + stream))) >> 11)::BIGINT;
CREATE MACRO uniform(bank, i, stream) AS draw(bank, i, stream) / 9007199254740992;
CREATE MACRO choose(options, bank, i, stream) AS options[1 + draw(bank, i, stream) % len(options)];
CREATE MACRO bank_count() AS {bank_count};
CREATE MACRO account_count(bank) AS {account_counts}[bank];
CREATE MACRO row_count(bank) AS {row_counts}[bank];
-- The inverse distribution function of a Zipf law with exponent s is n * u ^ (1 / (1 - s)).
CREATE MACRO zipf(n, s, u) AS floor(n * pow(u, 1 / (1 - s)))::BIGINT;
CREATE MACRO account_id(bank, account) AS bank::BIGINT * {account_stride} + account;
-- Customers and devices are drawn from alliance-wide ranges, so some occur in several banks.
CREATE MACRO customer_id(bank, account) AS draw(bank, account, 1) % (4 * {account_total});
CREATE MACRO device_id(bank, account) AS draw(bank, account, 2) % (8 * {account_total});
-- The busiest payees have the lowest indexes, and the busiest payers the highest.
CREATE MACRO payer(bank, i) AS
    account_count(bank) - 1 - zipf(account_count(bank), 0.5, uniform(bank, i, 3));
CREATE MACRO payee_id(payee_bank, bank, i) AS
    account_id(payee_bank, zipf(account_count(payee_bank), 0.7, uniform(bank, i, 4)));
CREATE MACRO payee_bank(bank, i) AS CASE
    WHEN i % {wire_interval} = 0 THEN 1 + (i // {wire_interval}) % bank_count()
    ELSE choose({payee_banks}, bank, i, 5) END;
-- Log-logistic, with a median of 45 and about 2% above 900.
CREATE MACRO amount(bank, i) AS
    least(1 + 44 * pow(1 / (1 - uniform(bank, i, 6)) - 1, 0.77), 250000)::DECIMAL(12, 2);
CREATE MACRO booked_at(bank, i) AS TIMESTAMP '{period_start}'
    + to_seconds(i * {period_days} * 86400 // row_count(bank));
"""

_TRANSACTIONS = f"""
SELECT $bank * {TRANSACTION_ID_STRIDE} + i AS transaction_id,
    account_id($bank, account) AS account_id,
    payee_id(payee_bank, $bank, i) AS counterparty_account_id,
    amount($bank, i) AS amount,
    booked_at($bank, i) AS booked_at,
    CASE WHEN i % {_WIRE_INTERVAL} = 0 THEN 'wire'
        ELSE choose(['card', 'card', 'card', 'ach', 'ach', 'instant', 'check'], $bank, i, 7)
    END AS channel,
    device_id($bank, account) AS device_id,
    'customer_' || customer_id($bank, account) AS customer_name
FROM (
    SELECT i, payer($bank, i) AS account, payee_bank($bank, i) AS payee_bank
    FROM range($first_index, $end_index) rows(i))
"""

_QUERIES = {
    "transactions": _TRANSACTIONS.replace("$first_index, $end_index", "row_count($bank)"),
    "accounts": f"""
        SELECT account_id($bank, i) AS account_id,
            customer_id($bank, i) AS customer_id,
            'customer_' || customer_id($bank, i) AS customer_name,
            CASE WHEN i < account_count($bank) // 20 THEN 'business' ELSE 'personal' END
                AS account_type,
            choose(['US', 'US', 'US', 'US', 'US', 'CA', 'MX', 'GB'], $bank, i, 8) AS country,
            DATE '{PERIOD_START.date()}' + 30 - (5000 * (1 - i / account_count($bank)))::INTEGER
                AS opened_on,
            (100 * pow(uniform($bank, i, 9), 3))::INTEGER AS risk_score
        FROM range(account_count($bank)) rows(i)""",
    "devices": f"""
        SELECT account_id($bank, i) AS account_id,
            device_id($bank, i) AS device_id,
            TIMESTAMP '{PERIOD_START}' - to_seconds(draw($bank, i, 10) % 50000000) AS first_seen_at
        FROM range(account_count($bank)) rows(i)""",
    "watchlist": f"""
        SELECT account_id($bank, i) AS account_id,
            'customer_' || customer_id($bank, i) AS customer_name,
            choose(['sanctions', 'scam', 'money_laundering'], $bank, i, 11) AS category,
            DATE '{PERIOD_START.date()}' - (draw($bank, i, 12) % 700)::INTEGER AS listed_on
        FROM range(account_count($bank)) rows(i) WHERE draw($bank, i, 13) % 200 = 0""",
    # The receiving side of each wire. One in 500 is missing, and one in 500 is 25.00 short.
    "credits": f"""
        SELECT payer_bank * {TRANSACTION_ID_STRIDE} + i AS transaction_id,
            payee_id($bank, payer_bank, i) AS account_id,
            (amount(payer_bank, i) - CASE WHEN draw(payer_bank, i, 14) % 500 = 1 THEN 25 ELSE 0 END)
                ::DECIMAL(12, 2) AS amount,
            booked_at(payer_bank, i) + to_seconds(draw(payer_bank, i, 15) % 3600) AS credited_at
        FROM (
            SELECT payer_bank, unnest(range(
                {_WIRE_INTERVAL} * ($bank - 1), row_count(payer_bank),
                {_WIRE_INTERVAL} * bank_count())) AS i
            FROM range(1, bank_count() + 1) banks(payer_bank))
        WHERE draw(payer_bank, i, 14) % 500 <> 0""",
}

TABLE_NAMES = tuple(_QUERIES)


def write_dataset(
    dataset: Dataset,
    output_directory: Path,
    bank_numbers: Iterable[int] | None = None,
    table_suffix: str = "",
) -> None:
    """Write `<output_directory>/<bank>/<table><table_suffix>.parquet`, by default for all banks."""
    planted_rows = plant_patterns(dataset).rows
    with _connect(dataset) as connection:

        def write_table(bank_number: int, table: str) -> None:
            path = output_directory / get_bank_name(bank_number) / f"{table}{table_suffix}.parquet"
            query = _QUERIES[table].replace("$bank", f"{bank_number}::BIGINT")
            with connection.cursor() as cursor:
                _write_parquet(cursor, query, planted_rows.get((bank_number, table), []), path)

        selected_numbers = list(dataset.bank_numbers if bank_numbers is None else bank_numbers)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            futures = [
                executor.submit(write_table, bank_number, table)
                for table in TABLE_NAMES
                for bank_number in selected_numbers
            ]
        for future in futures:
            future.result()


def write_later_transactions(
    dataset: Dataset, bank_number: int, batch_index: int, row_count: int, path: Path
) -> None:
    """Write one batch of transactions that are booked at or after `PERIOD_END`, for an append."""
    first_index = dataset.row_counts[bank_number - 1] + batch_index * row_count
    query = _TRANSACTIONS.replace("$bank", f"{bank_number}::BIGINT").replace(
        "$first_index, $end_index", f"{first_index}, {first_index + row_count}"
    )
    with _connect(dataset) as connection:
        _write_parquet(connection, query, [], path)


@contextmanager
def _connect(dataset: Dataset) -> Iterator[duckdb.DuckDBPyConnection]:
    cumulative_weights = list(accumulate(dataset.bank_weights))
    payee_banks = [
        1 + bisect(cumulative_weights, index / _PAYEE_BANK_QUANTILE_COUNT)
        for index in range(_PAYEE_BANK_QUANTILE_COUNT)
    ]
    # Each calling thread executes its own query, so DuckDB needs no thread pool.
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
        connection.execute(
            _MACROS.format(
                seed=f"{dataset.seed}::HUGEINT",
                bank_count=dataset.bank_count,
                account_counts=f"('{dataset.account_counts}'::BIGINT[])",
                row_counts=f"('{dataset.row_counts}'::BIGINT[])",
                payee_banks=f"('{payee_banks}'::BIGINT[])",
                account_total=sum(dataset.account_counts),
                account_stride=ACCOUNT_ID_STRIDE,
                transaction_stride=TRANSACTION_ID_STRIDE,
                wire_interval=_WIRE_INTERVAL,
                period_start=PERIOD_START,
                period_days=PERIOD_DAYS,
            )
        )
        yield connection


def _write_parquet(
    connection: duckdb.DuckDBPyConnection, query: str, planted_rows: list[Row], path: Path
) -> None:
    if planted_rows:
        relation = connection.sql(query)
        columns = ", ".join(
            f"{name}::{column_type}"
            for name, column_type in zip(relation.columns, relation.types, strict=True)
        )
        connection.register("planted", pa.Table.from_pylist(planted_rows))
        query = f"{query} UNION ALL SELECT {columns} FROM planted"
    path.parent.mkdir(parents=True, exist_ok=True)
    connection.execute(f"COPY ({query}) TO $path (FORMAT parquet)", {"path": str(path)})
