"""What an analyst asks of the gateway: explain, submit, status and cancel."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from consentry.consent.contracts import Contracts, SignedContract, get_contract_key
from consentry.consent.resources.data import EngineResources
from consentry.contracts.drafts import draft_to_document
from consentry.contracts.parameters import create_parameters
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import compute_digest
from consentry.model.errors import (
    InvalidContractError,
    NotFoundError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.runs.catalogs import Catalogs
from consentry.runs.children import draft_requested_child
from consentry.runs.coordination import Coordinator, RunReport, create_not_recipient_error
from consentry.runs.drafting import Drafter
from consentry.runs.driver import commit_outcome
from consentry.runs.explanation import explain_contract
from consentry.runs.listing import Cursor, ListReceivedRuns, RunListing
from consentry.runs.recipient_index import index_run
from consentry.runs.refusals import add_later_refusals
from consentry.runs.schedules import Schedules
from consentry.runs.sequences import ListContractRuns, RunSequences
from consentry.runs.submissions import Submission, Submissions
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.contract import ContractDraft, is_recipient
from consentry.wire.runs import Outcome, RunRecord, get_requester
from consentry.wire.storage import Catalog
from consentry.wire.views import Explanation, RunEvent, RunSequence, RunStatus

_EVENTS_TIMEOUT_SECONDS = 0.5


class Gateway:
    def __init__(
        self,
        resources: EngineResources,
        contracts: Contracts,
        catalogs: Catalogs,
        drafter: Drafter,
        coordinator: Coordinator,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._coordinator = coordinator
        self._catalogs = catalogs
        self._drafter = drafter
        self._submissions = Submissions(resources, contracts, coordinator)
        self._listing = RunListing(resources, coordinator)
        self._sequences = RunSequences(resources, contracts, coordinator)
        self.schedules = Schedules(resources, contracts, coordinator, self._submissions)

    def start(self) -> None:
        self._sequences.start()
        self.schedules.start()
        self._listing.start()

    async def list_catalogs(self, members: Sequence[str] | None = None) -> list[Catalog]:
        roster = self._resources.environment.roster
        selected = map(roster.get_member, members) if members else roster
        return await self._catalogs.fetch_catalogs(member.name for member in selected)

    async def explain(self, user: User, draft: ContractDraft) -> Explanation:
        user.require_role("analyst", "officer")
        entry = await self._drafter.create_contract(user, draft, is_preview=True)
        async with self._drafter.attachments.guard_schemas(user, draft):
            plan, _ = await self._contracts.plans.plan_draft(entry.contract.computation)
            return await explain_contract(self._resources, entry, plan)

    async def submit(
        self,
        user: User,
        draft: ContractDraft,
        idempotency_key: str,
        request_id: str | None = None,
        outcome: RequestOutcome = UNRECORDED,
    ) -> RunStatus:
        """If a request is refused, no copy of it with the same `request_id` starts a run."""
        user.require_role("analyst")
        digest = compute_digest(draft_to_document(draft))
        return await self._submissions.start_run(
            Submission(user, idempotency_key, digest, request_id, outcome),
            partial(self._drafter.create_contract, user, draft),
        )

    async def start_run(
        self,
        user: User,
        contract_id: str,
        idempotency_key: str,
        request_id: str | None = None,
        outcome: RequestOutcome = UNRECORDED,
        parameters: Mapping[str, Any] = {},
    ) -> RunStatus:
        """`parameters` are values for the `run_parameters` of a standing contract."""
        user.require_role("analyst")
        digest = contract_id
        if parameters:
            digest = compute_digest((contract_id, create_parameters(parameters)))
        member = self._resources.member

        async def get_contract() -> SignedContract:
            entry = await self._contracts.get_contract(contract_id)
            record = await self._resources.find_record(get_contract_key(contract_id))
            if record is not None and await self._contracts.select_discarded([record]):
                raise NotFoundError(f"the submission of contract {contract_id} was not accepted")
            contract = entry.contract
            if contract.requester != member or not (
                contract.requester_user == user.name
                or is_recipient(f"{member}/{user.name}", contract.recipients)
            ):
                raise PermissionDeniedError(
                    f"only the requester or a recipient at {contract.requester} starts a run "
                    f"of contract {contract_id}"
                )
            if contract.is_parent:
                return await draft_requested_child(
                    self._resources, self._contracts, entry, parameters, user.name
                )
            if contract.parent is not None:
                raise InvalidContractError(f"start a run of standing contract {entry.public_id}")
            if parameters:
                raise InvalidContractError("parameters: the contract has no run_parameters")
            return entry

        return await self._submissions.start_run(
            Submission(user, idempotency_key, digest, request_id, outcome), get_contract
        )

    async def list_contract_runs(
        self, user: User, contract_id: str, after: str | None, limit: int, wait_seconds: float
    ) -> RunSequence:
        """Return the runs that follow the run `after`. If there is none, wait for one."""
        user.require_role("analyst", "officer", "auditor")
        request = ListContractRuns(contract_id, user.name, after, limit, wait_seconds)
        reply = await self._sequences.list_run_ids(request, is_supervisor=_may_supervise(user))
        reports = await gather_or_cancel(
            self._coordinator.get_report(run_id, user.name, 0.0) for run_id in reply.run_ids
        )
        return RunSequence([report.status for report in reports], reply.is_complete)

    async def get_status(self, user: User, run_id: str, wait_seconds: float = 0.0) -> RunStatus:
        """Return the run's progress, or its one outcome."""
        return (await self._get_report(user, run_id, wait_seconds)).status

    async def get_current_status(self, user: User, run_id: str) -> RunStatus:
        """Like `get_status`, with the `fetch_refusal` of a ready run."""
        report = await self._get_report(user, run_id)
        return (await add_later_refusals(self._resources, [report], user.name))[0]

    async def _get_report(self, user: User, run_id: str, wait_seconds: float = 0.0) -> RunReport:
        user.require_role("analyst", "officer", "auditor")
        report = await self._coordinator.get_report(run_id, user.name, wait_seconds)
        name = f"{self._resources.member}/{user.name}"
        if not (
            name == report.status.requester
            or is_recipient(name, report.recipients)
            or _may_supervise(user)
        ):
            raise create_not_recipient_error(self._resources.member, name)
        return report

    async def list_runs(
        self, user: User, cursor: Cursor | None = None, limit: int = 100, search: str = ""
    ) -> tuple[list[RunStatus], list[str], Cursor | None]:
        """Return an analyst's own and received runs; for an officer or auditor, the member's.

        Also returns the members that did not answer, and the cursor of the next page, if any.
        """
        user.require_role("analyst", "officer", "auditor")
        page, unavailable_members = await self._listing.list_reports(
            ListReceivedRuns(user.name, cursor, limit, search),
            includes_all_users=_may_supervise(user),
            includes_received="analyst" in user.roles,
        )
        statuses = await add_later_refusals(self._resources, page.reports, user.name)
        return statuses, unavailable_members, page.cursor

    async def cancel(
        self, user: User, run_id: str, request_outcome: RequestOutcome = UNRECORDED
    ) -> RunStatus:
        """Refuse the run unless it already has an outcome, which then stays as it is."""
        resources, member = self._resources, self._resources.member
        if get_requester(run_id) != member:
            raise PermissionDeniedError(f"run {run_id!r} was not submitted at {member}")
        run = await request_outcome.decide_checks(
            partial(self._coordinator.get_run, run_id), RunRecord
        )
        if run.user != user.name:
            user.require_role("officer")
        advice = "Its contract's other runs, if any, continue." if run.child else "Submit it again."
        refusal = RefusedError(
            RefusalReason.CANCELLED, member, f"{user.name} cancelled the run. {advice}"
        )
        events = await self._read_events(run)
        events.append(RunEvent(resources.environment.get_time(), "refused", member))
        proposal = Outcome(refusal=refusal.to_info(), events=tuple(events))
        await index_run(resources, run)
        outcome = await commit_outcome(resources, run_id, proposal, request_outcome)
        return self._coordinator.finish_run(run, outcome).status

    async def _read_events(self, run: RunRecord) -> list[RunEvent]:
        """Return the events that only the run's driver has, or none if that node is silent."""
        with suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(_EVENTS_TIMEOUT_SECONDS):
                report = await self._coordinator.wait_for_run(run.run_id, run.user, 0.0)
            return [event for event in report.status.events if event.name != "submitted"]
        return []


def _may_supervise(user: User) -> bool:
    return not user.roles.isdisjoint(("officer", "auditor"))
