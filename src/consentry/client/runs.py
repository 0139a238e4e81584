"""What analysts do: explain and submit contracts, follow runs and fetch results."""

import secrets
from collections.abc import AsyncGenerator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from msgspec import Struct
from msgspec.structs import replace

from consentry.client import results
from consentry.client.attachments import upload_frame
from consentry.client.documents import (
    Contract,
    Document,
    encode_contract,
    encode_run_request,
    read_draft,
    remove_members,
    replace_parameters,
)
from consentry.client.endpoint import Endpoint
from consentry.client.notebook import Explanation, RunStatus
from consentry.client.session import ClientBase, Deadline, Listing, Session, quote
from consentry.contracts.parameters import resolve_type_tags
from consentry.model.documents import reraise_as
from consentry.model.errors import InvalidContractError, NotFoundError, PermissionDeniedError
from consentry.model.membership import RosterView
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.storage import Catalog
from consentry.wire.views import RunState, ScheduleInfo

if TYPE_CHECKING:
    import pyarrow


class _RunSequence(Struct, frozen=True):
    items: list[RunStatus]
    is_complete: bool


class AsyncRun:
    """A run. `status` is the latest one that this object has received.

    A `timeout_seconds` of None waits indefinitely. A `TimeoutError` leaves the run going.
    """

    def __init__(
        self, session: Session, status: RunStatus, gateway: Endpoint | None = None
    ) -> None:
        """`gateway` drives the run, so requests there need no forwarding."""
        self._gateway = gateway
        self.run_id = status.run_id
        self.contract_id = status.contract_id
        self.status = status
        self._session = session
        self._path = f"/v1/runs/{quote(status.run_id)}"

    def __repr__(self) -> str:
        return f"<Run {self.run_id} {self.status.current_state}>"

    def _repr_html_(self) -> str:
        return self.status._repr_html_()

    @property
    def state(self) -> RunState:
        return self.status.state

    @property
    def parameters(self) -> dict[str, Any]:
        """The run's values, such as `window_start` and `window_end`. See `RunStatus.parameters`."""
        return {name: resolve_type_tags(value) for name, value in self.status.parameters.items()}

    async def get_status(self) -> RunStatus:
        """`fetch_refusal` is set once a revocation, an expiry or a policy stops fetches."""
        self.status = await self._session.request("GET", self._path, RunStatus)
        return self.status

    async def wait(self, timeout_seconds: float | None = None) -> RunStatus:
        """Return the run's one outcome, ready or refused. `get_status` shows later changes."""
        deadline = Deadline(timeout_seconds)

        async def wait_at(endpoint: Endpoint) -> RunStatus:
            while True:
                query = {"wait_seconds": deadline.get_wait_seconds()}
                status = await endpoint.request("GET", self._path, RunStatus, query=query)
                if status.is_finished or deadline.is_expired:
                    return status

        first = self._session.resolve_gateway(self._gateway)
        self.status = await self._session.run(wait_at, deadline.get_timeout_seconds(), first=first)
        if not self.status.is_finished:
            raise self.status.create_pending_error()
        return self.status

    async def cancel(self) -> RunStatus:
        self.status = await self._session.request("POST", f"{self._path}/cancel", RunStatus)
        return self.status

    async def fetch_result(self, timeout_seconds: float | None = None) -> "pyarrow.Table":
        """Wait for the run and return its result, or raise `RefusedError`."""
        return await results.fetch_table(self._session, self.run_id, timeout_seconds, self._gateway)

    def iter_batches(
        self, timeout_seconds: float | None = None, *, start_timeout_seconds: float | None = None
    ) -> AsyncGenerator["pyarrow.RecordBatch"]:
        """Wait for the run and stream its result. An empty result is one empty batch.

        `timeout_seconds` limits each wait for data, and `start_timeout_seconds`, if given, the
        first wait instead. The iteration ends normally only after the complete result.
        """
        if start_timeout_seconds is None:
            start_timeout_seconds = timeout_seconds
        return results.iter_batches(
            self._session, self.run_id, timeout_seconds, start_timeout_seconds, self._gateway
        )

    async def fetch_pandas(self, timeout_seconds: float | None = None) -> Any:
        """Return the result as a pandas DataFrame with Arrow types, which keep integers exact."""
        from consentry.client.frames import check_installed, convert_to_pandas

        check_installed("pandas")
        return convert_to_pandas(await self.fetch_result(timeout_seconds))

    async def fetch_polars(self, timeout_seconds: float | None = None) -> Any:
        """Return the result as a Polars DataFrame."""
        from consentry.client.frames import check_installed, convert_to_polars

        check_installed("polars")
        return convert_to_polars(await self.fetch_result(timeout_seconds))


