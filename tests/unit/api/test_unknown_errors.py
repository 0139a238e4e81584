"""The client retries a 503 whose code only the node defines."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest

from consentry.client.endpoint import Endpoint
from consentry.model.errors import UnavailableError


def test_unknown_code_with_status_503_is_retryable():
    body = json.dumps({"error": {"code": "unknown_code", "message": "a part is corrupt"}})
    response = Mock(status=503, read=AsyncMock(return_value=body.encode()))

    async def send_request():
        endpoint = Endpoint(
            Mock(request=AsyncMock(return_value=response)), "https://node", Mock(), {}
        )
        await endpoint.request("GET", "/v1/tables", bytes)

    with pytest.raises(UnavailableError, match="a part is corrupt"):
        asyncio.run(send_request())
