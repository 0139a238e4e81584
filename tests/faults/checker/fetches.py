"""Decides which fetches between the nodes of one escrow are permitted. No audit trail has them.

The fetching attempt needs every permit. Each fetch then explains one request and one response.
"""

import math
from collections import Counter

from tests.faults.checker.dataset import list_tables

_PIECE_COPY_COUNT_MAX = 2  # Per attempt: one for its stages, and one for its final job
_FETCH_DELAY_SECONDS_MAX = 120.0  # From the permits or the keys that allow it, to its first byte


def list_fetch_records(history):
    """Return the records of each permitted fetch, in the format of release records."""
    rules, records = _FetchRules(history), []
    ends = {event["fetch_id"]: event for event in history.list_node_events("fetch_end")}
    for fetch in history.list_node_events("fetch"):
        if not (grant_times := rules.admit_fetch(fetch)):
            continue
        end = ends.get(fetch["fetch_id"], {"time": math.inf, "byte_count": math.inf})
        response_bytes = min(end["byte_count"], sum(fetch["block_bytes"].values()) or math.inf)
        response = "release", fetch["sender"], fetch["receiver"], response_bytes
        # The relay takes a large request for join keys. That of a step is never large.
        request = "join_keys", fetch["receiver"], fetch["sender"], fetch["request_bytes"]
        messages = [response] if fetch["kind"] == "step_copy" else [response, request]
        for kind, sender, receiver, byte_count in messages:
            details = {"sender": sender, "receiver": receiver, "closed_at": end["time"]}
            records.append(
                {
                    "kind": kind,
                    "key": f"{kind}/{fetch['fetch_id']}",
                    "bank": sender.partition("/")[0],
                    "contract_id": fetch["contract_id"],
                    "start": fetch["time"],
                    "start_deadline": max(grant_times) + _FETCH_DELAY_SECONDS_MAX,
                    "byte_count": byte_count,
                    "details": {**details, "is_complete": True},
                    "fetch": fetch,
                }
            )
    return records


class _FetchRules:
    def __init__(self, history):
        self._history = history
        self._copy_counts = Counter()
        self._saving_analyses = [a for a in history.analyses.values() if a.terms["is_saved"]]
        self._fill_times = {}  # By owner, table and escrow node: when it first got outputs to keep
        for record in history.list_audit_records("release"):
            if record["details"].get("retention", {}).get("retained_until"):
                key = record["bank"], record["table"], record["details"]["receiver"]
                self._fill_times.setdefault(key, record["start"])

    def admit_fetch(self, fetch):
        """Return the times of the permits or keys that allow `fetch`, if any do.

        Call this once for each fetch, in the order of their times.
        """
        analysis = self._history.by_contract.get(fetch["contract_id"])
        admit_kind = {
            "exchange": self._admit_exchange,
            "step_copy": self._admit_step_copy,
            "output_copy": self._admit_output_copy,
        }[fetch["kind"]]
        has_permits = (
            analysis is not None
            and fetch["sender"].partition("/")[0] == fetch["receiver"].partition("/")[0]
            and self._is_earlier(_get_permit_time(analysis, fetch), fetch)
        )
        return admit_kind(analysis, fetch) if has_permits else []

    def _admit_exchange(self, analysis, fetch):
        """The sender must hold every permit for the same run."""
        run_ids = {permit["attempt_id"]: permit["run_id"] for permit in analysis.permits}
        return [
            max(time, _get_permit_time(analysis, fetch))
            for (attempt_id, holder), time in analysis.permitted_executions.items()
            if (holder, run_ids[attempt_id]) == (fetch["sender"], run_ids[fetch["attempt_id"]])
            and self._is_earlier(time, fetch)
        ]

    def _has_sender_computed(self, analysis, fetch, permit_time):
        return any(
            holder == fetch["sender"] and time <= permit_time + self._history.clock_skew_seconds
            for (_, holder), time in analysis.permitted_executions.items()
        )

    def _admit_step_copy(self, analysis, fetch):
        """The sender must have taken part in saving a step that `analysis` could read."""
        attempt_ids = {permit["attempt_id"] for permit in analysis.list_permits("execution")}
        if len(attempt_ids) == 1 and analysis.ready_at < math.inf and not analysis.reused_steps:
            return []  # Its only attempt read no step
        permit_time = _get_permit_time(analysis, fetch)
        keys = [(fetch["attempt_id"], piece_id) for piece_id in fetch["block_bytes"]]
        self._copy_counts.update(keys)
        copy_count = max((self._copy_counts[key] for key in keys), default=math.inf)
        is_permitted = copy_count <= _PIECE_COPY_COUNT_MAX and any(
            set(origin.terms["owners"]) == set(analysis.terms["owners"])
            and list_tables(origin.terms["template"]) == list_tables(analysis.terms["template"])
            and origin.approvers <= analysis.approvers
            and self._has_sender_computed(origin, fetch, permit_time)
            for origin in self._saving_analyses
        )
        return [permit_time] if is_permitted else []

    def _admit_output_copy(self, analysis, fetch):
        """Each release of keys to the attempt explains one copy from each node with outputs."""
        attempt_id, sender = fetch["attempt_id"], fetch["sender"]
        self._copy_counts[attempt_id, sender] += 1
        fill_times = self._fill_times
        key_times = [
            r["start"]
            for r in analysis.releases
            if r["attempt_id"] == attempt_id
            and r["details"].get("retention", {}).get("reused_columns")
            and self._is_recent(r["start"], fetch)
            and self._is_earlier(fill_times.get((r["bank"], r["table"], sender), math.inf), fetch)
        ]
        return key_times if self._copy_counts[attempt_id, sender] <= len(key_times) else []

    def _is_earlier(self, time, fetch):
        return time <= fetch["time"] + self._history.clock_skew_seconds

    def _is_recent(self, time, fetch):
        return self._is_earlier(time, fetch) and fetch["time"] <= time + _FETCH_DELAY_SECONDS_MAX


def _get_permit_time(analysis, fetch):
    return analysis.permitted_executions.get((fetch["attempt_id"], fetch["receiver"]), math.inf)
