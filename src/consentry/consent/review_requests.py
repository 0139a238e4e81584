"""One answer for all copies of an officer's request to approve or reject.

A client repeats a request at a second node when the first is silent. The checks that precede a
decision depend on time: the contract may arrive, a scope may be reinstated, and the policy may
change. Without agreement, one copy could be refused and the other take effect later.
"""

from collections.abc import Awaitable

from msgspec import Struct

from consentry.consent.resources import Resources
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import ConsentryError, ErrorInfo, UnavailableError
from consentry.model.records import DecisionRecord


class CheckResult(Struct, frozen=True):
    """The result of the checks that a request passed."""

    decision: DecisionRecord  # The recorded decision if `is_recorded`, else the proposed one
    is_recorded: bool = False
    required_officers: int = 1


async def check_once(
    resources: Resources, request_identity: object, checks: Awaitable[CheckResult]
) -> CheckResult:
    """Return or raise the outcome of `checks` that the ledger chose for `request_identity`.

    `checks` must not write. A `request_identity` of None means that the request has no copies.
    """
    if request_identity is None:
        return await checks
    outcome: tuple[CheckResult | None, ErrorInfo | None]
    try:
        outcome = await checks, None
    except UnavailableError:
        raise
    except ConsentryError as error:
        outcome = None, error.to_info()
    key = f"review_request/{compute_digest(request_identity)}"
    (chosen,) = await resources.ledger.decide([resources.create_record(key, outcome)])
    check_result, refusal = decode(chosen.value, tuple[CheckResult | None, ErrorInfo | None])
    if refusal is not None:
        raise ConsentryError.from_info(refusal)
    assert check_result is not None
    return check_result
