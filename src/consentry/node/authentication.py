"""API tokens. The ledger stores their hashes and their revocations."""

import asyncio
import hashlib
import hmac
import secrets
import time
from base64 import urlsafe_b64encode
from collections.abc import Iterable, Mapping, Sequence
from contextlib import nullcontext
from itertools import chain
from pathlib import Path

import msgspec

from consentry.ledger.intents import Intents, Write
from consentry.ledger.interface import Ledger, Record
from consentry.ledger.requests import UNRECORDED, ExpiredTokenError, RequestOutcome
from consentry.model.encoding import decode, encode
from consentry.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)
from consentry.model.files import read_versioned_file, write_versioned_file
from consentry.model.identity import Role, User
from consentry.runtime.environment import Environment
from consentry.runtime.rate_limit import RateLimiter
from consentry.wire.api import IssuedToken, TokenInfo
from consentry.wire.records import AUDIT_TOPIC, EventRecord

TOKEN_PREFIX = "cst_"
TOKEN_VALID_SECONDS_MAX = 366 * 86400.0
BOOTSTRAP_FILE_NAME = "bootstrap_tokens.json"
TOKEN_TOPIC = "token"
SESSION_CREATOR = "oidc"  # The `created_by` of a token from a sign-in to the console
SESSION_SECONDS = 8 * 3600.0

# A node trusts a majority read of a token for this long, and `revoke_token` waits as long.
LEASE_SECONDS = 2.0
OPTIONAL_READ_TIMEOUT_SECONDS = 0.5
UNKNOWN_TOKENS_PER_SECOND = 100

_TOKEN_ID_LENGTH = 32


class _BootstrapFile(msgspec.Struct, frozen=True):
    tokens: list[TokenInfo]


