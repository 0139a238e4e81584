import secrets

import pytest


@pytest.fixture
def contract():
    """A contract that the default policy approves by rule."""
    return {
        "title": "Totals by channel",
        "purpose": "fraud_investigation",
        "owners": ["bank_01", "bank_02"],
        "parameters": {"min_amount": 10},
        "sql": "SELECT channel, count(*) AS payment_count FROM alliance.transactions "
        "WHERE amount >= $min_amount GROUP BY channel ORDER BY channel",
    }


@pytest.fixture
def reviewed_contract(contract):
    """A contract whose purpose matches no rule and no other test's."""
    return {**contract, "purpose": f"study_{secrets.token_hex(4)}", "owners": ["bank_02"]}
