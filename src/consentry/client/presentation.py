"""Plain-text forms of flows and statuses, shared by the command line and notebooks."""

from collections.abc import Sequence

from consentry.wire.views import Flow, RunStatus


def describe_status(status: RunStatus) -> dict[str, str]:
    """Return the fields of `status` that have a value, by label."""
    refusal = status.fetch_refusal or status
    fields = {
        "Run": status.run_id,
        "Contract": status.contract_id,
        "Requester": status.requester,
        "State": "ready, but no longer available" if status.fetch_refusal else status.state,
        "Window": " to ".join(
            f"{status.parameters[name]['timestamp'].replace('T', ' ')} UTC"
            for name in ("window_start", "window_end")
            if status.child_contract_id and _is_timestamp(status.parameters.get(name))
        ),
        "Waiting for": status.describe_wait(),
        "Reason": refusal.reason,
        "Cancelled at" if status.reason == "cancelled" else "Refused by": refusal.member,
        "Message": refusal.message,
        "Escrow": status.escrow,
        "Reused": ", ".join(status.reused_intermediates),
        "Not reused": ", ".join(f"{miss.label} ({miss.reason})" for miss in status.reuse_misses),
        "Complete through": ", ".join(
            f"{item.owner}.{item.table} {item.complete_through:%Y-%m-%d %H:%M:%S} UTC"
            for item in status.inputs
            if item.complete_through
        ),
        "Timings": ", ".join(
            f"{phase} {seconds:.2f} s"
            for phase, seconds in status.timings.items()
            if seconds >= 0.005
        ),
    }
    return {label: str(value) for label, value in fields.items() if value}


def _is_timestamp(value: object) -> bool:
    return isinstance(value, dict) and "timestamp" in value


def draw_flows(flows: Sequence[Flow], escrows: Sequence[str], recipients: Sequence[str]) -> str:
    """Draw each owner's tables joining in the escrow, and the keys and result that leave it."""
    tables: dict[str, dict[str, None]] = {}
    for flow in flows:
        tables.setdefault(flow.owner, {})[flow.table] = None
    sources = [f"{owner}: {', '.join(names)} " for owner, names in tables.items()]
    width = max(map(len, sources), default=0) + 1
    lines = [
        f"{source.ljust(width, '─')}{'┤' if index else '┐'}" for index, source in enumerate(sources)
    ]
    indent = " " * width
    key_lines = dict.fromkeys(
        f"{indent}      ├─▶ join keys {flow.table}.{keys.column}: {', '.join(keys.receivers)}"
        for flow in flows
        for keys in flow.shared_keys
    )
    return "\n".join(
        [
            *lines,
            f"{indent}└─▶ escrow: {' or '.join(escrows)}",
            *key_lines,
            f"{indent}      └─▶ result: {', '.join(recipients)}",
        ]
    )
