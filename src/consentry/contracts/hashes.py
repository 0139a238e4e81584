"""The hashes by which a policy names a query or a function."""

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import chain, combinations, islice

from consentry.ir.plan import PlanRequest
from consentry.ir.tokens import format_column_name
from consentry.model.encoding import compute_digest
from consentry.wire.contract import Contract

_HASH_FORMAT_VERSION = 1
_TEXT_PREFIX_LENGTH = 32
_TEMPLATE_HASH = re.compile(r"[0-9a-f]{64}")
_CANDIDATE_COUNT_MAX = 512  # All subsets of 9 columns
_CACHE_SIZE = 64


def get_function_hash(contract: Contract) -> str | None:
    """Return the hash of the function's name and module source, if there is a function."""
    if (function := contract.function) is None:
        return None
    return compute_digest(("function", _HASH_FORMAT_VERSION, function.name, function.source))


def get_template_hash(contract: Contract) -> str:
    """Return a prefix of the text hash, then a digest that adds all columns of the SQL's tables.

    Even a column that the SQL does not name can change the result: its index decides a positional
    read, and its type that of a UNION, where `//` truncates only integers.
    """
    text_hash = compute_text_hash(contract)
    columns = _list_columns(contract.computation)
    digest = compute_digest((text_hash, columns))
    return text_hash[:_TEXT_PREFIX_LENGTH] + digest[_TEXT_PREFIX_LENGTH:]


def has_same_text(template_hash: str, other_hash: str) -> bool:
    """Return whether two template hashes differ at most in their columns."""
    return template_hash[:_TEXT_PREFIX_LENGTH] == other_hash[:_TEXT_PREFIX_LENGTH]


def find_same_text_hashes(text: str, contract: Contract) -> list[str]:
    """Return the hashes in `text` that differ from the contract's at most in columns and tokens."""
    hashes = _TEMPLATE_HASH.findall(text)
    prefixes = _list_text_prefixes(contract) if hashes else ()
    return [item for item in hashes if item[:_TEXT_PREFIX_LENGTH] in prefixes]


def _list_text_prefixes(contract: Contract) -> frozenset[str]:
    names = {(item.table, item.column) for item in contract.flows.column_usage}
    names.update((f.table, name) for f in contract.flows.fragments for name in f.source_columns)
    columns = frozenset(format_column_name(*name) for name in names)
    tokenized_columns = frozenset(contract.computation.tokenized_columns)
    return _compute_text_prefixes(_list_text_terms(contract), tokenized_columns, columns)


@lru_cache(_CACHE_SIZE)
def _compute_text_prefixes(
    terms: tuple[object, ...], tokenized_columns: frozenset[str], columns: frozenset[str]
) -> frozenset[str]:
    """A hash does not show its tokenized columns, so this tries the sets nearest to the current."""
    candidates = {frozenset[str]()}
    for names in (sorted(tokenized_columns), sorted(columns | tokenized_columns)):
        changes = chain.from_iterable(combinations(names, n) for n in range(len(names) + 1))
        candidates.update(
            map(tokenized_columns.symmetric_difference, islice(changes, _CANDIDATE_COUNT_MAX))
        )
    return frozenset(
        _compute_text_digest(terms, sorted(item))[:_TEXT_PREFIX_LENGTH] for item in candidates
    )


def compute_text_hash(contract: Contract) -> str:
    """Return the hash of the statements, function, saved steps, shared keys, `deliver` and tokens.

    Parameter values, owners and whitespace around a statement do not affect it. Up to 0.4.0, this
    was the template hash. In a policy, it now counts as a hash of other columns.
    """
    return _compute_text_digest(_list_text_terms(contract), contract.computation.tokenized_columns)


def _list_text_terms(contract: Contract) -> tuple[object, ...]:
    computation = contract.computation
    return (
        "template",
        _HASH_FORMAT_VERSION,
        tuple(sorted((name, sql.strip(" \t\r\n")) for name, sql in computation.queries)),
        get_function_hash(contract),
        tuple(sorted(computation.saved_steps)),
        *(name.lower() for name in computation.shared_join_keys),
        *([contract.deliver] if contract.deliver else []),
    )


def _compute_text_digest(terms: tuple[object, ...], tokenized_columns: Sequence[str]) -> str:
    """Tokens can replace partial aggregates by rows, so a template must not ignore them."""
    return compute_digest((*terms, tokenized_columns) if tokenized_columns else terms)


def _list_columns(computation: PlanRequest) -> list[tuple[str, str, str, str]]:
    """Return the (schema, table, column, type) of every column, in each table's column order."""
    return [
        (table.owner or "alliance", table.table, column.name, column.type)
        for table in computation.tables
        for column in table.columns
    ]
