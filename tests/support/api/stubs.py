"""A member whose nodes run the real HTTPS server, each in a thread, over stub services."""

import asyncio
import random
import socket
import threading
import time
from contextlib import nullcontext
from types import SimpleNamespace

import pyarrow as pa
import uvloop

from consentry.client.profile import Profile
from consentry.ledger.interface import CLOSED_PREFIX, LedgerStatus
from consentry.membership.upgrades import Upgrades
from consentry.model.errors import (
    ConflictError,
    NotFoundError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import MemberInfo, NodeId, NodeKey, Roster
from consentry.model.membership import KeyStatus
from consentry.node.api.server import start_api
from consentry.node.authentication import create_bootstrap_tokens
from consentry.node.certificates import create_authority, issue_node_certificate
from consentry.runtime.environment import Environment
from consentry.wire.api import LeaseGrant
from consentry.wire.views import RunStatus

CONTRACT = {"purpose": "fraud_investigation", "owners": ["bank_01"], "sql": "SELECT 1"}
ROLES = ("analyst", "officer", "auditor", "admin")


def wait_until(predicate, timeout_seconds=20):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.005)


def encode_batches(table, batch_row_count):
    """Return the IPC stream of `table` as one chunk per batch, then the end marker."""
    chunks = [table.schema.serialize().to_pybytes()]
    chunks += [batch.serialize().to_pybytes() for batch in table.to_batches(batch_row_count)]
    return [*chunks, b"\xff\xff\xff\xff\0\0\0\0"]


class StubLedger:
    def __init__(self, records):
        self.records = records
        self.is_active = True
        self.archive = SimpleNamespace(is_restoring=False)
        self.has_quorum = True
        self.read_count = 0

    async def wait_until_active(self):
        pass

    def probe_majority(self):
        return True

    def get_status(self):
        return LedgerStatus(self.is_active, (), None)

    def expedite_operations(self):
        return nullcontext()

    def list_open_local(self, group, key_prefix=""):
        return []

    def add_listener(self, prefix, listener):
        pass

    def count_open_local(self, group):
        return 0

    def get_last_local(self, prefix):
        keys = [key for key in self.records if key.startswith(prefix)]
        return self.records[max(keys)] if keys else None

    def get_local(self, key):
        return self.records.get(key)

    async def read(self, keys):
        self.read_count += 1
        if not self.has_quorum:
            raise UnavailableError("no quorum")
        return {key: self.records[key] for key in keys if key in self.records}

    async def list_open(self, group):
        records = (record for record in list(self.records.values()) if record.group == group)
        return [record for record in records if CLOSED_PREFIX + record.key not in self.records]

    async def append(self, records):
        self.publish(records)

    def publish(self, records):
        for record in records:
            self.records.setdefault(record.key, record)

    async def decide(self, records, appends=()):
        self.publish(appends)
        return [self.records.setdefault(record.key, record) for record in records]


class StubFetch:
    def __init__(self, member, node, fetch_id, reset_client, offset):
        self.offset = offset
        self.member = member
        self.node = node
        self.fetch_id = fetch_id
        self.reset_client = reset_client
        self.chunk_index = 0
        self.is_closed = False

    @property
    def has_relayed_all(self):
        return self.chunk_index >= len(self.member.chunks)

    def abort_if_unauthorized(self, check_token):
        pass

    async def read_chunk(self):
        chunks, skipped_bytes = self.member.chunks, 0 if self.chunk_index else self.offset
        while skipped_bytes and skipped_bytes >= len(chunks[self.chunk_index]):
            skipped_bytes -= len(chunks[self.chunk_index])
            self.chunk_index += 1
        await self.member.before_chunk(self)
        self.chunk_index += 1
        return b"".join(chunks[self.chunk_index - 1 : self.chunk_index])[skipped_bytes:]

    def close(self):
        self.is_closed = True

    end_response = close


