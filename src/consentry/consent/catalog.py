"""Publishes the member's table schemas and escrow preferences."""

import asyncio

from consentry.consent.messages import GetCatalog
from consentry.consent.policies import Policies
from consentry.consent.resources import Resources
from consentry.consent.scopes import SCOPE_PREFIX, get_generation
from consentry.ledger.interface import Record
from consentry.model.consent import Scope
from consentry.model.records import get_scope_prefix
from consentry.model.storage import Catalog, PublishedTable
from consentry.transport.interface import Peer


class CatalogPublisher:
    def __init__(self, resources: Resources, policies: Policies) -> None:
        self._resources = resources
        self._policies = policies
        self._revoked_members: tuple[str, ...] | None = None

    def start(self) -> None:
        self._resources.transport.register(GetCatalog, self._handle_request)
        self._resources.ledger.add_listener(SCOPE_PREFIX, self._invalidate_revoked_members)

    async def _handle_request(self, peer: Peer, request: GetCatalog) -> Catalog:
        tables, current = await asyncio.gather(
            self._resources.tables.list_tables(), self._policies.get_policy()
        )
        policy = current.policy
        return Catalog(
            self._resources.member,
            tuple(
                PublishedTable(table.name, table.columns, policy.get_subject(table.name))
                for table in tables.values()
            ),
            policy.trusted_escrows,
            self._get_revoked_members(),
            policy.host_for,
        )

    def _get_revoked_members(self) -> tuple[str, ...]:
        """Return the members that a requester should not choose as a default escrow."""
        if self._revoked_members is None:
            self._revoked_members = tuple(
                member.name
                for member in self._resources.environment.roster
                if self._is_revoked(Scope("escrow", member.name))
                or self._is_revoked(Scope("counterparty", member.name))
            )
        return self._revoked_members

    def _is_revoked(self, scope: Scope) -> bool:
        record = self._resources.ledger.get_last_local(get_scope_prefix(scope))
        return get_generation(scope, record)[1]

    def _invalidate_revoked_members(self, record: Record) -> None:
        if record.key.startswith((f"{SCOPE_PREFIX}escrow/", f"{SCOPE_PREFIX}counterparty/")):
            self._revoked_members = None
