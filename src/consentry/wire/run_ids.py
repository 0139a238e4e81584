"""The run ids that an idempotency key can have."""

from collections.abc import Iterator

from consentry.model.encoding import compute_digest


def iter_run_ids(member: str, user_name: str, idempotency_key: str, count: int) -> Iterator[str]:
    """Yield `count` ids. A submission takes the first for which no refusal is recorded."""
    identity = (member, user_name, idempotency_key)
    for index in range(count):
        yield f"{member}.{compute_digest((*identity, index) if index else identity)[:24]}"
