"""An `Engine` whose computations combine provenance instead of rows."""

import asyncio
from dataclasses import replace

from consentry.engine.interface import JobOutput, StagedPart
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.model.storage import Blob
from tests.simulation.alliance import planner
from tests.simulation.alliance.data import (
    FAILING_FUNCTION,
    RESULT_CHUNK_COUNT,
    Derived,
    create_chunk,
)
from tests.simulation.alliance.streams import Stream


class FakeWorkspace:
    def __init__(self, machine):
        self._machine = machine
        self._member = machine.node.member
        self._engine = machine.engine
        self._world = machine.world
        self._start_step = self._world.loop.step_count
        self._streams = []
        self._slices = {}
        self._is_closed = False

    async def pull(self, node, request, is_large=False):
        self._verify_open()
        stream = Stream(self._machine, self._world.machines[node], request)
        self._streams.append(stream)
        try:
            received = await stream.received
        except asyncio.CancelledError:  # A worker owns the socket, so the reset takes a while.
            self._world.loop.call_later(self._world.draw_work_delay(), stream.reset)
            raise
        part_id = self._machine.environment.create_id()
        self._slices[part_id] = received
        return StagedPart(part_id, 1)

    async def compute(self, job):
        self._verify_open()
        world, engine = self._world, self._engine
        world.report_event("compute", self._machine)
        if not all(map(engine.has_intermediate, job.intermediates.values())):
            raise UnavailableError("an intermediate is gone")
        sources = [world.derived[blob.blob_id] for blob in job.intermediates.values()]
        slices = [self._slices[item.part.part_id] for item in job.inputs]
        slices += [item for source in sources for item in source.slices]
        origin_ids = [key for source in sources for key in (*source.origin_ids, source.contract_id)]
        row_count = planner.get_row_count(job.plan)
        if self._streams:
            attempt = self._streams[0].attempt
        else:
            node = self._machine.node
            attempt = world.checker.find_attempt(node, job.parameters, self._start_step)
        derived = Derived(
            attempt.contract_id, attempt.run_id, tuple(slices), tuple(origin_ids), row_count
        )
        world.checker.observe_computation(derived, sources, self._machine, self._start_step)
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
        self._is_closed = True
        await self._world.sleep_in_worker()
        for stream in self._streams:
            stream.reset()

    def _store(self, derived):
        blob = Blob(self._machine.environment.create_id(), 1, "")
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

    async def create_plan(self, request):
        return planner.create_plan(request)

    async def create_reuse_plan(self, request):
        await self._machine.world.sleep_in_worker()
        return planner.create_reuse_plan(request)

    def serve_streams(self, handler):
        self.handler = handler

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
