"""The production `Engine`: wires the pools of planner, task, stream and compute workers."""

import resource
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar, cast

from consentry.consent.resources.data import TableResources
from consentry.contracts.draft_checks import ConstantCheck
from consentry.contracts.shapes import ShapePlan, ShapeRequest
from consentry.engine.memo import Memo
from consentry.engine.planners import Planners
from consentry.engine.workspace import AttemptWorkspace
from consentry.escrow.compute.runner import JobRunner
from consentry.escrow.store.object_files import open_object_files
from consentry.escrow.store.output_files import OutputFiles
from consentry.escrow.store.step_store import FileStepStore
from consentry.ir.graph import StagePlan
from consentry.ir.plan import (
    Column,
    FormRequest,
    Parameter,
    Plan,
    PlanRequest,
    ReuseRequest,
)
from consentry.ir.scans import KeySet
from consentry.ir.stages import FragmentKeys, StageRequest
from consentry.model.encoding import encode
from consentry.model.errors import InvalidRequestError, UnavailableError
from consentry.model.identity import NodeId
from consentry.owner.replica_scans import ReplicaScans
from consentry.owner.scan.outgoing import StreamServer
from consentry.owner.scan.scanners import Scanners
from consentry.runtime.environment import Environment
from consentry.runtime.priority import Priority, PrioritySemaphore, get_current_requester
from consentry.streams.incoming import StreamClient
from consentry.wire.storage import Blob, ResultPartition
from consentry.workers.config import EngineConfig
from consentry.workers.encryption import ObjectReader
from consentry.workers.fork_server import ForkServer
from consentry.workers.handle import Worker
from consentry.workers.interface import JoinKeys, OutgoingStream, Scan, Workspace
from consentry.workers.messages import StreamSettings
from consentry.workers.pools import ExclusivePool
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Supervisor

ResultT = TypeVar("ResultT")

_PLAN_CACHE_BYTES = 4 << 20
_TASK_WORKER_COUNT = 4
_TASK_IDLE_TIMEOUT_SECONDS = 5.0
# These read and write the member's own tables. Analysts' frames and results cannot delay them.
_TABLE_TASK_MODULES = ("tables.parquet_tasks:", "tables.mutation_tasks:", "tables.upsert_tasks:")

_PRECONDITIONS = "policy.preconditions"  # Compiling a contract's CEL can take seconds.


