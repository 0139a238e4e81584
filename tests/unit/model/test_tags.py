"""A MAC stands in for a signature only between its two members, and for its exact document."""

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from consentry.model.consent import Permit
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import MemberInfo, Roster
from consentry.model.signing import Signer

KEYS = {name: name.encode().ljust(32) for name in ("issuer", "owner", "escrow")}
ROSTER = Roster(
    [MemberInfo(name, "", bytes(SigningKey(key).verify_key), ()) for name, key in KEYS.items()]
    + [MemberInfo("invalid", "", bytes(32), ())]
)
SIGNERS = {name: Signer(name, key, ROSTER) for name, key in KEYS.items()}
PERMIT = Permit("attempt", "variant")
SIGNED = SIGNERS["issuer"].sign(PERMIT)
UNSIGNED = replace(SIGNED, signature=bytes(64))


def create_tag(creator, signed, member):
    return SIGNERS[creator].create_tags(signed, Permit, [member])[member]


def test_valid_tag_replaces_the_signature_check():
    tag = create_tag("issuer", UNSIGNED, "owner")
    assert SIGNERS["owner"].verify(UNSIGNED, Permit, tag) == PERMIT


def test_invalid_tag_falls_back_to_the_signature():
    assert SIGNERS["owner"].verify(SIGNED, Permit, b"invalid") == PERMIT


@pytest.mark.parametrize(
    "tag",
    [
        pytest.param(b"", id="empty"),
        pytest.param(create_tag("escrow", UNSIGNED, "owner"), id="by_another_member"),
        pytest.param(create_tag("issuer", UNSIGNED, "escrow"), id="for_another_member"),
        pytest.param(create_tag("issuer", SIGNED, "owner"), id="for_another_signature"),
        pytest.param(
            create_tag("owner", replace(UNSIGNED, member="owner"), "issuer"), id="reflected"
        ),
    ],
)
def test_other_tag_is_refused(tag):
    with pytest.raises(PermissionDeniedError, match="invalid signature"):
        SIGNERS["owner"].verify(UNSIGNED, Permit, tag)


def test_member_without_a_valid_key_gets_no_tag():
    assert list(SIGNERS["issuer"].create_tags(SIGNED, Permit, ["invalid", "unknown"])) == []