class StubNode:
    """Stands in for `services.gateway`, `services.deliveries` and `services.leases` too."""

    def __init__(self, member, index, oidc):
        self.member = member
        self.ledger = StubLedger(member.records)
        self.submit_count = 0
        self.is_impaired = False
        self._resumed = threading.Event()
        directory = member.directory / str(index)
        key_pair = issue_node_certificate(member.authority, index, ["127.0.0.1"])
        (directory / "node.crt").write_text(key_pair.certificate_pem)
        (directory / "node.key").write_text(key_pair.key_pem)
        self.loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self._thread.start()
        # A bound socket with SO_REUSEADDR reserves the port, and lets one listener share it.
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self.port = reservation.getsockname()[1]
        self.url = f"https://127.0.0.1:{self.port}"
        keys = (NodeKey(index, b""),)
        document = MemberInfo("bank_01", "", b"", (), keys=keys)
        roster = Roster([document])
        self.former_analysts = []
        context = SimpleNamespace(
            blobs=SimpleNamespace(is_restoring=False),
            config=SimpleNamespace(
                directory=directory,
                index=index,
                api_urls=(self.url,) * (index + 1),
                listen=SimpleNamespace(api_address=f"127.0.0.1:{self.port}"),
                certificate_path=directory / "node.crt",
                key_path=directory / "node.key",
                oidc=oidc,
                limits=SimpleNamespace(memory_bytes=1 << 30),
                is_trusted_proxy=lambda address: False,
            ),
            environment=Environment(
                NodeId("bank_01", index), "boot", roster, member.get_time, random.Random(index)
            ),
            documents=SimpleNamespace(get_status=lambda: KeyStatus(document, ())),
            roster_store=SimpleNamespace(get_own_document=lambda: document),
            engine=SimpleNamespace(get_sandbox_error=lambda: None),
            ledger=self.ledger,
            transport=SimpleNamespace(
                is_suspected=lambda node: False, is_impaired=lambda: self.is_impaired
            ),
            services=SimpleNamespace(
                gateway=self,
                deliveries=self,
                leases=self,
                revocations=self,
                schedules=SimpleNamespace(
                    report_lost_role=lambda user, _: self.former_analysts.append(user),
                    stop_user_schedules=lambda *_: asyncio.sleep(0),
                ),
                hold=SimpleNamespace(is_held_locally=False),
                witnesses=SimpleNamespace(publish=lambda: asyncio.sleep(0)),
            ),
        )
        context.upgrades = Upgrades(context.environment, context.transport, self.ledger)
        with reservation:
            self._server = self.run(start_api(context))

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(20)

    def block(self):
        """Block the node's loop, like SIGSTOP, until `resume`. Call it on that loop."""
        self._resumed.wait()

    def pause(self):
        is_blocked = threading.Event()
        self.loop.call_soon_threadsafe(lambda: (is_blocked.set(), self.block()))
        is_blocked.wait()

    def resume(self):
        self._resumed.set()

    def stop(self):
        if self._thread.is_alive():
            self.resume()
            self.run(self._server.stop())
            self.loop.call_soon_threadsafe(self.loop.stop)
            self._thread.join()
            self.loop.close()

    async def submit(self, user, draft, idempotency_key, request_id, outcome):
        self.submit_count += 1
        await self.member.before_submit(self)
        self.member.drafts[idempotency_key] = draft
        return await self.get_status(user, idempotency_key)

    async def get_current_status(self, user, run_id):
        return await self.get_status(user, run_id, 0)

    async def get_status(self, user, run_id, wait_seconds=0.0):
        deadline = time.monotonic() + wait_seconds
        while self.member.state == "running" and time.monotonic() < deadline:
            await asyncio.sleep(0.005)
        return RunStatus(
            run_id=run_id,
            contract_id="c" * 64,
            title=self.member.title,
            requester="bank_01/analyst",
            submitted_at=1.0,
            state=self.member.state,
            waiting_for=("bank_02",) if self.member.state == "running" else (),
        )

    async def open_fetch(self, user, run_id, fetch_id, reset_client, proxy, offset, reserve_memory):
        if self.member.state == "refused":
            raise RefusedError(RefusalReason.REVOKED, "bank_02", "bank_02 revoked the contract")
        if self.member.state != "ready":
            raise ConflictError("the run is not finished")
        await reserve_memory()
        self.member.fetches.append(StubFetch(self.member, self, fetch_id, reset_client, offset))
        return self.member.fetches[-1]

    async def wait_for_result(self, user, run_id, wait_seconds):
        status = await self.get_status(user, run_id, wait_seconds)
        if not status.is_finished:
            raise status.create_pending_error()

    def create_lease(self, fetch, received_at):
        held_seconds = self.loop.time() - received_at
        return LeaseGrant(f"0-{fetch.fetch_id}", held_seconds + self.member.lease_seconds)

    async def renew_lease(self, lease_id, is_paused):
        self.member.renewal_count += 1
        await asyncio.sleep(self.member.renewal_wait_seconds)
        if self.member.state == "refused":
            raise NotFoundError("the fetch of this lease has ended")
        return LeaseGrant(lease_id, self.member.renewal_wait_seconds + self.member.lease_seconds)

    async def confirm_receipt(self, user, fetch_id):
        self.member.receipts.append(fetch_id)


class StubMember:
    def __init__(self, directory, node_count=3, oidc=None):
        self.directory = directory
        self.authority = create_authority("bank_01")
        self.records = {}
        self.drafts = {}
        self.fetches = []
        self.receipts = []
        self.lease_seconds = 3.0
        self.renewal_wait_seconds = 1.0
        self.renewal_count = 0
        self.state = "ready"
        self.title = "Title"
        self.clock_offset_seconds = 0
        self.set_result(pa.table({"id": range(1000)}), 100)
        directories = [directory / str(index) for index in range(node_count)]
        for node_directory in directories:
            node_directory.mkdir(parents=True)
        self.tokens = create_bootstrap_tokens(directories, {role: [role] for role in ROLES})
        self.nodes = [StubNode(self, index, oidc) for index in range(node_count)]

    def get_time(self):
        return time.time() + self.clock_offset_seconds

    def set_result(self, table, batch_row_count):
        self.table = table
        self.chunks = encode_batches(table, batch_row_count)

    async def before_submit(self, node):
        """Tests replace this to inject faults."""

    async def before_chunk(self, fetch):
        """Tests replace this to inject faults."""

    def get_profile(self, role="analyst", *, token=None, nodes=None):
        return Profile(
            member="bank_01",
            urls=tuple(node.url for node in nodes or self.nodes),
            token=token or self.tokens[role],
            ca_certificate=self.authority.certificate_pem,
        )

    def stop(self):
        for node in self.nodes:
            node.stop()
