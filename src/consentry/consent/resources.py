"""The dependencies of the protocol services, which the simulator replaces."""

from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from consentry.engine.interface import Engine
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import encode
from consentry.model.environment import Environment
from consentry.model.scheduling import Scheduler
from consentry.model.signing import Signer
from consentry.model.tasks import TaskSet
from consentry.tables.interface import BlobStore, Tables
from consentry.transport.interface import Transport

# A page occupies the event loop for a few milliseconds.
_PAGE_SIZE = 250


@dataclass(frozen=True)
class Resources:
    environment: Environment
    transport: Transport
    ledger: Ledger
    signer: Signer
    engine: Engine
    blobs: BlobStore
    tables: Tables
    tasks: TaskSet = field(default_factory=TaskSet)
    scheduler: Scheduler = field(default_factory=Scheduler)

    @property
    def member(self) -> str:
        return self.environment.member

    def create_record(
        self, key: str, value: object, *, group: str = "", topic: str = "", subject: str = ""
    ) -> Record:
        return Record(key, encode(value), self.environment.get_time(), group, topic, subject)

    def create_closure(self, key: str, value: object = None) -> Record:
        """Return the record that closes the open record `key`."""
        return self.create_record(CLOSED_PREFIX + key, value)

    async def find_record(self, key: str) -> Record | None:
        """Return an immutable record from the local replica or, failing that, from a majority."""
        return self.ledger.get_local(key) or (await self.ledger.read([key])).get(key)

    async def iter_pages(
        self,
        topic: str,
        *,
        subject: str | None = None,
        cursor: tuple[float, str] | None = None,
        is_descending: bool = False,
    ) -> AsyncIterator[list[Record]]:
        """Yield all records of `topic` beyond `cursor`, in pages."""
        while True:
            page = await self.ledger.list_records(
                topic, subject=subject, cursor=cursor, limit=_PAGE_SIZE, is_descending=is_descending
            )
            yield page
            if len(page) < _PAGE_SIZE:
                return
            cursor = (page[-1].time, page[-1].key)
