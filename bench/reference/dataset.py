"""The banks' tables. Every value is a function of the seed, the bank and the row number."""

import fcntl
from collections.abc import Iterable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Literal

import duckdb
from msgspec import Struct

from bench.reference.analyses.held_out.tables import HELD_OUT_QUERIES, HELD_OUT_TRANSACTIONS_PER_ROW

IdForm = Literal["integer", "iban", "uuid"]

PERIOD_START = datetime(2026, 10, 1)
PERIOD_HOURS = 90 * 24
PERIOD_END = PERIOD_START + timedelta(hours=PERIOD_HOURS)
TABLE_NAMES = ("transactions", "accounts", "logins", "watchlist", *HELD_OUT_QUERIES)
SHARED_DEVICE_COUNT = 5000  # Used with accounts of several banks

# Part of the cache directory's name. Raise it when a table or any generated value changes.
_FORMAT_VERSION = 2
_TRANSACTION_COUNT = 360_000_000  # At scale 1
_TRANSACTIONS_PER_ROW = {"accounts": 30, "logins": 8, "watchlist": 30_000}
_TRANSACTIONS_PER_ROW |= HELD_OUT_TRANSACTIONS_PER_ROW
_ROW_COUNT_MIN = 20

_ID_EXPRESSIONS = {
    "integer": "bank::BIGINT * 1000000000 + number",
    "iban": """['DE', 'NL', 'AT', 'BE'][1 + bank % 4] || (10 + hash(bank, number) % 89)::VARCHAR
        || (37040000 + bank * 1013)::VARCHAR || (1000000000 + number)::VARCHAR""",
    "uuid": "md5((bank::BIGINT * 1000000000 + number)::VARCHAR)::UUID",
}

# A rank orders a bank's accounts by activity, and a number by opening date.
_MACROS = """
CREATE MACRO draw_bits(key, salt) AS
  (hash(xor(hash(key::BIGINT), hash({seed} * 1000 + salt))) >> 11)::BIGINT;
CREATE MACRO draw_uniform(key, salt) AS (draw_bits(key, salt) + 1)::DOUBLE / 9007199254740994;
CREATE MACRO draw_item(items, key, salt) AS
  items[1 + floor(len(items) * draw_uniform(key, salt) ** 3)::INTEGER];
CREATE MACRO draw_syllable(items, key, salt) AS
  items[1 + floor(len(items) * draw_uniform(key, salt) ** 1.3)::INTEGER];
CREATE MACRO draw_bank(key, salt) AS least({bank_count}, greatest(1,
  ceil(exp(draw_uniform(key, salt) * {harmonic_number} - 0.5772) - 0.5)))::BIGINT;
CREATE MACRO draw_rank(bank, key, salt) AS
  floor({account_counts}[bank] * draw_uniform(key, salt) ** 2)::BIGINT;
CREATE MACRO draw_mule_rank(bank, key, salt) AS
  {account_counts}[bank] // 2 + draw_bits(key, salt) % (1 + {account_counts}[bank] // 20000);
CREATE MACRO get_merchant_rank(bank, quantile) AS
  {account_counts}[bank] - floor((1 + {account_counts}[bank] / 100) ** quantile)::BIGINT;
CREATE MACRO get_number(bank, rank) AS ((rank + 1) * 2654435761) % {account_counts}[bank];
CREATE MACRO format_id(bank, number) AS {id_expression};
CREATE MACRO format_bank(bank) AS {bank_names}[bank];
CREATE MACRO get_key(bank, number) AS bank::BIGINT * 10000000000 + number;
CREATE MACRO get_reference(key) AS 'E2E-' || hex(hash(draw_bits(key, 1)) | (1::UBIGINT << 63));
CREATE MACRO get_shared_device(quantile) AS
  draw_bits(floor({shared_device_count} ** quantile), 2) >> 5;
CREATE MACRO draw_device(account_key, key) AS CASE
  WHEN draw_bits(key, 3) % 500 = 0 THEN get_shared_device(draw_uniform(key, 4))
  WHEN draw_bits(key, 3) % 100 = 1 THEN draw_bits(key, 5) >> 5
  ELSE draw_bits(account_key * 2 + (draw_bits(key, 3) % 5 = 2)::INTEGER, 6) >> 5 END;
CREATE MACRO draw_address(account_key, key) AS
  draw_bits(CASE WHEN draw_bits(key, 7) % 4 = 0 THEN key ELSE account_key END, 8) >> 21;
CREATE MACRO draw_country(key, salt) AS CASE WHEN draw_bits(key, salt) % 10 > 0 THEN 'DE'
  ELSE draw_item(['NL', 'FR', 'AT', 'PL', 'GB', 'ES', 'IT', 'TR', 'US', 'AE', 'CY', 'HK', 'NG',
    'PA'], key, salt + 100) END;
CREATE MACRO get_customer(account_key) AS draw_bits(account_key, 9) % {customer_count};
CREATE MACRO get_name(customer) AS
  draw_syllable(['Anna', 'Lukas', 'Maria', 'Jan', 'Sofia', 'Mehmet', 'Elena', 'Paul', 'Fatima',
    'Tomasz', 'Ines', 'Noah', 'Chiara', 'Ivan', 'Amira', 'Jörg', 'Mei', 'Pedro'], customer, 10)
  || ' ' || chr((65 + draw_bits(customer, 14) % 26)::INTEGER) || '. '
  || draw_syllable(['Berg', 'Stein', 'Wald', 'Kauf', 'Lind', 'Rosen', 'Brand', 'Hart', 'Eich',
    'Sommer', 'Falk', 'Grün', 'Kowal', 'Novak', 'Demir', 'Mart', 'Oster', 'Vogel'], customer, 11)
  || draw_syllable(['', 'en', 'er', 'a', 'o', 'el', 'in', 'is', 'ol', 'un', 'ar'], customer, 12)
  || draw_syllable(['', 'b', 'd', 'g', 'k', 'l', 'm', 'n', 'r', 's', 't', 'z'], customer, 15)
  || draw_syllable(['mann', 'er', 'feld', 'bach', 'ski', 'sen', 'hof', 'ini', 'ez', 'meier',
    'ova', 'stra', 'haus', 'oglu', 'dorf', 'ic'], customer, 13);
-- Increases with `hours`, and is five times as dense at noon as at midnight.
CREATE MACRO get_time(hours) AS TIMESTAMP '{period_start}'
  + to_microseconds(((hours + 2.55 * sin(hours * pi() / 12)) * 3600e6)::BIGINT);
"""

