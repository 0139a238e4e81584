"""Compares joins under a LIMIT with pooled DuckDB: `python -m tests.differential.limited_joins`.

Owners scan the limited table once to release it, and again for the keys of an owner-local join.
The tables are clustered by time, so each scan prunes parts by its part range and by the key indexes
that exist at that moment. Each query filters another column, whose index appears during its run.
"""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

import duckdb
import pyarrow as pa

from tests.differential.datasets import OWNERS
from tests.differential.queries import Statement
from tests.differential.running import ESCROW, STAGED_ESCROW, AllianceTarget, run_alliance

QUERIES_PER_DATASET = 12
_PART_COUNT = 7  # An eighth would merge them
_PART_ROW_COUNT = 60
_ACCOUNT_COUNT = 40
_SELECTIONS = (
    "SELECT payment_id, account_id, name FROM latest JOIN {accounts} a USING (account_id)",
    "SELECT payment_id, name FROM latest LEFT JOIN {accounts} a USING (account_id)",
    "SELECT payment_id FROM latest ANTI JOIN {accounts} a USING (account_id)",
    "SELECT name, kind FROM {accounts} WHERE account_id IN (SELECT account_id FROM latest)",
    "SELECT payment_id, name FROM latest JOIN {accounts} a "
    "ON a.account_id = latest.account_id AND a._owner = latest.bank",
)


def generate_tables(random):
    """Return each owner's payment parts and accounts.

    A key check passes only if the owner of each shared account releases a reference to it too.
    So few accounts are shared: other owners name them in their first and last rows, and their own
    owner just past the two parts at either end of its table.
    """
    format_id = random.choice([int, "DE{:06}".format])
    shared_owner = random.choice(OWNERS)
    shared_id = 1000 * OWNERS.index(shared_owner) + _ACCOUNT_COUNT
    tables = {}
    for owner_index, owner in enumerate(OWNERS):
        first_id, parts = 1000 * owner_index, []
        sharing_parts = [2, _PART_COUNT - 3] if owner == shared_owner else [0, _PART_COUNT - 1]
        for part_index in range(_PART_COUNT):
            shared_share = random.choice([0.3, 0.8]) * (part_index in sharing_parts)
            numbers = range(part_index * _PART_ROW_COUNT, (part_index + 1) * _PART_ROW_COUNT)
            account_ids = [
                shared_id
                if random.random() < shared_share
                else first_id + random.randrange(_ACCOUNT_COUNT)
                for _ in numbers
            ]
            columns = {
                "payment_id": [number * len(OWNERS) + owner_index for number in numbers],
                "account_id": list(map(format_id, account_ids)),
            }
            for index in range(QUERIES_PER_DATASET):
                share = random.choices([0, 0.2, 0.5, 1], [1, 1, 6, 1])[0]
                columns[f"flag_{index}"] = [7 * (random.random() < share) for _ in numbers]
            parts.append(pa.table(columns))
        ids = range(first_id, first_id + _ACCOUNT_COUNT + 1)
        accounts = {
            "account_id": list(map(format_id, ids)),
            "name": [f"Customer {number}" for number in ids],
            "kind": [number % 3 for number in ids],
        }
        tables[owner] = {"payments": parts, "accounts": [pa.table(accounts)]}
    return tables


def generate_query(random, index):
    condition = random.choice(["{} = 7", "{} IN (7, 8)", "{} > 0"]).format(f"flag_{index}")
    return (
        "WITH latest AS (SELECT payment_id, account_id, _owner AS bank FROM {payments} "
        f"WHERE {condition} ORDER BY payment_id {random.choice(['ASC', 'DESC'])} "
        f"LIMIT {random.choice([3, 20, 40, 40, 50])}) {random.choice(_SELECTIONS)} ORDER BY ALL"
    )


def check_dataset(alliance, target, seed):
    """Return the counts of runs and of key checks, and the queries whose results differ."""
    random, counts, differing = Random(f"limited joins {seed}"), Counter(), []
    tables = generate_tables(random)
    names = {table: f"{table}_{seed}" for table in ("payments", "accounts")}
    with duckdb.connect() as reference:
        for table, name in names.items():
            pooled = []
            for owner in OWNERS:
                for part in tables[owner][table]:
                    alliance.connect(owner, "admin").load_table(name, part)
                    pooled.append(part.append_column("_owner", pa.repeat(owner, len(part))))
            reference.register(name, pa.concat_tables(pooled))
        for index in range(QUERIES_PER_DATASET):
            template = generate_query(random, index)
            sql = template.format(**{table: f"alliance.{name}" for table, name in names.items()})
            statement = Statement(sql, template.format(**names), {})
            expected = reference.execute(statement.reference_sql).fetchall()
            for escrow in (ESCROW, ESCROW, STAGED_ESCROW):
                run, result = target.run_contract(statement, escrows=[escrow])
                records = target.list_audit_records(run, [escrow])
                counts["runs"] += 1
                counts["key checks"] += any(record.kind == "key_check" for record in records)
                if [tuple(row.values()) for row in result.to_pylist()] != expected:
                    differing.append(sql)
    return counts, differing


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--count", type=int, default=20, help="number of datasets")
    parser.add_argument("--seed", type=int, default=0, help="seed of the first dataset")
    arguments, totals = parser.parse_args(), Counter()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_alliance(Path(directory, "alliance"), is_scaled=True) as alliance,
    ):
        target = AllianceTarget(alliance, Path(directory), is_scaled=True)
        for seed in range(arguments.seed, arguments.seed + arguments.count):
            counts, differing = check_dataset(alliance, target, seed)
            totals += counts + Counter(differing=len(differing))
            for sql in dict.fromkeys(differing):
                print(f"seed {seed}, differing: {sql}", flush=True)
    print(dict(totals))
    return int(totals["differing"] > 0)


if __name__ == "__main__":
    sys.exit(main())
