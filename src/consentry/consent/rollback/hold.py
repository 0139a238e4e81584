"""What a member refuses after a restore or rollback, which may have lost revocations.

A hold voids every older contract, and stops all others until an officer ends it. A contract
names the nonce of each approver's latest hold, and a permit the *epoch* of its issuer's. See
docs/recovery.md.
"""

from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

from consentry.contracts.validation import DURATION_SECONDS_MAX
from consentry.ledger.holds import HOLD_PREFIX
from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import decode
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.wire.consent import Permit
from consentry.wire.contract import Contract
from consentry.wire.holds import HoldId, HoldRecord
from consentry.wire.records import PermitSet
from consentry.wire.signing import Signed, decode_document, has_revoked_key

_NO_HOLD = HoldId()


def get_hold_end_key(epoch: int) -> str:
    return f"event/hold_ended.{epoch}"


def create_void_error(member: str) -> RefusedError:
    return RefusedError(
        RefusalReason.REVOKED,
        member,
        f"{member} was restored from an older state, which voids every earlier contract. "
        "Submit a new contract.",
    )


class Hold:
    """The checks cost nothing at a member that has never been held."""

    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger
        self.latest: HoldRecord | None = None
        # Asks members whether this one was rolled back. The flag says that they must answer.
        self.check_witnesses: Callable[[Sequence[str], bool], Awaitable[None]] | None = None
        # Returns once a member has heard of the latest hold, or after a short time.
        self.announce_to: Callable[[str], Awaitable[None]] | None = None
        # Starts to ask a member for its latest hold.
        self.fetch_peer_hold: Callable[[str], object] | None = None
        # Adopts the member documents that a member knows in a later version.
        self.fetch_documents: Callable[[str], Awaitable[None]] | None = None
        self.peer_holds: dict[bytes, HoldId] = {}  # By the `verify_key` of a member that was held
        self.closed_epoch = 0  # Every attempt from before this hold is known to have stopped
        self._ended_epoch = 0
        self._void_number = 1  # `latest` reflects the `void/` records below this number

    def start(self) -> None:
        self._ledger.add_listener(HOLD_PREFIX, self._observe_hold)
        self._observe_hold(self._ledger.get_last_local(HOLD_PREFIX))

    @property
    def epoch(self) -> int:
        return self.latest.epoch if self.latest else 0

    @property
    def is_held_locally(self) -> bool:
        """For monitoring. The local replica may lag."""
        return bool(self.epoch) and self._ledger.get_local(get_hold_end_key(self.epoch)) is None

    @property
    def may_have_lost_objects(self) -> bool:
        """Whether escrows may still store objects under contracts that the ledger has forgotten."""
        lifetime_seconds = 2 * DURATION_SECONDS_MAX  # The limits of `valid_for` and `retention`
        return self._environment.get_time() < self.epoch / 1000 + lifetime_seconds

    def has_voided(self, contract: Contract) -> bool:
        """Call `refresh` first."""
        return not self._is_named_by(contract)

    def get_hold_id(self, member: str) -> HoldId:
        """Return the latest hold of `member` that this node knows."""
        roster = self._environment.roster
        if member == self._environment.member:
            return self.latest.hold_id if self.latest else _NO_HOLD
        if member not in roster:
            return _NO_HOLD
        return self.peer_holds.get(roster.get_member(member).verify_key, _NO_HOLD)

    async def refresh(self) -> Record | None:
        """Return the latest hold that a majority knows."""
        record = (await self._ledger.read_last([HOLD_PREFIX])).get(HOLD_PREFIX)
        self._observe_hold(record)
        return record

    async def wait_for_witnesses(self, caller: str | None = None) -> None:
        """Return once the reachable peers, and the member `caller`, have been asked."""
        if self.check_witnesses is not None:
            await self.check_witnesses([caller] if caller else [], False)

    async def check_receivers(self, members: Sequence[str]) -> None:
        """P5: no data goes to a member that may keep a rollback's witness, until it answers."""
        if self.check_witnesses is not None:
            await self.check_witnesses(members, True)

    async def check_contract(self, caller: str, contract: Contract, void_number: int = 0) -> None:
        """Precedes every approval and permit. `void_number` is that of the permit's decision."""
        await self.wait_for_witnesses(caller)
        if void_number > self._void_number:
            await self.refresh()
            self._void_number = void_number
        if not self._is_named_by(contract):
            await self.refresh()  # A refusal is final, and the local replica may lag.
            if not self._is_named_by(contract):
                await self._refuse_as_void(contract.requester)
        if self.epoch:
            await self.check_not_held()

    async def check_record(self, caller: str, epoch: int = 0) -> None:
        """Refuse a record from an earlier `epoch`. The default stands for one that is missing."""
        await self.wait_for_witnesses(caller)
        if epoch < self.epoch:
            await self._refuse_as_void(caller)

    async def check_not_held(self) -> None:
        await self.wait_for_witnesses()
        while (epoch := self.epoch) != self._ended_epoch:
            if not await self._ledger.read([get_hold_end_key(epoch)]):
                raise UnavailableError(
                    f"{self._environment.member} is on hold after a restore, "
                    "until one of its officers confirms its policy and revocations"
                )
            self._ended_epoch = epoch

    async def check_release(self, permit_set: PermitSet, receivers: Sequence[str]) -> None:
        """The caller must register the release before it awaits anything else.

        It repeats this after its append, which the votes of rolled-back nodes may have completed.
        """
        await self.check_receivers(receivers)
        await self.check_not_held()
        self.check_permits(permit_set.permits)

    def check_permits(self, permits: Sequence[Signed]) -> None:
        roster = self._environment.roster  # It may have changed since their verification.
        if roster.has_revocations and any(has_revoked_key(item, roster) for item in permits):
            raise UnavailableError("the key of a permit was revoked")
        if (self.epoch or self.peer_holds) and any(map(self.is_void, permits)):
            raise UnavailableError("a permit is older than a restore of its issuer")

    def is_void(self, permit: Signed) -> bool:
        """Return whether the issuer may have been held since it signed `permit`."""
        epoch = self.get_hold_id(permit.member).epoch
        if not epoch:
            return False
        permit_epoch = decode_document(permit, Permit).epoch
        if permit_epoch > epoch and self.fetch_peer_hold is not None:
            self.fetch_peer_hold(permit.member)  # A restore of this member may have lost that hold.
        # A higher epoch may also be that of a hold which the issuer's second restore has lost.
        return permit_epoch != epoch

    def _observe_hold(self, record: Record | None) -> None:
        if record is not None:
            hold = decode(record.value, HoldRecord)
            if self.latest is None or hold.hold_id > self.latest.hold_id:
                self.latest = hold

    def _is_named_by(self, contract: Contract) -> bool:
        """P2, P3: a contract that the ledger has forgotten cannot name a later hold's nonce."""
        member = self._environment.member
        return contract.hold_nonces.get(member, "") == self.get_hold_id(member).nonce

    async def _refuse_as_void(self, requester: str) -> NoReturn:
        if self.announce_to is not None:  # So that the requester's next contract names the hold
            await self.announce_to(requester)
        raise create_void_error(self._environment.member)
