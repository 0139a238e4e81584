"""Expected failures of the HTTP API."""

import uuid

import pytest

from tests.unit.api.test_oidc import get_user, member, provider

__all__ = ["member", "provider"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a header has at most 8,190 bytes")
def test_token_of_a_user_in_200_groups_is_accepted(member, provider):
    groups = ["compliance", *(str(uuid.UUID(int=number)) for number in range(199))]
    assert get_user(member, provider.create_token(realm={"groups": groups})).status == 200
