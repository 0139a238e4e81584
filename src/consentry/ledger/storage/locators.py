"""Orders the key index by digest, so that the keys of one contract or attempt share a page.

In key order, `contract/<id>`, `decision/<id>/0` and `slot/<id>/0` each dirty a random page of a
large index. See journal/key-index.md. Locators are stored, so their format is part of the schema.
"""

import re

TAG_BITS = 32
KIND_OFFSET = 33  # Of the first component of a key, in a locator that starts with a digest

_search_digest = re.compile(r"/([0-9a-f]{64})(?![^/])").search
_match_short_digest = re.compile(r"([^/]+)/([0-9a-f]{8,63})").fullmatch
_DIGEST_BYTES = 32
_SEPARATOR = b"\xfe"  # Neither this byte nor the next occurs in UTF-8.
_LAST_BYTE = b"\xff"


def compute_locator(key: str) -> bytes:
    """Return a unique encoding of `key`, which starts with its first digest if it has one."""
    match = _search_digest(key)
    if match is None:
        return key.encode()
    head, tail = key[: match.start()].encode(), key[match.end() :].encode()
    return b"".join((_SEPARATOR, bytes.fromhex(match[1]), head, _SEPARATOR, tail))


def decode_locator(locator: bytes) -> str:
    """Return the key for which `compute_locator` returns `locator`."""
    if not locator.startswith(_SEPARATOR):
        return locator.decode()
    digest, remainder = locator[1 : 1 + _DIGEST_BYTES], locator[1 + _DIGEST_BYTES :]
    head, tail = remainder.split(_SEPARATOR)
    return f"{head.decode()}/{digest.hex()}{tail.decode()}"


def compute_locator_range(prefix: str) -> tuple[bytes, bytes]:
    """Return the half-open range of the keys under `prefix` whose first digest is that of `prefix`.

    Within the range, locators are in key order.
    """
    start = compute_locator(prefix)
    return start, start + _LAST_BYTE


def has_complete_digest(prefix: str) -> bool:
    """Return whether `compute_locator_range` covers every key under `prefix`."""
    return _search_digest(prefix[: prefix.rfind("/") + 1]) is not None


def compute_short_digest_range(prefix: str) -> tuple[bytes, bytes, bytes] | None:
    """Return the half-open range of the digests that start as in `<kind>/<8 to 63 digits>`.

    The third item is what follows the digest in the locators of that kind.
    """
    if (match := _match_short_digest(prefix)) is None:
        return None
    start, end = (bytes.fromhex(match[2].ljust(2 * _DIGEST_BYTES, digit)) for digit in "0f")
    return _SEPARATOR + start, _SEPARATOR + end + _LAST_BYTE, match[1].encode() + _SEPARATOR


def find_tag(key: str) -> int | None:
    """Return the leading `TAG_BITS` of the first digest of `key`, if it has one."""
    match = _search_digest(key)
    return None if match is None else int(match[1][: TAG_BITS // 4], 16)
