"""Runs one node's tasks of a run, all under one attempt."""

import asyncio
import sys
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence

from msgspec.structs import replace

from consentry.consent.resources.data import EngineResources
from consentry.escrow.admission import Admission, format_requester
from consentry.escrow.attempts import Execution
from consentry.escrow.stages.execution_ids import format_task_key
from consentry.escrow.stages.layout import (
    STAGED_ROWS,
    ExecutionLayout,
)
from consentry.escrow.stages.loading import BucketLoader
from consentry.escrow.stages.messages import Location, Task, TaskOutput
from consentry.escrow.stages.shuffle_blocks import ShuffleBlockParts, ShuffleBlockStore
from consentry.escrow.store.objects import check_retention
from consentry.escrow.store.step_access import StepAccess
from consentry.escrow.task_jobs import create_job
from consentry.ir.graph import Compute, Exchange, Fetch, TaskInput
from consentry.ir.plan import Query
from consentry.ir.stages import format_fragment_hash, list_block_buckets
from consentry.model.encoding import compute_digest
from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.sql import quote_identifier
from consentry.protocol.merging import verify_inputs
from consentry.runtime.priority import Priority
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.runtime.timings import Stopwatch
from consentry.wire.saved_steps import StepPiece
from consentry.workers.interface import (
    Partition,
    SpooledInput,
    StagedInput,
    StepInput,
    TaskResult,
    count_input_bytes,
)

_FETCHING_TASK_COUNT = 3  # So that one task computes while the inputs of the next arrive
_QUEUED_TASK_COUNT = 4  # In the `memory` queue, which limits the waiters of one analyst
_ROW_POSITION_BITS = 37
_TASK_BITS = 1  # Tells apart the tasks that output blocks of one bucket and owner


