"""Follows docs/operator.md: an alliance is built and maintained while analyses run."""

import json
import signal
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from consentry.model.errors import ConsentryError
from tests.support.production import (
    Bank,
    allocate_host,
    create_contract,
    fetch_total,
    run_command,
    wait_until,
)


@contextmanager
def run_load(bank, contract, expected_total):
    """Run the analysis in a loop. Any refusal, timeout or wrong result fails the test."""
    is_stopped = threading.Event()
    totals = []

    def run_analyses():
        with bank.connect("analyst") as client:
            while not is_stopped.wait(0.05):
                totals.append(fetch_total(client.submit(contract)))

    def wait_for_progress():
        count = len(totals)
        wait_until(lambda: len(totals) > count + 1 or load.done())
        if load.done():
            load.result()

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_analyses)
        try:
            yield wait_for_progress
        finally:
            is_stopped.set()
        load.result()
    assert set(totals) == {expected_total}


def list_fingerprints(bank):
    return [entry["fingerprint"] for entry in bank.run_as("admin", "roster", "list")["entries"]]


def renew_certificates(bank):
    paths = run_command("member", "renew", bank.member_directory)["certificates"]
    for index, path in enumerate(paths):
        installed_path = Path(path).replace(bank.node_directories[index] / "node.pem")
        bank.processes[index].send_signal(signal.SIGHUP)
        address, expected_pem = (bank.hosts[index], 7402), installed_path.read_text()
        wait_until(lambda: ssl.get_server_certificate(address) in expected_pem)  # noqa: B023


def test_alliance_grows_and_is_maintained_under_load(tmp_path):
    with ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        banks = [stack.enter_context(Bank(tmp_path, f"bank_{name}", 3)) for name in "abcd"]
        first, second, third, fourth = banks
        founders = banks[:3]
        list(executor.map(Bank.set_up, founders, [[1, 2], [10, 20], [100, 200]]))
        list(executor.map(lambda bank: bank.add_to_roster(founders), founders))

        with run_load(first, create_contract(founders, escrow=second), 333) as wait_for_progress:
            wait_for_progress()
            fourth.set_up([1000, 2000])
            fourth.add_to_roster(founders)
            list(executor.map(lambda bank: bank.add_to_roster([fourth]), founders))
            with fourth.connect("analyst") as client:
                assert fetch_total(client.submit(create_contract(banks, escrow=third))) == 3333

            # An escrow's machine is lost, and its replacement has another address.
            second.hosts[1] = allocate_host()
            second.replace_node(1, "--node", second.hosts[1])
            wait_until(lambda: all(second.fingerprint in list_fingerprints(bank) for bank in banks))
            second.stop_node(0)  # The replacement is now part of the only majority
            wait_for_progress()
            second.start_nodes([0])

            renew_certificates(third)
            for index in range(3):
                first.stop_node(index)
                wait_for_progress()
                first.start_nodes([index])

        first.run_as("admin", "roster", "remove", fourth.name)
        assert list_fingerprints(first) == [bank.fingerprint for bank in founders]
        with (
            first.connect("analyst") as client,
            pytest.raises(ConsentryError, match=fourth.name),
        ):
            client.submit(create_contract(banks, escrow=second))

        member_files = [bank.member_file for bank in banks]
        for bank in (first, second):
            export_path = tmp_path / f"{bank.name}.ndjson"
            bank.run_as("auditor", "audit", "export", export_path)
            report = run_command("audit", "verify", export_path, *member_files)["report"]
            assert report["release_count"] > 0
            assert not report["unverified_members"]
        changes = first.run_as("auditor", "audit", "list", "--kind", "roster_change")
        assert [(change["user"], change["details"]["version"]) for change in changes] == [
            ("admin", 4),
            ("", 3),
            ("admin", 2),
            ("admin", 1),
        ]
        log_lines = first.get_log_path(0).read_text().splitlines()
        assert "error" not in {json.loads(line)["level"] for line in log_lines}, log_lines
