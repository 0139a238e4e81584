"""Engines of several members in one process, with real workers and sockets."""

import asyncio
import contextlib
import functools
import os
import random
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.engine.service import WorkerEngine
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.scans import Output, ScanExpression, ScanSpec
from consentry.model.encoding import compute_digest, decode, encode
from consentry.model.identity import MemberInfo, NodeAddress, NodeId, Roster
from consentry.model.part_files import PartFile
from consentry.node.certificates import create_authority, issue_node_certificate
from consentry.owner.scan.evaluation import iter_segments
from consentry.planner.api import create_plan
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import gather_or_cancel
from consentry.streams.codec.segments import decode_segment
from consentry.tables.blob_files import compute_checksums
from consentry.wire.contract import Conditions
from consentry.workers.config import EngineConfig
from consentry.workers.interface import Job, Scan, StagedInput, StepTarget
from tests.support.task_graphs import describe_job


@dataclass
class Member:
    node: NodeId
    config: EngineConfig
    environment: Environment
    engine: WorkerEngine

    @property
    def name(self):
        return self.node.member

    def write_part(self, sql, name="part"):
        path = self.config.blob_directory / name
        duckdb.sql(f"COPY ({sql}) TO '{path}' (FORMAT parquet)")
        return str(path)

    def get_part_paths(self):
        return tuple(map(str, sorted(self.config.blob_directory.glob("part*"))))


async def send_requested_scan(stream, request):
    await stream.send([decode(request, Scan)])


def create_member(directory: Path, name, roster, fork_server, **options):
    authority = create_authority(name)
    key_pair = issue_node_certificate(authority, 0, ["127.0.0.1"])
    (directory / "blobs").mkdir(parents=True)
    key_file = directory / "node.pem"
    key_file.write_text(key_pair.certificate_pem + key_pair.key_pem)
    defaults = {"thread_count": 2, "memory_bytes": 2 << 30, "job_count": 2}
    config = EngineConfig(
        directory=directory / "engine",
        blob_directory=directory / "blobs",
        certificate_file=key_file,
        key_file=key_file,
        **defaults | {"storage_key": os.urandom(32)} | options,
    )
    node = NodeId(name, 0)
    environment = Environment(node, "boot", roster, time.time, random.SystemRandom())
    member = Member(node, config, environment, WorkerEngine(environment, config, fork_server))
    return member, MemberInfo(name, authority.certificate_pem, b"", ())


@contextlib.asynccontextmanager
async def run_members(directory, fork_server, owner_count=1, **options):
    """Yield the escrow and the owners. An owner sends whichever scan a request encodes."""
    members, infos = [], []
    async with contextlib.AsyncExitStack() as stack:
        for name in ["escrow", *(f"bank_{index:02}" for index in range(1, owner_count + 1))]:
            member, info = create_member(directory / name, name, Roster([]), fork_server, **options)
            port = await member.engine.start("127.0.0.1", 0)
            stack.push_async_callback(member.engine.stop)
            member.engine.serve_streams(send_requested_scan)
            members.append(member)
            infos.append(replace(info, nodes=(NodeAddress("", f"127.0.0.1:{port}"),)))
        for member in members:
            member.environment.roster.replace_members(infos)
        yield members[0], members[1:]


def create_scan(sql, columns=(("n", "BIGINT"),)):
    """Return a scan that outputs any query, such as one that never ends, over an empty table."""
    columns = tuple(Column(*column) for column in columns)
    # The comment removes the rest of the statement that the spec renders.
    first = Output(columns[0], ScanExpression(f"* FROM ({sql}) --", columns[0].type))
    return Scan(ScanSpec("t", (first, *map(Output, columns[1:])), ()), (), columns, ())


def plan_scan(sql, *paths, parameters=None, columns=None):
    """Return the planner's scan for `sql`, in which `alliance.t` has the Parquet files `paths`."""
    parameters = create_parameters(parameters or {})
    columns = columns or describe_part(str(paths[0]))
    types = tuple((item.name, item.type) for item in parameters if f"${item.name}" in sql)
    plan = create_plan(PlanRequest((("sql", sql),), (TableSchema(None, "t", columns),), types))
    spec = plan.fragments[-1].apply_reduction().spec
    return Scan(spec, parameters, columns, create_part_files(*paths))


