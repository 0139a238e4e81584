"""Applies `max_stored_bytes` when a run arrives, and again once its result's size is known."""

import asyncio
from collections import defaultdict
from typing import ClassVar

from consentry.consent.approval.policies import Policies
from consentry.consent.contracts import SignedContract
from consentry.consent.permits.attempts import MemberUnavailableError
from consentry.consent.quota_node import call_quota_node, verify_replica_writable
from consentry.consent.quotas import create_quota_error, find_local_quota, is_scheduled
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.store.object_store import ObjectStore
from consentry.escrow.store.objects import get_result_key
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.policy.document import Policy
from consentry.policy.quotas import find_quota
from consentry.runtime.cache import LruCache
from consentry.transport.interface import Peer, Request
from consentry.wire.contract import Contract
from consentry.wire.storage import Blob

_NAME = "max_stored_bytes"
_RESERVATION_SECONDS = 30.0  # For a result whose node fails before it writes the record
_CACHED_RUN_COUNT = 4096


class ReserveStorage(Request[bool], frozen=True):
    """To the quota node. Succeeds if the results and steps of `requester` are below `limit`."""

    tag = "ReserveStorage"
    is_internal: ClassVar[bool] = True
    requester: str
    result_id: str
    byte_count: int
    limit: float


class StorageQuota:
    def __init__(self, resources: PeerResources, policies: Policies, store: ObjectStore) -> None:
        self._resources = resources
        self._policies = policies
        self._store = store
        # At each run's arrival, less its earlier results. The inputs that a run retains must not
        # refuse its own result.
        self._retained_bytes: LruCache[str, int] = LruCache(_CACHED_RUN_COUNT)
        # The bytes and the deadline, by requester and ledger key
        self._reservations: defaultdict[str, dict[str, tuple[int, float]]] = defaultdict(dict)

    def start(self) -> None:
        self._resources.transport.register(ReserveStorage, self._handle_reservation)

    async def admit_run(self, entry: SignedContract, run_id: str, policy: Policy) -> bool:
        """At the limit, return False for a schedule's window, and refuse any other run."""
        resources, contract = self._resources, entry.contract
        requester = contract.requester
        quota = find_quota(policy.quotas, requester)
        if quota is None or quota.max_stored_bytes is None:
            return True
        for is_current in (False, True):  # The local replica may lack an eviction.
            index = await self._store.get_index(is_current=is_current)
            byte_counts = index.count_bytes(requester, resources.environment.get_time())
            # A node may have stored the run's result, and failed before it recorded the reference.
            own_bytes = index.get_result_bytes(entry.contract_id, run_id)
            if byte_counts.total() - own_bytes < quota.get_limit(_NAME):
                self._retained_bytes.put(run_id, byte_counts["retained_input"] - own_bytes)
                return True
        if is_scheduled(contract):
            return False
        raise create_quota_error(resources.member, requester, _NAME, quota)

    async def reserve_result(self, contract: Contract, run_id: str, blob: Blob) -> None:
        """Raise if concurrent runs have reached the limit. A window then stalls."""
        member, requester = self._resources.member, contract.requester
        quota = find_local_quota(self._resources.ledger, self._policies, requester)
        while True:
            if quota is None or quota.max_stored_bytes is None:
                return
            limit = quota.get_limit(_NAME) - (self._retained_bytes.get(run_id) or 0)
            request = ReserveStorage(requester, blob.blob_id, blob.byte_count, limit)
            if await call_quota_node(self._resources, request):
                return
            current = await self._policies.get_policy()  # The local replica may lack it.
            if (current_quota := find_quota(current.policy.quotas, requester)) == quota:
                break
            quota = current_quota
        await self._store.get_index(is_current=True)  # So that `admit_run` stops the next attempt
        if is_scheduled(contract):
            raise MemberUnavailableError(f"{requester} is at its quota of {_NAME}", member)
        raise create_quota_error(member, requester, _NAME, quota)

    async def _handle_reservation(self, peer: Peer, request: ReserveStorage) -> bool:
        resources, key = self._resources, get_result_key(request.result_id)
        verify_replica_writable(resources)
        for is_current in (False, True):
            index = await self._store.get_index(is_current=is_current)
            now = asyncio.get_running_loop().time()
            self._reservations[request.requester] = reservations = {
                name: item
                for name, item in self._reservations[request.requester].items()
                if name != key
                and now < item[1]
                and not index.has_object(name)
                and resources.ledger.get_local(CLOSED_PREFIX + name) is None
            }
            stored = index.count_bytes(request.requester, resources.environment.get_time())
            reserved_bytes = sum(byte_count for byte_count, _ in reservations.values())
            if stored.total() - stored["retained_input"] + reserved_bytes < request.limit:
                reservations[key] = request.byte_count, now + _RESERVATION_SECONDS
                return True
        return False
