"""Ends the work of finished runs, including what is queued and therefore holds no permit yet."""

from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from consentry.consent.contracts import SignedContract
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import LISTED_RUN_COUNT_MAX, CancelRun, ListFinishedRuns
from consentry.model.errors import RefusalReason, RefusedError
from consentry.runtime.cache import LruCache
from consentry.runtime.interruption import allow_interruption
from consentry.transport.interface import Peer

_CACHE_SIZE = 4096
_SWEEP_INTERVAL_SECONDS = 15.0

_RunKey = tuple[str, str, str]  # The requester's member, the run id and the contract id


class Cancellations:
    """This only saves work. Whether an attempt may release anything is decided by its permits."""

    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._swept_keys: set[_RunKey] = set()  # Those that the last sweep has seen
        self._cancelled: LruCache[_RunKey, bool] = LruCache(_CACHE_SIZE)
        self._interrupts: dict[_RunKey, list[Callable[[Exception], None]]] = {}

    def start(self) -> None:
        self._resources.transport.register(CancelRun, self._handle_request)
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_runs)

    @asynccontextmanager
    async def watch_run(self, entry: SignedContract, run_id: str) -> AsyncIterator[None]:
        """Cancel the body and raise `RefusedError` once the requester has ended the run."""
        key = entry.contract.requester, run_id, entry.contract_id
        if self._cancelled.get(key):
            raise _create_refusal(key)
        async with allow_interruption() as interrupt:
            self._interrupts.setdefault(key, []).append(interrupt)
            try:
                yield
            finally:
                self._interrupts[key].remove(interrupt)
                if not self._interrupts[key]:
                    del self._interrupts[key]

    def _handle_request(self, peer: Peer, request: CancelRun) -> None:
        self._cancel_run((peer.member, request.run_id, request.contract_id))

    async def _sweep_runs(self) -> None:
        """Ask the requesters of long jobs for their outcomes, since a `CancelRun` can be lost."""
        by_requester: defaultdict[str, list[_RunKey]] = defaultdict(list)
        for key in self._interrupts:
            if key in self._swept_keys and len(by_requester[key[0]]) < LISTED_RUN_COUNT_MAX:
                by_requester[key[0]].append(key)
        self._swept_keys = set(self._interrupts)
        requests = {
            requester: ListFinishedRuns(tuple(run_id for _, run_id, _ in keys))
            for requester, keys in by_requester.items()
        }
        replies = await self._resources.poll_members(requests, _SWEEP_INTERVAL_SECONDS)
        for requester, run_ids in replies.items():
            for key in by_requester[requester]:
                if key[1] in run_ids:
                    self._cancel_run(key)

    def _cancel_run(self, key: _RunKey) -> None:
        self._cancelled.put(key, True)
        for interrupt in self._interrupts.get(key, ()):
            interrupt(_create_refusal(key))


def _create_refusal(key: _RunKey) -> RefusedError:
    requester, run_id, _ = key
    return RefusedError(RefusalReason.CANCELLED, requester, f"run {run_id} has ended")
