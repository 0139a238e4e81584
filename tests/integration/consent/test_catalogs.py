import pyarrow
import pytest

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    list_releases,
    wait_for_review,
)


@pytest.fixture(params=["counterparty", "escrow"])
def revoke_member(alliance, request):
    """Return a function by which bank_02 revokes a member for the duration of a test."""
    officer, members = alliance.connect("bank_02", "officer"), []

    def revoke(member):
        members.append(member)
        officer.revoke(**{request.param: member})

    yield revoke
    for member in members:
        officer.reinstate(**{request.param: member})


def test_catalog_does_not_show_a_revocation(analyst, revoke_member):
    expected = list(analyst.list_catalogs(["bank_02"]))
    revoke_member("bank_03")
    assert list(analyst.list_catalogs(["bank_02"])) == expected != []


@pytest.mark.parametrize("needs_review", [False, True])
def test_first_approval_omits_a_revoked_default_escrow(
    alliance, analyst, apply_policy, revoke_member, needs_review
):
    officer, owners = alliance.connect("bank_02", "officer"), ["bank_02", "bank_03"]
    fields = {"rules": []} if needs_review else {}
    apply_policy("bank_02", trusted_escrows=["bank_04", "bank_05"], **fields)
    contract = create_contract(owners=owners, escrows=None)
    revoked_escrow, other_escrow = analyst.explain(contract).escrows
    revoke_member(revoked_escrow)
    assert analyst.explain(contract).escrows == (revoked_escrow, other_escrow)

    run = analyst.submit(contract)
    if needs_review:
        wait_for_review(officer, run)
        assert officer.preview_revocation(contract_id=run.contract_id).pending_count == 1
        officer.approve(run.contract_id)

    run.fetch_result(TIMEOUT_SECONDS)
    assert {item.destination for item in list_releases(alliance, run, owners)} == {other_escrow}
    assert_refused(analyst.submit(contract | {"escrows": [revoked_escrow]}), "revoked", "bank_02")


def test_revocation_of_one_escrow_ends_a_pending_contract(
    alliance, analyst, apply_policy, revoke_member
):
    apply_policy("bank_02", rules=[])
    run = analyst.submit(create_contract(escrows=["bank_04", "bank_05"]))
    wait_for_review(alliance.connect("bank_02", "officer"), run)
    revoke_member("bank_04")
    assert_refused(run, "revoked", "bank_02")


@pytest.mark.parametrize("is_cached", [False, True])
def test_catalog_list_names_the_members_that_did_not_answer(create_module_alliance, is_cached):
    alliance = create_module_alliance(bank_count=2, nodes_per_bank=1, synthetic_row_count=0)
    if is_cached:
        assert alliance.connect("bank_01").list_catalogs().unavailable_members == ()
    alliance.kill_node("bank_02", 0)
    for members in ((), ("bank_02",)):
        catalogs = alliance.connect("bank_01").list_catalogs(members)
        assert catalogs.unavailable_members == ("bank_02",)


@pytest.mark.parametrize(("owner_value", "is_delivered"), [(7, True), (7.5, False)])
def test_run_waits_for_the_only_owner_of_an_alliance_table(
    create_alliance, owner_value, is_delivered
):
    alliance = create_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)
    for bank, value in (("bank_01", 1), ("bank_02", owner_value)):
        alliance.connect(bank, "admin").load_table("fees", pyarrow.table({"amount": [value]}))
    alliance.kill_node("bank_02", 0)
    contract = create_contract(owners=["bank_02"], escrows=["bank_03"])
    run = alliance.connect("bank_01").submit(contract | {"sql": "SELECT amount FROM alliance.fees"})
    alliance.start_nodes([("bank_02", 0)])
    if is_delivered:
        assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"amount": 7}]
    else:
        assert_refused(run, "input_unavailable", "bank_02")


@pytest.mark.parametrize("owners", [["bank_02"], ["bank_03", "bank_04"], ["bank_02", "bank_05"]])
def test_default_escrows_list_the_owners_last(analyst, owners):
    escrows = analyst.explain(create_contract(owners=owners, escrows=None)).escrows
    assert set(escrows[-len(owners) :]) == set(owners) != set(escrows)
