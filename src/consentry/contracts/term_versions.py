"""The lowest protocol version that understands all terms of a contract."""

import msgspec

from consentry.wire.contract import Contract

# The terms that were added after `CONTRACT_FORMAT_VERSION`. A key is the path of a field in the
# encoded contract, without list indexes, such as "plan.fragments.tokens". A contract has the term
# if it encodes that field, so the field's struct needs `omit_defaults`.
TERM_VERSIONS: dict[str, int] = {}


def find_later_terms(contract: Contract, version: int) -> dict[str, int]:
    """Return the entries of `TERM_VERSIONS` that `contract` has and that `version` lacks."""
    terms = {path: number for path, number in TERM_VERSIONS.items() if number > version}
    fields = msgspec.to_builtins(contract) if terms else None
    return {path: number for path, number in terms.items() if _has_path(fields, path)}


def compute_required_version(contract: Contract) -> int:
    terms = find_later_terms(contract, contract.format_version)
    return max(terms.values(), default=contract.format_version)


def _has_path(value: object, path: str) -> bool:
    if isinstance(value, list | tuple):
        return any(_has_path(item, path) for item in value)
    name, _, rest = path.partition(".")
    return isinstance(value, dict) and name in value and (not rest or _has_path(value[name], rest))
