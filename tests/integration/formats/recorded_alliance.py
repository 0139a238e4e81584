"""Writes an alliance with every kind of stored object, and records what its API lists.

`python -m tests.integration.formats.recorded_alliance tests/integration/formats/<release>.tar.xz`
The file contains the keys and tokens of that alliance, which exists only in this test.
"""

import datetime
import decimal
import io
import json
import ssl
import sys
import tempfile
import urllib.request
from contextlib import suppress

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import yaml

import consentry
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.processes import wait_until
from tests.integration.formats import stored_alliance
from tests.integration.formats.stored_member import BANK, PAYMENTS

PARTNER = "bank_02"  # Requires two officers
BANKS = (BANK, PARTNER)
LISTINGS_FILE_NAME = "listings.json"
OPTIONS = {**stored_alliance.OPTIONS, "base_port": 14070}
ACCOUNTS = pa.table(
    {
        "id": range(25),
        "country": ["DE", "NO"] * 12 + ["SE"],
        "balance": pa.array([decimal.Decimal(100 + n) for n in range(25)], pa.decimal128(18, 2)),
    }
)
TYPED_ROWS = pa.table(
    {
        "id": [1, 2],
        "name": ["Jörg\n'Ø'", None],
        "is_open": [True, None],
        "score": [0.1, None],
        "payload": [b"\x00\xff", None],
        "seen_at": [datetime.datetime(2026, 10, 25, 2, 30, 0, 1), None],
        "sent_at": [datetime.datetime(2026, 10, 25, 2, 30, tzinfo=datetime.UTC), None],
        "tags": [["a", None], None],
        "address": [{"city": "Juneau", "number": 7}, None],
    }
)
GROUP_SQL = "SELECT country, {} AS total FROM bank_01.accounts WHERE id < {} GROUP BY 1 ORDER BY 1"
TEMPLATE_SQL = "FROM bank_01.payments WHERE amount >= $min_amount ORDER BY paid_on"
JOINT_SQL = "SELECT _owner, sum(amount) AS total FROM alliance.payments GROUP BY 1 ORDER BY 1"
# By title. A rule approves the default purpose.
CONTRACTS = {
    "Archived": {},
    "Rule": {"case_reference": "JFA-1", "conditions": {"pre": ["input.row_count >= 1"]}},
    "Saved step": {"sql": stored_alliance.SAVING_CONTRACT["sql"], "reuse": {"save": ["kept"]}},
    "Retained": {"sql": "FROM bank_01.fees ORDER BY paid_on"},
    "Template": {"purpose": "monitoring", "sql": TEMPLATE_SQL, "parameters": {"min_amount": 1}},
    "Rule under a group limit": {"sql": GROUP_SQL.format("sum(balance)", 24)},
    "Revoked": {},
    "Reinstated": {"sql": "FROM bank_01.reinstated ORDER BY paid_on"},
}
REVIEWED_CONTRACTS = {
    "Officer": {},
    "Officer under a group limit": {"sql": GROUP_SQL.format("sum(balance)", 24)},
    "Weighted sum": {"sql": GROUP_SQL.format("sum(balance * (id = 7)::INT)", 24)},
    "Small group": {"sql": GROUP_SQL.format("sum(balance)", 25)},
    "Small weighted group": {"sql": GROUP_SQL.format("sum(balance * id)", 25)},
    "Own group limit": {
        "sql": "SELECT max(amount) AS largest FROM bank_01.payments",
        "conditions": {"min_group_size": 2},
    },
}
UNAPPROVED_CONTRACTS = {
    "Pending": {},
    "Rejected": {},
    "Cancelled": {},
    "Endorsed once": {"owners": BANKS, "sql": JOINT_SQL},
}


def create_contract(title, **fields):
    return {
        "title": title,
        "purpose": "fraud_investigation",
        "owners": [BANK],
        "escrows": [PARTNER],
        "sql": "FROM bank_01.payments ORDER BY paid_on",
        "valid_for": "7d",
        "max_runs": 10,
        **fields,
    }


def post_request(alliance, path, content, media_type="application/json"):
    """Send one HTTP request as the admin of `BANK`, and return the decoded response."""
    profile = msgspec.toml.decode(alliance.get_profile_path(BANK, "admin").read_bytes())
    headers = {"Authorization": f"Bearer {profile['token']}", "Content-Type": media_type}
    request = urllib.request.Request(profile["urls"][0] + path, content, headers)
    context = ssl.create_default_context(cadata=profile["ca_certificate"])
    with urllib.request.urlopen(request, timeout=60, context=context) as response:
        return json.load(response)


def read_listings(alliance, bank):
    """Return the listings of `bank` as JSON values, by name."""
    analyst, officer, auditor, admin = (
        alliance.connect(bank, role) for role in ("analyst", "officer", "auditor", "admin")
    )
    tables = admin.list_tables()
    listings = {
        "runs": [run.status for run in analyst.list_runs()],
        "contracts": officer.list_contracts(),
        "pending": officer.list_pending(),
        "revocations": officer.list_revocations(),
        "policy": officer.get_policy(),
        "policy_proposals": officer.list_policy_proposals(),
        "holdings": list(officer.list_holdings()),
        "audit": list(auditor.iter_audit_records()),
        "tables": tables,
        "loads": {table.name: admin.list_loads(table.name) for table in tables},
        "tokens": admin.list_tokens(),
        "roster": admin.get_roster(),
    }
    return json.loads(msgspec.json.encode(listings))


