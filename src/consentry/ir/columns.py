"""The columns of tables, fragments and results."""

from msgspec import Struct

OWNER_COLUMN_NAME = "_owner"


class Column(Struct, frozen=True):
    name: str
    type: str  # DuckDB type name
