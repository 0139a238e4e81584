"""Decides whether the user of a schedule is still an analyst, without reading all tokens."""

from collections import defaultdict
from collections.abc import Iterable

from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import decode
from consentry.node.authentication import TOKEN_TOPIC, TokenStore, is_session_token
from consentry.runtime.environment import Environment
from consentry.runtime.shared_operation import SharedOperation
from consentry.runtime.tasks import TaskSet
from consentry.wire.api import TokenInfo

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
        self._cursor: tuple[float, str] | None = None
        self._listing = SharedOperation(TaskSet(), self._list_new_tokens)
        ledger.add_listener(f"{TOKEN_TOPIC}/", self._add_token)

    async def is_analyst(self, user: str, since: float) -> bool:
        """Return whether `user` has a valid analyst token, or had no API token at `since`.

        The latter is an OIDC user, whose role outlasts each console session.
        """
        if await self.has_valid_token(user):
            return True
        start, end = since - _SUBMISSION_MARGIN_SECONDS, since + _SUBMISSION_MARGIN_SECONDS
        api_token_ids = [
            item.token_id
            for item in self._index[user].values()
            if not is_session_token(item) and item.created_at <= end and start < item.expires_at
        ]
        infos = await self._tokens.read_tokens(api_token_ids)
        return all(item.revoked_at is not None and item.revoked_at <= start for item in infos)

    async def has_valid_token(self, user: str, *, includes_sessions: bool = True) -> bool:
        async def has_any(candidates: Iterable[TokenInfo]) -> bool:
            now = self._environment.get_time()
            token_ids = [
                item.token_id
                for item in candidates
                if now < item.expires_at and (includes_sessions or not is_session_token(item))
            ]
            infos = await self._tokens.read_tokens(token_ids) if token_ids else []
            return any(item.revoked_at is None for item in infos)

        known = self._index[user]
        for info in [
            i for i in known.values() if _is_ended_session(i, self._environment.get_time())
        ]:
            del known[info.token_id]
        if await has_any(known.values()):
            return True
        await self._listing.join_next_run()
        return await has_any(known.values())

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
        if "analyst" in info.roles and not _is_ended_session(info, self._environment.get_time()):
            self._index[info.user][info.token_id] = info


def _is_ended_session(info: TokenInfo, now: float) -> bool:
    return is_session_token(info) and info.expires_at <= now
