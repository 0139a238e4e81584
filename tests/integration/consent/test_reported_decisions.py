"""A decision is listed after the failure of the node that has just reported it."""

import pytest
from msgspec.structs import replace

import consentry
from consentry.client.profile import write_profile
from tests.support.alliances import create_contract, create_purpose, wait_for_review

BANK = "bank_01"
NODE_INDEXES = range(3)


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=1, nodes_per_bank=len(NODE_INDEXES))


def connect_officer(alliance, node_index):
    path = alliance.directory / f"officer_{node_index}.toml"
    urls = (alliance.get_node(BANK, node_index).api_url,)
    write_profile(path, replace(alliance.connect(BANK, "officer").profile, urls=urls))
    return consentry.connect(path)


@pytest.mark.parametrize("restarts_member", [False, True])
@pytest.mark.parametrize(
    ("action", "state", "kind"),
    [("approve", "approved", "approval"), ("reject", "rejected", "rejection")],
)
def test_another_node_lists_the_decision(alliance, restarts_member, action, state, kind):
    contract = create_contract(owners=[BANK], escrows=[BANK], purpose=create_purpose("review"))
    run = alliance.connect(BANK).submit(contract)
    with connect_officer(alliance, 0) as first, connect_officer(alliance, 2) as second:
        wait_for_review(first, run)
        getattr(first, action)(run.contract_id)
        try:
            for index in NODE_INDEXES if restarts_member else [0]:
                alliance.pause_node(BANK, index)
            if restarts_member:
                for index in NODE_INDEXES:
                    alliance.kill_node(BANK, index)
                alliance.start()
            (record,) = second.iter_audit_records(kind=kind, is_descending=True, limit=1)
            assert record.contract_id == run.contract_id
            assert second.get_contract(run.contract_id).state == state
        finally:
            alliance.resume_node(BANK, 0)
