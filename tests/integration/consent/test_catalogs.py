import pytest


def get_revoked_members(analyst):
    (catalog,) = analyst.list_catalogs(["bank_02"])
    return catalog.revoked_members


@pytest.mark.parametrize("kind", ["counterparty", "escrow"])
def test_catalog_lists_a_member_only_while_it_is_revoked(alliance, analyst, kind):
    officer = alliance.connect("bank_02", "officer")
    assert get_revoked_members(analyst) == ()
    for member in ("bank_03", "bank_05"):
        officer.revoke(**{kind: member})
    assert get_revoked_members(analyst) == ("bank_03", "bank_05")
    officer.reinstate(**{kind: "bank_05"})
    assert get_revoked_members(analyst) == ("bank_03",)
    officer.reinstate(**{kind: "bank_03"})


@pytest.mark.parametrize("is_cached", [False, True])
def test_catalog_list_names_the_members_that_did_not_answer(create_module_alliance, is_cached):
    alliance = create_module_alliance(bank_count=2, nodes_per_bank=1, synthetic_row_count=0)
    if is_cached:
        assert alliance.connect("bank_01").list_catalogs().unavailable_members == ()
    alliance.kill_node("bank_02", 0)
    for members in ((), ("bank_02",)):
        catalogs = alliance.connect("bank_01").list_catalogs(members)
        assert catalogs.unavailable_members == ("bank_02",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="requesters choose escrows by it")
def test_other_members_do_not_see_a_revoked_counterparty(alliance, analyst):
    officer = alliance.connect("bank_02", "officer")
    officer.revoke(counterparty="bank_03")
    revoked_members = get_revoked_members(analyst)
    officer.reinstate(counterparty="bank_03")
    assert revoked_members == ()
