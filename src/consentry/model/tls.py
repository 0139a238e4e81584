"""The TLS settings that nodes and clients share."""

import ssl


def create_tls_context(*, is_server: bool) -> ssl.SSLContext:
    """Return a TLS 1.3 context that trusts no CA yet."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    if ssl.OPENSSL_VERSION_INFO < (3, 5):  # Later versions default to a post-quantum group
        # Matches the certificates' strength. A system default of P-384 triples the CPU cost.
        context.set_ecdh_curve("prime256v1")
    return context
