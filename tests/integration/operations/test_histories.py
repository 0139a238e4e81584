"""A node whose ledger belongs to an abandoned history rejoins as a replacement."""

import shutil

import pyarrow

from tests.integration.operations.production_harness import (
    Bank,
    create_contract,
    fetch_total,
    run_command,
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
