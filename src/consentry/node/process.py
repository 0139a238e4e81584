"""Builds a node from its directory and runs it until it is told to stop."""

import asyncio
import gc
import logging
import os
import resource
import secrets
import signal
import time
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from pathlib import Path
from random import SystemRandom

import uvloop

from consentry.engine.service import WorkerEngine
from consentry.escrow.admission import EscrowLimits
from consentry.ledger.clock import MemberClock
from consentry.ledger.interface import BOOT_PREFIX
from consentry.ledger.replicated import ReplicatedLedger
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.schema import ChangedRows
from consentry.membership.upgrades import Upgrades
from consentry.model.identity import Roster
from consentry.model.thresholds import set_thresholds
from consentry.node.abandoned import (
    AbandonedPartPurger,
    AbandonedTables,
    abandon_ledger,
    describe_tables,
    move_unknown_blobs,
)
from consentry.node.addresses import AddressAnnouncer
from consentry.node.api.server import ApiServer, start_api
from consentry.node.config import (
    BLOB_DIRECTORY_NAME,
    ENGINE_DIRECTORY_NAME,
    LEDGER_FILE_NAME,
    NodeConfig,
    add_secrets_checksum,
    load_config,
    load_secrets,
)
from consentry.node.context import NodeContext
from consentry.node.locking import lock_directory
from consentry.node.logs import configure_logging
from consentry.node.member_documents import MemberDocuments
from consentry.node.memory import limit_malloc_arenas, trim_heap_periodically
from consentry.node.roster_store import RosterStore, read_bootstrap_roster
from consentry.node.services import Services
from consentry.runtime.cpu import is_host_saturated, read_runnable_seconds
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import wait_for_first
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.store import TableStore
from consentry.transport.addresses import split_address
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity
from consentry.wire.signing import Signer
from consentry.workers.config import EngineConfig
from consentry.workers.fork_server import ForkServer
from consentry.workers.linux import shorten_time_slice

# Requests allocate many short-lived objects, nearly all freed by reference counting. The default
# threshold of 700 would traverse them several times per request.
_GC_THRESHOLD = 20_000

_logger = logging.getLogger(__name__)


def run_node(directory: Path, fork_server: ForkServer | None = None) -> None:
    """Run the node until SIGTERM or SIGINT. SIGHUP reloads its certificate.

    `fork_server` is a fork server that several nodes on one machine share.
    """
    os.umask(0o077)
    config = load_config(directory)
    set_thresholds(config.thresholds)
    with lock_directory(config.directory):
        configure_logging(config.node)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core file would hold keys and rows
        gc.freeze()  # Collections then neither traverse the modules nor unshare their pages
        gc.set_threshold(_GC_THRESHOLD)
        limit_malloc_arenas()
        shorten_time_slice()
        while uvloop.run(_serve(config, fork_server)):
            _logger.info("restarting")


async def _serve(config: NodeConfig, fork_server: ForkServer | None) -> bool:
    """Run one boot of the node, and return whether another must follow."""
    loop = asyncio.get_running_loop()
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, stop_event.set)
    loop.add_signal_handler(signal.SIGHUP, lambda: None)  # Start-up reads the certificate anyway
    # The servers stop first: peers fail over at once, and never see a half-stopped node.
    async with AsyncExitStack() as components, AsyncExitStack() as servers:
        roster = Roster(read_bootstrap_roster(config.directory))
        identity = TlsIdentity(config.member, config.certificate_path, config.key_path, roster)
        nodes = roster.get_member(config.member).node_ids
        clock = MemberClock(nodes, config.node, time.time, time.monotonic)
        context = _create_context(config, roster, identity, clock, fork_server)
        components.push_async_callback(context.ledger.stop)

        async def serve_forever() -> None:
            await _start_node(context, identity, clock, components, servers)
            await context.ledger.watch_storage()

        async def wait_for_signal() -> None:
            await stop_event.wait()
            await context.ledger.catch_up()  # A backup may follow.
            await context.blobs.finish_copies()
            if holders := await context.ledger.send_handoff():
                _logger.info("handed the ledger off to %s", ", ".join(map(str, holders)))

        initial_rows: ChangedRows | None = await wait_for_first(
            [serve_forever(), wait_for_signal(), context.ledger.wait_until_superseded()]
        )
        _logger.info("stopping")
        if initial_rows is not None:
            tables = describe_tables(context.ledger)
    if initial_rows is not None:
        _replace_ledger(config, initial_rows, tables)
    _logger.info("stopped")
    return not stop_event.is_set()


def _replace_ledger(config: NodeConfig, initial_rows: ChangedRows, tables: AbandonedTables) -> None:
    _logger.warning(
        "the member has started a history without this node's ledger, which was moved to %s",
        abandon_ledger(config.directory, tables),
    )
    path = config.directory / LEDGER_FILE_NAME
    with closing(open_database(path, len(config.api_urls))) as database:
        database.write_rows(initial_rows)


