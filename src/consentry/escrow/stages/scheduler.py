"""Decides which tasks of a run can start, and which must be repeated after a loss. It has no I/O.

Work is derived from the final job backwards: a bucket is needed while a needed consumer has no
output. So a lost output is computed again only if a consumer has not finished reading it.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from consentry.escrow.stages.balancing import Assignment, Balancer
from consentry.escrow.stages.execution_ids import ExecutionIdIndex, format_task_key
from consentry.escrow.stages.grouping import group_buckets
from consentry.escrow.stages.layout import (
    STAGED_ROWS,
    ExecutionLayout,
    list_saving_inputs,
)
from consentry.escrow.stages.messages import Location, ShuffleBlock, Task, TaskOutput
from consentry.ir.graph import Compute, Exchange, Fetch, TaskInput
from consentry.ir.stages import find_block_indexes, list_block_buckets
from consentry.protocol.merging import has_conflict

# For each stage and node. Few transfers at a time make the buckets arrive in order.
_LOADING_BUCKET_COUNT_MAX = 8  # More than a large source sends for one request, so requests overlap
_STAGED_BUCKET_COUNT_MAX = 32  # Bounds the disk space of buckets that wait for a worker

_Groups = dict[Location, deque[Sequence[int]]]  # The buckets of ready tasks, the largest first


class Scheduler:
    def __init__(
        self,
        layout: ExecutionLayout,
        coordinator: Location,
        workers: Sequence[Location],
        balancer: Balancer,
    ) -> None:
        """`coordinator` holds the staged rows, and runs each single task and the final job."""
        self._layout = layout
        self._coordinator = coordinator
        self._workers = list(workers)
        self._locations = [workers[bucket % len(workers)] for bucket in range(layout.bucket_count)]
        # Both by the name of a stage or fragment, and then by the bucket that a task consumes
        self._outputs: defaultdict[str, dict[int, TaskOutput]] = defaultdict(dict)
        self._running: defaultdict[str, set[int]] = defaultdict(set)
        self._balancer = balancer
        self._moved_buckets: dict[int, Location] = {}  # Where their latest local output is
        self._execution_ids: dict[str, str] = {}
        self._id_index = ExecutionIdIndex()  # Has the ids of `_outputs`
        self._block_bytes: dict[str, Counter[int]] = {}  # Caches `_sum_block_bytes`
        self._blocks: dict[
            str, dict[int, list[ShuffleBlock]]
        ] = {}  # By output id and `ShuffleBlock.bucket`
        self._spent: list[TaskOutput] = []
        self._final_inputs = [*layout.graph.result.inputs, *list_saving_inputs(layout.graph)]
        inputs = [item for stage in layout.graph.stages for item in stage.inputs]
        reader_counts = Counter(item.source_name for item in (*inputs, *self._final_inputs))
        sources = list(map(layout.graph.get_task, reader_counts))
        # The coordinator's evaluations of the rows that it has fetched
        self._fetched_tasks = [
            Task(task.name, (STAGED_ROWS if isinstance(task, Exchange) else 0,))
            for task in sources
            if isinstance(task, Fetch | Exchange)
        ]
        # To load a nondeterministic bucket again for one reader would repeat its other readers.
        self._transient_names = [
            task.name
            for task in sources
            if isinstance(task, Exchange)
            and (reader_counts[task.name] == 1 or task.is_deterministic)
        ]

    def get_final_inputs(self) -> list[tuple[TaskOutput, ...]] | None:
        """Return the outputs for the inputs of the result and `list_saving_inputs`, or None."""
        if not all(self._has_input(item, ()) for item in self._final_inputs):
            return None
        return list(self._select_inputs(self._final_inputs, ()))

    def start_tasks(self) -> list[Assignment]:
        """Return the tasks that can start now. Each counts as running until `end_task`."""
        needed = self._find_needed_buckets()
        self._drop_spent_buckets(needed)
        assignments = []
        for assignment in self._iter_assignments(needed):
            self.start_task(*assignment)
            assignments.append(assignment)
        return assignments

    def start_task(self, location: Location, task: Task) -> None:
        self._running[task.name].update(task.buckets)
        if self._layout.find_stage(task.name) is not None:
            self._balancer.add_task(location, task)

    def fail_task(self, location: Location, task: Task) -> None:
        self._balancer.remove_task(location, task)
        if not self._balancer.is_started(task):
            self._running[task.name].difference_update(task.buckets)

    def end_task(self, location: Location, task: Task, output: TaskOutput) -> list[Assignment]:
        """Return the other copies of `task`. The caller cancels them, and ignores their outcome."""
        self._running[task.name].difference_update(task.buckets)
        stage = self._layout.find_stage(task.name)
        if stage is not None and self._layout.is_local(stage) and location in self._workers:
            self._moved_buckets |= dict.fromkeys(() if stage.is_single else task.buckets, location)
        self._replace_output(task, output)
        return self._balancer.finish_task(location, task)

    def _replace_output(self, task: Task, output: TaskOutput) -> None:
        keys = [format_task_key(task.name, bucket) for bucket in task.buckets]
        execution_ids = {
            key: output.execution_ids[key] for key in keys if key in output.execution_ids
        }
        if has_conflict(
            self._execution_ids, execution_ids
        ):  # The consumers of the lost output must run again
            lost_ids = {key: self._execution_ids[key] for key in keys if key in self._execution_ids}
            self._remove_outputs(lambda item: self._id_index.has_any_id(item, lost_ids))
            self._execution_ids |= execution_ids
        self.add_output(output)

    def add_output(self, output: TaskOutput) -> None:
        """Accept `output`, unless it repeats a bucket or derives from a replaced output."""
        outputs = self._outputs[output.name]
        if output.location not in (self._coordinator, *self._workers):
            return
        if has_conflict(self._execution_ids, output.execution_ids) or not outputs.keys().isdisjoint(
            output.buckets
        ):
            return
        self._execution_ids |= output.execution_ids
        outputs |= dict.fromkeys(output.buckets, self._id_index.extract_ids(output))
        self._block_bytes.pop(output.name, None)

    def remove_worker(self, location: Location) -> None:
        """Forget the outputs at `location`, and spread its buckets over the other workers."""
        self._workers = [item for item in self._workers if item != location] or [self._coordinator]
        self._remove_outputs(lambda output: output.location == location)
        self._moved_buckets = {b: i for b, i in self._moved_buckets.items() if i != location}
        buckets = [bucket for bucket, item in enumerate(self._locations) if item == location]
        for index, bucket in enumerate(buckets):
            self._locations[bucket] = self._workers[index % len(self._workers)]

    def take_spent_outputs(self) -> list[TaskOutput]:
        spent, self._spent = self._spent, []
        return spent

    def _remove_outputs(self, is_selected: Callable[[TaskOutput], bool]) -> None:
        """They stay on their nodes, since a running task may be reading them."""
        self._block_bytes.clear()
        for outputs in self._outputs.values():
            for bucket in [bucket for bucket, output in outputs.items() if is_selected(output)]:
                del outputs[bucket]

    def _find_needed_buckets(self) -> dict[str, set[int]]:
        """Return the task buckets whose output a consumer has yet to read."""
        needed: defaultdict[str, set[int]] = defaultdict(set)
        for item in self._final_inputs:
            needed[item.source_name].update(self._layout.list_producer_buckets(item, ()))
        for stage in reversed(self._layout.graph.stages):
            missing = sorted(needed[stage.name] - self._outputs[stage.name].keys())
            for item in stage.inputs if missing else ():
                needed[item.source_name].update(self._layout.list_producer_buckets(item, missing))
        return needed

    def _drop_spent_buckets(self, needed: dict[str, set[int]]) -> None:
        """Stages' outputs stay, since after a loss they spare the owners another release."""
        for name in self._transient_names:
            outputs = self._outputs[name]
            for bucket in sorted(outputs.keys() - needed[name] - {STAGED_ROWS}):
                self._spent.append(outputs.pop(bucket))

    def _iter_assignments(self, needed: dict[str, set[int]]) -> Iterator[Assignment]:
        for task in self._fetched_tasks:
            if task.buckets[0] in self._list_pending(task.name, needed):
                yield self._coordinator, task
        movable = []
        for stage in self._layout.graph.stages:
            groups: _Groups = {}
            if pending := self._list_pending(stage.name, needed):
                yield from self._iter_loads(stage, pending, needed)
                groups = self._group_ready_buckets(stage, pending)
            for location, items in groups.items():
                while items and self._balancer.has_capacity(location):
                    yield location, self._create_task(stage, items.popleft())
            if self._layout.is_movable(stage):
                movable.append((stage, groups))
        for stage, groups in movable:
            yield from self._iter_moved_tasks(stage, groups, needed)

    def _list_pending(self, name: str, needed: dict[str, set[int]]) -> list[int]:
        return sorted(needed[name] - self._outputs[name].keys() - self._running[name])

    def _iter_loads(
        self, stage: Compute, pending: list[int], needed: dict[str, set[int]]
    ) -> Iterator[Assignment]:
        """Yield the loads of the next buckets for which `stage` waits."""
        for item in stage.inputs:
            name = item.source_name
            if not isinstance(self._layout.graph.get_task(name), Exchange):
                continue
            buckets = {b for b in self._layout.list_producer_buckets(item, pending) if b >= 0}
            is_bounded = item.distribution != "broadcast"
            held = buckets | self._running[stage.name] if is_bounded else set()
            staged_counts = Counter(self._locations[b] for b in held & self._outputs[name].keys())
            loading_counts = Counter(self._locations[b] for b in buckets & self._running[name])
            unloaded = [bucket for bucket in self._list_pending(name, needed) if bucket in buckets]
            for index, bucket in enumerate(unloaded):
                location = self._locations[bucket]
                loading_count = loading_counts[location]
                is_full = loading_count + staged_counts[location] >= _STAGED_BUCKET_COUNT_MAX
                # After a loss, the stage's first bucket may be behind those that are staged.
                is_first = all(self._locations[b] != location for b in pending if b < bucket)
                if loading_count < _LOADING_BUCKET_COUNT_MAX and (is_first or not is_full):
                    loading_counts[location] += 1
                    later = [b for b in unloaded[index + 1 :] if self._locations[b] == location]
                    yield location, Task(name, (bucket,), later_buckets=tuple(later))

    def _group_ready_buckets(self, stage: Compute, pending: list[int]) -> _Groups:
        layout = self._layout
        if not any(map(self._balancer.has_capacity, (self._coordinator, *self._workers))):
            return {}
        if not all(self._has_input(item, ()) for item in stage.inputs):  # Every task needs these
            return {}
        ready: dict[Location, list[int]] = defaultdict(list)
        inputs = [item for item in stage.inputs if not layout.is_exchanged(item)]
        for bucket in pending:
            if all(self._has_input(item, (bucket,)) for item in inputs):
                ready[self._get_location(stage, bucket)].append(bucket)
        has_choice = any(len(items) > 1 for items in ready.values())
        byte_counts = self._sum_bucket_bytes(stage) if has_choice else Counter()
        bytes_max = -1 if layout.is_local(stage) else layout.group_bytes
        return {
            location: deque(
                sorted(
                    group_buckets(buckets, byte_counts, bytes_max, layout.bucket_count),
                    key=lambda group: -sum(byte_counts[bucket] for bucket in group),
                )
            )
            for location, buckets in ready.items()
        }

    def _iter_moved_tasks(
        self, stage: Compute, groups: _Groups, needed: dict[str, set[int]]
    ) -> Iterator[Assignment]:
        """Give idle nodes the `groups` that wait for other nodes, and backups of overdue tasks."""
        balancer = self._balancer
        overdue = balancer.list_overdue_tasks(stage.name)
        if not overdue and not any(groups.values()):
            return
        # A node that awaits inputs of its own relieves only a slow node, since its link is in use.
        awaiting = {self._get_location(stage, b) for b in self._list_pending(stage.name, needed)}
        slow_locations = {location for location, _ in overdue}
        fast_workers = [item for item in self._workers if item not in slow_locations]
        while backlogged := [location for location, items in groups.items() if items]:
            source = max(backlogged, key=lambda item: (item in slow_locations, len(groups[item])))
            is_slow = source in slow_locations
            candidates = (item for item in fast_workers if is_slow or item not in awaiting)
            if (location := balancer.find_idle_worker(candidates)) is None:
                return
            yield location, self._create_task(stage, groups[source].pop())
        for source, task in overdue:
            location = balancer.find_idle_worker(item for item in fast_workers if item != source)
            if location and all(self._has_input(item, task.buckets) for item in stage.inputs):
                yield location, self._create_task(stage, task.buckets)

    def _create_task(self, stage: Compute, buckets: Sequence[int]) -> Task:
        return Task(stage.name, tuple(buckets), self._select_inputs(stage.inputs, buckets))

    def _get_location(self, stage: Compute, bucket: int) -> Location:
        if stage.is_single:
            return self._coordinator
        return self._moved_buckets.get(bucket, self._locations[bucket])

    def _sum_bucket_bytes(self, stage: Compute) -> Counter[int]:
        block_bytes: Counter[int] = Counter()
        for item in stage.inputs:
            if item.distribution != "broadcast":
                block_bytes.update(self._sum_block_bytes(item.source_name))
        byte_counts: Counter[int] = Counter()
        for index, byte_count in block_bytes.items():
            buckets = list_block_buckets(index, self._layout.bucket_count)
            byte_counts.update(dict.fromkeys(buckets, byte_count // len(buckets)))
        for item in stage.inputs:
            step = self._layout.saved_steps.get(item.source_name)
            for saved in step.pieces if step and item.distribution != "broadcast" else ():
                byte_counts[self._layout.piece_buckets[saved.piece_id]] += saved.byte_count
        return byte_counts

    def _sum_block_bytes(self, name: str) -> Counter[int]:
        """Return the size of the outputs of `name`, by `ShuffleBlock.bucket`."""
        if (block_bytes := self._block_bytes.get(name)) is None:
            block_bytes = self._block_bytes[name] = Counter()
            for output in {item.output_id: item for item in self._outputs[name].values()}.values():
                for block in output.blocks:
                    block_bytes[block.bucket] += block.byte_count
        return block_bytes

    def _has_input(self, item: TaskInput, buckets: Sequence[int]) -> bool:
        outputs = self._outputs[item.source_name]
        return all(b in outputs for b in self._layout.list_producer_buckets(item, buckets))

    def _select_inputs(
        self, items: Sequence[TaskInput], buckets: Sequence[int]
    ) -> tuple[tuple[TaskOutput, ...], ...]:
        return self._id_index.restore_ids([self._select_outputs(item, buckets) for item in items])

    def _select_outputs(self, item: TaskInput, buckets: Sequence[int]) -> tuple[TaskOutput, ...]:
        producers = self._layout.list_producer_buckets(item, buckets)
        outputs = {o.output_id: o for o in (self._outputs[item.source_name][b] for b in producers)}
        if item.distribution == "broadcast":
            return tuple(outputs.values())
        indexes = find_block_indexes(buckets, self._layout.bucket_count)
        return tuple(
            replace(output, blocks=self._select_blocks(output, indexes))
            for output in outputs.values()
        )

    def _select_blocks(self, output: TaskOutput, indexes: set[int]) -> tuple[ShuffleBlock, ...]:
        if (blocks := self._blocks.get(output.output_id)) is None:
            blocks = self._blocks[output.output_id] = {}
            for block in output.blocks:
                blocks.setdefault(block.bucket, []).append(block)
        return tuple(block for index in sorted(blocks.keys() & indexes) for block in blocks[index])
