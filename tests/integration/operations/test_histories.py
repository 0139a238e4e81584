"""A node whose ledger belongs to an abandoned history rejoins as a replacement."""

import shutil

import pyarrow
import pyarrow.parquet

from tests.support.production import (
    Bank,
    create_contract,
    fetch_total,
    run_command,
    wait_until,
)


def test_node_left_behind_keeps_its_files_and_undoes_nothing(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:

        def load_amount(amount):
            with bank.connect("admin") as admin:
                admin.load_table("payments", pyarrow.table({"amount": [amount]}))

        bank.set_up([1, 2])
        for index in (1, 2):
            bank.stop_node(index)
            run_command("node", "backup", bank.node_directories[index], tmp_path / f"copy_{index}")
            bank.start_nodes([index])
        load_amount(10)
        load_amount(20)
        for index in range(3):
            bank.stop_node(index)
        for index in (1, 2):
            shutil.rmtree(bank.node_directories[index])
            run_command("node", "restore", tmp_path / f"copy_{index}", bank.node_directories[index])
        bank.start_nodes([1, 2], expected_state="waiting")
        bank.run_as("admin", "node", "end-recovery", "--reason", "site lost", "--yes")
        bank.run_as("officer", "hold", "end", "--yes")
        load_amount(100)

        bank.start_nodes([0])

        bank.stop_node(2)
        with bank.connect("analyst") as analyst:
            assert fetch_total(analyst.submit(create_contract([bank], escrow=bank))) == 103
        (abandoned,) = (bank.node_directories[0] / "abandoned").iterdir()
        assert (abandoned / "ledger.db").exists()
        assert len(list((abandoned / "blobs").iterdir())) == 2


def abandon_changes(bank, tmp_path, change_tables):
    """Leave node 0 stopped, as the only one that has the effects of `change_tables()`."""
    for index in (1, 2):
        bank.stop_node(index)
        run_command("node", "backup", bank.node_directories[index], tmp_path / f"copy_{index}")
        bank.start_nodes([index])
    change_tables()
    for index in range(3):
        bank.stop_node(index)
    for index in (1, 2):
        shutil.rmtree(bank.node_directories[index])
        run_command("node", "restore", tmp_path / f"copy_{index}", bank.node_directories[index])
    bank.start_nodes([1, 2], expected_state="waiting")
    bank.run_as("admin", "node", "end-recovery", "--reason", "site lost", "--yes")
    bank.run_as("officer", "hold", "end", "--yes")


def test_purge_selects_abandoned_parts_by_their_table_and_not_their_columns(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:

        def load_tables():
            with bank.connect("admin") as admin:
                admin.load_table("refunds", pyarrow.table({"amount": [10]}))
                admin.load_table("fees", pyarrow.table({"amount": [20], "id": [1]}))
                admin.load_table("payments", pyarrow.table({"amount": [30]}))
                admin.load_table("payments", pyarrow.table({"total": [40]}), mode="replace")

        bank.set_up([1, 2])
        abandon_changes(bank, tmp_path, load_tables)
        bank.start_nodes([0])
        (directory,) = (bank.node_directories[0] / "abandoned").iterdir()

        def purge_table(name):
            """Return the first value of each abandoned part that remains."""
            with bank.connect("admin") as admin:
                admin.load_table(name, pyarrow.table({"amount": [1, 2]}))
                purge_id = admin.delete_rows(name, "amount = 1", purge=True).table.snapshot_id
            paths = [path for path in directory.iterdir() if path.suffix in (".json", ".txt")]
            wait_until(lambda: any(purge_id in path.read_text() for path in paths))
            tables = map(pyarrow.parquet.read_table, directory.glob("blobs/*"))
            return sorted(table[0][0].as_py() for table in tables)

        assert purge_table("payments") == [10, 20]
        assert purge_table("refunds") == [20]


def test_purge_deletes_abandoned_parts_of_its_table(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        names = ("cards", "loans", "wires")

        def load_tables(value):
            with bank.connect("admin") as admin:
                for name in names:
                    admin.load_table(name, pyarrow.table({name: [value]}))

        def purge_table(name):
            with bank.connect("admin") as admin:
                admin.delete_rows(name, f"{name} = 2", purge=True)

        def wait_for_abandoned_tables(expected):
            pattern = "abandoned/*/blobs/*"
            wait_until(lambda: len(list(bank.node_directories[0].glob(pattern))) <= len(expected))
            paths = bank.node_directories[0].glob(pattern)
            assert sorted(pyarrow.parquet.read_schema(path).names[0] for path in paths) == expected

        bank.set_up([1])
        load_tables(1)
        purge_table("wires")  # It precedes the abandoned parts, so it does not cover them.
        abandon_changes(bank, tmp_path, lambda: load_tables(2))

        purge_table("cards")
        bank.start_nodes([0])
        wait_for_abandoned_tables(["loans", "wires"])
        purge_table("loans")
        wait_for_abandoned_tables(["wires"])
