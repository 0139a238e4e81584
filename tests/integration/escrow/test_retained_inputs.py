"""Retained inputs. Each test has its own table at two owners, and bank_03 is the escrow."""

import datetime
import decimal
import random
import uuid

import duckdb
import pyarrow as pa
import pytest

import consentry
from consentry.devtools.layout import get_node_directory
from consentry.devtools.pooled import find_difference
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    apply_as_both_officers,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
    wait_for_review,
    wait_until,
)

OWNER, OTHER_OWNER, ESCROW = "bank_01", "bank_02", "bank_03"
ROW_COUNT = 20_000


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=3, nodes_per_bank=1, policy=create_policy(), synthetic_row_count=0
    )


def create_rows(first_id, row_count):
    generator, ids = random.Random(first_id), range(first_id, first_id + row_count)

    def draw_values(draw):
        return [None if generator.random() < 0.05 else draw() for _ in ids]

    start = datetime.datetime(2026, 1, 1)
    return pa.table(
        {
            "id": list(ids),
            "score": draw_values(lambda: generator.randrange(100)),
            "reference": draw_values(lambda: generator.randbytes(16).hex()),
            "note": draw_values(lambda: generator.randbytes(16).hex()),
            "amount": draw_values(lambda: decimal.Decimal(generator.randrange(10**6)) / 100),
            "Booked At": draw_values(lambda: start + datetime.timedelta(generator.random())),
            "is_flagged": draw_values(lambda: generator.random() < 0.5),
            "device": pa.array(draw_values(lambda: generator.randbytes(16)), pa.uuid()),
        }
    )


class RetainedTable:
    def __init__(self, alliance):
        self.alliance, self.name = alliance, f"payments_{uuid.uuid4().hex[:8]}"
        self.officer = alliance.connect(OWNER, "officer")
        self.reference = duckdb.connect()
        self._next_id = 0
        for bank in (OWNER, OTHER_OWNER):
            self.append_rows(bank, ROW_COUNT)
        self.apply_policy()

    def append_rows(self, bank, row_count):
        rows = create_rows(self._next_id, row_count)
        self.alliance.connect(bank, "admin").load_table(self.name, rows)
        self.reference.register("new_rows", rows)
        prefix = "INSERT INTO payments" if self._next_id else "CREATE TABLE payments AS"
        self.reference.execute(f"{prefix} FROM new_rows")
        self._next_id += row_count

    def apply_policy(self, entry=(), **fields):
        entry = {
            "table": self.name,
            "columns": ["*"],
            "escrows": [ESCROW],
            "purposes": ["fraud_investigation", "audit"],
            "retention": "7d",
            **dict(entry),
        }
        policy = create_policy(**{"retained_inputs": [entry], **fields})
        apply_as_both_officers(self.alliance, OWNER, policy)

    def submit_query(self, sql, **fields):
        contract = create_contract(
            sql=sql.replace("payments", f"alliance.{self.name}"),
            **{"owners": [OWNER, OTHER_OWNER], "escrows": [ESCROW], "parameters": {}, **fields},
        )
        return self.alliance.connect(OTHER_OWNER).submit(contract)

    def run_query(self, columns="reference", condition="true", **fields):
        """Check the result, and return the number of bytes that `OWNER` sent."""
        sql = f"SELECT id, {columns} FROM payments WHERE {condition} ORDER BY id"
        self.run = self.submit_query(sql, **fields)
        result = self.run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
        expected = pa.table(self.reference.sql(sql, params=fields.get("parameters")))
        assert find_difference(result, expected) is None

        def list_closed_releases():
            releases = list_releases(self.alliance, self.run, [OWNER])
            return all(item.byte_count is not None for item in releases) and releases

        self.releases = wait_until(list_closed_releases)
        return sum(item.byte_count for item in self.releases)

    def list_holdings(self, bank=OWNER):
        holdings = self.alliance.connect(bank, "officer").list_holdings(1000)
        return [h for h in holdings if h.kind == "retained_input" and h.tables == (self.name,)]

    def list_files(self, holdings):
        directory = get_node_directory(self.alliance.directory, ESCROW, 0)
        return [directory / "engine/retained" / h.object_id for h in holdings]

    def wait_for_deletion(self, holdings):
        """Require a receipt for each of `holdings`, and that its file is gone."""

        def list_receipted_ids():
            records = self.alliance.connect(OWNER, "auditor").iter_audit_records(kind="deletion")
            return {name for record in records for name in record.details["object_ids"]}

        assert holdings
        wait_until(lambda: list_receipted_ids() >= {item.object_id for item in holdings})
        wait_until(lambda: not any(path.exists() for path in self.list_files(holdings)))


