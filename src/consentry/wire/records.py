"""Keys and values of the consent records in a member's ledger.

`<n>` is a zero-padded sequence number. Records marked * have the topic `audit`, and the contract
id, if any, as their subject.

| Key                                      | Value                                        |
|------------------------------------------|----------------------------------------------|
| `contract/<contract>`                    | `Signed` contract; topic `contract`          |
| `closed/contract/<contract>`             | Empty: its submission lost to another        |
| `review/<contract>/<run>`                | `ReviewRecord`; open until decided           |
| `review/<contract>/.<run>`               | The same, while a quota delays the review    |
| `endorsement/<contract>/<user>[/<id>]` * | `EndorsementRecord`                          |
| `closed/<endorsement key>`               | Empty: renewals omit its conditions          |
| `closed/<endorsement key>/void`          | Why it lost to a concurrent decision         |
| `request/<digest>/<n>`                   | Result of the checks of a user's request     |
| `decision/<contract>/<n>` *              | `DecisionRecord`; n > 0 is a re-evaluation   |
| `renewal/<contract>/<id>`                | Scopes being added; open until decided       |
| `coverage/<contract>/<n>/<digest>`       | `CoverageRecord`; its time is the expiry     |
| `coverage/scope/<kind>/<name>/<time>`    | Empty: a contract has that scope until then  |
| `coverage/attached/<contract>/...`       | Contract id; its subject is an origin id     |
| `migrated/scope_index`                   | Empty: older contracts have those two too    |
| `plan/<digest>`                          | Empty: the member derived this plan itself   |
| `origin/<origin id>`                     | Contract id                                  |
| `frame/<frame id>`                       | `StoredFrame`                                |
| `slot/<contract>/<n>`                    | `SlotRecord`                                 |
| `repin/<contract>/<slot>/<n>`            | `SlotRecord` that replaces a purged one      |
| `recipient/user/<contract>/<run>`        | The run's user, if not the proposer          |
| `closed/recipient/user/...`              | Why the policy refuses that user's run       |
| `closed/quota/<requester>/<run>`         | The contract id and slot of that run id      |
| `quota/<requester>/<run>`                | Daily byte limit at the run's admission      |
| `window/<contract>/<end>`                | `SlotRecord` of that window's one run        |
| `schedule/<contract>`                    | First `RunRecord`; open while it fires       |
| `oidc_end/<user digest>/<time>`          | Empty: the user's OIDC access ended then     |
| `permit/<attempt>/<variant>` *           | `PermitRecord`                               |
| `closed/permit/<attempt>/<variant>`      | `PermitClosure`                              |
| `permit_set/<attempt>`                   | `PermitSet` that the releases were given     |
| `release/<attempt>/<stream>` *           | `ReleaseRecord`                              |
| `closed/release/<attempt>/<stream>`      | `ReleaseClosure`                             |
| `request_key/<attempt>/<id>`             | `ReleaseRecord`, which only fences read      |
| `target_size/<attempt>/<id>` *           | `ReleaseRecord`; only release 0.4.0 wrote it |
| `purged/<snapshot>`                      | Empty: bars executions that pinned it        |
| `purge_acknowledged/<digest>`            | Empty: those executions have stopped         |
| `fence/<attempt>`                        | Empty                                        |
| `failure/<contract>/<run>`               | `ErrorInfo` of a failed computation          |
| `computed/<contract>/<run>/<n>`          | `ResultReference` of a stored result         |
| `placement/<contract>/<run>/<n>`         | `NodeId` that started the run as a large job |
| `delivered/<contract>/<run>`             | Id of the one result that may be delivered   |
| `scope/<kind>/<name>/<n>/0` *            | `ScopeRecord`: generation n was reinstated   |
| `scope/<kind>/<name>/<n>/1` *            | `ScopeRecord`: generation n was revoked      |
| `closed/scope/<kind>/<name>/<n>/1` *     | `ScopeRecord`: revocation acknowledged       |
| `migrated/<revocation key>`              | Empty: copied to the lower-case purpose      |
| `pending_deletion/<revocation key>`      | `ScopeGeneration`; open until repeated       |
| `policy/<n>` *                           | `consent.policies.PolicyVersion`             |
| `deletion/<contract>/<escrow>/<id>` *    | `Signed` `DeletionReceipt`                   |
| `unreported_deletion/<object>/...`       | The same at the escrow; open until sent      |
| `withdrawn/<contract>/<approver>`        | Empty: the escrow keeps no object of it      |
| `later_refusal/<run>`                    | `ErrorInfo`: an approver revoked the result  |
| `recipient/run/<run> <recipient>`        | Empty; indexes a run by its recipient        |
| `recipient_index_complete`               | Empty: older runs have those entries too     |
| `void/<n>`                               | Voids each earlier approval                  |
| `hold/<epoch>/<nonce>`                   | `HoldRecord`; `event/hold_ended.<epoch>`     |
| `older_attempts_closed/<epoch>/<member>` | Its verify key: all its nodes confirmed      |
| `hold_end/<epoch>/<policy version>`      | The end of the hold; empty if it came late   |
| `peer_hold/<member>/<digest>`            | That member's verify key and `HoldId`        |
| `witness/<time>/<nonce>`                 | Empty: what a `Witness` names                |
| `peer_witness/<signer>/<epoch>/<time>`   | `Signed` `Witness`, by member name and key   |
| `cold_start/<boot hash>`                 | Empty; open until the peers were asked       |
| `witness_answer/<member>/<cold start>`   | Empty: that member has answered since        |
| `witness_sent/<time>`                    | Empty: a peer has stored a routine witness   |
| `webhook/<id>`                           | `Webhook`; open until removed                |
| `notification/<digest>`                  | `Notification`; open until delivered         |
| `event/<id>` *                           | `EventRecord`                                |
| `audit_index/<field>=<value>/<time>`     | Empty; see `get_audit_index_fields`          |
| `escrow_use/<escrow>/<time>`             | Escrow name; an approval names it until then |
| `retention_use/<time>/<escrow>`          | Escrow name; it may retain inputs until then |
"""

