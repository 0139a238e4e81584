"""Explains a contract without proposing it."""

from consentry.consent.contracts import SignedContract
from consentry.consent.resources.peers import PeerResources
from consentry.contracts.description import describe_flows, summarize_contract
from consentry.contracts.hashes import get_function_hash, get_template_hash
from consentry.contracts.suggestions import suggest_reductions
from consentry.escrow.messages import PreviewReuse
from consentry.ir.plan import Plan
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runs.decision_previews import (
    PREVIEW_TIMEOUT_SECONDS,
    preview_approvers,
    preview_decision,
)
from consentry.runs.graph_description import describe_graph
from consentry.runs.routing import ESCROW_AFFINITY
from consentry.transport.hedging import call_member
from consentry.wire.views import Explanation


async def explain_contract(
    resources: PeerResources, entry: SignedContract, plan: Plan
) -> Explanation:
    contract = entry.contract
    own = await preview_decision(resources, entry, resources.member)
    previews = await preview_approvers(resources, entry, own)
    reused: tuple[str, ...] = ()
    summary = summarize_contract(contract)
    if all(preview.decision.action == "approve" for preview in previews):
        snapshots = {
            approver: preview.snapshots
            for approver, preview in zip(contract.approvers, previews, strict=True)
        }
        try:
            reused = await call_member(
                resources.transport,
                contract.escrows[0],
                PreviewReuse(entry.signed, snapshots),
                timeout_seconds=PREVIEW_TIMEOUT_SECONDS,
                affinity=ESCROW_AFFINITY,
            )
        except ConsentryError as error:
            if isinstance(error, UnavailableError):
                summary += (
                    f"The escrow {contract.escrows[0]} did not answer, so it is unknown whether a "
                    "saved step would be reused.",
                )
    return Explanation(
        title=contract.title,
        flows=describe_flows(contract),
        approvers=contract.approvers,
        recipients=contract.recipients,
        escrows=contract.escrows,
        expected_decisions=tuple(preview.decision for preview in previews),
        result_columns=() if contract.function else contract.flows.queries[0].columns,
        summary=summary,
        template_hash=get_template_hash(contract),
        function_hash=get_function_hash(contract),
        reused_intermediates=reused,
        suggestions=suggest_reductions(contract, plan),
        tasks=describe_graph(contract, plan),
    )
