"""Gives `polars.read_database` a result's types, which it would infer from the first 100 rows.

Polars has no public interface for that, and turns the later values of a struct field into NULL.
"""

import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import pyarrow

from consentry.client.frames import convert_to_polars
from consentry.dbapi.errors import NotSupportedError
from consentry.dbapi.types import TypeCode
from consentry.model.errors import InvalidRequestError


def register_with_polars() -> None:
    if module := sys.modules.get("polars.io.database._arrow_registry"):
        properties = {
            "fetch_all": "_fetch_polars_frames",
            "fetch_batches": "_fetch_polars_frames",
            "exact_batch_size": True,
            "repeat_batch_calls": False,
            "minimum_version": None,
        }
        module.ARROW_DRIVER_REGISTRY.setdefault("consentry", [properties])
    # Through SQLAlchemy, Polars reads Python rows and the cursor's description.
    executor: Any = sys.modules.get("polars.io.database._executor")
    parse = getattr(executor, "dtype_from_cursor_description", None)
    if parse is not None and getattr(parse, "func", None) is not _get_polars_type:
        executor.dtype_from_cursor_description = partial(_get_polars_type, parse)


def _get_polars_type(parse: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    """Call Polars' own `parse`, unless the last argument describes a column with a struct."""
    type_code = [*arguments, *options.values()][-1][0]
    parts = list(_iter_types(type_code.arrow_type)) if isinstance(type_code, TypeCode) else []
    if not any(map(pyarrow.types.is_struct, parts)):
        return parse(*arguments, **options)
    if any(map(pyarrow.types.is_map, parts)):
        raise NotSupportedError(
            f"Polars cannot read the maps of {type_code} through SQLAlchemy; pass it a connection "
            "from consentry.dbapi.connect"
        )
    column = pyarrow.chunked_array([], type_code.arrow_type)
    try:
        return convert_to_polars(pyarrow.table({"column": column})).dtypes[0]
    except InvalidRequestError as error:
        raise NotSupportedError(
            f"Polars cannot hold a column of type {type_code}; cast it in the SQL"
        ) from error


def _iter_types(arrow_type: pyarrow.DataType) -> Iterator[pyarrow.DataType]:
    yield arrow_type
    parent = arrow_type.field(0).type if pyarrow.types.is_map(arrow_type) else arrow_type
    for index in range(parent.num_fields):
        yield from _iter_types(parent.field(index).type)
