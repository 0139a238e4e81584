"""Wires the escrow role of one node."""

from consentry.consent.approval.policies import Policies
from consentry.consent.contracts import Contracts
from consentry.consent.permits.attempts import Attempts
from consentry.consent.permits.releases import ReleaseLog
from consentry.consent.resources.data import BlobResources
from consentry.escrow.admission import Admission, EscrowLimits
from consentry.escrow.attempts import AttemptRunner
from consentry.escrow.cancellations import Cancellations
from consentry.escrow.executions import Executions
from consentry.escrow.fetch.join_keys import KeySender
from consentry.escrow.jobs import Jobs
from consentry.escrow.load_reports import LoadReports
from consentry.escrow.results import ResultSender
from consentry.escrow.row_limits import RowLimits
from consentry.escrow.stages.sessions import Sessions
from consentry.escrow.store.object_store import ObjectStore
from consentry.escrow.store.objects import RETAINED_GROUP, SAVED_STEP_GROUP
from consentry.escrow.store.requests import StoreRequests
from consentry.escrow.store.retained_inputs import RetainedInputs
from consentry.escrow.store.saved_steps import SavedSteps
from consentry.escrow.store.step_pieces import StepPieces
from consentry.escrow.store.storage_quota import StorageQuota


def start_escrow(
    resources: BlobResources,
    contracts: Contracts,
    policies: Policies,
    attempts: Attempts,
    releases: ReleaseLog,
    limits: EscrowLimits,
    admission: Admission,
) -> ObjectStore:
    cancellations = Cancellations(resources)
    key_sender = KeySender(resources, releases)
    pieces = StepPieces(resources)
    quota_bytes = {SAVED_STEP_GROUP: limits.saved_step_bytes, RETAINED_GROUP: limits.retained_bytes}
    store = ObjectStore(resources, pieces, quota_bytes)
    runner = AttemptRunner(resources, contracts, attempts, RetainedInputs(resources, store, pieces))
    saved_steps = SavedSteps(resources, contracts.plans, store)
    sessions = Sessions(resources, contracts, attempts, admission, cancellations, runner, pieces)
    storage_quota = StorageQuota(resources, policies, store)
    jobs = Jobs(
        resources,
        contracts,
        admission,
        runner,
        key_sender,
        sessions,
        saved_steps,
        pieces,
        store,
        storage_quota,
    )
    executions = Executions(
        resources,
        contracts,
        policies,
        cancellations,
        jobs,
        saved_steps,
        storage_quota,
    )
    executions.start()
    LoadReports(resources, policies, admission, executions, saved_steps).start()
    cancellations.start()
    sessions.start()
    ResultSender(resources, attempts, releases).start()
    RowLimits(resources, contracts).start()
    pieces.start()
    store.start()
    storage_quota.start()
    StoreRequests(resources, store).start()
    return store
