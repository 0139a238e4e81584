import asyncio
from unittest.mock import AsyncMock, Mock

from consentry.consent.catalog import CatalogPublisher
from consentry.consent.messages import GetCatalog, InvalidateCatalog, RefreshCatalog
from consentry.model.identity import NodeId
from consentry.transport.interface import Peer
from consentry.wire.storage import Catalog, TableInfo
from tests.support.transport import run_async

GATEWAY = Peer(NodeId("requester", 0), 1)
SIBLING = Peer(NodeId("owner", 1), 2)


@run_async
async def test_change_during_a_request_invalidates_its_reply():
    transport = Mock(call=AsyncMock(), wait_until_silent=AsyncMock())
    publisher = CatalogPublisher(Mock(transport=transport), Mock())
    loop = asyncio.get_running_loop()
    old_read, new_read = loop.create_future(), loop.create_future()
    publisher._read_catalog = Mock(side_effect=[old_read, new_read])
    request = asyncio.create_task(publisher._handle_request(GATEWAY, GetCatalog()))
    await asyncio.sleep(0)
    new_read.set_result(Catalog("owner", (), ("new_escrow",), ()))
    await publisher._handle_refresh(SIBLING, RefreshCatalog())
    old_read.set_result(Catalog("owner", (), ("old_escrow",), ()))
    await request
    transport.call.assert_called_once_with(GATEWAY.node, InvalidateCatalog())


@run_async
async def test_load_is_announced_unless_this_node_has_announced_its_columns():
    tables = Mock(find_predecessor=AsyncMock(side_effect=[Mock(), None]))
    publisher = CatalogPublisher(Mock(tables=tables), Mock())
    publisher.announce_change = AsyncMock()
    counts = []
    for snapshot_id in ("first", "same_columns", "other_columns"):
        await publisher.announce_load(TableInfo("transfers", (), snapshot_id, 1, 1, 0.0, "admin"))
        counts.append(publisher.announce_change.await_count)
    assert counts == [1, 1, 2]
    assert tables.find_predecessor.call_args.args[1] == "same_columns"
