"""Times the escrow's job alone, after staging: `python -m bench.compute --help`.

The members' engines share one event loop and skip consent. Workers and their sandbox are real.
"""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import click
import uvloop
from msgspec.structs import replace

from bench.engine import get_cpu_seconds
from bench.large_join import LARGE_JOIN
from bench.workload import OWNER_COUNT_MAX, create_dataset, load_examples
from consentry.devtools.pooled import PooledDatabase, find_difference, find_table_references
from consentry.devtools.synthetic.generator import write_dataset
from consentry.engine.interface import Job, Scan, StagedInput
from consentry.engine.template import start_template
from consentry.model.contract import Conditions
from consentry.model.encoding import encode
from consentry.model.parameters import create_parameters
from consentry.model.plan import (
    PLANNER_VERSION,
    PlanRequest,
    ReuseCandidate,
    ReuseRequest,
    TableSchema,
)
from tests.integration.engine import harness

_MEMORY_BYTES = 32 << 30
_EXIT_SECONDS = 0.5  # For a retired worker to exit and be counted


class JobTimer:
    def __init__(self, template, escrow, owners, database, repeat_count):
        self._template, self._escrow, self._owners = template, escrow, owners
        self._database, self._repeat_count = database, repeat_count

    async def time_contract(self, label, contract, saved_steps=()):
        """Stage and time `contract`. Return its job and the last output."""
        async with harness.open_workspace(self._escrow) as workspace:
            job = await self._stage_job(workspace, contract, saved_steps)
            return job, await self._time_job(label, workspace, contract, job)

    async def time_reuse(self, contract, origin, blob):
        request, parameters = self._create_request(contract, ())
        candidates = (ReuseCandidate(origin.plan.steps[0], origin.parameters),)
        plan = await self._escrow.engine.create_reuse_plan(
            ReuseRequest(request, parameters, candidates)
        )
        saved = {plan.reused_steps[0].name: blob}
        job = replace(origin, plan=plan, parameters=parameters, inputs=(), intermediates=saved)
        async with harness.open_workspace(self._escrow) as workspace:
            await self._time_job("reusing", workspace, contract, job)

    def _create_request(self, contract, saved_steps):
        parameters = create_parameters(contract.get("parameters", {}))
        tables = tuple(
            TableSchema(None, table, harness.describe_part(_get_path(self._owners[0], table)))
            for _, table in find_table_references(contract["sql"])
        )
        types = tuple((item.name, item.type) for item in parameters)
        request = PlanRequest((("sql", contract["sql"]),), tables, types, saved_steps)
        return replace(request, planner_version=PLANNER_VERSION), parameters

    async def _stage_job(self, workspace, contract, saved_steps):
        request, parameters = self._create_request(contract, saved_steps)
        plan = await self._escrow.engine.create_plan(request)
        columns = {table.table: table.columns for table in request.tables}
        inputs = []
        for owner in self._owners:
            for fragment in plan.fragments:
                parts = harness.create_part_files(_get_path(owner, fragment.table))
                scan = Scan(fragment, parameters, columns[fragment.table], parts)
                part = await workspace.pull(owner.node, encode(scan))
                inputs.append(StagedInput(fragment.name, owner.name, part))
        return Job(
            plan=plan,
            parameters=parameters,
            function=None,
            conditions=Conditions(),
            inputs=tuple(inputs),
            intermediates={},
            memory_bytes=_MEMORY_BYTES,
        )

    async def _time_job(self, label, workspace, contract, job):
        contract = {**contract, "owners": [owner.name for owner in self._owners]}
        seconds, pooled_seconds, steps = [], [], {}
        cpu_seconds_before = get_cpu_seconds(self._template)["compute"]
        for _ in range(self._repeat_count):
            for blob in steps.values():
                await self._escrow.engine.delete_intermediate(blob)
            start = time.perf_counter()
            output = await workspace.compute(job)
            seconds.append(time.perf_counter() - start)
            steps = output.steps
            await asyncio.sleep(_EXIT_SECONDS)
            start = time.perf_counter()
            expected = self._database.run_contract(contract)
            pooled_seconds.append(time.perf_counter() - start)
            actual = await harness.read_result(self._escrow, output.result)
            assert (difference := find_difference(actual, expected)) is None, difference
        cpu_seconds = get_cpu_seconds(self._template)["compute"] - cpu_seconds_before
        print(
            f"{label}: {', '.join(f'{value * 1e3:.0f}' for value in seconds)} ms, "
            f"{cpu_seconds / self._repeat_count * 1e3:.0f} ms CPU; "
            f"pooled DuckDB with its scan {statistics.median(pooled_seconds) * 1e3:.0f} ms"
        )
        return output


def _get_path(owner, table):
    return str(owner.config.blob_directory / f"{table}.parquet")


def _load_example(name):
    contract = load_examples()[name]
    return {**contract, "parameters": {**contract["parameters"], "min_amount": 1}}


async def run_benchmark(directory, gigabytes, thread_count, repeat_count):
    data_directory = directory / "data"
    write_dataset(create_dataset(OWNER_COUNT_MAX, gigabytes * 1e9, seed=1), data_directory)
    template = start_template()
    limits = {"thread_count": thread_count, "memory_bytes": _MEMORY_BYTES}
    async with harness.run_members(directory, template, OWNER_COUNT_MAX, **limits) as members:
        escrow, owners = members
        for owner in owners:
            for path in (data_directory / owner.name).iterdir():
                (owner.config.blob_directory / path.name).hardlink_to(path)
        with PooledDatabase(data_directory, thread_count) as database:
            timer = JobTimer(template, escrow, owners, database, repeat_count)
            await timer.time_contract("self-join", LARGE_JOIN)
            first, later = _load_example("mule_fan_in"), _load_example("high_risk_corridors")
            await timer.time_contract("not saving", first)
            origin, output = await timer.time_contract("saving", first, ("transfers",))
            await timer.time_contract("not reusing", later)
            await timer.time_reuse(later, origin, *output.steps.values())


@click.command()
@click.option("--gigabytes", default=1.0, show_default=True, help="Arrow size of the tables.")
@click.option("--threads", "thread_count", default=16, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def main(**options):
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory), **options))


if __name__ == "__main__":
    main()
