"""Changes every cell that a contract's flows do not cover."""

import re
from typing import NamedTuple

import pyarrow

from consentry.model.sql import quote_identifier
from tests.differential.datasets import OWNERS
from tests.differential.reference import select_parameters


class Flow(NamedTuple):
    owner: str
    table: str
    columns: tuple[str, ...]
    row_filter: str | None


class Run(NamedTuple):
    table: pyarrow.Table
    flows: list[Flow] = ()
    releases: list = ()  # Equal if the same bytes left the owners
    is_mode_used: bool = True  # False if the product chose a plain run instead
    mode: str = ""  # If it is reported under another mode than the requested one


def write_changed_parts(connection, table, paths, other_paths, flows, parameters, directory):
    """Return parts that have the cells of `paths` where `flows` cover them, else `other_paths`'.

    A flow covers the columns of its filter, and its own columns in the rows that pass the filter.
    """
    changed_paths = {owner: [] for owner in OWNERS}
    for owner in OWNERS:
        own_flows = [flow for flow in flows if (flow.owner, flow.table) == (owner, table.name)]
        items = [_format_column(name, own_flows) for name in table.column_names]
        for path, other_path in zip(paths[owner], other_paths[owner], strict=True):
            changed_path = directory / f"changed_{path.name}"
            sql = (
                f"SELECT {', '.join(items)} FROM (SELECT *, '{owner}' AS _owner FROM '{path}') "
                f"POSITIONAL JOIN (SELECT other FROM '{other_path}' AS other)"
            )
            values = select_parameters(sql, parameters | {"_owner": owner})
            # In a dictionary, every NaN gets the sign of the first, which may be a changed cell.
            options = "DICTIONARY_SIZE_LIMIT 0"
            connection.execute(f"COPY ({sql}) TO '{changed_path}' ({options})", values)
            changed_paths[owner].append(changed_path)
    return changed_paths


def _format_column(name, flows):
    column = quote_identifier(name)
    pattern = rf"(?<![\w$]){re.escape(name)}\b|{re.escape(column)}"
    if any(re.search(pattern, flow.row_filter or "") for flow in flows):
        return column
    filters = [f"({flow.row_filter or 'true'})" for flow in flows if name in flow.columns]
    condition = " OR ".join(filters) or "false"
    return f"CASE WHEN {condition} THEN {column} ELSE other.{column} END AS {column}"
