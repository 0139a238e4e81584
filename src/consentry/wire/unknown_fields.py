"""Finds the fields that msgspec skipped while decoding, whatever each nested class allows."""

from typing import Any

from msgspec import Struct


def find_unknown_field(received: Any, decoded: object, path: str = "$") -> str | None:
    """Return the path of a field that `received`, which was decoded without a type, has alone."""
    children: list[tuple[object, Any, object]] = []
    if isinstance(decoded, Struct):
        names: tuple[str, ...] = decoded.__struct_encode_fields__
        values = dict(
            zip(names, (getattr(decoded, name) for name in decoded.__struct_fields__), strict=True)
        )
        if (tag_field := decoded.__struct_config__.tag_field) is not None:
            values = {tag_field: None, **values}
        if isinstance(received, list):
            if len(received) > len(values):
                return f"{path}.{len(values)}"
            received = dict(zip(values, received, strict=False))
        if unknown_names := [name for name in received if name not in values]:
            return f"{path}.{unknown_names[0]}"
        children = [(name, item, values[name]) for name, item in received.items()]
    elif isinstance(decoded, dict):
        children = list(zip(received, received.values(), decoded.values(), strict=True))
    elif isinstance(decoded, tuple | list):
        children = [(index, item, decoded[index]) for index, item in enumerate(received)]
    for name, received_item, decoded_item in children:
        if found := find_unknown_field(received_item, decoded_item, f"{path}.{name}"):
            return found
    return None
