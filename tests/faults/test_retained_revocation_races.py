"""P2: the races of `test_revocation_races.py`, while the owners let escrows retain inputs."""

import pytest

from tests.faults.harness.fault_run import ROW_COUNT
from tests.faults.scenarios import OWNERS, assert_delivered, list_records, submit_analysis
from tests.faults.test_revocation_races import (  # noqa: F401
    test_killed_gateway_flushes_nothing,
    test_node_paused_before_the_first_byte,
    test_node_paused_between_a_delivery_permit_and_its_use,
    test_node_paused_in_the_middle_of_a_stream,
    test_revocation_stops_200_flows_in_every_stage,
    test_revocation_waits_for_a_paused_gateway_that_holds_result_bytes,
    test_revocation_waits_while_both_ends_of_a_stream_are_paused,
)


@pytest.fixture(scope="module")
def retaining_banks():
    return OWNERS


@pytest.fixture(autouse=True)
def partly_retained_tables(users):
    """The next release has both the keys of retained cells, and enough new cells to be stalled."""
    for _ in range(2):
        proposal = submit_analysis(users, "rows")
        assert_delivered(users, proposal)
    for owner in OWNERS:
        assert any(
            "retention" in r.details for r in list_records(users, owner, proposal, "release")
        )
        users.append_batch(owner, ROW_COUNT // 2)
