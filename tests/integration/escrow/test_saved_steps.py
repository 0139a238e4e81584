"""The storage of saved steps, on an escrow whose runs have stages. See also `test_reuse`."""

import shutil
from pathlib import Path

import pytest

from tests.support.alliances import (
    OWNERS,
    assert_pooled_result,
    create_contract,
    create_policy,
    create_purpose,
    list_releases,
    wait_until,
)

ESCROW = "bank_04"
STEP_SQL = """
    WITH transfers AS (
      SELECT t.account_id, t.channel, t.amount, t.booked_at, a.customer_name, a.risk_score
      FROM alliance.transactions t
      JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
      WHERE t.amount >= $min_amount)
"""
TOTALS_SQL = f"""{STEP_SQL}
    SELECT channel, count(DISTINCT account_id), sum(amount), max(booked_at), max(customer_name),
      max(risk_score)
    FROM transfers GROUP BY channel ORDER BY channel"""
SAVING = {"reuse": {"save": ["transfers"]}}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=4,
        nodes_per_bank=3,
        policy=create_policy(),
        synthetic_row_count=20_000,
        node_partition_bytes=700_000,
    )


def get_step_directory(alliance, index):
    return Path(alliance.get_node(ESCROW, index).data_directory, "engine", "intermediates")


def list_pieces(alliance):
    return {path for index in range(3) for path in get_step_directory(alliance, index).iterdir()}


@pytest.fixture
def run_analysis(analyst, pooled):
    purpose = create_purpose()

    def run(sql=TOTALS_SQL, **fields):
        contract = create_contract(purpose=purpose, sql=sql, **fields)
        return assert_pooled_result(analyst, pooled, contract)

    return run


@pytest.fixture
def save_step(alliance, run_analysis):
    def save():
        """Return the run, the step's id and the directories of its pieces."""
        earlier = list_pieces(alliance)
        run = run_analysis(**SAVING)
        holdings = alliance.connect(OWNERS[0], "officer").list_holdings()
        (step_id,) = (
            item.object_id
            for item in holdings
            if (item.kind, item.contract_id) == ("intermediate", run.contract_id)
        )
        return run, step_id, sorted(list_pieces(alliance) - earlier)

    return save


def is_reused(run):
    return bool(run.get_status().reused_intermediates)


def wait_for_receipt(alliance, run, step_id):
    auditor = alliance.connect(OWNERS[0], "auditor")
    wait_until(
        lambda: any(
            step_id in record.details["object_ids"]
            for record in auditor.iter_audit_records(contract_id=run.contract_id, kind="deletion")
        )
    )


def test_step_spans_the_nodes_and_survives_their_restart(alliance, save_step, run_analysis):
    _, _, pieces = save_step()
    assert len({piece.parent for piece in pieces}) == 3
    for index in range(3):
        alliance.kill_node(ESCROW, index)
    alliance.start_nodes([(ESCROW, index) for index in range(3)])

    later = run_analysis(parameters={"min_amount": 50})

    assert is_reused(later)
    assert list_releases(alliance, later) == []


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT count(*) FROM transfers", id="no_column"),
        pytest.param("SELECT amount, channel FROM transfers ORDER BY ALL", id="all_rows"),
        pytest.param("SELECT list_sort(list(amount))[:3] FROM transfers", id="one_task"),
        pytest.param(
            """SELECT count(*), sum(t.amount) FROM transfers t
               JOIN alliance.transactions u ON u.counterparty_account_id = t.account_id""",
            id="with_a_release",
        ),
    ],
)
def test_spread_step_gives_the_pooled_result(run_analysis, query):
    run_analysis(**SAVING)
    assert is_reused(run_analysis(STEP_SQL + query))


def test_group_size_is_checked_on_the_owners_rows_and_not_on_a_step(
    analyst, save_step, run_analysis
):
    save_step()
    sql = f"""{STEP_SQL}
        SELECT channel, count(DISTINCT account_id) AS n FROM transfers GROUP BY ALL ORDER BY ALL"""
    assert is_reused(run_analysis(sql))
    assert not is_reused(run_analysis(sql, conditions={"min_group_size": 100}))


@pytest.mark.parametrize("damage", ["flip", "truncate", "remove", "exchange"])
def test_damaged_piece_is_recomputed_and_its_step_deleted(
    alliance, save_step, run_analysis, damage
):
    origin, step_id, pieces = save_step()
    path = pieces[-1] / "0"
    data = bytearray(path.read_bytes())
    if damage == "flip":
        data[100] ^= 1
    elif damage == "exchange":
        data = (pieces[0] / "0").read_bytes().ljust(len(data))[: len(data)]
    path.write_bytes(data[:-1] if damage == "truncate" else data)
    if damage == "remove":
        shutil.rmtree(pieces[-1])

    assert not is_reused(run_analysis())

    wait_for_receipt(alliance, origin, step_id)
    assert list_pieces(alliance).isdisjoint(pieces)


@pytest.mark.parametrize("fault", ["down", "restored"])
def test_revocation_deletes_the_pieces_of_a_node_that_missed_it(
    alliance, save_step, tmp_path, fault
):
    origin, step_id, pieces = save_step()
    directory = Path(alliance.get_node(ESCROW, 1).data_directory)
    alliance.kill_node(ESCROW, 1)
    if fault == "restored":
        shutil.copytree(directory, tmp_path / "disk", ignore=shutil.ignore_patterns("*.sock"))
        alliance.restart_node(ESCROW, 1)

    alliance.connect(OWNERS[0], "officer").revoke(contract_id=origin.contract_id)

    wait_for_receipt(alliance, origin, step_id)
    if fault == "restored":
        assert list_pieces(alliance).isdisjoint(pieces)
        alliance.kill_node(ESCROW, 1)
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "disk", directory)
    remaining = list_pieces(alliance).intersection(pieces)
    assert {piece.parent for piece in remaining} == {get_step_directory(alliance, 1)}
    alliance.restart_node(ESCROW, 1)
    wait_until(lambda: list_pieces(alliance).isdisjoint(pieces))


def test_oldest_of_many_steps_is_reused(run_analysis):
    sql = """WITH listed AS (SELECT account_id FROM alliance.watchlist WHERE account_id % 20 = $n)
             SELECT account_id FROM listed ORDER BY ALL"""
    for number in range(20):
        assert not is_reused(
            run_analysis(sql, parameters={"n": number}, reuse={"save": ["listed"]})
        )
    assert is_reused(run_analysis(sql, parameters={"n": 0}))