class WorkerEngine:
    def __init__(
        self, environment: Environment, config: EngineConfig, fork_server: ForkServer | None = None
    ) -> None:
        """`fork_server` may be shared with other nodes. Without it the node starts its own."""
        self._environment = environment
        self._config = config
        self._spawner = Spawner(config, fork_server)
        self._supervisor = Supervisor(config)
        self._planners = Planners(self._create_planner, config.idle_timeout_seconds)
        spawn_task_worker = partial(self._spawner.spawn, "task")
        self._task_workers, self._table_workers = (
            ExclusivePool(spawn_task_worker, _TASK_WORKER_COUNT, _TASK_IDLE_TIMEOUT_SECONDS)
            for _ in range(2)
        )
        self._plans = Memo(_PLAN_CACHE_BYTES)
        self._scanners = Scanners(environment.member, config, self._spawner, self._supervisor)
        self._server = StreamServer(
            config, self._scanners, self._create_sender, self._spawner.get_workers
        )
        self._client = StreamClient(config, environment.roster, self._create_receiver)
        self._runner = JobRunner(environment, config, self._spawner, self._supervisor)
        self._outputs = OutputFiles(config, self._spawner)
        self.steps = FileStepStore(config)
        self.spill_directory = config.spill_directory  # Emptied at each start
        self._members = tuple(environment.roster)
        environment.roster.add_listener(self._apply_roster)

    async def start(self, host: str, port: int) -> int:
        """Wait for the workers of earlier boots, listen for streams, and return the port."""
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        await self._spawner.start()
        return self._server.start(host, port)

    async def stop(self) -> None:
        await self._server.stop()
        self._client.stop()
        await self._spawner.stop()

    def get_sandbox_error(self) -> str | None:
        """Return why this node can run no plan, scan or job, if that is so."""
        error = self._spawner.sandbox_error
        return None if error is None else str(error)

    def get_scan_cache_hit_count(self) -> int:
        return self._scanners.cache.hit_count

    def get_offloaded_task_count(self) -> int:
        return self._scanners.offloader.offloaded_count

    def create_replica_scans(self, resources: TableResources) -> ReplicaScans:
        directory, slow_streams = self._config.blob_directory, self._server.slow_streams
        return ReplicaScans(resources, self._scanners, self._client, directory, slow_streams)

    def get_planner_call_counts(self) -> dict[str, int]:
        return self._planners.total_counts

    def get_queues(self) -> dict[str, PrioritySemaphore]:
        return {
            "planners": self._planners.quick_lane,
            "planner_batches": self._planners.pipeline.slots,
            "slow_planners": self._planners.slow_lane,
            "scanners": self._scanners.pool.slots,
            "small_tables": self._scanners.small_table_pool.slots,
            "bulk_scans": self._scanners.bulk_slots,
            "link": self._server.link.slots,
            "workers": self._runner.pools.small_pool.slots,
            "medium_workers": self._runner.pools.medium_pool.slots,
            "large_workers": self._runner.pools.large_pool.slots,
        }

    def reload_certificate(self) -> None:
        """Make the stream workers use the current certificate and roster for new connections."""
        for worker in self._server.senders.get_workers() + self._client.get_workers():
            self._configure_tls(worker)

    async def find_tables(
        self, queries: tuple[tuple[str, str], ...]
    ) -> list[tuple[str | None, str]]:
        return list(await self._plan("find_tables", (queries,), list[tuple[str | None, str]]))

    async def plan_shape(self, shape: ShapeRequest, has_draft_checks: bool) -> ShapePlan:
        shape_plan = await self._plan("plan_shape", (shape, has_draft_checks), ShapePlan)
        return cast("ShapePlan", shape_plan)

    async def check_constants(
        self, checks: tuple[ConstantCheck, ...], parameters: tuple[Parameter, ...]
    ) -> None:
        if names := {name for check in checks for name in check.parameter_names}:
            used = [parameter for parameter in parameters if parameter.name.lower() in names]
            await self._plan("run_checks", (checks, used), None)

    async def create_plan(self, request: PlanRequest) -> Plan:
        return cast("Plan", await self._plan("create_plan", (request,), Plan))

    async def check_parameter_values(
        self, request: PlanRequest, parameters: tuple[Parameter, ...]
    ) -> None:
        await self._plan("check_parameter_values", (request, parameters), None)

    async def create_reuse_plan(self, request: ReuseRequest) -> Plan | None:
        return cast("Plan | None", await self._plan("create_reuse_plan", (request,), Plan | None))

    async def create_stage_plan(self, request: StageRequest) -> StagePlan | None:
        plan = await self._plan("create_stage_plan", (request,), StagePlan | None)
        return cast("StagePlan | None", plan)

    async def find_hash_keys(self, request: PlanRequest) -> tuple[FragmentKeys, ...]:
        return tuple(await self._plan("find_hash_keys", (request,), list[FragmentKeys]))

    async def find_variable_binding(
        self, request: PlanRequest, owners: tuple[str, ...]
    ) -> str | None:
        return cast(
            "str | None", await self._plan("find_variable_binding", (request, owners), str | None)
        )

    async def find_aggregation_violation(self, request: FormRequest) -> str | None:
        return cast(
            "str | None", await self._plan("find_aggregation_violation", (request,), str | None)
        )

    async def find_filtered_tables(self, request: PlanRequest) -> list[tuple[str | None, str]]:
        result_type = list[tuple[str | None, str]]
        return list(await self._plan("find_filtered_tables", (request,), result_type))

    async def find_parameter_conversions(self, request: PlanRequest) -> dict[str, list[str]]:
        return dict(
            await self._plan("find_parameter_conversions", (request,), dict[str, list[str]])
        )

    async def check_preconditions(self, expressions: tuple[str, ...], tables: list[str]) -> None:
        if expressions:
            await self._plan("check_preconditions", (expressions, tables), None, _PRECONDITIONS)

    async def find_failed_precondition(
        self, expressions: tuple[str, ...], row_counts: dict[str, list[int]]
    ) -> str | None:
        expression: str | None = await self._plan(
            "evaluate_preconditions", (expressions, row_counts), str | None, _PRECONDITIONS
        )
        return expression

    async def check_postconditions(
        self,
        statements: tuple[str, ...],
        result_columns: tuple[Column, ...] | None,
        token_indexes: tuple[int, ...] = (),
    ) -> None:
        if statements:
            await self._plan(
                "check_postconditions", (statements, result_columns, token_indexes), None
            )

    async def estimate_scan(self, scan: Scan) -> Scan:
        return await self._scanners.estimate_scan(scan)

    async def count_rows(self, scan: Scan) -> int:
        return await self._scanners.count_rows(scan)

    async def collect_own_keys(
        self, scan: Scan, key_set: KeySet, target_bytes: float
    ) -> JoinKeys | None:
        return await self._scanners.collect_own_keys(scan, key_set, target_bytes)

    async def run_task(
        self, function: str, arguments: tuple[object, ...], result_type: type[ResultT]
    ) -> ResultT:
        priority = Priority(get_current_requester())
        is_table_task = function.startswith(_TABLE_TASK_MODULES)
        pool = self._table_workers if is_table_task else self._task_workers
        async with pool.acquire(priority=priority) as worker:
            return await worker.call(function, arguments, result_type)

    def serve_streams(self, handler: Callable[[OutgoingStream, bytes], Awaitable[None]]) -> None:
        self._server.handler = handler

    def preconnect(self, node: NodeId, stream_count: int) -> None:
        self._client.preconnect(node, stream_count)

    def is_path_stalled(self, node: NodeId) -> bool:
        return self._client.is_path_stalled(node)

    def prestart_fork_server(self) -> bool:
        return self._spawner.prestart_fork_server()

    def create_workspace(self) -> Workspace:
        self._spawner.check_sandbox()
        self._runner.pools.small_pool.prestart()
        return AttemptWorkspace(self._client, self._runner, self._supervisor, self._outputs)

    async def read_result(
        self, result: Blob, chunk_index: int, partition: ResultPartition | None = None
    ) -> tuple[bytes, bool]:
        try:
            with open_object_files(self._config) as files:
                reader = ObjectReader(files.open_result(result.blob_id, "r"))
                return reader.read_chunk(chunk_index, partition)
        except IndexError:
            raise InvalidRequestError(f"chunk_index={chunk_index} is out of range") from None
        except OSError as error:
            raise UnavailableError(f"cannot read the stored result: {error.strerror}") from error

    async def _plan(
        self,
        name: str,
        arguments: tuple[object, ...],
        result_type: Any,
        module: str = "planner.api",
    ) -> Any:
        function = f"{module}:{name}"
        call_planner = partial(self._planners.call, function, arguments, result_type)
        return await self._plans.get(encode((name, arguments)), call_planner)

    async def _create_planner(self) -> Worker:
        self._spawner.check_sandbox()
        worker = await self._spawner.spawn("planner")
        return await self._spawner.prepare_worker(worker, "engine.worker_main:prepare_planner", ())

    async def _create_sender(self) -> Worker:
        self._spawner.check_sandbox()
        self._scanners.small_table_pool.prestart()
        return self._configure_tls(await self._spawner.spawn("sender", is_concurrent=True))

    async def _create_receiver(self) -> Worker:
        return self._configure_tls(await self._spawner.spawn("receiver", is_concurrent=True))

    def _configure_tls(self, worker: Worker) -> Worker:
        """A worker starts calls in order, so later calls need not wait for this reply."""
        settings = StreamSettings(
            self._environment.member,
            str(self._config.certificate_file),
            str(self._config.key_file),
            self._members,
        )
        worker.call("streams.protocol:configure_tls", (settings,), None).cancel()
        return worker

    def _apply_roster(self) -> None:
        previous, self._members = self._members, tuple(self._environment.roster)
        self.reload_certificate()
        current = {(member.name, member.nodes): member for member in self._members}
        changed_members = {
            old.name
            for old in previous
            if not ((new := current.get((old.name, old.nodes))) and new.keeps_connections_of(old))
        }
        if changed_members:
            self._server.disconnect_members(changed_members)
            self._client.disconnect_members(changed_members)
