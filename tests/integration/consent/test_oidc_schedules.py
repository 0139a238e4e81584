"""The schedules of an OIDC user stop when that user has left, and only then."""

import itertools
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pytest
from msgspec.structs import replace

import consentry
from tests.support.alliances import TIMEOUT_SECONDS, create_policy, wait_until
from tests.support.api.http_client import send_request
from tests.support.api.oidc_provider import run_provider
from tests.unit.api.test_oidc import finish_sign_in, start_sign_in

BANK = "bank_01"
START = datetime(2026, 1, 1)
_user_numbers = itertools.count()


@pytest.fixture(scope="module")
def provider(tmp_path_factory):
    with run_provider(tmp_path_factory.mktemp("provider")) as provider:
        yield provider


@pytest.fixture(scope="module")
def alliance(create_module_alliance, provider):
    rule = {"name": "all", "when": "true", "action": "approve", "allow_standing": True}
    alliance = create_module_alliance(
        bank_count=1, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy(rules=[rule])
    )
    alliance.stop()
    with Path(alliance.get_node(BANK, 0).data_directory, "node.toml").open("a") as file:
        file.write(
            f'\n[oidc]\nissuer = "{provider.issuer}"\nca_path = "{provider.ca_path}"\n'
            'client_id = "console"\nclient_secret = "a:b c"\naudience = "consentry"\n'
            'scopes = ["groups"]\nrole_mapping = { fraud = "analyst", audit = "auditor" }\n'
        )
    alliance.start()
    return alliance


class User:
    """Has one schedule over a table of its own, whose windows wait for `complete_through`."""

    def __init__(self, alliance, provider):
        self.name = f"user_{next(_user_numbers)}"
        self.admin = alliance.connect(BANK, "admin")
        self._alliance, self._provider = alliance, provider
        self.load_rows(START)

    def load_rows(self, complete_through):
        rows = pa.table({"seen_at": [START]})
        self.admin.load_table(self.name, rows, complete_through=complete_through)

    def create_jwt(self, *groups, **claims):
        return self._provider.create_token(sub=self.name, groups=list(groups) or None, **claims)

    def get_profile(self, token=""):
        return replace(self.admin.profile, token=token)

    def sign_in(self, monkeypatch, *groups):
        create_token = type(self._provider).create_token
        monkeypatch.setattr(
            self._provider,
            "create_token",
            lambda **claims: create_token(self._provider, sub=self.name, groups=groups, **claims),
        )
        member = SimpleNamespace(get_profile=lambda **_: self.get_profile())
        location = finish_sign_in(member, *start_sign_in(member, self._provider)).headers[
            "Location"
        ]
        monkeypatch.undo()
        return location.removeprefix("/#token=")

    def submit_schedule(self, token, max_runs):
        contract = {
            "purpose": "monitoring",
            "owners": [BANK],
            "sql": f"SELECT count(*) FROM {BANK}.{self.name} WHERE seen_at < $window_end",
            "schedule": {"every": "1h", "start": START},
            "recipients": [BANK],
            "max_runs": max_runs,
        }
        with consentry.connect(self.get_profile(token)) as client:
            self._contract_id = client.submit(contract).contract_id
            wait_until(
                lambda: [s for s in client.list_schedules() if s.run_count >= min(max_runs, 4)]
            )

    def list_runs(self):
        return list(
            self._alliance.connect(BANK).iter_runs(self._contract_id, None, TIMEOUT_SECONDS)
        )

    def finish_windows(self):
        """Return the final state of each window."""
        self.load_rows(datetime.now(UTC) - timedelta(minutes=1))
        return [run.wait(TIMEOUT_SECONDS).state for run in self.list_runs()]


@pytest.fixture
def user(alliance, provider):
    return User(alliance, provider)


@pytest.mark.parametrize("max_runs", [3, 6], ids=["all_windows_fired", "active"])
@pytest.mark.parametrize("groups", [(), ("sales",), ("audit",)])
def test_lost_role_cancels_the_waiting_windows(user, groups, max_runs):
    user.submit_schedule(user.create_jwt("fraud"), max_runs)
    send_request(user.get_profile(user.create_jwt(*groups)), "GET", "/v1/user")
    states = [run.wait(TIMEOUT_SECONDS).state for run in user.list_runs()]
    assert states == ["refused"] * min(max_runs, 4)


@pytest.mark.parametrize("is_sign_out", [True, False])
def test_only_an_admin_stops_schedules_by_revoking_a_session(user, monkeypatch, is_sign_out):
    user.submit_schedule(token := user.sign_in(monkeypatch, "fraud"), 6)
    if is_sign_out:
        assert send_request(user.get_profile(token), "POST", "/v1/sign-out").status == 200
    else:
        user.admin.revoke_token(user.admin.list_tokens()[0].token_id)
    assert user.finish_windows() == (["ready"] * 6 if is_sign_out else ["refused"] * 4)


@pytest.mark.parametrize("is_api_token_revoked", [True, False])
def test_later_api_token_keeps_a_schedule_only_while_it_is_valid(
    user, monkeypatch, is_api_token_revoked
):
    user.submit_schedule(user.sign_in(monkeypatch, "fraud"), 6)
    session_id = user.admin.list_tokens()[0].token_id
    time.sleep(5)  # An earlier API token counts as one from before the submission.
    info = user.admin.create_token(user.name, ["analyst"]).info
    user.admin.revoke_token(session_id)
    if is_api_token_revoked:
        user.admin.revoke_token(info.token_id)
    assert set(user.finish_windows()) == {"refused" if is_api_token_revoked else "ready"}


def test_api_token_keeps_its_role_after_a_sign_in_with_another(user, monkeypatch):
    user.submit_schedule(user.admin.create_token(user.name, ["analyst"]).token, 6)
    user.sign_in(monkeypatch, "audit")
    assert user.finish_windows() == ["ready"] * 6


def test_reference_to_a_long_list_of_groups_is_no_lost_role(user):
    user.submit_schedule(user.create_jwt("fraud"), 6)
    token = user.create_jwt(_claim_names={"groups": "source_1"})
    assert send_request(user.get_profile(token), "GET", "/v1/user").status == 401
    assert user.finish_windows() == ["ready"] * 6