from datetime import datetime
from typing import Any, Literal
from urllib.parse import quote

from msgspec import Struct

from consentry.model.errors import RefusalReason
from consentry.model.identity import MemberInfo, NodeId
from consentry.wire.consent import Attempt, Scope, ScopeKind
from consentry.wire.contract import Conditions, GroupSizeWaiver
from consentry.wire.dependencies import Dependency
from consentry.wire.retention import RetentionTerm
from consentry.wire.signing import Signed

AUDIT_TOPIC = "audit"
AUDIT_INDEX_TOPIC = "audit_index"
AUDIT_INDEX_PERIOD_SECONDS = 60.0
ANY_RECIPIENT_TERM = "recipient=*"  # Its first period shows since when deliveries are indexed
ATTACHED_ORIGIN_TOPIC = "attached_origin"
CONTRACT_TOPIC = "contract"
COVERAGE_TOPIC = "coverage"
ESCROW_USE_TOPIC = "escrow_use"
RETENTION_USE_TOPIC = "retention_use"
POLICY_PREFIX = "policy/"
ROSTER_PREFIX = "roster/"
TARGET_SIZE_PREFIX = "target_size/"
VOID_PREFIX = "void/"

ClosureRoute = Literal["holder", "fence", "receipt", "removal", "abandonment"]


def get_sequence_key(prefix: str, number: int) -> str:
    return f"{prefix}{number:08d}"


def get_sequence_number(key: str) -> int:
    return int(key.rpartition("/")[2])


def get_void_endorsement_key(endorsement_key: str) -> str:
    return f"closed/{endorsement_key}/void"


def get_slot_prefix(contract_id: str) -> str:
    return f"slot/{contract_id}/"


def get_slot_key(contract_id: str, slot: int) -> str:
    return get_sequence_key(get_slot_prefix(contract_id), slot)


def get_scope_kind_prefix(kind: ScopeKind) -> str:
    return f"scope/{kind}/"


def get_scope_prefix(scope: Scope) -> str:
    return f"{get_scope_kind_prefix(scope.kind)}{quote(scope.name, safe='')}/"


def get_audit_index_fields(term: str, time: float) -> dict[str, Any]:
    """Return the record that says: an audit record in the period of `time` matches `term`.

    The terms are `table=<name>`, `destination=<member>`, `recipient=<member>` and
    `kind=rejection`. Append it together with every such audit record. It is identical throughout a
    period, so replicas store it once.
    """
    start = time - time % AUDIT_INDEX_PERIOD_SECONDS
    key = f"{AUDIT_INDEX_TOPIC}/{term}/{start:.0f}"
    return {"key": key, "value": b"", "time": start, "topic": AUDIT_INDEX_TOPIC, "subject": term}


class ScopeGeneration(Struct, frozen=True, order=True, array_like=True):
    scope: Scope
    generation: int

    @property
    def dependency(self) -> Dependency:
        return Dependency(self.scope.kind, self.scope.name, self.generation)

    @property
    def reinstatement_key(self) -> str:
        return f"{get_sequence_key(get_scope_prefix(self.scope), self.generation)}/0"

    @property
    def revocation_key(self) -> str:
        return f"{get_sequence_key(get_scope_prefix(self.scope), self.generation)}/1"


class ScopeRecord(Struct, frozen=True):
    target: ScopeGeneration
    user: str
    reason: str = ""
    repetition_count: int = 0  # The revocations of the scope that directly precede this one


class ReviewSummary(Struct, frozen=True):
    """What the inbox filters and groups by."""

    requester: str  # "<member>/<user>"
    purpose: str
    template_hash: str
    title: str


class ReviewRecord(Struct, frozen=True):
    message: str
    expires_at: float
    # When the contract became pending. Empty in the records of releases up to 0.5.0
    scopes: tuple[ScopeGeneration, ...] = ()
    summary: ReviewSummary | None = None


