"""The checker of schedules on scripted histories."""

import pytest

from tests.faults.checker.availability import measure_availability
from tests.faults.checker.history import History
from tests.faults.checker.schedules import check_schedules
from tests.faults.harness.proposal import DEFAULT_TERMS

TERMS = DEFAULT_TERMS | {"owners": ["b"], "escrows": ["e"], "template": "window", "step": ""}
TERMS |= {"schedule": "monitor", "parent_id": "parent", "proposed_at": 5}


def create_call(op, key, start, **fields):
    return {
        "op": op,
        "bank": "a",
        "key": key,
        "start": start,
        "end": start + 1,
        "outcome": "ok",
        **fields,
    }


def create_history(ends=(10, 20, 30), last_fetch=(), stop=(), other_entries=()):
    entries = [
        create_call("submit_schedule", "monitor", 5, every_seconds=10),
        create_call("stop_schedule", "monitor", 35, state="stopped", run_count=len(ends))
        | dict(stop),
        *other_entries,
    ]
    for index, end in enumerate(ends):
        key, terms = f"run_{index}", TERMS | {"window": [end - 10, end]}
        status = {"contract_id": key, "state": "running", "reason": None, "reused_steps": []}
        entries.append(create_call("submit", key, end, terms=terms, **status))
        entries.append(create_call("fetch", key, end + 2))
    entries[-1].update(last_fetch)
    return History(entries)


def check_history(**arguments):
    return check_schedules(create_history(**arguments)).state


REFUSAL = {"outcome": "refused", "reason": "revoked", "message": ""}


@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param({"ends": (10, 20, 20)}, id="repeated_window"),
        pytest.param({"ends": (10, 30)}, id="skipped_window"),
        pytest.param({"ends": (20, 30)}, id="skipped_first_window"),
        pytest.param({"ends": (11, 21)}, id="unaligned_window"),
        pytest.param({"stop": {"run_count": 2}}, id="run_after_the_stop"),
        pytest.param({"stop": {"state": "refused"}}, id="end_without_a_cause"),
        pytest.param({"last_fetch": {"outcome": "unknown"}}, id="undelivered_window"),
        pytest.param({"last_fetch": REFUSAL}, id="refusal_without_a_revocation"),
    ],
)
def test_violation_is_detected(arguments):
    assert check_history(**arguments) == "invalid"


def test_delivered_and_revoked_windows_are_valid():
    revocation = create_call("revoke", None, 25, bank="b", kind="contract", name="parent")
    assert check_history() == "valid"
    assert check_history(last_fetch=REFUSAL, other_entries=[revocation]) == "valid"


@pytest.mark.parametrize(("delivered_at", "failure_count"), [(90, 0), (91, 1)])
def test_window_is_due_a_minute_after_its_end(delivered_at, failure_count):
    availability = measure_availability(create_history(last_fetch={"end": delivered_at}))
    assert (availability.latencies, len(availability.failures)) == ([], failure_count)
