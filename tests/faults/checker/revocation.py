"""P2: nothing covered is released or delivered after an acknowledgment."""

from tests.faults.checker.history import has_received_bytes
from tests.faults.checker.transfers import describe_transfer, list_unexplained_transfers
from tests.faults.checker.verdict import Verdict

# A revocation asks an attempt's holder to stop, but need not await it once every owner has stopped.
_HOLDER_STOP_SECONDS_MAX = 10.0
_NONBLOCKING_FAULT_PREFIXES = ("corrupt", "clock")  # These kinds delay no message


def check_revocation(history):
    verdict, skew = Verdict(), history.clock_skew_seconds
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
                if source is history.find_attached_run(analysis):
                    verdict.evidence["of results with a revoked attached run"] += 1
                may_relay = fetch["start"] < revocation.acknowledged_at and _is_abandoned(
                    history, revocation, fetch.get("bank", analysis.recipient), analysis.contract_id
                )
                if has_received_bytes(fetch) and not may_relay:
                    verdict.violations.append(
                        f"{analysis.key}: result bytes arrived after {arrived_after:.3f}, but "
                        f"{revocation} was acknowledged at {revocation.acknowledged_at:.3f}"
                    )

    def find_revocation(record, time):
        analysis, fetch = history.by_contract.get(record["contract_id"]), record.get("fetch")
        delay_seconds = _HOLDER_STOP_SECONDS_MAX if fetch else 0
        revocation = analysis and history.find_acknowledged_revocation(
            analysis, time - skew - delay_seconds, time + skew
        )
        if revocation is None:
            return None
        if fetch:
            is_excused = _is_cut_off(history, revocation, fetch, time - delay_seconds)
            return None if is_excused else revocation
        is_from_owner = record["kind"] in ("release", "estimate")
        is_escrow = not is_from_owner or record["destination"] == record["bank"]
        if is_escrow and _is_unconfirmed(history, revocation, record["bank"], analysis.contract_id):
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


def _list_removals(history, revocation, member):
    """Return the calls by which the revoking bank may have lacked `member` in its roster."""
    return [
        entry
        for entry in history.list_effective("remove_member")
        if (entry["bank"], entry["member"]) == (revocation.bank, member)
        and entry["start"] < revocation.acknowledged_at
        and history.find_next_addition(entry, "end") > revocation.requested_at
    ]


def _is_unconfirmed(history, revocation, member, contract_id):
    """Return whether a removal of `member` timed out, or named the contract as possibly running."""
    return any(
        entry["outcome"] == "unknown" or contract_id in entry["unconfirmed_ids"]
        for entry in _list_removals(history, revocation, member)
    )


def _is_abandoned(history, revocation, member, contract_id):
    """Return whether a delivery of the contract was abandoned after a removal of `member`."""
    return _is_unconfirmed(history, revocation, member, contract_id) and any(
        entry["bank"] == revocation.bank
        and entry["start"] < revocation.acknowledged_at
        and contract_id in entry["contract_ids"]
        for entry in history.list_effective("abandon")
    )


def _is_cut_off(history, revocation, fetch, time):
    """Return whether the request to stop may not have reached the fetching node until `time`."""
    holder, acknowledged_at = fetch["receiver"], revocation.acknowledged_at

    def may_block_request(fault):
        if holder in fault["nodes"]:
            return fault["start"] < acknowledged_at + _HOLDER_STOP_SECONDS_MAX
        is_at_revoker = any(node.startswith(f"{revocation.bank}/") for node in fault["nodes"])
        return is_at_revoker and fault["start"] < acknowledged_at

    escrow = holder.partition("/")[0]
    return _is_unconfirmed(history, revocation, escrow, fetch["contract_id"]) or any(
        may_block_request(fault)
        for fault in history.list_entries("fault")
        if fault["end"] > time and not fault["kind"].startswith(_NONBLOCKING_FAULT_PREFIXES)
    )
