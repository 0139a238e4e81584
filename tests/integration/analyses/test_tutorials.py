"""The tutorials and the notebook run as written."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.installation.run_tutorials import list_blocks

ROOT = Path(__file__).parents[3]


def test_tutorials_and_notebook_run():
    paths = [*ROOT.glob("docs/tutorials/*.md"), *ROOT.glob("examples/*.ipynb")]
    command = [sys.executable, ROOT / "tests/installation/run_tutorials.py", *paths]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr
    assert process.stdout.count("\nran ") == len(paths) >= 3


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=4, nodes_per_bank=1)


@pytest.mark.parametrize("name", ["docs/tutorials/scam-case.md", "examples/scam_case.ipynb"])
def test_scam_case_shows_a_bank_only_its_own_accounts(alliance, monkeypatch, name):
    monkeypatch.setenv("CONSENTRY_PROFILE", str(alliance.get_profile_path("bank_01", "analyst")))
    exec("\n".join(list_blocks(ROOT / name)), {})
    for bank in ("bank_02", "bank_03"):
        analyst = alliance.connect(bank)
        runs = [run for run in analyst.list_runs() if run.run_id.startswith("bank_01.")]
        received_ids = {i for run in runs for i in run.fetch_result()["account_id"].to_pylist()}
        sql = f"SELECT account_id FROM {bank}.accounts"
        own = analyst.submit({"purpose": "fraud_investigation", "owners": [bank], "sql": sql})
        assert set() < received_ids <= set(own.fetch_result()["account_id"].to_pylist())
