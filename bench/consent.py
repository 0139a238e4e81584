"""Measures an owner that receives many proposals."""

import asyncio
import os
import time
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain, cycle, islice, repeat
from statistics import median

import psutil

from bench import driver
from bench.disturbances import run_in_background
from bench.proposers import send_proposals
from bench.report import Report, summarize_seconds, transpose_reports
from bench.testbed import APPROVAL_RULE, Settings, Testbed, log_progress, open_testbed
from bench.workload import Analysis, TableSet, create_analysis
from consentry.devtools.synthetic.dataset import Dataset
from consentry.model.errors import RefusalReason

HOT_OWNER = "bank_01"
_SCREENING_RULE = {
    "name": "screening",
    "when": 'contract.purpose == "fraud_screening"',
    "action": "reject",
}
_PROPOSAL_CONCURRENCY = 64
_FLOOD_CONCURRENCY = 128
_FLOOD_DRAIN_SECONDS = 2.0
_REVOCATION_INTERVAL_SECONDS = 0.25


async def measure_hot_owner(
    settings: Settings, proposal_count: int, stored_count: int, repeat_count: int
) -> Report:
    """One owner's decision rate, with few and many stored contracts, and during a flood."""
    async with open_testbed(settings) as testbed:
        table_set = await testbed.load_dataset("tiny", Dataset(len(testbed.banks), 100))
        await testbed.apply_rules(HOT_OWNER, [_SCREENING_RULE, APPROVAL_RULE])
        flooder, *requesters = testbed.banks[1:]

        def create_proposals(purpose: str, count: int) -> Iterator[Analysis]:
            return islice(
                cycle([_create_proposal(table_set, b, purpose) for b in requesters]), count
            )

        async def measure_proposals(purpose: str, count: int, concurrency: int) -> Report:
            return await _measure_proposals(testbed, create_proposals(purpose, count), concurrency)

        async def flood() -> None:
            proposals = repeat(_create_proposal(table_set, flooder, "fraud_screening"))
            await driver.run_closed_loop(testbed, proposals, _FLOOD_CONCURRENCY)

        await measure_proposals("fraud_investigation", 5 * len(requesters), 16)
        report = {
            "decisions": await measure_proposals(
                "fraud_screening", proposal_count, _PROPOSAL_CONCURRENCY
            ),
            "whole_runs": await measure_proposals("fraud_investigation", proposal_count // 4, 16),
        }
        quiet, flooded = [], []
        for _ in range(repeat_count):
            quiet.append(await measure_proposals("fraud_investigation", 200, 2))
            async with run_in_background(flood()):
                flooded.append(await measure_proposals("fraud_investigation", 200, 2))
            await asyncio.sleep(_FLOOD_DRAIN_SECONDS)
        report["without_flood"] = transpose_reports(quiet)
        report["with_flood"] = transpose_reports(flooded)
        report["p99_flood_over_quiet"] = [
            during["p99_seconds"] / before["p99_seconds"]
            for before, during in zip(quiet, flooded, strict=True)
        ]
        if testbed.is_local:  # It needs the other members' keys.
            proposal = _create_proposal(table_set, flooder, "fraud_investigation")
            report |= await _measure_approvals(
                testbed, proposal, 5 * proposal_count, stored_count, repeat_count
            )
        return report


async def _measure_approvals(
    testbed: Testbed, proposal: Analysis, count: int, stored_count: int, repeat_count: int
) -> Report:
    """Time the owner alone, on one core for each of its nodes, before and after `stored_count`."""
    outcome = await driver.run_analysis(testbed, proposal)
    analyst = testbed.get_client(proposal.requester)
    template = (await analyst.get_contract(outcome.contract_id or "")).contract
    alliance, last_index = testbed.alliance, testbed.settings.nodes_per_bank - 1
    nodes = [alliance.get_node(bank, last_index) for bank in testbed.banks[1:]]
    processes = _list_owner_processes(testbed)
    cores = psutil.Process().cpu_affinity()

    def set_owner_cores(selected: list[int]) -> None:
        for thread in chain.from_iterable(process.threads() for process in processes):
            os.sched_setaffinity(thread.id, selected)

    async def measure_rate(count: int) -> Report:
        cpu_seconds = _get_cpu_seconds(processes)
        rate = await send_proposals(nodes, template, count)
        cpu_seconds = _get_cpu_seconds(processes) - cpu_seconds
        return {"per_second": rate, "owner_cpu_ms": 1000 * cpu_seconds / count}

    async def measure_revocations() -> Report:
        """Revoke unused purposes, one after another, while the proposals arrive."""
        officer, seconds = testbed.get_client(HOT_OWNER, "officer"), []
        proposals = asyncio.ensure_future(send_proposals(nodes, template, count))
        while not (await asyncio.wait([proposals], timeout=_REVOCATION_INTERVAL_SECONDS))[0]:
            started_at = time.monotonic()
            await officer.revoke(purpose=f"unused_{len(seconds)}", in_advance=True)
            seconds.append(time.monotonic() - started_at)
        return {"approvals_per_second": proposals.result(), **summarize_seconds(seconds)}

    for node in nodes:
        alliance.kill_node(node.member, node.index)
    set_owner_cores(cores[-len(processes) :])
    try:
        revocations = await measure_revocations()
        empty = transpose_reports([await measure_rate(count) for _ in range(repeat_count)])
        log_progress(f"Storing {stored_count} contracts")
        await measure_rate(stored_count)
        stored = transpose_reports([await measure_rate(count) for _ in range(repeat_count)])
    finally:
        set_owner_cores(cores)
        alliance.start_nodes([(node.member, node.index) for node in nodes])
    return {
        "owner_approvals": empty,
        "revocations_during_approvals": revocations,
        f"owner_approvals_after_{stored_count}_contracts": stored,
        "time_stored_over_empty": median(empty["per_second"]) / median(stored["per_second"]),
    }


def _list_owner_processes(testbed: Testbed) -> list[psutil.Process]:
    nodes = testbed.alliance.nodes
    return [psutil.Process(n.pid) for n in nodes if n.member == HOT_OWNER and n.is_running]


def _get_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes) or float("nan")


def _create_proposal(table_set: TableSet, requester: str, purpose: str) -> Analysis:
    template = {
        "purpose": purpose,
        "escrows": [requester],
        "sql": "SELECT count(*) AS account_count FROM alliance.accounts",
    }
    return replace(create_analysis(template, table_set, [HOT_OWNER]), requester=requester)


async def _measure_proposals(
    testbed: Testbed, proposals: Iterable[Analysis], concurrency: int
) -> Report:
    """Run proposals that the hot owner either rejects by rule, or approves and serves."""
    processes = _list_owner_processes(testbed)
    cpu_seconds, started_at = _get_cpu_seconds(processes), time.monotonic()
    outcomes = await driver.run_closed_loop(testbed, proposals, concurrency)
    wall_seconds = time.monotonic() - started_at
    cpu_seconds_each = (_get_cpu_seconds(processes) - cpu_seconds) / len(outcomes)
    served = [o for o in outcomes if getattr(o.error, "reason", None) is not RefusalReason.REJECTED]
    await asyncio.to_thread(driver.check_results, testbed, served)
    return {
        "per_second": len(outcomes) / wall_seconds,
        "owner_cpu_ms": 1000 * cpu_seconds_each,
        **(summarize_seconds([outcome.seconds for outcome in served]) if served else {}),
    }
