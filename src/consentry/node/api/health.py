"""Routes for load balancers, monitoring and operators."""

import asyncio
from contextlib import suppress

from aiohttp import web

from consentry.model.errors import UnavailableError
from consentry.model.version import VERSION
from consentry.node.api.routing import Call, Router
from consentry.node.context import NodeContext
from consentry.node.metrics import METRICS_MEDIA_TYPE, get_disk_free_bytes, get_node_key
from consentry.runtime.tasks import gather_or_cancel, wait_for_first
from consentry.wire.api import NodeHealth, NodeState, PeerHealth

router = Router()

PROBE_SECONDS = 1.5
MEMBER_PROBE_SECONDS = 0.5


@router.route("GET", "/v1/health/live", is_public=True, needs_ledger=False)
async def check_liveness(call: Call) -> dict[str, str]:
    """Succeed while the process serves requests."""
    return {"state": "live"}


@router.route("GET", "/v1/health/ready", is_public=True, needs_ledger=False)
async def check_readiness(call: Call, is_strict: bool = False) -> dict[str, str]:
    """Fail with status 503 unless the node is ready. `GET /v1/health` gives the cause.

    With `is_strict`, also fail while the node is slow or cut off from its peers. Such a node may
    still record a revocation, so a load balancer should not use this.
    """
    if is_strict and call.context.transport.is_impaired():
        raise UnavailableError("the node is slow, or cut off from its peers")
    state, _ = _get_state(call.context)
    if state != "ready":
        raise UnavailableError(f"the node is not ready: {state}")
    return {"state": state}


@router.route("GET", "/v1/health", needs_ledger=False)
async def get_health(
    call: Call, probe_peers: bool = False, probe_member: bool = False
) -> NodeHealth:
    """Return this node's state and which nodes it suspects.

    A node suspects only nodes that it has called. `probe_peers` first calls the whole roster, and
    `probe_member` only the nodes of its own member.
    """
    context = call.context
    transport, members = context.transport, list(context.environment.roster)
    if probe_peers:
        nodes = [node for member in members for node in member.node_ids]
        with suppress(TimeoutError):
            async with asyncio.timeout(PROBE_SECONDS):
                await gather_or_cancel(map(transport.wait_until_silent, nodes))
    elif probe_member:
        own_node = context.environment.node
        if nodes := [node for node in transport.rank_nodes(own_node.member) if node != own_node]:
            with suppress(TimeoutError):
                async with asyncio.timeout(MEMBER_PROBE_SECONDS):
                    await wait_for_first(list(map(transport.wait_until_silent, nodes)))
    state, message = _get_state(context)
    if state == "ready":
        message = _get_notice(context)
    versions = context.upgrades.versions
    return NodeHealth(
        node=str(context.environment.node),
        url=context.config.api_urls[context.config.index],
        state=state,
        message=message,
        disk_free_bytes=get_disk_free_bytes(context),
        certificate_expires_at=call.metrics.get_certificate_expiry(),
        peers=tuple(
            PeerHealth(
                member.name,
                len(member.nodes),
                tuple(node.index for node in member.node_ids if transport.is_suspected(node)),
            )
            for member in members
        ),
        key_created_at=get_node_key(context).created_at,
        release=VERSION,
        versions=context.environment.versions,
        active_version=versions.get_active_version() if context.ledger.is_active else None,
    )


@router.route(
    "GET",
    "/v1/metrics",
    roles=("admin", "auditor"),
    needs_ledger=False,
    response_media_type="text/plain",
)
async def get_metrics(call: Call) -> web.Response:
    """Return this node's metrics in Prometheus's text format."""
    return web.Response(body=call.metrics.encode(), headers={"Content-Type": METRICS_MEDIA_TYPE})


def _describe_copy(files: str, error: str | None) -> str:
    message = f"copying {files} from the member's other nodes"
    return message if error is None else f"{message}; the latest attempt failed: {error}"


def _get_state(context: NodeContext) -> tuple[NodeState, str]:
    status = context.ledger.get_status()
    if status.storage_error is not None:
        return "storage_error", status.storage_error
    if not status.is_active:
        message = f"waiting for {', '.join(map(str, status.waiting_for)) or 'peers'}"
        if 0 < 2 * len(status.waiting_for) < len(context.config.api_urls):
            message += "; start or replace them, or run `consentry node declare-lost`"
        return "recovering", message
    nodes = context.environment.roster.get_member(context.environment.member).node_ids
    suspected_nodes = [str(node) for node in nodes if context.transport.is_suspected(node)]
    if 2 * len(suspected_nodes) > len(nodes):
        return "no_quorum", f"no answer from {', '.join(suspected_nodes)}"
    if not context.ledger.probe_majority():
        return "no_quorum", "no majority of the member's nodes accepts writes"
    if context.blobs.is_restoring:
        return "recovering", _describe_copy("table parts and results", context.blobs.restore_error)
    if context.ledger.archive.is_restoring:
        return "recovering", _describe_copy("archive files", context.ledger.archive.restore_error)
    if (sandbox_error := context.engine.get_sandbox_error()) is not None:
        return "no_sandbox", sandbox_error
    return "ready", ""


def _get_notice(context: NodeContext) -> str:
    """Return what a ready node's operator has to do. Readiness probes are too frequent for this."""
    if context.documents.get_status().diverged_documents:
        return "a restore has lost keys of the member; run `consentry member rotate-keys`"
    if context.services.hold.is_held_locally:  # Still ready, since officers need its API.
        return "the member is on hold and grants nothing; see `consentry hold`"
    if members := context.documents.get_status().unconfirmed_members:
        return f"{', '.join(members)} must still confirm the member's keys and addresses"
    if get_node_key(context) != context.roster_store.get_own_document().get_latest_key(
        context.config.index
    ):
        return "a key rotation is unfinished; repeat `consentry member rotate-keys`"
    version = context.environment.versions.highest
    if context.upgrades.versions.get_active_version() < version:
        return f"version {version} is not finalized; see `consentry upgrade status`"
    if not context.ledger.archive.is_redacted:
        return "a backup can hold purged values; the archive is rewritten once all nodes answer"
    return ""
