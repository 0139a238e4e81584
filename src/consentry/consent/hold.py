"""What a member refuses after a restore or rollback, which may have lost revocations.

A hold voids every older contract, and stops all others until an officer ends it. Its *epoch* is
its time, and each permit names the epoch of its issuer. See docs/recovery.md.
"""

from collections.abc import Awaitable, Callable, Iterable

from consentry.ledger.holds import HOLD_PREFIX
from consentry.ledger.interface import Ledger, Record
from consentry.model.consent import Permit
from consentry.model.contract import Contract
from consentry.model.encoding import decode
from consentry.model.environment import Environment
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.model.holds import HoldRecord
from consentry.model.records import PermitSet
from consentry.model.signing import Signed, decode_document
from consentry.transport.hedging import call_member
from consentry.transport.interface import Request, Transport

# An approver accepts no contract whose `created_at` is further ahead of its own time.
CLOCK_SKEW_SECONDS_MAX = 3600.0


class ReadMemberTime(Request[float], frozen=True):
    """Returns the time with which the callee's member dates its contracts."""


def get_hold_end_key(epoch: int) -> str:
    return f"event/hold_ended.{epoch}"


class Hold:
    """The checks cost nothing at a member that has never been held."""

    def __init__(self, environment: Environment, transport: Transport, ledger: Ledger) -> None:
        self._environment = environment
        self._transport = transport
        self._ledger = ledger
        self.latest: HoldRecord | None = None
        # Set while peers remain to be asked whether this member was rolled back.
        self.check_witnesses: Callable[[str | None], Awaitable[None]] | None = None
        self.peer_epochs: dict[bytes, int] = {}  # By the `verify_key` of a member that was held
        self.closed_epoch = 0  # Every attempt from before this hold is known to have stopped
        self._ended_epoch = 0
        self._void_number = 1  # `latest` reflects the `void/` records below this number
        self._clock_leads: dict[str, float] = {}  # By requester: how far its time is ahead

    def start(self) -> None:
        self._transport.register(ReadMemberTime, lambda *_: self._environment.get_time())
        self._ledger.add_listener(HOLD_PREFIX, self._observe_hold)
        self._observe_hold(self._ledger.get_last_local(HOLD_PREFIX))

    @property
    def epoch(self) -> int:
        return self.latest.epoch if self.latest else 0

    @property
    def is_held_locally(self) -> bool:
        """For monitoring. The local replica may lag."""
        return bool(self.epoch) and self._ledger.get_local(get_hold_end_key(self.epoch)) is None

    async def refresh(self) -> Record | None:
        """Return the latest hold that a majority knows."""
        record = (await self._ledger.read_last([HOLD_PREFIX])).get(HOLD_PREFIX)
        self._observe_hold(record)
        return record

    async def wait_for_witnesses(self, caller: str | None = None) -> None:
        """Return once the reachable peers, and the member `caller`, have been asked."""
        if self.check_witnesses is not None:
            await self.check_witnesses(caller)

    async def check_contract(self, caller: str, contract: Contract, void_number: int = 0) -> None:
        """Precedes every approval and permit. `void_number` is that of the permit's decision."""
        await self.wait_for_witnesses(caller)
        if void_number > self._void_number:
            await self.refresh()
            self._void_number = void_number
        if self.epoch:
            if await self._is_older(contract):
                raise self._create_void_error()
            await self.check_not_held()

    async def check_record(self, caller: str, epoch: int = 0) -> None:
        """Refuse a record from an earlier `epoch`. The default stands for one that is missing."""
        await self.wait_for_witnesses(caller)
        if epoch < self.epoch:
            raise self._create_void_error()

    async def check_not_held(self) -> None:
        await self.wait_for_witnesses()
        while (epoch := self.epoch) != self._ended_epoch:
            if not await self._ledger.read([get_hold_end_key(epoch)]):
                raise UnavailableError(
                    f"{self._environment.member} is on hold after a restore, "
                    "until one of its officers confirms its policy and revocations"
                )
            self._ended_epoch = epoch

    async def check_release(self, permit_set: PermitSet) -> None:
        """The caller must register the release before it awaits anything else."""
        await self.check_not_held()
        self.check_permits(permit_set.permits)

    def check_permits(self, permits: Iterable[Signed]) -> None:
        if (self.epoch or self.peer_epochs) and any(map(self.is_void, permits)):
            raise UnavailableError("a permit is older than a restore of its issuer")

    def is_void(self, permit: Signed) -> bool:
        """Return whether the issuer has been held since it signed `permit`."""
        roster = self._environment.roster
        if permit.member not in roster:
            return False
        epoch = self.peer_epochs.get(roster.get_member(permit.member).verify_key, 0)
        if permit.member == self._environment.member:
            epoch = max(epoch, self.epoch)
        return epoch > 0 and decode_document(permit, Permit).epoch < epoch

    def _observe_hold(self, record: Record | None) -> None:
        if record is not None and (hold := decode(record.value, HoldRecord)).epoch > self.epoch:
            self.latest = hold

    async def _is_older(self, contract: Contract) -> bool:
        """The requester dates its contracts, so near the hold its own clock decides."""
        seconds_after_hold, requester = contract.created_at - self.epoch / 1000, contract.requester
        if not 0 < seconds_after_hold <= CLOCK_SKEW_SECONDS_MAX:
            return seconds_after_hold <= 0
        if requester not in self._clock_leads:
            # Measured from the start of the call, so that a slow reply can only enlarge the lead.
            start_time = self._environment.get_time()
            time = await call_member(self._transport, requester, ReadMemberTime())
            self._clock_leads[requester] = time - start_time
        return seconds_after_hold <= self._clock_leads[requester]

    def _create_void_error(self) -> RefusedError:
        member = self._environment.member
        return RefusedError(
            RefusalReason.REVOKED,
            member,
            f"{member} was restored from an older state, which voids every earlier contract. "
            "Submit a new contract.",
        )
