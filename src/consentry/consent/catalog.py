"""Publishes the member's table schemas and escrow preferences."""

import asyncio
from collections.abc import Sequence
from functools import cached_property

from consentry.consent.approval.policies import Policies
from consentry.consent.messages import (
    CATALOG_LIFETIME_SECONDS,
    GetCatalog,
    InvalidateCatalog,
    RefreshCatalog,
)
from consentry.consent.resources.data import TableResources
from consentry.model.identity import NodeId
from consentry.runtime.cache import LruCache
from consentry.runtime.tasks import wait_for_first
from consentry.transport.interface import Peer, Request
from consentry.wire.storage import Catalog, PublishedTable, TableInfo
from consentry.wire.token_keys import derive_public_key

_ANNOUNCED_TABLE_COUNT_MAX = 1000


class CatalogPublisher:
    def __init__(self, resources: TableResources, policies: Policies) -> None:
        self._resources = resources
        self._policies = policies
        # The catalog that each gateway was served, or None while it is read, and the time
        self._subscribers: dict[NodeId, tuple[Catalog | None, float]] = {}
        # By table name: a snapshot that has the columns of a completed announcement
        self._announced_ids = LruCache[str, str](_ANNOUNCED_TABLE_COUNT_MAX)

    @cached_property
    def _sealing_key(self) -> bytes:
        return derive_public_key(self._resources.signer)

    def start(self) -> None:
        self._resources.transport.register(GetCatalog, self._handle_request)
        self._resources.transport.register(RefreshCatalog, self._handle_refresh)

    async def announce_change(self) -> None:
        """Return once every reachable gateway has dropped an outdated copy of the catalog."""
        nodes = self._resources.transport.rank_nodes(self._resources.member)
        await self._notify_nodes(nodes, RefreshCatalog())

    async def announce_load(self, table: TableInfo) -> None:
        """Like `announce_change`, unless this node has announced the same columns of `table`."""
        earlier_id = self._announced_ids.get(table.name)
        if not (earlier_id and await self._resources.tables.find_predecessor(table, earlier_id)):
            await self.announce_change()
        self._announced_ids.put(table.name, table.snapshot_id)

    async def _notify_nodes(self, nodes: Sequence[NodeId], request: Request[None]) -> None:
        transport = self._resources.transport
        await asyncio.gather(
            *(
                wait_for_first([transport.call(node, request), transport.wait_until_silent(node)])
                for node in nodes
            ),
            return_exceptions=True,
        )

    async def _handle_refresh(self, peer: Peer, request: RefreshCatalog) -> None:
        oldest_time = asyncio.get_running_loop().time() - CATALOG_LIFETIME_SECONDS
        self._subscribers = {
            n: item for n, item in self._subscribers.items() if item[1] > oldest_time
        }
        if self._subscribers:
            current = await self._read_catalog()
            outdated = [node for node, item in self._subscribers.items() if item[0] != current]
            await self._notify_nodes(outdated, InvalidateCatalog())

    async def _handle_request(self, peer: Peer, request: GetCatalog) -> Catalog:
        loop = asyncio.get_running_loop()
        self._subscribers[peer.node] = None, loop.time()  # The read may miss a concurrent change
        catalog = await self._read_catalog()
        self._subscribers[peer.node] = catalog, loop.time()
        return catalog

    async def _read_catalog(self) -> Catalog:
        await self._resources.hold.wait_for_witnesses()
        tables, current = await asyncio.gather(
            self._resources.tables.list_tables(),
            self._policies.get_policy(),
        )
        policy = current.policy
        return Catalog(
            self._resources.member,
            tuple(
                PublishedTable(
                    table.name,
                    table.columns,
                    policy.get_subject(table.name),
                    policy.has_min_group_size(table.name),
                    policy.list_tokenized_columns(table.name),
                )
                for table in tables.values()
            ),
            policy.trusted_escrows,
            policy.host_for,
            self._resources.hold.get_hold_id(self._resources.member),
            await self._resources.versions.read_contract_versions(),
            self._sealing_key,
        )
