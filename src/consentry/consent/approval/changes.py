"""Tells a requester which of its pending proposals may have a new answer.

Like a `NotifyChange`, a reply only prompts drivers to ask again. No safety property depends on it.
"""

import asyncio
from collections import Counter, defaultdict, deque
from functools import partial

from msgspec import Struct

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.resources.peers import PeerResources
from consentry.consent.scopes import SCOPE_PREFIX, get_review_prefix
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.transport.interface import Peer, Request
from consentry.wire.consent import Scope
from consentry.wire.records import (
    POLICY_PREFIX,
    ROSTER_PREFIX,
    VOID_PREFIX,
    ReviewRecord,
    ScopeRecord,
)
from consentry.wire.runs import get_requester

_LOG_SIZE_PER_MEMBER = 1024
_SCAN_DELAY_SECONDS = 0.5
_SETTLING_SECONDS = 1.0  # A record reaches this replica before it is on a majority


class Changes(Struct, frozen=True):
    """Also serves as the cursor of the next request."""

    epoch: str  # Changes with the node's boot, and with any record that can affect all proposals
    count: int
    contract_ids: tuple[str, ...] | None = None  # None stands for all


class ListChanges(Request[Changes], frozen=True):
    """Requester to approver. `epoch` and `count` are from that node's previous reply."""

    tag = "ListChanges"
    epoch: str = ""
    count: int = 0


class ChangeLog:
    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._general_change_count = 0
        self._revoked_scopes: set[Scope] = set()  # Those that no scan has taken yet
        self._counts: Counter[str] = Counter()
        self._contract_ids: defaultdict[str, deque[str]] = defaultdict(
            partial(deque, maxlen=_LOG_SIZE_PER_MEMBER)
        )

    def start(self) -> None:
        ledger, loop = self._resources.ledger, asyncio.get_running_loop()

        def observe_general_change(_: Record) -> None:
            loop.call_later(_SETTLING_SECONDS, self._add_general_change)

        for prefix in (POLICY_PREFIX, ROSTER_PREFIX, VOID_PREFIX):
            ledger.add_listener(prefix, observe_general_change)
        ledger.add_listener(SCOPE_PREFIX, self._observe_scope)
        ledger.add_listener(f"{CLOSED_PREFIX}review/", self._add_review)
        self._resources.transport.register(ListChanges, self._handle_request)

    def _add_general_change(self) -> None:
        self._general_change_count += 1

    def _observe_scope(self, record: Record) -> None:
        target = decode(record.value, ScopeRecord).target
        if record.key == target.revocation_key:
            if not self._revoked_scopes:
                self._resources.tasks.start(self._add_revoked_reviews())
            self._revoked_scopes.add(target.scope.fold_case())

    async def _add_revoked_reviews(self) -> None:
        """Concurrent revocations share one scan, and those of contracts need none."""
        await asyncio.sleep(_SCAN_DELAY_SECONDS)
        scopes, self._revoked_scopes = self._revoked_scopes, set()
        await asyncio.sleep(_SETTLING_SECONDS)  # For the last of `scopes`
        ledger = self._resources.ledger
        if all(scope.kind == "contract" for scope in scopes):
            for scope in sorted(scopes):
                for record in ledger.list_open_local(REVIEW_GROUP, get_review_prefix(scope.name)):
                    self._add_review(record)
            return
        async for page in ledger.iter_open_local(REVIEW_GROUP):
            for record in page:
                reviewed = decode(record.value, ReviewRecord).scopes  # Empty up to release 0.5.0
                if not reviewed or any(item.scope in scopes for item in reviewed):
                    self._add_review(record)

    def _add_review(self, record: Record) -> None:
        """`record` is a review or its closure."""
        _, contract_id, run_id = record.key.removeprefix(CLOSED_PREFIX).split("/", 2)
        if (requester := get_requester(run_id)) in self._resources.environment.roster:
            self._counts[requester] += 1
            self._contract_ids[requester].append(contract_id)

    def _handle_request(self, peer: Peer, request: ListChanges) -> Changes:
        epoch = f"{self._resources.environment.boot_id}/{self._general_change_count}"
        count, contract_ids = self._counts[peer.member], self._contract_ids[peer.member]
        if request.epoch != epoch or not 0 <= count - request.count <= len(contract_ids):
            return Changes(epoch, count)
        start = len(contract_ids) - (count - request.count)
        return Changes(epoch, count, tuple(contract_ids)[start:])
