"""No node's directory holds what a deletion receipt or a purge reported as deleted."""

from collections import defaultdict

from tests.faults.checker.dataset import create_marker
from tests.faults.checker.verdict import Verdict


def check_erasure(history):
    verdict = Verdict()
    for scan in history.list_entries("scan_disks"):
        verdict.violations += list_remnants(history, scan["paths"])
        verdict.evidence["deleted objects"] = len(_list_deleted_ids(history))
        verdict.evidence["purged batches"] = len(_list_purged_markers(history))
        # The scan must be able to find what still exists.
        holdings = (i for e in history.list_confirmed("list_holdings") for i in e["object_ids"])
        verdict.evidence["stored objects found"] = len(scan["paths"].keys() & holdings)
        for change in {e["bank"]: e for e in history.list_entries("change_table")}.values():
            for marker in _list_markers(change, "batches"):
                if marker not in scan["paths"]:
                    verdict.gaps.append(f"no file of {change['bank']} has the current {marker}")
        verdict.require_evidence("deleted objects", "purged batches", "stored objects found")
    return verdict


def list_remnants(history, paths):
    """`paths` has the files by each id in their names, and by each marker in their contents."""
    return [
        f"{path} has {name}, which {cause} reported as deleted"
        for cause, items in [
            ("a receipt", _list_deleted_ids(history)),
            ("a purge", {(marker, "") for marker in _list_purged_markers(history)}),
        ]
        for name, path_prefix in sorted(items)
        for path in paths.get(name, ())
        if path.startswith(path_prefix)
    ]


def _list_deleted_ids(history):
    """Return each id with the prefix of the paths that must lack it.

    A run that moves to another escrow saves its step there under the same id, with other pieces.
    """
    piece_ids = defaultdict(list)
    for event in history.list_node_events("saved_step"):
        piece_ids[event["object_id"]] += event["piece_ids"]
    return {
        (file_id, f"{record['details']['escrow']}/" if object_id in piece_ids else "")
        for record in history.list_audit_records("deletion")
        for object_id in record["details"]["object_ids"]
        for file_id in piece_ids.get(object_id, [object_id])
    }


def _list_purged_markers(history):
    purges = (entry for entry in history.list_entries("change_table") if entry["kind"] == "purge")
    return {marker for purge in purges for marker in _list_markers(purge, "purged_batches")}


def _list_markers(change, field_name):
    return [create_marker(change["bank"], batch, change["seed"]) for batch in change[field_name]]
