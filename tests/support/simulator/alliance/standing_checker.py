"""Checks each signed approval of a child against its standing contract, with no product rule."""

import json
from collections import defaultdict
from datetime import UTC, datetime

from msgspec.structs import asdict

_OWN_FIELDS = ("parent", "parameters", "max_runs", "created_at", "expires_at", "nonce")
_OWN_FIELDS += ("requester_user",)  # `observe_approval` checks it separately.


def get_public_id(contract_id, contract):
    return contract.parent.contract_id if contract.parent else contract_id


def _read_values(contract):
    return {item.name: json.loads(item.value) for item in contract.parameters}


def _parse_time(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()


class StandingChecker:
    def __init__(self, world, contracts):
        self._world = world
        self._contracts = contracts
        self._child_ids = defaultdict(set)  # By approver and parent id
        self._window_child_ids = {}  # By approver, parent id and end

    def observe_approval(self, member, approval):
        child_id, require = approval.contract_id, self._world.require
        if (child := self._contracts[child_id]).parent is None:
            return
        self._world.counts["approvals of children"] += 1
        parent = self._contracts[parent_id := child.parent.contract_id]
        terms = [
            {name: value for name, value in asdict(item).items() if name not in _OWN_FIELDS}
            for item in (parent, child)
        ]
        is_within = terms[0] == terms[1] and child.expires_at <= parent.expires_at
        require(is_within and child.max_runs == 1, "P1", f"{member} approves other terms")
        if (user := child.requester_user) != parent.requester_user:
            is_recipient = {parent.requester, f"{parent.requester}/{user}"} & set(parent.recipients)
            is_allowed = is_recipient and not child.parent.is_scheduled
            require(is_allowed, "P1", f"{member} approves a run under the name {user}")
        child_ids = self._child_ids[member, parent_id]
        child_ids.add(child_id)
        require(len(child_ids) <= parent.max_runs, "P1", f"{member} exceeds a parent's max_runs")
        values, defaults = _read_values(child), _read_values(parent)
        if parent.standing.schedule is not None:
            start, end = (_parse_time(values.pop(name)) for name in ("window_start", "window_end"))
            self._check_window(member, approval, parent, start, end)
        for name, value in values.items():
            limits = parent.standing.run_parameters.get(name)
            is_allowed = value == defaults[name] or (limits and limits.min <= value <= limits.max)
            require(is_allowed, "P1", f"{member} approves ${name} = {value}")

    def _check_window(self, member, approval, parent, start, end):
        world, schedule = self._world, parent.standing.schedule
        reference = self._contracts[approval.contract_id].parent
        is_regular = end % schedule.every_seconds == 0 and end - start == schedule.window_seconds
        world.require(is_regular, "P1", f"{member} approves the window {start} to {end}")
        clock = world.loop.now + max(item.clock_offset_max for item in world.list_machines(member))
        world.require(end <= clock, "P1", f"{member} approves a window that has not ended")
        for time in approval.complete_through.values():
            world.require(end <= time.timestamp(), "P4", f"{member} pins an incomplete window")
        if reference.is_scheduled:
            key = member, reference.contract_id, end
            first_id = self._window_child_ids.setdefault(key, approval.contract_id)
            world.require(first_id == approval.contract_id, "P1", f"{key} has two runs")
