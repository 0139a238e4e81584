"""The release records in the owners' audit logs."""

import asyncio
from collections import defaultdict
from itertools import count

import pyarrow as pa
from msgspec.structs import replace

from bench.reference.clients import Clients
from bench.reference.records import Pass, encode_table

RELEASE_SCHEMA = pa.schema(
    {
        "outcome": pa.int32(),  # Index in the pass. -1 for an analysis of the background
        "owner": pa.string(),
        "sender": pa.string(),  # Node
        "receiver": pa.string(),
        "attempt": pa.int32(),  # Numbered within the pass, as are streams and fragments
        "stream": pa.int32(),
        "fragment": pa.int32(),  # Equal for the same table, columns and row filter
        "buckets": pa.string(),  # Only in a run in stages
        "start_ms": pa.int32(),  # From the start of the pass
        "end_ms": pa.int32(),  # Null while the release is open
        "bytes": pa.int64(),
        "is_complete": pa.bool_(),
    }
)


async def add_releases(clients: Clients, record: Pass) -> None:
    """Set `record.releases`, and the outcomes' totals. Each node lists a part of the period."""
    indexes = {item.contract_id: index for index, item in enumerate(record.outcomes)}
    numbers: dict[object, int] = defaultdict(count().__next__)
    rows = []

    def get_offset_ms(unix_seconds: float | None) -> int | None:
        return None if unix_seconds is None else round(1000 * (unix_seconds - record.started_at))

    async def read_part(bank: str, index: int) -> None:
        profile = clients.get_client(bank, "auditor").profile
        urls = profile.urls[index:] + profile.urls[:index]
        auditor = clients.create_client(replace(profile, urls=urls))
        bounds = [record.started_at + record.wall_seconds * i / len(urls) for i in range(len(urls))]
        since = bounds[index] if index else record.started_at - 1
        until = bounds[index + 1] if index + 1 < len(urls) else None
        async for item in auditor.iter_audit_records(kind="release", since=since, until=until):
            details = item.details
            rows.append(
                {
                    "outcome": indexes.get(item.contract_id, -1),
                    "owner": bank,
                    "sender": details["sender"],
                    "receiver": details["receiver"],
                    "attempt": numbers[item.attempt_id],
                    "stream": numbers[details.get("stream_id")],
                    "fragment": numbers[item.table, item.columns, details.get("row_filter")],
                    "buckets": details.get("buckets"),
                    "start_ms": get_offset_ms(item.time),
                    "end_ms": get_offset_ms(details.get("closed_at")),
                    "bytes": item.byte_count or 0,
                    "is_complete": details.get("is_complete"),
                }
            )

    await asyncio.gather(
        *(
            read_part(bank, index)
            for bank in clients.banks
            for index in range(len(clients.get_client(bank, "auditor").profile.urls))
        )
    )
    for row in rows:
        if row["outcome"] >= 0:
            outcome = record.outcomes[row["outcome"]]
            outcome.released_bytes += row["bytes"]
            outcome.release_count += 1
            outcome.largest_bank_bytes += row["bytes"] * (row["owner"] == clients.banks[0])
    table = pa.Table.from_pylist(rows, RELEASE_SCHEMA)
    order = [(name, "ascending") for name in ("outcome", "owner", "start_ms")]
    record.releases = encode_table(table.sort_by(order))
