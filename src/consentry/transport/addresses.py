"""The `host:port` notation of rosters and configuration files."""

import re

from consentry.model.errors import InvalidRequestError

_ADDRESS_PATTERN = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9_.-]{1,253})):([0-9]{1,5})")


def split_address(address: str) -> tuple[str, int]:
    match = _ADDRESS_PATTERN.fullmatch(address)
    if match is None or int(match[3]) > 65535:
        raise InvalidRequestError(
            f"invalid address {address!r}: expected host:port, or [host]:port for IPv6"
        )
    return match[1] or match[2], int(match[3])


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
