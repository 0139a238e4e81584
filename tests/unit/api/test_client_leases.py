"""The client accepts result bytes only during a lease, which it checks after receiving them."""

import asyncio
import time
from types import SimpleNamespace

import pytest

import consentry
from consentry.client import leases
from tests.support.api.stubs import wait_until


def test_suspend_during_a_download_ends_the_lease(member, client, monkeypatch):
    suspended_seconds = 0

    def read_suspended_clock(clock_id):
        return time.clock_gettime(clock_id) + suspended_seconds * (clock_id == time.CLOCK_BOOTTIME)

    async def suspend_and_revoke(fetch):
        nonlocal suspended_seconds
        if fetch.chunk_index == 3:
            await asyncio.sleep(0.05)  # The client already waits for this chunk.
            suspended_seconds, member.state = 60, "refused"

    monkeypatch.setattr(leases, "time", SimpleNamespace(clock_gettime=read_suspended_clock))
    member.before_chunk = suspend_and_revoke
    with pytest.raises(consentry.RefusedError):
        client.get_run("r").fetch_result()
    assert member.fetches[0].chunk_index > len(member.chunks)  # The node sent every byte.


def test_late_response_is_accepted_after_a_renewal(member, client):
    async def delay_first_lease(fetch):
        member.lease_seconds = 3.0 if fetch.chunk_index else -1.0

    member.before_chunk, member.renewal_wait_seconds = delay_first_lease, 0.1
    assert client.get_run("r").fetch_result() == member.table
    assert member.renewal_count > 0


def test_wait_for_the_run_does_not_use_up_the_lease(member, client, monkeypatch):
    monkeypatch.setattr(leases, "RENEWAL_DELAY_SECONDS", 60)
    member.state, member.lease_seconds, loop = "running", 1.0, member.nodes[0].loop
    run = client.get_run("r")
    loop.call_soon_threadsafe(loop.call_later, 1.5, setattr, member, "state", "ready")
    assert run.fetch_result(20) == member.table
    assert member.renewal_count == 0


def test_leases_that_always_arrive_late_fail_the_fetch(member, client):
    member.lease_seconds, member.renewal_wait_seconds = -1.0, 0
    with pytest.raises(consentry.ConsentryError, match=r"round trip .* is too long"):
        client.get_run("r").fetch_result()


def test_idle_iterator_sends_its_receipt_once_the_download_is_stopped(member, client):
    async def stall_download(fetch):
        await asyncio.sleep(60 * (fetch.chunk_index == 3))

    member.before_chunk, member.renewal_wait_seconds = stall_download, 0.1
    batches = client.get_run("r").iter_batches()
    next(batches)
    member.state = "refused"
    wait_until(lambda: member.fetches[0].fetch_id in member.receipts)
    with pytest.raises(consentry.RefusedError):
        list(batches)
