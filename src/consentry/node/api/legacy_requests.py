"""The outcomes that releases up to 0.4.0 stored under idempotency keys, which still bind.

A node has every such record, because it merges its peers' records before it serves.
"""

from consentry.ledger.interface import Ledger
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import ConsentryError, ErrorInfo
from consentry.wire.consent import Scope
from consentry.wire.records import ScopeGeneration


def check_review_request(ledger: Ledger, identity: tuple[str | None, str, str, object]) -> None:
    """Raise the refusal of (idempotency key, user, contract id, conditions or reason), if any."""
    if identity[0] and (record := ledger.get_local(f"review_request/{compute_digest(identity)}")):
        _, refusal = decode(record.value, tuple[object, ErrorInfo | None])
        if refusal is not None:
            raise ConsentryError.from_info(refusal)


def find_revoked_generation(
    ledger: Ledger, scope: Scope, idempotency_key: str | None
) -> ScopeGeneration | None:
    """Return the generation that a revocation with `idempotency_key` has revoked, if any."""
    name = scope.name.strip()
    stored_scope = Scope(scope.kind, name if scope.kind in ("purpose", "rule") else name.lower())
    key = f"revocation_request/{compute_digest((stored_scope, idempotency_key))}"
    if record := ledger.get_local(f"{key}/first") or ledger.get_local(key):
        target = decode(record.value, ScopeGeneration)
        return target if ledger.get_local(target.revocation_key) else None
    return None
