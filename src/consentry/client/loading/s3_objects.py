"""Downloads one version of an S3 object."""

from pathlib import Path

import pyarrow.fs

from consentry.model.errors import InvalidRequestError

S3_PREFIX = "s3://"

# Each read is one request, which returns one version. Arrow cannot make it conditional.
_REQUEST_BYTES = 128 << 20
_VERSION_KEYS = ("ETag", "VersionId", "Last-Modified", "Content-Length")


def connect_bucket(name: str) -> pyarrow.fs.FileSystem:
    """`name` starts with the bucket."""
    return pyarrow.fs.FileSystem.from_uri(S3_PREFIX + name.partition("/")[0])[0]


def download_object(s3: pyarrow.fs.FileSystem, name: str, path: Path) -> None:
    """Raise an error if the object `name` is replaced during the download."""
    with s3.open_input_file(name) as source, path.open("wb") as file:
        version = _get_version(source)
        while data := source.read_buffer(_REQUEST_BYTES):
            file.write(data)
        is_complete = file.tell() == source.size()
    with s3.open_input_file(name) as source:
        if not is_complete or _get_version(source) != version:
            raise InvalidRequestError(f"{name} changed during the load. Nothing was loaded")


def _get_version(file: pyarrow.NativeFile) -> list[bytes | None]:
    return list(map(file.metadata().get, _VERSION_KEYS))
