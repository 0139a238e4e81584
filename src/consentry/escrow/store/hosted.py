"""Lets an escrow's own users list and evict what it stores for requesters."""

from itertools import islice

from msgspec import Struct

from consentry.consent.resources.ledger import LedgerResources
from consentry.escrow.store.hosted_index import describe_object, get_position
from consentry.escrow.store.object_store import ObjectStore
from consentry.ledger.interface import Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError, NotFoundError
from consentry.model.identity import User
from consentry.wire.operations import EVICTION_COUNT_MAX, EvictionRequest, HostedObject
from consentry.wire.records import AUDIT_TOPIC, EventRecord


class HostedObjects:
    def __init__(self, resources: LedgerResources, store: ObjectStore) -> None:
        self._resources = resources
        self._store = store

    async def list_objects(
        self, requester: str | None, cursor: tuple[float, str] | None, limit: int
    ) -> list[HostedObject]:
        """Return the largest first. `requester` is a member, or `<member>/<user>`."""
        index, name = await self._store.get_index(is_current=True), requester and requester.lower()
        objects = (
            item
            for item in index.iter_objects(self._resources.environment.get_time(), cursor)
            if name in (None, item.requester.lower(), item.requester.partition("/")[0])
        )
        return list(islice(objects, limit))

    async def evict_objects(
        self, user: User, request: EvictionRequest, outcome: RequestOutcome = UNRECORDED
    ) -> list[HostedObject]:
        """All copies of a request delete the same objects, after one audit record names them."""
        resources = self._resources

        async def select_objects() -> Record:
            if bool(request.object_ids) == bool(request.requester):
                raise InvalidRequestError("pass either object_ids or requester")
            if object_ids := set(request.object_ids):
                stored = await self._store.find_objects(sorted(object_ids))
                objects = sorted(map(describe_object, stored), key=get_position)
                if unknown := object_ids - {item.object_id for item in objects}:
                    raise NotFoundError(f"{resources.member} stores no object {min(unknown)!r}")
            else:
                objects = await self.list_objects(request.requester, None, EVICTION_COUNT_MAX)
            if not objects:
                raise NotFoundError(f"{resources.member} stores nothing for {request.requester!r}")
            event = EventRecord("eviction", user.name, {"objects": objects[:EVICTION_COUNT_MAX]})
            key = f"event/eviction.{resources.environment.create_id()}"
            return resources.create_record(key, event, topic=AUDIT_TOPIC)

        record = await outcome.commit_record(resources.ledger, select_objects)
        await resources.ledger.append([record])
        selected = decode(record.value, _EvictionEvent).details["objects"]
        stored = await self._store.find_objects(item.object_id for item in selected)
        await self._store.evict_objects(stored, is_by_user=True)
        return selected


class _EvictionEvent(Struct, frozen=True):
    details: dict[str, list[HostedObject]]
