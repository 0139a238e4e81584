import re
import subprocess
import sysconfig
from pathlib import Path

import pytest

from tests.support.planner.execution import Alliance
from tests.unit.planner.test_stages import assert_stages_match_pooled

OWNERS = ("bank_01", "bank_02", "bank_03", "bank_04")
QUERIES_PATH = Path(__file__).parents[2] / "integration/analyses/tpch_queries.sql"
QUERIES = re.split(r"-- Q\d+\n", QUERIES_PATH.read_text())[1:]
# At scale factor 100
TABLE_BYTES = {"lineitem": 1 << 34, "orders": 1 << 32, "partsupp": 1 << 31, "customer": 1 << 29}
TABLE_BYTES |= {"part": 1 << 28, "supplier": 1 << 25, "nation": 1 << 10, "region": 1 << 7}


@pytest.fixture(scope="module")
def tpch(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tpch")
    generator_path = Path(sysconfig.get_path("scripts"), "tpchgen-cli")
    arguments = ["parquet", "--scale-factor=0.02", f"--output-dir={directory}"]
    subprocess.run([generator_path, *arguments], check=True)
    setup_sql = "".join(
        f"CREATE TABLE {owner}.{path.stem} AS FROM '{path}' "
        f"WHERE file_row_number % {len(OWNERS)} = {index};"
        for index, owner in enumerate(OWNERS)
        for path in directory.glob("*.parquet")
    )
    return Alliance(OWNERS, setup_sql)


@pytest.mark.parametrize("number", range(1, 23))
def test_tpch_query_returns_the_pooled_result(tpch, number):
    sql = QUERIES[number - 1]
    assert tpch.assert_matches_pooled(tpch.plan(sql), sql, is_ordered=True) > 0


@pytest.mark.parametrize("number", range(1, 23))
def test_tpch_query_in_stages_returns_the_pooled_result(tpch, number):
    sql = QUERIES[number - 1]
    assert assert_stages_match_pooled(tpch, sql, is_ordered=True, sizes=TABLE_BYTES, seed=number)
