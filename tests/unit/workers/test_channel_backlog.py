"""A busy event loop has few iterations, so each must read the whole backlog of a channel."""

import asyncio
import io
import os
import socket
from contextlib import closing

import pytest

from consentry.workers.channel import Channel, Kind

MESSAGE_COUNT = 12


@pytest.mark.parametrize("has_files", [False, True], ids=["large_bodies", "descriptors"])
def test_backlog_is_read_in_one_iteration(has_files):
    async def run():
        sender, receiver = map(Channel, socket.socketpair())
        with closing(sender), closing(receiver), io.FileIO(os.devnull) as file:
            for index in range(MESSAGE_COUNT):
                sender.send(Kind.ITEM, index, file if has_files else bytes(8000))
            loop, call_ids = asyncio.get_running_loop(), []
            count = loop.create_future()

            def record_message(message):
                if not call_ids:
                    loop.call_soon(lambda: count.set_result(len(call_ids)))
                call_ids.append(message.call_id)
                for item in message.files:
                    item.close()

            receiver.attach(record_message, count.set_exception)
            assert await count == MESSAGE_COUNT
            assert call_ids == list(range(MESSAGE_COUNT))

    asyncio.run(run())
