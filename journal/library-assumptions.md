# Assumptions about libraries and standards

The code was read against the documentation or source of what it relies on. This entry covers the
API and the client. [The ledger](ledger.md), [the transport](transport.md), [streams](streams.md) and
[the sandbox](sandbox.md) record their own checks.

## OpenID Connect

The unit tests use a provider that was written with the client, so both could share a mistake. The
sign-in was therefore also run against `oidc-provider-mock` 0.3.4, which is built on Authlib 1.6.12,
with a registered client and a required nonce.

| Assumption | Source | Finding |
|---|---|---|
| A provider accepts the client secret in the form | RFC 6749, section 2.3.1 | **Wrong.** Only HTTP Basic is mandatory, and it is the default of a registration. The independent provider answered 401. With Basic the sign-in succeeds |
| The scopes `openid profile email` yield the roles claim | OpenID Connect Core, section 5.4 | **Not guaranteed.** They cover only the standard claims. `scopes` is now a setting |
| With a `PyJWK`, the token's `alg` cannot select another kind of key | `jwt/api_jws.py` of PyJWT 2.16 | Holds. The key's type binds the algorithm, and `alg` must also be in the allowed list |
| The issuer in the discovery document must equal the configured one | OpenID Connect Discovery, section 4.3 | Checked by the code |

No commercial provider was tried.
