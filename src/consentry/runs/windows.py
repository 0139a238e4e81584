"""Waits until a window can run, before any approver pins a snapshot for it.

A window can wait for hours, and a purge refuses each run that has pinned the purged table. So the
window asks with its standing contract, which pins nothing, until every party is ready.
"""

from contextlib import suppress

from consentry.consent.contracts import SignedContract
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import create_probe
from consentry.escrow.waits import get_wait_reason
from consentry.model.errors import ConsentryError, RefusedError, UnavailableError
from consentry.runs.collector import ApprovalCollector
from consentry.runs.progress import Progress
from consentry.runs.routing import ESCROW_AFFINITY
from consentry.runtime.tasks import Backoff
from consentry.transport.hedging import call_member
from consentry.wire.views import WaitReason


async def wait_for_parties(
    resources: PeerResources,
    collector: ApprovalCollector,
    progress: Progress,
    parent: SignedContract,
    run_id: str,
) -> None:
    """Return once all tables are complete through `collector.window_end`, and an escrow answers.

    Also return on a refusal, since only the answer to the window's own contract decides its run.
    """
    others = [name for name in parent.contract.approvers if name != resources.member]
    backoff = Backoff(resources.environment.random)
    with suppress(RefusedError):
        while True:
            await collector.collect_own_approval(parent)
            await collector.collect_approvals(parent, others)
            approvals = [approval for _, approval in collector.approvals.values()]
            escrows = [
                name
                for name in parent.contract.escrows
                if name in resources.environment.roster
                and all(name in approval.escrows for approval in approvals)
            ]
            if not (reasons := await _find_escrow_waits(resources, parent, run_id, escrows)):
                return
            progress.state, progress.waiting_for = "running", reasons
            progress.queue_entry.release()
            await backoff.sleep()


async def _find_escrow_waits(
    resources: PeerResources, parent: SignedContract, run_id: str, escrows: list[str]
) -> dict[str, WaitReason]:
    """Return why each of `escrows` is unavailable, or nothing if one of them answers."""
    probe, reasons = create_probe(parent, run_id, False), {}
    for escrow in escrows:
        try:
            await call_member(resources.transport, escrow, probe, affinity=ESCROW_AFFINITY)
        except UnavailableError as error:
            reasons[escrow] = get_wait_reason(error)
        except ConsentryError:  # It declines the run.
            continue
        else:
            return {}
    return reasons
