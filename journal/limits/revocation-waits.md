# A revocation can wait without limit for an unreachable node

In each case below, a dead node cannot be told from a paused one, and the paused one would send after it resumes. An
acknowledgment would break P2, while P5 allows the wait. The revocation is recorded meanwhile, so no new flow starts.

| It waits for | What could still move |
|---|---|
| A gateway that has result bytes, without its client's receipt | The chunks in its socket. No other node is an end of that connection |
| A majority of an escrow that failed during a fetch | A whole result, if the gateway presents its permits again. Only the escrow's fence bars that |
| An escrow node that is sending join keys | The keys, which an owner decrypts before it can refuse the request |
| After a restore, each node of the alliance, once | Anything under a forgotten permit, whose holder is unknown |

The wait ends when the node or its replacement starts, or its member is removed. A removed gateway also needs [an abandonment](../abandoned-permits.md). No promise is broken, so there is no expected failure.
