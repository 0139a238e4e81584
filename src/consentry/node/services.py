"""Wires the protocol services of one node. Production and the simulator both start here."""

from collections.abc import Callable
from functools import partial

from consentry.consent.approval.approvals import Approvals
from consentry.consent.approval.comparisons import Comparisons
from consentry.consent.approval.decisions import Decisions
from consentry.consent.approval.listing import ContractListing
from consentry.consent.approval.policies import Policies
from consentry.consent.approval.policy_preview import PolicyPreviews
from consentry.consent.approval.preconditions import Preconditions
from consentry.consent.approval.renewals import Renewals
from consentry.consent.approval.reviews import Reviews
from consentry.consent.approval.validity import Validity
from consentry.consent.catalog import CatalogPublisher
from consentry.consent.contracts import Contracts
from consentry.consent.invalidation.coverage import Coverage
from consentry.consent.invalidation.deletion_reports import DeletionReports
from consentry.consent.invalidation.erasures import Erasures
from consentry.consent.invalidation.holdings import Holdings
from consentry.consent.invalidation.invalidator import Invalidator
from consentry.consent.invalidation.purges import Purges
from consentry.consent.invalidation.reconciliation import Reconciliation
from consentry.consent.invalidation.removals import Removals
from consentry.consent.invalidation.revocations import Revocations
from consentry.consent.permits.attempts import Attempts
from consentry.consent.permits.issued import IssuedPermits
from consentry.consent.permits.issuer import Permits
from consentry.consent.permits.open_permits import OpenPermitIndex
from consentry.consent.permits.releases import ReleaseLog
from consentry.consent.permits.replies import ReplyReleases
from consentry.consent.quotas import Quotas
from consentry.consent.resources.data import NodeResources
from consentry.consent.rollback.hold_confirmations import HoldConfirmations
from consentry.consent.rollback.older_attempts import OlderAttempts
from consentry.consent.rollback.routine_witnesses import RoutineWitnesses
from consentry.consent.rollback.witness_keeper import WitnessKeeper
from consentry.consent.rollback.witnesses import Witnesses
from consentry.escrow.admission import Admission, EscrowLimits
from consentry.escrow.services import start_escrow
from consentry.escrow.store.hosted import HostedObjects
from consentry.ledger.interface import Ledger
from consentry.node.migrations import migrate_purpose_revocations, migrate_unlisted_revocations
from consentry.node.webhook_sender import WebhookSender
from consentry.node.webhooks import Webhooks
from consentry.owner.fragments import FragmentSender
from consentry.owner.frames import FrameSender
from consentry.owner.request_keys import RequestKeys
from consentry.owner.retained_outputs import RetainedOutputs
from consentry.runs.attachments import AttachmentResolver
from consentry.runs.catalogs import Catalogs
from consentry.runs.coordination import Coordinator
from consentry.runs.delivery import Deliveries
from consentry.runs.drafting import Drafter
from consentry.runs.gateway import Gateway
from consentry.runs.leases import Leases
from consentry.runs.routing import Router
from consentry.runtime.environment import Environment
from consentry.tables.interface import BlobStore, Tables
from consentry.transport.interface import Transport
from consentry.wire.signing import Signer
from consentry.workers.interface import Engine


