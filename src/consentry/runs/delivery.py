"""Authorizes and opens the fetches of a gateway, and records their receipts."""

import re
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from consentry.consent.messages import CheckReceipts
from consentry.consent.permits.attempts import Attempts
from consentry.consent.resources.data import EngineResources
from consentry.escrow.waits import get_wait_reason
from consentry.ledger.interface import Record
from consentry.model.errors import (
    ConflictError,
    InvalidRequestError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId, User
from consentry.runs.chunk_requests import ChunkRequests
from consentry.runs.coordination import Coordinator, RunReport, create_not_recipient_error
from consentry.runs.fetch import Fetch
from consentry.runs.refusals import check_final_refusal, confirm_approvals, record_refusal
from consentry.runs.result_checkpoints import ResultCheckpoints
from consentry.runtime.tasks import wait_for_first
from consentry.transport.interface import Peer
from consentry.wire.contract import is_recipient
from consentry.wire.runs import ResultReference
from consentry.wire.views import RunStatus

_RECEIPT_PREFIX = "receipt/"
_COMMIT_TIMEOUT_SECONDS = 5.0


def _get_receipt_key(recipient: str, fetch_id: str) -> str:
    if not re.fullmatch(r"[0-9a-f]{32}", fetch_id):
        raise InvalidRequestError("fetch_id must be 32 hexadecimal digits in lower case")
    return f"{_RECEIPT_PREFIX}{fetch_id}/{recipient}"


def _check_refusal(status: RunStatus) -> None:
    if status.reason is not None:
        raise RefusedError(status.reason, status.member, status.message or "")


class Deliveries:
    def __init__(
        self, resources: EngineResources, attempts: Attempts, coordinator: Coordinator
    ) -> None:
        self._resources = resources
        self._attempts = attempts
        self._coordinator = coordinator
        self._fetches: dict[str, Fetch] = {}  # By receipt key
        # The approvers that failed a permit request, and have not shown a majority since
        self._unavailable_members: set[str] = set()
        self._reset_counts: Counter[NodeId] = Counter()  # Of the connection that fetches share
        self._checkpoints = ResultCheckpoints(resources)
        self._chunk_requests = ChunkRequests()

    def start(self) -> None:
        self._checkpoints.start()
        self._resources.transport.register(CheckReceipts, self._handle_receipt_check)
        self._resources.ledger.add_listener(_RECEIPT_PREFIX, self._observe_receipt)

    async def open_fetch(
        self,
        user: User,
        run_id: str,
        fetch_id: str,
        reset_client: Callable[[], None],
        proxy: str | None = None,
        offset: int = 0,
        *,
        is_schema_only: bool = False,
        reserve_memory: Callable[[], Awaitable[None]] | None = None,
    ) -> Fetch:
        """Return once the first chunk has arrived, so that a refusal precedes any response.

        `reserve_memory` is awaited once, between the permits and the first chunk request. It may
        raise `OverloadedError`.
        """
        resources = self._resources
        recipient = f"{resources.member}/{user.name}"
        key = _get_receipt_key(recipient, fetch_id)
        report = await self._coordinator.wait_for_run(run_id, user.name, 0.0)
        status = report.status
        if "analyst" not in user.roles or not is_recipient(recipient, report.recipients):
            raise create_not_recipient_error(resources.member, recipient)
        _check_refusal(status)
        driver = self._coordinator.get_driver(run_id)
        result = report.result or (driver.expected_result if driver else None)
        if result is None:
            raise ConflictError(f"run {run_id} has no result yet; its state is {status.state}")

        async def wait_for_commit() -> None:
            if report.result is None and driver is not None:
                wait = self._coordinator.wait_for_run(run_id, user.name, _COMMIT_TIMEOUT_SECONDS)
                _check_refusal((latest := await wait).status)
                if latest.result != result:
                    driver.expected_result = None
                    raise ConflictError(f"run {run_id} has not committed its expected result")

        if key in self._fetches or resources.ledger.get_local(key) is not None:
            # HTTP libraries and browsers repeat a GET by themselves when its connection breaks.
            raise UnavailableError(f"fetch_id {fetch_id} was already used; send a new one")
        fetch = self._fetches[key] = Fetch(
            resources,
            self._attempts,
            status,
            result,
            recipient,
            fetch_id,
            proxy,
            reset_client,
            lambda: self._fetches.pop(key),
            wait_for_commit,
            self._unavailable_members,
            self._reset_counts,
            driver is not None and driver.claim_majority_evidence(result),
            is_schema_only,
            offset,
            reserve_memory,
            self._checkpoints,
            self._chunk_requests,
        )
        try:
            await self._prefetch_first_chunk(fetch, report)
        except BaseException as error:
            fetch.close()
            if isinstance(error, RefusedError) and error.reason is RefusalReason.POLICY_VIOLATION:
                record_refusal(resources, status, error.to_info())
            raise
        return fetch

    async def fetch_schema(self, user: User, run_id: str) -> tuple[ResultReference, bytes]:
        """Return the run's result and its Arrow schema, by a delivery without rows."""
        # This node may lack the outcome, and the submission's refusal would be final.
        await self._coordinator.get_report(run_id, user.name, 0.0)
        fetch_id = self._resources.environment.create_id()
        fetch = await self.open_fetch(user, run_id, fetch_id, lambda: None, is_schema_only=True)
        try:
            return fetch.result, await fetch.read_chunk()
        finally:
            fetch.close()

    async def confirm_schemas(self, user: User, run_ids: Sequence[str]) -> None:
        """Raise if an approver of `run_ids` refuses or does not answer, after `fetch_schema`."""
        reports = [await self._coordinator.get_report(item, user.name, 0.0) for item in run_ids]
        await confirm_approvals(self._resources, reports)

    async def _prefetch_first_chunk(self, fetch: Fetch, report: RunReport) -> None:
        """Prefer a refusal to a roster wait, because a removed member may never return."""
        try:
            await fetch.prefetch_chunk()
        except UnavailableError as error:
            if get_wait_reason(error) == "roster":
                await check_final_refusal(self._resources, report)
            raise

    async def wait_for_result(self, user: User, run_id: str, wait_seconds: float) -> None:
        """Return once `open_fetch` can start, which may be just before the run's commit.

        Call this after `open_fetch` has raised `ConflictError`, and so has authorized `user`.
        """
        coordinator = self._coordinator

        async def wait_for_outcome() -> None:
            status = (await coordinator.get_report(run_id, user.name, wait_seconds)).status
            if not status.is_finished:
                raise status.create_pending_error()

        waits: list[Awaitable[object]] = [wait_for_outcome()]
        driver = coordinator.get_driver(run_id)
        if driver is not None and not driver.has_expected_result.is_set():
            waits.append(driver.has_expected_result.wait())
        await wait_for_first(waits)

    async def confirm_receipt(self, user: User, fetch_id: str) -> None:
        """Record that the connection has ended, so that no issuer has to wait for its gateway."""
        resources = self._resources
        key = _get_receipt_key(f"{resources.member}/{user.name}", fetch_id)
        record = resources.create_record(key, None)
        self._observe_receipt(record)
        await resources.ledger.append([record])

    def _observe_receipt(self, record: Record) -> None:
        if (fetch := self._fetches.get(record.key)) is not None:
            fetch.accept_receipt()

    async def _handle_receipt_check(self, peer: Peer, request: CheckReceipts) -> list[bool]:
        keys = [_get_receipt_key(*fetch) for fetch in request.fetches]
        records = await self._resources.ledger.read(keys)
        return [key in records for key in keys]
