import re
import subprocess
import sysconfig
from pathlib import Path

import duckdb
import pytest

from consentry.devtools.pooled import PooledDatabase, find_difference

BANK_COUNT = 4
QUERY_TEXT = Path(__file__).with_name("tpch_queries.sql").read_text()
QUERIES = dict(re.findall(r"^-- Q(\d+)\n(.*?);", QUERY_TEXT, re.MULTILINE | re.DOTALL))


@pytest.fixture(scope="module")
def alliance(create_module_alliance, tmp_path_factory):
    data_directory = tmp_path_factory.mktemp("tpch")
    generator_path = Path(sysconfig.get_path("scripts"), "tpchgen-cli")
    subprocess.run(
        [generator_path, "parquet", "--scale-factor=0.02", f"--output-dir={data_directory}"],
        check=True,
    )
    with duckdb.connect(config={"threads": 1}) as connection:
        for bank_index in range(BANK_COUNT):
            bank_directory = data_directory / f"bank_{bank_index + 1:02d}"
            bank_directory.mkdir()
            for path in data_directory.glob("*.parquet"):
                rows = connection.sql(
                    f"FROM '{path}' WHERE file_row_number % {BANK_COUNT} = {bank_index}"
                )
                rows.write_parquet(str(bank_directory / path.name))
    return create_module_alliance(
        bank_count=BANK_COUNT, nodes_per_bank=1, data_directory=data_directory
    )


@pytest.mark.parametrize("query_number", range(1, 23))
def test_query_matches_pooled_duckdb(alliance, query_number):
    sql = QUERIES[str(query_number)]
    contract = {"purpose": "fraud_investigation", "owners": alliance.banks, "sql": sql}
    result = alliance.connect("bank_01").submit(contract).fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        expected = pooled.run_contract(contract)
    assert expected.num_rows > 0
    assert find_difference(result, expected) is None
