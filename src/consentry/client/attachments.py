"""Uploads a contract's frames, and names them in its draft."""

from contextlib import closing
from pathlib import Path
from secrets import token_hex
from tempfile import TemporaryDirectory

from consentry.client.endpoint import Endpoint
from consentry.client.loading.methods import UPLOAD_RATE_MIN_BYTES_PER_SECOND
from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.session import Session
from consentry.client.worker_threads import run_in_thread
from consentry.contracts.table_rules import PARQUET_MEDIA_TYPE
from consentry.model.errors import InvalidRequestError
from consentry.wire.attachments import FRAME_BYTES_MAX, FRAME_LIMIT_MESSAGE, FrameInfo


async def upload_frame(
    session: Session,
    source: object,
    valid_for: str,
    key: str | None,
    keeps_rows: bool = True,
    timeout_seconds: float | None = None,
) -> str:
    """Return the id of a frame with the rows of `source`, which is anything that a load accepts."""
    data = await run_in_thread(_encode_frame, source)
    query = {"valid_for": valid_for, "idempotency_key": key or token_hex(16)}

    async def upload_at(endpoint: Endpoint) -> FrameInfo:
        async def post_file(**options: str) -> FrameInfo:
            return await endpoint.request(
                "POST",
                "/v1/frames",
                FrameInfo,
                query=query | options,
                content=data,
                media_type=PARQUET_MEDIA_TYPE,
            )

        if not keeps_rows:
            try:
                return await post_file(keeps_rows="false")
            except InvalidRequestError as error:
                if "'keeps_rows'" not in str(error):  # A node of 0.6.0 lacks the parameter.
                    raise
        return await post_file()

    if timeout_seconds is None:
        timeout_seconds = session.timeout_seconds
    info = await session.run(
        upload_at, timeout_seconds + len(data) / UPLOAD_RATE_MIN_BYTES_PER_SECOND
    )
    return info.frame_id


def _encode_frame(source: object) -> bytes:
    """Return one Parquet file."""
    import duckdb

    from consentry.client.loading.parts import iter_parts

    files: list[bytes] = []
    mapping = ColumnMapping({}, (), {})
    parts = iter_parts(source, mapping, CsvOptions(), None, lambda _: None, is_frame=True)
    with closing(parts):
        for part in parts:
            files.append(part.data)
            if sum(map(len, files)) > FRAME_BYTES_MAX:
                raise InvalidRequestError(FRAME_LIMIT_MESSAGE)
    if len(files) == 1:
        return files[0]
    with TemporaryDirectory(prefix="consentry-frame-") as directory, duckdb.connect() as connection:
        *paths, output = (Path(directory, f"{index}.parquet") for index in range(len(files) + 1))
        for path, data in zip(paths, files, strict=True):
            path.write_bytes(data)
        relation = connection.read_parquet(list(map(str, paths)), hive_partitioning=False)
        relation.write_parquet(str(output))
        return output.read_bytes()
