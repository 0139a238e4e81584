"""An idempotency key that release 0.4.0 has stored still binds."""

import json
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import NotFoundError
from consentry.wire.consent import Scope
from consentry.wire.records import ScopeGeneration
from tests.support.api.http_client import send_request


def store_record(member, key, value):
    member.records[key] = Record(key, encode(value), 0.0)


@pytest.mark.parametrize(("action", "argument"), [("approve", {}), ("reject", "")])
def test_refused_decision_stays_refused(member, action, argument):
    digest = compute_digest(("key", "officer", "c" * 64, argument))
    store_record(member, f"review_request/{digest}", (None, NotFoundError("unknown").to_info()))
    path, body = f"/v1/contracts/{'c' * 64}/{action}", '{"idempotency_key": "key"}'
    assert send_request(member.get_profile("officer"), "POST", path, body).status == 404


@pytest.mark.parametrize("suffix", ["", "/first"])
def test_repeated_revocation_does_not_undo_a_reinstatement(member, suffix):
    target = ScopeGeneration(Scope("purpose", "AML"), 0 if suffix else 1)
    store_record(
        member, f"revocation_request/{compute_digest((target.scope, 'key'))}{suffix}", target
    )
    store_record(member, target.revocation_key, None)
    revocations = member.nodes[0]._server._context.services.revocations = mock.AsyncMock()
    revocations.get_status.return_value.state = "reinstated"
    body = json.dumps({"kind": "purpose", "name": "AML", "idempotency_key": "key"})
    assert (
        send_request(member.get_profile("officer"), "POST", "/v1/revocations", body).status == 409
    )
    revocations.revoke.assert_not_called()