class RunMethods(ClientBase):
    async def list_catalogs(self, members: Sequence[str] = ()) -> Listing[Catalog]:
        """Return the tables and columns that `members`, by default all, publish."""
        query = {"members": ",".join(members) or None}
        if not members:
            roster = await self._session.request("GET", "/v1/roster", RosterView)
            members = [entry.member.name for entry in roster.entries]
        catalogs = await self._session.request("GET", "/v1/catalogs", list[Catalog], query=query)
        listed_members = {catalog.member for catalog in catalogs}
        return Listing(catalogs, (name for name in members if name not in listed_members))

    async def explain(
        self, contract: Contract | Document, *, attachments: Mapping[str, Any] | None = None
    ) -> Explanation:
        """Return the contract's flows, approvers and expected decisions. Proposes nothing."""
        contract = await self._attach(contract, attachments, None, keeps_rows=False)
        return await self._session.request(
            "POST", "/v1/explanations", Explanation, content=encode_contract(contract)
        )

    async def submit(
        self,
        contract: Contract | Document,
        idempotency_key: str | None = None,
        timeout_seconds: float | None = None,
        *,
        attachments: Mapping[str, Any] | None = None,
    ) -> AsyncRun:
        """Propose the contract, and return its run once that is recorded.

        The same `idempotency_key` returns the same run, also after a `TimeoutError`. The SQL reads
        `attachments` as `attached.<name>`. Each is a data frame, a file, or a run to wait for.
        """
        contract = await self._attach(contract, attachments, idempotency_key, timeout_seconds)
        content = encode_contract(contract)
        return await self._create_run("/v1/runs", content, idempotency_key, timeout_seconds)

    async def start_run(
        self,
        contract_id: str,
        idempotency_key: str | None = None,
        timeout_seconds: float | None = None,
        *,
        parameters: Mapping[str, Any] | None = None,
    ) -> AsyncRun:
        """Start another run of a contract, within its `max_runs`.

        `parameters` outside its `run_parameters` raise `InvalidContractError`.
        """
        path = f"/v1/contracts/{quote(contract_id)}/runs"
        content = encode_run_request(parameters) if parameters else None
        return await self._create_run(path, content, idempotency_key, timeout_seconds)

    async def iter_runs(
        self, contract_id: str, after: str | None = None, timeout_seconds: float | None = None
    ) -> AsyncGenerator[AsyncRun]:
        """Yield each run of a contract once, in order, from the one that follows the run `after`.

        A run may still be unfinished. The iteration ends with the contract or its schedule, and
        raises `TimeoutError` if no further run starts within `timeout_seconds`.
        """
        path = f"/v1/contracts/{quote(contract_id)}/runs"

        async def wait_at(endpoint: Endpoint) -> _RunSequence:
            while True:
                query = {"after": after, "wait_seconds": deadline.get_wait_seconds()}
                page = await endpoint.request("GET", path, _RunSequence, query=query)
                if page.items or page.is_complete or deadline.is_expired:
                    return page

        while True:
            deadline = Deadline(timeout_seconds)
            page = await self._session.run(wait_at, deadline.get_timeout_seconds())
            for status in page.items:
                yield AsyncRun(self._session, status)
                after = status.run_id
            if page.is_complete:
                return
            if not page.items:
                raise TimeoutError(f"no run of {contract_id} started within {timeout_seconds=}")

    async def list_schedules(self, limit: int | None = None) -> list[ScheduleInfo]:
        """Return an analyst's schedules, or all for an officer or auditor, newest first."""
        return await self._session.read_listing("/v1/schedules", ScheduleInfo, {}, limit)

    async def stop_schedule(self, contract_id: str) -> ScheduleInfo:
        """Fire no further window. Runs of windows that have ended continue."""
        path = f"/v1/schedules/{quote(contract_id)}/stop"
        return await self._session.request("POST", path, ScheduleInfo)

    async def _attach(
        self,
        contract: Contract | Document,
        attachments: Mapping[str, Any] | None,
        idempotency_key: str | None,
        timeout_seconds: float | None = None,
        keeps_rows: bool = True,
    ) -> Contract | Document:
        if not attachments:
            return contract
        draft, added = read_draft(contract), {}
        for name, source in attachments.items():
            if hasattr(type(source), "fetch_result"):  # A `Run` or an `AsyncRun`
                await AsyncRun(self._session, source.status).wait(timeout_seconds)
                added[name] = AttachmentDraft(run_id=source.run_id)
                continue
            with reraise_as(InvalidContractError, f"attachments.{name}"):
                upload = upload_frame(
                    self._session,
                    source,
                    draft.valid_for,
                    idempotency_key,
                    keeps_rows,
                    timeout_seconds,
                )
                added[name] = AttachmentDraft(await upload)
        return replace(draft, attachments=draft.attachments | added)

    async def _create_run(
        self,
        path: str,
        content: bytes | None,
        idempotency_key: str | None,
        timeout_seconds: float | None,
    ) -> AsyncRun:
        key = secrets.token_hex(16) if idempotency_key is None else idempotency_key
        with self._session.assign_gateway() as gateway:
            is_preferred = gateway is self._session.endpoints[0]
            status = await self._session.request(
                "POST",
                path,
                RunStatus,
                query={"idempotency_key": key},
                content=content,
                timeout_seconds=timeout_seconds,
                first=gateway,
            )
        return AsyncRun(self._session, status, None if is_preferred else gateway)

    async def get_run(self, run_id: str) -> AsyncRun:
        status = await self._session.request("GET", f"/v1/runs/{quote(run_id)}", RunStatus)
        return AsyncRun(self._session, status)

    async def list_runs(self, limit: int | None = None, search: str = "") -> Listing[AsyncRun]:
        """Return the user's runs and those that name the user as a recipient, newest first.

        `search` is a part of a title, case reference, run id or contract id.
        """
        query = {"search": search or None}
        statuses = await self._session.read_listing("/v1/runs", RunStatus, query, limit)
        runs = (AsyncRun(self._session, status) for status in statuses)
        return Listing(runs, statuses.unavailable_members)

    async def get_draft(self, contract_id: str) -> dict[str, Any]:
        """Return a document that `submit` accepts, and that proposes the same contract again."""
        path = f"/v1/contracts/{quote(contract_id)}/draft"
        return await self._session.request("GET", path, dict[str, Any])

    async def rerun(
        self,
        run_id: str,
        parameters: Mapping[str, Any] | None = None,
        idempotency_key: str | None = None,
        *,
        without: Sequence[str] = (),
    ) -> AsyncRun:
        """Propose the contract of `run_id` again, with the given `parameters` replaced.

        The members in `without` are no owners, approvers or escrows of the new contract. The copy
        of a standing contract's run is an ordinary contract with the values of that run.
        """
        status = (await self.get_run(run_id)).status
        try:
            draft = await self.get_draft(status.executed_contract_id)
        except NotFoundError:
            if status.requester.startswith(f"{self._session.profile.member}/"):
                raise
            raise PermissionDeniedError(
                f"only the approvers of run {run_id} have its contract, and "
                f"{self._session.profile.member} is only a recipient; ask {status.requester} to "
                "run it again"
            ) from None
        # The tags would count against the limits of a document.
        draft["parameters"] = {
            name: resolve_type_tags(value) for name, value in draft.get("parameters", {}).items()
        }
        members = [without] if isinstance(without, str) else without
        copy = remove_members(replace_parameters(draft, parameters or {}), members)
        return await self.submit(copy, idempotency_key)