class Services:
    def __init__(
        self,
        environment: Environment,
        transport: Transport,
        ledger: Ledger,
        signer: Signer,
        engine: Engine,
        blobs: BlobStore,
        tables: Tables,
        limits: EscrowLimits,
    ) -> None:
        resources = NodeResources(
            environment=environment,
            ledger=ledger,
            transport=transport,
            signer=signer,
            engine=engine,
            tables=tables,
            blobs=blobs,
        )
        self.resources = resources
        contracts = Contracts(resources)
        self.policies = Policies(resources)
        decisions = Decisions(resources, contracts, self.policies)
        renewals = Renewals(resources, contracts, self.policies, decisions)
        open_permits = OpenPermitIndex(ledger)
        quotas = Quotas(resources, self.policies, open_permits)
        permits = Permits(resources, contracts, self.policies, renewals, open_permits, quotas)
        attempts = Attempts(resources)
        releases = ReleaseLog(resources, contracts)
        replies = ReplyReleases(resources, releases)
        self.request_keys = RequestKeys(resources, releases)
        issued_permits = IssuedPermits(resources, contracts, open_permits)
        retained_outputs = RetainedOutputs(resources, self.policies)
        router = Router(resources)
        catalogs = Catalogs(resources, router)
        coordinator = Coordinator(resources, contracts, router, issued_permits)

        self.admission = Admission(limits)
        self.run_statistics = coordinator.statistics
        self.catalog = CatalogPublisher(resources, self.policies)
        validity = Validity(resources, contracts, self.policies, decisions, renewals)
        self.listing = ContractListing(resources, contracts, decisions, validity)
        self.reviews = Reviews(resources, contracts, decisions, renewals, self.listing)
        self.holdings = Holdings(resources, contracts)
        reconciliation = Reconciliation(resources, contracts, self.policies, self.holdings)
        coverage = Coverage(resources, contracts, self.policies)
        self.policy_previews = PolicyPreviews(
            resources, contracts, self.policies, decisions, coverage, validity
        )
        self.witnesses = Witnesses(resources)
        older_attempts = OlderAttempts(resources, attempts, releases, self.witnesses)
        invalidator = Invalidator(
            resources, contracts, open_permits, older_attempts, self.witnesses
        )
        purges = Purges(resources, invalidator)
        self.erasures = Erasures(resources, reconciliation, purges, self.holdings)
        self.removals = Removals(resources, invalidator, attempts, releases)
        self.hold = HoldConfirmations(resources, self.policies, older_attempts, self.witnesses)
        self.revocations = Revocations(
            resources, invalidator, self.holdings, coverage, older_attempts
        )
        self.deliveries = Deliveries(resources, attempts, coordinator)
        attachments = AttachmentResolver(resources, self.deliveries)
        drafter = Drafter(resources, contracts, catalogs, router, attachments)
        self.gateway = Gateway(resources, contracts, catalogs, drafter, coordinator)
        self.schedules = self.gateway.schedules
        self.leases = Leases(resources)
        self.webhooks = Webhooks(resources)

        def start_escrow_role() -> None:
            store = start_escrow(
                resources, contracts, self.policies, attempts, releases, limits, self.admission
            )
            self.hosted = HostedObjects(resources, store)

        self._start_functions: list[Callable[[], None]] = [
            resources.hold.start,
            resources.confirmed_time.start,
            WitnessKeeper(resources).start,
            self.witnesses.start,
            RoutineWitnesses(resources, self.witnesses).start,
            older_attempts.start,
            self.catalog.start,
            catalogs.start,
            drafter.start,
            Approvals(resources, contracts, decisions, renewals, permits, quotas).start,
            permits.start,
            replies.start,
            FrameSender(resources, releases).start,
            Preconditions(resources, releases, replies).start,
            Comparisons(resources, releases, replies).start,
            FragmentSender(resources, releases, self.request_keys, retained_outputs, quotas).start,
            start_escrow_role,
            attempts.start,
            releases.start,
            self.removals.start,
            issued_permits.start,
            coordinator.start,
            self.reviews.start,
            self.gateway.start,
            validity.start,
            self.holdings.start,
            coverage.start,
            reconciliation.start,
            DeletionReports(resources, contracts).start,
            self.erasures.start,
            self.revocations.start,
            partial(migrate_purpose_revocations, resources),
            partial(migrate_unlisted_revocations, resources, self.witnesses),
            self.deliveries.start,
            self.leases.start,
            self.webhooks.start,
            WebhookSender(resources).start,
        ]

    def start(self) -> None:
        """Serve peers. Call this once the ledger is active and earlier boots' workers are gone."""
        for start_service in self._start_functions:
            start_service()

    async def stop(self) -> None:
        await self.resources.tasks.stop()
