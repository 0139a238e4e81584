"""Writes the ledger and blobs of a one-node member to an archive that later releases must open.

When a stored format changes, add an archive and keep the earlier ones:
`python -m tests.integration.formats.stored_member tests/integration/formats/<release>.tar.gz`
"""

import datetime
import decimal
import sys
import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa

from consentry.devtools.alliance import LocalAlliance

BANK = "bank_01"
OPTIONS = {"bank_count": 1, "nodes_per_bank": 1, "synthetic_row_count": 0}
PAYMENTS = pa.table(
    {
        "account": ["007", "042", None],
        "amount": pa.array(map(decimal.Decimal, ["1.10", "2.20", "3.30"]), pa.decimal128(18, 2)),
        "paid_on": [datetime.date(2027, 1, day) for day in (1, 2, 3)],
    }
)
CONTRACT = {
    "title": "Payments",
    "purpose": "fraud_investigation",
    "owners": [BANK],
    "sql": "WITH kept AS (FROM bank_01.payments) FROM kept ORDER BY paid_on",
    "reuse": {"save": ["kept"]},
}


def write_archive(path):
    with tempfile.TemporaryDirectory() as directory:
        with LocalAlliance.create(directory, **OPTIONS) as alliance:
            analyst, officer = alliance.connect(BANK), alliance.connect(BANK, "officer")
            for rows in (PAYMENTS.slice(0, 2), PAYMENTS.slice(2)):
                alliance.connect(BANK, "admin").load_table("payments", rows)
            analyst.submit(CONTRACT).fetch_result()
            reviewed = analyst.submit({**CONTRACT, "title": "Research", "purpose": "research"})
            officer.approve(reviewed.contract_id)
            reviewed.fetch_result()
            officer.revoke(purpose="research", reason="project ended")
            node_directory = Path(alliance.get_node(BANK, 0).data_directory)
            alliance.close_clients()
            alliance.kill_node(BANK, 0)  # A clean stop would leave nothing in the redo log
        with tarfile.open(path, "w:gz") as archive:
            for entry in [*sorted(node_directory.glob("ledger.db*")), node_directory / "blobs"]:
                archive.add(entry, entry.name)


if __name__ == "__main__":
    write_archive(sys.argv[1])
