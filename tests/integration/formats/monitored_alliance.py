"""Writes an alliance with the objects that 0.6.0 added, and with those that it stored wrongly.

`python -m tests.integration.formats.monitored_alliance tests/integration/formats/0.6.0.tar.xz`
The file contains the keys and tokens of that alliance, which exists only in this test.
"""

import datetime
import json
import sys
import tempfile

import pyarrow as pa

from consentry.devtools.alliance import LocalAlliance
from tests.integration.formats import recorded_alliance, stored_alliance
from tests.integration.formats.recorded_alliance import (
    BANKS,
    CONTRACTS,
    GROUP_SQL,
    LISTINGS_FILE_NAME,
    create_contract,
    read_listings,
)
from tests.integration.formats.stored_member import BANK, PAYMENTS
from tests.support.misleading_parquet import write_arrow_10_file, write_half_float_file

OPTIONS = {**recorded_alliance.OPTIONS, "base_port": 14100}
# By table. Only `kept_card` is not purged when the alliance is written.
CARD_NUMBERS = {
    "archived_card": 4111_5551_2345_6781,
    "purged_card": 4111_5552_2345_6782,
    "kept_card": 4111_5553_2345_6783,
}
BOUND_SQL = "FROM bank_01.payments WHERE amount >= $min_amount ORDER BY paid_on"
ATTACHING_SQL = "FROM bank_01.payments SEMI JOIN attached.input USING (paid_on) ORDER BY paid_on"
REVIEWED_CONTRACTS = {
    "Officer": {},
    "Officer under a group limit": {"sql": GROUP_SQL.format("sum(balance)", 24)},
    "Officer's group size": {"sql": "SELECT sum(amount) AS total FROM bank_01.payments"},
    "Standing": {
        "sql": BOUND_SQL,
        "parameters": {"min_amount": 1},
        "run_parameters": {"min_amount": {"min": 0}},
    },
    "Schedule": {
        "sql": "SELECT count(*) AS n FROM bank_01.feed WHERE seen_at < $window_end",
        "schedule": {"every": "1d"},
    },
}


def load_card(admin, table):
    admin.load_table(table, pa.table({"id": [1, 2], "card": [1, 2]}))
    admin.load_table(table, pa.table({"id": [0], "card": [CARD_NUMBERS[table]]}))


def write_tables(alliance):
    recorded_alliance.write_tables(alliance)
    admin = alliance.connect(BANK, "admin")
    for table in ("purged_card", "kept_card"):
        load_card(admin, table)
    admin.delete_rows("purged_card", "id = 0", purge=True)
    admin.load_table("upserted", PAYMENTS.slice(0, 2))
    admin.load_table("upserted", PAYMENTS.slice(1), "upsert", key=["paid_on"])
    seen_at = datetime.datetime(2027, 1, 1)
    admin.load_table("feed", pa.table({"seen_at": [seen_at]}), complete_through=seen_at)
    with tempfile.TemporaryDirectory() as directory:
        admin.load_table("arrow_10", write_arrow_10_file(f"{directory}/arrow_10.parquet"))
        admin.load_table("half_floats", write_half_float_file(f"{directory}/half.parquet"))


def write_contracts(alliance):
    analyst, officer = alliance.connect(BANK), alliance.connect(BANK, "officer")
    runs = {}
    for title, fields in CONTRACTS.items():
        runs[title] = analyst.submit(create_contract(title, **fields), idempotency_key=title)
        if title != "Archived":
            runs[title].fetch_result(60)
    for title, fields in REVIEWED_CONTRACTS.items():
        runs[title] = analyst.submit(create_contract(title, purpose="research", **fields))
        conditions = {"min_group_size": 2} if title == "Officer's group size" else {}
        officer.approve(runs[title].contract_id, {"max_result_rows": 50, **conditions})
        if title != "Schedule":
            runs[title].fetch_result(60)
    analyst.start_run(runs["Standing"].contract_id, parameters={"min_amount": 2}).fetch_result(60)
    for title, attachment in {"Frame": PAYMENTS, "Attached run": runs["Rule"]}.items():
        contract = create_contract(title, sql=ATTACHING_SQL)
        analyst.submit(contract, attachments={"input": attachment}).fetch_result(60)
    analyst.submit(create_contract("Pending", purpose="research"))

    officer.revoke(contract_id=runs["Revoked"].contract_id, reason="case closed")
    officer.revoke(table="reinstated")
    officer.reinstate(table="reinstated")
    officer.revoke(purpose="marketing", in_advance=True)


def write_alliance(path):
    with tempfile.TemporaryDirectory() as directory, LocalAlliance(directory) as alliance:
        stored_alliance.create_backdated_alliance(directory, OPTIONS)
        for bank in BANKS:
            alliance.connect(bank, "admin").load_table("payments", PAYMENTS)
        admin = alliance.connect(BANK, "admin")
        load_card(admin, "archived_card")
        admin.delete_rows("archived_card", "id = 0", purge=True)
        contract = create_contract("Archived")
        alliance.connect(BANK).submit(contract, idempotency_key="Archived").fetch_result(60)
        stored_alliance.archive_history(alliance)

        write_tables(alliance)
        recorded_alliance.write_policies(alliance)
        write_contracts(alliance)
        recorded_alliance.write_tokens(alliance)
        for bank in BANKS:
            alliance.connect(bank, "auditor").export_audit(alliance.directory / f"{bank}.jsonl")
        listings = {bank: read_listings(alliance, bank) for bank in BANKS}
        (alliance.directory / LISTINGS_FILE_NAME).write_text(json.dumps(listings))
        stored_alliance.pack_alliance(alliance, path)


if __name__ == "__main__":
    write_alliance(sys.argv[1])