class EndorsementRecord(Struct, frozen=True):
    """One officer's approval. The decision follows once enough officers have endorsed."""

    user: str
    conditions: Conditions
    scopes: tuple[ScopeGeneration, ...] = ()  # Empty in the records of releases up to 0.4.0
    policy_version: int = 0
    # The first unrevoked generation of each scope that trust in another escrow would add
    untrusted_scopes: tuple[ScopeGeneration, ...] = ()
    group_size_waiver: GroupSizeWaiver | None = None


class DecisionRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    is_approved: bool
    policy_version: int
    rule: str | None = None
    officers: tuple[str, ...] = ()
    message: str = ""
    reason: RefusalReason | None = None  # Set unless approved
    conditions: Conditions = Conditions()
    escrows: tuple[str, ...] = ()
    scopes: tuple[ScopeGeneration, ...] = ()
    void_number: int = 0  # The number of the `void/` record that would void this approval
    evaluation_version: int = 0  # The `EVALUATION_VERSION` of the release that decided
    retention: tuple[RetentionTerm, ...] = ()
    group_size_waiver: GroupSizeWaiver | None = (
        None  # Of the template `rule`, or else of `officers`
    )


class CoverageRecord(Struct, frozen=True, omit_defaults=True):
    """Indexes an approval by expiry, so that a revocation finds the contracts that it covers."""

    contract_id: str
    title: str
    requester: str
    escrows: tuple[str, ...]
    scopes: tuple[ScopeGeneration, ...]
    is_child: bool = False  # Users see only its standing contract, which is the record's subject


class SlotRecord(Struct, frozen=True, omit_defaults=True):
    """One use of the run limit, with the snapshots that the member pinned for it."""

    run_id: str
    snapshots: dict[str, str]
    complete_through: dict[str, datetime] = {}  # Of those snapshots that have one
    child_id: str | None = None  # In a slot of a standing contract, which pins nothing
    user: str | None = None  # Who has started the run, unless the contract names that user


class PermitRecord(Struct, frozen=True):
    attempt: Attempt
    scopes: tuple[ScopeGeneration, ...]  # Of the contract and of each granted origin

    def list_contract_ids(self) -> list[str]:
        return [item.scope.name for item in self.scopes if item.scope.kind == "contract"]

    def list_index_terms(self) -> list[str]:
        if self.attempt.recipient is None:
            return []
        return [f"recipient={self.attempt.recipient.partition('/')[0]}", ANY_RECIPIENT_TERM]


class PermitClosure(Struct, frozen=True):
    route: ClosureRoute


class PermitSet(Struct, frozen=True):
    attempt: Attempt
    permits: tuple[Signed, ...]  # `Permit` documents, one for each approver


class RetentionNote(Struct, frozen=True):
    """Says that a release sent keys of retained outputs, so its byte count is only what was new."""

    reused_columns: tuple[str, ...]  # The escrow may have been sent keys of outputs with these
    retained_until: dict[str, float]  # By column: until when it may keep the new outputs


ReleaseKind = Literal[
    "release",
    "estimate",
    "precondition",
    "comparison",
    "target_size",
    "join_keys",
    "key_check",
    "delivery",
    "request_key",
]


class ReleaseRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """From an owner: rows, or a fact about their size. From an escrow: keys, a bit or a result."""

    kind: ReleaseKind
    contract_id: str
    run_id: str
    attempt_id: str
    sender: NodeId
    destination: NodeId
    table: str | None = None
    columns: tuple[str, ...] = ()
    row_filter: str | None = None
    snapshot_id: str | None = None
    stream_id: str | None = None  # Equal in the records of the fragments that share a stream
    buckets: str | None = None  # Such as "2, 7 of 10", if the stream has only these hash buckets
    partition: str | None = None  # Such as "2 of 5". Only in records of releases up to 0.3.0
    recipient: str | None = None  # Delivery only: "<member>/<user>"
    retention: RetentionNote | None = None
    key_receivers: tuple[str, ...] = ()  # The escrow may send these owners the rows' join keys
    proxy: str | None = None  # Delivery only: the address of the gateway's trusted proxy

    def list_index_terms(self) -> list[str]:
        table_terms = [f"table={self.table}"] if self.table else []
        members = (self.destination.member, *self.key_receivers)
        return [*(f"destination={member}" for member in members), *table_terms]


class ReleaseClosure(Struct, frozen=True):
    byte_count: int
    is_complete: bool
    overhead_byte_count: int = 0  # Of segment headers, and the keys of retained outputs


class EventRecord(Struct, frozen=True):
    """An administrative action: a load, a token change, a roster change."""

    kind: str
    user: str
    details: dict[str, Any]


class RosterVersion(Struct, frozen=True):
    version: int
    members: tuple[MemberInfo, ...]
    event: EventRecord | None = None  # The change that produced this version
