"""A contract that is submitted after an acknowledged load sees the loaded columns."""

from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow
import pytest

from tests.integration.consent.helpers import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
)

OWNER = "bank_02"
RELOADED = pyarrow.table({"account_id": [2], "category": ["mule"]})


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=2, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )


def submit_sql(alliance, sql):
    contract = create_contract(owners=[OWNER], escrows=["bank_01"], sql=sql, parameters={})
    return alliance.connect("bank_01").submit(contract)


def reload_cached_table(alliance, is_invalidation_lost):
    admin = alliance.connect(OWNER, "admin")
    admin.load_table("watchlist", pyarrow.table({"account_id": [1]}), mode="replace")
    submit_sql(alliance, f"FROM {OWNER}.watchlist").fetch_result(TIMEOUT_SECONDS)
    if is_invalidation_lost:  # A node keeps its subscribers in memory.
        alliance.kill_node(OWNER, 0)
        alliance.restart_node(OWNER, 0)
    admin.load_table("watchlist", RELOADED, mode="replace")


@pytest.mark.parametrize("is_invalidation_lost", [False, True])
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT * FROM {OWNER}.watchlist",
        "SELECT account_id, category FROM alliance.watchlist",
    ],
)
def test_submission_waits_for_the_catalog_of_a_paused_owner(alliance, sql, is_invalidation_lost):
    reload_cached_table(alliance, is_invalidation_lost)
    alliance.pause_node(OWNER, 0)
    with ThreadPoolExecutor() as executor:
        submission = executor.submit(submit_sql, alliance, sql)
        was_pending = bool(wait([submission], timeout=2.5).not_done)
        alliance.resume_node(OWNER, 0)

    assert submission.result().fetch_result(TIMEOUT_SECONDS) == RELOADED
    assert was_pending


def test_owner_refuses_a_name_that_a_new_column_takes_over(alliance):
    sql = f"SELECT account_id, 'none' AS category FROM {OWNER}.watchlist WHERE category = 'mule'"
    reload_cached_table(alliance, is_invalidation_lost=True)

    assert_refused(submit_sql(alliance, sql), "input_unavailable", OWNER)
    assert submit_sql(alliance, sql).fetch_result(TIMEOUT_SECONDS).num_rows == 1


def test_owner_accepts_an_outdated_catalog_that_does_not_matter(alliance):
    reload_cached_table(alliance, is_invalidation_lost=True)

    run = submit_sql(alliance, f"SELECT account_id FROM {OWNER}.watchlist")

    assert run.fetch_result(TIMEOUT_SECONDS) == RELOADED.select(["account_id"])
