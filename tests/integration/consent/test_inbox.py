"""The inbox filters and groups the pending contracts."""

import json

import pytest
from click.testing import CliRunner

import consentry
from consentry.cli.main import main
from tests.support.alliances import create_contract, create_policy, wait_until

COUNT_SQL = "SELECT count(*) FROM alliance.transactions WHERE amount > $min_amount"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=4, nodes_per_bank=1, policy=create_policy())


def test_pending_contracts_are_filtered_and_grouped(alliance):
    officer = alliance.connect("bank_02", "officer")
    officer.apply_policy(create_policy(rules=[]))
    proposals = [
        *(("bank_01", {"parameters": {"min_amount": amount}}) for amount in range(3)),
        ("bank_03", {}),
        ("bank_03", {"sql": COUNT_SQL, "purpose": "fraud_Audit"}),
    ]
    ids = []
    for bank, fields in proposals:
        ids.append(alliance.connect(bank).submit(create_contract(**fields)).contract_id)
        wait_until(lambda: len(officer.list_pending()) == len(ids))
    template_hash = officer.get_contract(ids[0]).template_hash

    def list_ids(limit=None, **filters):
        return [item.contract_id for item in officer.list_pending(limit, **filters)]

    def count_groups(*fields, **filters):
        groups = officer.group_pending(fields, **filters)
        return [(*item.values.values(), item.count, item.contract_id) for item in groups]

    assert list_ids(requester="bank_03") == list_ids(requester="bank_03/analyst") == ids[3:]
    assert list_ids(requester="bank_03/other") == []
    assert list_ids(purpose="fraud_audit") == ids[4:]
    assert list_ids(template_hash=template_hash) == ids[:4]
    assert list_ids(1, template_hash=template_hash[:12], requester="bank_03") == ids[3:4]
    assert count_groups("requester") == [("bank_01", 3, ids[0]), ("bank_03", 2, ids[3])]
    assert count_groups("template", requester="bank_01") == [(template_hash, 3, ids[0])]
    with pytest.raises(consentry.InvalidRequestError, match="did you mean"):
        officer.list_pending(requester="bank_3")
    with pytest.raises(consentry.InvalidRequestError, match="did you mean 'template'"):
        officer.group_pending(["templates"])
    with pytest.raises(consentry.PermissionDeniedError):
        alliance.connect("bank_02").group_pending()

    officer.reject(ids[0])
    officer.revoke(purpose="fraud_audit")
    assert count_groups("user") == [("bank_01/analyst", 2, ids[1]), ("bank_03/analyst", 1, ids[3])]
    environment = {"CONSENTRY_PROFILE": str(alliance.get_profile_path("bank_02", "officer"))}
    arguments = ["pending", "--requester", "bank_01", "--group-by", "template"]
    assert template_hash[:12] in CliRunner().invoke(main, arguments, env=environment).output
    output = CliRunner().invoke(main, [*arguments, "--json"], env=environment).output
    assert [item["count"] for item in json.loads(output)] == [2]