async def _start_node(
    context: NodeContext,
    identity: TlsIdentity,
    clock: MemberClock,
    components: AsyncExitStack,
    servers: AsyncExitStack,
) -> None:
    """Start the node in dependency order, and push each part's shutdown on its stack."""
    config = context.config
    context.roster_store.load_local()  # Recovery needs the peers' current addresses

    # A node answers "closed" for attempts that it does not know, which is true only once the
    # workers of its earlier boots have exited. `start` waits for that.
    await context.engine.start(*split_address(config.listen.data_address))
    components.push_async_callback(context.engine.stop)
    context.transport.listen(*split_address(config.listen.peer_address))
    clock.start(context.transport)
    components.push_async_callback(clock.stop)
    context.ledger.start(clock)
    announcer = AddressAnnouncer(
        context.environment, context.transport, context.ledger, context.roster_store
    )
    announcer.start()
    components.push_async_callback(announcer.stop)
    api_server = await start_api(context)
    servers.push_async_callback(api_server.stop)
    servers.callback(context.transport.close)
    reload_certificate = partial(_reload_certificate, identity, context.engine, api_server)
    context.certificate_listeners.append(reload_certificate)
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_certificate)
    _logger.info("recovering the ledger", extra={"boot_id": context.environment.boot_id})

    await context.ledger.wait_until_active()
    context.upgrades.start()
    context.roster_store.load_local()
    context.documents.start()
    move_unknown_blobs(config.directory, context.ledger)
    purger = AbandonedPartPurger(config.directory, context.ledger)
    archiver = context.ledger.archiver
    scans = context.engine.create_replica_scans(context.services.resources)
    for component in (context.blobs, context.tables, context.services, scans, archiver, purger):
        component.start()
        components.push_async_callback(component.stop)
    trim_heap_periodically()
    _logger.info("serving", extra={"api_url": config.api_urls[config.index]})


def _create_context(
    config: NodeConfig,
    roster: Roster,
    identity: TlsIdentity,
    clock: MemberClock,
    fork_server: ForkServer | None,
) -> NodeContext:
    with suppress(OSError):  # A node also starts on a full disk.
        add_secrets_checksum(config.directory)
    member_secrets = load_secrets(config.directory)
    limits = config.limits
    blob_directory = config.directory / BLOB_DIRECTORY_NAME
    blob_directory.mkdir(exist_ok=True)
    environment = Environment(
        config.node,
        secrets.token_hex(16),
        roster,
        clock.get_time,
        SystemRandom(),
        read_runnable_seconds,
        is_host_saturated,
    )
    transport = TlsTransport(config.node, roster, identity)
    node_count = len(roster.get_member(config.member).nodes)
    database = open_database(config.directory / LEDGER_FILE_NAME, node_count)
    ledger = ReplicatedLedger(environment, transport, database)
    is_first_boot = ledger.get_last_local(BOOT_PREFIX) is None
    transport.is_ledger_impaired = ledger.is_impaired
    signer = Signer(
        config.member,
        member_secrets.signing_key,
        roster,
        member_secrets.data_key,
        member_secrets.storage_key,
    )
    engine_config = EngineConfig(
        directory=config.directory / ENGINE_DIRECTORY_NAME,
        blob_directory=blob_directory,
        certificate_file=config.certificate_path,
        key_file=config.key_path,
        storage_key=member_secrets.storage_key,
        thread_count=limits.thread_count,
        memory_bytes=limits.memory_bytes,
        job_count=limits.job_count,
        job_disk_bytes=limits.job_disk_bytes,
        scan_cache_bytes=limits.scan_cache_bytes,
        result_bytes=limits.result_bytes,
        job_timeout_seconds=limits.job_timeout_seconds,
    )
    engine = WorkerEngine(environment, engine_config, fork_server=fork_server)
    blobs = ReplicatedBlobStore(environment, transport, ledger, blob_directory)
    tables = TableStore(environment, transport, ledger, blobs, engine)
    escrow_limits = EscrowLimits(
        limits.memory_bytes,
        limits.job_count,
        limits.intermediate_bytes,
        limits.partition_bytes,
        limits.retained_bytes,
        limits.thread_count,
        resource.getrlimit(resource.RLIMIT_NOFILE)[1],  # The engine raises the soft limit to it
    )
    services = Services(
        environment, transport, ledger, signer, engine, blobs, tables, escrow_limits
    )
    roster_store = RosterStore(environment, transport, ledger)
    return NodeContext(
        config=config,
        environment=environment,
        transport=transport,
        ledger=ledger,
        signer=signer,
        engine=engine,
        blobs=blobs,
        tables=tables,
        services=services,
        roster_store=roster_store,
        documents=MemberDocuments(
            services.resources, roster_store, services.removals.close_node_permits
        ),
        upgrades=Upgrades(environment, transport, ledger, is_first_boot=is_first_boot),
    )


def _reload_certificate(identity: TlsIdentity, engine: WorkerEngine, api_server: ApiServer) -> None:
    try:
        api_server.reload_certificate()
    except OSError as error:
        _logger.error("cannot reload the certificate: %s", error)
    else:
        identity.reload_certificate()
        engine.reload_certificate()
        _logger.info("reloaded the certificate")
