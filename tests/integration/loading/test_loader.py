"""The role `loader`, loads of many files, and the streaming example."""

import runpy
from pathlib import Path

import pytest
from msgspec.structs import replace

import consentry
from tests.support.production import run_command

BANK = "bank_01"
EXAMPLE = runpy.run_path(Path(__file__).parents[3] / "examples" / "streaming.py")


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=1, nodes_per_bank=1, synthetic_row_count=0)


@pytest.fixture(scope="module")
def loader(alliance):
    admin = alliance.connect(BANK, "admin")
    token = admin.create_token("pipeline", ["loader"]).token
    with consentry.connect(replace(admin.profile, token=token)) as client:
        yield client


def read_numbers(alliance, table):
    sql = f"SELECT n FROM {BANK}.{table} ORDER BY n"
    contract = {"purpose": "fraud_investigation", "owners": [BANK], "escrows": [BANK], "sql": sql}
    return alliance.connect(BANK).submit(contract).fetch_result()["n"].to_pylist()


def test_load_of_many_files_is_atomic(alliance, loader, tmp_path):
    for n in range(30):
        (tmp_path / f"{n}.csv").write_text(f"n\n{n}\n")
    run_command(
        "--profile", alliance.get_profile_path(BANK, "admin"), "table", "load", "many", tmp_path
    )
    (tmp_path / "last.csv").write_text("n\nx\n")
    with pytest.raises(consentry.InvalidRequestError, match=r"last\.csv, line 2"):
        loader.load_table("many", tmp_path)
    loader.load_table("many", f"{tmp_path}/1?.csv", mode="upsert", key=["n"])
    assert read_numbers(alliance, "many") == list(range(30))


def test_loader_can_do_nothing_else(loader, tmp_path):
    (path := tmp_path / "rows.csv").write_text("n\n1\n")
    loader.load_table("own", path, mode="replace")
    for call in (
        lambda: loader.drop_table("own"),
        lambda: loader.undo_load("own"),
        lambda: loader.delete_rows("own", "true"),
        lambda: loader.add_column("own", "m", "BIGINT"),
        lambda: loader.create_token("other", ["admin"]),
        lambda: loader.submit({"purpose": "testing", "owners": [BANK], "sql": "SELECT 1"}),
        loader.list_catalogs,
        loader.get_roster,
        loader.get_policy,
    ):
        with pytest.raises(consentry.PermissionDeniedError):
            call()


def test_streaming_example_loads_each_line_once_across_a_crash(alliance, loader, tmp_path):
    class CrashingClient:
        def load_table(self, *arguments, **options):
            loader.load_table(*arguments, **options)
            raise SystemExit

    (path := tmp_path / "log.jsonl").write_text('{"n": 1}\n{"n": 2}\n{"n"')
    with pytest.raises(SystemExit):
        EXAMPLE["load_next_batch"](CrashingClient(), "stream", path)
    path.write_text(path.read_text() + ': 3}\n{"n": 4}\n')
    while EXAMPLE["load_next_batch"](loader, "stream", path):
        pass
    assert read_numbers(alliance, "stream") == [1, 2, 3, 4]
