"""A signed document with an unknown field is refused, since the field may be a restriction."""

import msgspec
import pytest
from nacl.signing import SigningKey

from consentry.model.encoding import decode, encode
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import MemberInfo, NodeId, Roster
from consentry.wire.consent import Attempt, Permit
from consentry.wire.contract import Conditions, Contract
from consentry.wire.signing import Signed, verify_signature
from consentry.wire.unknown_fields import find_unknown_field
from tests.support.policies import create_contract

KEY = SigningKey(bytes(32))
ROSTER = Roster([MemberInfo("bank_01", "", bytes(KEY.verify_key), ())])


def verify_fields(fields, document_type):
    payload = msgspec.msgpack.encode(fields)
    signature = KEY.sign(b"consentry/1/%s/%s" % (document_type.tag.encode(), payload)).signature
    return verify_signature(Signed("bank_01", payload, signature), document_type, ROSTER)


def iterate_maps(value, path="$"):
    if isinstance(value, dict):
        yield path, value
    if isinstance(value, dict | list):
        for name, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from iterate_maps(item, f"{path}.{name}")


@pytest.mark.parametrize(
    ("document", "map_count_min"),
    [(create_contract(), 12), (Permit("a" * 64, "v", Conditions(max_result_rows=1)), 2)],
    ids=["contract", "permit"],
)
def test_unknown_field_is_refused_at_every_depth(document, map_count_min):
    fields = msgspec.msgpack.decode(encode(document))
    assert verify_fields(fields, type(document)) == document
    maps = list(iterate_maps(fields))
    assert len(maps) >= map_count_min
    for _, nested_fields in maps:
        nested_fields["pseudonymize"] = True
        with pytest.raises(PermissionDeniedError, match="pseudonymize"):
            verify_fields(fields, type(document))
        del nested_fields["pseudonymize"]


def test_other_encoding_of_known_fields_is_accepted():
    fields = {"variant": "v", "epoch": 0, "attempt_id": "a", "snapshots": {"u": "2", "t": "1"}}
    assert verify_fields(fields, Permit) == Permit("a", "v", snapshots={"t": "1", "u": "2"})


def test_only_contract_formats_1_and_2_may_have_sql_in_their_flows():
    fields = msgspec.msgpack.decode(encode(create_contract()))
    fields["plan"]["fragments"][0]["sql"] = "SELECT 1"
    assert verify_fields(fields | {"format_version": 2}, Contract).flows == create_contract().flows
    with pytest.raises(PermissionDeniedError, match=r"\$\.plan\.fragments\.0\.sql.*Upgrade"):
        verify_fields(fields | {"format_version": 3}, Contract)


def test_extra_item_of_an_array_struct_is_found():
    assert find_unknown_field({"a": ["bank_01", 0]}, {"a": NodeId("bank_01", 0)}) is None
    assert find_unknown_field({"a": ["bank_01", 0, "key"]}, {"a": NodeId("bank_01", 0)}) == "$.a.2"


def test_attempt_id_omits_no_received_field():
    attempt = Attempt(
        kind="execution", contract_id="c", run_id="r", slot=0, holder=NodeId("bank_01", 0),
        boot_id="b", nonce="n", escrow="bank_01",
    )  # fmt: skip
    with pytest.raises(msgspec.ValidationError, match="noise_seed"):
        decode(encode(msgspec.to_builtins(attempt) | {"noise_seed": 1}), Attempt)
