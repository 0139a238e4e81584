"""The quota of a user's frames, and the reuse of an expired frame's id."""

import asyncio
from types import SimpleNamespace

import pytest

from consentry.consent.resources.ledger import LedgerResources
from consentry.model.errors import InsufficientStorageError
from consentry.runs import frames
from consentry.wire.attachments import FrameInfo, StoredFrame
from consentry.wire.storage import Blob


class FakeNode:
    """Stands for the clock, the ledger and the blob store."""

    def __init__(self, free_bytes=2**50):
        self.time, self.free_bytes, self.records, self.sizes = 0.0, free_bytes, {}, {}
        self.committed_bytes = 0
        self.store = frames.FrameStore(
            SimpleNamespace(
                **{
                    name: getattr(LedgerResources(environment=self, ledger=self), name)
                    for name in ("create_record", "create_closure")
                },
                find_decided_record=self.find_record,
                environment=self,
                ledger=self,
                blobs=self,
            )
        )

    def get_time(self):
        return self.time

    async def find_record(self, key):
        return self.records.get(key)

    async def decide(self, records):
        return [self.records.setdefault(record.key, record) for record in records]

    def publish(self, records):
        self.records |= {record.key: record for record in records}

    async def append(self, records):
        self.publish(records)

    async def list_open(self, group):
        records = [record for record in self.records.values() if record.group == group]
        await asyncio.sleep(0)
        return [record for record in records if f"closed/{record.key}" not in self.records]

    async def check_space(self, byte_count):
        if byte_count > self.free_bytes - self.committed_bytes:
            raise InsufficientStorageError("the disk is full")

    async def commit(self, blob, expires_at):
        self.committed_bytes += blob.byte_count

    async def discard(self, blob_id):
        del self.sizes[blob_id]

    async def upload_frame(self, frame_id, byte_count, user="analyst"):
        blob = Blob(f"{frame_id}.{self.time}", byte_count, "")
        self.sizes[blob.blob_id] = byte_count
        frame = StoredFrame(FrameInfo(frame_id, (), 1, self.time + 100), user, blob)
        return await self.store.store_frame(frame, self.time + 50)


@pytest.mark.parametrize(
    ("free_bytes", "byte_count", "expected_count"),
    [(2**50, 1 << 30, 4), (2**50, 1, 10), (1000, 100, 5)],
    ids=["bytes", "count", "free_space"],
)
def test_concurrent_uploads_stop_at_the_quota(monkeypatch, free_bytes, byte_count, expected_count):
    monkeypatch.setattr(frames, "USER_FRAME_COUNT_MAX", 10)

    async def run_scenario():
        node = FakeNode(free_bytes)
        uploads = (node.upload_frame(str(index), byte_count) for index in range(20))
        outcomes = await asyncio.gather(*uploads, return_exceptions=True)
        assert {type(item) for item in outcomes} == {StoredFrame, InsufficientStorageError}
        assert len(node.sizes) == expected_count
        await node.upload_frame("other", byte_count, user="colleague")
        node.time += 100
        await node.upload_frame("later", byte_count)
        assert len(await node.list_open("frames of analyst")) == 1

    asyncio.run(run_scenario())


def test_repeated_upload_renews_an_expired_frame():
    async def run_scenario():
        node = FakeNode()
        first = await node.upload_frame("frame", 1)
        node.time += 1
        assert (await node.upload_frame("frame", 1), len(node.sizes)) == (first, 1)
        node.time += 200
        renewal = await node.upload_frame("frame", 1)
        assert renewal.info.expires_at > node.time
        assert await node.store.find_frame("frame", node.time) == renewal

    asyncio.run(run_scenario())
