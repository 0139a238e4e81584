"""How the requests of one round of `Fetch` tasks are formed and sent, by what narrows them."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from functools import partial

from consentry.consent.messages import InputRequest, ReleaseRequest
from consentry.consent.permits.attempts import HeldAttempt
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.encrypted_requests import encrypt_request
from consentry.escrow.fetch.join_keys import KeySender, KeySet
from consentry.model.encoding import encode
from consentry.model.identity import NodeId
from consentry.transport.interface import Transport
from consentry.workers.interface import StagedStream

Pull = Callable[[bytes], Awaitable[StagedStream]]  # Takes the payload


class Requests:
    """They depend on no owner's rows."""

    def create_request(self, fragment_name: str) -> InputRequest:
        return InputRequest(fragment_name)

    async def send_request(
        self, request: ReleaseRequest, node: NodeId, stalled: asyncio.Event, pull: Pull
    ) -> StagedStream:
        return await pull(encode(request))


@dataclass(frozen=True)
class KeyedRequests(Requests):
    """They carry the keys of a `SendKeys`, so each is a logged release."""

    key_sender: KeySender
    execution: Execution
    key_set: KeySet

    def create_request(self, fragment_name: str) -> InputRequest:
        key_set = self.key_set
        return InputRequest(fragment_name, keys=key_set.keys, is_first_hop=key_set.is_first_hop)

    async def send_request(
        self, request: ReleaseRequest, node: NodeId, stalled: asyncio.Event, pull: Pull
    ) -> StagedStream:
        send = partial(pull, encode(request))
        return await self.key_sender.send_keys(self.execution, self.key_set, node, send)


@dataclass(frozen=True)
class CheckedRequests(Requests):
    """They show the outcomes of `CheckKeys`, so each is encrypted under a single-use key."""

    transport: Transport
    held: HeldAttempt
    outcomes: Mapping[str, bool]  # By the name of the target

    def create_request(self, fragment_name: str) -> InputRequest:
        return InputRequest(fragment_name, is_matched=self.outcomes[fragment_name])

    async def send_request(
        self, request: ReleaseRequest, node: NodeId, stalled: asyncio.Event, pull: Pull
    ) -> StagedStream:
        return await pull(await encrypt_request(self.transport, self.held, node, request, stalled))
