"""Follows the operator's guide from one node to five, and from three to one."""

import shutil

import pytest
from msgspec.structs import replace

import consentry
from consentry.client.profile import load_profile, write_profile
from consentry.model.errors import RefusedError
from tests.integration.operations.test_joining import run_load
from tests.integration.operations.test_keys import SQL, downgrade_to_shared_key
from tests.support.production import (
    Bank,
    allocate_host,
    create_contract,
    fetch_total,
    run_command,
)


def resize_bank(bank, hosts, sources=None, exit_code=0):
    options = [*(f"--node={host}" for host in hosts), "--output", bank.root / "new", "--yes"]
    sources = sources or bank.node_directories
    arguments = ("member", "resize", bank.member_directory, *sources, *options)
    return run_command(*arguments, exit_code=exit_code)


def start_resized_bank(bank, hosts, summary):
    bank.hosts, bank.node_directories = hosts, summary["node_directories"]
    for role in ("analyst", "officer", "auditor"):
        path = bank.profiles[role]
        write_profile(path, replace(load_profile(path), urls=tuple(summary["api_urls"])))
    bank.start_nodes()


def join_banks(bank, peer):
    for item, amounts in ((bank, [1, 2]), (peer, [10, 20])):
        item.set_up(amounts)
        item.add_to_roster([bank, peer])


def test_pilot_grows_to_five_nodes(tmp_path):
    with Bank(tmp_path, "bank_a", 1) as bank, Bank(tmp_path, "bank_b", 1) as peer:
        downgrade_to_shared_key(bank)
        old_file = shutil.copy(bank.member_file, tmp_path)
        join_banks(bank, peer)
        hosts = [allocate_host() for _ in range(5)]
        with peer.connect("analyst") as analyst:
            contract = create_contract([bank, peer], bank, max_runs=9)
            kept, revoked = analyst.submit(contract), analyst.submit(contract)
            assert fetch_total(kept) == fetch_total(revoked) == 33
            bank.run_as("officer", "revoke", "--contract-id", revoked.contract_id)
            assert "in use" in resize_bank(bank, hosts, exit_code=1)
            bank.stop_node(0)
            run_command("node", "backup", bank.node_directories[0], tmp_path / "backup")
            assert "restored" in resize_bank(bank, hosts, [tmp_path / "backup"], exit_code=1)
            assert "already has 1" in resize_bank(bank, hosts[:1], exit_code=1)
            assert "1, 3 or 5" in resize_bank(bank, hosts[:2], exit_code=1)

            with run_load(peer, create_contract([peer], peer), 30) as wait_for_progress:
                waiting = analyst.start_run(kept.contract_id)
                summary = resize_bank(bank, hosts)
                assert resize_bank(bank, hosts) == summary
                run_command("node", "run", bank.node_directories[0], exit_code=1)
                start_resized_bank(bank, hosts, summary)
                wait_for_progress()
            assert fetch_total(waiting) == 33
            for index in (0, 1):
                bank.kill_node(index)
            assert fetch_total(kept) == fetch_total(analyst.start_run(kept.contract_id)) == 33
            with pytest.raises(RefusedError, match="revoked"):
                fetch_total(analyst.start_run(revoked.contract_id))
        assert not bank.run_as("auditor", "hold")["is_held"]
        (record,) = bank.run_as("auditor", "audit", "list", "--kind", "member_resized")
        assert record["details"] == {"previous_node_count": 1, "node_count": 5}
        bank.run_as("auditor", "audit", "export", tmp_path / "export.ndjson")
        run_command("audit", "verify", tmp_path / "export.ndjson", old_file, peer.member_file)


def test_shrinking_closes_the_download_of_a_retired_node(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank, Bank(tmp_path, "bank_b", 1) as peer:
        join_banks(bank, peer)
        (tmp_path / "rows.csv").write_text("\n".join(["k", *map(str, range(2000))]))
        peer.run_as("admin", "table", "load", "numbers", tmp_path / "rows.csv")
        sql = "SELECT a.k * b.k AS product, a.k, b.k AS j FROM bank_b.numbers a, bank_b.numbers b"
        reuse = {"save": ["amounts"], "retention": "1h"}
        saving = create_contract([bank, peer], bank, sql=SQL, reuse=reuse)
        profile = load_profile(bank.profiles["analyst"])
        with consentry.connect(replace(profile, urls=profile.urls[2:])) as analyst:
            assert fetch_total(analyst.submit(saving)) == 33
            run = analyst.submit(create_contract([peer], bank, sql=sql))
            batches = run.iter_batches()
            next(batches)
            for index in range(3):
                bank.kill_node(index)
        revoke = ("officer", "revoke", "--contract-id", run.contract_id, "--timeout")
        assert "bank_a" in peer.run_as(*revoke, 2, exit_code=4)

        hosts = bank.hosts[:1]
        assert "each of the 3" in resize_bank(bank, hosts, bank.node_directories[:2], exit_code=1)
        for path in (bank.node_directories[0] / "blobs").glob("*"):
            if path.is_file():
                path.write_bytes(b"corrupt")
        start_resized_bank(bank, hosts, resize_bank(bank, hosts))
        assert peer.run_as(*revoke, 60)["state"] == "acknowledged"
        with bank.connect("analyst") as analyst:
            assert fetch_total(analyst.submit(saving)) == 33


def test_resize_needs_every_table_part_but_no_deleted_result(tmp_path):
    with Bank(tmp_path, "bank_a", 1) as bank:
        bank.set_up([1, 2])
        blob_directory = bank.node_directories[0] / "blobs"
        (part,) = blob_directory.iterdir()
        with bank.connect("analyst") as analyst:
            assert fetch_total(analyst.submit(create_contract([bank], bank))) == 3
        bank.stop_node(0)
        (result,) = (path for path in blob_directory.iterdir() if path.is_file() and path != part)
        result.unlink()
        hosts = [allocate_host() for _ in range(3)]
        moved_part = part.rename(tmp_path / part.name)
        assert f"intact blobs/{part.name}" in resize_bank(bank, hosts, exit_code=1)
        moved_part.rename(part)
        start_resized_bank(bank, hosts, resize_bank(bank, hosts))
        with bank.connect("analyst") as analyst:
            assert fetch_total(analyst.submit(create_contract([bank], bank))) == 3