def get_token_id(token: str) -> str:
    """Return the first 128 bits of the SHA-256 of `token`. They identify and verify it."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()[:_TOKEN_ID_LENGTH]


def is_session_token(info: TokenInfo) -> bool:
    """An admin may have the name `SESSION_CREATOR`, so the validity counts too."""
    return (
        info.created_by == SESSION_CREATOR and info.expires_at <= info.created_at + SESSION_SECONDS
    )


def _generate_secret() -> str:
    return TOKEN_PREFIX + secrets.token_urlsafe(32)


def _derive_secret(credential: str, salt: bytes) -> str:
    digest = hmac.digest(credential.encode(), salt, "sha256")
    return TOKEN_PREFIX + urlsafe_b64encode(digest).decode().rstrip("=")


def _describe_token(
    token: str,
    user: str,
    roles: Iterable[Role],
    created_by: str,
    created_at: float,
    valid_seconds: float,
) -> IssuedToken:
    info = TokenInfo(
        token_id=get_token_id(token),
        user=user,
        roles=tuple(sorted(set(roles))),
        created_by=created_by,
        created_at=created_at,
        expires_at=created_at + valid_seconds,
    )
    return IssuedToken(token, info)


def create_bootstrap_tokens(
    node_directories: Iterable[Path], users: Mapping[str, Iterable[Role]]
) -> dict[str, str]:
    """Return a token for each of `users`. The nodes accept them from their next start."""
    tokens = {user: _generate_secret() for user in users}
    infos = [_describe_bootstrap_token(tokens[user], user, roles) for user, roles in users.items()]
    for directory in node_directories:
        _add_bootstrap_tokens(directory, infos)
    return tokens


def add_admin_token(directory: Path, token: str) -> None:
    """Let the node in `directory` accept `token`, unless its ledger has a record of that token."""
    _add_bootstrap_tokens(directory, [_describe_bootstrap_token(token, "admin", ["admin"])])


def copy_bootstrap_tokens(sources: Iterable[Path], destination: Path) -> None:
    """Copy the first valid token file of `sources`. Raise if there are only invalid ones."""
    errors = []
    for source in sources:
        try:
            if tokens := _read_bootstrap_tokens(source):
                return _add_bootstrap_tokens(destination, tokens)
        except InvalidRequestError as error:
            errors.append(error)
    if errors:
        raise errors[0]


def _describe_bootstrap_token(token: str, user: str, roles: Iterable[Role]) -> TokenInfo:
    now = time.time()
    return _describe_token(token, user, roles, "bootstrap", now, TOKEN_VALID_SECONDS_MAX).info


def _add_bootstrap_tokens(directory: Path, infos: list[TokenInfo]) -> None:
    tokens = _read_bootstrap_tokens(directory) + infos
    write_versioned_file(directory / BOOTSTRAP_FILE_NAME, _BootstrapFile(tokens))


def _read_bootstrap_tokens(directory: Path) -> list[TokenInfo]:
    path = directory / BOOTSTRAP_FILE_NAME
    return read_versioned_file(path, _BootstrapFile).tokens if path.exists() else []


def _get_keys(token_id: str) -> tuple[str, str]:
    """Return the keys of the token and of its revocation, which is an audit event."""
    return f"{TOKEN_TOPIC}/{token_id}", f"event/token_revoked.{token_id}"


def _create_event(kind: str, user: str, event_time: float, info: TokenInfo) -> Record:
    details = {
        "token_id": info.token_id,
        "token_user": info.user,
        "roles": info.roles,
        "expires_at": info.expires_at,
    }
    value = encode(EventRecord(kind, user, details))
    return Record(f"event/{kind}.{info.token_id}", value, event_time, topic=AUDIT_TOPIC)


def _create_records(info: TokenInfo) -> list[Record]:
    return [
        Record(_get_keys(info.token_id)[0], encode(info), info.created_at, topic=TOKEN_TOPIC),
        _create_event("token_created", info.created_by, info.created_at, info),
    ]


class TokenStore:
    def __init__(self, environment: Environment, ledger: Ledger, directory: Path) -> None:
        self._environment = environment
        self._ledger = ledger
        self._bootstrap_tokens = {info.token_id: info for info in _read_bootstrap_tokens(directory)}
        self._leases: dict[str, tuple[TokenInfo, float]] = {}  # token_id -> (info, end)
        self._unknown_token_limiter = RateLimiter(UNKNOWN_TOKENS_PER_SECOND)

    async def publish_bootstrap_tokens(self) -> None:
        """Append the provisioned tokens, so that a replacement node accepts them too."""
        await self._ledger.wait_until_active()
        records = chain.from_iterable(map(_create_records, self._bootstrap_tokens.values()))
        missing = [record for record in records if self._ledger.get_local(record.key) is None]
        while missing:
            try:
                return await self._ledger.append(missing)
            except UnavailableError:
                await asyncio.sleep(1)

    async def authenticate(self, token: str, *, needs_quorum: bool = True) -> User:
        """Without `needs_quorum`, the local replica decides if no majority answers promptly."""
        token_id = get_token_id(token)
        info: TokenInfo | None
        lease = self._leases.get(token_id)
        if lease is not None and asyncio.get_running_loop().time() < lease[1]:
            info = lease[0]
        else:
            try:
                async with asyncio.timeout(None if needs_quorum else OPTIONAL_READ_TIMEOUT_SECONDS):
                    info = await self._renew_lease(token_id)
            except (UnavailableError, TimeoutError):
                info = self._get_local_token(token_id)
                if needs_quorum or info is None:
                    raise UnavailableError(
                        f"node {self._environment.node} cannot verify the token without a "
                        "majority of its member's nodes"
                    ) from None
        if info is None:
            raise AuthenticationError("the token is unknown to this member")
        if info.revoked_at is not None:
            raise AuthenticationError("the token was revoked; ask an admin for a new one")
        if self._environment.get_time() >= info.expires_at:
            raise ExpiredTokenError("the token has expired; ask an admin for a new one")
        return User(info.user, frozenset(info.roles))

    async def _renew_lease(self, token_id: str) -> TokenInfo | None:
        lease = self._leases.get(token_id)
        known = lease[0] if lease else self._get_local_token(token_id)
        if known is None:
            self._unknown_token_limiter.acquire("unknown tokens")
        lease_end = asyncio.get_running_loop().time() + LEASE_SECONDS
        may_revoke = known is not None and "officer" in known.roles
        with self._ledger.expedite_operations() if may_revoke else nullcontext():
            info = await self._read_token(token_id)
        if info is not None:
            self._leases[token_id] = (info, lease_end)
        return info

    async def _read_token(self, token_id: str) -> TokenInfo | None:
        return next(iter(await self.read_tokens([token_id])), None)

    async def read_tokens(self, token_ids: Sequence[str]) -> list[TokenInfo]:
        """Return those of `token_ids` that exist, with their revocations, from a majority."""
        records = await self._ledger.read([key for item in token_ids for key in _get_keys(item)])
        infos = (self._decode_token(item, *map(records.get, _get_keys(item))) for item in token_ids)
        return [info for info in infos if info is not None]

    def _get_local_token(self, token_id: str) -> TokenInfo | None:
        return self._decode_token(token_id, *map(self._ledger.get_local, _get_keys(token_id)))

    def _decode_token(
        self, token_id: str, record: Record | None, revocation: Record | None
    ) -> TokenInfo | None:
        info = decode(record.value, TokenInfo) if record else self._bootstrap_tokens.get(token_id)
        if info is None or revocation is None:
            return info
        return msgspec.structs.replace(info, revoked_at=revocation.time)

    async def create_token(
        self,
        user: str,
        roles: Iterable[Role],
        created_by: str,
        valid_seconds: float,
        credential: str | None = None,
        outcome: RequestOutcome = UNRECORDED,
    ) -> IssuedToken:
        """The secret derives from the caller's `credential` and a random salt.

        All copies of a request thus return the same secret, although the ledger has only the salt.
        """
        key = credential or _generate_secret()

        async def draw_token() -> tuple[bytes, TokenInfo]:
            salt, now = secrets.token_bytes(32), self._environment.get_time()
            token = _derive_secret(key, salt)
            return salt, _describe_token(token, user, roles, created_by, now, valid_seconds).info

        salt, info = await outcome.decide_checks(draw_token, tuple[bytes, TokenInfo])
        if get_token_id(token := _derive_secret(key, salt)) != info.token_id:
            raise ConflictError(
                f"request_id was used with another bearer token, for token_id={info.token_id!r}"
            )
        record, event = _create_records(info)
        await outcome.authorize_write(Write((record,), (event,)))
        await self._ledger.append([record, event])
        return IssuedToken(token, info)

    async def list_tokens(self, cursor: tuple[float, str] | None, limit: int) -> list[TokenInfo]:
        """Return the tokens before `cursor`, a (created_at, token_id) pair, newest first."""
        records = await self._ledger.list_records(
            TOKEN_TOPIC,
            cursor=cursor and (cursor[0], _get_keys(cursor[1])[0]),
            limit=limit,
            is_descending=True,
        )
        infos = await asyncio.gather(
            *(self._read_token(record.key.partition("/")[2]) for record in records)
        )
        return [info for info in infos if info is not None]

    async def revoke_token(
        self, token_id: str, revoked_by: str, outcome: RequestOutcome = UNRECORDED
    ) -> TokenInfo:
        """Return once every lease on the token has ended, and none of its writes can follow."""

        async def create_revocation() -> Record:
            keys = _get_keys(token_id)
            record, revocation = map((await self._ledger.read(keys)).get, keys)
            if (info := self._decode_token(token_id, record, None)) is None:
                raise NotFoundError(f"token_id={token_id!r} does not exist")
            now = self._environment.get_time()
            return revocation or _create_event("token_revoked", revoked_by, now, info)

        await self._ledger.append([await outcome.commit_record(self._ledger, create_revocation)])
        info = await self._read_token(token_id)
        assert info is not None
        await asyncio.sleep(LEASE_SECONDS)
        await Intents(self._environment, self._ledger).settle_token_intents(token_id)
        return info