@pytest.fixture
def table(alliance):
    return RetainedTable(alliance)


def test_later_runs_receive_only_the_parts_that_the_escrow_lacks(table):
    cold_bytes = table.run_query()
    assert table.run_query() == 0
    (release,) = table.releases
    assert release.columns == ("id", "reference")
    assert release.details["retention"]["reused_columns"] == ["id", "reference"]
    assert release.details["overhead_byte_count"] > 32  # At least one output's key
    assert table.run_query("reference, note") > 1.5 * cold_bytes

    table.append_rows(OWNER, ROW_COUNT // 10)
    assert 0.05 < table.run_query() / cold_bytes < 0.3
    assert table.run_query() == 0
    assert table.list_holdings(OTHER_OWNER) == []


def test_filtered_output_is_kept_at_its_second_release_and_serves_only_its_values(table):
    def run_query(score):
        return table.run_query(condition="score < $score", parameters={"score": score})

    assert run_query(50)
    assert table.list_holdings() == []
    assert run_query(50)
    assert run_query(50) == 0
    assert run_query(49)
    assert table.run_query()


def test_outputs_of_every_type_keep_their_values_and_no_plaintext_is_stored(table):
    columns = 'score, amount, "Booked At", is_flagged, device, reference'
    assert table.run_query(columns)
    assert table.run_query(columns) == 0
    stored = b"".join(path.read_bytes() for path in table.list_files(table.list_holdings()))
    references = table.reference.sql("SELECT reference FROM payments WHERE reference > ''")
    assert stored
    assert not any(text.encode() in stored for (text,) in references.limit(50).fetchall())


def test_term_covers_only_its_columns_purposes_and_escrows(table):
    table.apply_policy({"columns": ["ID", "reference"]})
    table.run_query(purpose="fraud_marketing")
    table.run_query(escrows=[OTHER_OWNER])
    table.run_query(retain_inputs=False)
    table.run_query("reference, note")
    assert table.list_holdings() == []

    cold_bytes = table.run_query()
    (holding,) = table.list_holdings()
    assert (holding.label, holding.escrow) == ("Rows of id, reference", ESCROW)
    assert table.run_query("note") > cold_bytes / 3
    assert table.run_query(purpose="fraud_marketing") > cold_bytes / 3
    assert table.run_query(retain_inputs=False) < cold_bytes / 100


def test_fragments_of_a_join_are_retained(table):
    def check_result(sql):
        result = table.submit_query(sql).fetch_result(timeout_seconds=TIMEOUT_SECONDS)
        expected = table.reference.sql(sql.replace("a._owner = b._owner", "true"))
        assert find_difference(result, pa.table(expected)) is None

    for score in (3, 3, 3, 4):
        check_result(
            "SELECT a.id, b.note FROM payments a JOIN payments b "
            f"ON a._owner = b._owner AND b.id = a.id WHERE a.score <= {score} ORDER BY 1"
        )
    assert table.list_holdings()


def test_later_contract_meets_its_own_conditions(table):
    table.run_query()
    sql = "SELECT DISTINCT reference FROM payments"
    run = table.submit_query(sql, conditions={"min_group_size": 5})
    assert_refused(run, "postcondition_failed")


def test_revoking_a_contract_deletes_only_what_it_added(table):
    part_bytes = table.run_query()
    first_run, first_holdings = table.run, table.list_holdings()
    table.append_rows(OWNER, ROW_COUNT)
    table.run_query()
    table.officer.revoke(contract_id=first_run.contract_id)
    assert 0.8 < table.run_query() / part_bytes < 1.2
    table.wait_for_deletion(first_holdings)
    assert len(table.list_holdings()) == 2


def test_revoking_retention_leaves_approvals_in_force(table):
    cold_bytes = table.run_query()
    first_run, holdings = table.run, table.list_holdings()
    table.officer.revoke(retention=table.name)
    assert table.run_query() > cold_bytes * 0.8
    table.wait_for_deletion(holdings)
    assert table.list_holdings() == []
    assert first_run.fetch_result(timeout_seconds=TIMEOUT_SECONDS).num_rows == 2 * ROW_COUNT

    table.officer.reinstate(retention=table.name)
    assert table.run_query() > cold_bytes * 0.8
    assert table.run_query() < cold_bytes / 100


def test_only_a_stricter_policy_ends_the_term(table):
    cold_bytes = table.run_query()
    holdings = table.list_holdings()
    table.apply_policy()
    assert table.run_query() < cold_bytes / 100
    table.apply_policy(retained_inputs=[])
    table.apply_policy()
    assert table.run_query() > cold_bytes * 0.8
    table.wait_for_deletion(holdings)


def test_expired_outputs_are_sent_again(table):
    table.apply_policy({"retention": "1ms"})
    assert table.run_query() * 0.8 < table.run_query()
    assert table.list_holdings() == []


def test_purge_deletes_the_outputs_of_erased_rows(table):
    table.run_query()
    holdings = table.list_holdings()
    table.alliance.connect(OWNER, "admin").delete_rows(table.name, "id = 7", purge=True)
    table.reference.execute("DELETE FROM payments WHERE id = 7")
    assert table.list_holdings() == []
    table.wait_for_deletion(holdings)
    table.run_query()


@pytest.mark.parametrize("fault", ["corrupt", "missing"])
def test_damaged_outputs_are_pulled_again(table, fault):
    cold_bytes = table.run_query()
    (path,) = table.list_files(table.list_holdings())
    if fault == "missing":
        path.unlink()
    else:
        path.write_bytes(bytes(100) + path.read_bytes()[100:])
    assert table.run_query() > cold_bytes * 0.8
    assert table.run_query() < cold_bytes / 100


def test_outputs_survive_a_restart_unless_they_were_deleted(table):
    cold_bytes = table.run_query("note")
    deleted_run, deleted_holdings = table.run, table.list_holdings()
    (path,) = table.list_files(deleted_holdings)
    content = path.read_bytes()
    table.officer.revoke(contract_id=deleted_run.contract_id)
    table.wait_for_deletion(deleted_holdings)
    table.run_query()
    path.write_bytes(content)
    table.alliance.restart_node(ESCROW, 0)
    wait_until(lambda: not path.exists())
    assert table.run_query() < cold_bytes / 100
    assert table.run_query("note") > cold_bytes * 0.7


def test_object_that_is_missing_at_a_restart_costs_no_other(table):
    table.run_query("note")
    (path,) = table.list_files(table.list_holdings())
    cold_bytes = table.run_query()
    path.unlink()
    table.alliance.restart_node(ESCROW, 0)
    wait_until(lambda: len(table.list_holdings()) == 1)
    assert table.run_query(retain_inputs=False) < cold_bytes / 20


def test_officer_reads_the_term_before_approving(table):
    run = table.submit_query("SELECT reference FROM payments", purpose="audit")
    wait_for_review(table.alliance.connect(OTHER_OWNER, "officer"), run)
    table.alliance.connect(OTHER_OWNER, "officer").approve(run.contract_id)
    wait_for_review(table.officer, run)
    sentence = table.officer.get_contract(run.contract_id).summary[-1]
    assert f"lets {ESCROW} keep the released values of the column reference" in sentence
    assert "for 7 days" in sentence
    assert table.officer.approve(run.contract_id).summary[-1] == sentence


@pytest.mark.parametrize(
    "entry",
    [{"retention": "soon"}, {"columns": []}, {"columns": ["refrence"]}, {"escrows": ["bank_9"]}],
)
def test_invalid_entry_is_refused(table, entry):
    with pytest.raises(consentry.InvalidPolicyError):
        table.apply_policy(entry)
