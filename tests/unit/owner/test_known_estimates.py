"""Expected failures: an owner's size estimates."""

import duckdb
import pytest

from consentry.owner.scan.estimates import estimate_scan
from tests.support.engine import plan_scan


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sample has a part's first rows")
def test_estimate_includes_matching_rows_outside_the_sample(tmp_path):
    """An escrow admits a scan that is estimated as small without disk space."""
    path = tmp_path / "part"
    sql = "SELECT (range > 50000) || md5(range::TEXT) AS body FROM range(1000000)"
    duckdb.sql(sql).write_parquet(str(path))
    scan = plan_scan("SELECT body FROM alliance.t WHERE contains(body, 'true')", path)
    assert estimate_scan(scan, "bank_01").output_row_bytes > 10
