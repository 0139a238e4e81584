"""The SQLAlchemy dialect of `consentry://` URLs. Reflection reads catalogs and proposes nothing."""

from collections.abc import Sequence
from types import ModuleType
from typing import Any, get_origin, get_type_hints

from sqlalchemy import __version__, exc, types
from sqlalchemy.dialects.postgresql import INTERVAL
from sqlalchemy.engine import URL, Connection, default

import consentry.dbapi
from consentry.contracts.column_types import unite_types
from consentry.dbapi.compiler import Compiler, Preparer, TypeCompiler, parse_type
from consentry.dbapi.errors import OperationalError, translate_errors
from consentry.dbapi.floats import CATALOG_TYPE_KEY
from consentry.model.documents import load_document
from consentry.wire.contract import ContractDraft

_ALLIANCE = "alliance"

_Tables = dict[str, dict[str, str]]  # Column types, by table and column name


class Dialect(default.DefaultDialect):
    name = driver = "consentry"
    statement_compiler = Compiler
    type_compiler = TypeCompiler
    preparer = Preparer
    # Without a native type, SQLAlchemy sends a `timedelta` as a timestamp after 1970.
    colspecs = {types.Interval: INTERVAL}  # noqa: RUF012
    default_schema_name = _ALLIANCE
    div_is_floordiv = False
    supports_native_boolean = supports_native_decimal = True
    # Under SQLAlchemy 1.4, `Compiler` reads the values of an `IN` list that contains None.
    supports_statement_cache = not __version__.startswith("1.")
    _backslash_escapes = False  # The PostgreSQL compiler reads it.

    def __init__(self, **options: Any) -> None:
        options["paramstyle"] = "named"  # So that officers and rules see the parameters' names
        super().__init__(**options)

    @classmethod
    def import_dbapi(cls) -> ModuleType:
        return consentry.dbapi

    dbapi = import_dbapi  # type: ignore[assignment]  # Its name in SQLAlchemy 1.4

    def create_connect_args(self, url: URL) -> tuple[list[Any], dict[str, Any]]:
        if url.username or url.password or url.host or url.port or url.database:
            raise exc.ArgumentError("expected consentry://?profile=FILE&purpose=NAME&owners=A,B")
        return [], {  # `url.normalized_query` raises in SQLAlchemy 2.0.0.
            name: _parse_option(name, [value] if isinstance(value, str) else value)
            for name, value in url.query.items()
        }

    def _get_default_schema_name(self, connection: Connection) -> str:
        return _ALLIANCE

    def do_ping(self, dbapi_connection: Any) -> bool:
        with translate_errors():
            dbapi_connection.get_client().get_user()
        return True

    def get_schema_names(self, connection: Connection, **options: Any) -> list[str]:
        return [_ALLIANCE, *connection.connection.fields["owners"]]

    def get_table_names(
        self, connection: Connection, schema: str | None = None, **options: Any
    ) -> list[str]:
        return sorted(self._get_tables(connection, schema, **options))

    def has_table(
        self, connection: Connection, table_name: str, schema: str | None = None, **options: Any
    ) -> bool:
        # pandas passes whole statements, which must not fail while an owner is unreachable.
        return table_name.isidentifier() and table_name.lower() in self.get_table_names(
            connection, schema, **options
        )

    def get_columns(
        self, connection: Connection, table_name: str, schema: str | None = None, **options: Any
    ) -> list[Any]:
        tables = self._get_tables(connection, schema, **options)
        if table_name.lower() not in tables:
            raise exc.NoSuchTableError(f"{schema or _ALLIANCE}.{table_name}")
        return [
            {
                "name": name,
                "type": parse_type(type_name),
                "nullable": True,
                "default": None,
                "info": {CATALOG_TYPE_KEY: type_name},
            }
            for name, type_name in tables[table_name.lower()].items()
        ]

    def get_pk_constraint(self, *arguments: Any, **options: Any) -> Any:
        return {"constrained_columns": [], "name": None}

    def _list_no_objects(self, *arguments: Any, **options: Any) -> list[Any]:
        return []

    get_view_names = get_foreign_keys = get_indexes = _list_no_objects

    def _get_tables(self, connection: Connection, schema: str | None, **options: Any) -> _Tables:
        cache: dict[object, _Tables] = options.get("info_cache", {})  # Of one inspector
        if schema not in cache:
            cache[schema] = self._read_tables(connection, schema)
        return cache[schema]

    def _read_tables(self, connection: Connection, schema: str | None) -> _Tables:
        owners, schema = connection.connection.fields["owners"], (schema or _ALLIANCE).lower()
        if not (members := [name for name in owners if schema in (name, _ALLIANCE)]):
            return {}
        with translate_errors():
            catalogs = connection.connection.get_client().list_catalogs(members)
        if catalogs.unavailable_members:
            raise OperationalError(f"no catalog from {', '.join(catalogs.unavailable_members)}")
        by_owner = [
            {
                table.name: {item.name: item.type for item in table.columns}
                for table in catalog.tables
            }
            for catalog in catalogs
        ]
        if schema != _ALLIANCE:
            return by_owner[0]
        return {
            name: _unite_columns([tables[name] for tables in by_owner])
            for name in by_owner[0]
            if all(name in tables for tables in by_owner)
        }


def _unite_columns(by_owner: list[dict[str, str]]) -> dict[str, str]:
    """Return the columns of `alliance.<table>` that a statement can read."""
    folded = [{name.lower(): value for name, value in columns.items()} for columns in by_owner]
    return {
        name: type_name
        for name in by_owner[0]
        if all(name.lower() in columns for columns in folded)
        and (type_name := unite_types(columns[name.lower()] for columns in folded))
    } | {"_owner": "VARCHAR"}


def _parse_option(name: str, texts: Sequence[str]) -> Any:
    """A list has commas, text stays text, and any other value is YAML."""
    field_type = get_type_hints(ContractDraft).get(name, str)
    if get_origin(field_type) is tuple:
        return [item.strip() for text in texts for item in text.split(",")]
    if len(texts) > 1:
        raise exc.ArgumentError(f"the URL has {len(texts)} values for {name!r}")
    if name == "timeout_seconds":
        return float(texts[0])
    if field_type in (str, str | None):
        return texts[0]
    return load_document(f"{name}: {texts[0]}")[name]
