"""Opens the current version of a Delta or Iceberg table through its own library."""

import os
import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import cache, partial
from importlib import import_module
from pathlib import Path
from types import ModuleType
from typing import Any, BinaryIO
from urllib.parse import unquote

import pyarrow
from fsspec import AbstractFileSystem

from consentry.client.loading.arrow_source import open_stream, open_table, spool_stream
from consentry.client.loading.lake_checks import check_delta_file, check_iceberg_file, refuse_values
from consentry.client.loading.s3_objects import S3_PREFIX, connect_bucket
from consentry.client.loading.source import Source, Workspace
from consentry.columnar.parquet_checks import check_page_checksums
from consentry.model.errors import InvalidRequestError

_ICEBERG_VARIABLES = {"s3.endpoint": "AWS_ENDPOINT_URL", "s3.region": "AWS_REGION"}
_METADATA_SUFFIX = ".metadata.json"
# Creating such a file commits a version. Under a catalog, the file may be that of a failed commit.
_COMMITTED_VERSION_PATTERN = re.compile(r"v(\d+)(\.gz)?\.metadata\.json")
_CATALOG_VERSION_PATTERN = re.compile(r"(\d{5,7})-.*")
_COPY_BYTES = 64 << 20


def _import_extra(module: str, extra: str) -> ModuleType:
    try:
        return import_module(module)
    except ImportError:
        raise InvalidRequestError(f"this table needs `pip install 'consentry[{extra}]'`") from None


def open_lake_path(
    workspace: Workspace, file_system: AbstractFileSystem, root: str, location: str
) -> Source | None:
    """Return None unless `root` is a Delta table, or names one version of an Iceberg table."""
    uri = S3_PREFIX + root if location.startswith(S3_PREFIX) else root
    if location.endswith(_METADATA_SUFFIX) and re.match(
        r"\w+:/", location
    ):  # As a catalog states it
        uri = location
    if file_system.isdir(f"{root}/_delta_log"):
        deltalake = _import_extra("deltalake", "delta")
        try:
            return _open_delta_table(workspace, deltalake.DeltaTable(uri))
        except deltalake.exceptions.DeltaError as error:
            raise InvalidRequestError(f"cannot read the Delta table: {error}") from error
    if root.endswith(_METADATA_SUFFIX) or file_system.isfile(f"{root}/metadata/version-hint.text"):
        properties = {k: os.environ[v] for k, v in _ICEBERG_VARIABLES.items() if v in os.environ}
        tables = _import_extra("pyiceberg.table", "iceberg")
        errors = import_module("pyiceberg.exceptions")
        read_table = partial(tables.StaticTable.from_metadata, properties=properties)
        try:
            if root.endswith(_METADATA_SUFFIX):
                return _open_iceberg_table(workspace, read_table(uri))
            table = _find_current_version(
                file_system, f"{root}/metadata", lambda name: read_table(f"{uri}/metadata/{name}")
            )
            return _open_iceberg_table(workspace, table)
        except (
            ValueError,
            NotImplementedError,
            OSError,
            errors.ResolveError,
            errors.ValidationError,
        ) as error:
            raise InvalidRequestError(f"cannot read the Iceberg table: {error}") from error
    return None


