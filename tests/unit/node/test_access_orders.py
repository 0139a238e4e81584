"""Crosses the ways in which a schedule's user has access with each order in which they end."""

import asyncio
import random
from itertools import permutations, product
from types import SimpleNamespace

import pytest

from consentry.model.identity import NodeId
from consentry.node.api.authenticator import Authenticator
from consentry.node.authentication import SESSION_CREATOR, SESSION_SECONDS
from consentry.runtime.environment import Environment
from tests.unit.node.test_analyst_tokens import DAY, ListingLedger

USER = "carol"
API_TOKEN_ENDS = ("api_token_sign_out", "api_token_expiry", "api_token_revocation")
SESSION_ENDS = ("session_sign_out", "session_expiry", "session_revocation")


def list_cases():
    """Each case has a session or a bearer token, an API token, or both, and ends all tokens."""
    api_tokens = [(None, None), *product(("before", "after"), API_TOKEN_ENDS)]
    for (issued, api_end), session_end, lost_role in product(
        api_tokens, (None, *SESSION_ENDS), (None, "lost_role")
    ):
        for order in permutations(filter(None, (api_end, session_end, lost_role))):
            name = "-".join((f"api_token_{issued}" if issued else "no_api_token", *order))
            yield pytest.param(issued, order, id=name)


class Member:
    """The node that receives the reports, with a stub of `Schedules` that has one schedule."""

    def __init__(self, directory):
        self.now, self.submitted_at, self.is_stopped, self._tasks = 1e9, None, False, []
        self._context = SimpleNamespace(
            environment=Environment(NodeId("bank", 0), "boot", None, lambda: self.now, random),
            ledger=ListingLedger({}),
            config=SimpleNamespace(directory=directory, oidc=None),
            services=SimpleNamespace(schedules=self),
        )
        self.authenticator = Authenticator(self._context)

    async def stop_user_schedules(self, user, end_access):
        self.is_stopped |= not await end_access(self.submitted_at)

    def report_lost_role(self, user, end_access):
        self._tasks.append(asyncio.create_task(self.stop_user_schedules(user, end_access)))

    async def create_token(self, creator, valid_seconds):
        tokens = self.authenticator.tokens
        return (await tokens.create_token(USER, ["analyst"], creator, valid_seconds)).info

    async def apply_event(self, event, info=None):
        if event == "lost_role":
            self.authenticator._report_lost_role(USER)
            await self._tasks.pop()
        elif not event.endswith("expiry"):
            revoked_by = USER if event.endswith("sign_out") else "admin"
            info = await self.authenticator.tokens.revoke_token(info.token_id, revoked_by)
            await self.authenticator.report_revocation(info, revoked_by)

    async def fires_window(self):
        """A node that has only the ledger, such as a restarted one, has to agree."""
        other = SimpleNamespace()
        Authenticator(
            SimpleNamespace(**vars(self._context) | {"services": SimpleNamespace(schedules=other)})
        )
        is_analyst = await self.is_analyst(USER, self.submitted_at)
        assert await other.is_analyst(USER, self.submitted_at) == is_analyst
        return is_analyst and not self.is_stopped


@pytest.fixture
def member(tmp_path, monkeypatch):
    monkeypatch.setattr("consentry.node.authentication.LEASE_SECONDS", 0)
    return Member(tmp_path)


@pytest.mark.parametrize(("issued", "order"), list(list_cases()))
def test_schedule_runs_exactly_while_its_user_has_access(member, issued, order):
    times = {event: member.now + 600 * (1 + index) for index, event in enumerate(order)}
    tokens, access = {}, set() if issued == "before" else {"oidc"}

    async def create_token(kind, creator):
        valid_seconds = times.get(f"{kind}_expiry", member.now + SESSION_SECONDS) - member.now
        tokens[kind] = await member.create_token(creator, valid_seconds)
        access.add(kind)

    async def run_scenario():
        if issued == "before":
            await create_token("api_token", "admin")
        if set(order) & set(SESSION_ENDS):
            await create_token("session", SESSION_CREATOR)
        member.submitted_at = member.now = member.now + 60
        member.now += 60
        if issued == "after":
            await create_token("api_token", "admin")
        assert await member.fires_window()
        for event in order:
            member.now = times[event]
            kind = "api_token" if event in API_TOKEN_ENDS else "session"
            await member.apply_event(event, tokens.get(kind))
            access.discard(kind)
            if event in ("lost_role", "session_revocation"):
                access.discard("oidc")
            assert await member.fires_window() == bool(access), event

    asyncio.run(run_scenario())


@pytest.mark.parametrize("event", ["lost_role", "session_revocation"])
@pytest.mark.parametrize("renewal", ["sign_in", "submission"])
def test_oidc_access_can_start_and_end_again(member, event, renewal):
    async def run_scenario():
        session = await member.create_token(SESSION_CREATOR, SESSION_SECONDS)
        member.submitted_at = member.now
        for _ in range(2):
            member.now += 60
            await member.create_token("admin", 600)
            await member.apply_event(event, session)
            member.now += DAY
            assert not await member.fires_window()
            if renewal == "sign_in":
                session = await member.create_token(SESSION_CREATOR, SESSION_SECONDS)
            else:
                member.submitted_at = member.now
            member.now += DAY
            assert await member.fires_window()

    asyncio.run(run_scenario())


def test_revocation_of_one_of_two_sessions_ends_no_access(member):
    async def run_scenario():
        sessions = [await member.create_token(SESSION_CREATOR, SESSION_SECONDS) for _ in range(2)]
        member.submitted_at = member.now
        await member.apply_event("session_revocation", sessions[0])
        member.now += DAY
        assert await member.fires_window()

    asyncio.run(run_scenario())
