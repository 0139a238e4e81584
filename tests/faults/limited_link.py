"""Runs concurrent analyses over rate-limited links, and reports what was repeated."""

import argparse
import json
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb

from bench.emulated_network import EmulatedNetwork, Host, NetworkOptions
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import AllianceOptions, prepare_alliance
from tests.support.alliances import create_contract, create_policy

OWNER, ESCROW = "bank_01", "bank_02"
ADDRESSES = [f"10.0.0.{index + 1}" for index in range(6)]
LIMITS = "memory_bytes = 1073741824\nthread_count = 1\njob_count = 2\npartition_bytes = 1048576\n"
_REPETITION_PATTERN = "attempt stalled|no escrow node|also pulling"
QUERIES = {
    "staged": f"SELECT count(*), sum(a.v % b.v) FROM {OWNER}.a JOIN {OWNER}.b ON a.id = b.k",
    "small": f"SELECT median(v) FROM {OWNER}.a WHERE id < 30000",
}
ROWS_SQL = """
    SELECT i AS id, (hash(i) % 200000)::BIGINT AS k, (hash(-i) >> 2)::BIGINT + 1 AS v
    FROM range(200000) r(i)
"""


def start_alliance(network, alliance, database):
    options = AllianceOptions(
        bank_count=2,
        nodes_per_bank=3,
        synthetic_row_count=0,
        policy=create_policy(),
        hosts=ADDRESSES,
    )
    prepare_alliance(alliance.directory, options)
    for node in alliance.nodes:
        with Path(node.data_directory, "node.toml").open("a") as file:
            file.write(f"\n[limits]\n{LIMITS}")

    def start_host(address):
        with network.enter_host(address):
            alliance.start(address)

    with ThreadPoolExecutor(len(ADDRESSES)) as executor:
        list(executor.map(start_host, ADDRESSES))
    database.execute(f"CREATE SCHEMA {OWNER}")
    for table in "ab":
        path = alliance.directory / f"{table}.parquet"
        database.execute(f"CREATE TABLE {OWNER}.{table} AS {ROWS_SQL}")
        database.execute(f"COPY {OWNER}.{table} TO '{path}'")
        alliance.connect(OWNER, "admin").load_table(table, path)


def measure_repetitions(network, alliance, run_count):
    database = duckdb.connect()
    start_alliance(network, alliance, database)
    analyst = alliance.connect(OWNER)
    expected = {kind: database.execute(sql).fetchone() for kind, sql in QUERIES.items()}

    def run_analysis(kind):
        terms = {"owners": [OWNER], "escrows": [ESCROW], "sql": QUERIES[kind], "parameters": {}}
        run = analyst.submit(create_contract(**terms))
        (row,) = run.fetch_result(timeout_seconds=600).to_pylist()
        assert tuple(row.values()) == expected[kind]
        return run.run_id

    single_ids = {kind: run_analysis(kind) for kind in QUERIES}
    kinds, started_at = [*QUERIES] * run_count, time.monotonic()
    with ThreadPoolExecutor(len(kinds)) as executor:
        run_ids = list(executor.map(run_analysis, kinds))
    seconds, released_bytes = time.monotonic() - started_at, Counter()
    for record in alliance.connect(OWNER, "auditor").iter_audit_records(kind="release"):
        released_bytes[record.run_id] += record.byte_count or 0
    logs = (path for node in alliance.nodes for path in Path(node.data_directory).glob("*.log"))
    lines = [line.partition('"message":')[2] for p in logs for line in p.read_text().splitlines()]
    return {
        "seconds": round(seconds, 1),
        "single_bytes": {kind: released_bytes[run_id] for kind, run_id in single_ids.items()},
        "release_factors": [
            round(released_bytes[run_id] / released_bytes[single_ids[kind]], 2)
            for kind, run_id in zip(kinds, run_ids, strict=True)
        ],
        "evictions": [line for line in lines if "moving the tasks" in line or "omitting" in line],
        "repetitions": [line for line in lines if re.search(_REPETITION_PATTERN, line)],
    }


def run_on_limited_links(directory, megabits_per_second, run_count):
    """Raises `OSError` if network namespaces are not permitted."""
    hosts = [Host(address, address, megabits_per_second) for address in ADDRESSES]
    client = Host("10.0.1.1", "client", 1000)
    with (
        EmulatedNetwork([client, *hosts], NetworkOptions(round_trip_seconds=0.005)) as network,
        network.enter_host(client.address),
        LocalAlliance(directory) as alliance,
    ):
        return measure_repetitions(network, alliance, run_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabits-per-second", type=float, default=10)
    parser.add_argument("--run-count", type=int, default=6, help="of each query")
    with TemporaryDirectory() as directory:
        outcome = run_on_limited_links(Path(directory, "alliance"), **vars(parser.parse_args()))
        print(json.dumps(outcome))


if __name__ == "__main__":
    main()
