import re
import subprocess
import sysconfig
from pathlib import Path

import pytest

from tests.unit.planner.execution import Alliance
from tests.unit.planner.test_partitioning import assert_partitions_match_pooled

OWNERS = ("bank_01", "bank_02", "bank_03", "bank_04")
QUERIES_PATH = Path(__file__).parents[2] / "integration/analyses/tpch_queries.sql"
QUERIES = re.split(r"-- Q\d+\n", QUERIES_PATH.read_text())[1:]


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


@pytest.mark.parametrize("number", [1, 3, 4, 10, 12, 13, 14, 16, 19, 21])
def test_partitioned_tpch_query_returns_the_pooled_result(tpch, number):
    assert assert_partitions_match_pooled(tpch, QUERIES[number - 1], is_ordered=True)
