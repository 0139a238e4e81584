"""Which tokens keep a user's schedules running, and what finding them costs."""

import asyncio
import random

import pytest

from consentry.model.identity import NodeId
from consentry.node.analyst_tokens import AnalystTokens
from consentry.node.authentication import SESSION_CREATOR, SESSION_SECONDS, TokenStore
from consentry.runtime.environment import Environment
from tests.support.api.stubs import StubLedger

HOUR, DAY = 3600, 86400


class ListingLedger(StubLedger):
    """No record reaches a listener, as at a replica that lags."""

    listed_count = 0

    async def list_records(self, topic, cursor=None):
        records = sorted(self.records.values(), key=lambda record: (record.time, record.key))
        page = [r for r in records if r.topic == topic and (r.time, r.key) > (cursor or (0, ""))]
        self.listed_count += len(page[:100])
        return page[:100]

    async def read_last(self, prefixes):
        self.read_count += 1
        return {prefix: record for prefix in prefixes if (record := self.get_last_local(prefix))}


class Member:
    def __init__(self, directory):
        self.now, self.ledger = 1e9, ListingLedger({})
        environment = Environment(NodeId("bank", 0), "boot", None, lambda: self.now, random)
        self.tokens = TokenStore(environment, self.ledger, directory)
        self.is_analyst = AnalystTokens(environment, self.ledger, self.tokens).is_analyst

    async def create_token(self, creator, valid_seconds, user="carol"):
        return (await self.tokens.create_token(user, ["analyst"], creator, valid_seconds)).info


@pytest.fixture
def member(tmp_path, monkeypatch):
    monkeypatch.setattr("consentry.node.authentication.LEASE_SECONDS", 0)
    return Member(tmp_path)


@pytest.mark.parametrize("is_revoked", [False, True], ids=["expired", "revoked"])
@pytest.mark.parametrize(
    ("creator", "valid_seconds", "expected"),
    [
        (SESSION_CREATOR, SESSION_SECONDS, True),
        ("admin", HOUR, False),
        (SESSION_CREATOR, DAY, False),
    ],
    ids=["console_session", "api_token", "api_token_of_an_admin_named_oidc"],
)
def test_only_the_end_of_an_api_token_ends_the_role(
    member, creator, valid_seconds, expected, is_revoked
):
    async def run_scenario():
        info, since = await member.create_token(creator, valid_seconds), member.now
        assert await member.is_analyst("carol", since)
        member.now += 600 if is_revoked else valid_seconds
        if is_revoked:
            await member.tokens.revoke_token(info.token_id, "carol")
        assert await member.is_analyst("carol", since) is expected
        await member.create_token("admin", DAY)
        assert await member.is_analyst("carol", since)

    asyncio.run(run_scenario())


def test_token_that_is_revoked_during_the_submission_ends_the_role(member):
    async def run_scenario():
        await member.tokens.revoke_token(
            (await member.create_token("admin", DAY)).token_id, "admin"
        )
        member.now += 1
        assert not await member.is_analyst("carol", member.now)
        assert await member.is_analyst("carol", member.now + 10)  # That one used OIDC.

    asyncio.run(run_scenario())


@pytest.mark.parametrize("session_count", [30, 300])
def test_windows_share_one_listing_and_then_read_no_earlier_token(member, session_count):
    async def check_windows():
        member.ledger.listed_count = member.ledger.read_count = 0
        assert all(await asyncio.gather(*(member.is_analyst("carol", since) for _ in range(50))))
        return member.ledger.listed_count, member.ledger.read_count

    async def run_scenario():
        for _ in range(session_count):
            await member.create_token(SESSION_CREATOR, SESSION_SECONDS)
            member.now += DAY
        assert (await check_windows())[0] == session_count
        member.now += HOUR
        assert await check_windows() == (0, 50)

    since = member.now
    asyncio.run(run_scenario())
