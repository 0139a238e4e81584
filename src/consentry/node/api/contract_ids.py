"""Accepts the start of a contract id, as lists display it, wherever a route takes an id."""

import re

from consentry.consent.contracts import get_contract_key
from consentry.model.errors import InvalidRequestError
from consentry.node.api.routing import Call
from consentry.wire.records import CONTRACT_TOPIC


async def resolve_contract_id(call: Call, text: str) -> str:
    """Return the one id that starts with `text`, or else `text`, which its user then refuses."""
    if not re.fullmatch(r"[0-9a-f]{8,63}", prefix := text.strip().lower()):
        return text
    records = await call.context.ledger.list_records(
        CONTRACT_TOPIC, key_prefix=get_contract_key(prefix), limit=2
    )
    if len(records) > 1:
        raise InvalidRequestError(f"several contract ids start with {prefix}; give more digits")
    return records[0].key.removeprefix(get_contract_key("")) if records else text
