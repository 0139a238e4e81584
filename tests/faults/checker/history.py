"""Indexes the entries of a history, and derives what was certainly or possibly true at a time.

An entry is a dict with `op`, `start` and `end` (Unix seconds). A client call also has an `outcome`:
`ok`, `refused`, `failed` (no effect) or `unknown` (it may take effect at any later time).
"""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from operator import itemgetter

from tests.faults.checker.dataset import find_matching_rule, find_rule, list_tables

_EVALUATION_VERSION_OF_0_6_0 = 2


@dataclass(eq=False)
class Analysis:
    """One idempotency key: a contract and its first run. `reruns` may start a second one."""

    key: str
    requester: str
    terms: dict
    submitted_at: float  # The start of the first `submit`
    statuses: list = field(default_factory=list)  # Entries that returned a status
    reruns: list = field(default_factory=list)  # Calls that share one idempotency key
    fetches: list = field(default_factory=list)
    releases: list = field(default_factory=list)  # Audit records, as are the next four
    estimates: list = field(default_factory=list)
    key_releases: list = field(default_factory=list)
    deliveries: list = field(default_factory=list)
    permits: list = field(default_factory=list)
    approved_at: dict = field(default_factory=dict)  # Bank -> time, from its audit trail
    escrow_named_at: dict = field(default_factory=dict)  # (bank, escrow) -> time
    # Bank -> time at which 0.6.0 approved by a rule what later releases send to review
    outdated_approval_at: dict = field(default_factory=dict)

    @property
    def contract_id(self):
        return self.statuses[0]["contract_id"] if self.statuses else None

    @property
    def proposed_at(self):
        """For the run of a window, the submission of its standing contract."""
        return self.terms.get("proposed_at", self.submitted_at)

    @property
    def approvers(self):
        return {self.requester, *self.terms["owners"], *self.terms["approvers"]}

    @property
    def recipient(self):
        return self.terms["recipient"] or self.requester

    @property
    def partition_banks(self):
        return self.terms.get("partition_banks", [])

    @property
    def parties(self):
        return {*self.approvers, *self.terms["escrows"], self.recipient, *self.partition_banks}

    def get_rule(self, bank):
        if bank in self.outdated_approval_at:
            return find_matching_rule(self.terms)
        return find_rule(self.terms, self.requester, bank)

    @property
    def must_fail(self):
        is_condition_false = (self.terms["condition"] or "").startswith("false")
        return is_condition_false or self.terms["function"] == "read_outside"

    @property
    def reused_steps(self):
        return sorted({step for status in self.statuses for step in status["reused_steps"]})

    @property
    def recorded_at(self):
        return min((status["end"] for status in self.statuses), default=math.inf)

    @property
    def ready_at(self):
        """A time at which the run was certainly ready."""
        times = [status["end"] for status in self.statuses if status["state"] == "ready"]
        times += [fetch["end"] for fetch in self.fetches if has_received_bytes(fetch)]
        return min(times, default=math.inf)

    def add_approval(self, record, escrows):
        """An approval names its escrows for all time, unless it is a renewal by release 0.6.0.

        That release adds a reinstated escrow, which a check of its nodes cannot forbid.
        """
        bank, time = record["bank"], record["start"]
        named_at = time if is_by_0_6_0(record) and bank in self.approved_at else -math.inf
        is_by_rule = (rule := record["details"].get("rule")) and not self.get_rule(bank)
        if is_by_0_6_0(record) and is_by_rule and rule == find_matching_rule(self.terms):
            self.outdated_approval_at[bank] = time
        self.approved_at.setdefault(bank, time)
        for key in ((bank, escrow) for escrow in escrows):
            self.escrow_named_at[key] = min(named_at, self.escrow_named_at.get(key, math.inf))

    def list_complete_fetches(self, is_rerun=False):
        fetches = (fetch for fetch in self.fetches if fetch["outcome"] == "ok")
        return [fetch for fetch in fetches if fetch.get("is_rerun", False) == is_rerun]

    def list_scopes(self):
        """Return each (bank, kind, name) whose revocation covers this analysis."""
        terms, scopes = self.terms, []
        for bank in sorted(self.approvers):
            names = {
                "contract": [terms.get("parent_id", self.contract_id)],
                "purpose": [terms["purpose"]],
                "rule": [self.get_rule(bank)],
                "table": list_tables(terms["template"]) if bank in terms["owners"] else [],
                "counterparty": sorted(self.parties),
                "escrow": terms["escrows"],
            }
            scopes += [(bank, kind, name) for kind in names for name in names[kind]]
        return scopes

    def list_permits(self, attempt_kind):
        return [item for item in self.permits if item["details"]["attempt_kind"] == attempt_kind]

    @cached_property
    def permitted_executions(self):
        """By the id and holder of each execution with every permit, the time of its last one."""
        attempts = defaultdict(dict)
        for permit in self.list_permits("execution"):
            attempt = attempts[permit["attempt_id"], permit["details"]["holder"]]
            attempt.setdefault(permit["bank"], permit["start"])
        return {
            attempt: max(times.values())
            for attempt, times in attempts.items()
            if self.approvers <= times.keys()
        }


