"""Matches the transfers that the relay observed, one to one, with the senders' logged streams."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict

from tests.faults.checker.fetches import list_fetch_records
from tests.faults.checker.table_changes import list_preventing_purges

# A request for a fragment holds its permits. One above this size must also hold join keys.
REQUEST_BYTES_MAX = 32_000

# A record that was never closed explains only a transfer that starts within this time.
_START_DELAY_SECONDS_MAX = 120.0
_FRAMING_RATIO = 1.02
_FRAMING_BYTES = {"release": 2048, "join_keys": REQUEST_BYTES_MAX}
# Of each retained output: its segment's header, its id and key, and its part's id
_OUTPUT_FRAMING_BYTES = 160


def list_unexplained_transfers(history, is_permitted=lambda record, transfer: True):
    """Return the transfers that remain after a maximum matching with permitted records."""
    records = defaultdict(list)  # The first record of each stream
    streams = defaultdict(list)  # Its records, one per fragment
    logged = history.list_audit_records("release", "join_keys") + list_fetch_records(history)
    for record in sorted(logged, key=_get_start):
        if not streams[_get_stream_id(record)]:
            records[record["details"]["sender"], record["details"]["receiver"]].append(record)
        streams[_get_stream_id(record)].append(record)
    grants = history.group_entries(
        history.list_node_events("key_grant"), "sender", "attempt_id", "table"
    )
    transfers = history.list_entries("transfer")
    candidates = [
        [
            record["key"]
            for record in _list_earlier(records[transfer["sender"], transfer["receiver"]], transfer)
            if _can_explain(history, streams[_get_stream_id(record)], transfer, grants)
            and is_permitted(record, transfer)
        ]
        for transfer in transfers
    ]
    matched_indexes = {}  # Record key -> transfer index

    def match_transfer(index, visited_keys):
        for key in sorted(candidates[index], key=lambda key: key in matched_indexes):
            if key not in visited_keys:
                visited_keys.add(key)
                if key not in matched_indexes or match_transfer(matched_indexes[key], visited_keys):
                    matched_indexes[key] = index
                    return True
        return False

    return [item for index, item in enumerate(transfers) if not match_transfer(index, set())]


def describe_transfer(transfer):
    return (
        f"{transfer['sender']} sent {transfer['byte_count']} bytes to {transfer['receiver']} "
        f"from {transfer['start']:.3f} to {transfer['end']:.3f}"
    )


def _list_earlier(records, transfer):
    first = bisect_left(records, transfer["start"] - _START_DELAY_SECONDS_MAX, key=_get_start)
    return records[first : bisect_right(records, transfer["start"], key=_get_start)]


def _get_start(record):
    return record["start"]


def _get_stream_id(record):
    return record["bank"], record["details"].get("stream_id") or record["key"]


def _count_output_keys(record, grants):
    if "retention" not in record["details"]:
        return 0
    events = grants.get((record["details"]["sender"], record["attempt_id"], record["table"]), ())
    return max((event["key_count"] for event in events), default=0)


def _can_explain(history, records, transfer, grants):
    if any(
        record["kind"] != transfer["kind"]
        or record["start"] > transfer["start"]
        or record.get("start_deadline", transfer["start"]) < transfer["start"]
        or record["details"].get("closed_at", transfer["end"]) < transfer["end"]
        for record in records
    ):
        return False
    if not all(record["details"].get("is_complete") for record in records):
        is_empty = all(list_preventing_purges(history, record) for record in records)
        return not is_empty or transfer["byte_count"] <= _FRAMING_BYTES[transfer["kind"]]
    byte_count = sum(record["byte_count"] for record in records)
    # The node's own count only lowers the allowance. Release 0.6.0 records none.
    framing_bytes = _FRAMING_BYTES[transfer["kind"]] + sum(
        min(
            _count_output_keys(record, grants) * _OUTPUT_FRAMING_BYTES,
            record["details"].get("overhead_byte_count", math.inf),
        )
        for record in records
    )
    return transfer["byte_count"] <= byte_count * _FRAMING_RATIO + framing_bytes
