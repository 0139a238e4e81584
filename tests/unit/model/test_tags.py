import importlib
import pkgutil
from collections import Counter

import consentry
from consentry.model.encoding import Tagged
from consentry.transport.interface import Request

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


def list_subclasses(base):
    children = [item for item in base.__subclasses__() if item.__module__.startswith("consentry.")]
    return children + [item for child in children for item in list_subclasses(child)]


def list_tagged_types():
    for module in pkgutil.walk_packages(consentry.__path__, "consentry."):
        importlib.import_module(module.name)
    return [item for item in list_subclasses(Tagged) if not getattr(item, "__parameters__", ())]


def test_each_request_and_signed_document_declares_a_unique_tag():
    counts = Counter(vars(item)["tag"] for item in list_tagged_types())
    assert [tag for tag, count in counts.items() if count > 1] == []


def test_released_signature_tags_are_kept():
    tags = {item.tag for item in list_tagged_types() if not issubclass(item, Request)}
    assert tags >= SIGNATURE_TAGS
