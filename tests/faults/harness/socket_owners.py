"""Finds the node that opened a loopback TCP connection, without root and without its help."""

import json
import os
import socket
import struct
from contextlib import suppress

from consentry.devtools.processes import get_start_ticks

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_STATES = 0xFFFFFFFF
_NO_COOKIE = b"\xff" * 8
_HEADER = struct.Struct("=IHHII")  # struct nlmsghdr
_INODE_OFFSET = _HEADER.size + 68  # Of `idiag_inode` in struct inet_diag_msg


class SocketOwners:
    def __init__(self, cluster_path):
        self._cluster_path = cluster_path
        self._netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG)
        self._owners = {}  # Target of a link in /proc/<pid>/fd -> node

    def find_owner(self, accepted_socket):
        """Return the node at the other end, or None if it has already closed its socket."""
        inode = self._find_inode(accepted_socket.getpeername(), accepted_socket.getsockname())
        link = f"socket:[{inode}]"
        if inode and link not in self._owners:
            self._scan_descriptors(link)
        return self._owners.pop(link, None)

    def _find_inode(self, local_address, remote_address):
        request = (
            struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_STATES)
            + struct.pack("!HH", local_address[1], remote_address[1])
            + struct.pack("16s", socket.inet_aton(local_address[0]))
            + struct.pack("16s4x", socket.inet_aton(remote_address[0]))
            + _NO_COOKIE
        )
        size = _HEADER.size + len(request)
        self._netlink.send(_HEADER.pack(size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0) + request)
        reply = self._netlink.recv(4096)
        if _HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY:
            return 0
        return struct.unpack_from("=I", reply, _INODE_OFFSET)[0]

    def _scan_descriptors(self, expected_link):
        self._owners.clear()
        for node in json.loads(self._cluster_path.read_bytes())["nodes"]:
            links = _list_links(node["pid"])
            # Compared after the scan: another process or thread may have taken a dead node's pid.
            if links and get_start_ticks(node["pid"]) == node["start_ticks"]:
                self._owners.update(dict.fromkeys(links, f"{node['member']}/{node['index']}"))
            if expected_link in self._owners:
                return


def _list_links(pid):
    links = []
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as entries:
        for entry in entries:
            with suppress(OSError):
                links.append(os.readlink(entry.path))
    return links
