"""Chooses the escrow and node of a run from a few probes. See journal/placement.md."""

import asyncio
import zlib
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from consentry.consent.contracts import SignedContract
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import Level, Offer, ProbeEscrow, create_probe
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.runs.escrow_levels import PROBE_COUNT_MAX, EscrowLevels
from consentry.runs.escrow_outages import EscrowOutages
from consentry.runs.routing import ESCROW_AFFINITY
from consentry.transport.hedging import call_member
from consentry.transport.interface import Transport

_PROBE_TIMEOUT_SECONDS = 1.5


@dataclass(frozen=True, slots=True)
class Placement:
    node: NodeId
    is_loaded: bool  # Other runs are in progress, so this one should spread its requests


def rank_escrow_nodes(
    transport: Transport, escrows: Sequence[str], placement: Placement | None
) -> list[NodeId]:
    """Return the nodes of `escrows`: the chosen one, then its peers, then the others."""
    nodes = [node for name in escrows for node in transport.rank_nodes(name, ESCROW_AFFINITY)]
    first = placement.node if placement else nodes[0]
    return sorted(nodes, key=lambda node: (node.member != first.member, node != first))


async def place_run(
    resources: PeerResources,
    levels: EscrowLevels,
    outages: EscrowOutages,
    entry: SignedContract,
    escrows: Sequence[str],
    run_id: str,
    may_have_started: bool,
    first_offer: Offer | None = None,
) -> Placement:
    """Probe the first of `escrows` and, if all its workers are taken, one of the others.

    `first_offer` replaces the first probe. A third follows if neither has CPU time to spare.

    The first is where contracts of the same owners meet. The rest depends only on `run_id`, so that
    a second driver finds the job of the first.
    """
    probe = create_probe(entry, run_id, may_have_started)
    first, *others = escrows
    digest = zlib.crc32(run_id.encode())
    offers = {first: first_offer or await _probe_escrow(resources, outages, first, probe)}
    start = digest // 2 % max(len(others), 1)
    for name in (others[start:] + others[:start])[: PROBE_COUNT_MAX - 1]:
        level = min(map(_get_level, offers.values()))
        threshold = Level.BUSY if len(offers) == 1 else Level.SATURATED
        if level is Level.HAS_RUN or not (may_have_started or level >= threshold):
            break
        offers[name] = offer = await _probe_escrow(resources, outages, name, probe)
        if offer is not None:
            levels.record_level(name, offer.level)
    # Busy escrows share the runs for which their levels are equal.
    is_reversed = digest % 2 and Level.BUSY <= _get_level(offers[first]) <= Level.FULL
    names = reversed(offers) if is_reversed else offers
    escrow = min(names, key=lambda name: _get_rank(offers[name]))
    if (offer := offers[escrow]) is None:
        return Placement(resources.transport.rank_nodes(escrow, run_id)[0], True)
    return Placement(NodeId(escrow, offer.node_index), _get_level(offers[first]) > Level.IDLE)


def _get_rank(offer: Offer | None) -> tuple[int, int]:
    return _get_level(offer), 0 if offer is None else offer.backlog_class


def _get_level(offer: Offer | None) -> int:
    return Level.SATURATED + 1 if offer is None else offer.level


async def _probe_escrow(
    resources: PeerResources, outages: EscrowOutages, escrow: str, probe: ProbeEscrow
) -> Offer | None:
    if outages.is_unreachable(escrow):  # Each run of a backlog would wait for the timeout.
        return None
    with suppress(ConsentryError, TimeoutError):
        async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
            offer = await call_member(resources.transport, escrow, probe, affinity=ESCROW_AFFINITY)
        outages.record_answer(escrow)
        return offer
    outages.record_failed_probe(escrow)
    return None
