"""The asyncio client. `blocking.Client` runs the same methods in a background thread."""

import os
from collections.abc import Generator
from typing import Any, Self

from consentry.client.administration import AdministrationMethods
from consentry.client.audit import AuditMethods
from consentry.client.consent import ConsentMethods
from consentry.client.holds import HoldMethods
from consentry.client.loading.methods import TableMethods
from consentry.client.membership import MembershipMethods
from consentry.client.profile import Profile, load_profile
from consentry.client.runs import RunMethods
from consentry.client.session import DEFAULT_TIMEOUT_SECONDS, Session

ProfileSource = Profile | str | os.PathLike[str] | None


class AsyncClient(
    RunMethods,
    ConsentMethods,
    HoldMethods,
    AuditMethods,
    TableMethods,
    AdministrationMethods,
    MembershipMethods,
):
    """One user's connection to the nodes of their member, for use in one event loop."""

    def __init__(self, profile: Profile, timeout_seconds: float) -> None:
        self.profile = profile
        self._session = Session(profile, timeout_seconds)

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Send outstanding receipts and close the connections."""
        await self._session.close()


def connect_async(
    profile: ProfileSource = None, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> AsyncClient:
    """Like `connect`, for asyncio. Use the result directly, with `await` or with `async with`."""
    if not isinstance(profile, Profile):
        profile = load_profile(profile)
    return AsyncClient(profile, timeout_seconds)
