"""Asks nodes whether they serve."""

import ssl
import time
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

from consentry.devtools.layout import NodeEntry, get_ca_path
from consentry.devtools.processes import LOG_FILE_NAME
from consentry.model.errors import UnavailableError

NodeState = Literal["serving", "recovering", "unresponsive", "stopped"]

_PROBE_TIMEOUT_SECONDS = 3.0
_PROBE_THREAD_COUNT = 32
_POLL_INTERVAL_SECONDS = 0.05
_LOG_TAIL_CHARACTERS = 2000


def get_node_states(directory: Path, nodes: Sequence[NodeEntry]) -> list[NodeState]:
    with ThreadPoolExecutor(_PROBE_THREAD_COUNT) as executor:
        return list(executor.map(lambda node: _probe_node(directory, node), nodes))


def wait_for_nodes(
    directory: Path,
    nodes: Sequence[NodeEntry],
    expected_states: Collection[NodeState],
    timeout_seconds: float,
) -> None:
    """Return once every node was seen in an expected state. Raises if a local one has exited."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        states = get_node_states(directory, nodes)
        nodes = [n for n, state in zip(nodes, states, strict=True) if state not in expected_states]
        if not nodes:
            return
        for node in nodes:
            if node.pid is not None and not node.is_running:
                log_path = Path(node.data_directory, LOG_FILE_NAME)
                log_tail = log_path.read_text(errors="replace")[-_LOG_TAIL_CHARACTERS:]
                raise UnavailableError(f"node {node} exited; {log_path} ends with:\n{log_tail}")
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"after {timeout_seconds:g} s, {len(nodes)} nodes are not "
                f"{' or '.join(expected_states)}: {', '.join(map(str, nodes[:10]))}"
            )
        time.sleep(_POLL_INTERVAL_SECONDS)


def _probe_node(directory: Path, node: NodeEntry) -> NodeState:
    if node.pid is not None and not node.is_running:
        return "stopped"
    context = ssl.create_default_context(cafile=get_ca_path(directory, node.member))
    address = urlsplit(node.api_url).netloc
    try:
        with closing(
            HTTPSConnection(address, timeout=_PROBE_TIMEOUT_SECONDS, context=context)
        ) as connection:
            connection.request("GET", "/v1/health/ready")
            return "serving" if connection.getresponse().status == HTTPStatus.OK else "recovering"
    except (OSError, HTTPException):
        return "unresponsive"