# Card payments go to a few busy merchants, and most transfers to a payer's three regular payees.
# Planted transfers move large amounts among a few mule accounts.
_TRANSACTIONS = """
WITH drawn AS (
  SELECT n, get_key({bank}, n) AS key, draw_bits(key, 20) % 100 AS kind,
    kind BETWEEN 45 AND 91 AND draw_bits(key, 34) % 1500 = 0 AS is_planted,
    get_number({bank}, CASE WHEN is_planted THEN draw_mule_rank({bank}, key, 21)
      ELSE draw_rank({bank}, key, 21) END) AS payer
  FROM {rows} AS rows(n)),
paired AS (
  SELECT *, get_key({bank}, payer) AS payer_key, draw_uniform(key, 22) AS size,
    CASE WHEN kind >= 45 AND NOT is_planted AND draw_bits(key, 23) % 5 < 3
      THEN -(payer_key * 3 + draw_bits(key, 23) % 5) ELSE key END AS payee_key
  FROM drawn),
routed AS (SELECT *, draw_bank(payee_key, 24) AS payee_bank FROM paired),
numbered AS (
  SELECT *, get_number(payee_bank, CASE
    WHEN is_planted THEN draw_mule_rank(payee_bank, key, 25)
    WHEN kind < 45 THEN get_merchant_rank(payee_bank, draw_uniform(key, 25))
    ELSE draw_rank(payee_bank, payee_key, 25) END) AS payee
  FROM routed)
SELECT key AS transaction_id,
  format_id({bank}, payer) AS account_id,
  CASE WHEN kind < 92 THEN format_id(payee_bank, payee) END AS counterparty_account_id,
  CASE WHEN kind < 92 THEN format_bank(payee_bank) END AS counterparty_bank,
  (ceil(CASE WHEN is_planted THEN 999900 * sqrt(size) ELSE least(5e8,
    (CASE WHEN kind < 45 THEN 2200 ELSE 6500 END) * (size / (1 - size)) ** 0.8) END
  )::BIGINT * 0.01)::DECIMAL(18, 2) AS amount,
  CASE WHEN draw_bits(key, 26) % 20 > 0 THEN 'EUR'
    ELSE draw_item(['USD', 'GBP', 'CHF', 'PLN', 'TRY', 'AED'], key, 27) END AS currency,
  get_time({hour_offset} + (n + draw_uniform(key, 28)) / {rows_per_hour}) AS booked_at,
  CASE WHEN kind < 45 THEN 'card' WHEN kind < 70 THEN 'sepa' WHEN kind < 86 THEN 'instant'
    WHEN kind < 92 THEN 'wire' ELSE 'cash' END AS channel,
  CASE draw_bits(key, 29) % 200 WHEN 0 THEN 'returned' WHEN 1 THEN 'declined'
    WHEN 2 THEN 'declined' WHEN 3 THEN 'declined' ELSE 'booked' END AS status,
  CASE WHEN kind < 45 THEN draw_item([5411, 5812, 5541, 5999, 4111, 5732, 4829, 5944, 7995, 6051],
    get_key(payee_bank, payee), 30) END AS merchant_category,
  draw_country(key, 31) AS country,
  CASE WHEN kind BETWEEN 25 AND 91 THEN draw_device(payer_key, key) END AS device_id,
  CASE WHEN kind BETWEEN 25 AND 91 THEN draw_address(payer_key, key) END AS ip_address,
  get_reference(key) AS reference,
  draw_item(['Purchase order', 'Invoice number', 'Monthly rent', 'Subscription', 'Salary period',
    'Insurance policy', 'Loan repayment', 'Refund of order', 'Family support', 'Consulting fee',
    'Crypto top-up', 'Gift card batch'], key, 32)
    || ' ' || (draw_bits(key, 33) % 10000)::VARCHAR AS description
FROM numbered
"""

