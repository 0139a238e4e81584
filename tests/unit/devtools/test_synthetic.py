from pathlib import Path

import duckdb
import pyarrow.parquet
import pytest
import yaml

from consentry.devtools.pooled import PooledDatabase
from consentry.devtools.synthetic.dataset import PERIOD_END, Dataset
from consentry.devtools.synthetic.generator import (
    ARROW_BYTES_PER_TRANSACTION,
    TABLE_NAMES,
    write_dataset,
    write_later_transactions,
)
from consentry.devtools.synthetic.patterns import plant_patterns

DATASET = Dataset(bank_count=3, mean_row_count=20_000, seed=7)
EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "fraud"


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("synthetic")
    write_dataset(DATASET, directory)
    return directory


def read_table(directory, bank, table):
    return pyarrow.parquet.read_table(directory / bank / f"{table}.parquet")


def run_example(data_directory, name):
    with PooledDatabase(data_directory) as pooled:
        return pooled.run_contract(yaml.safe_load((EXAMPLE_DIRECTORY / f"{name}.yaml").read_text()))


def test_one_share_equals_that_share_of_the_whole(data_directory, tmp_path):
    write_dataset(DATASET, tmp_path, bank_numbers=[2])
    assert [path.name for path in tmp_path.iterdir()] == ["bank_02"]
    for table in TABLE_NAMES:
        assert read_table(tmp_path, "bank_02", table) == read_table(
            data_directory, "bank_02", table
        )


def test_another_seed_gives_other_amounts(data_directory, tmp_path):
    write_dataset(Dataset(3, 20_000, seed=8), tmp_path, bank_numbers=[1])
    amounts, other_amounts = (
        read_table(directory, "bank_01", "transactions")["amount"][:100]
        for directory in (data_directory, tmp_path)
    )
    assert amounts != other_amounts


def test_bank_sizes_and_payees_are_skewed(data_directory):
    assert DATASET.row_counts[0] > 2 * DATASET.row_counts[2]
    top_count, median_count = duckdb.sql(
        f"""SELECT max(n), median(n) FROM (SELECT count(*) AS n
        FROM '{data_directory}/*/transactions.parquet' GROUP BY counterparty_account_id)"""
    ).fetchall()[0]
    assert top_count > 100 * median_count


def test_identifiers_are_unique_and_every_payee_has_an_account(data_directory):
    duplicate_count, unknown_count = duckdb.sql(
        f"""SELECT count(*) - count(DISTINCT transaction_id), count(*) - count(a.account_id)
        FROM '{data_directory}/*/transactions.parquet' t
        LEFT JOIN '{data_directory}/*/accounts.parquet' a
            ON a.account_id = counterparty_account_id"""
    ).fetchall()[0]
    assert (duplicate_count, unknown_count) == (0, 0)


def test_arrow_size_matches_the_stated_size_per_transaction(data_directory):
    paths = data_directory.glob("*/*.parquet")
    byte_count = sum(pyarrow.parquet.read_table(path).nbytes for path in paths)
    expected = ARROW_BYTES_PER_TRANSACTION * sum(DATASET.row_counts)
    assert byte_count == pytest.approx(expected, rel=0.05)


@pytest.mark.parametrize(
    ("example", "column", "get_expected"),
    [
        ("mule_fan_in", "account_id", lambda patterns: patterns.mule_account_ids),
        ("three_party_cycles", "first_id", lambda patterns: [c[0] for c in patterns.cycles]),
        ("structuring", "customer_id", lambda patterns: patterns.structuring_customer_ids),
    ],
)
def test_example_finds_the_planted_pattern(data_directory, example, column, get_expected):
    expected = set(get_expected(plant_patterns(DATASET)))
    assert expected
    assert expected <= set(run_example(data_directory, example)[column].to_pylist())


def test_later_transactions_have_the_same_schema_and_follow_the_period(data_directory, tmp_path):
    write_later_transactions(DATASET, 1, batch_index=0, row_count=10, path=tmp_path / "a.parquet")
    later = pyarrow.parquet.read_table(tmp_path / "a.parquet")
    assert later.schema == read_table(data_directory, "bank_01", "transactions").schema
    assert later.num_rows == 10
    assert min(later["booked_at"].to_pylist()) >= PERIOD_END
