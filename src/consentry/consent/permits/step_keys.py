"""The keys of saved steps, which no escrow stores. See journal/saved-steps.md.

A step's key is the hash of one share from each approver of each of its origins. An approver sends
its share only with an execution permit that it has guarded under that origin, so once it has
recorded a revocation, no copy of the step can be decrypted again.
"""

from collections.abc import Iterable, Mapping

from consentry.consent.messages import PermitGrant
from consentry.model.encoding import compute_digest, encode
from consentry.protocol.releasing import Origin
from consentry.wire.consent import Attempt, Permit, get_origin_id
from consentry.wire.contract import Contract
from consentry.wire.saved_steps import StepUnavailableError
from consentry.wire.signing import Signer


def create_key_shares(
    signer: Signer, contract: Contract, attempt: Attempt, permit: Permit
) -> dict[str, bytes]:
    """Return, by origin id, the shares that accompany `permit`. A delivery gets none.

    Nor does a contract with an attached run, whose origins need not allow the reuse of their steps.
    """
    if attempt.kind != "execution" or contract.attached_runs:
        return {}
    own_ids = [get_origin_id(attempt.contract_id)] if contract.reuse else []
    return {
        origin_id: signer.derive_key(encode(("saved_step", attempt.escrow, origin_id)))
        for origin_id in (*permit.origin_ids, *own_ids)
    }


def derive_step_key(origins: Iterable[Origin], grants: Mapping[str, PermitGrant]) -> bytes:
    """Raises `StepUnavailableError` unless `grants` has every share."""
    names = sorted({(item.origin_id, name) for item in origins for name in item.approvers})
    try:
        shares = [grants[name].step_key_shares[origin_id] for origin_id, name in names]
    except KeyError:
        raise StepUnavailableError("a permit lacks its share of a saved step's key") from None
    return bytes.fromhex(compute_digest(shares))