_ACCOUNTS = """
SELECT format_id({bank}, n) AS account_id, get_customer(key) AS customer_id,
  get_name(customer_id) AS customer_name,
  '+49' || (15000000000 + draw_bits(CASE WHEN draw_bits(key, 40) % 200 = 0
    THEN draw_bits(key, 41) % 3000 ELSE customer_id END, 42) % 2999999999)::VARCHAR AS phone,
  (10000 + draw_bits(customer_id, 43) % 8000 * 11)::VARCHAR AS postcode,
  draw_item(['current', 'savings', 'business', 'prepaid'], key, 44) AS account_type,
  draw_country(customer_id, 45) AS country,
  DATE '2026-12-29' - (3650 * ({row_count} - n) // {row_count})::INTEGER AS opened_on,
  floor(100 * draw_uniform(key, 46) ** 4)::INTEGER AS risk_score
FROM (SELECT n, get_key({bank}, n) AS key FROM {rows} AS rows(n))
"""

_LOGINS = """
SELECT format_id({bank}, number) AS account_id,
  get_time((n + draw_uniform(key, 50)) / {rows_per_hour}) AS logged_in_at,
  draw_device(get_key({bank}, number), key) AS device_id,
  draw_address(get_key({bank}, number), key) AS ip_address,
  draw_country(key, 51) AS country, draw_bits(key, 52) % 25 > 0 AS is_success
FROM (
  SELECT n, -get_key({bank}, n) AS key, get_number({bank}, draw_rank({bank}, key, 53)) AS number
  FROM {rows} AS rows(n))
"""

# A bank lists accounts of any bank. Some entries have only a name.
_WATCHLIST = """
SELECT CASE WHEN draw_bits(key, 60) % 20 > 0 THEN format_id(bank, number) END AS account_id,
  get_name(get_customer(get_key(bank, number))) AS customer_name,
  draw_item(['mule', 'scam', 'sanctions', 'laundering'], key, 61) AS category,
  DATE '2026-12-29' - (365 * ({row_count} - n) // {row_count})::INTEGER AS listed_on
FROM (
  SELECT n, get_key({bank}, n) AS key, draw_bank(key, 62) AS bank,
    get_number(bank, draw_bits(key, 63) % 1000000007) AS number
  FROM {rows} AS rows(n))
"""

