from collections import Counter

from consentry.transport.interface import Request
from tests.support.formats import list_tagged_types

# Stored signatures verify only under these.
SIGNATURE_TAGS = {
    "Approval",
    "Contract",
    "DeletionReceipt",
    "DeliveryEnd",
    "ExportSeal",
    "Permit",
    "Witness",
}


def test_each_request_and_signed_document_declares_a_unique_tag():
    counts = Counter(vars(item)["tag"] for item in list_tagged_types())
    assert [tag for tag, count in counts.items() if count > 1] == []


def test_released_signature_tags_are_kept():
    tags = {item.tag for item in list_tagged_types() if not issubclass(item, Request)}
    assert tags >= SIGNATURE_TAGS
