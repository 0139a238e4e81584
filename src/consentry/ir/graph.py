"""What an escrow executes for one attempt. `protocol.graphs` says which graphs may run.

Each task yields one value under its `name`: rows, join keys or the outcome of a check. Rows consist
of `partition_count` buckets. With a hash, a row is in the bucket `hash % partition_count`. Without
one, it is in any one bucket. A small run has one partition.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Literal, TypeVar

from msgspec import Struct

from consentry.ir.plan import (
    RESULT_QUERY,
    Column,
    Fragment,
    KeyFlow,
    LocalJoin,
    Plan,
    Query,
    SegmentFilter,
    Step,
)
from consentry.ir.stages import FragmentLayout

TaskT = TypeVar("TaskT")

# Which rows of an input an evaluation reads. hash: those of its buckets. split: any share, provided
# that each row reaches exactly one evaluation. broadcast: all rows.
Distribution = Literal["hash", "split", "broadcast"]


class TaskInput(Struct, frozen=True, omit_defaults=True):
    """An edge that carries rows. A task can read one source in several ways."""

    name: str  # Relation name in the reader's SQL
    source_name: str
    distribution: Distribution = "broadcast"
    hash_sql: str | None = None  # For `hash`: the source's hash, over the relation `name`
    # For `hash`: several evaluations may each read any share of this input's bucket, if each of
    # them reads the whole bucket of every other input. True for at most one input of a task.
    is_divisible: bool = False


class Fetch(Struct, frozen=True, omit_defaults=True, tag="fetch"):
    """Requests the rows of `fragment.spec` from its owner, or from every owner."""

    fragment: Fragment
    narrowed_by: str | None = None  # The `SendKeys` or `CheckKeys` whose outcome the request has
    is_deterministic: bool = True  # As in `Compute`. It matters only to a graph with stages

    @property
    def name(self) -> str:
        return self.fragment.name


class Attach(Fetch, frozen=True, tag="attach"):
    """Evaluates `fragment.spec` at the escrow, over an attached frame or result."""


class Load(Struct, frozen=True, tag="load"):
    """Reads a saved step. Each reader evaluates `sql` on its own pieces, as `saved_step`."""

    name: str
    sql: str
    columns: tuple[Column, ...] = ()  # Of `sql`. Only a reader without a piece needs them


class Exchange(Struct, frozen=True, omit_defaults=True, tag="exchange"):
    """Hashes the rows of a `Fetch` into buckets: at their owner, unless they have arrived."""

    layout: FragmentLayout
    is_deterministic: bool = True  # As in `Compute`

    @property
    def name(self) -> str:
        return f"{self.source_name}_buckets"

    @property
    def source_name(self) -> str:
        return self.layout.fragment_name


class CheckGroups(Struct, frozen=True, tag="check_groups"):
    """Refuses the run if a group of the query `query_name` has under `size_min` subjects."""

    query_name: str
    sql: str | None  # See `planner.privacy.group_checks`. None refuses every run
    size_min: int

    @property
    def name(self) -> str:
        return f"_groups_of_{self.query_name}"


class ResultPartitioning(Struct, frozen=True):
    """Each row of the result is for the one of `members` that its column `column_name` names."""

    column_name: str
    members: tuple[str, ...]
    omitted_members: tuple[str, ...] = ()  # A row that names one of them is for nobody

    def find_column(self, names: Sequence[str]) -> int | None:
        """Return the index of the column among `names`, unless it is absent or ambiguous."""
        indexes = [i for i, name in enumerate(names) if name.lower() == self.column_name.lower()]
        return indexes[0] if len(indexes) == 1 else None


class CheckResult(Struct, frozen=True, omit_defaults=True, tag="check_result"):
    """Refuses a result with too many rows, or for which one of `statements` does not hold.

    With `partitioning`, they must also hold for each partition, and each row must be in one.
    """

    row_count_max: int | None = None
    statements: tuple[str, ...] = ()
    partitioning: ResultPartitioning | None = None


class Save(Struct, frozen=True, tag="save"):
    """Writes a piece of `step`, which later SQL reads. It is recorded only with the result."""

    step: Step

    @property
    def name(self) -> str:
        return self.step.name


class Compute(Struct, frozen=True, omit_defaults=True, tag="compute"):
    """Evaluates `prelude` and then `queries` in one sandboxed session.

    Its output is the union of its evaluations, which is the same for every way to form them that
    keeps rows of equal hash together: one per bucket, one for several small buckets, or several
    for a large one. Only the graph's last task can have several queries, which a function reads.
    """

    name: str
    inputs: tuple[TaskInput, ...]
    queries: tuple[Query, ...]
    hash_sql: str | None = None  # Partitions the output: a non-NULL UBIGINT over `columns`
    # If false, another evaluation of the same rows may output other rows, so all readers of the
    # first output must run again too.
    is_deterministic: bool = True
    prelude: tuple[CheckGroups | Save, ...] = ()
    # It computes only the groups of a safe form and their sizes, by expressions that cannot fail.
    is_total: bool = False
    segment_filters: tuple[SegmentFilter, ...] = ()

    @property
    def sql(self) -> str:
        return self.queries[0].sql

    @property
    def columns(self) -> tuple[Column, ...]:
        return self.queries[0].columns

    @property
    def steps(self) -> list[Step]:
        return [item.step for item in self.prelude if isinstance(item, Save)]

    @property
    def is_single(self) -> bool:
        """Whether it is evaluated once. A broadcast of its output must keep the row order."""
        return all(item.distribution == "broadcast" for item in self.inputs)


class SendKeys(Struct, frozen=True, tag="send_keys"):
    """Computes the join keys that the requests of a later `Fetch` carry, unless they are many."""

    flows: tuple[KeyFlow, ...]  # Of one target: one for each column behind the keys

    @property
    def name(self) -> str:
        return f"_keys_for{self.target_name}"

    @property
    def target_name(self) -> str:
        return self.flows[0].target_fragment

    @property
    def compute(self) -> Compute:
        flow = self.flows[0]
        columns = (Column("key", flow.key_match.key_type),)
        query = Query(RESULT_QUERY, flow.keys_sql, columns, traits=flow.traits)
        return Compute(self.name, create_inputs(flow.source_fragment, *flow.other_inputs), (query,))


class CheckKeys(Struct, frozen=True, tag="check_keys"):
    """Passes if `compute` finds no row. A later `Fetch` then asks only for the matching rows."""

    join: LocalJoin

    @property
    def name(self) -> str:
        return f"_check_for{self.target_name}"

    @property
    def target_name(self) -> str:
        return self.join.target_fragment

    @property
    def compute(self) -> Compute:
        check = self.join.check
        assert check is not None
        inputs = create_inputs(self.join.source_fragment, check.proof.name)
        return Compute(self.name, inputs, (Query(RESULT_QUERY, check.sql, _CHECK_COLUMNS),))


class Iterate(Struct, frozen=True, tag="iterate"):
    """Repeats `keys` and `fetch` until no key is new. Past `count_max`, it fetches all rows."""

    keys: SendKeys  # Reads the rows that `fetch` has so far
    fetch: Fetch
    count_max: int

    @property
    def name(self) -> str:
        return f"_hops_of{self.fetch.name}"


# These exchange data with owners. One node runs them, before the partition count is chosen.
InputTask = Fetch | Attach | SendKeys | CheckKeys | Iterate
# These stay within the escrow, on any of its nodes.
EscrowTask = Load | Exchange | Compute
Task = InputTask | EscrowTask | CheckGroups | Save

_CHECK_COLUMNS = (Column("key", "INTEGER"),)


class TaskGraph(Struct, frozen=True, dict=True):
    """Each task follows those that it reads. `result_check` applies after any function."""

    input_tasks: tuple[InputTask, ...]
    escrow_tasks: tuple[EscrowTask, ...]
    result: Compute
    result_check: CheckResult
    partition_count: int = 1
    engine_version: str = ""  # DuckDB's, on which hashes depend. Whoever hashes must have it

    def iter_tasks(self) -> Iterator[Task]:
        """Yield every task, each after those that it contains."""
        for task in (*self.input_tasks, *self.escrow_tasks, self.result):
            if isinstance(task, Iterate):
                yield from (task.keys, task.fetch)
            elif isinstance(task, Compute):
                yield from task.prelude
            yield task

    def list_tasks(self, task_type: type[TaskT]) -> list[TaskT]:
        return [task for task in self.iter_tasks() if isinstance(task, task_type)]

    def get_task(self, name: str) -> Task:
        return self._tasks_by_name[name]

    def get_fragment(self, name: str) -> Fragment:
        """Return the fragment whose rows the `Fetch` or `Exchange` `name` yields."""
        task = self.get_task(name)
        if isinstance(task, Exchange):
            task = self.get_task(task.source_name)
        assert isinstance(task, Fetch)
        return task.fragment

    @cached_property
    def stages(self) -> list[Compute]:
        """Each `Compute` but the last."""
        return [task for task in self.escrow_tasks if isinstance(task, Compute)]

    @cached_property
    def _tasks_by_name(self) -> dict[str, Task]:
        return {task.name: task for task in self.iter_tasks()}


class StagePlan(Struct, frozen=True):
    """A plan divided into stages. Each row of its fragments still leaves its owner once."""

    layouts: tuple[FragmentLayout, ...]  # One per fragment
    stages: tuple[Compute, ...]  # They read the fragments as if each had its layout
    final: Plan  # Has only the fragments and steps that it reads in full, or that it saves
    final_inputs: tuple[str, ...]  # The stages whose whole output `final` reads
    # Fragments whose `STAGED_ROW_ID` is read. Another request for a bucket may yield other ids.
    numbered_fragments: tuple[str, ...]
    engine_version: str
    loads: tuple[Load, ...] = ()


def create_inputs(*source_names: str) -> tuple[TaskInput, ...]:
    """Return inputs that have all rows of each source, under the source's own name."""
    return tuple(TaskInput(name, name) for name in dict.fromkeys(source_names))
