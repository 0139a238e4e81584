"""Decides whether the user of a schedule is still an analyst, without reading all tokens."""

from collections import defaultdict
from collections.abc import Callable

from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import compute_digest, decode, encode
from consentry.node.authentication import TOKEN_TOPIC, TokenStore, is_session_token
from consentry.runtime.environment import Environment
from consentry.runtime.shared_operation import SharedOperation
from consentry.runtime.tasks import TaskSet
from consentry.wire.api import TokenInfo
from consentry.wire.records import get_sequence_key

# A record has the time of its request's checks, and may be stored later. One that is later than
# this is indexed once it reaches the local replica.
_WRITE_DELAY_SECONDS = 60.0
# A contract is dated just after its token was accepted, and by another node than the token.
_SUBMISSION_MARGIN_SECONDS = 5.0


class AnalystTokens:
    """Indexes the tokens by user. One listing fills the index, and later ones read only its end."""

    def __init__(self, environment: Environment, ledger: Ledger, tokens: TokenStore) -> None:
        self._environment = environment
        self._ledger = ledger
        self._tokens = tokens
        self._index: dict[str, dict[str, TokenInfo]] = defaultdict(dict)  # By user and token id
        self._sign_in_times: dict[str, float] = {}  # By user: of the latest analyst session
        self._cursor: tuple[float, str] | None = None
        self._listing = SharedOperation(TaskSet(), self._list_new_tokens)
        ledger.add_listener(f"{TOKEN_TOPIC}/", self._add_token)

    async def is_analyst(self, user: str, since: float) -> bool:
        """Return whether `user` has a valid analyst token, or has had OIDC access since `since`.

        A user without an API token at `since` has it until `end_oidc_access`.
        """
        if await self._has_api_token(user):
            return True
        ended_at = await self._read_oidc_end(user)
        if await self._has_session(user, ended_at):
            return True
        if ended_at >= max(since, self._sign_in_times.get(user, 0.0)):
            return False
        start, end = since - _SUBMISSION_MARGIN_SECONDS, since + _SUBMISSION_MARGIN_SECONDS
        api_token_ids = [
            item.token_id
            for item in self._index[user].values()
            if not is_session_token(item) and item.created_at <= end and start < item.expires_at
        ]
        infos = await self._tokens.read_tokens(api_token_ids) if api_token_ids else []
        return all(item.revoked_at is not None and item.revoked_at <= start for item in infos)

    async def end_oidc_access(self, user: str, since: float, *, is_role_lost: bool) -> bool:
        """Record the end for the schedules up to `since`. Return whether a token remains valid.

        Unless `is_role_lost`, a valid session keeps the access. An API token has its own role.
        """
        await self._listing.join_next_run()
        ended_at = await self._read_oidc_end(user)
        if not is_role_lost and await self._has_session(user, ended_at):
            return True
        if ended_at < (started_at := max(since, self._sign_in_times.get(user, 0.0))):
            now = max(self._environment.get_time(), started_at)  # Another node's clock dated that.
            key = get_sequence_key(_get_oidc_end_prefix(user), int(now * 1000))
            await self._ledger.append([Record(key, encode(None), now)])
        return await self._has_api_token(user)

    async def _read_oidc_end(self, user: str) -> float:
        """Return the time of the latest `end_oidc_access` of `user`, or 0."""
        prefix = _get_oidc_end_prefix(user)
        record = (await self._ledger.read_last([prefix])).get(prefix)
        return 0.0 if record is None else record.time

    async def _has_api_token(self, user: str) -> bool:
        """The index is complete after a result of False."""
        if await self._has_valid_token(user, lambda item: not is_session_token(item)):
            return True
        await self._listing.join_next_run()
        return await self._has_valid_token(user, lambda item: not is_session_token(item))

    async def _has_session(self, user: str, created_after: float) -> bool:
        return await self._has_valid_token(
            user, lambda item: is_session_token(item) and item.created_at > created_after
        )

    async def _has_valid_token(self, user: str, predicate: Callable[[TokenInfo], bool]) -> bool:
        known, now = self._index[user], self._environment.get_time()
        for info in [item for item in known.values() if _is_ended_session(item, now)]:
            del known[info.token_id]
        token_ids = [
            key for key, item in known.items() if now < item.expires_at and predicate(item)
        ]
        infos = await self._tokens.read_tokens(token_ids) if token_ids else []
        return any(item.revoked_at is None for item in infos)

    async def _list_new_tokens(self) -> None:
        """Add the tokens that have yet to reach this replica."""
        started_at, cursor = self._environment.get_time(), self._cursor
        while page := await self._ledger.list_records(TOKEN_TOPIC, cursor=cursor):
            for record in page:
                self._add_token(record)
            cursor = page[-1].time, page[-1].key
        self._cursor = started_at - _WRITE_DELAY_SECONDS, ""

    def _add_token(self, record: Record) -> None:
        info = decode(record.value, TokenInfo)
        if "analyst" not in info.roles:
            return
        if is_session_token(info) and info.created_at > self._sign_in_times.get(info.user, 0.0):
            self._sign_in_times[info.user] = info.created_at
        if not _is_ended_session(info, self._environment.get_time()):
            self._index[info.user][info.token_id] = info


def _get_oidc_end_prefix(user: str) -> str:
    return f"oidc_end/{compute_digest(user)}/"  # A user name may contain "/".


def _is_ended_session(info: TokenInfo, now: float) -> bool:
    return is_session_token(info) and info.expires_at <= now
