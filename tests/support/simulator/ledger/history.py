"""Runs ledger operations, and checks each result against the earlier calls and results."""

from collections import defaultdict

from consentry.ledger.interface import CLOSED_PREFIX, DECISION_PREFIX, GuardError, Record

TOPIC = "permit"
DECISION_TOPIC = "decision"


def get_revocation_key(group):
    return f"revocation/{group}"


class CheckedHistory:
    """The operations propagate `UnavailableError`, whose effect is indeterminate."""

    def __init__(self, require):
        self._require = require
        self.durable_keys = set()  # Acknowledged to a writer, or reported to a reader
        self.attempted_keys = set()
        self.decisions = {}
        self._proposals = defaultdict(list)
        self._appended_keys = {}  # By proposed value
        self._granted = defaultdict(list)  # Permit keys by group
        self._revocation_results = defaultdict(list)

    async def append(self, ledger, key, is_urgent=True):
        self.attempted_keys.add(key)
        await ledger.append([Record(key, key.encode(), 0.0)], is_urgent=is_urgent)
        self.durable_keys.add(key)

    async def grant_permit(self, ledger, group, number):
        key, guard = f"permit/{group}/{number}", get_revocation_key(group)
        was_revoked = guard in self.durable_keys
        self.attempted_keys.add(key)
        try:
            await ledger.append([Record(key, b"", float(number), group, TOPIC, group)], [guard])
        except GuardError:
            self._require(guard in self.attempted_keys, "guard", f"{key} refused without cause")
            self.durable_keys.add(guard)
            return
        self._require(not was_revoked, "guard", f"{key} was granted after {guard}")
        self.durable_keys.add(key)
        self._granted[group].append(key)
        self._check_intersection(group)

    async def revoke(self, ledger, group):
        key = get_revocation_key(group)
        self.attempted_keys.add(key)
        records = await ledger.revoke(Record(key, b"", 0.0), group)
        self.durable_keys.add(key)
        self._revocation_results[group].append({record.key for record in records})
        self._check_intersection(group)

    async def decide(self, ledger, keys, value, appended_key=None):
        for key in keys:
            self._proposals[key].append(value)
        appended_keys = self._appended_keys[value] = [appended_key] if appended_key else []
        self.attempted_keys.update([*keys, *appended_keys])
        records = [Record(key, value, 0.0, topic=DECISION_TOPIC) for key in keys]
        chosen = await ledger.decide(records, [Record(key, b"", 0.0) for key in appended_keys])
        self.durable_keys.update(appended_keys)
        self._require([item.key for item in chosen] == keys, "agreement", "keys are out of order")
        for record in chosen:
            self.observe_decision(record)
        self.durable_keys.update(key for key in keys if key.startswith(DECISION_PREFIX))

    def observe_decision(self, record):
        expected = self.decisions.setdefault(record.key, record.value)
        self._require(record.value in self._proposals[record.key], "validity", record.key)
        self._require(record.value == expected, "agreement", f"{record} differs from {expected}")
        self.durable_keys.update(self._appended_keys[record.value])

    async def read(self, ledger, keys):
        expected = self.durable_keys.intersection(keys)
        self._check_read(expected, (await ledger.read(keys)).values())

    async def read_last(self, ledger, prefix):
        expected = max(self._list_durable(prefix), default="")
        result = await ledger.read_last([prefix, "absent/"])
        actual = result[prefix].key if result else ""
        self._require(actual >= expected, "durability", f"read_last: {actual!r} < {expected!r}")
        self._check_read(set(), result.values())

    async def list_open(self, ledger, group):
        permits = self._list_durable(f"permit/{group}/")
        closed = self._list_durable(f"{CLOSED_PREFIX}permit/{group}/")
        records = await ledger.list_open(group)
        for record in records:
            self._require(CLOSED_PREFIX + record.key not in closed, "closure", record.key)
        expected = {key for key in permits if CLOSED_PREFIX + key not in self.attempted_keys}
        self._check_read(expected, records)

    async def list_records(self, ledger, group):
        expected = self._list_durable(f"permit/{group}/")
        self._check_read(expected, await ledger.list_records(TOPIC, subject=group))

    async def list_decisions(self, ledger, limit, is_descending):
        durable_keys = self._list_durable(DECISION_PREFIX)
        page = await ledger.list_records(DECISION_TOPIC, limit=limit, is_descending=is_descending)
        keys = sorted(durable_keys.union(record.key for record in page), reverse=is_descending)
        self._check_read(set(keys[:limit]), page)

    def _list_durable(self, prefix):
        return {key for key in self.durable_keys if key.startswith(prefix)}

    def _check_read(self, expected_keys, records):
        keys = {record.key for record in records}
        self._require(keys >= expected_keys, "durability", f"lost {sorted(expected_keys - keys)}")
        self._require(keys <= self.attempted_keys, "validity", f"unknown key in {sorted(keys)}")
        self.durable_keys.update(keys)
        for record in records:
            if record.key in self._proposals:
                self.observe_decision(record)

    def _check_intersection(self, group):
        for result in self._revocation_results[group]:
            for key in self._granted[group]:
                is_seen = key in result or CLOSED_PREFIX + key in self.attempted_keys
                self._require(
                    is_seen, "intersection", f"{key} and its revocation missed each other"
                )
