import msgspec
import pytest
from click.testing import CliRunner

import consentry
from consentry.cli.main import main
from consentry.client.profile import load_profile
from tests.support.api.http_client import send_request
from tests.support.api.stubs import wait_until


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3)


def test_each_step_survives_a_pause_of_any_gateway(alliance, contract):
    client = alliance.connect("bank_01")
    expected = client.submit(contract).fetch_result(60)
    for index in range(3):
        earlier_run = client.submit(contract)
        alliance.pause_node("bank_01", index)
        try:
            assert earlier_run.fetch_result(60) == expected
            assert client.submit(contract).fetch_result(60) == expected
        finally:
            alliance.resume_node("bank_01", index)


def test_receipt_lets_a_revocation_pass_a_paused_gateway(alliance, contract):
    client = alliance.connect("bank_01")
    run = client.submit(contract)
    run.fetch_result(60)
    urls = [alliance.get_node("bank_01", index).api_url for index in range(3)]
    gateway_index = urls.index(client._target._session.endpoints[0].url)
    alliance.pause_node("bank_01", gateway_index)
    try:
        status = alliance.connect("bank_02", "officer").revoke(contract_id=run.contract_id)
    finally:
        alliance.resume_node("bank_01", gateway_index)
    assert status.state == "acknowledged"


def test_member_without_a_majority_reports_an_unrecorded_revocation(alliance):
    officer = alliance.connect("bank_03", "officer")
    profile = load_profile(alliance.get_profile_path("bank_03", "officer"))
    officer.get_user()
    for index in (1, 2):
        alliance.pause_node("bank_03", index)
    try:
        with pytest.raises(consentry.RevocationPendingError) as exception_info:
            officer.revoke(purpose="study", timeout_seconds=1, in_advance=True)
        urls = (alliance.get_node("bank_03", 0).api_url,)
        with consentry.connect(msgspec.structs.replace(profile, urls=urls)) as client:
            (health,) = client.get_health(probe_peers=True)
    finally:
        for index in (1, 2):
            alliance.resume_node("bank_03", index)
    assert not exception_info.value.recorded
    assert health.state == "no_quorum"
    assert officer.revoke(purpose="study", in_advance=True).state == "acknowledged"


def test_stale_policy_version_is_refused(alliance):
    officer = alliance.connect("bank_02", "officer")
    original = officer.get_policy()
    assert officer.apply_policy(original.policy) == original.version + 1
    with pytest.raises(consentry.ConflictError):
        officer.apply_policy({}, expected_version=original.version)
    assert officer.get_policy().policy == original.policy


def test_recovered_admin_token_reaches_the_other_nodes(alliance):
    directory = alliance.get_node("bank_02", 0).data_directory
    result = CliRunner().invoke(main, ["token", "recover", str(directory), "admin_2"])
    alliance.restart_node("bank_02", 0)
    profile = msgspec.structs.replace(
        load_profile(alliance.get_profile_path("bank_02")),
        urls=(alliance.get_node("bank_02", 2).api_url,),
        token=result.stdout.strip(),
    )
    wait_until(lambda: send_request(profile, "GET", "/v1/tokens").status == 200)
