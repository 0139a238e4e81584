"""Counts how often a history exercised each feature, so that a verdict can be weighed."""

from collections import Counter
from itertools import accumulate


def count_features(history):
    """Count the delivered analyses by feature, and the downloads by client."""
    counts = Counter()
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
            "partitioned": any("buckets" in item["details"] for item in analysis.releases),
            "with join keys": analysis.key_releases,
            "with prunable parts": terms["template"] == "archive",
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


def measure_peak_concurrency(history):
    """Return the most analyses that were submitted, but not yet known to have an outcome."""
    changes = []
    for analysis in history.analyses.values():
        if ends := [s["end"] for s in analysis.statuses if s["state"] in ("ready", "refused")]:
            changes += [(analysis.submitted_at, 1), (min(ends), -1)]
    return max(accumulate(change for _, change in sorted(changes)), default=0)
