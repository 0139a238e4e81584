"""TPC-H as one job, and in stages with tables of ten times the memory of the escrow."""

import os
import re
import subprocess
import sysconfig
from pathlib import Path

import duckdb
import pyarrow.parquet
import pytest

from consentry.devtools.pooled import PooledDatabase, find_difference

BANK_COUNT = 4
QUERY_TEXT = Path(__file__).with_name("tpch_queries.sql").read_text()
QUERIES = dict(re.findall(r"^-- Q(\d+)\n(.*?);", QUERY_TEXT, re.MULTILINE | re.DOTALL))


# The scale factor and the escrow's node count of the test with little memory
LARGE_SCALE = float(os.environ.get("CONSENTRY_TPCH_SCALE", "0.3"))
LARGE_NODE_COUNT = int(os.environ.get("CONSENTRY_TPCH_NODES", "1"))


def write_tables(data_directory, scale):
    """Return the Arrow size of all tables."""
    generator_path = Path(sysconfig.get_path("scripts"), "tpchgen-cli")
    subprocess.run(
        [generator_path, "parquet", f"--scale-factor={scale}", f"--output-dir={data_directory}"],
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
    files = map(pyarrow.parquet.ParquetFile, data_directory.glob("*.parquet"))
    return sum(batch.nbytes for file in files for batch in file.iter_batches())


@pytest.fixture(scope="module", params=["one_job", "little_memory"])
def alliance(request, create_module_alliance, tmp_path_factory):
    data_directory, options = tmp_path_factory.mktemp("tpch"), {"nodes_per_bank": 1}
    if request.param == "one_job":
        write_tables(data_directory, 0.02)
    else:
        memory_bytes = write_tables(data_directory, LARGE_SCALE) // 10 // LARGE_NODE_COUNT
        options = {"nodes_per_bank": LARGE_NODE_COUNT, "node_memory_bytes": memory_bytes}
    return create_module_alliance(bank_count=BANK_COUNT, data_directory=data_directory, **options)


@pytest.mark.parametrize("query_number", range(1, 23))
def test_query_matches_pooled_duckdb(alliance, query_number):
    sql = QUERIES[str(query_number)]
    contract = {"purpose": "fraud_investigation", "owners": alliance.banks, "sql": sql}
    result = alliance.connect("bank_01").submit(contract).fetch_result(timeout_seconds=120)
    with PooledDatabase(alliance.data_directory) as pooled:
        expected = pooled.run_contract(contract)
    assert expected.num_rows > 0
    assert find_difference(result, expected) is None
