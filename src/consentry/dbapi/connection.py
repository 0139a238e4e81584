"""A connection: a client, and the contract fields that its statements share."""

import threading
import time
from contextlib import suppress
from typing import Any, Self

from consentry.client import blocking
from consentry.client.asynchronous import ProfileSource
from consentry.client.documents import encode_contract
from consentry.client.session import DEFAULT_TIMEOUT_SECONDS, Deadline
from consentry.dbapi.cursor import Cursor
from consentry.dbapi.errors import InterfaceError, ProgrammingError, translate_errors
from consentry.model.errors import ConsentryError, NotFoundError
from consentry.wire.run_ids import iter_run_ids

CANCELLATION_WAIT_SECONDS = 2.0
_LOOKUP_INTERVAL_SECONDS = 0.5
_RUN_ID_COUNT = 3  # A submission skips one id for each node that was silent while it recorded it.


def _wait_for_run(client: blocking.Client, idempotency_key: str) -> blocking.Run | None:
    """Return the run of an unanswered submission, if that takes effect. It only reads."""
    deadline, user_name = Deadline(DEFAULT_TIMEOUT_SECONDS), client.get_user().name
    while True:
        is_last_lookup = deadline.is_expired
        for run_id in iter_run_ids(
            client.profile.member, user_name, idempotency_key, _RUN_ID_COUNT
        ):
            with suppress(NotFoundError):
                return client.get_run(run_id)
        if is_last_lookup:
            return None
        time.sleep(_LOOKUP_INTERVAL_SECONDS)


class Connection:
    def __init__(
        self, client: blocking.Client, fields: dict[str, Any], timeout_seconds: float | None
    ) -> None:
        self.fields = fields
        self.timeout_seconds = timeout_seconds
        self._client: blocking.Client | None = client
        self._cancellations: list[threading.Thread] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def get_client(self) -> blocking.Client:
        if self._client is None:
            raise InterfaceError("the connection is closed")
        return self._client

    def cancel_run(self, run: blocking.Run | None, idempotency_key: str) -> None:
        """Wait briefly for the cancellation, which then continues in the background.

        `run` is None if the submission with `idempotency_key` has no answer.
        """
        client = self.get_client()

        def send_cancellation() -> None:
            with suppress(ConsentryError, OSError):
                if target := run or _wait_for_run(client, idempotency_key):
                    target.cancel()

        thread = threading.Thread(target=send_cancellation, name="consentry-cancel", daemon=True)
        thread.start()
        self._cancellations = [*filter(threading.Thread.is_alive, self._cancellations), thread]
        thread.join(CANCELLATION_WAIT_SECONDS)

    def close(self) -> None:
        """A pending cancellation keeps the client open, until it is garbage collected."""
        client, self._client = self._client, None
        if client is not None and not any(map(threading.Thread.is_alive, self._cancellations)):
            client.close()

    def commit(self) -> None:
        """Statements only read, so there is no transaction to end."""
        self.get_client()

    rollback = commit

    def cursor(self) -> Cursor:
        self.get_client()
        return Cursor(self)


def connect(
    profile: ProfileSource = None, *, timeout_seconds: float | None = None, **fields: Any
) -> Connection:
    """Return a connection whose statements are contracts with `fields`.

    `purpose` and `owners` are required. A statement is cancelled after `timeout_seconds`.
    """
    if "sql" in fields:
        raise ProgrammingError("pass the statement to Cursor.execute, not as the field 'sql'")
    with translate_errors():
        encode_contract({**fields, "sql": "SELECT 1"})  # Validates `fields`
        return Connection(blocking.connect(profile), fields, timeout_seconds)
