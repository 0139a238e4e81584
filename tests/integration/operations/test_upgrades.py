"""Follows docs/upgrades.md, from the current release to a generated next one.

The tests are consecutive steps on one alliance.
"""

import json
import re
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
import yaml

import consentry
from consentry.client.profile import load_profile
from consentry.ledger.storage.schema import BASE_SCHEMA_VERSION, DEFERRED_MIGRATIONS
from consentry.model.version import VERSION
from tests.support.alliances import TIMEOUT_SECONDS, create_contract, create_policy
from tests.support.api.http_client import send_request
from tests.support.releases import (
    CURRENT_VERSION,
    LATER_TERM_TITLE,
    NEXT_RELEASE,
    NEXT_VERSION,
    create_next_release,
    install_release,
)

BANKS = ["bank_01", "bank_02"]
ALERT_RULES_PATH = Path(__file__).parents[3] / "deploy/prometheus-alerts.yml"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=2, nodes_per_bank=3, policy=create_policy())
    for bank in BANKS:
        status = alliance.connect(bank, "admin").get_upgrade_status()
        assert (status.active_version, status.next_step) == (CURRENT_VERSION, "")
    return alliance


@pytest.fixture(scope="module")
def next_release(tmp_path_factory):
    return create_next_release(tmp_path_factory.mktemp("next_release"))


def run_upgrade_command(alliance, *arguments, stdin=""):
    profile = alliance.get_profile_path("bank_01", "admin")
    command = [Path(sys.executable).with_name("consentry"), "upgrade", *arguments]
    return subprocess.run(
        [*command, "--profile", profile], input=stdin, capture_output=True, text=True
    )


def send_finalization_copy(alliance):
    profile, body = alliance.connect("bank_01", "admin").profile, {"version": NEXT_VERSION}
    return send_request(profile, "POST", "/v1/upgrade/finalize?request_id=first", json.dumps(body))


def submit_contract(alliance, **fields):
    contract = create_contract(**{"owners": BANKS, "escrows": ["bank_01"], **fields})
    return alliance.connect("bank_01").submit(contract)


def assert_both_escrows_deliver(alliance, **fields):
    runs = [submit_contract(alliance, escrows=[bank], **fields) for bank in BANKS]
    first, second = (run.fetch_result(timeout_seconds=TIMEOUT_SECONDS) for run in runs)
    assert first.num_rows
    assert first == second


def has_migrated(alliance, index):
    path = Path(alliance.get_node("bank_01", index).data_directory) / "ledger.db"
    alliance.kill_node("bank_01", index)
    with closing(sqlite3.connect(path)) as connection:
        (version,) = connection.execute("PRAGMA user_version").fetchone()
    return version > BASE_SCHEMA_VERSION + len(DEFERRED_MIGRATIONS)


def test_member_with_mixed_nodes_serves_and_cannot_finalize(alliance, next_release):
    admin = alliance.connect("bank_01", "admin")
    assert admin.get_upgrade_status().next_step == ""
    install_release(alliance, "bank_01", 0, next_release)
    assert_both_escrows_deliver(alliance)
    assert [node.release for node in admin.get_health()] == [NEXT_RELEASE, VERSION, VERSION]
    assert "consentry upgrade status" in admin.get_health()[0].message
    with pytest.raises(consentry.ConflictError, match="on bank_01/1, bank_01/2"):
        admin.finalize_upgrade()
    assert send_finalization_copy(alliance).status == 409
    process = run_upgrade_command(alliance, "finalize", "--yes")
    assert process.returncode
    assert "on bank_01/1, bank_01/2" in process.stderr


def test_node_rolls_back_until_the_finalization(alliance, next_release):
    admin = alliance.connect("bank_01", "admin")
    for index in (1, 2):
        install_release(alliance, "bank_01", index, next_release)
    assert send_finalization_copy(alliance).status == 409  # As its earlier copy was
    status = json.loads(run_upgrade_command(alliance, "status", "--json").stdout)
    assert status["can_finalize"]
    assert status["can_roll_back"]
    with pytest.raises(consentry.InvalidContractError, match="bank_01 has version"):
        submit_contract(alliance, owners=["bank_01"], title=LATER_TERM_TITLE)
    assert not has_migrated(alliance, 2)
    with pytest.raises(consentry.ConflictError, match="Start or replace bank_01/2"):
        admin.finalize_upgrade()
    install_release(alliance, "bank_01", 2, "")
    assert admin.get_upgrade_status().nodes[2].release == VERSION
    install_release(alliance, "bank_01", 2, next_release)


