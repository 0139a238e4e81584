import asyncio
import datetime
import json
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial

import msgspec
import pyarrow as pa
import pytest

import consentry
from consentry.client.endpoint import Endpoint
from consentry.model.errors import OverloadedError, RevocationPendingError
from consentry.node.certificates import create_authority
from consentry.runtime.overload import SilenceCounter
from consentry.wire.views import RevocationStatus
from tests.support.api.stubs import CONTRACT, wait_until


def test_submit_repeats_one_key_at_another_node_when_the_first_pauses(member, client):
    paused_nodes = []

    async def pause_first_node(node):
        if not paused_nodes:
            paused_nodes.append(node)
            node.block()

    member.before_submit = pause_first_node
    run = client.submit(CONTRACT)
    client.submit(CONTRACT, idempotency_key="second")
    paused_nodes[0].resume()
    paused_nodes[0].run(asyncio.sleep(0.05))
    assert set(member.drafts) == {run.run_id, "second"}
    assert paused_nodes[0].submit_count == 1


@pytest.mark.parametrize("method", ["fetch_result", "iter_batches"])
def test_result_with_an_offset_outside_its_buffer_is_refused(member, client, method):
    member.set_result(pa.table({"name": ["abc", "defg"]}), 2)
    offsets = struct.pack("<3i", 0, 3, 7)
    member.chunks[1] = member.chunks[1].replace(offsets, struct.pack("<3i", 0, 1 << 30, 7))
    run = client.submit(CONTRACT)
    with pytest.raises(consentry.ConsentryError, match="invalid Arrow batch"):
        list(getattr(run, method)(timeout_seconds=30))


def test_json_text_on_one_line_is_not_taken_for_a_path(member, client):
    assert client.submit(json.dumps(CONTRACT)).run_id in member.drafts


def test_slow_node_is_not_abandoned(member, client):
    async def delay(node):
        await asyncio.sleep(1.5)

    member.before_submit = delay
    assert client.submit(CONTRACT, idempotency_key="slow").run_id == "slow"


def test_request_is_hedged_only_once_while_all_nodes_are_impaired(member, client):
    async def delay(node):
        await asyncio.sleep(2.0)

    for node in member.nodes:
        node.is_impaired = True
    member.before_submit = delay
    client.submit(CONTRACT)
    assert [node.submit_count for node in member.nodes] == [1, 1, 0]


@pytest.mark.parametrize(("is_impaired", "expected_node_count"), [(False, 1), (True, 3)])
def test_unrecorded_revocation_leaves_only_an_impaired_node(
    member, monkeypatch, is_impaired, expected_node_count
):
    # Only the replies to the revocation can then make the client change nodes.
    monkeypatch.setattr(Endpoint, "wait_until_silent", lambda _: asyncio.Event().wait())
    monkeypatch.setattr("consentry.client.endpoint.SILENCE_SECONDS_MAX", 30.0)
    called_nodes = []

    async def revoke_scope(node, user, scope, *arguments, **options):
        called_nodes.append(node)
        if len(called_nodes) < 3:
            raise RevocationPendingError(False, ("bank_01",))
        return RevocationStatus(
            scope=scope, generation=0, state="acknowledged", user="", reason="", recorded_at=0
        )

    for node in member.nodes:
        node.is_impaired, node.revoke = is_impaired, partial(revoke_scope, node)
    with consentry.connect(member.get_profile("officer")) as client:
        assert client.revoke(purpose="audit").state == "acknowledged"
    assert len(set(called_nodes)) == expected_node_count


def test_client_leaves_each_of_several_nodes_that_are_impaired_in_turn(member, client):
    async def wait_while_impaired(node):
        while node.is_impaired:
            await asyncio.sleep(0.05)

    member.before_submit = wait_while_impaired
    for impaired_node in member.nodes:
        for node in member.nodes:
            node.is_impaired = node is impaired_node
        client.submit(CONTRACT, timeout_seconds=8)  # An impairment is remembered for 10 s.
    assert [node.submit_count for node in member.nodes] == [2, 2, 2]


