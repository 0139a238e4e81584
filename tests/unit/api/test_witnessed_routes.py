"""A route that takes access or rows away sends a witness before it answers."""

import asyncio
from contextlib import nullcontext
from unittest import mock

import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.node.api import tables, tokens


@pytest.mark.parametrize(
    ("handler", "arguments"),
    [
        (tokens.sign_out, ()),
        (tokens.revoke_token, ("token",)),
        (tables.undo_load, ("payments", "load")),
        (tables.drop_table, ("payments", "snapshot")),
        (tables.load_table, ("payments", LoadRequest(("part",), "replace"))),
    ],
)
def test_route_sends_a_witness(handler, arguments):
    call = mock.AsyncMock()
    call.context.ledger.expedite_operations = nullcontext
    with mock.patch.multiple(tokens, get_bearer_token=mock.Mock(), get_token_id=mock.Mock()):
        asyncio.run(handler(call, *arguments))
    call.context.services.witnesses.publish.assert_awaited_once()
