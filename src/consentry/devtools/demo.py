"""The scenario that `consentry demo` plays."""

from typing import Any

from consentry.client.blocking import Client
from consentry.devtools.preparation import DEFAULT_POLICY
from consentry.devtools.processes import wait_until
from consentry.wire.views import ContractInfo

TIMEOUT_SECONDS = 120.0

DEMO_CONTRACT: dict[str, Any] = {
    "title": "Accounts opened recently and paid from three or more banks",
    "purpose": "fraud_investigation",
    "case_reference": "DEMO-0001",
    "owners": ["bank_01", "bank_02", "bank_03", "bank_04", "bank_05"],
    "escrows": ["bank_04", "bank_05"],
    "parameters": {"min_amount": 900},
    "sql": """
        SELECT a.account_id, a._owner AS bank, count(DISTINCT t._owner) AS payer_banks,
          sum(t.amount) AS total
        FROM alliance.transactions t
        JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
        WHERE t.amount >= $min_amount AND a.opened_on >= DATE '2026-09-01'
        GROUP BY ALL HAVING payer_banks >= 3
        ORDER BY total DESC""",
}

# Without a rule, an officer decides every contract.
REVIEW_POLICY = {**DEFAULT_POLICY, "rules": []}


def approve_when_pending(officer: Client, contract_id: str) -> ContractInfo:
    """Approve the contract as soon as it is in the officer's list of pending contracts."""
    wait_until(
        lambda: any(info.contract_id == contract_id for info in officer.list_pending()),
        TIMEOUT_SECONDS,
        lambda: f"contract {contract_id} to reach {officer.profile.member}",
    )
    return officer.approve(contract_id)
