"""What officers do after a restore or a rollback of their member."""

from consentry.client.session import ClientBase
from consentry.model.errors import ConflictError
from consentry.wire.holds import EndHoldRequest, HoldStatus


class HoldMethods(ClientBase):
    async def get_hold(self) -> HoldStatus:
        """Return whether the member is on hold, and why."""
        return await self._session.request("GET", "/v1/hold", HoldStatus)

    async def end_hold(self, reviewed: HoldStatus | None = None) -> HoldStatus:
        """Confirm that the policy is current and that every lost revocation has been repeated.

        With `reviewed`, a result of `get_hold`, this fails if the policy has changed since. The
        result's `is_held` stays true until `required_officers` have confirmed.
        """
        status = reviewed or await self.get_hold()
        if status.hold_id is None or not status.is_held:
            raise ConflictError("the member is not on hold")
        body = EndHoldRequest(status.hold_id, status.policy_version)
        return await self._session.request("POST", "/v1/hold/end", HoldStatus, body=body)
