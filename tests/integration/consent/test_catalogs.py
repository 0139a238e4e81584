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
