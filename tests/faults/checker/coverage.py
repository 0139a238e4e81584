"""Counts how often a history exercised each feature, so that a verdict can be weighed."""

from collections import Counter
from itertools import accumulate

from tests.faults.checker.dataset import ACCOUNT_COUNT, is_key_proof
from tests.faults.checker.table_changes import reads_cases


def count_features(history):
    """Count the delivered analyses by feature, and the downloads by client."""
    counts = Counter()
    new_members = {entry["member"] for entry in history.list_entries("admit_member")}
    for analysis in history.analyses.values():
        deliveries = [fetch for fetch in analysis.fetches if fetch["outcome"] == "ok"]
        counts.update(f"{fetch['client']} downloads" for fetch in deliveries if "client" in fetch)
        if not deliveries:
            continue
        terms, origins = analysis.terms, history.list_lineage(analysis)[1:]
        features = {
            "reuses": origins,
            "reuses for another purpose": any(
                o.terms["purpose"] != terms["purpose"] for o in origins
            ),
            "reuses of a step that stages saved": any(
                "buckets" in item["details"] for origin in origins for item in origin.releases
            ),
            "partitioned": any("buckets" in item["details"] for item in analysis.releases),
            "with estimates": analysis.estimates,
            "with join keys": analysis.key_releases,
            "traces": any(item["table"] == "wires" for item in analysis.key_releases),
            "with a key check": any(map(is_key_proof, analysis.releases)),
            "reduced by a key check": any(map(is_key_proof, analysis.releases))
            and any(map(_is_reduced_release, analysis.releases)),
            "with retained outputs": any(
                item["details"].get("retention", {}).get("reused_columns")
                for item in analysis.releases
            ),
            "with prunable parts": terms["template"] == "archive",
            "with a changing table": reads_cases(analysis),
            "with a new member": new_members & analysis.parties,
            "with a partitioned result": analysis.partition_banks,
            "with attachments": terms.get("attached_key"),
            "functions": terms["function"],
            "with conditions": terms["condition"],
            "with a further approver": terms["approvers"],
            "with a recipient at another bank": analysis.recipient != analysis.requester,
            "with an owner as escrow": any(
                item["bank"] == item["destination"] for item in analysis.releases
            ),
        }
        counts.update(name for name, is_used in features.items() if is_used)
    return counts


def _is_reduced_release(record):
    """Return whether a plain stream of the names of holders is too small to hold all of them."""
    details = record["details"]
    is_plain = details.get("is_complete") and details.keys().isdisjoint(("buckets", "retention"))
    return is_plain and "name" in record["columns"] and record["byte_count"] < 8 * ACCOUNT_COUNT


def measure_peak_concurrency(history):
    """Return the most analyses that were submitted, but not yet known to have an outcome."""
    changes = []
    for analysis in history.analyses.values():
        if ends := [s["end"] for s in analysis.statuses if s["state"] in ("ready", "refused")]:
            changes += [(analysis.submitted_at, 1), (min(ends), -1)]
    return max(accumulate(change for _, change in sorted(changes)), default=0)
