"""`consentry demo`: one analysis from proposal to revocation, on a temporary alliance."""

import signal
import sys
import tempfile
import time
from typing import Any

import click

from consentry.cli.common import (
    Command,
    format_bytes,
    format_time,
    get_console,
    is_json,
    print_json,
    print_line,
    print_table,
)
from consentry.cli.flows import print_flows
from consentry.cli.results import print_rows
from consentry.client.blocking import Run
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.demo import (
    DEMO_CONTRACT,
    REVIEW_POLICY,
    TIMEOUT_SECONDS,
    approve_when_pending,
)
from consentry.devtools.processes import wait_until
from consentry.devtools.synthetic.patterns import plant_patterns
from consentry.model.errors import ConsentryError, RefusedError
from consentry.wire.views import AuditRecord

REQUESTER = "bank_01"
REVIEWING_OWNER = "bank_03"


@click.command(cls=Command)
def demo() -> None:
    """Start five banks, run a fraud analysis, revoke it, and stop the banks."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):  # Unwind, so that the nodes are stopped
        signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
    get_console().quiet = is_json()
    _print_step("1. Starting 5 banks of 5 nodes, each with its own CA and synthetic tables")
    with (
        tempfile.TemporaryDirectory(prefix="consentry-demo-") as directory,
        LocalAlliance.create(
            directory, bank_count=5, nodes_per_bank=5, synthetic_row_count=20_000
        ) as alliance,
    ):
        run = _propose_contract(alliance)
        summary = {
            "rows": _print_result(alliance, run),
            "refusal": _revoke_contract(alliance, run).to_info(),
            "releases": _print_releases(alliance, run),
        }
    _print_step("7. Stopped every node and deleted the data")
    print_line("For an alliance that keeps running: consentry cluster up DIRECTORY")
    if is_json():
        print_json(summary)


def _print_step(text: str) -> None:
    print_line(f"\n{text}", "bold")


def _propose_contract(alliance: LocalAlliance) -> Run:
    analyst = alliance.connect(REQUESTER)
    officer = alliance.connect(REVIEWING_OWNER, "officer")
    officer.apply_policy(REVIEW_POLICY)

    _print_step(f"2. An analyst of {REQUESTER} proposes: {DEMO_CONTRACT['title']}")
    plan = analyst.explain(DEMO_CONTRACT)
    print_flows(plan.flows, plan.escrows, plan.recipients, plan.summary)
    run = analyst.submit(DEMO_CONTRACT)

    _print_step("3. Every owner must approve")
    wait_until(
        lambda: run.get_status().waiting_for == (REVIEWING_OWNER,) or run.state == "refused",
        TIMEOUT_SECONDS,
        lambda: "the standing rules to approve",
    )
    print_line(f"Standing rules approved at four banks. {REVIEWING_OWNER} has no such rule.")
    print_line(f"The run is {run.state}, waiting for {', '.join(run.status.waiting_for)}.")
    approve_when_pending(officer, run.contract_id)
    print_line(f"An officer of {REVIEWING_OWNER} approved.")
    return run


def _print_result(alliance: LocalAlliance, run: Run) -> list[dict[str, Any]]:
    result = run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    _print_step(f"4. The escrow {run.get_status().escrow} ran the analysis")
    print_rows(result)
    mule_ids = set(plant_patterns(alliance.dataset).mule_account_ids)
    found_ids = sorted(mule_ids.intersection(result["account_id"].to_pylist()))
    print_line(
        f"Found {len(found_ids)} of the {len(mule_ids)} planted mule accounts: "
        + ", ".join(map(str, found_ids))
    )
    return list(result.to_pylist())


def _revoke_contract(alliance: LocalAlliance, run: Run) -> RefusedError:
    _print_step(f"5. The officer of {REVIEWING_OWNER} revokes the contract")
    officer = alliance.connect(REVIEWING_OWNER, "officer")
    started_at = time.monotonic()
    officer.revoke(contract_id=run.contract_id, timeout_seconds=TIMEOUT_SECONDS)
    print_line(f"Acknowledged after {1000 * (time.monotonic() - started_at):.0f} ms.")
    try:
        run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    except RefusedError as error:
        print_line(f"The next fetch is refused ({error.reason}): {error}", "yellow")
        return error
    raise ConsentryError(f"run {run.run_id} was delivered after its revocation was acknowledged")


def _print_releases(alliance: LocalAlliance, run: Run) -> list[AuditRecord]:
    _print_step(f"6. The release log of {REVIEWING_OWNER} shows all that left it")
    auditor = alliance.connect(REVIEWING_OWNER, "auditor")
    records = list(auditor.iter_audit_records(contract_id=run.contract_id, kind="release"))
    print_table(
        ["Time", "Table", "Columns", "Destination", "Size"],
        [
            (
                format_time(record.time),
                record.table,
                ", ".join(record.columns),
                record.destination,
                format_bytes(record.byte_count),
            )
            for record in records
        ],
    )
    return records
