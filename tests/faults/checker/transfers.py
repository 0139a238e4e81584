"""Matches the transfers that the relay observed, one to one, with the senders' records."""

from bisect import bisect_left, bisect_right
from collections import defaultdict

# A request for a fragment holds its permits. One above this size must also hold join keys.
REQUEST_BYTES_MAX = 32_000

# A record that was never closed explains only a transfer that starts within this time.
_START_DELAY_SECONDS_MAX = 120.0
_FRAMING_RATIO = 1.02
_FRAMING_BYTES = {"release": 2048, "join_keys": REQUEST_BYTES_MAX}


def list_unexplained_transfers(history, is_permitted=lambda record, transfer: True):
    """Return the transfers that remain after a maximum matching with permitted records."""
    records = defaultdict(list)
    for record in history.list_audit_records("release", "join_keys"):
        records[record["details"]["sender"], record["details"]["receiver"]].append(record)
    transfers = history.list_entries("transfer")
    candidates = [
        [
            record["key"]
            for record in _list_earlier(records[transfer["sender"], transfer["receiver"]], transfer)
            if _can_explain(record, transfer) and is_permitted(record, transfer)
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


def _can_explain(record, transfer):
    details = record["details"]
    if (
        record["kind"] != transfer["kind"]
        or details.get("closed_at", transfer["end"]) < transfer["end"]
    ):
        return False
    if not details.get("is_complete"):
        return True
    framing_bytes = _FRAMING_BYTES[record["kind"]]
    return transfer["byte_count"] <= record["byte_count"] * _FRAMING_RATIO + framing_bytes
