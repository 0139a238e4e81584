"""After an acknowledgment, only a repeated revocation in progress may read `recorded`."""

from types import SimpleNamespace

import pytest

from tests.faults.checker.durability import is_pending_repetition


@pytest.mark.parametrize(
    ("state", "generation", "start_time", "is_expected"),
    [
        ("recorded", 1, 11, True),
        ("recorded", 0, 11, False),
        ("recorded", 2, 11, False),
        ("recorded", 1, 6, False),
        ("recorded", 1, 16, False),
        ("reinstated", 1, 11, False),
    ],
)
def test_only_a_pending_repetition_is_accepted(state, generation, start_time, is_expected):
    fields = {"bank": "bank_01", "kind": "purpose", "name": "fraud", "outcome": "ok"}
    calls = [fields | {"generation": n, "start": 10 * n, "end": 10 * n + 5} for n in range(2)]
    read = dict(fields, state=state, generation=generation, start=start_time, end=start_time + 1)
    history = SimpleNamespace(list_effective=lambda operation: calls)
    assert is_pending_repetition(history, read) == is_expected
