"""Times concurrent streams from one owner to one escrow: `python -m bench.streams --help`.

To measure a compressed 1 Gbit/s link, run it in `unshare -rn` after these commands:

    ip link set lo up && ip address add 10.0.0.1 dev lo
    ip route replace local 127.0.0.1 dev lo table local src 10.0.0.1
    tc qdisc add dev lo root tbf rate 1gbit burst 1m latency 50ms
"""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import click
import duckdb
import uvloop

from bench.engine import get_cpu_seconds
from consentry.devtools.synthetic.dataset import Dataset
from consentry.devtools.synthetic.generator import write_dataset
from consentry.engine.template import start_template
from consentry.model.encoding import encode
from tests.integration.engine import harness

SQL = (
    "SELECT account_id, counterparty_account_id, amount, booked_at, channel FROM source "
    "WHERE booked_at < TIMESTAMP '2027-01-01'"
)
_WARM_UP_COUNT = 4  # A large part is cached after its second scan


def create_requests(directory, owner, stream_count, row_count):
    """Write one part for each stream, from the transactions of the largest of 25 banks."""
    mean_row_count = round(stream_count * row_count / Dataset(25, 1).bank_weights[0] / 25)
    write_dataset(Dataset(25, mean_row_count), directory, [1])
    relation = duckdb.read_parquet(str(directory / "bank_01" / "transactions.parquet"))
    requests = []
    for index in range(stream_count):
        sql = relation.limit(row_count, index * row_count).sql_query()
        requests.append(
            encode(harness.create_part_scan(SQL, owner.write_part(sql, f"part{index}")))
        )
    return requests


async def run_benchmark(directory, stream_count, row_count, repeat_count):
    template = start_template()
    limits = {"thread_count": 8, "memory_bytes": 64 << 30}
    async with harness.run_members(directory, template, **limits) as (escrow, [owner]):
        requests = create_requests(directory, owner, stream_count, row_count)
        is_large, byte_counts = row_count > 500_000, []

        async def send_scan(stream, request):
            await harness.send_requested_scan(stream, request)
            byte_counts.append(stream.byte_count)

        async def time_staging():
            async with harness.open_workspace(escrow) as workspace:
                start = time.perf_counter()
                pulls = (workspace.pull(owner.node, item, is_large=is_large) for item in requests)
                await asyncio.gather(*pulls)
                return time.perf_counter() - start

        owner.engine.serve_streams(send_scan)
        for _ in range(_WARM_UP_COUNT):
            await time_staging()
            await asyncio.sleep(0.3)
        before = get_cpu_seconds(template)
        seconds = statistics.median([await time_staging() for _ in range(repeat_count)])
        used = get_cpu_seconds(template) - before
    roles = ", ".join(
        f"{role} {used[role] / repeat_count * 1e3:.2f}" for role in ("sender", "receiver")
    )
    megabytes = statistics.mean(byte_counts) * stream_count / 1e6
    print(f"{megabytes:.1f} MB in {seconds * 1e3:.1f} ms; CPU ms: {roles}")


@click.command()
@click.option("--streams", "stream_count", default=8, show_default=True)
@click.option("--rows", "row_count", default=1 << 20, show_default=True, help="Per stream.")
@click.option("--repeats", "repeat_count", default=10, show_default=True)
def main(**options):
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory), **options))


if __name__ == "__main__":
    main()