@pytest.mark.parametrize("fault", ["pause", "stop", "recovering", "no_quorum"])
def test_only_healthy_node_serves_the_whole_flow(member, client, fault):
    for node in member.nodes[:2]:
        if fault in ("pause", "stop"):
            getattr(node, fault)()
        node.ledger.is_active = fault != "recovering"
        node.ledger.has_quorum = fault != "no_quorum"
    run = client.submit(CONTRACT)
    assert run.wait(30).state == "ready"
    assert run.fetch_result(30) == member.table


def test_retry_after_delays_the_retry_and_keeps_its_node(member, client):
    times = []

    async def refuse_first_request(node):
        times.append(asyncio.get_running_loop().time())
        if len(times) == 1:
            raise OverloadedError("queue full", retry_after_seconds=1)

    member.before_submit = refuse_first_request
    client.submit(CONTRACT)
    assert [node.submit_count for node in member.nodes] == [2, 0, 0]
    assert times[1] - times[0] >= 0.99


def test_overload_is_retried_until_it_ends(member, client):
    async def refuse_first_requests(node):
        if sum(node.submit_count for node in member.nodes) < 5:
            raise OverloadedError("queue full")

    member.before_submit = refuse_first_requests
    assert client.submit(CONTRACT).state == "ready"


def test_overloaded_node_is_skipped_but_stays_preferred(member, client):
    async def refuse_first_request(node):
        if node is member.nodes[0] and node.submit_count == 1:
            raise OverloadedError("queue full")

    member.before_submit = refuse_first_request
    client.submit(CONTRACT)
    assert member.nodes[1].submit_count >= 1
    client.submit(CONTRACT)
    assert member.nodes[0].submit_count == 2


def test_asyncio_timeout_after_overload_has_it_as_its_cause(member):
    async def submit_contract():
        async with consentry.connect_async(member.get_profile()) as client:
            await client.submit(CONTRACT, timeout_seconds=2)

    async def refuse_request(node):
        raise OverloadedError("queue full")

    member.before_submit = refuse_request
    with pytest.raises(TimeoutError) as exception_info:
        asyncio.run(submit_contract())
    assert isinstance(exception_info.value.__cause__, OverloadedError)


def test_timeout_names_the_causes(member, client):
    for node in member.nodes:
        node.ledger.is_active = False
    with pytest.raises(TimeoutError, match="recovering"):
        client.submit(CONTRACT, timeout_seconds=1)


def test_wrong_authority_fails_without_waiting_for_the_timeout(member):
    other_certificate = create_authority("bank_01").certificate_pem
    profile = msgspec.structs.replace(member.get_profile(), ca_certificate=other_certificate)
    with consentry.connect(profile) as client, pytest.raises(consentry.ConsentryError, match="TLS"):
        client.submit(CONTRACT)


@pytest.mark.parametrize("method", ["wait", "fetch_result"])
def test_timeout_leaves_the_run_going(member, client, method):
    member.state = "running"
    run = client.submit(CONTRACT)
    with pytest.raises(TimeoutError):
        getattr(run, method)(timeout_seconds=0.1)
    member.state = "ready"
    assert run.fetch_result(30) == member.table


@pytest.mark.parametrize("fault", ["pause", "error"])
@pytest.mark.parametrize("method", ["fetch_result", "iter_batches"])
def test_result_resumes_without_duplicates(member, client, fault, method):
    async def break_first_fetch(fetch):
        if fetch is member.fetches[0] and fetch.chunk_index == 4:
            await asyncio.sleep(0.05)
            if fault == "error":
                raise OverloadedError("the escrow went away")
            fetch.node.block()

    member.before_chunk = break_first_fetch
    result = getattr(client.submit(CONTRACT), method)(30)
    assert (result if method == "fetch_result" else pa.Table.from_batches(result)) == member.table
    assert len(member.fetches) > 1
    wait_until(lambda: {fetch.fetch_id for fetch in member.fetches} <= set(member.receipts))


def test_revocation_between_batches_raises_refused_error(member, client):
    async def revoke(fetch):
        if fetch.chunk_index == 4:
            await asyncio.sleep(0.05)
            member.state = "refused"
            fetch.reset_client()

    member.before_chunk = revoke
    with pytest.raises(consentry.RefusedError) as exception_info:
        list(client.submit(CONTRACT).iter_batches())
    assert (exception_info.value.reason, exception_info.value.member) == ("revoked", "bank_02")