_QUERIES = {
    "transactions": _TRANSACTIONS,
    "accounts": _ACCOUNTS,
    "logins": _LOGINS,
    "watchlist": _WATCHLIST,
    **HELD_OUT_QUERIES,
}


def get_bank_number(bank: str) -> int:
    return int(bank.removeprefix("bank_"))


class Dataset(Struct, frozen=True):
    scale: float = 1.0
    id_form: IdForm = "iban"
    bank_count: int = 40
    seed: int = 0

    @property
    def name(self) -> str:
        return f"v{_FORMAT_VERSION}-{self.scale:g}-{self.id_form}-{self.bank_count}-{self.seed}"

    @property
    def banks(self) -> list[str]:
        """The banks' names, largest first."""
        return [f"bank_{number:02}" for number in range(1, self.bank_count + 1)]

    @property
    def harmonic_number(self) -> float:
        return sum(1 / number for number in range(1, self.bank_count + 1))

    def get_row_count(self, bank: str, table: str) -> int:
        count = self.scale * _TRANSACTION_COUNT / self.harmonic_number / get_bank_number(bank)
        return max(_ROW_COUNT_MIN, round(count / _TRANSACTIONS_PER_ROW.get(table, 1)))

    def get_hourly_row_count(self, bank: str) -> int:
        return max(1, self.get_row_count(bank, "transactions") // PERIOD_HOURS)

    def connect(self, thread_count: int = 1) -> duckdb.DuckDBPyConnection:
        """Return a connection in which the queries and macros of this module can run."""
        account_counts = [self.get_row_count(bank, "accounts") for bank in self.banks]
        connection = duckdb.connect(config={"threads": thread_count, "async_threads": 0})
        connection.execute("SET enable_progress_bar = false")
        connection.execute("SET GLOBAL arrow_lossless_conversion = true")  # Keeps UUIDs
        connection.execute(
            _MACROS.format(
                seed=self.seed,
                bank_count=self.bank_count,
                bank_names=self.banks,
                harmonic_number=self.harmonic_number,
                account_counts=account_counts,
                customer_count=sum(account_counts) * 2,
                shared_device_count=SHARED_DEVICE_COUNT,
                id_expression=_ID_EXPRESSIONS[self.id_form],
                period_start=PERIOD_START,
            )
        )
        return connection

    def get_table_sql(self, bank: str, table: str, rows: str) -> str:
        """Return the query for the 90 days. The relation `rows` holds the row numbers."""
        row_count = self.get_row_count(bank, table)
        return _QUERIES[table].format(
            bank=get_bank_number(bank),
            rows=rows,
            row_count=row_count,
            hour_offset=0,
            rows_per_hour=row_count / PERIOD_HOURS,
        )

    def get_later_sql(self, bank: str, first_hour: int, end_hour: int) -> str:
        """Return the query for the transactions of these hours, counted from `PERIOD_END`."""
        row_count = self.get_row_count(bank, "transactions")
        hourly = self.get_hourly_row_count(bank)
        return _TRANSACTIONS.format(
            bank=get_bank_number(bank),
            rows=f"range({row_count + first_hour * hourly}, {row_count + end_hour * hourly})",
            hour_offset=f"{PERIOD_HOURS - row_count / hourly}::DOUBLE",
            rows_per_hour=hourly,
        )


def write_tables(
    dataset: Dataset, cache_directory: Path, banks: Iterable[str], thread_count: int
) -> Path:
    """Write the missing `<bank>/<table>.parquet` files, and return their root directory."""
    directory = cache_directory / dataset.name
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "tables.lock", "w") as lock, dataset.connect(thread_count) as connection:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for bank in banks:
            (directory / bank).mkdir(exist_ok=True)
            for table in TABLE_NAMES:
                path = directory / bank / f"{table}.parquet"
                if not path.exists():
                    # DuckDB scans a table on all threads, but `range` on only one.
                    row_count = dataset.get_row_count(bank, table)
                    connection.execute(f"CREATE OR REPLACE TABLE ids AS FROM range({row_count})")
                    sql = dataset.get_table_sql(bank, table, "ids")
                    partial_path = path.with_suffix(".partial")
                    connection.sql(sql).to_parquet(str(partial_path), compression="zstd")
                    partial_path.rename(path)
    return directory
