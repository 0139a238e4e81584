"""A saved step survives loads, and each run equals a fresh one on its snapshots."""

import itertools
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from consentry import InvalidContractError

OWNERS = ["bank_01", "bank_02"]
_table_numbers = itertools.count()


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)
    alliance.connect("bank_01", "admin").load_table("calendar", pa.table({"day": range(20)}))
    return alliance


class LiveTable:
    """Each owner starts with an amount of 1 on day 1. A saved step has the days before 5."""

    def __init__(self, alliance):
        self.alliance, self.name = alliance, f"payments_{next(_table_numbers)}"
        self.admin = alliance.connect("bank_02", "admin")
        for owner in OWNERS:
            self.load_row(1, 1, owner=owner, complete_through="2026-10-01")
        self.origin = self.submit(reuse={"save": ["selected"]})
        self.origin.fetch_result()

    def load_row(self, day, amount, owner="bank_02", **options):
        rows = pa.table({"day": [day], "amount": [amount]})
        self.alliance.connect(owner, "admin").load_table(self.name, rows, **options)

    def submit(self, end_day=5, **fields):
        sql = (
            f"WITH selected AS (SELECT day, amount FROM alliance.{self.name} "
            f"JOIN bank_01.calendar USING (day) WHERE day < {end_day}) "
            "SELECT sum(amount)::BIGINT AS total FROM selected"
        )
        terms = {"purpose": "fraud_investigation", "owners": OWNERS, "escrows": ["bank_03"]}
        return self.alliance.connect("bank_01").submit({**terms, "sql": sql, **fields})

    def run_query(self, **fields):
        """Return the total, and "reused" or the reasons of the misses."""
        run = self.submit(**fields)
        [row], self.status = run.fetch_result().to_pylist(), run.get_status()
        reasons = ",".join(miss.reason for miss in self.status.reuse_misses)
        return row["total"], "reused" if self.status.reused_intermediates else reasons


@pytest.fixture
def table(alliance):
    return LiveTable(alliance)


def test_step_survives_appends_outside_its_filter_and_their_merge(table):
    for day in range(5, 15):
        table.load_row(day, 10, complete_through=f"2026-10-{day:02}")
    assert table.run_query() == (2, "reused")
    assert [(item.owner, item.table, item.complete_through) for item in table.status.inputs] == [
        ("bank_01", "calendar", None),
        ("bank_01", table.name, datetime(2026, 10, 1, tzinfo=UTC)),
        ("bank_02", table.name, datetime(2026, 10, 14, tzinfo=UTC)),
    ]
    auditor = table.alliance.connect("bank_02", "auditor")
    kinds = {item.kind for item in auditor.iter_audit_records(contract_id=table.status.contract_id)}
    assert kinds & {"comparison", "release"} == {"comparison"}
    assert table.run_query(end_day=6) == (12, "query_differs")
    table.load_row(4, 100)
    assert table.run_query() == (102, "inputs_changed")


@pytest.mark.parametrize("options", [{"mode": "replace"}, {"mode": "upsert", "key": ["day"]}])
def test_changed_row_ends_the_reuse_although_the_row_count_is_equal(table, options):
    table.load_row(1, 50, **options)
    table.load_row(9, 10)
    assert table.run_query() == (51, "inputs_changed")


def test_max_staleness_skips_recent_appends_and_upserts(table):
    table.load_row(2, 10, complete_through="2026-10-02")
    table.load_row(1, 50, owner="bank_01", mode="upsert", key=["day"])
    assert table.run_query(max_staleness="1h") == (2, "reused")
    assert {item.complete_through.day for item in table.status.inputs[1:]} == {1}
    assert table.run_query(max_staleness="1ms") == (61, "inputs_changed")
    assert table.run_query(max_staleness=0) == (61, "inputs_changed")
    assert table.run_query(max_staleness="1h", end_day=6) == (61, "query_differs")


@pytest.mark.parametrize("change", ["deletion", "purge", "undo", "replacement"])
def test_max_staleness_skips_no_other_change(table, change):
    if change == "replacement":
        table.load_row(9, 10, mode="replace")
    elif change == "undo":
        table.admin.undo_load(table.name)
    else:
        table.admin.delete_rows(table.name, "day = 1", purge=change == "purge")
    table.load_row(2, 10)
    assert table.run_query(max_staleness="1h")[0] == 11


def test_step_of_a_revoked_origin_is_not_reused_after_an_append(table):
    table.load_row(9, 10)
    table.alliance.connect("bank_02", "officer").revoke(contract_id=table.origin.contract_id)
    assert table.run_query() in [(2, ""), (2, "not_permitted")]  # It may be deleted already.


@pytest.mark.parametrize("value", ["soon", "-1h", 5, "31d"])
def test_invalid_max_staleness_is_refused(alliance, value):
    contract = {"purpose": "fraud_investigation", "owners": OWNERS, "sql": "SELECT 1"}
    with pytest.raises(InvalidContractError, match="max_staleness"):
        alliance.connect("bank_01").submit({**contract, "max_staleness": value})
