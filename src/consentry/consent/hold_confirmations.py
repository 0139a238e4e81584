"""Shows a member's hold, and lets its officers end it."""

from msgspec.structs import replace

from consentry.consent.hold import get_hold_end_key
from consentry.consent.older_attempts import OlderAttempts
from consentry.consent.policies import Policies
from consentry.consent.resources import Resources
from consentry.consent.witnesses import Witnesses
from consentry.ledger.interface import GuardError, Record
from consentry.model.encoding import decode
from consentry.model.errors import ConflictError
from consentry.model.holds import EndHoldRequest, HoldStatus
from consentry.model.identity import User
from consentry.model.records import AUDIT_TOPIC, POLICY_PREFIX, EventRecord, get_sequence_key


def _get_group(epoch: int, policy_version: int) -> str:
    return f"event/hold_confirmed.{epoch}.{policy_version}"


class HoldConfirmations:
    def __init__(
        self,
        resources: Resources,
        policies: Policies,
        older_attempts: OlderAttempts,
        witnesses: Witnesses,
    ) -> None:
        self._resources = resources
        self._policies = policies
        self._older_attempts = older_attempts
        self._witnesses = witnesses

    @property
    def is_held_locally(self) -> bool:
        return self._resources.hold.is_held_locally

    async def get_status(self) -> HoldStatus:
        resources = self._resources
        await resources.hold.wait_for_witnesses()
        await resources.hold.refresh()
        current = await self._policies.get_policy()
        status = HoldStatus(
            is_held=False,
            policy_version=current.version,
            required_officers=current.policy.required_officers,
        )
        if (hold := resources.hold.latest) is None:
            return status
        if (end := await resources.find_record(get_hold_end_key(hold.epoch))) is not None:
            officers = decode(end.value, EventRecord).details["officers"]
        else:
            records = await resources.ledger.list_open(_get_group(hold.epoch, current.version))
            officers = sorted(decode(record.value, EventRecord).user for record in records)
        return replace(
            status,
            is_held=end is None,
            hold_id=hold.epoch,
            cause=hold.cause,
            description=hold.description,
            started_at=hold.epoch / 1000,
            ended_at=end.time if end else None,
            confirmed_by=tuple(officers),
            waiting_for=self._older_attempts.waiting_for,
        )

    async def end_hold(self, user: User, request: EndHoldRequest) -> HoldStatus:
        """Record the officer's confirmation. The hold ends once `required_officers` agree."""
        user.require_role("officer")
        epoch, version = request.hold_id, request.policy_version
        status = await self.get_status()
        if status.hold_id != epoch:
            raise ConflictError(f"hold_id={epoch} is not the member's latest hold")
        if not status.is_held:
            return status
        outdated = ConflictError(
            f"policy_version={version} is not the current policy; review it and confirm again"
        )
        if status.policy_version != version:
            raise outdated
        ledger, group = self._resources.ledger, _get_group(epoch, version)
        guard = [get_sequence_key(POLICY_PREFIX, version + 1)]

        def create_event(key: str, kind: str, group: str = "", **details: object) -> Record:
            details = {"hold_id": epoch, "policy_version": version, **details}
            event = EventRecord(kind, user.name, details)
            return self._resources.create_record(key, event, group=group, topic=AUDIT_TOPIC)

        try:
            confirmation = create_event(f"{group}.{user.name}", "hold_confirmed", group)
            await ledger.append([confirmation], guard)
            records = await ledger.list_open(group)
            officers = sorted(decode(record.value, EventRecord).user for record in records)
            if len(officers) >= status.required_officers:
                await self._older_attempts.announce_hold()
                end = create_event(get_hold_end_key(epoch), "hold_ended", officers=officers)
                await ledger.append([end, self._older_attempts.fix_members(epoch)], guard)
                await self._witnesses.publish()
        except GuardError:
            raise outdated from None
        return await self.get_status()