def write_tables(alliance):
    admin = alliance.connect(BANK, "admin")
    admin.load_table("accounts", ACCOUNTS)
    admin.load_table("typed", TYPED_ROWS)
    for index in range(len(PAYMENTS)):
        admin.load_table("appended", PAYMENTS.slice(index, 1), idempotency_key=f"day-{index}")
    for table in ("fees", "reinstated", "replaced", "deleted", "purged", "widened", "dropped"):
        admin.load_table(table, PAYMENTS)
    admin.load_table("replaced", PAYMENTS.slice(2), mode="replace")
    admin.delete_rows("deleted", "account = '007'")
    admin.delete_rows("purged", "account = '007'", purge=True)
    admin.add_column("widened", "note", "VARCHAR")
    admin.drop_table("dropped")


def upload_unused_part(alliance):
    content = io.BytesIO()
    pq.write_table(PAYMENTS, content)
    media_type = "application/vnd.apache.parquet"
    return post_request(alliance, "/v1/table-parts", content.getvalue(), media_type)["part_id"]


def write_policies(alliance):
    contract = create_contract("Template", **CONTRACTS["Template"])
    template = {
        "name": "large_payments",
        "hash": alliance.connect(BANK).explain(contract).template_hash,
        "when": 'contract.purpose == "monitoring"',
        "parameters": {"min_amount": {"min": 1}},
        "conditions": {"max_result_rows": 100},
    }
    limits = {"accounts": {"min_group_size": 10, "subject": "id"}}
    policy = {**OPTIONS["policy"], "tables": limits, "templates": [template]}
    path = alliance.directory / "policy.yaml"
    path.write_text(f"# Protects single balances\n{yaml.safe_dump(policy)}")
    alliance.connect(BANK, "officer").apply_policy(path)

    policy = {**OPTIONS["policy"], "retained_inputs": []}
    alliance.connect(PARTNER, "officer").apply_policy({**policy, "required_officers": 2})
    with suppress(consentry.PolicyPendingError):
        alliance.connect(PARTNER, "officer").apply_policy(policy)


def write_contracts(alliance):
    analyst, officer = alliance.connect(BANK), alliance.connect(BANK, "officer")
    runs = {}
    for title, fields in CONTRACTS.items():
        runs[title] = analyst.submit(create_contract(title, **fields), idempotency_key=title)
        if title != "Archived":
            runs[title].fetch_result(60)
    for title, fields in (REVIEWED_CONTRACTS | UNAPPROVED_CONTRACTS).items():
        runs[title] = analyst.submit(create_contract(title, purpose="research", **fields))
    for title in REVIEWED_CONTRACTS:
        officer.approve(runs[title].contract_id, {"max_result_rows": 50})
        assert runs[title].wait(60).state == ("refused" if "Small" in title else "ready")
    officer.reject(runs["Rejected"].contract_id, "no legal basis")
    runs["Rejected"].wait(60)
    runs["Cancelled"].cancel()
    officer.approve(runs["Endorsed once"].contract_id)
    wait_until(alliance.connect(PARTNER, "officer").list_pending, 60, lambda: "the proposal")
    alliance.connect(PARTNER, "officer").approve(runs["Endorsed once"].contract_id)

    officer.revoke(contract_id=runs["Revoked"].contract_id, reason="case closed")
    officer.revoke(table="reinstated")
    officer.reinstate(table="reinstated")
    officer.revoke(purpose="marketing", in_advance=True)


def write_tokens(alliance):
    admin = alliance.connect(BANK, "admin")
    profile = alliance.get_profile_path(BANK).read_text()
    for user in ("current_user", "former_user"):
        token = admin.create_token(user, ["analyst"]).token
        text = profile.replace(msgspec.toml.decode(profile)["token"], token)
        alliance.get_profile_path(BANK, user).write_text(text)
    admin.revoke_token(admin.list_tokens()[0].token_id)


def write_alliance(path):
    with tempfile.TemporaryDirectory() as directory, LocalAlliance(directory) as alliance:
        stored_alliance.create_backdated_alliance(directory, OPTIONS)
        for bank in BANKS:
            alliance.connect(bank, "admin").load_table("payments", PAYMENTS)
        contract = create_contract("Archived")
        alliance.connect(BANK).submit(contract, idempotency_key="Archived").fetch_result(60)
        stored_alliance.archive_history(alliance)

        write_tables(alliance)
        write_policies(alliance)
        write_contracts(alliance)
        write_tokens(alliance)
        part_id = upload_unused_part(alliance)
        for bank in BANKS:
            alliance.connect(bank, "auditor").export_audit(alliance.directory / f"{bank}.jsonl")
        listings = {bank: read_listings(alliance, bank) for bank in BANKS}
        assert len({holding["kind"] for holding in listings[BANK]["holdings"]}) == 3
        text = json.dumps({**listings, "unused_part_id": part_id})
        (alliance.directory / LISTINGS_FILE_NAME).write_text(text)
        stored_alliance.pack_alliance(alliance, path)


if __name__ == "__main__":
    write_alliance(sys.argv[1])
