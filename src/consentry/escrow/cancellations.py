"""Ends the work of finished runs, including what is queued and therefore holds no permit yet."""

from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from consentry.consent.contracts import SignedContract
from consentry.escrow.messages import CancelRun
from consentry.model.errors import RefusalReason, RefusedError
from consentry.runtime.cache import LruCache
from consentry.runtime.interruption import allow_interruption
from consentry.transport.interface import Peer, Transport

_CACHE_SIZE = 4096

_RunKey = tuple[str, str, str]  # The requester's member, the run id and the contract id


class Cancellations:
    """This only saves work. Whether an attempt may release anything is decided by its permits."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._cancelled: LruCache[_RunKey, bool] = LruCache(_CACHE_SIZE)
        self._interrupts: dict[_RunKey, list[Callable[[Exception], None]]] = {}

    def start(self) -> None:
        self._transport.register(CancelRun, self._handle_request)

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
        key = peer.member, request.run_id, request.contract_id
        self._cancelled.put(key, True)
        for interrupt in self._interrupts.get(key, ()):
            interrupt(_create_refusal(key))


def _create_refusal(key: _RunKey) -> RefusedError:
    requester, run_id, _ = key
    return RefusedError(RefusalReason.CANCELLED, requester, f"run {run_id} has ended")