def create_part_files(*paths):
    """Return the files as a node describes them. Each version of a file is hashed once."""
    return tuple(_hash_part(str(path), os.stat(path).st_ctime_ns) for path in paths)


@functools.cache
def _hash_part(path, *version):
    checksum, block_checksums = compute_checksums(Path(path))
    return PartFile(compute_digest((path, checksum)), path, os.path.getsize(path), block_checksums)


def describe_part(path):
    relation = duckdb.read_parquet(path)
    return tuple(map(Column, relation.columns, map(str, relation.types)))


def select_value(scan, sql):
    """Return `scan` with the one output `n`, which is any expression over the table's columns."""
    names = tuple(column.name for column in scan.table_columns)
    output = Output(Column("n", "BIGINT"), ScanExpression(sql, "BIGINT", names))
    return replace(scan, spec=replace(scan.spec, outputs=(output,)))


def read_scan(scan):
    """Run `scan` in this process, and return its rows, or None if it has none."""
    segments = iter_segments(scan, "bank_01", is_compressed=False)
    batches = [decode_segment(item, bytes(data)) for item, data in segments]
    return pyarrow.Table.from_batches(batches) if batches else None


async def stage_job(escrow, owners, workspace, sql, *, parameters=None, saved_steps=(), **options):
    """Plan `sql` over the table `alliance.t`, pull its fragments, and return the job."""
    parameters = create_parameters(parameters or {})
    columns = options.pop("columns", None) or describe_part(owners[0].get_part_paths()[0])
    request = PlanRequest(
        tuple(sql.items()) if isinstance(sql, dict) else (("sql", sql),),
        (TableSchema(None, "t", columns),),
        tuple((item.name, item.type) for item in parameters if f"${item.name}" in str(sql)),
        saved_steps,
        group_guard=options.pop("group_guard", None),
    )
    is_large = options.pop("is_large", False)
    plan = await escrow.engine.create_plan(request)

    async def pull(fragment, owner):
        scan = Scan(fragment.spec, parameters, columns, create_part_files(*owner.get_part_paths()))
        stream = await workspace.pull(owner.node, encode(scan), is_large=is_large)
        return StagedInput(fragment.name, owner.name, *stream.parts)

    inputs = await gather_or_cancel(
        pull(fragment, owner) for owner in owners for fragment in plan.fragments
    )
    defaults = {"function": None, "conditions": Conditions(), "memory_bytes": 1 << 30}
    return Job(
        parameters=parameters,
        inputs=tuple(inputs),
        saved_steps={},
        step_target=StepTarget(b"k" * 32, "run"),
        **describe_job(plan, **defaults | options),
    )


async def read_result(member, blob):
    chunks, is_last = [], False
    while not is_last:
        chunk, is_last = await member.engine.read_result(blob, len(chunks))
        chunks.append(chunk)
    return pyarrow.ipc.open_stream(b"".join(chunks)).read_all()


@contextlib.asynccontextmanager
async def open_workspace(member):
    workspace = member.engine.create_workspace()
    try:
        yield workspace
    finally:
        await workspace.close()


async def run_analysis(escrow, owners, sql, **options):
    async with open_workspace(escrow) as workspace:
        output = await workspace.compute(await stage_job(escrow, owners, workspace, sql, **options))
    return await read_result(escrow, output.result)


def create_pooled_view(connection, owners):
    union = " UNION ALL ".join(
        f"SELECT *, '{owner.name}' AS _owner FROM read_parquet({list(owner.get_part_paths())})"
        for owner in owners
    )
    connection.execute(
        f"SET TimeZone = 'UTC'; CREATE SCHEMA alliance; CREATE VIEW alliance.t AS {union}"
    )


def run_pooled(owners, sql, parameters=None):
    with duckdb.connect(config={"threads": 2}) as connection:
        create_pooled_view(connection, owners)
        return connection.sql(sql, params=parameters).to_arrow_table()


def get_background_niceness():
    return min(os.getpriority(os.PRIO_PROCESS, 0) + 8, 19)


def is_in_background(process):
    return process.nice() == get_background_niceness()


async def wait_until(predicate, timeout_seconds=30):
    async with asyncio.timeout(timeout_seconds):
        while not predicate():
            await asyncio.sleep(0.01)
