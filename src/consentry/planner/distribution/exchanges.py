"""Relations with their distribution over tasks, and the exchanges that change it at a cost."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace

from consentry.dialect.expression_sql import has_sql_form
from consentry.ir.expressions import Expression
from consentry.ir.plan import Column
from consentry.ir.predicates import is_hashable
from consentry.ir.relations import Filter, Project, Relation, Stored, Values
from consentry.planner.distribution.keys import select_hash_keys, trace_keys
from consentry.planner.distribution.partitionings import (
    HashKeys,
    Partitionings,
    create_partitioning,
    is_grouped,
)

# What the search chooses a hash for: a fragment by its name, a shared relation or an aggregate
Source = str | Relation

# Costs are relative to that of exchanging one byte. journal/stage-planner.md has the measurements.
_LOCAL_OUTPUT_COST = 0.5  # Per byte that stays in its bucket
_BROADCAST_COST = 1.5  # Per byte and bucket
_GATHER_COST = 2  # Per byte and bucket: the other nodes wait meanwhile


@dataclass(frozen=True, eq=False)
class Output:
    """The root of a stage."""

    relation: Relation
    hash_keys: HashKeys | None
    is_single: bool
    byte_count: float
    probe: "Read | None"


@dataclass(frozen=True, eq=False)
class Read(Stored):
    """A leaf of a stage, which reads `output`, or else the fragment `name`."""

    output: Output | None = None
    source: Source | None = None
    is_broadcast: bool = False
    byte_count: float = 0  # Of all its columns


@dataclass(frozen=True)
class Placed:
    """What each task of a stage evaluates. The union over the tasks is the logical relation."""

    relation: Relation
    byte_count: float
    is_single: bool = False  # Every leaf is a broadcast, so one task computes all rows
    partitionings: Partitionings = ()
    probe: Read | None = None  # A leaf whose rows the tasks may also divide in any other way

    def satisfies(self, required: HashKeys) -> bool:
        return any(item.satisfies(required) for item in self.partitionings)


@dataclass
class Exchanges:
    """Records the exchanges of one candidate plan, and the hashes that could avoid some of them."""

    bucket_count: int
    choices: Mapping[Source, HashKeys]
    # Fragments that are read by bucket. Whole, each would be a file for every owner and bucket.
    divided_names: Collection[str] = ()
    cost: float = 0
    outputs: list[Output] = field(default_factory=list)  # Each after those that it reads
    proposals: dict[tuple[Source, HashKeys], None] = field(default_factory=dict)

    def estimate_broadcast(self, placed: Placed) -> float:
        return placed.byte_count * self.bucket_count * _BROADCAST_COST

    def estimate_gather(self, placed: Placed) -> float:
        return 0 if placed.is_single else placed.byte_count * self.bucket_count * _GATHER_COST

    def propose_hash(self, placed: Placed, required: HashKeys) -> None:
        for leaf, keys in trace_keys(placed.relation, required.keys):
            usable = tuple(key for key in keys if is_hashable(key) and has_sql_form(key))
            if isinstance(leaf, Read) and leaf.source is not None and usable:
                self.proposals[leaf.source, replace(required, keys=usable)] = None

    def write_output(self, placed: Placed, hash_keys: HashKeys | None) -> Output:
        """End the stage of `placed`."""
        is_local = hash_keys is None or placed.satisfies(hash_keys)
        self.cost += placed.byte_count * (_LOCAL_OUTPUT_COST if is_local else 1)
        self.outputs.append(
            Output(placed.relation, hash_keys, placed.is_single, placed.byte_count, placed.probe)
        )
        return self.outputs[-1]

    def repartition(self, placed: Placed, required: HashKeys) -> Placed:
        if placed.satisfies(required):
            return placed
        self.propose_hash(placed, required)
        return read_output(self.write_output(placed, required))

    def group_rows(self, placed: Placed, keys: Sequence[Expression]) -> Placed:
        """Bring all rows with equal `keys` into one task."""
        if placed.is_single or is_grouped(placed.partitionings, keys):
            return placed
        usable = select_hash_keys(keys)
        return self.repartition(placed, HashKeys(usable)) if usable else self.gather(placed)

    def gather(self, placed: Placed) -> Placed:
        """Bring all rows into one task."""
        self.cost += self.estimate_gather(placed)
        return placed if placed.is_single else self._read_whole(placed)

    def broadcast(self, placed: Placed) -> Placed:
        """Give all rows to every task."""
        self.cost += self.estimate_broadcast(placed)
        return self._read_whole(placed)

    def split(self, placed: Placed) -> Placed:
        """Give each row to any one task."""
        return read_output(self.write_output(placed, None)) if placed.is_single else placed

    def _read_whole(self, placed: Placed) -> Placed:
        chain = [placed.relation]
        while isinstance(chain[-1], Project | Filter):
            chain.append(chain[-1].inputs[0])
        leaf = chain.pop()
        if isinstance(leaf, Values):
            return placed
        if (
            not isinstance(leaf, Read)
            or leaf.name in self.divided_names
            or leaf.byte_count > 2 * placed.byte_count
        ):
            return read_output(self.write_output(placed, None), is_broadcast=True)
        relation: Relation = replace(leaf, is_broadcast=True)  # A stage would only copy the rows
        for operator in reversed(chain):
            relation = replace(operator, inputs=(relation,))
        return Placed(relation, placed.byte_count, is_single=True)


def read_output(
    output: Output, source: Source | None = None, *, is_broadcast: bool = False
) -> Placed:
    schema = tuple(Column(f"c{index}", name) for index, name in enumerate(output.relation.types))
    read = Read((), "", schema, output, source, is_broadcast, output.byte_count)
    if is_broadcast:
        return Placed(read, output.byte_count, is_single=True)
    partitionings = (create_partitioning(output.hash_keys),) if output.hash_keys else ()
    return Placed(read, output.byte_count, partitionings=partitionings, probe=read)