def _find_current_version(
    file_system: AbstractFileSystem, directory: str, read_table: Callable[[str], Any]
) -> Any:
    """`version-hint.text` may lag, and a table that joins a catalog restarts its numbering."""
    hint = file_system.cat_file(f"{directory}/version-hint.text").decode().strip()
    hint = f"v{hint}" if hint.isdigit() else hint.removesuffix(_METADATA_SUFFIX)
    names = {path.rpartition("/")[2] for path in file_system.ls(directory, detail=False)}
    names = {name for name in names if name.endswith(_METADATA_SUFFIX) and name[0] != "."}
    hinted_names = names & {hint + _METADATA_SUFFIX}
    candidates = names.copy()
    for pattern in (_COMMITTED_VERSION_PATTERN, _CATALOG_VERSION_PATTERN):
        versions = {name: int(match[1]) for name in names if (match := pattern.fullmatch(name))}
        latest_version = max(versions.values(), default=0)
        candidates -= {name for name, version in versions.items() if version < latest_version}
    tables = {name: read_table(name) for name in sorted(candidates | hinted_names)}

    def get_order(name: str) -> tuple[int, ...]:
        metadata = tables[name].metadata
        match = _COMMITTED_VERSION_PATTERN.fullmatch(name)
        return (
            metadata.last_sequence_number,
            metadata.last_updated_ms,
            len(metadata.metadata_log),
            int(match[1]) if match else 0,
            name in hinted_names,
        )

    # Among committed files, the number decides even if the writers' clocks disagree.
    if any(map(_COMMITTED_VERSION_PATTERN.fullmatch, hinted_names - candidates)):
        del tables[hint + _METADATA_SUFFIX]
    if (latest := max(tables, key=get_order, default=None)) is None:
        raise InvalidRequestError(f"{directory} has no {_METADATA_SUFFIX} file")
    if latest not in hinted_names and not _COMMITTED_VERSION_PATTERN.fullmatch(latest):
        raise InvalidRequestError(
            f"{directory}/{latest} is the newest version, but version-hint.text names {hint!r}. "
            f"Only the table's catalog knows which is current: load the {_METADATA_SUFFIX} file "
            "that it names"
        )
    return tables[latest]


def _open_delta_table(workspace: Workspace, table: Any) -> Source:
    rows = pyarrow.RecordBatchReader.from_stream(table.scan())
    connect_once = cache(connect_bucket)

    def open_object(uri: str) -> Any:
        name = unquote(uri.partition("://")[2])
        return connect_once(name.partition("/")[0]).open_input_file(name)

    uris = table.file_uris()
    if not table.table_uri.startswith("file:"):
        # There, `file_uris` spells the keys `a b` and `a%20b` alike. The log encodes each once.
        paths = table.get_add_actions().column("path").to_pylist()
        uris = [path if "://" in path else table.table_uri + path for path in paths]
    for uri in uris:
        with _open_local_file(workspace, uri, open_object) as path:
            check_delta_file(path, rows.schema)
    problems = {
        rows.schema.names.index(field.name): "deltalake reads only the encoding of a VARIANT"
        for field in table.schema().fields
        if re.search(r'(?<!"name":)"variant"', field.type.to_json())
    }
    arrow_table = spool_stream(workspace, rows)
    for name in table.metadata().partition_columns:
        column = arrow_table[name]
        if "binary" in str(column.type) and any(
            re.fullmatch(rb"(\\u00[0-9A-Fa-f]{2})+", value or b"")
            for value in column.unique().to_pylist()
        ):
            problems[rows.schema.names.index(name)] = "its partition values are escaped bytes"
    source = open_table(workspace, arrow_table)
    return replace(source, problems={**source.problems, **problems})


def _open_iceberg_table(workspace: Workspace, table: Any) -> Source:
    scan, delete_uris = table.scan(), set()

    def open_file(uri: str) -> Any:
        return table.io.new_input(uri).open()

    for task in scan.plan_files():
        uri = task.file.file_path
        delete_uris |= {f.file_path for f in task.delete_files if f.file_format.name == "PARQUET"}
        if task.file.file_format.name == "PARQUET":
            with _open_local_file(workspace, uri, open_file) as path:
                check_iceberg_file(path, table)
            continue
        for field in table.schema().as_arrow():  # The checks need Parquet.
            if field.type.num_fields or pyarrow.types.is_temporal(field.type):
                refuse_values(
                    f"{uri} is no Parquet file, and column {field.name!r} is {field.type}"
                )
    for uri in sorted(delete_uris):
        with _open_local_file(workspace, uri, open_file) as path:
            check_page_checksums(path)
    return open_stream(workspace, scan.to_arrow_batch_reader())


@contextmanager
def _open_local_file(
    workspace: Workspace, uri: str, open_remote: Callable[[str], BinaryIO]
) -> Iterator[Path]:
    """Yield the path of the immutable file `uri`, or of a copy. An error names `uri`."""
    try:
        if not (path := Path(uri.removeprefix("file:"))).is_absolute():
            path = workspace.directory / "download.parquet"
            with open_remote(uri) as source, path.open("wb") as file:
                shutil.copyfileobj(source, file, _COPY_BYTES)
        yield path
    except (InvalidRequestError, pyarrow.ArrowException, OSError) as error:
        raise InvalidRequestError(f"{uri}: {error}") from error
