"""The guarded append as an etcd transaction, over gRPC with mutual TLS on every connection."""

import asyncio
import contextlib
import subprocess
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import grpc
from aetcd import rpc

from bench.alternatives.groups import GUARD, PERMIT, provision_member
from bench.ledger import REPLICA_COUNT
from consentry.model.errors import UnavailableError
from consentry.runtime.overload import HedgeBudget
from consentry.transport.hedging import hedge

# A follower does not resend a proposal that it has forwarded to a paused leader, and fails it only
# after 5 s or more. The client therefore retries about as soon as the product suspects a node.
RETRY_INTERVAL_SECONDS = 0.05
_RETRY_CYCLE_COUNT = 60

_GUARD_COMPARISONS = [
    rpc.Compare(key=key.encode(), target=rpc.Compare.VERSION, version=0) for key in GUARD
]


class EtcdGroup:
    def __init__(self, channels: list[grpc.aio.Channel], pids: list[int]) -> None:
        self.pids = pids
        self._stores = [rpc.KVStub(channel) for channel in channels]
        self._maintenance = [rpc.MaintenanceStub(channel) for channel in channels]
        self._preferred_index = 0
        self.hedge_budget = HedgeBudget()

    async def append(self, key: str) -> bool:
        put = rpc.RequestOp(request_put=rpc.PutRequest(key=key.encode(), value=PERMIT))
        response = await self._commit(rpc.TxnRequest(compare=_GUARD_COMPARISONS, success=[put]))
        return response.succeeded

    async def count_records(self, keys: Sequence[str]) -> int:
        reads = [rpc.RequestOp(request_range=rpc.RangeRequest(key=key.encode())) for key in keys]
        response = await self._commit(rpc.TxnRequest(success=reads))
        return sum(
            pair.value == PERMIT for item in response.responses for pair in item.response_range.kvs
        )

    async def find_primary(self) -> int:
        """Also direct the client to the leader, which saves etcd a hop."""
        async with asyncio.timeout(60):
            while True:
                for index, stub in enumerate(self._maintenance):
                    status = await stub.Status(rpc.StatusRequest(), wait_for_ready=True)
                    if status.leader == status.header.member_id:
                        self._preferred_index = index
                        return index
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def wait_until_suspected(self, _: int) -> None:
        """The only method of `Transport` that `hedge` calls."""
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _commit(self, request: rpc.TxnRequest) -> rpc.TxnResponse:
        async def call_node(index: int) -> tuple[int, rpc.TxnResponse]:
            try:
                return index, await self._stores[index].Txn(request)
            except grpc.aio.AioRpcError as error:
                raise UnavailableError(error.details()) from error

        indexes = [
            (self._preferred_index + offset) % REPLICA_COUNT for offset in range(REPLICA_COUNT)
        ]
        self._preferred_index, response = await hedge(self, indexes * _RETRY_CYCLE_COUNT, call_node)
        return response


@contextlib.asynccontextmanager
async def open_etcd_group(
    directory: Path, heartbeat_milliseconds: int, election_milliseconds: int
) -> AsyncIterator[EtcdGroup]:
    async with contextlib.AsyncExitStack() as stack:
        identity = provision_member(directory, "bank", stack)
        authority_path = directory / "authority.pem"
        authority_path.write_text(identity.authority.certificate_pem)
        peer_urls = [f"https://{endpoint.peer_address}" for endpoint in identity.endpoints]
        pids, channels = [], []
        for index, endpoint in enumerate(identity.endpoints):
            pem = directory / f"{index}.pem"
            tls_options = {
                "cert-file": pem,
                "key-file": pem,
                "trusted-ca-file": authority_path,
                "client-cert-auth": "true",
            }
            options = {
                "name": index,
                "data-dir": directory / str(index),
                "listen-peer-urls": peer_urls[index],
                "initial-advertise-peer-urls": peer_urls[index],
                "listen-client-urls": endpoint.api_url,
                "advertise-client-urls": endpoint.api_url,
                "initial-cluster": ",".join(f"{i}={url}" for i, url in enumerate(peer_urls)),
                "heartbeat-interval": heartbeat_milliseconds,
                "election-timeout": election_milliseconds,
                "pre-vote": "true",  # A resumed follower then does not depose the leader
                **tls_options,
                **{f"peer-{name}": value for name, value in tls_options.items()},
            }
            arguments = [f"--{name}={value}" for name, value in options.items()]
            process = subprocess.Popen(["etcd", *arguments], stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)
            pids.append(process.pid)
            credentials = grpc.ssl_channel_credentials(
                authority_path.read_bytes(), pem.read_bytes(), pem.read_bytes()
            )
            channel = grpc.aio.secure_channel(
                f"{endpoint.host}:{endpoint.api_port}", credentials, [("grpc.enable_http_proxy", 0)]
            )
            channels.append(await stack.enter_async_context(channel))
        yield EtcdGroup(channels, pids)
