# A removal is no receipt

## Problem

The removal of a gateway's member closed its delivery permits after 3 s without an answer. A member that was only cut off could then finish a
download after an acknowledged revocation. The administrator saw a note in the output of `roster remove`, and the officer saw nothing.

## Options

To the issuer, a cut-off gateway and a destroyed one are identical, so no option stops that download.

| Option | Assessment |
|---|---|
| Wait for the gateway without limit | A member that is gone blocks the revocation forever |
| Let delivery permits expire | A gateway can pause between its check and its write, and every partition would end downloads |
| Wait until an officer abandons the named permits | Chosen. The role that relies on the acknowledgment accepts the exception, and the audit trail has it |

## Why it is as safe

`GATEWAY_ABANDONED` replaces `GATEWAY_REMOVED` in the same two rows, and requires that removal. So each permit closes later than before, or at the
same time. `tests/simulation/alliance/test_abandonment.py` has the cases and the mutation.

Removed owners and escrows still count as stopped. Neither can deliver a result without a gateway.

## Refusals during a roster wait

A fetch that waited for a roster entry used to request a real permit, so that an approver would record its refusal. That missed a dropped
escrow and added conditions, was skipped if the gateway's roster lacked the escrow, and could leave a permit that nobody could close. Now
`PreviewDeliveries.is_final` has every approver record its renewal, and grants nothing.

If the requester has removed an owner, an immediate refusal was considered. It would have to be final, although a removal can be undone.
The gateway asks the removed owner instead, as a revocation does.
