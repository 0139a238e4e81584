# A proxy can forward a result after an acknowledgment

A gateway can stop only the bytes on its own machine. A TCP proxy acknowledges them as the client would, and may buffer a whole result. One that passes TLS through adds nothing
by which a node could tell it from the client, so the node can neither recall those bytes nor refuse such connections.

Only the receiver can discard them, which Consentry's clients do with a [lease](../delivery-leases.md). For a client without one, such as curl, these remain:

| Option | Why not |
|---|---|
| Refuse every client without a lease | It ends plain HTTP downloads for all, with or without a proxy. A client can also renew a lease and ignore its end |
| Acknowledge only after the client's receipt | One dead client, or any use of curl, blocks a revocation for good |
| Encrypt the result, and send its key last | The proxy buffers the key too |
| Wait for a fixed time | A proxy can hold bytes for longer |

Between nodes, the buffered rows reach a trusted escrow, which delivers no result of them. `tests/integration/consent/test_proxies.py` tests the lease through real proxies.
