"""Limits what each node sends, on the loopback device of the benchmark's network namespace.

Packets are classified by source port. So a node's limit covers its streams and its replies, but
not the calls that it makes.
"""

import subprocess
from collections.abc import Sequence

from consentry.devtools.layout import NodeEntry

# Connections to this address come from another, so the nodes treat them as remote and compress.
NODE_ADDRESS = "10.1.0.1"
_CALLER_ADDRESS = "10.0.0.1"
_QUEUE_SECONDS = 0.1
_QUEUE_BYTES_MIN = 64 << 10
_MTU = 9000  # A packet of 64 KiB would occupy a link of 10 Mbit/s for 50 ms.


def add_node_address() -> None:
    commands = [
        f"link set lo mtu {_MTU} gso_max_size {2 * _MTU}",
        f"address add {_CALLER_ADDRESS}/32 dev lo",
        f"route add local {NODE_ADDRESS} dev lo src {_CALLER_ADDRESS}",
    ]
    _run_batch("ip", commands)


def limit_links(nodes: Sequence[NodeEntry], mbit_s: float) -> None:
    """Give each of `nodes` a link of `mbit_s` with a tail-drop queue."""
    queue_bytes = max(_QUEUE_BYTES_MIN, round(mbit_s * 1e6 / 8 * _QUEUE_SECONDS))
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, node in enumerate(nodes, 1):
        class_id = f"1:{number:x}"
        commands += [
            f"class add dev lo parent 1: classid {class_id} htb rate {mbit_s}mbit "
            f"burst {4 * _MTU} cburst {4 * _MTU} quantum {_MTU}",
            f"qdisc add dev lo parent {class_id} bfifo limit {queue_bytes}",
        ]
        commands += [
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {port} 0xffff "
            f"flowid {class_id}"
            for port in node.ports
        ]
    _run_batch("tc", commands)


def _run_batch(program: str, commands: Sequence[str]) -> None:
    subprocess.run([program, "-batch", "-"], input="\n".join(commands), text=True, check=True)
