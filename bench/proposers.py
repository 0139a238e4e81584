"""Sends signed proposals straight to an owner, so that requesters' own work does not limit them.

Each process stands in for the stopped last node of some members of a local alliance.
"""

import asyncio
import multiprocessing
import secrets
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from itertools import cycle
from pathlib import Path

import uvloop
from msgspec.structs import replace

from consentry.consent.messages import RequestApproval
from consentry.devtools.layout import NodeEntry
from consentry.model.identity import Roster
from consentry.node.config import load_config, load_secrets
from consentry.node.roster_store import read_bootstrap_roster
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity
from consentry.wire.contract import Contract
from consentry.wire.signing import Signer

_PROCESS_COUNT = 4
_CONCURRENCY = 256  # Of all members together
_TIMEOUT_SECONDS = 60.0


async def send_proposals(nodes: Sequence[NodeEntry], template: Contract, count: int) -> float:
    """Have the template's owner approve and pin at least `count` copies. Return their rate."""
    groups = [nodes[index::_PROCESS_COUNT] for index in range(min(_PROCESS_COUNT, len(nodes)))]
    count_each = -(-count // len(nodes))
    concurrency = max(_CONCURRENCY // len(nodes), 1)
    with ProcessPoolExecutor(len(groups), multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(_run_process, group, template, count_each, concurrency)
            for group in groups
        ]
        start_times, end_times = zip(
            *await asyncio.gather(*map(asyncio.wrap_future, futures)), strict=True
        )
    return count_each * len(nodes) / (max(end_times) - min(start_times))


def _run_process(
    nodes: Sequence[NodeEntry], template: Contract, count: int, concurrency: int
) -> tuple[float, float]:
    async def run_members() -> None:
        await asyncio.gather(*(_run_member(node, template, count, concurrency) for node in nodes))

    started_at = time.monotonic()
    uvloop.run(run_members())
    return started_at, time.monotonic()


async def _run_member(node: NodeEntry, template: Contract, count: int, concurrency: int) -> None:
    directory, member = Path(node.data_directory), node.member
    config, roster = load_config(directory), Roster(read_bootstrap_roster(directory))
    signer = Signer(member, load_secrets(directory).signing_key, roster)
    identity = TlsIdentity(member, config.certificate_path, config.key_path, roster)
    [owner] = template.owners
    targets = cycle(roster.get_member(owner).node_ids)
    contract = replace(
        template,
        requester=member,
        approvers=(member, owner),
        recipients=(member,),
        escrows=(member,),
    )

    async def send_requests(indexes: Iterator[int]) -> None:
        for index in indexes:
            signed = signer.sign(replace(contract, nonce=secrets.token_hex(16)))
            request = RequestApproval(signed, f"{member}.{index}", 0)
            reply = await transport.call(next(targets), request, _TIMEOUT_SECONDS)
            if reply.approval is None:
                raise RuntimeError(f"no rule of {owner} approved the proposal")

    with closing(TlsTransport(config.node, roster, identity)) as transport:
        indexes = iter(range(count))
        await asyncio.gather(*(send_requests(indexes) for _ in range(concurrency)))
