"""How long a client may accept result bytes that a proxy can still hold (P2).

A client checks its lease after it has received bytes, so a pause of any party can only make it
discard them. The gateway reports that it has stopped only once the lease has ended.
"""

LEASE_SECONDS = 3.0
# The lowest rate of a client's clock, relative to that of its gateway
CLOCK_RATE_MIN = 0.95
# By the gateway's clock, from a grant to its expiry. At least `LEASE_SECONDS / CLOCK_RATE_MIN`.
LEASE_WAIT_SECONDS = 3.2


def compute_lease_seconds(received_at: float, granted_at: float) -> float:
    """Return a lease's duration, which the client counts from before it sent its request.

    Both times are the gateway's. The request was sent before `received_at`, so no delay on the way
    extends the lease beyond `granted_at + LEASE_WAIT_SECONDS`.
    """
    return (granted_at - received_at) * CLOCK_RATE_MIN + LEASE_SECONDS
