"""The hashes by which a policy names a query or a function."""

import re
from collections.abc import Sequence

from consentry.model.column_types import strip_type_width
from consentry.model.contract import Contract
from consentry.model.encoding import compute_digest
from consentry.model.plan import ColumnUsage, PlanRequest
from consentry.model.sql import normalize_tokens, quote_identifier

_HASH_FORMAT_VERSION = 1
_TEXT_PREFIX_LENGTH = 32
_UNNAMED_READ = re.compile(r" (?:natural|columns|pivot|pivot_wider) ")
_STRUCT_EXPANSION = re.compile(r" (?:unnest|unlist|\. \*) ")  # Turns fields into columns


def get_function_hash(contract: Contract) -> str | None:
    """Return the hash of the function's name and module source, if there is a function."""
    if (function := contract.function) is None:
        return None
    return compute_digest(("function", _HASH_FORMAT_VERSION, function.name, function.source))


def get_template_hash(contract: Contract) -> str:
    """Return a prefix of the text hash, then a digest that adds the columns that names can bind to.

    A name binds differently only if a table gains or loses a column of that name. Another type
    can change an operator: `//` truncates only integers.
    """
    text_hash = compute_text_hash(contract)
    columns = _list_bindable_columns(contract.computation, contract.plan.column_usage)
    digest = compute_digest((text_hash, columns))
    return text_hash[:_TEXT_PREFIX_LENGTH] + digest[_TEXT_PREFIX_LENGTH:]


def has_same_text(template_hash: str, other_hash: str) -> bool:
    """Return whether two template hashes differ at most in their columns."""
    return template_hash[:_TEXT_PREFIX_LENGTH] == other_hash[:_TEXT_PREFIX_LENGTH]


def compute_text_hash(contract: Contract) -> str:
    """Return the hash of the statements, function, saved steps and shared join keys.

    Parameter values, owners and whitespace around a statement do not affect it. Up to 0.4.0, this
    was the template hash, so policies may contain it.
    """
    computation = contract.computation
    key_names = [name.lower() for name in computation.shared_join_keys]
    return compute_digest(
        (
            "template",
            _HASH_FORMAT_VERSION,
            sorted((name, statement.strip(" \t\r\n")) for name, statement in computation.queries),
            get_function_hash(contract),
            sorted(computation.saved_steps),
            *key_names,
        )
    )


def _list_bindable_columns(
    computation: PlanRequest, column_usage: Sequence[ColumnUsage]
) -> list[tuple[str, ...]]:
    """Return the sorted (schema, table, column, type) of each named column.

    A name does not count after `AS`, a schema, or the name or alias of another table. A column of
    an `alliance.` table also counts if it is used without its name, as by `*`.
    """
    used = {(item.table, item.column) for item in column_usage if item.uses and not item.owner}
    tokens = "".join(normalize_tokens(sql) for _, sql in computation.queries)
    tables = {(table.owner or "alliance", table.table): table for table in computation.tables}
    aliases = {
        key: {key[1], *re.findall(rf" {re.escape(' . '.join(key))}(?= (?:as )?(\w+) )", tokens)}
        for key in tables
    }
    qualifiers = {schema for schema, _ in tables}.union(*aliases.values())
    has_unnamed_read = _UNNAMED_READ.search(tokens)
    has_expansion = bool(_STRUCT_EXPANSION.search(tokens))
    columns: list[tuple[str, ...]] = []
    for key, table in tables.items():
        prefixes = ["as", *(re.escape(f"{name} .") for name in sorted(qualifiers - aliases[key]))]
        # Without its leading space, the token after a prefix matches no name.
        names = re.sub(rf"(?<= )({'|'.join(prefixes)}) ", r"\1.", tokens)
        columns += [
            (
                *key,
                column.name.encode().lower().decode(),  # DuckDB folds only ASCII letters
                _format_type(column.type, has_expansion),
            )
            for column in table.columns
            if has_unnamed_read
            or (not table.owner and (table.table, column.name) in used)
            or f" {quote_identifier(column.name.lower())} " in names
            or normalize_tokens.__wrapped__(column.name) in names  # Keeps statements in the cache
        ]
    return sorted(columns)


def _format_type(type_name: str, has_expansion: bool) -> str:
    """The fields of a STRUCT count only if `has_expansion`."""
    is_omitted = type_name.startswith("STRUCT") and not has_expansion
    return "" if is_omitted else strip_type_width(type_name)
