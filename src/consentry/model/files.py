"""Small JSON files that carry a format version, written atomically."""

import os
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from consentry.model.errors import InvalidRequestError

StructT = TypeVar("StructT", bound=msgspec.Struct)

_FORMAT_VERSION = 1


class _Header(msgspec.Struct):
    format_version: object = None


def check_format_version(version: object, supported_version: int) -> None:
    if version != supported_version:
        raise InvalidRequestError(
            f"format_version is {version!r}; this release reads version {supported_version}"
        )


def read_versioned_file(path: Path, content_type: type[StructT]) -> StructT:
    data = path.read_bytes()
    try:
        header = msgspec.json.decode(data, type=_Header)
        check_format_version(header.format_version, _FORMAT_VERSION)
        return msgspec.json.decode(data, type=content_type)
    except (ValueError, RecursionError, InvalidRequestError) as error:
        raise InvalidRequestError(f"invalid {path}: {error}") from None


def write_versioned_file(path: Path, content: msgspec.Struct, *, mode: int = 0o600) -> None:
    document = {"format_version": _FORMAT_VERSION, **msgspec.structs.asdict(content)}
    write_file(path, msgspec.json.format(msgspec.json.encode(document)) + b"\n", mode=mode)


def write_file(path: Path, data: bytes, *, mode: int = 0o600) -> None:
    """Replace `path` atomically and durably. The file never has wider permissions than `mode`."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_parent(path)


def sync_parent(path: Path) -> None:
    """Make the name `path` durable, unless the user may write its directory but not read it."""
    with suppress(PermissionError):
        sync_paths([path.parent])


def sync_tree(directory: Path) -> None:
    """Make `directory` and everything in it durable."""
    sync_paths([*directory.rglob("*"), directory, directory.parent])


def sync_paths(paths: Iterable[Path]) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
