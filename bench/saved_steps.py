"""Compares the cost of saving and of reusing a step with that of an ordinary run.

Run `python -m bench.saved_steps --data-directory DIRECTORY`, where the directory holds
`<bank>/<table>.parquet`. It reports the CPU time of all nodes and workers, and the latency.
"""

import tempfile
import time
import uuid
from pathlib import Path
from typing import Any

import click

from bench.cpu import sample_cpu
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import DEFAULT_POLICY

ESCROW = "bank_01"
_TIMEOUT_SECONDS = 900
_SETTLE_SECONDS = 1.0
_STEP_SQL = """
    WITH transfers AS (
      SELECT t._owner AS payer_bank, a._owner AS payee_bank, t.account_id AS payer_id,
        a.account_id, a.opened_on, a.risk_score, t.amount, t.booked_at
      FROM alliance.transactions t
      JOIN alliance.accounts a ON a.account_id = t.account_id
      WHERE t.amount >= $min_amount)
"""
# A run that saves the step releases all its columns, whether or not its own query reads them.
QUERIES = {
    "all columns": """
        SELECT payer_bank, payee_bank, count(DISTINCT payer_id) AS payer_count,
          max(account_id) AS last_id, sum(amount * risk_score) AS weighted_amount,
          max(booked_at - opened_on::TIMESTAMP) AS account_age
        FROM transfers GROUP BY ALL ORDER BY ALL""",
    "three columns": """
        SELECT account_id, sum(amount * risk_score) AS weighted_amount
        FROM transfers GROUP BY ALL ORDER BY weighted_amount DESC, account_id LIMIT 100""",
}


def measure_run(alliance: LocalAlliance, draft: dict[str, Any]) -> tuple[float, float, bool, int]:
    """Return the CPU seconds, the latency, whether a step was reused, and the result's size."""
    before, start = sample_cpu(alliance), time.monotonic()
    run = alliance.connect(ESCROW).submit(draft)
    row_count = run.fetch_result(_TIMEOUT_SECONDS).num_rows
    seconds = time.monotonic() - start
    time.sleep(_SETTLE_SECONDS)
    cpu_seconds = sample_cpu(alliance).total_seconds - before.total_seconds
    return cpu_seconds, seconds, bool(run.get_status().reused_intermediates), row_count


def list_stored_mebibytes(alliance: LocalAlliance) -> list[int]:
    directories = [Path(node.data_directory) for node in alliance.nodes if node.member == ESCROW]
    return [
        sum(path.stat().st_size for path in directory.glob("engine/intermediates/*/*")) >> 20
        for directory in directories
    ]


def measure_query(alliance: LocalAlliance, name: str, repeat_count: int) -> None:
    samples: dict[str, list[tuple[float, float, bool, int]]] = {}
    for _ in range(1 + repeat_count):
        draft = {
            "purpose": f"bench_{uuid.uuid4().hex}",
            "owners": alliance.banks[1:],
            "escrows": [ESCROW],
            "parameters": {"min_amount": 0},
            "sql": _STEP_SQL + QUERIES[name],
        }
        saving = draft | {"reuse": {"save": ["transfers"]}}
        kinds = {"ordinary": draft, "save": saving, "reuse": draft, "reuse with save": saving}
        for kind, item in kinds.items():
            samples.setdefault(kind, []).append(measure_run(alliance, item))
        stored = list_stored_mebibytes(alliance)
        alliance.connect(alliance.banks[1], "officer").revoke(purpose=draft["purpose"])
    for kind, (_, *items) in samples.items():  # The first round starts the workers
        cpu, latency = (", ".join(f"{item[index]:.2f}" for item in items) for index in (0, 1))
        reuse_count = sum(item[2] for item in items)
        print(f"| {name} | {kind} | {cpu} | {latency} | {reuse_count} of {len(items)} |")
    print(f"MiB of saved steps by node: {stored}", flush=True)


@click.command()
@click.option("--data-directory", type=Path, required=True)
@click.option("--owners", "owner_count", default=3, help="From bank_02 on.")
@click.option("--nodes", "node_count", default=3)
@click.option("--threads", "thread_count", default=2)
@click.option("--partition-mib", default=512)
@click.option("--repeats", "repeat_count", default=3)
def main(
    data_directory: Path,
    owner_count: int,
    node_count: int,
    thread_count: int,
    partition_mib: int,
    repeat_count: int,
) -> None:
    rules = [{"name": "all", "when": "true", "action": "approve"}]
    with (
        tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory,
        LocalAlliance.create(
            directory,
            bank_count=1 + owner_count,
            nodes_per_bank=node_count,
            synthetic_row_count=0,
            policy=DEFAULT_POLICY | {"rules": rules},
            node_memory_bytes=8 << 30,
            node_thread_count=thread_count,
            node_partition_bytes=partition_mib << 20,
        ) as alliance,
    ):
        for bank in alliance.banks[1:]:
            for table in ("transactions", "accounts"):
                path = data_directory / bank / f"{table}.parquet"
                alliance.connect(bank, "admin").load_table(table, path)
        print("| Query | Run | CPU s | Latency s | Reused |")
        for name in QUERIES:
            measure_query(alliance, name, repeat_count)


if __name__ == "__main__":
    main()
