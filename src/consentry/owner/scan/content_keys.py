"""Names what a fragment outputs for a part, so that runs with other parameters can share it.

A time window selects every row of the parts inside it. For such a part the window's comparisons
have no effect, so its key is that of the fragment without them.
"""

from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import Any

from consentry.dialect.database import Json, SqlError, parse_statements
from consentry.dialect.syntax import format_expression, iter_conjuncts, iter_nodes
from consentry.ir.plan import OWNER_COLUMN_NAME
from consentry.model.encoding import compute_digest
from consentry.owner.scan.proofs import prove_filter
from consentry.workers.interface import Scan

_SOURCE = "source"
_PROVABLE_CLASSES = ("COMPARISON", "BETWEEN")


def list_content_keys(scan: Scan, values: Mapping[str, Any]) -> list[str]:
    """Return a key for each part, or "" if the part's output depends on a parameter or join keys.

    Two scans with the same key for a part compute the same rows from it.
    """
    sql = scan.fragment.sql
    terms = _list_terms(sql)
    if scan.key_filter or terms is None or not _compute_key(sql, terms):
        return [""] * len(scan.parts)
    condition = " AND ".join(f"({term})" for term in sorted(terms)) or "true"
    proofs = prove_filter(f"SELECT count(*) FROM {_SOURCE} WHERE {condition}", scan, values)
    # An unproved term that is not one of `terms` could stand for any of them.
    return [
        _compute_key(sql, terms.difference(item.unproved_terms))
        if terms.issuperset(item.unproved_terms)
        else _compute_key(sql, frozenset())
        for item in proofs
    ]


@lru_cache(maxsize=256)
def _list_terms(sql: str) -> frozenset[str] | None:
    """Return the comparisons by which `sql` filters the table, or None if it is not understood."""
    try:
        (query,) = parse_statements(sql)
        definitions = (
            entry["value"]
            for node in iter_nodes(query)
            for entry in node.get("cte_map", {}).get("map", ())
            if entry["key"].lower() == _SOURCE
        )
        if not all(map(_preserves_columns, definitions)):
            return None
        return frozenset(
            format_expression(term)
            for node in _iter_table_reads(query)
            for term in iter_conjuncts(node["where_clause"])
            if term["class"] in _PROVABLE_CLASSES
        )
    except (SqlError, ValueError, RecursionError):
        return None


@lru_cache(maxsize=1024)
def _compute_key(sql: str, proved_terms: frozenset[str]) -> str:
    (query,) = parse_statements(sql)
    for node in list(_iter_table_reads(query)):
        terms = iter_conjuncts(node["where_clause"])
        node["where_clause"] = [t for t in terms if format_expression(t) not in proved_terms]
    for node in iter_nodes(query):
        if node.get("class") == "PARAMETER" and node["identifier"] != OWNER_COLUMN_NAME:
            return ""
        node.pop("query_location", None)
        node.pop("query_location_length", None)
    return compute_digest(repr(query))


def _iter_table_reads(query: Json) -> Iterator[Json]:
    return filter(_reads_table, iter_nodes(query))


def _reads_table(node: Json) -> bool:
    match node:
        case {"type": "SELECT_NODE", "from_table": {"table_name": name, "column_name_alias": []}}:
            return bool(name == _SOURCE)
    return False


def _preserves_columns(definition: Json) -> bool:
    """Return whether a CTE is `SELECT * FROM source`, with any filter."""
    node = definition["query_node"]
    if definition["aliases"] or not _reads_table(node):
        return False
    return [format_expression(item) for item in node["select_list"]] == ["*"]
