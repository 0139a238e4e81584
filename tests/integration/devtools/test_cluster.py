import json
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
from pathlib import Path

import psutil
import pytest

from consentry.devtools import layout
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.ports import allocate_ports
from consentry.devtools.preparation import AllianceOptions, prepare_alliance
from consentry.devtools.processes import find_processes, wait_until
from consentry.node.config import load_config

COMMAND = Path(sysconfig.get_path("scripts"), "consentry")
CONTRACT = {
    "purpose": "fraud_investigation",
    "owners": ["bank_01", "bank_02"],
    "sql": "SELECT _owner, count(*) AS row_count FROM alliance.transactions GROUP BY 1 ORDER BY 1",
}


def run_command(*arguments, expected_code=0, **keywords):
    process = subprocess.run(
        [COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=300, **keywords
    )
    assert process.returncode == expected_code, process.stderr
    return process


def get_states(directory):
    nodes = json.loads(run_command("cluster", "status", directory, "--json").stdout)["nodes"]
    return [node["state"] for node in nodes]


def run_contract(alliance):
    return alliance.connect("bank_01").submit(CONTRACT).fetch_result(timeout_seconds=120)


@pytest.fixture
def alliance(tmp_path):
    """A handle on an empty directory. Whatever a test starts in it is stopped."""
    with LocalAlliance(tmp_path / "alliance") as alliance:
        yield alliance


def test_nodes_are_killed_restarted_stopped_and_started_again(alliance):
    directory = alliance.directory
    run_command("cluster", "up", directory, "--banks", 2, "--nodes-per-bank", 3)
    assert get_states(directory) == ["serving"] * 6
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    assert [(node["member"], node["index"]) for node in nodes[2:4]] == [
        ("bank_01", 2),
        ("bank_02", 0),
    ]
    assert all(os.getpgid(node["pid"]) == node["pid"] for node in nodes)
    result = run_contract(alliance)

    # A whole bank fails. Its first nodes cannot serve alone, and must not block the command.
    for node in nodes[3:]:
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda pid=node["pid"]: not psutil.pid_exists(pid), 30, lambda: "the reaping")
    run_command("cluster", "start-node", directory, "bank_02", 0)
    assert get_states(directory)[3:] == ["recovering", "stopped", "stopped"]
    run_command("cluster", "start-node", directory, "bank_02", 1)
    run_command("cluster", "start-node", directory, "bank_02", 2)
    assert get_states(directory) == ["serving"] * 6
    assert alliance.get_node("bank_02", 0).pid != nodes[3]["pid"]
    # Each session gets an equal share of busy cores, so restarts must not multiply them.
    assert len({os.getsid(node.pid) for node in alliance.nodes}) == 2
    assert run_contract(alliance) == result

    alliance.pause_node("bank_01", 1)
    alliance.close_clients()
    run_command("cluster", "down", directory)
    assert find_processes(directory) == []
    assert get_states(directory) == ["stopped"] * 6

    error = run_command("cluster", "up", directory, "--banks", 3, expected_code=1).stderr
    assert "bank_count cannot be changed" in error
    run_command("cluster", "up", directory, "--banks", 2)
    assert run_contract(alliance) == result


def test_node_with_a_deleted_directory_recovers_from_its_peers(create_alliance):
    alliance = create_alliance(bank_count=2, nodes_per_bank=3)
    result = run_contract(alliance)
    alliance.kill_node("bank_01", 1)
    shutil.rmtree(alliance.get_node("bank_01", 1).data_directory)

    run_command("cluster", "start-node", alliance.directory, "bank_01", 1)

    assert get_states(alliance.directory) == ["serving"] * 6
    alliance.kill_node("bank_01", 0)  # Every majority now includes the replacement
    assert run_contract(alliance) == result


def test_process_that_reuses_a_recorded_pid_is_not_signalled(create_alliance):
    alliance = create_alliance(bank_count=1, nodes_per_bank=1, synthetic_row_count=0)
    with subprocess.Popen(
        [sys.executable, "-c", "input()"], stdin=subprocess.PIPE, process_group=0
    ) as other:
        with layout.update_cluster_file(alliance.directory) as cluster:
            cluster.nodes[0].pid = other.pid
        alliance.kill_node("bank_01", 0)
        alliance.stop()
        other.communicate(b"\n")
    assert other.returncode == 0
    assert find_processes(alliance.directory) == []


def test_prepared_alliance_starts_from_a_copy_at_another_path(tmp_path):
    (tmp_path / "hosts").write_text("localhost\n")
    base_port = 10000 + allocate_ports(tmp_path, 1)[0] % 1000 * 6
    options = ["--hosts", tmp_path / "hosts", "--base-port", base_port, "--nodes-per-bank", 1]
    run_command("cluster", "prepare", tmp_path / "prepared", "--banks", 2, *options)
    with LocalAlliance((tmp_path / "prepared").rename(tmp_path / "copy")) as alliance:
        error = run_command(
            "cluster", "start-host", alliance.directory, "x", expected_code=1
        ).stderr
        assert "the hosts are localhost" in error
        run_command("cluster", "start-host", alliance.directory, "localhost")
        assert alliance.nodes[1].peer_address == f"localhost:{base_port + 3}"
        assert run_contract(alliance)["_owner"].to_pylist() == ["bank_01", "bank_02"]


def test_repeated_host_gives_each_of_its_nodes_other_ports(tmp_path):
    options = AllianceOptions(bank_count=4, nodes_per_bank=1, hosts=["a", "a", "b"], base_port=9000)
    prepare_alliance(tmp_path, options)
    addresses = [node.peer_address for node in LocalAlliance(tmp_path).nodes]
    assert addresses == ["a:9000", "a:9003", "b:9000", "a:9006"]


def test_default_limits_suit_the_machine_that_starts_the_node(tmp_path):
    options = AllianceOptions(
        bank_count=2, nodes_per_bank=1, synthetic_row_count=0, node_memory_bytes=2**30
    )
    prepare_alliance(tmp_path, options)
    core = min(os.sched_getaffinity(0))
    with LocalAlliance(tmp_path) as alliance:
        run_command("cluster", "up", tmp_path, preexec_fn=lambda: os.sched_setaffinity(0, [core]))
        limits = load_config(Path(alliance.nodes[0].data_directory)).limits
    assert (limits.thread_count, limits.job_count, limits.memory_bytes) == (1, 2, 2**30)


@pytest.mark.parametrize(
    ("arguments", "expected_code", "expected_message"),
    [
        (["--nodes-per-bank", 2], 2, "--nodes-per-bank"),
        (["--banks", 201, "--nodes-per-bank", 5], 1, "1 to 1000 nodes"),
        (["--data-directory", ".", "--synthetic-rows", 5], 2, "exclude each other"),
        (["--data-directory", "."], 1, "<bank>/<table>.parquet"),
        (["--policy", "-"], 1, "trusted_escrows"),
    ],
)
def test_invalid_options_create_nothing(
    alliance, tmp_path, arguments, expected_code, expected_message
):
    process = run_command(
        *("cluster", "up", alliance.directory, *arguments),
        expected_code=expected_code,
        cwd=tmp_path,
        input="trusted_escrow: []",
    )
    assert expected_message in process.stderr
    assert not alliance.directory.exists()


def test_demo_finds_the_mules_and_is_refused_after_revocation():
    output = run_command("demo").stdout
    assert "Found 6 of the 6 planted mule accounts" in output
    assert "The next fetch is refused (revoked)" in output
    assert "counterparty_account_id" in output.partition("The release log")[2]
