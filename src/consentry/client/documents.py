"""Converts the forms in which users pass contracts and policies to request bodies."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from consentry.model.contract import ContractDraft
from consentry.model.documents import DOCUMENT_BYTES_MAX, load_document, reraise_as
from consentry.model.drafts import draft_to_document, load_draft, parse_draft
from consentry.model.errors import InvalidPolicyError

Contract = ContractDraft

# A string is YAML or JSON text if it has several lines or starts with "{", and a path otherwise.
Document = Mapping[str, Any] | str | os.PathLike[str]


def _is_path(document: object) -> bool:
    if isinstance(document, str):
        return "\n" not in document and not document.startswith("{")
    return isinstance(document, os.PathLike)


def encode_contract(contract: Contract | Document) -> bytes:
    source: Any = contract
    if _is_path(source):
        draft = load_draft(source)
    else:
        fields = msgspec.structs.asdict(source) if isinstance(source, Contract) else source
        draft = parse_draft(fields, Path.cwd())
    return msgspec.json.encode(draft_to_document(draft))


def encode_policy(policy: Document) -> bytes:
    """Return the policy's text. The node validates it."""
    source: Any = policy
    if _is_path(source):
        with open(source, "rb") as file:
            source = file.read(DOCUMENT_BYTES_MAX + 1)
    with reraise_as(InvalidPolicyError):
        load_document(source)
    if isinstance(source, str | bytes):
        return source.encode() if isinstance(source, str) else source
    return msgspec.json.encode(source)
