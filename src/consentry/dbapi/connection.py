"""A connection: a client, and the contract fields that its statements share."""

from typing import Any, Self

from consentry.client import blocking
from consentry.client.asynchronous import ProfileSource
from consentry.client.documents import encode_contract
from consentry.dbapi.cursor import Cursor
from consentry.dbapi.errors import InterfaceError, ProgrammingError, translate_errors


class Connection:
    def __init__(
        self, client: blocking.Client, fields: dict[str, Any], timeout_seconds: float | None
    ) -> None:
        self.fields = fields
        self.timeout_seconds = timeout_seconds
        self._client: blocking.Client | None = client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def get_client(self) -> blocking.Client:
        if self._client is None:
            raise InterfaceError("the connection is closed")
        return self._client

    def close(self) -> None:
        client, self._client = self._client, None
        if client is not None:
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
