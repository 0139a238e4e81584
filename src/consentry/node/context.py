"""The components of a running node, as its HTTP handlers see them."""

from collections.abc import Callable
from dataclasses import dataclass, field

from consentry.engine.service import WorkerEngine
from consentry.ledger.replicated import ReplicatedLedger
from consentry.membership.upgrades import Upgrades
from consentry.node.config import NodeConfig
from consentry.node.member_documents import MemberDocuments
from consentry.node.roster_store import RosterStore
from consentry.node.services import Services
from consentry.runtime.environment import Environment
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.store import TableStore
from consentry.transport.network import TlsTransport
from consentry.wire.signing import Signer


@dataclass(frozen=True, kw_only=True)
class NodeContext:
    config: NodeConfig
    environment: Environment
    transport: TlsTransport
    ledger: ReplicatedLedger
    signer: Signer
    engine: WorkerEngine
    blobs: ReplicatedBlobStore
    tables: TableStore
    services: Services
    roster_store: RosterStore
    documents: MemberDocuments
    upgrades: Upgrades
    # Each is called after the node has replaced its certificate file.
    certificate_listeners: list[Callable[[], None]] = field(default_factory=list)
