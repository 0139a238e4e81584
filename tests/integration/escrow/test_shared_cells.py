"""Retained inputs in an escrow of three nodes, with parts of several chunks, and with stages."""

import datetime
import uuid

import duckdb
import pyarrow as pa
import pytest

from consentry.devtools.layout import get_node_directory
from consentry.devtools.pooled import find_difference
from consentry.escrow.fetch.part_ranges import list_shares
from consentry.workers.interface import InputEstimate
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    apply_as_both_officers,
    create_contract,
    create_policy,
    list_releases,
    wait_until,
)

OWNERS, ESCROW = ("bank_01", "bank_02"), "bank_03"
PART_ROW_COUNTS = (260_000, *[40_000] * 5)  # Too few for an append to merge them
RETENTION = {
    "table": "*",
    "columns": ["*"],
    "escrows": [ESCROW],
    "purposes": ["*"],
    "retention": "1h",
}
JOIN_SQL = """
SELECT a.kind, count(*) AS pair_count, sum(b.amount) AS total, max(b.booked_at) AS last_at
FROM payments a JOIN payments b ON b.id = a.payee WHERE a.id >= 0 {} GROUP BY 1 ORDER BY 1
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3,
        nodes_per_bank=3,
        policy=create_policy(),
        synthetic_row_count=0,
        node_partition_bytes=8 << 20,
    )
    for owner in OWNERS:
        apply_as_both_officers(alliance, owner, create_policy(retained_inputs=[RETENTION]))
    return alliance


class SharedTable:
    def __init__(self, alliance):
        self.alliance, self.name = alliance, f"payments_{uuid.uuid4().hex[:8]}"
        self.reference, self._row_count = duckdb.connect(config={"threads": 2}), 0
        for owner in OWNERS:
            for row_count in PART_ROW_COUNTS:
                self.append_rows(owner, row_count)

    def append_rows(self, owner, row_count):
        rows = self.reference.sql(f"""
            SELECT range AS id, nullif(hash(range, 1) % 1000000, 7)::BIGINT AS payee,
              (hash(range, 2) % 100000 / 100)::DECIMAL(12, 2) AS amount,
              ['card', 'wire', NULL][1 + (hash(range, 3) % 3)::INTEGER] AS kind,
              TIMESTAMP '2026-01-01' + to_seconds(range) AS booked_at
            FROM range({self._row_count}, {self._row_count + row_count})""").to_arrow_table()
        self.alliance.connect(owner, "admin").load_table(self.name, rows)
        prefix = "INSERT INTO payments" if self._row_count else "CREATE TABLE payments AS"
        self.reference.execute(f"{prefix} SELECT *, '{owner}' AS _owner FROM rows")
        self._row_count += row_count

    def run_query(self, sql, parameters=None):
        """Check the result, and return the number of bytes that the owners sent."""
        contract = create_contract(
            sql=sql.replace("payments", f"alliance.{self.name}"),
            owners=list(OWNERS),
            escrows=[ESCROW],
            parameters=parameters or {},
        )
        self.run = self.alliance.connect(OWNERS[0]).submit(contract)
        result = self.run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
        assert find_difference(result, pa.table(self.reference.sql(sql, params=parameters))) is None

        def list_closed_releases():
            releases = list_releases(self.alliance, self.run, OWNERS)
            return all(item.byte_count is not None for item in releases) and releases

        self.releases = wait_until(list_closed_releases)
        return sum(item.byte_count for item in self.releases)

    def list_receivers(self):
        return {item.details["receiver"] for item in self.releases}

    def list_files(self, node_index):
        holdings = (
            holding
            for owner in OWNERS
            for holding in self.alliance.connect(owner, "officer").list_holdings(1000)
        )
        directory = get_node_directory(self.alliance.directory, ESCROW, node_index)
        paths = (
            directory / "engine/retained" / h.object_id for h in holdings if self.name in h.tables
        )
        return [path for path in paths if path.exists()]


def list_part_ids(alliance):
    return {
        path.name
        for owner in OWNERS
        for index in range(3)
        for path in (get_node_directory(alliance.directory, owner, index) / "blobs").glob("?" * 32)
    }


@pytest.fixture
def table(alliance):
    """Each node is the home of a part. Twelve random part ids miss a node in 2.3% of the tables."""
    for _ in range(5):
        earlier_ids = list_part_ids(alliance)
        table = SharedTable(alliance)
        part_ids = tuple(list_part_ids(alliance) - earlier_ids)
        # A repeated upload leaves a further file, which is no part of the table.
        has_only_parts = len(part_ids) == len(OWNERS) * len(PART_ROW_COUNTS)
        if has_only_parts and len(list_shares(InputEstimate(0, (), part_ids), 3)) == 3:
            return table
    pytest.fail("no table had a part for each node")


def test_run_with_stages_keeps_each_part_on_one_node_and_receives_only_new_cells(table):
    cold_bytes = table.run_query(JOIN_SQL.format(""))
    assert len(table.list_receivers()) == 3
    assert table.run_query(JOIN_SQL.format("")) < cold_bytes / 200
    assert len(table.list_receivers()) == 3
    assert table.run_query(JOIN_SQL.format("AND a.amount > 100")) < cold_bytes / 10
    table.append_rows(OWNERS[0], 50_000)
    assert cold_bytes / 50 < table.run_query(JOIN_SQL.format("")) < cold_bytes / 10
    for sql in (
        "SELECT _owner, count(DISTINCT payee) AS payee_count FROM payments GROUP BY 1 ORDER BY 1",
        "SELECT kind, median(amount) AS middle FROM payments GROUP BY 1 ORDER BY 1",
        "SELECT count(*) AS row_count FROM payments a WHERE a.amount > "
        "(SELECT min(b.amount) FROM payments b WHERE b.payee = a.id AND b.kind <> a.kind)",
    ):
        table.run_query(sql)


def test_single_job_reads_the_cells_of_other_nodes_unless_they_are_damaged(table):
    table.run_query(JOIN_SQL.format(""))
    sql = (
        "SELECT id, payee, kind FROM payments WHERE booked_at >= $since AND amount < 200 "
        "AND id % 2 = 0 ORDER BY id"
    )
    parameters = {"since": datetime.datetime(2026, 1, 2)}
    # The first run also pulls a part whose record has not reached the job's node yet.
    table.run_query(sql, parameters)
    warm_bytes = table.run_query(sql, parameters)
    (receiver,) = table.list_receivers()
    other_indexes = {0, 1, 2} - {int(receiver.partition("/")[2])}
    paths = [path for index in other_indexes for path in table.list_files(index)]
    assert all(table.list_files(index) for index in other_indexes)
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size))
    # At least two parts are damaged, and the smallest adds 45% to `warm_bytes`.
    assert table.run_query(sql, parameters) > 1.5 * warm_bytes
    wait_until(lambda: not all(path.exists() for path in paths))


def test_partial_aggregates_serve_the_filters_that_select_the_same_rows_of_a_part(table):
    sql = (
        "SELECT payee % 9000 AS payee, sum(amount) AS total, count(*) AS payment_count "
        "FROM payments WHERE id >= $first_id AND {} GROUP BY 1 ORDER BY 1"
    )
    cold_bytes = table.run_query(sql.format("kind = 'card'"), {"first_id": 0})
    assert table.run_query(sql.format("kind = 'card'"), {"first_id": -5}) < cold_bytes / 100
    (release, *_) = (item for item in table.releases if item.details.get("retention"))
    assert set(release.details["retention"]["reused_columns"]) == {"payee", "amount"}
    # Only the first part is evaluated again.
    edge_bytes = table.run_query(sql.format("kind = 'card'"), {"first_id": 10})
    assert cold_bytes / 50 < edge_bytes < cold_bytes / 5
    assert table.run_query(sql.format("kind = 'wire'"), {"first_id": 0}) > cold_bytes * 0.9
    table.run_query("SELECT payee, amount FROM payments WHERE id < 100000 ORDER BY ALL")
