"""The checker on scripted histories in which release 0.6.0 makes or renews an approval."""

import pytest

from tests.faults.checker.availability import measure_availability
from tests.faults.checker.history import History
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


CONTRACT = {"contract_id": "contract_conditional"}
UPGRADES = [("upgrade", "b/0", 102), ("upgrade", "b/1", 110)]


def create_conditional_script(changes=UPGRADES, approved_at=100, **details):
    """The owner `b` approves a condition on another recipient's rows by a rule of 0.6.0."""
    script = Script()
    script.conditional = script.add_analysis(
        "conditional", 100, condition="true_conditions", recipient="e"
    )
    details = {"rule": "fraud", "evaluation_version": 2} | details
    script.conditional["b"].update(time=approved_at, details=details)
    for kind, node, start in changes:
        script.add_call("fault", start, kind=kind, nodes=[node])
    return script


def add_officer_approval(script):
    script.add_call("approve", 99, bank="b", key="conditional", condition=None)


@pytest.mark.parametrize(
    ("fields", "expected_state"),
    [
        pytest.param({}, "valid", id="by_0_6_0"),
        pytest.param({"evaluation_version": 3}, "invalid", id="by_this_release"),
        pytest.param({"rule": "other"}, "invalid", id="by_another_rule"),
        pytest.param({"rule": None}, "invalid", id="by_no_rule"),
        pytest.param({"approved_at": 101}, "invalid", id="after_the_release"),
        pytest.param({"changes": []}, "invalid", id="without_an_upgrade"),
        pytest.param({"changes": [("upgrade", "a/0", 110)]}, "invalid", id="of_another_bank"),
        pytest.param({"changes": [("upgrade", "b/0", 90)]}, "invalid", id="after_the_upgrade"),
        pytest.param({"changes": [("upgrade", "b/0", 103)]}, "invalid", id="late_delivery"),
        pytest.param(
            {
                "changes": [
                    ("upgrade", "b/0", 80),
                    ("downgrade", "b/0", 90),
                    ("upgrade", "b/0", 110),
                ]
            },
            "valid",
            id="after_a_rollback",
        ),
        pytest.param(
            {"changes": [("upgrade", "b/0", 80), ("downgrade", "b/0", 110)]},
            "invalid",
            id="before_a_rollback",
        ),
    ],
)
def test_only_0_6_0_may_approve_a_condition_by_a_rule(fields, expected_state):
    assert create_conditional_script(**fields).get_states()["P1"] == expected_state


@pytest.mark.parametrize(
    ("promise", "add_violation"),
    [
        pytest.param("P1", lambda s: s.add_policy("b", 90, fraud="review"), id="review_rule"),
        pytest.param(
            "P1", lambda s: s.add_call("reject", 99, bank="b", key="conditional"), id="rejection"
        ),
        pytest.param(
            "P1",
            lambda s: (add_officer_approval(s), s.add_permits("conditional", "execution", 112)),
            id="permit_after_the_upgrade",
        ),
        pytest.param(
            "P1",
            lambda s: s.add_call("fetch", 112, key="conditional", outcome="unknown", byte_count=1),
            id="bytes_after_the_upgrade",
        ),
        pytest.param(
            "P1",
            lambda s: s.add_record(
                "b", "approval", 104, **CONTRACT, details={"rule": "fraud", "evaluation_version": 3}
            ),
            id="renewal_by_an_upgraded_node",
        ),
        pytest.param(
            "P2",
            lambda s: s.add_revocation(103, {"bank": "b", "kind": "rule", "name": "fraud"}),
            id="revoked_rule",
        ),
    ],
)
def test_approval_of_0_6_0_excuses_no_other_violation(promise, add_violation):
    script = create_conditional_script()
    assert script.get_states()[promise] == "valid"
    add_violation(script)
    assert script.get_states()[promise] == "invalid"


@pytest.mark.parametrize(
    ("fields", "bank", "reason", "expected_count"),
    [
        ({}, "b", "policy_violation", 0),
        ({}, "a", "policy_violation", 1),
        ({}, "b", "revoked", 1),
        ({"changes": [("upgrade", "b/0", 110)]}, "b", "policy_violation", 1),
        ({"evaluation_version": 3}, "b", "policy_violation", 1),
    ],
)
def test_only_the_required_refusal_is_no_failed_delivery(fields, bank, reason, expected_count):
    script = create_conditional_script(**fields)
    message = f"{bank} refused the contract: an officer must review it"
    script.conditional["fetch"].update(outcome="refused", reason=reason, message=message)
    assert len(measure_availability(History(script.entries)).failures) == expected_count
    script.conditional["fetch"].update(message=f"{bank} refused the contract: another cause")
    assert len(measure_availability(History(script.entries)).failures) == 1


def test_permit_of_0_6_0_excuses_no_release_after_the_upgrade():
    script = create_conditional_script([("upgrade", "b/0", 100.3)])
    script.entries[-1]["end"] = 100.4
    script.conditional["fetch"].update(outcome="refused", reason="policy_violation", message="")
    script.records["e"][:] = [record for record in script.records["e"] if record["time"] != 105]
    for bank in "ab":
        script.remove_record(bank, "permit", 105)
    assert script.get_states()["P1"] == "invalid"
