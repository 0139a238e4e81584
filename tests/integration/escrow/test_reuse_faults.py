"""Saved steps while nodes are paused, under the real failure detector."""

import pytest

from tests.integration.escrow.test_reuse import LATER_SQL, ORIGIN_SQL
from tests.support.alliances import TIMEOUT_SECONDS, create_contract, create_purpose


def test_unreachable_owner_stalls_reuse(alliance, analyst):
    purpose = create_purpose()
    contract = create_contract(purpose=purpose, sql=ORIGIN_SQL, reuse={"save": ["transfers"]})
    assert analyst.submit(contract).wait(TIMEOUT_SECONDS).state == "ready"
    try:
        for index in range(3):
            alliance.pause_node("bank_03", index)
        later = analyst.submit(create_contract(purpose=purpose, sql=LATER_SQL))
        with pytest.raises(TimeoutError):
            later.wait(timeout_seconds=2)
        assert "bank_03" in later.get_status().waiting_for
    finally:
        for index in range(3):
            alliance.resume_node("bank_03", index)
    assert later.wait(TIMEOUT_SECONDS).state == "ready"
