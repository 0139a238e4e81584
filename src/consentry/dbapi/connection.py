"""A connection: a client, and the contract fields that its statements share."""

import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Self

from consentry.client import blocking
from consentry.client.asynchronous import ProfileSource
from consentry.client.documents import encode_contract
from consentry.dbapi.cursor import Cursor
from consentry.dbapi.errors import InterfaceError, ProgrammingError, translate_errors
from consentry.model.errors import ConsentryError

CANCELLATION_WAIT_SECONDS = 2.0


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

    def cancel_run(self, get_run: Callable[[], blocking.Run]) -> None:
        """Wait briefly for the cancellation, which then continues in the background."""

        def send_cancellation() -> None:
            with suppress(ConsentryError, OSError):
                get_run().cancel()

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
