"""Retained inputs: the terms under which an escrow keeps scan outputs, and their descriptors."""

from typing import Annotated

from msgspec import Meta, Struct

OFFER_COUNT_MAX = 64  # Per request. Each may add the keys of a contract to the release's guard
OFFER_BYTES_MAX = 16 << 10  # Encoded, per request
OUTPUT_ID_BYTES = 24  # Hexadecimal digits. A collision yields a key that opens nothing

OutputId = Annotated[str, Meta(min_length=OUTPUT_ID_BYTES, max_length=OUTPUT_ID_BYTES)]


class RetentionTerm(Struct, frozen=True):
    """What one entry of an owner's `retained_inputs` allows for one table of one contract."""

    term_id: str  # Digest of the entry, the table and both generations; equal across contracts
    table: str
    columns: tuple[str, ...]  # In lower case
    escrows: tuple[str, ...]
    retention_seconds: float
    policy_generation: int  # The last policy version that may be stricter than its predecessor
    scope_generation: int  # Of the scope `retention <table>`


class KeyContext(Struct, frozen=True, array_like=True):
    """Names the release that first sent an output. Its key derives from all these fields."""

    term_id: str
    contract_id: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    expires_at: float
    nonce: Annotated[str, Meta(max_length=64)]


class OutputOffer(Struct, frozen=True, array_like=True):
    """The outputs that an escrow claims to hold. A forged one yields keys that open nothing."""

    context: KeyContext
    output_ids: tuple[OutputId, ...]


class OutputKey(Struct, frozen=True, array_like=True):
    """Opens the rows that a scan yields for one part and bucket."""

    output_id: OutputId
    key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    offer_index: Annotated[int, Meta(ge=0)] | None  # None if the stream has the rows


class PartKeys(Struct, frozen=True, array_like=True):
    part_number: int  # As in `Segment`
    part_id: Annotated[str, Meta(max_length=128)]
    is_filtered: bool  # The part's bounds do not prove the flow's filter
    outputs: tuple[OutputKey, ...]  # One for each requested bucket, or else one


class ScanKeys(Struct, frozen=True, array_like=True):
    """Ends a stream, for each requested fragment of which the escrow holds or may keep outputs."""

    scan_index: Annotated[int, Meta(ge=0)]
    context: KeyContext  # Of the outputs that the stream has
    parts: tuple[PartKeys, ...]