@dataclass(frozen=True)
class Revocation:
    bank: str
    kind: str
    name: str
    requested_at: float
    acknowledged_at: float
    reinstatement_requested_at: float
    reinstated_at: float

    def __str__(self):
        return f"the revocation of {self.kind} {self.name} by {self.bank}"


def is_by_0_6_0(approval):
    return approval["details"].get("evaluation_version") == _EVALUATION_VERSION_OF_0_6_0


def has_received_bytes(fetch):
    return fetch["outcome"] == "ok" or fetch.get("byte_count", 0) > 0


class History:
    """`clock_skew_seconds` bounds the difference between the clocks of nodes and clients."""

    def __init__(self, entries, clock_skew_seconds=0.0):
        self.clock_skew_seconds = clock_skew_seconds
        self._entries = defaultdict(list)
        for entry in sorted(entries, key=lambda entry: entry["start"]):
            self._entries[entry["op"]].append(entry)
        self._expand_observations()
        self.analyses = {}
        self._index_analyses()
        self.by_contract = {a.contract_id: a for a in self.analyses.values() if a.statuses}
        self._by_step = {a.terms["step"]: a for a in self.analyses.values()}
        self._index_audit_records()
        self.revocations = [*map(self._create_revocation, self.list_effective("revoke"))]
        self._revocations_by_scope = defaultdict(list)
        for item in self.revocations:
            self._revocations_by_scope[item.bank, item.kind, item.name].append(item)
        self._revocations_by_key = {}
        self._policies = self.group_entries(self.list_effective("apply_policy"), "bank")
        officer_calls = self.list_entries("approve", "reject")
        self._officer_calls = self.group_entries(officer_calls, "op", "bank", "key")

    def list_entries(self, *ops):
        return [entry for op in ops for entry in self._entries[op]]

    def list_effective(self, op):
        """Return the calls that did or may take effect."""
        return list(filter(_may_take_effect, self._entries[op]))

    def list_confirmed(self, *ops):
        return [entry for entry in self.list_entries(*ops) if entry["outcome"] == "ok"]

    def list_audit_records(self, *kinds):
        return [entry for entry in self._entries["audit"] if entry["kind"] in kinds]

    def list_node_events(self, name):
        return [entry for entry in self._entries["node_event"] if entry["event"] == name]

    @staticmethod
    def group_entries(entries, *names):
        groups = defaultdict(list)
        for entry in entries:
            groups[tuple(entry[name] for name in names)].append(entry)
        return groups

    def list_officer_calls(self, op, bank, analysis):
        return self._officer_calls.get((op, bank, analysis.key), [])

    def list_decisions(self, op, bank, analysis):
        """Return the `approve` or `reject` calls that did or may take effect."""
        return list(filter(_may_take_effect, self.list_officer_calls(op, bank, analysis)))

    def list_origins(self, analysis):
        """Return the analyses that saved the steps that `analysis` reused; None if unknown."""
        return [self._by_step.get(step) for step in analysis.reused_steps]

    def find_attached_run(self, analysis):
        return self.analyses.get(analysis.terms.get("attached_key"))

    def list_lineage(self, analysis):
        """Return `analysis`, and every analysis that its result certainly derives from."""
        lineage = [analysis, *filter(None, [self.find_attached_run(analysis)])]
        for item in lineage:  # Grows while it is traversed
            # An origin with releases of its own may have saved its step in another attempt.
            if item is analysis or not item.releases:
                lineage += [o for o in self.list_origins(item) if o and o not in lineage]
        return lineage

    def list_possible_actions(self, bank, rule, start, end):
        """Return the actions that `rule` of `bank` may have had between the two times."""
        policies, actions = self._policies[bank,], set()
        for entry in reversed(policies[: bisect_right(policies, end, key=itemgetter("start"))]):
            actions.add(entry["actions"].get(rule, "review"))
            if entry["outcome"] == "ok" and entry["end"] < start:  # It replaced all earlier ones
                break
        return actions

    def list_stricter_policies(self, bank):
        """Return the acknowledged calls that made a rule reject what it had certainly approved."""
        return [
            entry
            for previous, entry in pairwise(self._policies[bank,])
            if previous["outcome"] == entry["outcome"] == "ok"
            and any(
                (previous["actions"].get(rule), action) == ("approve", "reject")
                for rule, action in entry["actions"].items()
            )
        ]

    def list_unapproving_banks(self, analysis, start, end):
        """Return the approvers that certainly had no approval at any time in the interval."""
        return [
            bank
            for bank in sorted(analysis.approvers)
            if any(e["outcome"] == "ok" for e in self.list_decisions("reject", bank, analysis))
            or not (
                self._may_approve_by_rule(bank, analysis, start, end)
                or any(e["start"] <= end for e in self.list_decisions("approve", bank, analysis))
            )
        ]

    def _may_approve_by_rule(self, bank, analysis, start, end):
        approved_at = analysis.outdated_approval_at.get(bank)
        if approved_at is not None and (
            approved_at - self.clock_skew_seconds > end or not self.may_run_0_6_0(bank, start, end)
        ):
            return False
        return "approve" in self.list_possible_actions(bank, analysis.get_rule(bank), start, end)

    def list_release_changes(self, bank):
        """Return the restarts of one node of `bank` with another release."""
        return [
            entry
            for entry in self._entries["fault"]
            if entry["kind"] in ("upgrade", "downgrade")
            and entry["nodes"][0].startswith(f"{bank}/")
        ]

    def may_run_0_6_0(self, bank, start, end):
        """Return whether a node of `bank` may have had the earlier release in the interval."""
        changes = self.list_release_changes(bank)
        is_upgraded = {entry["nodes"][0]: False for entry in changes}
        for entry in changes:
            if entry["start"] <= end:
                is_upgraded[entry["nodes"][0]] = entry["kind"] == "upgrade" and entry["end"] < start
        return not all(is_upgraded.values())

    def list_revocations(self, analysis):
        if analysis.key not in self._revocations_by_key:
            self._revocations_by_key[analysis.key] = [
                revocation
                for scope in analysis.list_scopes()
                for revocation in self._revocations_by_scope.get(scope, [])
                if revocation.reinstated_at > analysis.proposed_at
            ]
        return self._revocations_by_key[analysis.key]

    def find_acknowledged_revocation(self, analysis, start, end):
        """Return a revocation that certainly covered `analysis` throughout the interval."""
        for revocation in self.list_revocations(analysis):
            # Reinstating a scope revives no approval that was given before.
            approved_at = analysis.approved_at.get(revocation.bank, math.inf)
            first_use_at = min(end, analysis.ready_at, approved_at + self.clock_skew_seconds)
            if (
                revocation.acknowledged_at < start
                and first_use_at < revocation.reinstatement_requested_at
                and not self.is_omitted_escrow(analysis, revocation)
            ):
                return revocation
        return None

    def is_omitted_escrow(self, analysis, revocation):
        """Return whether every approval left out the revoked member, which had no other role."""
        bank, member, skew = revocation.bank, revocation.name, self.clock_skew_seconds
        is_party = member in (*analysis.approvers, analysis.recipient, *analysis.partition_banks)
        named_at = analysis.escrow_named_at.get((bank, member), math.inf)
        return (
            (revocation.kind == "escrow" or (revocation.kind == "counterparty" and not is_party))
            and bank in analysis.approved_at
            and named_at + skew >= revocation.reinstatement_requested_at
            and (
                analysis.approved_at[bank] + skew > revocation.requested_at
                or self._was_omitted_earlier(analysis, revocation)
            )
            and not any(
                permit["bank"] == bank and permit["details"]["holder"].startswith(f"{member}/")
                for permit in analysis.list_permits("execution")
            )
        )

    def _was_omitted_earlier(self, analysis, revocation):
        """Return whether a revocation that preceded the approval omitted the member."""
        bank, member, skew = revocation.bank, revocation.name, self.clock_skew_seconds
        return any(
            (earlier.bank, earlier.name) == (bank, member)
            and earlier.requested_at < analysis.approved_at[bank] + skew
            for earlier in self.list_revocations(analysis)
        )

    def list_removals(self):
        """Return (bank, member, start, end) while `bank` may have lacked `member` in its roster."""
        return [
            (entry["bank"], entry["member"], entry["start"], self.find_next_addition(entry, "end"))
            for entry in self.list_effective("remove_member")
        ]

    def find_next_addition(self, removal, time_name):
        """Return when the next addition was requested (`start`) or acknowledged (`end`)."""
        list_calls = self.list_effective if time_name == "start" else self.list_confirmed
        additions = self.group_entries(list_calls("add_member"), "bank", "member")
        return _find_next(additions[removal["bank"], removal["member"]], removal, time_name)

    def _expand_observations(self):
        """Add `audit`, `transfer` and `node_event` entries from the last read of each source."""
        for read in self._entries["read_transfers"][-1:]:
            self._entries["transfer"] = sorted(read["transfers"], key=itemgetter("start"))
        for read in self._entries["read_node_events"][-1:]:
            self._entries["node_event"] = sorted(read["events"], key=itemgetter("time"))
        reads = {entry["bank"]: entry for entry in self.list_confirmed("read_audit")}
        defaults = {"contract_id": None, "details": {}}
        records = [
            {**defaults, **record, "bank": bank, "start": record["time"]}
            | ({"contract_id": child_id} if (child_id := record.get("child_contract_id")) else {})
            for bank, read in reads.items()
            for record in read["records"]
        ]
        self._entries["audit"] = sorted(records, key=lambda record: record["start"])

    def _index_analyses(self):
        for entry in self._entries["submit"]:
            analysis = Analysis(entry["key"], entry["bank"], entry["terms"], entry["start"])
            self.analyses.setdefault(entry["key"], analysis)
        for entry in self.list_confirmed("submit", "status"):
            self.analyses[entry["key"]].statuses.append(entry)
        for entry in self._entries["rerun"]:
            self.analyses[entry["key"]].reruns.append(entry)
        for entry in self._entries["fetch"]:
            self.analyses[entry["key"]].fetches.append(entry)

    def _index_audit_records(self):
        list_names = {
            "release": "releases",
            "estimate": "estimates",
            "join_keys": "key_releases",
            "delivery": "deliveries",
            "permit": "permits",
        }
        children = defaultdict(list)
        for analysis in self.analyses.values():
            children[analysis.terms.get("parent_id")].append(analysis)
        for record in self.list_audit_records("approval"):  # A parent's precede its children's.
            for child in children[record["contract_id"]]:
                child.add_approval(record, record["details"]["escrows"])
        for record in self.list_audit_records("approval", *list_names):
            analysis = self.by_contract.get(record["contract_id"])
            if analysis is not None and record["kind"] == "approval":
                escrows = record["details"].get("escrows", analysis.terms["escrows"])
                analysis.add_approval(record, escrows)
            elif analysis is not None:
                getattr(analysis, list_names[record["kind"]]).append(record)

    def _create_revocation(self, entry):
        scope = entry["bank"], entry["kind"], entry["name"]
        reinstatements = [
            other
            for other in self.list_effective("reinstate")
            if (other["bank"], other["kind"], other["name"]) == scope
        ]
        confirmed = [other for other in reinstatements if other["outcome"] == "ok"]
        return Revocation(
            *scope,
            requested_at=entry["start"],
            acknowledged_at=entry["end"] if entry["outcome"] == "ok" else math.inf,
            reinstatement_requested_at=_find_next(reinstatements, entry, "start"),
            reinstated_at=_find_next(confirmed, entry, "end"),
        )


def _may_take_effect(call):
    return call["outcome"] in ("ok", "unknown")


def _find_next(entries, earlier_entry, time_name):
    times = [entry[time_name] for entry in entries if entry["start"] > earlier_entry["start"]]
    return min(times, default=math.inf)
