"""Lookups stay right while nodes fail during builds, and their indexes and parts are damaged."""

import os
import random
import threading
from contextlib import suppress
from pathlib import Path

import duckdb

from tests.support.alliances import wait_until

NODES_PER_BANK = 3
ROWS_SQL = """
SELECT range AS id, 'DE' || md5((range * 7 % 40000)::VARCHAR)[:20] AS payer,
  md5(range::VARCHAR) AS memo FROM range({}, {})
"""
LOOKUP_SQL = "SELECT id, memo FROM bank_01.payments WHERE payer = $payer ORDER BY id DESC LIMIT 5"


def damage_files(paths, generator):
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            for _ in range(50):
                file.seek(generator.randrange(max(os.fstat(file.fileno()).st_size, 1)))
                file.write(generator.randbytes(8))


def test_lookups_are_right_and_a_purge_leaves_no_index(create_alliance, executor):
    alliance = create_alliance(bank_count=2, nodes_per_bank=NODES_PER_BANK, synthetic_row_count=0)
    admin, analyst = alliance.connect("bank_01", "admin"), alliance.connect("bank_02")
    nodes = [alliance.get_node("bank_01", index) for index in range(NODES_PER_BANK)]
    directories = [Path(node.data_directory, "blobs") for node in nodes]
    reference, generator, stopped = duckdb.connect(), random.Random(0), threading.Event()
    for start in range(0, 400_000, 100_000):
        rows = reference.sql(ROWS_SQL.format(start, start + 100_000))
        admin.load_table("payments", rows.to_arrow_table())
    reference.execute("CREATE SCHEMA bank_01")
    reference.execute(f"CREATE TABLE bank_01.payments AS {ROWS_SQL.format(0, 400_000)}")
    payers = reference.execute("SELECT payer FROM bank_01.payments LIMIT 500").fetchall()
    checked_payers = []

    def check_lookups(seed):
        cursor, choose_payer = reference.cursor(), random.Random(seed).choice
        while not stopped.is_set():
            parameters = {"payer": choose_payer(payers)[0]}
            contract = {"title": "Lookup", "purpose": "fraud_investigation", "sql": LOOKUP_SQL}
            run = analyst.submit(contract | {"owners": ["bank_01"], "parameters": parameters})
            expected = cursor.sql(LOOKUP_SQL, params=parameters).to_arrow_table().to_pylist()
            assert run.fetch_result(timeout_seconds=60).to_pylist() == expected
            checked_payers.append(parameters["payer"])

    def wait_for_lookups():
        count = len(checked_payers) + 6
        wait_until(lambda: len(checked_payers) >= count or any(item.done() for item in lookups))

    lookups = [executor.submit(check_lookups, seed) for seed in range(2)]
    try:
        for index, directory in enumerate(directories):
            wait_until(lambda: list(directory.glob("*.indexes/*")))  # noqa: B023
            alliance.kill_node("bank_01", index)
            wait_for_lookups()
            alliance.restart_node("bank_01", index)
            wait_for_lookups()
        for directory in directories:
            damage_files(directory.glob("*.indexes/[!p]*"), generator)
        wait_for_lookups()
        damage_files(directories[0].glob("*.indexes/pages"), generator)
        damage_files([path for path in directories[1].iterdir() if path.is_file()], generator)
        wait_for_lookups()
    finally:
        stopped.set()
    for lookup in lookups:
        lookup.result()

    index_directories = [path for item in directories for path in item.glob("*.indexes")]
    assert {path.parent for path in index_directories} == set(directories)
    alliance.kill_node("bank_01", 2)
    admin.delete_rows("payments", "id % 1000 = 0", purge=True)
    alliance.restart_node("bank_01", 2)
    wait_until(lambda: not any(path.exists() for path in index_directories))
