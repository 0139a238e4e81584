import asyncio

import pyarrow as pa
import pytest

import consentry
from consentry.devtools.demo import approve_when_pending
from consentry.devtools.pooled import find_difference
from tests.support.api.stubs import wait_until


def test_analyst_flow(alliance, pooled, contract):
    client = alliance.connect("bank_01")
    plan = client.explain(contract)
    assert {flow.owner for flow in plan.flows} == {"bank_01", "bank_02"}
    assert "bank_02: transactions" in plan._repr_html_()

    run = client.submit({**contract, "max_runs": 2}, idempotency_key="case-142")
    assert client.submit({**contract, "max_runs": 2}, "case-142").run_id == run.run_id
    assert run.wait(timeout_seconds=60).state == "ready"
    table = client.get_run(run.run_id).fetch_result(timeout_seconds=60)
    assert find_difference(table, pooled.run_contract(contract)) is None
    assert pa.Table.from_batches(run.iter_batches()) == table

    second_run = client.start_run(run.contract_id)
    assert second_run.fetch_result(60) == table
    assert {run.run_id, second_run.run_id} <= {item.run_id for item in client.list_runs()}
    with pytest.raises(consentry.RefusedError) as exception_info:
        client.start_run(run.contract_id).fetch_result(60)
    assert exception_info.value.reason == "run_limit_reached"


def test_async_client_runs_analyses_concurrently(alliance, pooled, contract):
    async def fetch_results():
        async with consentry.connect_async(alliance.get_profile_path("bank_03")) as client:
            runs = await asyncio.gather(*(client.submit(contract) for _ in range(5)))
            return await asyncio.gather(*(run.fetch_result(60) for run in runs))

    expected = pooled.run_contract(contract)
    assert [find_difference(table, expected) for table in asyncio.run(fetch_results())] == [
        None
    ] * 5


def test_officer_flow(alliance, reviewed_contract):
    purpose = reviewed_contract["purpose"]
    officer = alliance.connect("bank_02", "officer")
    run = alliance.connect("bank_01").submit(reviewed_contract)
    approve_when_pending(alliance.connect("bank_01", "officer"), run.contract_id)
    wait_until(lambda: run.contract_id in [item.contract_id for item in officer.list_pending()])
    with pytest.raises(TimeoutError, match="bank_02"):
        run.wait(timeout_seconds=0.5)

    info = officer.approve(run.contract_id, {"max_result_rows": 100})
    assert (info.state, info.conditions.max_result_rows) == ("approved", 100)
    assert run.fetch_result(60).num_rows > 0
    assert run.contract_id in [holding.contract_id for holding in officer.list_holdings()]
    assert officer.preview_revocation(purpose=purpose).contract_count == 1

    assert officer.revoke(purpose=purpose, reason="ended").state == "acknowledged"
    assert officer.reinstate(purpose=purpose).state == "reinstated"
    with pytest.raises(consentry.RefusedError) as exception_info:
        run.fetch_result(60)
    assert (exception_info.value.reason, exception_info.value.member) == ("revoked", "bank_02")


def test_cancel_and_reject(alliance, reviewed_contract):
    client, officer = alliance.connect("bank_01"), alliance.connect("bank_01", "officer")
    assert client.submit(reviewed_contract).cancel().reason == "cancelled"
    run = client.submit(reviewed_contract)
    officer.reject(run.contract_id, reason="no legal basis")
    status = run.wait(60)
    assert (status.state, status.reason, status.member) == ("refused", "rejected", "bank_01")


def test_errors_have_their_types(alliance, contract):
    client = alliance.connect("bank_01")
    with pytest.raises(consentry.InvalidContractError, match="amout"):
        client.submit(
            {**contract, "sql": "SELECT amout FROM alliance.transactions", "parameters": {}}
        )
    with pytest.raises(consentry.NotFoundError):
        client.get_run("bank_01." + "0" * 24)
    with pytest.raises(consentry.PermissionDeniedError):
        client.revoke(purpose="none")
    with pytest.raises(consentry.InvalidPolicyError, match="trusted_escrows"):
        alliance.connect("bank_01", "officer").apply_policy({"trusted_escrow": []})


def test_tokens_are_replicated_and_audited(alliance):
    admin = alliance.connect("bank_04", "admin")
    issued = admin.create_token("analyst_2", ["analyst"], valid_for="1h")
    admin.revoke_token(issued.info.token_id)
    tokens = {info.user: info for info in admin.list_tokens()}
    assert tokens["analyst_2"].revoked_at is not None
    assert tokens["admin"].revoked_at is None
    records = alliance.connect("bank_04", "auditor").iter_audit_records()
    assert [
        (record.kind, record.user)
        for record in records
        if record.details.get("token_id") == issued.info.token_id
    ] == [("token_created", "admin"), ("token_revoked", "admin")]
