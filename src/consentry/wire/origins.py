"""Names the contracts from which a stored object derives."""

from consentry.model.encoding import compute_digest


def get_origin_id(contract_id: str) -> str:
    """Return the opaque name of an origin contract in attempts and permits."""
    return compute_digest(("origin", contract_id))
