"""A contract that is submitted after an acknowledged load sees the loaded columns."""

from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow
import pytest

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    create_purpose,
    wait_for_review,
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


@pytest.mark.parametrize("prefix", [OWNER, "alliance"])
def test_owner_refuses_an_outdated_type_that_holds_the_new_values(alliance, prefix):
    admin, sql = alliance.connect(OWNER, "admin"), f"SELECT id::VARCHAR AS id FROM {prefix}.ids"
    admin.load_table("ids", pyarrow.table({"id": [7.0]}), mode="replace")
    submit_sql(alliance, sql).fetch_result(TIMEOUT_SECONDS)
    alliance.restart_node(OWNER, 0)
    admin.load_table("ids", pyarrow.table({"id": pyarrow.array([7], "int32")}), mode="replace")

    assert_refused(submit_sql(alliance, sql), "input_unavailable", OWNER)
    assert submit_sql(alliance, sql).fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"id": "7"}]


def approve_after_change(alliance, sql, change_table):
    """Return a run whose driver does not poll between the change and the owner's approval."""
    contract = create_contract(
        purpose=create_purpose("case"), owners=[OWNER], escrows=[OWNER], sql=sql, parameters={}
    )
    run, officer = alliance.connect("bank_01").submit(contract), alliance.connect(OWNER, "officer")
    alliance.connect("bank_01", "officer").approve(run.contract_id)
    wait_for_review(officer, run)
    alliance.pause_node("bank_01", 0)
    try:
        change_table(alliance.connect(OWNER, "admin"))
        officer.approve(run.contract_id)
    finally:
        alliance.resume_node("bank_01", 0)
    return run


def test_change_just_before_an_officers_approval_is_checked(alliance):
    reload_cached_table(alliance, is_invalidation_lost=False)
    run = approve_after_change(
        alliance,
        f"FROM {OWNER}.watchlist",
        lambda admin: admin.add_column("watchlist", "a", "DATE"),
    )

    assert_refused(run, "input_unavailable", OWNER)


def test_unread_column_is_harmless_although_owners_differ_in_spelling_and_type(alliance):
    for bank, name, type_name in (("bank_01", "amount", "int64"), (OWNER, "AMOUNT", "int32")):
        rows = pyarrow.table({name: pyarrow.array([15], type_name)})
        alliance.connect(bank, "admin").load_table("fees", rows)
    contract = create_contract(
        owners=["bank_01", OWNER],
        escrows=[OWNER],
        sql="SELECT sum(amount) AS total FROM alliance.fees",
        parameters={},
    )
    analyst = alliance.connect("bank_01")
    analyst.explain(contract)
    alliance.restart_node(OWNER, 0)
    alliance.connect(OWNER, "admin").add_column("fees", "branch", "VARCHAR")

    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"total": 30}]
