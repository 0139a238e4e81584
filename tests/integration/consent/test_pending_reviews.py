"""What officers see and can decide while a proposal travels, and after its run is refused."""

import pytest

import consentry
from tests.support.alliances import (
    OWNERS,
    TIMEOUT_SECONDS,
    create_contract,
    wait_for_review,
    wait_until,
)


@pytest.fixture
def officers(alliance):
    return [alliance.connect(bank, "officer") for bank in OWNERS]


def wait_for_withdrawal(officer, run):
    wait_until(lambda: run.contract_id not in [item.contract_id for item in officer.list_pending()])


def test_officers_approve_by_id_without_waiting_for_the_proposal(analyst, officers):
    run = analyst.submit(create_contract(purpose="review"))
    for officer in officers:
        officer.approve(run.contract_id)
    assert run.wait(TIMEOUT_SECONDS).state == "ready"


def test_contract_is_unknown_to_others_until_its_own_member_approves(analyst, officers):
    run = analyst.submit(create_contract(purpose="review"))
    with pytest.raises(consentry.NotFoundError, match="after its requester's member approves"):
        officers[1].approve(run.contract_id)


def test_rejection_removes_the_contract_from_other_members_pending_lists(analyst, officers):
    run = analyst.submit(create_contract(purpose="review"))
    officers[0].approve(run.contract_id)
    wait_for_review(officers[1], run)

    officers[2].reject(run.contract_id, reason="No legal basis")

    wait_for_withdrawal(officers[1], run)


def test_cancelled_run_leaves_the_pending_list_and_a_new_run_returns_to_it(analyst, officers):
    run = analyst.submit(create_contract(purpose="review"))
    wait_for_review(officers[0], run)

    run.cancel()
    wait_for_withdrawal(officers[0], run)

    second_run = analyst.start_run(run.contract_id)
    wait_for_review(officers[0], second_run)
    for officer in officers:
        officer.approve(run.contract_id)
    assert second_run.wait(TIMEOUT_SECONDS).state == "ready"


def test_function_without_sql_is_reviewed_and_reads_nothing(analyst, officers):
    source = (
        "import consentry\n"
        "@consentry.contract_function\n"
        "def double(context):\n"
        "    return [{'value': 2 * context.parameters['min_amount']}]\n"
    )
    contract = create_contract(sql=None, function={"name": "double", "source": source})
    assert analyst.explain(contract).flows == ()
    run = analyst.submit(contract)
    for officer in officers:
        officer.approve(run.contract_id)
    assert run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"value": 20}]
