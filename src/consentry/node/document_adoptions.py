"""Records concurrently announced member documents in one version of the roster."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from consentry.model.identity import MemberInfo
from consentry.node.roster_store import RosterStore
from consentry.runtime.tasks import TaskSet


@dataclass(slots=True)
class _Batch:
    task: asyncio.Task[None] = field(init=False)
    documents: dict[MemberInfo, None] = field(default_factory=dict)
    is_urgent: asyncio.Event = field(default_factory=asyncio.Event)


class DocumentAdoptions:
    """At most one adoption runs, and one waits. See journal/bugs/concurrent_key_rotations.md."""

    def __init__(self, roster_store: RosterStore, tasks: TaskSet) -> None:
        self._roster_store = roster_store
        self._tasks = tasks
        self._lock = asyncio.Lock()
        self._next_batch: _Batch | None = None

    async def adopt_documents(self, documents: Sequence[MemberInfo]) -> None:
        """Like `RosterStore.adopt_documents`. Only a document that revokes a node never waits."""
        store = self._roster_store
        later = [item for item in documents if store.is_later(item)]
        if not later:
            return await store.adopt_documents(documents)
        if (batch := self._next_batch) is None:
            batch = self._next_batch = _Batch()
            batch.task = self._tasks.start(self._adopt_batch(batch))
        for document in later:
            batch.documents[document] = None
            known = store.find_document(document.name)
            if known and document.list_revoked_nodes(known.version):
                batch.is_urgent.set()
        await asyncio.shield(batch.task)

    async def _adopt_batch(self, batch: _Batch) -> None:
        async with self._lock:
            if delay_seconds := self._roster_store.get_adoption_delay():
                with suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds):
                        await batch.is_urgent.wait()
            self._next_batch = None
            documents = sorted(batch.documents, key=lambda document: document.version)
            await self._roster_store.adopt_documents(documents)
