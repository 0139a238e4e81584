"""`BlobStore` and `Tables` fakes, which are available while the real ones would be."""

from contextlib import nullcontext

from consentry.model.errors import NotFoundError, UnavailableError
from consentry.model.part_files import PartFile
from consentry.wire.storage import TableInfo
from tests.support.simulator.alliance.data import TABLES, Slice
from tests.support.simulator.alliance.planner import COLUMNS


class MemberStorage:
    """What the nodes of one member have replicated."""

    def __init__(self, part_count):
        self.part_count = part_count  # Of each table
        self.snapshot_numbers = dict.fromkeys(TABLES, 1)  # A load increments one
        self.columns = COLUMNS  # Of every table
        self.complete_through = None  # Of every table
        self.blob_holders = {}
        self.deleted_blob_ids = set()


class FakeStorage:
    """Implements both interfaces for one node."""

    def __init__(self, machine):
        self._world = machine.world
        self._node = machine.node
        self._storage = machine.world.storages[machine.node.member]
        self._nodes = [peer.node for peer in machine.world.list_machines(machine.node.member)]

    async def commit(self, blob, expires_at=None):
        self._storage.blob_holders[blob.blob_id] = await self._reach_majority()

    def report_corruption(self, blob_id):
        """Every `ensure_local` looks at the simulated file."""

    async def ensure_local(self, blob):
        if blob.blob_id in self._storage.deleted_blob_ids:
            raise NotFoundError(f"blob {blob.blob_id} was deleted")
        holders = self._storage.blob_holders.get(blob.blob_id, [])
        if self._node not in holders:
            if not any(node in holders for node in await self._reach_majority()):
                raise UnavailableError(f"no copy of blob {blob.blob_id} is reachable")
            holders.append(self._node)

    async def delete(self, blob):
        await self._reach_majority()
        self._storage.deleted_blob_ids.add(blob.blob_id)

    async def list_tables(self):
        numbers = dict(self._storage.snapshot_numbers)
        fields = {"complete_through": self._storage.complete_through}
        await self._reach_majority()
        return {
            name: TableInfo(
                name, self._storage.columns, f"{name}.{number}", 1, 1, 0.0, "admin", **fields
            )
            for name, number in numbers.items()
        }

    async def get_parts(self, snapshot_id):
        table = snapshot_id.partition(".")[0]
        member, count = self._node.member, self._storage.part_count
        paths = (Slice(member, table, snapshot_id, index, count).path for index in range(count))
        return tuple(PartFile(path, path, 0, b"") for path in paths)

    async def find_tails(self, earlier_id, later_id):
        """Every simulated load replaces its table."""
        await self._reach_majority()

    def request_indexes(self, snapshot_id, scan):
        """A simulated part has no rows to index."""

    def repair_on_corruption(self, parts):
        return nullcontext()

    async def _reach_majority(self):
        await self._world.sleep_in_worker()
        is_silent = self._world.network.is_silent
        nodes = [node for node in self._nodes if not is_silent(self._node, node)]
        if len(nodes) <= len(self._nodes) // 2:
            raise UnavailableError("no majority of the member's nodes is reachable")
        return nodes
