"""Nodes that have been idle run no worker fork server, as after a restart."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil
import pytest

from consentry.model.errors import InvalidContractError
from tests.support.production import (
    Bank,
    create_contract,
    fetch_total,
    wait_until,
)


def restart_bank(bank):
    bank.stop_node(0)
    bank.start_nodes()


def has_fork_server(bank):
    return bool(psutil.Process(bank.processes[0].pid).children())


def test_draft_starts_the_fork_servers_of_its_owners_and_escrow(tmp_path):
    with ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        banks = [stack.enter_context(Bank(tmp_path, f"bank_{name}", 1)) for name in "abcd"]
        requester, owner, escrow, uninvolved = banks
        list(executor.map(Bank.set_up, banks, [[1], [20], [300], [4000]]))
        list(executor.map(lambda bank: bank.add_to_roster(banks), banks))
        list(executor.map(restart_bank, banks))
        assert not any(map(has_fork_server, banks))
        contract = create_contract([requester, owner], escrow)
        with requester.connect("analyst") as client:
            # No proposal follows this draft, so only the hint can start a fork server.
            with pytest.raises(InvalidContractError, match="syntax error"):
                client.submit(contract | {"sql": "SELECT FROM WHERE"})
            wait_until(lambda: has_fork_server(owner) and has_fork_server(escrow))
            assert fetch_total(client.submit(contract)) == 21
        assert not has_fork_server(uninvolved)
