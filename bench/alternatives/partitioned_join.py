"""Times a large non-selective join on one escrow node, and hash-partitioned over five.

Run it on 8 cores (`taskset`). With `fixed_nodes`, each escrow node has one core of its own and the
owners share the rest. With `equal_cores`, both sides share all cores and have equal total memory.
"""

import contextlib
import os
import tempfile
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path

import click
import duckdb
import pyarrow
import uvloop
from msgspec.structs import replace

from bench.alternatives import data_plane
from bench.alternatives.data_plane import Limits, Query
from bench.queries import LARGE_JOIN
from bench.report import Report
from consentry.devtools.synthetic.dataset import PERIOD_START, Dataset, get_bank_name
from consentry.devtools.synthetic.generator import write_dataset
from consentry.engine.interface import RowPartition, StagedInput, Workspace
from consentry.model.encoding import encode
from consentry.model.plan import Fragment, PartitionPlan, Plan
from consentry.model.storage import Blob
from consentry.model.tasks import gather_or_cancel
from tests.integration.engine import harness
from tests.integration.engine.harness import Member

PARTITION_COUNT = 5
HOT_KEY_PERCENT = 30


async def stage_fragments(
    workspace: Workspace,
    query: Query,
    plan: Plan,
    owners: Sequence[Member],
    partitions: Mapping[str, RowPartition],
) -> list[StagedInput]:
    async def pull(fragment: Fragment, owner: Member) -> StagedInput:
        scan = replace(query.create_scan(fragment, owner), partition=partitions.get(fragment.name))
        stream = await workspace.pull(owner.node, encode(scan), is_large=True)
        return StagedInput(fragment.name, owner.name, *stream.parts)

    return await gather_or_cancel(
        pull(fragment, owner) for owner in owners for fragment in plan.fragments
    )


async def run_on_one_node(
    query: Query, escrow: Member, owners: Sequence[Member]
) -> tuple[pyarrow.Table, Report]:
    plan = await query.create_plan()
    async with harness.open_workspace(escrow) as workspace:
        inputs = await stage_fragments(workspace, query, plan, owners, {})
        result = await data_plane.compute_result(escrow, workspace, plan, inputs)
    return result, {"released_mb": data_plane.count_megabytes(inputs)}


async def run_partitioned(
    query: Query, plan: PartitionPlan, escrows: Sequence[Member], owners: Sequence[Member]
) -> tuple[pyarrow.Table, Report]:
    """Run one partition on each of `escrows`, and the merge on the first."""

    async def run_partition(index: int, escrow: Member) -> tuple[Blob, float]:
        partitions = {
            item.name: RowPartition(item.hash_sql, index, len(escrows)) for item in plan.inputs
        }
        async with harness.open_workspace(escrow) as workspace:
            inputs = await stage_fragments(workspace, query, plan.partial, owners, partitions)
            job = replace(data_plane.create_job(escrow, plan.partial, inputs), is_partial=True)
            blob = (await workspace.compute(job)).result
        path = escrow.config.blob_directory / blob.blob_id
        path.rename(escrows[0].config.blob_directory / path.name)
        return blob, data_plane.count_megabytes(inputs)

    outputs = await gather_or_cancel(run_partition(*item) for item in enumerate(escrows))
    partials, megabytes = zip(*outputs, strict=True)
    async with harness.open_workspace(escrows[0]) as workspace:
        result = await data_plane.compute_result(escrows[0], workspace, plan.merge, (), partials)
    return result, {"released_mb": sum(megabytes), "busiest_node_mb": max(megabytes)}


def create_limits(layout: str, dataset: Dataset, node_memory_bytes: int) -> dict[str, Limits]:
    """Return the limits of the single escrow node, of the partitions' nodes and of the owners."""
    cpus = sorted(os.sched_getaffinity(0))
    if layout == "fixed_nodes":
        partitions = [
            Limits(frozenset([cpu]), 1, node_memory_bytes) for cpu in cpus[:PARTITION_COUNT]
        ]
        single, owner_cpus = partitions[0], cpus[PARTITION_COUNT:]
    else:
        thread_count = -(-len(cpus) // PARTITION_COUNT)
        partitions = [Limits(frozenset(cpus), thread_count, node_memory_bytes)] * PARTITION_COUNT
        single = Limits(frozenset(cpus), len(cpus), PARTITION_COUNT * node_memory_bytes)
        owner_cpus = cpus
    owner = Limits(frozenset(owner_cpus), 2, 2 << 30)
    return {
        "escrow": single,
        **{f"escrow_{index}": limits for index, limits in enumerate(partitions)},
        **dict.fromkeys(map(get_bank_name, dataset.bank_numbers), owner),
    }


def write_tables(dataset: Dataset, data_directory: Path, has_hot_key: bool) -> None:
    """With `has_hot_key`, `HOT_KEY_PERCENT` of all payments go to one account in one second."""
    write_dataset(dataset, data_directory)
    is_hot = f"hash(transaction_id) % 100 < {HOT_KEY_PERCENT}"
    for path in list(data_directory.glob("*/transactions.parquet")) if has_hot_key else []:
        duckdb.sql(f"""
            FROM '{path}' SELECT * REPLACE (
              if({is_hot}, 1000000000, counterparty_account_id) AS counterparty_account_id,
              if({is_hot}, TIMESTAMP '{PERIOD_START}', booked_at) AS booked_at)
            """).write_parquet(f"{path}.new")
        os.replace(f"{path}.new", path)


async def compare_layout(
    title: str, limits: dict[str, Limits], data_directory: Path, repeat_count: int
) -> None:
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        single, *nodes = await stack.enter_async_context(data_plane.run_nodes(directory, limits))
        escrows, owners = nodes[:PARTITION_COUNT], nodes[PARTITION_COUNT:]
        data_plane.link_tables(data_directory, owners)
        query = Query(LARGE_JOIN["sql"], owners)
        plans = await single.engine.create_partition_plans(query.request, measures_groups=False)
        plan = next(plan for plan in plans if all(item.hash_sql for item in plan.inputs))
        variants = {
            "one_node": partial(run_on_one_node, query, single, owners),
            "five_partitions": partial(run_partitioned, query, plan, escrows, owners),
        }
        expected = query.run_pooled(data_directory)
        await data_plane.compare_variants(title, variants, expected, repeat_count)


@click.command(help=__doc__)
@click.option("--owners", "owner_count", default=25, show_default=True)
@click.option("--rows", "row_count", default=1_000_000, show_default=True, help="Mean per owner.")
@click.option("--layout", type=click.Choice(["equal_cores", "fixed_nodes"]), required=True)
@click.option("--node-memory-gib", default=2.0, show_default=True)
@click.option("--hot-key", "has_hot_key", is_flag=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--seed", default=0)
def main(owner_count, row_count, layout, node_memory_gib, has_hot_key, repeat_count, seed) -> None:
    if (core_count := len(os.sched_getaffinity(0))) <= PARTITION_COUNT:
        raise click.UsageError(f"core_count={core_count}; expected more than {PARTITION_COUNT}")
    dataset = Dataset(owner_count, row_count, seed)
    limits = create_limits(layout, dataset, int(node_memory_gib * 2**30))
    with tempfile.TemporaryDirectory() as name:
        write_tables(dataset, Path(name), has_hot_key)
        uvloop.run(compare_layout(layout, limits, Path(name), repeat_count))


if __name__ == "__main__":
    main()
