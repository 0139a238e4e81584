"""An audit trail of the member bank_02, written to an in-memory ledger."""

import asyncio
import random

from nacl.signing import SigningKey

from consentry.consent.audit.trail import AuditLog
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.identity import MemberInfo, NodeId, Roster, User
from consentry.runtime.environment import Environment
from consentry.wire.consent import Attempt, Permit
from consentry.wire.records import (
    AUDIT_TOPIC,
    DecisionRecord,
    PermitRecord,
    PermitSet,
    ReleaseClosure,
    ReleaseRecord,
    get_audit_index_fields,
)
from consentry.wire.signing import Signer
from tests.support.policies import create_contract

AUDITOR = User("auditor", frozenset({"auditor"}))
NODE = NodeId("bank_02", 0)
ESCROW_NODE = NodeId("bank_04", 1)
KEYS = {f"bank_0{number}": bytes([number]) * 32 for number in range(1, 5)}
MEMBERS = [
    MemberInfo(name, "", bytes(SigningKey(key).verify_key), ()) for name, key in KEYS.items()
]
SIGNERS = {name: Signer(name, key, Roster(MEMBERS)) for name, key in KEYS.items()}


class MemoryLedger:
    """The read operations of a ledger whose local replica has missed every record."""

    def __init__(self):
        self.records = {}
        self.index_records = {}

    def get_local(self, key):
        return None

    async def read(self, keys):
        return {key: self.records[key] for key in keys if key in self.records}

    async def list_records(self, topic, *, subject, cursor, limit, is_descending, key_prefix=""):
        records = self.records | self.index_records
        positions = sorted(
            (
                (record.time, key)
                for key, record in records.items()
                if record.topic == topic
                and subject in (None, record.subject)
                and key.startswith(key_prefix)
            ),
            reverse=is_descending,
        )
        if cursor is not None:
            positions = [p for p in positions if (p < cursor if is_descending else p > cursor)]
        return [records[key] for _, key in positions[:limit]]


class Trail:
    def __init__(self):
        self.ledger = MemoryLedger()
        environment = Environment(NODE, "boot", Roster(MEMBERS), lambda: 1e9, random.Random(0))
        self.log = AuditLog(environment, self.ledger, SIGNERS[NODE.member])

    def add_record(self, key, value, subject="", topic=AUDIT_TOPIC):
        """The record's time is its index."""
        time = float(len(self.ledger.records))
        self.ledger.records[key] = Record(key, encode(value), time, "", topic, subject)
        terms = value.list_index_terms() if isinstance(value, ReleaseRecord | PermitRecord) else []
        if isinstance(value, DecisionRecord) and not value.is_approved:
            terms.append("kind=rejection")
        for term in terms:
            record = Record(**get_audit_index_fields(term, time))
            self.ledger.index_records[record.key] = record

    def add_run(self, *, attempt_fields=(), release_fields=(), edit_permits=tuple, is_closed=True):
        """Record a new contract, its approval, a permit and a release. Return the contract id."""
        contract = create_contract(nonce=str(len(self.ledger.records)))
        signed = SIGNERS[contract.requester].sign(contract)
        contract_id = signed.digest
        attempt = Attempt(
            **{
                "kind": "execution",
                "contract_id": contract_id,
                "run_id": "run",
                "slot": 0,
                "holder": ESCROW_NODE,
                "boot_id": "boot",
                "nonce": "nonce",
                "escrow": ESCROW_NODE.member,
                "snapshots": {NODE.member: {"transactions": "snapshot"}},
                **dict(attempt_fields),
            }
        )
        release = ReleaseRecord(
            **{
                "kind": "release",
                "contract_id": contract_id,
                "run_id": "run",
                "attempt_id": attempt.attempt_id,
                "sender": NODE,
                "destination": attempt.holder,
                "table": "transactions",
                "columns": ("account_id", "amount"),
                "snapshot_id": "snapshot",
                **dict(release_fields),
            }
        )
        permits = [
            SIGNERS[name].sign(Permit(attempt.attempt_id, "v")) for name in contract.approvers
        ]
        decision = DecisionRecord(is_approved=True, policy_version=1, rule="fraud")
        release_key = f"release/{attempt.attempt_id}/0"
        self.add_record(f"contract/{contract_id}", signed, topic="contract")
        self.add_record(f"decision/{contract_id}/00000000", decision, contract_id)
        self.add_record(f"permit/{attempt.attempt_id}/v", PermitRecord(attempt, ()), contract_id)
        permit_set = PermitSet(attempt, edit_permits(permits))
        self.add_record(f"permit_set/{attempt.attempt_id}", permit_set, topic="")
        self.add_record(release_key, release, contract_id)
        if is_closed:
            self.add_record(f"closed/{release_key}", ReleaseClosure(4096, True), topic="")
        return contract_id

    def list_records(self, user=AUDITOR, **filters):
        return asyncio.run(self.log.list_records(user, **filters))

    def export_lines(self, user=AUDITOR, **period):
        async def read_export():
            return b"".join([chunk async for chunk in self.log.iter_export(user, **period)])

        return asyncio.run(read_export()).splitlines(keepends=True)
