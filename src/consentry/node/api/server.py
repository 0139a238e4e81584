"""Starts and stops the HTTPS server."""

import asyncio
import ssl
from functools import cache
from importlib import import_module

import msgspec
from aiohttp import web

from consentry.ledger.intents import Intents
from consentry.model.documents import DOCUMENT_BYTES_MAX
from consentry.model.tls import create_tls_context
from consentry.node.api.authenticator import Authenticator
from consentry.node.api.connection import ClientConnection
from consentry.node.api.handling import RouteDispatcher, handle_unknown_route
from consentry.node.api.openapi import create_description
from consentry.node.api.routing import Call, Route, Router
from consentry.node.context import NodeContext
from consentry.node.metrics import Metrics
from consentry.node.purge_completion import resume_purges
from consentry.transport.addresses import split_address
from consentry.transport.tls import set_abortive_close

ROUTE_MODULES = (
    "runs",
    "schedules",
    "results",
    "reviews",
    "revocations",
    "policy",
    "hold",
    "tables",
    "frames",
    "audit",
    "roster",
    "keys",
    "upgrade",
    "tokens",
    "hosted",
    "webhooks",
    "sign_in",
    "health",
    "console",
)

KEEPALIVE_SECONDS = 300.0
HANDSHAKE_TIMEOUT_SECONDS = 10.0
# The close of a socket discards unsent bytes. A client that asked for `Connection: close` has this
# long to read the end of its response and answer the TLS shutdown.
TLS_SHUTDOWN_TIMEOUT_SECONDS = 300.0
STOP_TIMEOUT_SECONDS = 0.2
LISTEN_BACKLOG = 4096
HEADER_BYTES_MAX = 64 << 10  # A single sign-on token has about 50 bytes per group of its user.

router = Router()


@router.route("GET", "/v1/openapi.json", is_public=True, needs_ledger=False)
async def get_description(call: Call) -> msgspec.Raw:
    """Return this description."""
    return _encode_description()


ROUTES: list[Route] = [
    *(
        route
        for name in ROUTE_MODULES
        for route in import_module(f".{name}", __package__).router.routes
    ),
    *router.routes,
]


@cache
def _encode_description() -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(create_description(ROUTES)))


class ApiServer:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._config = context.config
        self._authenticator = Authenticator(context)
        self._ssl_context = create_tls_context(is_server=True)
        self._ssl_context.num_tickets = 0
        self._metrics = Metrics(context)
        self.reload_certificate()
        dispatcher = RouteDispatcher(context, self._authenticator, self._metrics)
        application = web.Application(client_max_size=DOCUMENT_BYTES_MAX)
        for route in ROUTES:
            application.router.add_route(route.method, route.path, dispatcher.create_handler(route))
        application.router.add_route("*", "/{path:.*}", handle_unknown_route)
        self._runner = web.AppRunner(application, shutdown_timeout=STOP_TIMEOUT_SECONDS)

    def reload_certificate(self) -> None:
        """Use the node's current certificate file for new connections."""
        # A failed load leaves its context unusable, so a spare one tries the file first.
        for context in (ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self._ssl_context):
            context.load_cert_chain(self._config.certificate_path, self._config.key_path)
        self._metrics.served_certificate = self._config.certificate_path.read_bytes()

    async def start(self) -> None:
        await self._runner.setup()
        self._listener = await asyncio.get_running_loop().create_server(
            self._create_connection,
            *split_address(self._config.listen.api_address),
            backlog=LISTEN_BACKLOG,
            ssl=self._ssl_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_SECONDS,
            start_serving=False,
        )
        for listening_socket in self._listener.sockets:
            set_abortive_close(listening_socket)  # Accepted sockets inherit it
        await self._listener.start_serving()
        self._purge_task = asyncio.create_task(resume_purges(self._context))
        intents = Intents(self._context.environment, self._context.ledger)
        self._intent_task = asyncio.create_task(intents.settle_abandoned_intents())
        self._publish_task = asyncio.create_task(
            self._authenticator.tokens.publish_bootstrap_tokens()
        )

    def _create_connection(self) -> ClientConnection:
        assert self._runner.server is not None
        return ClientConnection(
            self._runner.server,
            loop=asyncio.get_running_loop(),
            keepalive_timeout=KEEPALIVE_SECONDS,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_field_size=HEADER_BYTES_MAX,
        )

    async def stop(self) -> None:
        """Reset every connection, so that clients fail over at once."""
        self._publish_task.cancel()
        self._purge_task.cancel()
        self._intent_task.cancel()
        self._listener.close()
        assert self._runner.server is not None
        for connection in self._runner.server.connections:
            assert isinstance(connection, ClientConnection)
            connection.reset()
        await self._runner.cleanup()


async def start_api(context: NodeContext) -> ApiServer:
    server = ApiServer(context)
    await server.start()
    return server
