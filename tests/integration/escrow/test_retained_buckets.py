"""Retained inputs in an escrow of three nodes, with stages."""

import uuid
from functools import partial

import duckdb
import pyarrow as pa
import pytest

from consentry.devtools.layout import get_node_directory
from consentry.devtools.pooled import find_difference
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
              TIMESTAMP '2026-01-01' + to_seconds(range) AS booked_at, md5(range::VARCHAR) AS memo
            FROM range({self._row_count}, {self._row_count + row_count})""").to_arrow_table()
        self.alliance.connect(owner, "admin").load_table(self.name, rows)
        prefix = "INSERT INTO payments" if self._row_count else "CREATE TABLE payments AS"
        self.reference.execute(f"{prefix} SELECT *, '{owner}' AS _owner FROM rows")
        self._row_count += row_count

    def run_query(self, sql, parameters=None, retain_inputs=True):
        """Check the result, and return the number of bytes that the owners sent."""
        contract = create_contract(
            sql=sql.replace("payments", f"alliance.{self.name}"),
            owners=list(OWNERS),
            escrows=[ESCROW],
            parameters=parameters or {},
            retain_inputs=retain_inputs,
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


@pytest.fixture
def table(alliance):
    return SharedTable(alliance)


def run_until_warm(table, sql, parameters=None):
    """Any of the three nodes may run the job, and keeps a filtered output at its second release."""
    byte_counts = [table.run_query(sql, parameters)]
    while byte_counts[-1] and len(byte_counts) < 6:
        byte_counts.append(table.run_query(sql, parameters))
    assert byte_counts[-1] == 0
    return byte_counts[0]


def test_run_with_stages_keeps_each_bucket_on_its_node_and_receives_only_new_parts(table):
    cold_bytes = run_until_warm(table, JOIN_SQL.format(""))
    assert len(table.list_receivers()) == 3
    assert all(map(table.list_files, range(3)))
    table.append_rows(OWNERS[0], 50_000)
    assert cold_bytes / 50 < table.run_query(JOIN_SQL.format("")) < cold_bytes / 10
    for sql in (
        JOIN_SQL.format("AND a.amount > 100"),
        JOIN_SQL.format("").replace("b.id = a.payee", "b.id = a.payee + 1"),
        "SELECT _owner, count(DISTINCT payee) AS payee_count FROM payments GROUP BY 1 ORDER BY 1",
        "SELECT kind, median(amount) AS middle FROM payments GROUP BY 1 ORDER BY 1",
        "SELECT count(*) AS row_count FROM payments a WHERE a.amount > "
        "(SELECT min(b.amount) FROM payments b WHERE b.payee = a.id AND b.kind <> a.kind)",
    ):
        table.run_query(sql)
        table.run_query(sql)


@pytest.mark.parametrize("fault", ["corrupt", "truncated"])
def test_single_job_reads_the_outputs_of_another_node_unless_they_are_damaged(table, fault):
    sql = "SELECT median(amount) AS middle FROM payments WHERE id < 260000"
    run_query = partial(table.run_query, sql, retain_inputs=False)
    run_query()
    (receiver,) = table.list_receivers()
    first_index = int(receiver.partition("/")[2])
    table.alliance.kill_node(ESCROW, first_index)  # Every run prefers this node.
    cold_bytes = run_until_warm(table, sql)
    table.alliance.restart_node(ESCROW, first_index)
    wait_until(lambda: run_query() == 0 and table.list_receivers() == {receiver})
    assert not table.list_files(first_index)
    paths = [path for index in range(3) for path in table.list_files(index)]
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size if fault == "corrupt" else 10))
    assert table.run_query(sql) > 0.8 * cold_bytes
    wait_until(lambda: not any(path.exists() for path in paths))


def test_partial_aggregates_serve_the_filters_that_select_the_same_rows_of_a_part(table):
    sql = (
        "SELECT payee % 9000 AS payee, sum(amount) AS total, count(*) AS payment_count "
        "FROM payments WHERE id >= $first_id AND {} GROUP BY 1 ORDER BY 1"
    )
    cold_bytes = run_until_warm(table, sql.format("kind = 'card'"), {"first_id": 0})
    assert table.run_query(sql.format("kind = 'card'"), {"first_id": -5}) < cold_bytes / 100
    (release, *_) = (item for item in table.releases if item.details.get("retention"))
    assert set(release.details["retention"]["reused_columns"]) == {"payee", "amount"}
    # Only the first part is evaluated again.
    edge_bytes = table.run_query(sql.format("kind = 'card'"), {"first_id": 10})
    assert cold_bytes / 50 < edge_bytes < cold_bytes / 5
    assert table.run_query(sql.format("kind = 'wire'"), {"first_id": 0}) > cold_bytes * 0.9
    table.run_query("SELECT payee, amount FROM payments WHERE id < 100000 ORDER BY ALL")
