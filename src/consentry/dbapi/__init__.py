"""A PEP 249 driver. Each statement is an ordinary contract."""

from consentry.dbapi.connection import Connection as Connection
from consentry.dbapi.connection import connect as connect
from consentry.dbapi.cursor import Cursor as Cursor
from consentry.dbapi.errors import *  # noqa: F403
from consentry.dbapi.types import *  # noqa: F403

apilevel = "2.0"
threadsafety = 2  # Threads may share a connection, but not a cursor.
paramstyle = "qmark"  # With a mapping, parameters are written `$name`.
