"""An `Engine` whose computations combine provenance instead of rows."""

import asyncio
import math
import zlib
from collections import defaultdict
from dataclasses import replace

import msgspec
from msgspec import structs

from consentry.contracts.draft_checks import DraftChecks
from consentry.contracts.shapes import ShapePlan
from consentry.model.errors import (
    InvalidContractError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.policy import preconditions
from consentry.wire.storage import Blob, ResultPartition
from consentry.workers.interface import (
    JobOutput,
    JoinKeys,
    ScanEstimate,
    SpooledInput,
    StagedStream,
    TaskResult,
)
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.data import (
    FAILING_FUNCTION,
    RESULT_CHUNK_COUNT,
    TABLES,
    Derived,
    Rows,
    create_chunk,
    select_bucket,
)
from tests.support.simulator.alliance.streams import Stream, check_engine_version, list_slices


def _get_bytes(world, item):
    table_bytes = world.staged_bytes[item.table] * world.size_factors.get(item.owner, 1)
    return table_bytes / (item.count * item.hash_share[2])


class FakeWorkspace:
    def __init__(self, machine):
        self.machine = machine
        self._member = machine.node.member
        self._engine = machine.engine
        self._world = machine.world
        self._start_step = self._world.loop.step_count
        self.attempt = None
        self.streams = []
        self._parts = {}  # Lists of `Rows`, by part id
        self._is_closed = False
        self._attached = []  # The results that the attempt has read

    async def pull(self, node, request, input_count=1, is_large=False, stalled=None, file_count=1):
        self._verify_open()
        stream = Stream(self.machine, self._world.machines[node], request, stalled)
        self.streams.append(stream)
        try:
            inputs, estimates = await stream.received
        except asyncio.CancelledError:  # A worker owns the socket, so the reset takes a while.
            self._world.loop.call_later(self._world.draw_work_delay(), stream.reset)
            raise
        return StagedStream(tuple(map(self._stage_part, inputs)), estimates, stream.keys)

    def _stage_part(self, rows):
        part_id = self.machine.environment.create_id()
        self._parts[part_id] = rows
        slices = [piece for item in rows for piece in item.slices]
        byte_count = math.ceil(sum(_get_bytes(self._world, s) for s in slices))
        return SpooledInput(part_id, byte_count)

    async def write_outputs(self, parts, outputs, piece_id, bytes_max, priority):
        self._world.report_event("load", self.machine)
        await self._world.sleep_in_worker()
        self._verify_open()
        return self._engine.steps.write_outputs(
            self._list_rows(parts), outputs, piece_id, bytes_max
        )

    async def merge_outputs(self, parts, outputs, copies, priority):
        self._world.report_event("load", self.machine)
        await self._world.sleep_in_worker()
        self._verify_open()
        inputs = self._list_rows(parts)
        records = {name: self._list_rows([part]) for name, part in copies.items()}
        for index, output in enumerate(outputs):
            if (slices := self._engine.steps.decrypt_output(output, records)) is None:
                return index
            rows = inputs[output.input_index]
            numbers = rows.part_numbers + (output.part_number,) * len(slices)
            slices, numbers = zip(
                *sorted(zip(rows.slices + slices, numbers, strict=True)), strict=True
            )
            inputs[output.input_index] = Rows(rows.attempt, slices, part_numbers=numbers)
        self.delete_parts(parts)
        return tuple(self._stage_part([rows]) for rows in inputs)

    async def send_parts(self, stream, groups, priority):
        self._verify_open()
        self.streams.append(stream)
        await stream.send_parts([self._list_rows(group) for group in groups])

    def delete_parts(self, parts):
        for part in parts:
            self._parts.pop(part.part_id, None)

    async def compute_task(self, job, task):
        """The task of bucket 0 accounts for the rows of a broadcast."""
        self._verify_open()
        world, stage, attempt = self._world, job.task, self.attempt
        if job.attached is not None:
            self._attached += [
                world.derived[blob.blob_id] for blob in [job.attached.result] if blob
            ]
            return TaskResult({}, {})
        check_engine_version(self.machine, task.engine_version)
        world.report_event("task", self.machine)
        inputs = {
            item.name: self._list_rows(s.part for s in job.inputs if s.fragment_name == item.name)
            for item in stage.inputs
        }
        for name in job.saved_steps:
            inputs[name] = self._read_step(job, name, attempt)
        for name, buckets in task.input_buckets.items():
            inputs[name] = [rows for rows in inputs[name] if rows.bucket in buckets]
            world.counts["filtered pieces"] += 1
        world.checker.observe_task(attempt, stage, inputs, self.machine)
        outputs, count = defaultdict(list), task.bucket_count
        levels = range((count & -count).bit_length() if task.block_bytes and stage.hash_sql else 1)
        level = world.random.choice(levels)
        for item in stage.inputs:
            if item.distribution != "broadcast" or task.first_bucket == 0:
                for rows in inputs[item.name]:
                    for bucket, piece in self._route_slices(stage, task, rows.slices):
                        index = level * count + bucket % (count >> level)
                        outputs[index].append(
                            Rows(rows.attempt, (piece,), bucket=bucket, piece_ids=rows.piece_ids)
                        )
        await world.sleep_in_worker()
        self._verify_open()
        derived = self._derive(attempt, [rows for items in outputs.values() for rows in items], 0)
        return TaskResult(
            {bucket: self._stage_part(rows) for bucket, rows in outputs.items()},
            {step.name: (self._write_piece(job, derived),) for step in stage.steps},
        )

    def _read_step(self, job, name, attempt):
        return [
            Rows(attempt, self._world.step_pieces[key].derived.slices, piece_ids=(key,))
            for key in self._engine.steps.read_pieces(job, job.saved_steps[name])
        ]

    def _list_sources(self, inputs):
        piece_ids = dict.fromkeys(key for rows in inputs for key in rows.piece_ids)
        return [self._world.step_pieces[key].derived for key in piece_ids]

    def _derive(self, attempt, inputs, row_count):
        slices = tuple(item for rows in inputs for item in rows.slices)
        sources = [*self._list_sources(inputs), *self._attached]
        attached = tuple(item for s in self._attached for item in s.slices + s.attached_slices)
        origin_ids = dict.fromkeys(key for s in sources for key in (*s.origin_ids, s.contract_id))
        return Derived(
            attempt.contract_id,
            attempt.run_id,
            slices,
            tuple(origin_ids),
            row_count,
            attached_slices=attached,
        )

    def _write_piece(self, job, derived):
        byte_count = math.ceil(sum(_get_bytes(self._world, item) for item in derived.slices))
        return self._engine.steps.write_piece(job.step_target, derived, byte_count)

    def _route_slices(self, stage, task, slices):
        count = task.bucket_count
        for item in slices:
            if stage.hash_sql is None:
                yield task.first_bucket, item
            elif stage.name.startswith("_fragment"):  # Rows that their owner did not hash
                for bucket in range(count):
                    yield bucket, *select_bucket([item], stage.hash_sql, bucket, count)
            elif stage.is_deterministic:
                yield zlib.crc32(repr(item).encode()) % count, item
            else:
                yield self._world.random.randrange(count), item

    async def collect_keys(self, job):
        self._verify_open()
        world, attempt = self._world, self.streams[0].attempt
        slices = tuple(self._list_slices(job))
        derived = Derived(attempt.contract_id, attempt.run_id, slices, (), 1)
        tables = [TABLES[int(item.name.split("_")[2])] for item in job.task.inputs]
        world.checker.check_complete(derived, "keys", tables)
        await world.sleep_in_worker()
        self._verify_open()
        if len(job.task.inputs) > 1:  # The check of a local join
            return JoinKeys(b"", int(world.checker.has_foreign_reference))
        if world.random.random() < 0.1:  # Too many keys
            return None
        world.report_event("keys", self.machine)
        key_set_id = self.machine.environment.create_id()
        world.key_sets[key_set_id] = replace(derived, created_step=world.loop.step_count)
        return JoinKeys(key_set_id.encode(), 1)

    async def compute(self, job):
        self._verify_open()
        world = self._world
        world.report_event("compute", self.machine)
        inputs = self._list_rows(staged.part for staged in job.inputs)
        attempt, row_count = self.attempt, planner.get_row_count(job.task)
        inputs += [rows for name in job.saved_steps for rows in self._read_step(job, name, attempt)]
        derived, sources = self._derive(attempt, inputs, row_count), self._list_sources(inputs)
        world.checker.observe_computation(
            attempt, derived, sources, inputs, self.machine, self._start_step
        )
        await world.sleep_in_worker()
        self._verify_open()
        if job.function == FAILING_FUNCTION:
            raise RefusedError(RefusalReason.EXECUTION_FAILED, self._member, "the function failed")
        if row_count > (job.conditions.max_result_rows or row_count):
            raise RefusedError(RefusalReason.POSTCONDITION_FAILED, self._member, "too many rows")
        steps = {step.name: self._write_piece(job, derived) for step in job.task.steps}
        for item in world.step_pieces.values():  # A step's retention starts when its run ends
            if item.derived.run_id == derived.run_id:
                item.derived = replace(item.derived, created_at=world.loop.now)
        members = partitioning.members if (partitioning := job.result_check.partitioning) else ()
        partitions = {member: ResultPartition(index, 1) for index, member in enumerate(members)}
        return JobOutput(self._store(derived), row_count, steps, partitions)

    async def close(self):
        await self.stop()

    async def stop(self):
        self._is_closed = True
        await self._world.sleep_in_worker()
        for stream in self.streams:
            stream.reset()

    def _list_rows(self, parts):
        try:
            return [rows for part in parts for rows in self._parts[part.part_id]]
        except KeyError:
            raise UnavailableError("a staged part was deleted") from None

    def _list_slices(self, job):
        inputs = self._list_rows(staged.part for staged in job.inputs)
        return [item for rows in inputs for item in rows.slices]

    def _store(self, derived):
        blob = Blob(self.machine.environment.create_id(), 1, "")
        self._world.derived[blob.blob_id] = replace(derived, created_at=self._world.loop.now)
        return blob

    def _verify_open(self):
        if self._is_closed:
            raise UnavailableError("the workspace is closed")


class FakeEngine:
    def __init__(self, machine):
        self._machine = machine
        self.handler = None
        self.streams = {}  # Outgoing
        self.stalled_nodes = set()  # Never iterated
        self.steps = machine.step_store
        self._unbound_workspace = None

    async def find_tables(self, queries):
        return planner.find_tables(queries)

    async def plan_shape(self, shape, has_draft_checks):
        if shape.sentinels:
            return ShapePlan(rejected_sentinels=frozenset(shape.sentinels))
        checks = DraftChecks((), False, planner.find_tables(shape.request.queries))
        plan = await self.create_plan(shape.request)
        return ShapePlan(msgspec.json.encode(plan), msgspec.json.encode(checks))

    async def check_constants(self, checks, parameters):
        """The simulated planner finds no constant."""

    async def create_plan(self, request):
        return planner.create_plan(request)

    async def check_parameter_values(self, request, parameters):
        planner.check_parameter_values(request, parameters)

    async def create_reuse_plan(self, request):
        await self._machine.world.sleep_in_worker()
        return planner.create_reuse_plan(request)

    async def create_stage_plan(self, request):
        await self._machine.world.sleep_in_worker()
        version = self._machine.world.engine_versions.get(self._machine.node, "1")
        return planner.create_stage_plan(request, version)

    async def find_hash_keys(self, request):
        return planner.find_hash_keys(request)

    async def find_variable_binding(self, request, owners):
        return None

    async def find_aggregation_violation(self, request):
        return None

    async def find_parameter_conversions(self, request):
        return {}

    async def find_filtered_tables(self, request):
        return []

    async def check_preconditions(self, expressions, tables):
        preconditions.check_preconditions(expressions, tables)

    async def find_failed_precondition(self, expressions, row_counts):
        return preconditions.evaluate_preconditions(expressions, row_counts)

    async def check_postconditions(self, statements, result_columns, token_indexes=()):
        if statements:
            raise InvalidContractError("the simulated planner accepts no postcondition")

    async def estimate_scan(self, scan):
        """Each part takes so long to filter that it merits a part range."""
        await self._machine.world.sleep_in_worker()
        part_bytes = _get_bytes(self._machine.world, list_slices(scan)[0])
        return structs.replace(
            scan, estimate=ScanEstimate((1,) * len(scan.parts), 1 << 30, part_bytes)
        )

    async def count_rows(self, scan):
        """Each part has one row that passes the row filter."""
        await self._machine.world.sleep_in_worker()
        return len(scan.parts)

    async def collect_own_keys(self, scan, keys_sql, target_bytes):
        world = self._machine.world
        await world.sleep_in_worker()
        world.checker.observe_own_keys(list_slices(scan))
        return None if world.random.random() < 0.1 else JoinKeys(b"[]", 0)

    async def run_task(self, function, arguments, result_type):
        assert function.endswith(":describe_result")
        return planner.COLUMNS

    def serve_streams(self, handler):
        self.handler = handler

    def preconnect(self, node, stream_count):
        """Simulated streams need no connection."""

    def is_path_stalled(self, node):
        if self._machine.world.network.is_data_reachable(node, self._machine.node):
            self.stalled_nodes.discard(node)
        return node in self.stalled_nodes

    def prestart_fork_server(self):
        return False

    def create_workspace(self):
        self._unbound_workspace = FakeWorkspace(self._machine)
        return self._unbound_workspace

    def bind_workspace(self, attempt):
        if self._unbound_workspace is not None:
            self._unbound_workspace.attempt, self._unbound_workspace = attempt, None

    async def read_result(self, result, chunk_index, partition=None):
        self._machine.world.report_event("read", self._machine)
        await self._machine.world.sleep_in_worker()
        return create_chunk(
            result.blob_id, chunk_index, partition
        ), chunk_index >= RESULT_CHUNK_COUNT - 1