def test_abandoned_iteration_closes_the_connection_and_sends_a_receipt(member, client):
    member.set_result(pa.table({"id": pa.repeat(1, 8_000_000)}), 20_000)
    batches = client.submit(CONTRACT).iter_batches()
    next(batches)
    batches.close()
    fetch = member.fetches[0]
    wait_until(lambda: fetch.is_closed and fetch.fetch_id in member.receipts)
    assert fetch.chunk_index < len(member.chunks)


def test_empty_result_keeps_its_schema(member, client):
    member.set_result(pa.table({"id": pa.array([], pa.int64())}).slice(0, 0), 100)
    del member.chunks[1:-1]
    run = client.submit(CONTRACT)
    assert pa.Table.from_batches(run.iter_batches()) == run.fetch_result() == member.table


def test_dataframes_keep_nullable_integers_exact(member, client):
    member.set_result(pa.table({"id": [2**60 + 1, None]}), 100)
    run = client.submit(CONTRACT)
    assert run.fetch_pandas()["id"][0] == run.fetch_polars()["id"][0] == 2**60 + 1


def test_contract_forms_produce_the_same_draft(member, client, tmp_path):
    parameters = {"amount": Decimal("0.10"), "day": datetime.date(2027, 1, 2)}
    fields = {**CONTRACT, "parameters": parameters, "conditions": {"min_group_size": 3}}
    client.submit(fields, "dict")
    client.submit(consentry.Contract(**fields), "object")
    assert member.drafts["dict"] == member.drafts["object"]
    assert member.drafts["dict"].parameters == parameters
    path = tmp_path / "contract.yaml"
    path.write_bytes(msgspec.yaml.encode(CONTRACT))
    for key, contract in {"path": path, "str": str(path), "text": path.read_text()}.items():
        client.submit(contract, key)
        assert member.drafts[key].sql == CONTRACT["sql"]


def test_threads_share_a_client(member, client):
    with ThreadPoolExecutor(8) as pool:
        tables = list(pool.map(lambda _: client.submit(CONTRACT).fetch_result(), range(32)))
    assert tables == [member.table] * 32


def test_async_client_has_the_methods_of_the_blocking_client(member, client):
    def list_names(value):
        return {name for name in dir(value) if not name.startswith("_")}

    async def fetch_result():
        async with await consentry.connect_async(member.get_profile()) as async_client:
            run = await async_client.submit(CONTRACT)
            batches = [batch async for batch in run.iter_batches()]
            return async_client, run, pa.Table.from_batches(batches)

    async_client, async_run, table = asyncio.run(fetch_result())
    assert table == member.table
    assert member.fetches[-1].fetch_id in member.receipts
    assert list_names(async_client) == list_names(client)
    assert list_names(async_run) == list_names(client.submit(CONTRACT))


def test_notebook_rendering_escapes_html(member, client):
    member.title = "<script>alert(1)</script>"
    html = client.submit(CONTRACT)._repr_html_()
    assert "&lt;script&gt;" in html
    assert "<script>" not in html


@pytest.mark.parametrize(
    ("module", "heavy_modules"),
    [
        ("consentry", {"aiohttp", "msgspec", "pyarrow"}),
        ("consentry.cli.main", {"aiohttp", "rich", "pyarrow"}),
        ("consentry.client.blocking", {"pyarrow", "duckdb", "numpy"}),
        ("consentry.node.api.server", {"pyarrow", "duckdb", "numpy", "jwt"}),
    ],
)
def test_import_is_light(module, heavy_modules):
    command = [sys.executable, "-c", f"import sys, {module}; print(*sys.modules)"]
    assert not heavy_modules & set(subprocess.check_output(command, text=True).split())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each silence triples the timeout")
def test_nodes_that_pause_in_turn_keep_the_silence_timeout(member, client, monkeypatch):
    get_factor, factors = SilenceCounter.get_timeout_factor, []

    def record_factor(counter, now):
        factors.append(get_factor(counter, now))
        return factors[-1]

    monkeypatch.setattr(SilenceCounter, "get_timeout_factor", record_factor)
    for node in member.nodes:
        node.pause()
        client.submit(CONTRACT)
        node.resume()
    assert max(factors) < 2
