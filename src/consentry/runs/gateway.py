"""What an analyst asks of the gateway: explain, submit, status and cancel."""

from collections.abc import Sequence

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources import Resources
from consentry.ledger.interface import Record
from consentry.model.contract import ContractDraft, is_recipient
from consentry.model.drafts import draft_to_document
from consentry.model.encoding import compute_digest, decode, encode
from consentry.model.errors import (
    ConflictError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
)
from consentry.model.identity import User
from consentry.model.runs import Outcome, RunRecord, get_requester, get_run_key
from consentry.model.storage import Catalog
from consentry.model.tasks import gather_or_cancel
from consentry.model.views import Explanation, RunEvent, RunStatus
from consentry.runs.catalogs import Catalogs
from consentry.runs.coordination import RUN_GROUP, Coordinator, create_not_recipient_error
from consentry.runs.drafting import Drafter
from consentry.runs.driver import commit_outcome
from consentry.runs.explanation import explain_contract

_RUN_TOPIC = "run"


class Gateway:
    def __init__(
        self,
        resources: Resources,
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

    async def list_catalogs(self, members: Sequence[str] | None = None) -> list[Catalog]:
        roster = self._resources.environment.roster
        selected = map(roster.get_member, members) if members else roster
        catalogs = await self._catalogs.get_catalogs([member.name for member in selected])
        return list(catalogs.values())

    async def explain(self, user: User, draft: ContractDraft) -> Explanation:
        user.require_role("analyst", "officer")
        entry = await self._drafter.create_contract(user, draft)
        return await explain_contract(self._resources, entry)

    async def submit(self, user: User, draft: ContractDraft, idempotency_key: str) -> RunStatus:
        user.require_role("analyst")
        run_id = self._get_run_id(user, idempotency_key)
        request_digest = compute_digest(draft_to_document(draft))
        record = self._resources.ledger.get_local(get_run_key(run_id))
        is_new = False
        if record is None:
            async with self._coordinator.admit_run():
                entry = await self._drafter.create_contract(user, draft)
                record, is_new = await self._decide_run(user, run_id, request_digest, entry)
        return await self._start_driver(user, record, request_digest, is_new)

    async def start_run(self, user: User, contract_id: str, idempotency_key: str) -> RunStatus:
        user.require_role("analyst")
        member = self._resources.member
        entry = await self._contracts.get_contract(contract_id)
        contract = entry.contract
        if contract.requester != member or not (
            contract.requester_user == user.name
            or is_recipient(f"{member}/{user.name}", contract.recipients)
        ):
            raise PermissionDeniedError(
                f"only the requester or a recipient at {contract.requester} starts a run "
                f"of contract {contract_id}"
            )
        run_id = self._get_run_id(user, idempotency_key)
        async with self._coordinator.admit_run():
            record, is_new = await self._decide_run(user, run_id, contract_id, entry)
        return await self._start_driver(user, record, contract_id, is_new)

    async def get_status(self, user: User, run_id: str, wait_seconds: float = 0.0) -> RunStatus:
        user.require_role("analyst", "officer", "auditor")
        report = await self._coordinator.get_report(run_id, user.name, wait_seconds)
        name = f"{self._resources.member}/{user.name}"
        if not (
            name == report.status.requester
            or is_recipient(name, report.recipients)
            or _may_supervise(user)
        ):
            raise create_not_recipient_error(self._resources.member, name)
        return report.status

    async def list_runs(
        self, user: User, cursor: tuple[float, str] | None = None, limit: int = 100
    ) -> list[RunStatus]:
        """Return an analyst's own runs, or for an officer or auditor all of the member's."""
        records = await self._resources.ledger.list_records(
            _RUN_TOPIC,
            subject=None if _may_supervise(user) else user.name,
            cursor=cursor and (cursor[0], get_run_key(cursor[1])),
            limit=limit,
            is_descending=True,
        )
        return await gather_or_cancel(
            self.get_status(user, decode(record.value, RunRecord).run_id) for record in records
        )

    async def cancel(self, user: User, run_id: str) -> RunStatus:
        """Refuse the run unless it already has an outcome, which then stays as it is."""
        resources, member = self._resources, self._resources.member
        if get_requester(run_id) != member:
            raise PermissionDeniedError(f"run {run_id!r} was not submitted at {member}")
        run = await self._coordinator.get_run(run_id)
        if run.user != user.name:
            user.require_role("officer")
        refusal = RefusedError(
            RefusalReason.CANCELLED, member, f"{user.name} cancelled the run. Submit it again."
        )
        event = RunEvent(resources.environment.get_time(), "refused", member)
        proposal = Outcome(refusal=refusal.to_info(), events=(event,))
        outcome = await commit_outcome(resources, run_id, proposal)
        return self._coordinator.finish_run(run, outcome).status

    def _get_run_id(self, user: User, idempotency_key: str) -> str:
        member = self._resources.member
        return f"{member}.{compute_digest((member, user.name, idempotency_key))[:24]}"

    async def _decide_run(
        self, user: User, run_id: str, request_digest: str, entry: SignedContract
    ) -> tuple[Record, bool]:
        """Return the run's record, and whether this call has created it."""
        resources, contract = self._resources, entry.contract
        run = RunRecord(
            run_id,
            entry.contract_id,
            contract.title,
            user.name,
            contract.recipients,
            request_digest,
            resources.environment.node.index,
            resources.environment.get_time(),
        )
        record = Record(
            get_run_key(run_id), encode(run), run.submitted_at, RUN_GROUP, _RUN_TOPIC, user.name
        )
        (chosen,) = await resources.ledger.decide([record], [self._contracts.create_record(entry)])
        self._contracts.cache_contract(entry)
        # Within the admission, so that the window counts the run without a gap.
        self._drive_own_run(decode(chosen.value, RunRecord))
        return chosen, chosen == record

    def _drive_own_run(self, run: RunRecord) -> None:
        if run.gateway_index == self._resources.environment.node.index:
            self._coordinator.drive_run(run)

    async def _start_driver(
        self, user: User, record: Record, request_digest: str, is_new: bool
    ) -> RunStatus:
        run = decode(record.value, RunRecord)
        if run.request_digest != request_digest:
            raise ConflictError(
                f"the idempotency key was already used for another contract (run {run.run_id})"
            )
        self._drive_own_run(run)
        # Other nodes must find the run, and take it over, if this node fails after answering.
        await self._resources.ledger.append([record])
        if is_new:  # No node can have reported an outcome before this call, so none is read.
            return (await self._coordinator.wait_for_run(run.run_id, user.name, 0.0)).status
        return await self.get_status(user, run.run_id)


def _may_supervise(user: User) -> bool:
    return not user.roles.isdisjoint(("officer", "auditor"))
