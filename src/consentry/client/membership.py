"""What operators do: change the roster and the keys, and end a recovery wait."""

import asyncio
from collections.abc import Iterable

from consentry.client.session import ClientBase
from consentry.model.errors import ConflictError, UnavailableError
from consentry.model.identity import MemberInfo
from consentry.model.membership import (
    KeyStatus,
    LostNodes,
    RecoveryOverride,
    RosterChange,
    RosterEntry,
    RosterView,
    SealedCredentials,
)

_PROBE_TIMEOUT_SECONDS = 4.0


class MembershipMethods(ClientBase):
    async def get_roster(self) -> RosterView:
        return await self._session.request("GET", "/v1/roster", RosterView)

    async def add_members(self, entries: Iterable[RosterEntry]) -> RosterView:
        """Add members, or update their addresses. Each fingerprint must match its member."""
        roster = await self.get_roster()
        return await self._change_roster(RosterChange(roster.version, add=tuple(entries)))

    async def remove_member(self, name: str) -> RosterView:
        roster = await self.get_roster()
        return await self._change_roster(RosterChange(roster.version, remove=(name,)))

    async def get_key_status(self) -> KeyStatus:
        """Return the member's document, and the members that have yet to confirm it."""
        return await self._session.request("GET", "/v1/keys", KeyStatus)

    async def publish_member_document(
        self, document: MemberInfo, wait_seconds: float = 0.0
    ) -> KeyStatus:
        """Record and announce a later `document` that the member's root has signed."""
        query = {"wait_seconds": wait_seconds}
        return await self._session.request(
            "POST", "/v1/keys", KeyStatus, query=query, body=document
        )

    async def install_node_credentials(self, credentials: SealedCredentials) -> None:
        """Replace the keys of one node, whose URL must be the only one in the profile."""
        await self._session.request("PUT", "/v1/keys/node", type(None), body=credentials)

    async def end_recovery_wait(self, reason: str) -> None:
        """Let the reachable nodes recover without the others. This starts a hold."""
        await self._override_recovery("/v1/recovery", RecoveryOverride(reason))

    async def declare_nodes_lost(self, indexes: Iterable[int], reason: str) -> None:
        """Let all other nodes recover without the nodes `indexes`. Approvals stay valid."""
        await self._override_recovery("/v1/recovery/lost-nodes", LostNodes(tuple(indexes), reason))

    async def _override_recovery(self, path: str, body: RecoveryOverride | LostNodes) -> None:
        # Not hedged: two nodes would each record an override.
        errors: list[Exception] = []
        for endpoint in self._session.endpoints:
            try:
                async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                    await endpoint.request("GET", "/v1/health/live", dict)
            except (UnavailableError, TimeoutError) as error:
                errors.append(error)
                continue
            try:
                async with asyncio.timeout(self._session.timeout_seconds):
                    return await endpoint.request("POST", path, type(None), body=body)
            except (ConflictError, UnavailableError) as error:
                errors.append(error)
            except TimeoutError:
                raise UnavailableError(
                    "a node did not answer, and may still end the wait; see `consentry health`"
                ) from None
        causes = "; ".join(dict.fromkeys(str(error) or "timed out" for error in errors))
        raise ConflictError(f"no node ended a recovery wait: {causes}")

    async def _change_roster(self, change: RosterChange) -> RosterView:
        return await self._session.request("POST", "/v1/roster", RosterView, body=change)
