"""Converts the forms in which users pass contracts and policies to request bodies."""

import os
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import msgspec

from consentry.contracts.drafts import draft_to_document, load_draft, parse_draft
from consentry.contracts.parameters import add_type_tags, create_parameters, get_python_value
from consentry.contracts.repetition import format_compact_draft
from consentry.model.conversion import suggest_name
from consentry.model.documents import DOCUMENT_BYTES_MAX, VALUE_COUNT_MAX, load_document, reraise_as
from consentry.model.errors import (
    ConflictError,
    InvalidContractError,
    InvalidPolicyError,
    InvalidRequestError,
)
from consentry.model.policy_version_line import find_base_version
from consentry.wire.api import PolicyInfo
from consentry.wire.contract import ContractDraft

Contract = ContractDraft

# A string is YAML or JSON text if it has several lines or starts with "{", and a path otherwise.
Document = Mapping[str, Any] | str | os.PathLike[str]


def _is_path(document: object) -> bool:
    if isinstance(document, str):
        return "\n" not in document and not document.startswith("{")
    return isinstance(document, os.PathLike)


def read_draft(contract: Contract | Document) -> Contract:
    source: Any = contract
    if _is_path(source):
        return load_draft(source)
    fields = msgspec.structs.asdict(source) if isinstance(source, Contract) else source
    if isinstance(fields, Mapping) and isinstance(parameters := fields.get("parameters"), Mapping):
        parameters = {name: _convert_array(name, value) for name, value in parameters.items()}
        fields = {**fields, "parameters": parameters}
    return parse_draft(fields, Path.cwd())


def _convert_array(name: str, value: Any, is_item: bool = False) -> Any:
    """Return the Python form of a NumPy, pandas, Polars or Arrow array, or of a NumPy scalar."""
    if isinstance(value, list | tuple) and not is_item:
        return [_convert_array(name, item, is_item=True) for item in value[: VALUE_COUNT_MAX + 1]]
    if not hasattr(value, "__array__"):
        return value
    from consentry.client.arrays import convert_to_python  # Imports Arrow, which is slow

    try:
        return convert_to_python(value)
    except ValueError as error:
        raise InvalidContractError(f"parameters.{name}: {error}") from None


def encode_contract(contract: Contract | Document) -> bytes:
    draft = read_draft(contract)
    content = msgspec.json.encode(draft_to_document(draft))
    try:
        load_document(content)
    except InvalidRequestError:  # JSON's quotes and type tags exceed a limit that the draft meets.
        return format_compact_draft(draft).encode()
    return content


def encode_run_request(values: Mapping[str, Any]) -> bytes:
    """Return the body of a request that starts a run with `values`."""
    converted = {name: _convert_array(name, value) for name, value in values.items()}
    tagged = {
        item.name: add_type_tags(get_python_value(item)) for item in create_parameters(converted)
    }
    return msgspec.json.encode({"parameters": tagged})


def remove_members(draft: Contract, members: Collection[str]) -> Contract:
    """Return `draft` without `members` among its owners, approvers and escrows."""
    parties = {"owners": draft.owners, "approvers": draft.approvers, "escrows": draft.escrows}
    known = [name for names in parties.values() for name in names]
    if unknown := [name for name in members if name not in known]:
        raise InvalidContractError(
            f"without: {unknown[0]!r} is not an owner, approver or listed escrow of the contract; "
            f"{suggest_name(unknown[0], known)}"
        )
    remaining = {
        field: tuple(name for name in names if name not in members)
        for field, names in parties.items()
    }
    if not remaining["owners"]:
        raise InvalidContractError("without: the contract would have no owner")
    return msgspec.structs.replace(draft, **remaining)


def replace_parameters(contract: Contract | Document, values: Mapping[str, Any]) -> Contract:
    """Return `contract` with other values for some of its parameters."""
    draft = read_draft(contract)
    names = {name.lower(): name for name in draft.parameters}
    replacements = {}
    for name, value in values.items():
        if name.lower() not in names:
            known = ", ".join(draft.parameters) or "none"
            raise InvalidContractError(f"parameters: {name!r} is not among the contract's: {known}")
        if names[name.lower()] in replacements:
            raise InvalidContractError(f"parameters: {name!r} is given twice (case is ignored)")
        replacements[names[name.lower()]] = value
    return msgspec.structs.replace(draft, parameters=draft.parameters | replacements)


def check_policy_base(content: bytes, current: PolicyInfo) -> None:
    """Raise `ConflictError` if `content` names an older version than `current`, and differs.

    A newer version is that of a file from before a restore.
    """
    from consentry.policy.document import parse_policy

    version = find_base_version(content.decode(errors="replace"))
    if (
        version is not None
        and version < current.version
        and msgspec.json.decode(msgspec.json.encode(parse_policy(content))) != current.policy
    ):
        raise ConflictError(
            f"the file is based on version {version}, but {current.user} has since applied "
            f"version {current.version}. Merge your change into the current version, or remove "
            "the file's `# Version` line to replace it"
        )


def encode_policy(policy: Document | bytes) -> bytes:
    """Return the policy's text. The node validates it."""
    source: Any = policy
    if _is_path(source):
        with open(source, "rb") as file:
            source = file.read(DOCUMENT_BYTES_MAX + 1)
    with reraise_as(InvalidPolicyError):
        load_document(source)
    if isinstance(source, str | bytes):
        return source.encode() if isinstance(source, str) else source
    return msgspec.json.Encoder(decimal_format="number").encode(source)