class Session:
    def __init__(
        self,
        resources: EngineResources,
        admission: Admission,
        execution: Execution,
        layout: ExecutionLayout,
        location: Location,
        access: StepAccess,
        staged_inputs: Sequence[StagedInput] = (),
    ) -> None:
        """`staged_inputs` are the rows that the coordinating node has pulled whole."""
        self.location = location
        self.priority = Priority(format_requester(execution.entry.contract), layout.byte_count)
        self.slot_count = admission.slot_count
        self.running_tasks: dict[Hashable, Task] = {}  # Of stages, by the keys of `_computations`
        self._resources = resources
        self._admission = admission
        self._execution = execution
        self._access = access
        self._layout = layout
        self._layout_id = layout.compute_id()
        self._staged_inputs = staged_inputs
        self._tasks = TaskSet()
        self._is_closed = False
        self._loader = BucketLoader(
            resources, execution, layout, self._tasks, admission.streams, self.priority
        )
        self._fetch_slots = asyncio.Semaphore(_FETCHING_TASK_COUNT)
        self._queue_slots = asyncio.Semaphore(_QUEUED_TASK_COUNT)
        self._computations = TaskIndex[TaskOutput](self._tasks)
        self._output_ids: dict[Hashable, str] = {}  # Of finished tasks
        self.store = ShuffleBlockStore(resources, location, execution.workspace, self._tasks)

    async def close(self) -> None:
        self._is_closed = True
        await self._tasks.stop()

    async def run_task(self, task: Task) -> TaskOutput:
        """Raises `LostInputError` if another node does not send an input."""
        execution_ids = {
            sys.intern(key): sys.intern(value)  # Every task of a stage keeps the same ones
            for outputs in task.inputs
            for output in outputs
            for key, value in output.execution_ids.items()
        }
        # The successor of a coordinating node asks for tasks that were running when it joined.
        key = task.name, task.buckets, compute_digest(sorted(execution_ids.items()))
        # After a lost reply, the task is requested again. A deleted bucket is loaded again.
        if (output := self.store.outputs.get(self._output_ids.get(key, ""))) is not None:
            return output
        computation = self._computations.ensure_task(
            key, lambda: self._compute_output(task, key, execution_ids)
        )
        await asyncio.wait([computation])
        if computation.cancelled() and self._is_closed:
            raise UnavailableError(f"the attempt at {self.location.node} has ended")
        if computation.cancelled():  # A caller that still needs the task repeats the request
            raise OverloadedError(f"the task was cancelled at {self.location.node}")
        return computation.result()

    def cancel_task(self, name: str, buckets: tuple[int, ...]) -> None:
        for key, task in self.running_tasks.items():
            computation = self._computations.get_task(key)
            if computation is not None and (task.name, task.buckets) == (name, buckets):
                computation.cancel()

    async def collect_inputs(
        self,
        items: Sequence[TaskInput],
        outputs: Sequence[Sequence[TaskOutput]],
        buckets: Sequence[int],
        copies: list[SpooledInput],
    ) -> list[StagedInput]:
        """Return the rows of `buckets`, once `outputs` are proved to have each of them once."""
        expected = [self._layout.list_producer_buckets(item, buckets) for item in items]
        verify_inputs(self._layout_id, zip(outputs, expected, strict=True))
        blocks = await gather_or_cancel(
            self.store.collect_blocks(item_outputs, item.distribution == "broadcast", copies)
            for item, item_outputs in zip(items, outputs, strict=True)
        )
        task_buckets = {item.output_id: item.buckets[0] for items in outputs for item in items}
        return [
            StagedInput(item.name, owner or self._resources.member, part, None if index else row_id)
            for item, item_blocks in zip(items, blocks, strict=True)
            for (output_id, bucket, owner), parts in item_blocks
            for row_id in [self._get_first_row_id(task_buckets[output_id], bucket, owner)]
            for index, part in enumerate(parts)
        ]

    def _get_first_row_id(self, task_bucket: int, bucket: int, owner: str) -> int:
        """Each task of a fragment outputs at most one block for each bucket and owner."""
        if not owner:
            return 0
        owners = self._execution.entry.contract.owners
        block_index = (bucket * len(owners) + owners.index(owner)) << _TASK_BITS
        return (block_index + max(-task_bucket, 0)) << _ROW_POSITION_BITS

    async def _compute_output(
        self, task: Task, key: Hashable, execution_ids: dict[str, str]
    ) -> TaskOutput:
        step_pieces: dict[str, tuple[StepPiece, ...]] = {}
        with Stopwatch("compute").activate():  # One task's waits are not the run's phase
            if (stage := self._layout.find_stage(task.name)) is not None:
                self.running_tasks[key] = task
                try:
                    parts, step_pieces = await self._compute_stage(stage, task)
                finally:
                    del self.running_tasks[key]
            elif isinstance(self._layout.graph.get_task(task.name), Fetch):
                inputs = self._group_fetched_rows(task.name).items()
                parts = {(0, owner): [item.part for item in items] for owner, items in inputs}
            elif task.buckets == (STAGED_ROWS,):
                parts = await self._divide_staged_rows(task.name)
            else:
                parts = await self._load_bucket(task)
        output_id = self._resources.environment.create_id()
        if not self._layout.is_deterministic(task.name):
            execution_ids |= {format_task_key(task.name, item): output_id for item in task.buckets}
        output = TaskOutput(
            self._layout_id,
            task.name,
            task.buckets,
            execution_ids,
            output_id,
            self.location,
            (),
            step_pieces,
        )
        self._output_ids[key] = output_id
        return self.store.add_output(output, parts)

    async def _load_bucket(self, task: Task) -> ShuffleBlockParts:
        parts = defaultdict(list)
        for owner, part in await self._loader.load_bucket(task):
            parts[task.buckets[0], owner].append(part)
        return parts

    async def _compute_stage(
        self, stage: Compute, task: Task
    ) -> tuple[ShuffleBlockParts, dict[str, tuple[StepPiece, ...]]]:
        copies: list[SpooledInput] = []
        saved = {
            item.name: self._access.create_input(item.source_name, pieces)
            for item in stage.inputs
            if (pieces := self._layout.list_step_pieces(item, task.buckets))
        }
        try:
            async with self._fetch_slots:
                inputs = await self.collect_inputs(stage.inputs, task.inputs, task.buckets, copies)
                inputs += await self._access.stage_copies(saved)
            result = await self._run_stage(stage, self._describe_task(stage, task), inputs, saved)
        finally:
            self._execution.workspace.delete_parts(copies)
        return {(bucket, ""): [part] for bucket, part in result.parts.items()}, result.steps

    def _describe_task(self, stage: Compute, task: Task) -> Partition:
        layout, input_buckets = self._layout, {}
        for item, outputs in zip(stage.inputs, task.inputs, strict=True):
            indexes = {block.bucket for output in outputs for block in output.blocks}
            buckets = {b for i in indexes for b in list_block_buckets(i, layout.bucket_count)}
            if item.distribution == "hash" and not buckets.issubset(task.buckets):
                input_buckets[item.name] = task.buckets
        return Partition(
            task.buckets[0],
            layout.bucket_count,
            layout.graph.engine_version,
            input_buckets,
            layout.get_block_bytes(stage, task.buckets),
            layout.is_local(stage) and not stage.is_single,
        )

    def _group_fetched_rows(self, name: str) -> dict[str, list[StagedInput]]:
        by_owner = defaultdict(list)
        for item in self._staged_inputs:
            if item.fragment_name == name and item.part.byte_count:
                by_owner[item.owner].append(item)
        return by_owner

    async def _divide_staged_rows(self, exchange_name: str) -> ShuffleBlockParts:
        """Hash the rows as their owners would have, so that they need not be released again."""
        graph = self._layout.graph
        exchange = graph.get_task(exchange_name)
        assert isinstance(exchange, Exchange)
        name, by_owner = exchange.source_name, self._group_fetched_rows(exchange.source_name)
        all_keys = await self._resources.engine.find_hash_keys(
            self._execution.entry.contract.computation
        )
        keys = next(item for item in all_keys if item.fragment_name == name)
        query = Query(name, f"FROM {quote_identifier(name)}", graph.get_fragment(name).columns)
        hash_sql = format_fragment_hash(keys, exchange.layout)
        stage = Compute(exchange_name, (TaskInput(name, name, "split"),), (query,), hash_sql)
        partition = Partition(0, graph.partition_count, graph.engine_version)
        outputs = await gather_or_cancel(
            self._run_stage(stage, partition, items) for items in by_owner.values()
        )
        return {
            (bucket, owner): [part]
            for owner, result in zip(by_owner, outputs, strict=True)
            for bucket, part in result.parts.items()
        }

    async def _run_stage(
        self,
        stage: Compute,
        partition: Partition,
        inputs: Sequence[StagedInput],
        saved_steps: Mapping[str, StepInput] = {},
    ) -> TaskResult:
        layout, input_bytes = self._layout, count_input_bytes(inputs, saved_steps)
        with self._admission.create_reservation(self.priority) as reservation:
            async with self._queue_slots:
                memory_bytes, thread_count = await reservation.reserve_slots(input_bytes)
            check_retention(layout.saved_steps.values(), self._resources.environment.get_time())
            job = replace(
                create_job(self._execution, layout.graph, stage, inputs, memory_bytes),
                conditions=layout.constraints.conditions,
                saved_steps=dict(saved_steps),
                run_bytes=layout.byte_count,
                step_target=self._access.create_target() if stage.steps else None,
                thread_count_max=None if stage.is_single else thread_count,
            )
            return await self._execution.workspace.compute_task(job, partition)
