# A TCP proxy can forward result bytes after an acknowledged revocation

A proxy that passes TLS through acknowledges each byte as a client's machine would. To the gateway, two cases are identical: the
client's machine has the bytes and its program has not read them, or a proxy has them. A reset reaches neither buffer.

| Option | Why it fails |
|---|---|
| Close a delivery only on the client's receipt | One stalled client, or any use of curl, blocks the revocation without limit. A recipient could then keep every owner from getting an acknowledgment |
| Compare the addresses that both ends see | It also refuses NAT, and a plain HTTP client reports no address |
| Encrypt the result, and send its key last | The proxy buffers the key like any other byte |

None was built. The proxy belongs to the recipient's member, which has then received those bytes before the acknowledgment.

**Test:** `tests/integration/consent/test_proxy_limit.py`, an expected failure.
