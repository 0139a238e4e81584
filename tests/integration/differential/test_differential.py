"""Generated contracts over boundary values, against one DuckDB database.

`DIFFERENTIAL_SEED` selects other tables and contracts, and `DIFFERENTIAL_CASE_COUNT` more of them.
"""

import os

import pyarrow
import pyarrow.parquet
import pytest

from tests.integration.consent.helpers import TIMEOUT_SECONDS, create_contract
from tests.integration.differential.checker import ALLIANCE_OPTIONS, Checker
from tests.integration.differential.contracts import CASE_KINDS

SEED = int(os.environ.get("DIFFERENTIAL_SEED", "1"))
CASE_COUNT = int(os.environ.get("DIFFERENTIAL_CASE_COUNT", "3"))  # Of each kind
LARGE_ROW_COUNT = 20_000  # Enough for packed segments and, without a filter, for partitions


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(**ALLIANCE_OPTIONS, node_partition_bytes=300_000)


@pytest.fixture
def checker(alliance, tmp_path):
    checker = Checker(alliance, tmp_path, SEED)
    checker.create_table("facts", [LARGE_ROW_COUNT, LARGE_ROW_COUNT // 2, 0])
    checker.create_table("lookups", [60, 0, 90])
    return checker


def check_cases(checker, kinds):
    seeds = range(SEED * CASE_COUNT, (SEED + 1) * CASE_COUNT)
    violations = [item for kind in kinds for s in seeds for item in checker.check_case(kind, s)]
    assert not violations, "\n".join(violations)


def test_results_and_releases_match_the_pooled_database(checker):
    check_cases(checker, CASE_KINDS)

    assert all(checker.outcomes[name] for name in ("nonempty", "partitioned", "reused"))


def test_cached_columns_follow_changes_of_the_table(checker):
    check_cases(checker, ["create_selection"])
    checker.load_part("bank_01", "facts", LARGE_ROW_COUNT // 2)
    checker.load_part("bank_03", "facts", 30)
    check_cases(checker, ["create_selection"])
    checker.load_part("bank_01", "facts", LARGE_ROW_COUNT, "replace")
    checker.recreate_table("bank_02", "facts", LARGE_ROW_COUNT // 2)
    check_cases(checker, ["create_selection"])

    assert checker.outcomes["nonempty"]


def test_large_fragment_of_the_null_type_is_delivered(alliance, tmp_path):
    table = pyarrow.table({"nothing": pyarrow.nulls(LARGE_ROW_COUNT)})
    pyarrow.parquet.write_table(table, tmp_path / "blanks.parquet")
    alliance.connect("bank_01", "admin").load_table("blanks", tmp_path / "blanks.parquet")
    contract = create_contract(owners=["bank_01"], sql="FROM bank_01.blanks")

    assert alliance.connect("bank_01").submit(contract).fetch_result(TIMEOUT_SECONDS) == table
