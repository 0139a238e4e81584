"""A usage report equals the sums of the audit records."""

from collections import Counter
from datetime import date

import pyarrow as pa
import pytest

from consentry import InvalidRequestError
from tests.support.alliances import wait_until
from tests.support.production import run_command

OWNER, OTHER = "bank_01", "bank_02"
RUN_COUNTS = {(OWNER, "fraud_investigation"): 3, (OTHER, "fraud_investigation"): 260}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    """The owner's trail exceeds one page of the report."""
    alliance = create_module_alliance(bank_count=2, nodes_per_bank=1, synthetic_row_count=0)
    alliance.connect(OWNER, "admin").load_table("numbers", pa.table({"n": range(100)}))
    for (requester, purpose), count in RUN_COUNTS.items():
        contract = {"purpose": purpose, "owners": [OWNER], "escrows": [OWNER]}
        for _ in range(count):
            alliance.connect(requester).submit(
                {**contract, "sql": "FROM alliance.numbers"}
            ).fetch_result()
    auditor = alliance.connect(OWNER, "auditor")
    wait_until(lambda: all(r.byte_count for r in auditor.iter_audit_records(kind="delivery")))
    return alliance


def test_totals_equal_those_of_the_records(alliance):
    auditor, expected = alliance.connect(OWNER, "auditor"), Counter()
    records = list(auditor.iter_audit_records())
    assert len(records) > 1000
    for record in records:
        if record.contract:
            expected[record.contract.requester[:7], record.kind] += record.byte_count or 0
    usage = auditor.get_usage(since=date(2020, 1, 1))
    assert {tuple(item.group.values()): item.approval_count for item in usage} == RUN_COUNTS
    for item in usage:
        assert item.released_bytes == expected[item.group["requester"], "release"] > 0
        assert item.delivered_bytes == expected[item.group["requester"], "delivery"] > 0


def test_period_includes_its_start_and_excludes_its_end(alliance):
    auditor = alliance.connect(OWNER, "auditor")
    times = [record.time for record in auditor.iter_audit_records(kind="release")]
    [usage] = auditor.get_usage(since=times[5], until=times[25], group_by=[])
    assert usage.release_count == 20


def test_command_groups_by_table(alliance):
    profile = alliance.get_profile_path(OWNER, "auditor")
    rows = run_command("--profile", profile, "audit", "usage", "--group-by", "table")
    assert {row["group"]["table"]: row["release_count"] for row in rows} == {"": 0, "numbers": 263}
    with pytest.raises(InvalidRequestError, match="'bank'; expected requester"):
        alliance.connect(OWNER, "auditor").get_usage(group_by=["bank"])
