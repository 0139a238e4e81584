"""Lookups on a running alliance build key indexes, and stay right while the table changes."""

from pathlib import Path

import duckdb

from tests.integration.loading.test_cluster_loading import query, run_command
from tests.support.alliances import wait_until

ROWS_SQL = """
SELECT range AS id, 'DE' || md5((range % 50000)::VARCHAR)[:20] AS payer,
  nullif('DE' || md5((range * 7 % 50000)::VARCHAR)[:20], payer) AS payee FROM range({}, {})
"""
ACCOUNT = "DEc4ca4238a0b923820dcc"  # That of the number 1
LOOKUPS = [
    f"SELECT id FROM bank_01.payments WHERE payer = '{ACCOUNT}' OR payee = '{ACCOUNT}' ORDER BY 1",
    f"SELECT id FROM bank_01.payments WHERE payer COLLATE NOCASE = '{ACCOUNT.lower()}' ORDER BY 1",
    "SELECT a.id, b.id AS other_id FROM bank_01.payments a JOIN bank_01.payments b "
    "ON b.payer = a.payee WHERE a.id IN (1, 7, 300001) ORDER BY 1, 2",
]


def test_lookups_equal_duckdb_after_each_change_of_an_indexed_table(create_alliance):
    alliance = create_alliance(bank_count=2, nodes_per_bank=3, synthetic_row_count=0)
    admin, reference = alliance.connect("bank_01", "admin"), duckdb.connect()
    directories = [Path(alliance.get_node("bank_01", i).data_directory) for i in range(3)]

    def list_index_files():
        return [path for item in directories for path in item.glob("blobs/*.indexes/*")]

    def check_lookups(*other_lookups):
        for sql in (*LOOKUPS, *other_lookups):
            assert query(alliance, sql) == reference.sql(sql).to_arrow_table().to_pylist()

    def check_lookups_with_indexes(*other_lookups):
        check_lookups(*other_lookups)
        wait_until(lambda: len(admin.list_tables()[0].key_indexes) >= 3 + len(other_lookups))
        check_lookups(*other_lookups)

    reference.execute("CREATE SCHEMA bank_01; USE bank_01")
    reference.execute(f"CREATE TABLE payments AS {ROWS_SQL.format(0, 300_000)}")
    admin.load_table("payments", reference.table("payments").to_arrow_table())
    check_lookups_with_indexes()
    assert "payer (" in run_command(alliance, "list").stdout

    rows = reference.sql(f"SELECT * REPLACE (id + 1 AS id) FROM ({ROWS_SQL.format(0, 9)})")
    admin.load_table("payments", rows.to_arrow_table(), mode="upsert", key=["id"])
    reference.execute("DELETE FROM payments WHERE id BETWEEN 1 AND 9")
    rows.insert_into("payments")
    check_lookups_with_indexes()

    admin.add_column("payments", "device", "BIGINT")
    reference.execute("ALTER TABLE payments ADD COLUMN device BIGINT")
    rows = reference.sql(f"SELECT *, id // 2 AS device FROM ({ROWS_SQL.format(300_000, 400_000)})")
    admin.load_table("payments", rows.to_arrow_table())
    rows.insert_into("payments")
    check_lookups_with_indexes("SELECT id FROM bank_01.payments WHERE device = 150003 ORDER BY 1")

    for path in list_index_files():
        path.write_bytes(bytes(path.stat().st_size // 2) + path.read_bytes()[-4096:])
    check_lookups()

    old_files = list_index_files()
    admin.delete_rows("payments", f"payer = '{ACCOUNT}'", purge=True)
    reference.execute(f"DELETE FROM payments WHERE payer = '{ACCOUNT}'")
    wait_until(lambda: not any(path.exists() for path in old_files))
    check_lookups_with_indexes()
