"""The checker on scripted histories in which release 0.6.0 renews an approval."""

import pytest

from tests.faults.script import Script
from tests.faults.test_checker import renew_around_a_second_reinstatement


@pytest.mark.parametrize(
    ("evaluation_versions", "renewed_at", "expected_state"),
    [
        pytest.param([2], 128, "valid", id="after_the_reinstatement"),
        pytest.param([2], 110, "invalid", id="before_the_revocation"),
        pytest.param([2], 123, "invalid", id="during_the_revocation"),
        pytest.param([3], 128, "invalid", id="by_this_release"),
        pytest.param([2, 3], 128, "invalid", id="kept_by_this_release"),
    ],
)
def test_only_0_6_0_may_add_a_reinstated_escrow(evaluation_versions, renewed_at, expected_state):
    script = Script()
    renew_around_a_second_reinstatement(script, renewed_at)
    script.remove_record("b", "approval", renewed_at)
    for index, version in enumerate(evaluation_versions):
        details = {"escrows": ["a", "e"], "is_reevaluation": True, "evaluation_version": version}
        script.add_record(
            "b", "approval", renewed_at + index, contract_id="contract_new", details=details
        )
    assert script.get_states()["P2"] == expected_state
