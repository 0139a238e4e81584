"""P2: nothing covered is released or delivered after an acknowledgment."""

from tests.faults.checker.history import has_received_bytes
from tests.faults.checker.transfers import describe_transfer, list_unexplained_transfers
from tests.faults.checker.verdict import Verdict


def check_revocation(history):
    verdict, skew = Verdict(), history.clock_skew_seconds
    removals = history.list_removals()
    verdict.evidence["acknowledged revocations"] = len(history.list_confirmed("revoke"))
    for analysis in history.analyses.values():
        for fetch in analysis.fetches:
            # `last_arrival_after` comes from the kernel of a client that reads its own socket.
            arrived_after = max(fetch["start"], fetch.get("last_arrival_after", 0))
            for source in history.list_lineage(analysis):
                revocation = history.find_acknowledged_revocation(
                    source, arrived_after, fetch["end"]
                )
                if revocation is None:
                    continue
                verdict.evidence["fetches after an acknowledgment"] += 1
                if has_received_bytes(fetch) and not _is_gateway_removed(
                    removals, revocation, analysis, fetch
                ):
                    verdict.violations.append(
                        f"{analysis.key}: result bytes arrived after {arrived_after:.3f}, but "
                        f"{revocation} was acknowledged at {revocation.acknowledged_at:.3f}"
                    )

    def find_revocation(record, time):
        analysis = history.by_contract.get(record["contract_id"])
        revocation = analysis and history.find_acknowledged_revocation(
            analysis, time - skew, time + skew
        )
        # A bank does not wait for an escrow that it removed, whatever that escrow sends as one.
        is_from_owner = record["kind"] in ("release", "estimate")
        is_escrow = not is_from_owner or record["destination"] == record["bank"]
        if revocation and is_escrow and _is_removed(removals, revocation, record["bank"]):
            return None
        return revocation

    for record in history.list_audit_records("release", "estimate", "join_keys", "delivery"):
        # A record alone is no release: its guarded write may have failed.
        is_complete = record["details"].get("is_complete")
        if is_complete and (revocation := find_revocation(record, record["start"])):
            verdict.violations.append(f"{record['bank']} sent {record['key']} after {revocation}")
    unlogged_transfers = list_unexplained_transfers(history)
    for transfer in list_unexplained_transfers(
        history, lambda record, transfer: not find_revocation(record, transfer["end"])
    ):
        if transfer not in unlogged_transfers:
            verdict.violations.append(f"{describe_transfer(transfer)} under a revoked contract")
    verdict.require_evidence("acknowledged revocations", "fetches after an acknowledgment")
    verdict.require_audit_trails(history)
    return verdict


def _is_gateway_removed(removals, revocation, analysis, fetch):
    """A bank does not wait for a member that it removed, which may relay what it already has."""
    return fetch["start"] < revocation.acknowledged_at and _is_removed(
        removals, revocation, analysis.recipient
    )


def _is_removed(removals, revocation, name):
    return any(
        (bank, member) == (revocation.bank, name)
        and start < revocation.acknowledged_at
        and end > revocation.requested_at
        for bank, member, start, end in removals
    )
