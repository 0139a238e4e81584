"""Records one run for each idempotency key, and one answer for all copies of a request.

A client sends copies of a request to several nodes, whose rosters and catalogs may differ. So a
refusal is decided under the same ledger key as a run, and a later request with that idempotency
key moves on to the next run id. See journal/late-decisions.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeGuard

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.contracts import SINGLE_PROPOSAL_SUFFIX, Contracts, SignedContract
from consentry.consent.resources.data import EngineResources
from consentry.ledger.intents import Write
from consentry.ledger.interface import Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import decode, encode
from consentry.model.errors import (
    AuthenticationError,
    ConflictError,
    ConsentryError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.runs.children import describe_child, draft_child, register_child
from consentry.runs.coordination import Coordinator
from consentry.runs.open_runs import RUN_GROUP
from consentry.runs.recipient_index import RUN_TOPIC, create_recipient_records
from consentry.runs.status import describe_parameters
from consentry.runtime.pacing import Pacer
from consentry.wire.run_ids import iter_run_ids
from consentry.wire.runs import RefusedSubmission, RunRecord, get_run_key
from consentry.wire.views import RunStatus

REFUSAL_COUNT_MAX = 100  # Per idempotency key, since each request reads all earlier refusals


class Submission(Struct, frozen=True):
    user: User
    idempotency_key: str
    request_digest: str
    request_id: str | None = None  # Equal in the copies of one request
    outcome: RequestOutcome = UNRECORDED
    run_id: str | None = None  # Of a schedule's window, in place of those of `idempotency_key`


class Submissions:
    def __init__(
        self, resources: EngineResources, contracts: Contracts, coordinator: Coordinator
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._coordinator = coordinator
        self._pacer = Pacer()

    async def start_run(
        self, submission: Submission, get_contract: Callable[[], Awaitable[SignedContract]]
    ) -> RunStatus:
        """Return the status of the key's run, or raise the request's refusal."""
        record, is_new = await self._record_run(submission, get_contract)
        run = decode(record.value, RunRecord)
        if run.request_digest != submission.request_digest:
            raise ConflictError(
                f"the idempotency key was already used for another contract (run {run.run_id})"
            )
        self._drive_own_run(run)
        # Other nodes must find the run, and take it over, if this node fails after answering.
        await self._resources.ledger.append([record, *create_recipient_records(run)])
        if run.child is not None:
            await register_child(self._resources, run)
        # No node can have reported the outcome of a new run, so none is read.
        get_report = self._coordinator.wait_for_run if is_new else self._coordinator.get_report
        return (await get_report(run.run_id, run.user, 0.0)).status

    async def _record_run(
        self, submission: Submission, get_contract: Callable[[], Awaitable[SignedContract]]
    ) -> tuple[Record, bool]:
        """Return the run's record, and whether this call has created it."""
        proposal: SignedContract | RefusedSubmission | None = None
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        for run_id in self._iter_run_ids(submission):
            record, is_new = self._resources.ledger.get_local(get_run_key(run_id)), False
            if record is None:
                if proposal is None:
                    self._coordinator.check_submission(submission.user.name)
                    await self._pacer.wait_for_turn(submission.user.name)
                    proposal = await _create_proposal(submission, get_contract)
                try:
                    await submission.outcome.check_token()
                    record, is_new = await self._decide_run(
                        submission, run_id, proposal, get_time() - started_at
                    )
                except AuthenticationError:
                    await self._discard_proposal(submission, proposal)
                    raise
            if record.group == RUN_GROUP:
                if not is_new:
                    await self._discard_proposal(submission, proposal)
                return record, is_new
            refusal = decode(record.value, RefusedSubmission)
            if is_new or (refusal.request_id and refusal.request_id == submission.request_id):
                await self._discard_proposal(submission, proposal)
                raise ConsentryError.from_info(refusal.error)
            if _is_drafted(proposal, submission):  # Its record names this run id, and so is lost.
                await self._discard_proposal(submission, proposal)
                proposal = None
        raise ConflictError(
            f"{REFUSAL_COUNT_MAX} submissions with this idempotency key were refused; use a new key"
        )

    async def _discard_proposal(
        self, submission: Submission, proposal: SignedContract | RefusedSubmission | None
    ) -> None:
        """A contract that this call has drafted is stored with its vote, even if that has lost."""
        if _is_drafted(proposal, submission):
            await self._contracts.discard_contract(proposal.contract_id)

    def _iter_run_ids(self, submission: Submission) -> Iterator[str]:
        if submission.run_id is not None:
            yield submission.run_id
            return
        member, key = self._resources.member, submission.idempotency_key
        yield from iter_run_ids(member, submission.user.name, key, REFUSAL_COUNT_MAX)

    async def _decide_run(
        self,
        submission: Submission,
        run_id: str,
        proposal: SignedContract | RefusedSubmission,
        planning_seconds: float,
    ) -> tuple[Record, bool]:
        """Return the record that is chosen for `run_id`, and whether it is that of `proposal`."""
        resources, key, user_name = self._resources, get_run_key(run_id), submission.user.name
        if isinstance(proposal, RefusedSubmission):
            record = resources.create_record(key, proposal)
            (chosen,) = await resources.ledger.decide([record])
            return chosen, chosen == record
        # No copy has this refusal's `request_id`, so each would move on to the next run id.
        barrier = RefusedSubmission(None, UnavailableError("its node was silent").to_info())
        write = Write((resources.create_record(key, barrier),), is_barrier=True)
        await submission.outcome.authorize_write(write)
        contract_record = self._contracts.create_record(proposal)
        if _is_drafted(proposal, submission):
            subject = run_id + SINGLE_PROPOSAL_SUFFIX  # For `select_discarded`
            contract_record = replace(contract_record, subject=subject)
        contract_records = [contract_record]
        if proposal.contract.is_parent:  # Its first run
            index = 0 if proposal.contract.schedule else None
            proposal = draft_child(resources, self._contracts, proposal, {}, index)
            contract_records.append(self._contracts.create_record(proposal))
        run = RunRecord(
            run_id,
            proposal.contract_id,
            proposal.contract.title,
            user_name,
            proposal.contract.recipients,
            submission.request_digest,
            resources.environment.node.index,
            resources.environment.get_time(),
            planning_seconds,
            proposal.contract.case_reference or "",
            describe_parameters(proposal.contract),
            describe_child(resources, proposal),
        )
        record = Record(key, encode(run), run.submitted_at, RUN_GROUP, RUN_TOPIC, user_name)
        (chosen,) = await resources.ledger.decide([record], contract_records)
        self._contracts.cache_contract(proposal)
        if chosen.group == RUN_GROUP:
            # Within the admission, so that the window counts the run without a gap.
            self._drive_own_run(decode(chosen.value, RunRecord))
        return chosen, chosen == record

    def _drive_own_run(self, run: RunRecord) -> None:
        if run.gateway_index == self._resources.environment.node.index:
            self._coordinator.drive_run(run)


def _is_drafted(
    proposal: SignedContract | RefusedSubmission | None, submission: Submission
) -> TypeGuard[SignedContract]:
    """Return whether `proposal` is a new contract that lists would show."""
    return (
        isinstance(proposal, SignedContract)
        and proposal.contract_id != submission.request_digest
        and proposal.contract.parent is None
    )


async def _create_proposal(
    submission: Submission, get_contract: Callable[[], Awaitable[SignedContract]]
) -> SignedContract | RefusedSubmission:
    try:
        return await get_contract()
    except UnavailableError:
        raise
    except ConsentryError as error:
        return RefusedSubmission(submission.request_id, error.to_info())
