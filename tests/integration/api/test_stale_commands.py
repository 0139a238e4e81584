"""A command acts on the state that its user saw, even if that state has changed since."""

import json
import os
import pty
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pytest
from click.testing import CliRunner

from consentry.cli.main import main
from consentry.devtools.preparation import DEFAULT_POLICY
from consentry.model.errors import ConflictError
from tests.support.alliances import wait_for_review

STRICT_POLICY = {**DEFAULT_POLICY, "host_for": []}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)


@pytest.fixture
def officer(alliance):
    client = alliance.connect("bank_01", "officer")
    client.apply_policy(DEFAULT_POLICY)
    return client


@pytest.fixture
def policy_path(alliance, officer, tmp_path):
    path = tmp_path / "policy.yaml"
    path.write_text(run_command(alliance, "officer", "policy", "show").stdout)
    return path


def run_command(alliance, role, *arguments):
    profile_path = alliance.get_profile_path("bank_01", role)
    return CliRunner().invoke(main, ["--profile", str(profile_path), *map(str, arguments)])


def answer_prompt(alliance, role, arguments, answer, during_prompt=lambda: None):
    """Run a command whose input is a terminal. Return its prompt and its exit code."""
    profile_path = alliance.get_profile_path("bank_01", role)
    command = [Path(sys.executable).with_name("consentry"), "--profile", profile_path, *arguments]
    controller, terminal = pty.openpty()
    with (
        subprocess.Popen(
            command, stdin=terminal, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process,
        open(controller, "wb", buffering=0) as keyboard,
    ):
        os.close(terminal)
        prompt = ""
        while not prompt.endswith("[y/N]") and (character := process.stdout.read(1)):
            prompt += character
        assert prompt.endswith("[y/N]")
        during_prompt()
        keyboard.write(answer + b"\n")
        process.communicate(timeout=120)
    return prompt, process.returncode


def test_undo_removes_the_load_that_its_prompt_names(alliance):
    admin = alliance.connect("bank_01", "admin")
    admin.load_table("days", pa.table({"id": [1]}))
    load_id = admin.load_table("days", pa.table({"id": [2, 3]})).snapshot_id
    arguments = ["table", "undo", "days"]
    assert answer_prompt(alliance, "admin", arguments, b"n")[1] == 1
    rows = pa.table({"id": [4, 5, 6, 7]})
    prompt, exit_code = answer_prompt(
        alliance, "admin", arguments, b"y", lambda: admin.load_table("days", rows)
    )
    assert [load.row_count for load in admin.list_loads("days")] == [4, 1]
    assert (load_id in prompt, exit_code) == (True, 0)
    result = run_command(alliance, "admin", *arguments, "--yes", "--json")
    assert json.loads(result.stdout)["removed_row_count"] == 4


def test_type_option_overrides_another_spelling_in_the_schema_file(alliance, tmp_path):
    (schema_path := tmp_path / "schema.yaml").write_text("account_no: BIGINT\n")
    (data_path := tmp_path / "data.csv").write_text("Account No.\n007\n")
    options = ["--schema", schema_path, "--type", "Account No.=VARCHAR", "--json"]
    result = run_command(alliance, "admin", "table", "load", "ids", data_path, *options)
    assert json.loads(result.stdout)["columns"] == [{"name": "account_no", "type": "VARCHAR"}]


@pytest.mark.parametrize("prefix", ["", "# Ticket 12\n\n---\n"])
def test_older_policy_file_does_not_replace_a_newer_policy(alliance, officer, policy_path, prefix):
    policy_path.write_text(prefix + policy_path.read_text())
    version = officer.apply_policy(STRICT_POLICY)
    for options in ([], ["--yes"]):
        result = run_command(alliance, "officer", "policy", "apply", policy_path, *options)
        assert result.exit_code == 1
        assert f"based on version {version - 1}" in result.stderr
    with pytest.raises(ConflictError, match="based on version"):
        officer.apply_policy(policy_path)
    assert officer.apply_policy(policy_path, expected_version=version) == version + 1


def test_officer_can_confirm_an_older_policy_file(alliance, officer, policy_path):
    expected = officer.get_policy().policy
    officer.apply_policy(STRICT_POLICY)
    command = (alliance, "officer", ["policy", "apply", policy_path])
    assert answer_prompt(*command, b"n")[1] == 1
    assert answer_prompt(*command, b"y", lambda: officer.apply_policy(STRICT_POLICY))[1] == 1
    assert officer.get_policy().policy != expected
    # The command applies the content that it has previewed.
    assert answer_prompt(*command, b"y", lambda: policy_path.write_text("{}"))[1] == 0
    assert officer.get_policy().policy == expected


def test_policy_approves_no_contract_that_arrives_during_the_prompt(alliance, officer, tmp_path):
    def submit_contract():
        contract = {"purpose": "testing", "owners": ["bank_01"], "sql": "FROM bank_01.cases"}
        wait_for_review(officer, alliance.connect("bank_01").submit(contract))

    alliance.connect("bank_01", "admin").load_table("cases", pa.table({"id": [1]}))
    version = officer.apply_policy({**DEFAULT_POLICY, "rules": []})
    rules = [{"name": "all", "when": "true", "action": "approve"}]
    (path := tmp_path / "policy.json").write_text(json.dumps({**DEFAULT_POLICY, "rules": rules}))
    command = (alliance, "officer", ["policy", "apply", path], b"y")
    submit_contract()
    assert answer_prompt(*command, submit_contract)[1] == 1
    assert officer.get_policy().version == version
    assert answer_prompt(*command)[1] == 0


def test_policy_file_that_overwrites_no_change_is_applied(alliance, officer, policy_path):
    version = officer.get_policy().version
    text = policy_path.read_text().partition("\n")[2] + "\ntables: {'*': {min_group_size: 3}}\n"
    for content in (
        *[f"# Version {version}\n{text}"] * 3,
        f"# Version {version + 100}\n{json.dumps(STRICT_POLICY)}",  # As after a restore
        f"# Version 1.4 of our policy\n{text}",
    ):
        policy_path.write_text(content)
        result = run_command(alliance, "officer", "policy", "apply", policy_path)
        assert result.exit_code == 0, result.stderr
    assert officer.get_policy().version == version + 5


def test_current_policy_text_has_no_outdated_version_line(officer, policy_path):
    content = (
        f"# Ticket 12\n{policy_path.read_text()}- {{name: a, when: 'false', action: reject}}\n"
    )
    version = officer.apply_policy(content)
    text = officer.get_policy().text + "- {name: b, when: 'true', action: reject}\n"
    assert text.startswith("# Ticket 12\n")
    assert officer.apply_policy(text) == version + 1
    with pytest.raises(ConflictError, match="based on version"):
        officer.apply_policy(content)


def test_version_comment_of_the_author_is_kept_and_names_no_base_version(officer):
    officer.apply_policy(STRICT_POLICY)
    text = f"# Fraud policy\n# Version 1\n{officer.get_policy().text}"
    text += "- {name: a, when: 'false', action: reject}\n"
    officer.apply_policy(text)
    assert officer.get_policy().text == text