def test_finalization_is_confirmed_repeatable_and_audited(alliance):
    admin = alliance.connect("bank_01", "admin")
    with pytest.raises(consentry.PermissionDeniedError):
        alliance.connect("bank_01", "officer").finalize_upgrade()
    process = run_upgrade_command(alliance, "finalize", stdin="n\n")
    assert f"from {CURRENT_VERSION} to {NEXT_VERSION}" in process.stderr
    assert admin.get_upgrade_status().active_version == CURRENT_VERSION
    for _ in range(2):
        assert run_upgrade_command(alliance, "finalize", stdin="y\n").returncode == 0
        assert admin.get_upgrade_status().active_version == NEXT_VERSION
    assert admin.finalize_upgrade(CURRENT_VERSION).active_version == NEXT_VERSION
    (record,) = alliance.connect("bank_01", "auditor").iter_audit_records(kind="upgrade_finalized")
    assert record.details == {"previous_version": CURRENT_VERSION, "version": NEXT_VERSION}


def test_finalized_member_migrates_and_bars_the_previous_release(alliance, next_release):
    with pytest.raises(consentry.ConsentryError, match=f"has finalized version {NEXT_VERSION}"):
        install_release(alliance, "bank_01", 2, "")
    for _ in range(2):
        install_release(alliance, "bank_01", 2, next_release)
        assert has_migrated(alliance, 2)
    install_release(alliance, "bank_01", 2, next_release)


def test_later_term_is_refused_at_submission_and_other_contracts_run(alliance):
    assert_both_escrows_deliver(alliance)
    run = submit_contract(alliance, owners=["bank_01"], escrows=[], title=LATER_TERM_TITLE)
    assert run.fetch_result(timeout_seconds=TIMEOUT_SECONDS).num_rows
    expected_message = f"bank_02 has version {CURRENT_VERSION}. Omit later_term"
    with pytest.raises(consentry.InvalidContractError, match=expected_message):
        submit_contract(alliance, title=LATER_TERM_TITLE)


@pytest.mark.parametrize(
    "fields", [{}, {"owners": ["bank_01"], "escrows": ["bank_02"]}], ids=["owner", "escrow"]
)
def test_older_member_refuses_a_later_term_itself(alliance, next_release, fields):
    for index in range(3):  # The requester then has no catalog of bank_02.
        alliance.kill_node("bank_02", index)
        install_release(alliance, "bank_01", index, next_release)
    run = submit_contract(alliance, title=LATER_TERM_TITLE, **fields)
    alliance.start_nodes([("bank_02", index) for index in range(3)])
    expected_message = f"needs protocol version {NEXT_VERSION}, but bank_02 has version"
    with pytest.raises(consentry.RefusedError, match=expected_message):
        run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    for bank in BANKS:
        auditor = alliance.connect(bank, "auditor")
        assert not list(auditor.iter_audit_records(kind="release", contract_id=run.contract_id))


def test_later_term_runs_once_all_have_finalized(alliance, next_release):
    for index in range(3):
        install_release(alliance, "bank_02", index, next_release)
    alliance.connect("bank_02", "admin").finalize_upgrade()
    assert_both_escrows_deliver(alliance, title=LATER_TERM_TITLE)


def test_alert_rules_use_only_exported_metrics(alliance):
    profile = load_profile(alliance.get_profile_path("bank_01", "admin"))
    metrics = send_request(profile, "GET", "/v1/metrics").data.decode()
    assert f"consentry_active_version {NEXT_VERSION}.0" in metrics
    (group,) = yaml.safe_load(ALERT_RULES_PATH.read_text())["groups"]
    for name in re.findall(r"consentry_\w+", " ".join(rule["expr"] for rule in group["rules"])):
        assert f"# TYPE {name} " in metrics
