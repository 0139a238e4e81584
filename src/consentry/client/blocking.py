"""The blocking, thread-safe client."""

import weakref
from collections.abc import Callable, Coroutine, Generator
from contextlib import closing
from functools import wraps
from typing import Any, Concatenate, Self

from consentry.client.asynchronous import AsyncClient, ProfileSource, connect_async
from consentry.client.notebook import RunStatus
from consentry.client.runs import AsyncRun
from consentry.client.session import DEFAULT_TIMEOUT_SECONDS, Listing
from consentry.client.threads import (
    BlockingWrapper,
    Parameters,
    get_loop_thread,
    wrap_coroutine,
    wrap_iterator,
)
from consentry.wire.views import RunState


class Run(BlockingWrapper):
    """A run. `status` is the latest one that this object has received."""

    _target: AsyncRun

    def __init__(self, client: "Client", target: AsyncRun) -> None:
        self.run_id = target.run_id
        self.contract_id = target.contract_id
        self._client = client  # Keeps the connections open
        self._loop_thread = client._loop_thread
        self._target = target

    def __repr__(self) -> str:
        return repr(self._target)

    def _repr_html_(self) -> str:
        return self._target._repr_html_()

    @property
    def status(self) -> RunStatus:
        return self._target.status

    @property
    def state(self) -> RunState:
        return self._target.state

    @property
    def parameters(self) -> dict[str, Any]:
        return self._target.parameters

    get_status = wrap_coroutine(AsyncRun.get_status)
    wait = wrap_coroutine(AsyncRun.wait)
    cancel = wrap_coroutine(AsyncRun.cancel)
    fetch_result = wrap_coroutine(AsyncRun.fetch_result)
    fetch_pandas = wrap_coroutine(AsyncRun.fetch_pandas)
    fetch_polars = wrap_coroutine(AsyncRun.fetch_polars)
    iter_batches = wrap_iterator(AsyncRun.iter_batches, read_ahead=1)


