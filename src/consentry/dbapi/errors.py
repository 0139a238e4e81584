"""The exceptions of PEP 249."""

from collections.abc import Iterator
from contextlib import contextmanager

from consentry.model.errors import ConsentryError, InvalidRequestError, RefusalReason, RefusedError

__all__ = [
    "DataError",
    "DatabaseError",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "NotSupportedError",
    "OperationalError",
    "ProgrammingError",
    "Warning",
]


class Warning(Exception):
    pass


class Error(Exception):
    """`__cause__` is the client's exception, if there is one."""


class InterfaceError(Error):
    """The connection or the cursor is closed."""


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    """No Python type holds a value of the result."""


class OperationalError(DatabaseError):
    """A refusal, a timeout, or a failure to authenticate or to reach a node."""

    reason: RefusalReason | None = None  # Set for a refusal
    member: str | None = None


class IntegrityError(DatabaseError):
    pass


class InternalError(DatabaseError):
    pass


class ProgrammingError(DatabaseError):
    """The statement, its parameters or a contract field is invalid. Nothing was proposed."""


class NotSupportedError(DatabaseError):
    pass


@contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except InvalidRequestError as error:
        raise ProgrammingError(str(error)) from error
    except RefusedError as error:
        source = f" by {error.member}" if error.member else ""
        refusal = OperationalError(f"refused{source} ({error.reason}): {error}")
        refusal.reason, refusal.member = error.reason, error.member
        raise refusal from error
    except (ConsentryError, OSError) as error:
        raise OperationalError(str(error)) from error
