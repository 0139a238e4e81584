"""One outcome for all copies of a request that changes state.

A client repeats a request at another node when the first is silent, and a paused node may execute
its copy at any later time. So every operation has two phases:

1. Its *checks* read the state, and either refuse or return what to write. They change nothing that
   users see. The copies choose one result of the checks, under a write-once key.
2. Its *write* depends only on the chosen result, and has the same effect however often it runs.

A refused request therefore never takes effect, and an accepted one does so at most once.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

from consentry.ledger.intents import Intents, Write
from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import compute_digest, decode, encode
from consentry.model.errors import AuthenticationError, ConsentryError, ErrorInfo, UnavailableError
from consentry.runtime.environment import Environment
from consentry.wire.records import get_sequence_key

ResultT = TypeVar("ResultT")


class ExpiredTokenError(AuthenticationError):
    """The token has expired, and is not revoked."""


class RequestOutcome:
    """The outcome of a call that has neither copies nor a token, such as a node's own upkeep."""

    async def check_token(self) -> None:
        """Raise `AuthenticationError` if the caller's token has been revoked or has expired."""

    async def authorize_write(self, write: Write) -> None:
        """Must precede `write`, which a revocation of the caller's token then does first."""

    def close_intents(self) -> None:
        """The request must have succeeded. Any node settles the intents of a failed one."""

    async def decide_checks(
        self, checks: Callable[[], Awaitable[ResultT]], result_type: type[ResultT], index: int = 0
    ) -> ResultT:
        """Return or raise the result of `checks` that all copies use for their try `index`."""
        return await checks()

    async def decide_value(self, name: str, value: ResultT, value_type: Any) -> ResultT:
        """Return the `value` that all copies use for `name`, a step that follows their write."""
        return value

    async def commit_record(
        self, ledger: Ledger, checks: Callable[[], Awaitable[Record]]
    ) -> Record:
        """Decide the record that `checks` returns. They run again if another record takes its key.

        `checks` returns an existing record if there is nothing to change. The caller appends the
        result, which is otherwise stored only in the background.
        """
        indexes = itertools.count()
        while True:
            proposal = await self._decide_proposal(checks, next(indexes))
            await self.authorize_write(Write((proposal,)))
            chosen = await ledger.decide([proposal])
            if chosen == [proposal]:
                return proposal
            await ledger.append(chosen)

    async def _decide_proposal(self, checks: Callable[[], Awaitable[Record]], index: int) -> Record:
        return await self.decide_checks(checks, Record, index)


UNRECORDED = RequestOutcome()


class RecordedOutcome(RequestOutcome):
    """The outcome of a user's request. `identity` is equal only in copies of that request.

    `token_id` is None for a credential that the member cannot revoke.
    """

    def __init__(
        self,
        environment: Environment,
        ledger: Ledger,
        identity: object,
        authenticate: Callable[[], Awaitable[object]],
        token_id: str | None = None,
    ) -> None:
        self._environment = environment
        self._ledger = ledger
        self._identity = identity
        self._authenticate = authenticate
        self._token_id = token_id
        self._is_decided = False
        self._closures: list[Record] = []
        self._intents = Intents(environment, ledger)
        self._stored_keys: dict[Write, str] = {}  # Of the intents that await their commit

    async def check_token(self) -> None:
        await self._authenticate()

    async def authorize_write(self, write: Write) -> None:
        if self._token_id is not None:
            check_token = self._check_continuation if self._closures else self.check_token
            key = self._stored_keys.pop(write, None)
            closure = await self._intents.open_intent(self._token_id, write, check_token, key)
            self._closures.append(closure)

    async def _decide_proposal(self, checks: Callable[[], Awaitable[Record]], index: int) -> Record:
        """Store the intent of this copy's proposal in the same round. It is usually chosen."""
        stores: dict[Record, asyncio.Task[str]] = {}

        async def check_and_start_intent() -> Record:
            proposal = await checks()
            if self._token_id is not None:
                store = self._intents.store_intent(self._token_id, Write((proposal,)))
                stores[proposal] = asyncio.create_task(store)
            return proposal

        try:
            chosen = await self.decide_checks(check_and_start_intent, Record, index)
            if task := stores.pop(chosen, None):
                self._stored_keys[Write((chosen,))] = await task
            return chosen
        finally:
            for task in stores.values():
                task.add_done_callback(self._discard_intent)

    def _discard_intent(self, store: "asyncio.Task[str]") -> None:
        if not store.cancelled() and store.exception() is None:
            self._intents.discard_intent(store.result())

    async def _check_continuation(self) -> None:
        """A request that has written cannot be refused, and only a revocation stops it."""
        try:
            with suppress(ExpiredTokenError):
                await self.check_token()
        except AuthenticationError as error:
            raise UnavailableError(f"the request may have taken effect in part: {error}") from None

    def close_intents(self) -> None:
        publish_missing_records(self._ledger, self._closures)

    async def decide_checks(
        self, checks: Callable[[], Awaitable[ResultT]], result_type: type[ResultT], index: int = 0
    ) -> ResultT:
        key = get_sequence_key(f"request/{compute_digest(self._identity)}/", index)
        if (record := self._ledger.get_local(key)) is None:
            proposal: tuple[bytes, ErrorInfo | None]
            try:
                proposal = encode(await checks()), None
            except UnavailableError:
                raise
            except ConsentryError as error:
                proposal = b"", error.to_info()
            now = self._environment.get_time()
            (record,) = await self._ledger.decide([Record(key, encode(proposal), now)])
        self._is_decided = True
        result, refusal = decode(record.value, tuple[bytes, ErrorInfo | None])
        if refusal is not None:
            raise ConsentryError.from_info(refusal)
        await self.check_token()  # The checks, or a pause, may have taken any time.
        return decode(result, result_type)

    async def decide_value(self, name: str, value: ResultT, value_type: Any) -> ResultT:
        key = get_sequence_key(f"request/{compute_digest((self._identity, name))}/", 0)
        proposal = Record(key, encode(value), self._environment.get_time())
        (record,) = await self._ledger.decide([proposal])
        chosen: ResultT = decode(record.value, value_type)
        return chosen

    async def confirm_error(self, error: ConsentryError) -> None:
        """Return or raise a final error only if no copy can act against it.

        An error that precedes the checks is decided in their place.
        """

        async def raise_error() -> object:
            raise error

        if not self._is_decided:
            await self.decide_checks(raise_error, object)
            raise UnavailableError(f"another node accepted this request, but at this one: {error}")


def add_audit_listener(
    ledger: Ledger, prefix: str, create_events: Callable[[Record], list[Record]]
) -> None:
    """Store the audit records of each change under `prefix`, even if its coordinator has crashed.

    `create_events` depends only on the change's record, so all nodes derive the same records.
    """
    ledger.add_listener(
        prefix, lambda record: publish_missing_records(ledger, create_events(record))
    )


def publish_missing_records(ledger: Ledger, records: list[Record]) -> None:
    missing = []
    for record in records:
        # An unreadable archive file holds the key. A node must start in order to repair that file.
        with suppress(UnavailableError):
            if ledger.get_local(record.key) is None:
                missing.append(record)
    if missing:
        with suppress(UnavailableError):  # The node is recovering, or cannot write.
            ledger.publish(missing)
