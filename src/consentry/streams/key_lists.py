"""Encodes the distinct keys that a statement selects."""

from consentry.ir.plan import JOIN_KEY_COUNT_MAX
from consentry.workers.interface import JOIN_KEY_BYTES_MAX, JoinKeys


def format_key_list_sql(keys_sql: str) -> str:
    """Return a query for the arguments of `create_join_keys`."""
    # Sorted, because the order of the keys would disclose the owner of each.
    texts = "coalesce(list(key::VARCHAR ORDER BY key), [])"
    return f"SELECT encode(to_json({texts})::VARCHAR), count(*) FROM ({keys_sql})"


def create_join_keys(data: bytes, key_count: int) -> JoinKeys | None:
    """Return None past `JOIN_KEY_COUNT_MAX` or `JOIN_KEY_BYTES_MAX`."""
    is_bounded = key_count <= JOIN_KEY_COUNT_MAX and len(data) <= JOIN_KEY_BYTES_MAX
    return JoinKeys(data, key_count) if is_bounded else None
