"""`BlobStore` and `Tables` fakes, which are available while the real ones would be."""

from contextlib import nullcontext
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.model.errors import NotFoundError, UnavailableError
from consentry.model.part_files import PartFile
from consentry.wire.storage import TableInfo
from tests.support.simulator.alliance.data import TABLES, Slice
from tests.support.simulator.alliance.planner import COLUMNS


@dataclass(frozen=True)
class Load:
    mode: str = "replace"
    passes_filter: bool = True  # False if every contract's row filter rejects all its rows
    time: float = 0.0
    is_first_declaration: bool = False  # Earlier snapshots have no `complete_through`

    @property
    def is_filtered_append(self):
        return self.mode == "append" and not self.passes_filter


class MemberStorage:
    """What the nodes of one member have replicated."""

    def __init__(self, part_count):
        self.part_count = part_count  # Of each table
        self.snapshot_numbers = dict.fromkeys(TABLES, 1)  # A load increments one
        self.columns = COLUMNS  # Of every table
        self.complete_through = None  # Of every table
        self.dropped_tables = set()
        self.blob_holders = {}
        self.deleted_blob_ids = set()
        self._loads = {}  # By the id of the snapshot that it created. The default is `Load()`.

    def add_load(self, table, load):
        self.snapshot_numbers[table] += 1
        self._loads[f"{table}.{self.snapshot_numbers[table]}"] = load

    def list_loads(self, earlier_id, later_id):
        """Return the loads after `earlier_id`, up to and including `later_id`."""
        table, first = _parse_snapshot_id(earlier_id)
        numbers = range(first + 1, _parse_snapshot_id(later_id)[1] + 1)
        return [self._loads.get(f"{table}.{number}", Load()) for number in numbers]

    def has_same_fragments(self, earlier_id, later_id):
        loads = self.list_loads(earlier_id, later_id)
        is_extended = bool(loads) and all(load.is_filtered_append for load in loads)
        return is_extended or earlier_id == later_id


def _parse_snapshot_id(snapshot_id):
    table, _, number = snapshot_id.partition(".")
    return table, int(number)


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
            if name not in self._storage.dropped_tables
        }

    async def has_declaration(self, name):
        await self._reach_majority()
        return self._storage.complete_through is not None

    async def get_parts(self, snapshot_id):
        table = snapshot_id.partition(".")[0]
        member, count = self._node.member, self._storage.part_count
        paths = (Slice(member, table, snapshot_id, index, count).path for index in range(count))
        return tuple(PartFile(path, path, 0, b"") for path in paths)

    async def find_predecessor(self, table, earlier_id):
        await self._reach_majority()
        loads = self._storage.list_loads(earlier_id, table.snapshot_id)
        is_edited = any(load.mode == "replace" for load in loads)
        if any(load.is_first_declaration for load in loads):
            table = replace(table, complete_through=None)
        return None if is_edited else replace(table, snapshot_id=earlier_id)

    async def find_tails(self, earlier_id, later_id):
        """The later tail has one part for each append whose rows pass the row filter."""
        await self._reach_majority()
        loads = self._storage.list_loads(earlier_id, later_id)
        if not loads or any(load.mode != "append" for load in loads):
            return None
        return (), (await self.get_parts(later_id))[:1] * sum(load.passes_filter for load in loads)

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
