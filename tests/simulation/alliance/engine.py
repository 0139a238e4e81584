"""An `Engine` whose computations combine provenance instead of rows."""

import asyncio
from dataclasses import replace

from msgspec import structs

from consentry.engine.interface import JobOutput, JoinKeys, ScanEstimate, StagedPart, StagedStream
from consentry.model.errors import (
    InvalidContractError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.storage import Blob
from tests.simulation.alliance import planner
from tests.simulation.alliance.data import (
    FAILING_FUNCTION,
    RESULT_CHUNK_COUNT,
    Derived,
    create_chunk,
)
from tests.simulation.alliance.streams import Stream, list_slices


def _get_bytes(world, item):
    return world.staged_bytes[item.table] / (item.count * item.hash_share[2])


class FakeWorkspace:
    def __init__(self, machine):
        self.machine = machine
        self._member = machine.node.member
        self._engine = machine.engine
        self._world = machine.world
        self._start_step = self._world.loop.step_count
        self.streams = []
        self._slices = {}
        self._is_closed = False

    async def pull(self, node, request, input_count=1, is_large=False, stalled=None):
        self._verify_open()
        stream = Stream(self.machine, self._world.machines[node], request, stalled)
        self.streams.append(stream)
        try:
            inputs, estimates = await stream.received
        except asyncio.CancelledError:  # A worker owns the socket, so the reset takes a while.
            self._world.loop.call_later(self._world.draw_work_delay(), stream.reset)
            raise
        return StagedStream(tuple(map(self._stage_part, inputs)), estimates)

    def _stage_part(self, slices):
        part_id = self.machine.environment.create_id()
        self._slices[part_id] = slices
        return StagedPart(part_id, int(sum(_get_bytes(self._world, item) for item in slices)))

    async def collect_keys(self, job):
        self._verify_open()
        world, attempt = self._world, self.streams[0].attempt
        slices = tuple(self._list_slices(job))
        derived = Derived(attempt.contract_id, attempt.run_id, slices, (), 1)
        world.checker.check_complete(derived, "join keys", [job.plan.fragments[0].table])
        await world.sleep_in_worker()
        self._verify_open()
        if world.random.random() < 0.1:  # Too many keys
            return None
        world.report_event("keys", self.machine)
        key_set_id = self.machine.environment.create_id()
        world.key_sets[key_set_id] = replace(derived, created_step=world.loop.step_count)
        return JoinKeys(key_set_id.encode(), 1)

    async def compute(self, job):
        self._verify_open()
        world, engine = self._world, self._engine
        world.report_event("compute", self.machine)
        if not all(map(engine.has_intermediate, job.intermediates.values())):
            raise UnavailableError("an intermediate is gone")
        sources = [world.derived[blob.blob_id] for blob in job.intermediates.values()]
        partials = [world.derived[blob.blob_id] for blob in job.partials]
        slices = self._list_slices(job)
        slices += [item for source in (*sources, *partials) for item in source.slices]
        origin_ids = [key for source in sources for key in (*source.origin_ids, source.contract_id)]
        row_count = planner.get_row_count(job.plan)
        if self.streams:
            attempt = self.streams[0].attempt
        else:
            node, run_ids = self.machine.node, [item.run_id for item in partials]
            attempt = world.checker.find_attempt(node, job.parameters, self._start_step, run_ids)
        derived = Derived(
            attempt.contract_id, attempt.run_id, tuple(slices), tuple(origin_ids), row_count
        )
        if job.is_partial:
            derived = self._create_partial(derived, job.plan, attempt.partition.index)
        world.checker.observe_computation(
            derived, sources, partials, self.machine, self._start_step
        )
        await world.sleep_in_worker()
        self._verify_open()
        if job.function == FAILING_FUNCTION:
            raise RefusedError(RefusalReason.EXECUTION_FAILED, self._member, "the function failed")
        if row_count > (job.conditions.max_result_rows or row_count):
            raise RefusedError(RefusalReason.POSTCONDITION_FAILED, self._member, "too many rows")
        steps = {step.name: self._store(derived) for step in job.plan.steps}
        engine.intermediate_ids.update(blob.blob_id for blob in steps.values())
        return JobOutput(self._store(derived), row_count, steps)

    async def close(self):
        await self.stop()

    async def stop(self):
        self._is_closed = True
        await self._world.sleep_in_worker()
        for stream in self.streams:
            stream.reset()

    def _list_slices(self, job):
        return [item for staged in job.inputs for item in self._slices[staged.part.part_id]]

    def _create_partial(self, derived, plan, partition_index):
        """Every partition needs all rows of a broadcast table. The first accounts for them."""
        tables = planner.list_broadcast_tables(plan)
        copies = [item for item in derived.slices if item.table in tables]
        self._world.checker.check_complete(replace(derived, slices=copies), "a broadcast", tables)
        slices = [item for item in derived.slices if partition_index == 0 or item not in copies]
        return replace(derived, slices=tuple(slices), is_partial=True)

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
        self.intermediate_ids = set()

    async def find_tables(self, queries):
        return planner.find_tables(queries)

    async def check_draft(self, request, parameters):
        return False

    async def create_plan(self, request):
        return planner.create_plan(request)

    async def create_reuse_plan(self, request):
        await self._machine.world.sleep_in_worker()
        return planner.create_reuse_plan(request)

    async def create_partition_plans(self, request, measures_groups):
        await self._machine.world.sleep_in_worker()
        version = self._machine.world.engine_versions.get(self._machine.node, "1")
        return planner.create_partition_plans(request, version)

    async def find_form_defect(self, request):
        return None

    async def check_postconditions(self, statements, result_columns):
        if statements:
            raise InvalidContractError("the simulated planner accepts no postcondition")

    async def estimate_scan(self, scan):
        """Each part takes so long to filter that it merits a stripe."""
        await self._machine.world.sleep_in_worker()
        part_bytes = _get_bytes(self._machine.world, list_slices(scan)[0])
        return structs.replace(
            scan, estimate=ScanEstimate((1,) * len(scan.parts), 1 << 30, part_bytes)
        )

    def serve_streams(self, handler):
        self.handler = handler

    def preconnect(self, node, stream_count):
        """Simulated streams need no connection."""

    def is_path_stalled(self, node):
        return False

    def prestart_template(self):
        return False

    def create_workspace(self):
        return FakeWorkspace(self._machine)

    async def read_result(self, result, chunk_index):
        self._machine.world.report_event("read", self._machine)
        await self._machine.world.sleep_in_worker()
        return create_chunk(result.blob_id, chunk_index), chunk_index >= RESULT_CHUNK_COUNT - 1

    def has_intermediate(self, intermediate):
        return intermediate.blob_id in self.intermediate_ids

    async def delete_intermediate(self, intermediate):
        self.intermediate_ids.discard(intermediate.blob_id)
