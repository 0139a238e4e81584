"""The hashes by which a policy names a query or a function."""

from consentry.model.contract import Contract
from consentry.model.encoding import compute_digest

_HASH_FORMAT_VERSION = 1


def get_function_hash(contract: Contract) -> str | None:
    """Return the hash of the function's name and module source, if there is a function."""
    if (function := contract.function) is None:
        return None
    return compute_digest(("function", _HASH_FORMAT_VERSION, function.name, function.source))


def get_template_hash(contract: Contract) -> str:
    """Return the hash of the statements, function, saved steps and shared join keys.

    Parameter values, owners and whitespace around a statement do not affect it.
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
