"""A node without a free descriptor refuses no run, since another replica can serve it."""

import os
import socket
from array import array

import pytest

from consentry.model.errors import UnavailableError
from consentry.workers.handle import Worker
from tests.support.engine import run_analysis


def test_scan_whose_output_the_node_cannot_receive_is_retryable(run_scenario, monkeypatch):
    receive_message, call_worker, scanner_sockets = socket.socket.recvmsg, Worker.call, set()

    def record_scanner(worker, function, *arguments):
        if function == "owner.scan.scanner:start_scan":
            scanner_sockets.add(worker._channel._socket)
        return call_worker(worker, function, *arguments)

    def drop_descriptors(unix_socket, *arguments):
        """Return what recvmsg(2) returns at `RLIMIT_NOFILE`."""
        data, ancillary, flags, address = receive_message(unix_socket, *arguments)
        if unix_socket not in scanner_sockets or not ancillary:
            return data, ancillary, flags, address
        for descriptor in array("i", ancillary[0][2]):
            os.close(descriptor)
        return data, [], flags | socket.MSG_CTRUNC, address

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT range AS n FROM range(2000)")
        sql = "SELECT n FROM alliance.t WHERE n % 2 = 0"
        with monkeypatch.context() as patch:
            patch.setattr(Worker, "call", record_scanner)
            patch.setattr(socket.socket, "recvmsg", drop_descriptors)
            with pytest.raises(UnavailableError, match="no free file descriptor"):
                await run_analysis(escrow, [owner], sql)
        assert (await run_analysis(escrow, [owner], sql)).num_rows == 1000
