"""Times an officer's inbox with many pending contracts. Usage: python -m bench.inbox [COUNT]"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow

from consentry.devtools.alliance import LocalAlliance

OWNER, REQUESTERS = "bank_01", ("bank_02", "bank_03")


def submit_contract(alliance: LocalAlliance, index: int) -> None:
    column = "sum(amount)" if index % 1000 else "max(amount)"
    sql = f"SELECT {column} FROM {OWNER}.payments WHERE account_id = $id"
    terms = {"purpose": "fraud_investigation", "owners": [OWNER], "escrows": [OWNER]}
    analyst = alliance.connect(REQUESTERS[index % 2])
    analyst.submit({**terms, "sql": sql, "parameters": {"id": index}}, timeout_seconds=600)


def measure_inbox(alliance: LocalAlliance, contract_count: int) -> None:
    rows = pyarrow.table({"account_id": [1], "amount": [1]})
    alliance.connect(OWNER, "admin").load_table("payments", rows)
    officer = alliance.connect(OWNER, "officer")
    officer.apply_policy({"trusted_escrows": ["*"], "host_for": ["*"]})
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(partial(submit_contract, alliance), range(contract_count)))
    while sum(item.count for item in officer.group_pending()) < contract_count:
        time.sleep(2)
    rare_hash = officer.group_pending()[-1].values["template"]
    calls = {
        "first 100": partial(officer.list_pending, 100),
        "100 of one requester": partial(officer.list_pending, 100, requester=REQUESTERS[1]),
        "all of a rare template": partial(officer.list_pending, template_hash=rare_hash),
        "groups": partial(officer.group_pending, ["requester", "template"]),
    }
    for name, call in calls.items():
        seconds = []
        for _ in range(5):
            started_at = time.perf_counter()
            item_count = len(call())
            seconds.append(f"{time.perf_counter() - started_at:.2f}")
        print(f"{name}: {item_count} items in {', '.join(seconds)} s", flush=True)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalAlliance.create(
            Path(directory, "alliance"), bank_count=3, nodes_per_bank=3, synthetic_row_count=0
        ) as local_alliance,
    ):
        measure_inbox(local_alliance, int(sys.argv[1]) if sys.argv[1:] else 10_000)
