"""A command waits for a scan of the history for longer than for other requests."""

import json
from unittest import mock

import pytest

from consentry.client.session import DEFAULT_TIMEOUT_SECONDS, Session
from consentry.devtools.preparation import DEFAULT_POLICY
from tests.integration.api.test_stale_commands import run_command


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)


@pytest.mark.parametrize(
    ("command", "route"),
    [
        ("policy preview policy.json", "/v1/policy/preview"),
        ("policy apply policy.json", "/v1/policy/preview"),
        ("revoke --purpose fraud --preview", "/v1/revocations/preview"),
        ("revocations", "/v1/revocations"),
    ],
)
def test_scan_has_a_long_timeout_once_the_member_has_answered(
    alliance, tmp_path, monkeypatch, command, route
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "policy.json").write_text(json.dumps(DEFAULT_POLICY))
    with mock.patch.object(Session, "request", autospec=True, side_effect=Session.request) as spy:
        assert run_command(alliance, "officer", *command.split()).exit_code == 0
    timeouts = [(call.args[2], call.args[0].timeout_seconds) for call in spy.call_args_list]
    assert timeouts[0] == ("/v1/user", DEFAULT_TIMEOUT_SECONDS)
    assert dict(timeouts)[route] >= 10 * DEFAULT_TIMEOUT_SECONDS
