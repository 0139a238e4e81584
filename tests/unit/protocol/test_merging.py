"""The inputs of a task or final job, and the attempts that earlier releases partitioned."""

import base64
from types import SimpleNamespace

import pytest

from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.protocol.merging import verify_inputs
from consentry.wire.consent import Attempt

# As release 0.3.0 stored it, and the id that its permits name
PARTITIONED_ATTEMPT = (
    "iaRraW5kqWV4ZWN1dGlvbqtjb250cmFjdF9pZKFjpnJ1bl9pZKFypHNsb3QApmhvbGRlcpKnYmFua18wMgGnYm9v"
    "dF9pZKFipW5vbmNloW6mZXNjcm93p2JhbmtfMDKpcGFydGl0aW9ugqZzY2hlbWWDp3BsYW5faWShcK9tZWFzdXJl"
    "c19ncm91cHPCpWNvdW50BaVpbmRleAE="
)
PARTITIONED_ATTEMPT_ID = "550a48ac3e265b499afa79bed0ea924157b357b65f1815b4677c070e3c53d11d"


def create_output(*buckets, layout_id="layout", **execution_ids):
    return SimpleNamespace(layout_id=layout_id, buckets=buckets, execution_ids=execution_ids)


@pytest.mark.parametrize(
    ("output", "message"),
    [
        pytest.param(create_output(), "buckets=", id="missing"),
        pytest.param(create_output(1, 2), "buckets=", id="repeated"),
        pytest.param(create_output(1, layout_id="other"), "another run", id="other_run"),
        pytest.param(create_output(1, task="second"), "two executions", id="other_execution"),
    ],
)
def test_inputs_must_cover_each_bucket_once(output, message):
    first = create_output(2, 0, task="first")
    verify_inputs("layout", [([first, create_output(1, task="first")], range(3))])
    with pytest.raises(UnavailableError, match=message):
        verify_inputs("layout", [([first, output], range(3))])


def test_stored_attempt_of_a_partition_keeps_its_id():
    attempt = decode(base64.b64decode(PARTITIONED_ATTEMPT), Attempt)
    assert (attempt.attempt_id, str(attempt.partition)) == (PARTITIONED_ATTEMPT_ID, "2 of 5")
