"""Times a large non-selective join on one escrow node, and hash-partitioned over five.

Run it on 8 cores (`taskset`). With `fixed_nodes`, each escrow node has one core of its own and the
owners share the rest. With `equal_cores`, both sides share all cores and have equal total memory.
"""

import contextlib
import os
import sys
import tempfile
import time
import uuid
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import click
import duckdb
import pyarrow
import uvloop

from bench.alternatives import data_plane
from bench.alternatives.data_plane import Limits, Query
from bench.alternatives.partitioning_sender import PartitionRequest
from bench.large_join import LARGE_JOIN
from bench.report import Report
from consentry.devtools.synthetic.dataset import PERIOD_START, Dataset, get_bank_name
from consentry.devtools.synthetic.generator import write_dataset
from consentry.engine.interface import Scan, StagedInput
from consentry.model.encoding import decode, encode
from consentry.model.plan import Fragment
from consentry.model.tasks import gather_or_cancel
from tests.integration.engine import harness
from tests.integration.engine.harness import Member

PARTITION_COUNT = 5
HOT_KEY_PERCENT = 30
HOUR_SQL = "date_trunc('hour', booked_at)"
# Both sides of `LARGE_JOIN` have the same hour, so a row needs to be sent only once.
SHARED_KEYS = {"transactions": HOUR_SQL}
# In general each side has its own key, and is a fragment of its own. `payouts` is `transactions`.
JOIN_KEYS = {
    "transactions": f"counterparty_account_id, {HOUR_SQL}",
    "payouts": f"account_id, {HOUR_SQL}",
}
TWO_FRAGMENT_SQL = LARGE_JOIN["sql"].replace(
    "JOIN payments outgoing", "JOIN alliance.payouts outgoing"
)
MERGE_SQL = """
SELECT channel, sum(pair_count)::BIGINT AS pair_count, sum(forwarded_amount) AS forwarded_amount
FROM partial_results GROUP BY channel ORDER BY channel"""


async def send_requested_stream(stream, body: bytes) -> None:
    """`OutgoingStream.send` names the product's worker function, so partitions bypass it."""
    scan, partition_request = decode(body, tuple[Scan | None, PartitionRequest | None])
    if scan is not None:
        await stream.send(scan)
    else:
        function = "bench.alternatives.partitioning_sender:send_partition"
        await stream._answer(function, partition_request)


async def run_join(
    query: Query, escrows: Sequence[Member], owners: Sequence[Member], keys: dict[str, str]
) -> tuple[pyarrow.Table, Report]:
    """Run one partition on each of `escrows`. Without `keys` this is the product's data path."""
    plan = await query.create_plan()
    run_id, start_time = uuid.uuid4().hex, time.perf_counter()

    def create_request(index: int, fragment: Fragment, owner: Member) -> bytes:
        scan = query.create_scan(fragment, owner)
        if not keys:
            return encode((scan, None))
        scan_id, key_sql = f"{run_id}/{fragment.name}", keys[fragment.table]
        return encode((None, PartitionRequest(scan_id, scan, key_sql, index, len(escrows))))

    async def run_partition(index: int, escrow: Member) -> tuple[pyarrow.Table, float, float]:
        async with harness.open_workspace(escrow) as workspace:

            async def pull(fragment: Fragment, owner: Member) -> StagedInput:
                request = create_request(index, fragment, owner)
                part = await workspace.pull(owner.node, request, is_large=True)
                return StagedInput(fragment.name, owner.name, part)

            inputs = await gather_or_cancel(
                pull(fragment, owner) for owner in owners for fragment in plan.fragments
            )
            staging_seconds = time.perf_counter() - start_time
            table = await data_plane.compute_result(escrow, workspace, plan, inputs)
        return table, staging_seconds, data_plane.count_megabytes(inputs)

    outputs = await gather_or_cancel(run_partition(*item) for item in enumerate(escrows))
    tables, staging_seconds, megabytes = zip(*outputs, strict=True)
    result = tables[0]
    if keys:
        relation = duckdb.from_arrow(pyarrow.concat_tables(tables))
        result = relation.query("partial_results", MERGE_SQL).to_arrow_table()
    return result, {
        "staging_seconds": max(staging_seconds),
        "released_mb": sum(megabytes),
        "busiest_node_mb": max(megabytes),
    }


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
    for path in list(data_directory.glob("*/transactions.parquet")):
        if has_hot_key:
            duckdb.sql(f"""
                FROM '{path}' SELECT * REPLACE (
                  if({is_hot}, 1000000000, counterparty_account_id) AS counterparty_account_id,
                  if({is_hot}, TIMESTAMP '{PERIOD_START}', booked_at) AS booked_at)
                """).write_parquet(f"{path}.new")
            os.replace(f"{path}.new", path)
        path.with_stem("payouts").hardlink_to(path)


async def compare_layout(
    title: str, limits: dict[str, Limits], data_directory: Path, repeat_count: int
) -> None:
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        single, *nodes = await stack.enter_async_context(data_plane.run_nodes(directory, limits))
        escrows, owners = nodes[:PARTITION_COUNT], nodes[PARTITION_COUNT:]
        data_plane.link_tables(data_directory, owners)
        for owner in owners:
            owner.engine.serve_streams(send_requested_stream)
        query, two_fragments = Query(LARGE_JOIN["sql"], owners), Query(TWO_FRAGMENT_SQL, owners)
        variants = {
            "one_node": partial(run_join, query, [single], owners, {}),
            "five_by_join_key": partial(run_join, two_fragments, escrows, owners, JOIN_KEYS),
            "five_by_shared_key": partial(run_join, query, escrows, owners, SHARED_KEYS),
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
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)  # Workers import `partitioning_sender`
    dataset = Dataset(owner_count, row_count, seed)
    limits = create_limits(layout, dataset, int(node_memory_gib * 2**30))
    with tempfile.TemporaryDirectory() as name:
        write_tables(dataset, Path(name), has_hot_key)
        uvloop.run(compare_layout(layout, limits, Path(name), repeat_count))


if __name__ == "__main__":
    main()