def _wrap_run(
    method: Callable[Concatenate[Any, Parameters], Coroutine[Any, Any, AsyncRun]],
) -> Callable[Concatenate["Client", Parameters], Run]:
    @wraps(method)
    def call(self: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Run:
        return Run(self, self._loop_thread.run(method(self._target, *args, **kwargs)))

    return call


class Client(BlockingWrapper):
    """One user's connection to the nodes of their member. Threads may share it."""

    _target: AsyncClient

    def __init__(self, target: AsyncClient) -> None:
        self.profile = target.profile
        self._target = target
        self._loop_thread = get_loop_thread()
        self._finalizer = weakref.finalize(self, self._loop_thread.finalize, target.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Send outstanding receipts and close the connections. Also happens at exit."""
        self._finalizer()

    def list_runs(self, limit: int | None = None, search: str = "") -> Listing[Run]:
        """Return the user's runs and those that name the user as a recipient, newest first."""
        runs = self._loop_thread.run(self._target.list_runs(limit, search))
        return Listing((Run(self, run) for run in runs), runs.unavailable_members)

    def iter_runs(
        self, contract_id: str, after: str | None = None, timeout_seconds: float | None = None
    ) -> Generator[Run]:
        """Yield each run of a contract once, in order. See `AsyncClient.iter_runs`."""
        with closing(self._iter_runs(contract_id, after, timeout_seconds)) as runs:
            yield from (Run(self, run) for run in runs)

    _iter_runs = wrap_iterator(AsyncClient.iter_runs, read_ahead=1)
    list_schedules = wrap_coroutine(AsyncClient.list_schedules)
    stop_schedule = wrap_coroutine(AsyncClient.stop_schedule)
    list_catalogs = wrap_coroutine(AsyncClient.list_catalogs)
    explain = wrap_coroutine(AsyncClient.explain)
    submit = _wrap_run(AsyncClient.submit)
    start_run = _wrap_run(AsyncClient.start_run)
    rerun = _wrap_run(AsyncClient.rerun)
    get_draft = wrap_coroutine(AsyncClient.get_draft)
    get_run = _wrap_run(AsyncClient.get_run)

    list_pending = wrap_coroutine(AsyncClient.list_pending)
    group_pending = wrap_coroutine(AsyncClient.group_pending)
    list_contracts = wrap_coroutine(AsyncClient.list_contracts)
    get_contract = wrap_coroutine(AsyncClient.get_contract)
    approve = wrap_coroutine(AsyncClient.approve)
    reject = wrap_coroutine(AsyncClient.reject)
    revoke = wrap_coroutine(AsyncClient.revoke)
    reinstate = wrap_coroutine(AsyncClient.reinstate)
    list_abandonable_permits = wrap_coroutine(AsyncClient.list_abandonable_permits)
    abandon_permits = wrap_coroutine(AsyncClient.abandon_permits)
    get_revocation = wrap_coroutine(AsyncClient.get_revocation)
    preview_revocation = wrap_coroutine(AsyncClient.preview_revocation)
    list_revocations = wrap_coroutine(AsyncClient.list_revocations)
    list_holdings = wrap_coroutine(AsyncClient.list_holdings)
    get_hold = wrap_coroutine(AsyncClient.get_hold)
    end_hold = wrap_coroutine(AsyncClient.end_hold)
    get_policy = wrap_coroutine(AsyncClient.get_policy)
    list_policy_proposals = wrap_coroutine(AsyncClient.list_policy_proposals)
    preview_policy = wrap_coroutine(AsyncClient.preview_policy)
    approve_policy = wrap_coroutine(AsyncClient.approve_policy)
    reject_policy = wrap_coroutine(AsyncClient.reject_policy)
    apply_policy = wrap_coroutine(AsyncClient.apply_policy)

    iter_audit_records = wrap_iterator(AsyncClient.iter_audit_records)
    get_usage = wrap_coroutine(AsyncClient.get_usage)
    export_audit = wrap_coroutine(AsyncClient.export_audit)

    list_tables = wrap_coroutine(AsyncClient.list_tables)
    load_table = wrap_coroutine(AsyncClient.load_table)
    list_loads = wrap_coroutine(AsyncClient.list_loads)
    undo_load = wrap_coroutine(AsyncClient.undo_load)
    add_column = wrap_coroutine(AsyncClient.add_column)
    delete_rows = wrap_coroutine(AsyncClient.delete_rows)
    drop_table = wrap_coroutine(AsyncClient.drop_table)

    get_user = wrap_coroutine(AsyncClient.get_user)
    create_token = wrap_coroutine(AsyncClient.create_token)
    list_tokens = wrap_coroutine(AsyncClient.list_tokens)
    revoke_token = wrap_coroutine(AsyncClient.revoke_token)
    add_webhook = wrap_coroutine(AsyncClient.add_webhook)
    list_webhooks = wrap_coroutine(AsyncClient.list_webhooks)
    remove_webhook = wrap_coroutine(AsyncClient.remove_webhook)
    list_hosted_objects = wrap_coroutine(AsyncClient.list_hosted_objects)
    evict_hosted_objects = wrap_coroutine(AsyncClient.evict_hosted_objects)
    get_upgrade_status = wrap_coroutine(AsyncClient.get_upgrade_status)
    finalize_upgrade = wrap_coroutine(AsyncClient.finalize_upgrade)
    get_health = wrap_coroutine(AsyncClient.get_health)
    get_roster = wrap_coroutine(AsyncClient.get_roster)
    add_members = wrap_coroutine(AsyncClient.add_members)
    remove_member = wrap_coroutine(AsyncClient.remove_member)
    get_key_status = wrap_coroutine(AsyncClient.get_key_status)
    publish_member_document = wrap_coroutine(AsyncClient.publish_member_document)
    install_node_credentials = wrap_coroutine(AsyncClient.install_node_credentials)
    end_recovery_wait = wrap_coroutine(AsyncClient.end_recovery_wait)
    declare_nodes_lost = wrap_coroutine(AsyncClient.declare_nodes_lost)


def connect(
    profile: ProfileSource = None, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> Client:
    """Return a client for `profile`, a path that defaults to the `CONSENTRY_PROFILE` variable.

    The client fails over between the member's nodes, and retries each request for up to
    `timeout_seconds`. It connects on first use.
    """
    return Client(connect_async(profile, timeout_seconds=timeout_seconds))
