"""Verifies an audit export offline, against member files."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import BinaryIO, TypeVar

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, PermissionDeniedError
from consentry.model.identity import KeyState, MemberInfo, Roster
from consentry.model.membership import merge_keys, verify_member_document
from consentry.wire.audit_export import (
    EXPORT_FORMAT_VERSION,
    Acknowledgment,
    EvidenceLine,
    ExportLine,
    ExportSeal,
    HeaderLine,
    RecordLine,
    SealLine,
    compute_line_hash,
)
from consentry.wire.consent import Attempt, Permit, get_permitted_snapshots
from consentry.wire.contract import Contract, is_recipient
from consentry.wire.records import (
    TARGET_SIZE_PREFIX,
    DecisionRecord,
    PermitRecord,
    PermitSet,
    ReleaseClosure,
    ReleaseRecord,
    get_sequence_key,
)
from consentry.wire.signing import (
    ALL_KEYS,
    UNREVOKED_KEYS,
    DocumentT,
    Signed,
    UnusableKeyError,
    verify_signature,
)

ValueT = TypeVar("ValueT", bound=Struct)
# With the names of those who approved for the exporter, and the snapshots that it permitted
_VerifiedAttempt = tuple[Attempt, Contract, tuple[str, ...], dict[str, str]]

# By name and member id: the latest document. A member that was created anew has several ids.
_Signers = dict[str, dict[bytes, Roster]]

CLOCK_SKEW_SECONDS_MAX = 3600.0  # Between the nodes of the exporter
LINE_BYTES_MAX = 64 * 1024 * 1024
PROBLEM_COUNT_MAX = 100
_RECENT_PERMIT_COUNT = 1000  # A `target_size` record is written together with its permit

_decode_line = msgspec.json.Decoder(ExportLine).decode


class InvalidExportError(ConsentryError):
    """The export differs from what its member signed, or its records do not justify a release."""

    code = "invalid_export"


class ReleaseTrace(Struct, frozen=True):
    """A release and the consent behind it."""

    time: float
    release: ReleaseRecord
    approved_by: tuple[str, ...]  # Officers or "rule:<name>"; empty if the member is no approver
    permit_issuers: tuple[str, ...]


class _Revocation(Struct, frozen=True):
    acknowledged_at: float
    release_time_max: float | None


class ExportReport(Struct, frozen=True):
    member: str
    exported_by: str
    exported_at: float
    since: float | None
    until: float | None
    last_hash: str
    record_count: int
    release_count: int  # Fragments and results
    unverified_members: tuple[str, ...]  # Signers of contracts or permits without a member file


def verify_export(
    file: BinaryIO,
    members: Iterable[MemberInfo],
    on_release: Callable[[ReleaseTrace], None] | None = None,
    *,
    skips_unknown_signers: bool = False,
) -> ExportReport:
    """Raise `InvalidExportError` unless the export is intact and every release was consented to.

    `members` must include the exporter and, unless `skips_unknown_signers`, every other signer.
    `file` is read twice, so that `on_release` sees nothing from an export whose chain or seal is
    invalid.
    """
    signers: _Signers = defaultdict(dict)
    for member in sorted(members, key=lambda item: item.version):
        signers[member.name][member.verify_key] = Roster([member])
    header, last_hash, revocations = _verify_integrity(file, signers)
    verifier = _ReleaseVerifier(header.member, signers, revocations)
    record_count = release_count = problem_count = 0
    problems = []
    is_batch_complete = False
    for line_number, line in _iter_lines(file):
        if isinstance(line, EvidenceLine):
            if is_batch_complete:
                verifier.clear_evidence()
                is_batch_complete = False
            verifier.add_evidence(line)
        elif isinstance(line, RecordLine):
            is_batch_complete = True
            record_count += 1
            try:
                if not line.key.startswith("release/"):
                    verifier.verify_other_record(line)
                    continue
                release_count += 1
                trace = verifier.verify_release(line)
            except (InvalidExportError, PermissionDeniedError, msgspec.DecodeError) as error:
                problem_count += 1
                if problem_count <= PROBLEM_COUNT_MAX:
                    problems.append(f"line {line_number} ({line.key}): {error}")
            else:
                if on_release is not None:
                    on_release(trace)
    if problems:
        summary = f"the export is intact, but {problem_count} of {release_count} releases failed:"
        raise InvalidExportError("\n".join([summary, *problems]))
    unverified_members = tuple(sorted(verifier.unverified_members))
    if unverified_members and not skips_unknown_signers:
        raise InvalidExportError(
            "the export is intact, but its signatures cannot be checked without the member files "
            f"of {', '.join(unverified_members)}"
        )
    return ExportReport(
        member=header.member,
        exported_by=header.exported_by,
        exported_at=header.exported_at,
        since=header.since,
        until=header.until,
        last_hash=last_hash,
        record_count=record_count,
        release_count=release_count,
        unverified_members=unverified_members,
    )


def _iter_lines(file: BinaryIO) -> Iterator[tuple[int, ExportLine]]:
    """Yield the numbered lines, each after checking its link to the previous one."""
    file.seek(0)
    last_hash = ""
    for line_number, data in enumerate(iter(partial(file.readline, LINE_BYTES_MAX), b""), 1):
        try:
            line = _decode_line(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InvalidExportError(
                f"line {line_number} is truncated or not part of an audit export: {error}"
            ) from None
        if line.previous_hash != last_hash:
            raise InvalidExportError(
                f"the hash chain breaks at line {line_number}: this line or the one before it "
                "was edited, or lines were removed, inserted or reordered here"
            )
        # No hash covers the last line, so it must hold nothing but the seal.
        if isinstance(line, SealLine) and b"".join(data.split()) != msgspec.json.encode(line):
            raise InvalidExportError(f"the seal in line {line_number} was edited")
        last_hash = compute_line_hash(data)
        yield line_number, line


def _verify_integrity(
    file: BinaryIO, signers: _Signers
) -> tuple[HeaderLine, str, dict[str, set[_Revocation]]]:
    """Return the header, the sealed hash, and the acknowledgments by key."""
    lines = (line for _, line in _iter_lines(file))
    header = next(lines, None)
    if not isinstance(header, HeaderLine):
        raise InvalidExportError("the file does not start with the header of an audit export")
    if not 1 <= header.format_version <= EXPORT_FORMAT_VERSION:
        raise InvalidExportError(
            f"unsupported export format_version {header.format_version}; "
            f"this version of Consentry reads 1 to {EXPORT_FORMAT_VERSION}"
        )
    if header.member not in signers:
        raise InvalidExportError(f"the member file of the exporter, {header.member}, is required")
    _adopt_documents(header.documents, signers)
    revocations: dict[str, set[_Revocation]] = defaultdict(set)
    for line in lines:
        if isinstance(line, SealLine):
            break
        if isinstance(line, RecordLine) and line.key.startswith("closed/scope/"):
            time_max = None
            with suppress(msgspec.DecodeError):
                time_max = msgspec.json.decode(line.value, type=Acknowledgment).release_time_max
            revocations[line.key].add(_Revocation(line.time, time_max))
    else:
        raise InvalidExportError("the export is truncated: it does not end with a seal")
    if next(lines, None) is not None:
        raise InvalidExportError("lines were added after the seal")
    try:
        seal = _verify_document(line.seal, ExportSeal, signers, UNREVOKED_KEYS)
    except PermissionDeniedError as error:
        raise InvalidExportError(f"the seal does not match the member file: {error}") from None
    if line.seal.member != header.member or seal.last_hash != line.previous_hash:
        raise InvalidExportError(f"the lines differ from those that {header.member} sealed")
    return header, seal.last_hash, revocations


def _adopt_documents(documents: Iterable[MemberInfo], signers: _Signers) -> None:
    """Add the keys of each document that the root of a member file has signed.

    A document lists only the latest keys.
    """
    for document in sorted(documents, key=lambda item: item.version):
        if not (roster := signers.get(document.name, {}).get(document.verify_key)):
            continue
        with suppress(PermissionDeniedError):
            verify_member_document(document, trusted := roster.get_member(document.name))
            if trusted.version < document.version:
                roster.replace_members([replace(document, keys=merge_keys([trusted, document]))])
                continue
            # A key that the member file no longer lists may have been revoked, so it seals nothing.
            dropped_keys = tuple(
                replace(key, end_version=trusted.version, is_revoked=True)
                for key in document.keys
                if roster.find_key(document.name, key.key_id) is None
            )
            roster.replace_members([replace(trusted, keys=(*dropped_keys, *trusted.keys))])


def _verify_document(
    signed: Signed,
    document_type: type[DocumentT],
    signers: _Signers,
    key_states: tuple[KeyState, ...] = ALL_KEYS,
) -> DocumentT:
    """By default any key counts, because the exporter accepted the document while it was active."""
    cause: object = "it has no member file"
    for roster in signers.get(signed.member, {}).values():
        try:
            return verify_signature(signed, document_type, roster, key_states)
        except (PermissionDeniedError, UnusableKeyError) as error:
            cause = error
    raise PermissionDeniedError(f"cannot verify a signature of {signed.member}: {cause}")


def _keeps_filter(row_filter: str | None, approved_filter: str | None) -> bool:
    """A plan may add terms, and a disjunction has parentheses only beside another term."""
    if approved_filter in (None, row_filter):
        return True
    terms = set((row_filter or "").split(" AND "))
    texts = (f"{approved_filter}", f"({approved_filter})")
    return any(terms.issuperset(text.split(" AND ")) for text in texts)


class _ReleaseVerifier:
    """Checks the releases of one member against the evidence of the current batch."""

    def __init__(
        self, member: str, signers: _Signers, revocations: dict[str, set[_Revocation]]
    ) -> None:
        self._member = member
        self._signers = signers
        self._revocations = revocations
        self._attempt_revocations: dict[str, list[_Revocation]] = {}  # By attempt id
        documents = (roster.get_member(member) for roster in signers[member].values())
        self._has_one_node = not any(key.index for item in documents for key in item.list_keys())
        self._recent_permits: deque[RecordLine] = deque(maxlen=_RECENT_PERMIT_COUNT)
        self._evidence: dict[str, Raw] = {}
        # The streams of one attempt share its signatures, which dominate the cost.
        self._attempts: dict[str, _VerifiedAttempt] = {}
        self.unverified_members: set[str] = set()

    def add_evidence(self, line: EvidenceLine) -> None:
        self._evidence[line.key] = line.value

    def clear_evidence(self) -> None:
        self._evidence.clear()
        self._attempts.clear()
        self._attempt_revocations.clear()

    def verify_other_record(self, line: RecordLine) -> None:
        """Compare a `target_size` with its permit, unless that precedes the export's period."""
        if line.key.startswith("permit/"):
            self._recent_permits.appendleft(line)
        elif line.key.startswith(TARGET_SIZE_PREFIX):
            release = msgspec.json.decode(line.value, type=ReleaseRecord)
            prefix = f"permit/{release.attempt_id}/"
            permit = next((p for p in self._recent_permits if p.key.startswith(prefix)), None)
            if permit is not None:
                attempt = msgspec.json.decode(permit.value, type=PermitRecord).attempt
                if release.destination != attempt.holder:
                    raise InvalidExportError(f"{release.destination} does not hold the permit")

    def verify_release(self, line: RecordLine) -> ReleaseTrace:
        release = msgspec.json.decode(line.value, type=ReleaseRecord)
        if release.attempt_id not in self._attempts:
            self._attempts[release.attempt_id] = self._verify_attempt(release.attempt_id)
        attempt, contract, approved_by, snapshots = self._attempts[release.attempt_id]
        if (release.contract_id, release.run_id) != (attempt.contract_id, attempt.run_id):
            raise InvalidExportError("the permits are for another contract or run")
        holder = (
            release.sender if release.kind in ("join_keys", "key_check") else release.destination
        )
        if holder != attempt.holder:
            raise InvalidExportError(f"{holder} does not hold the permits")
        if release.kind == "join_keys":
            self._verify_join_keys(release, attempt, contract)
        elif release.kind == "key_check":
            self._verify_key_check(release, attempt, contract)
        elif release.kind in ("release", "estimate"):
            self._verify_fragment(release, attempt, contract, snapshots)
        elif release.kind in ("precondition", "comparison"):
            if attempt.kind != "execution" or release.table not in contract.get_tables(
                self._member
            ):
                raise InvalidExportError(f"the permits are not for a run on {release.table!r}")
        elif attempt.kind != "delivery" or attempt.escrow != self._member:
            raise InvalidExportError(f"the permits are not for a delivery by {self._member}")
        elif not is_recipient(attempt.recipient or "", contract.recipients):
            raise InvalidExportError(f"{attempt.recipient} is not a recipient of the contract")
        self._verify_time(line, release)
        return ReleaseTrace(line.time, release, approved_by, contract.approvers)

    def _verify_time(self, line: RecordLine, release: ReleaseRecord) -> None:
        key, closure = f"closed/{line.key}", None
        if not (revocations := self._attempt_revocations.get(release.attempt_id)):
            return
        if key in self._evidence:
            closure = self._get_evidence(key, ReleaseClosure)
        # A node that has missed a revocation logs a release, which the other nodes then refuse.
        if closure == ReleaseClosure(0, False):
            return
        has_started = self._has_one_node or (closure is not None and closure.byte_count > 0)
        for revocation in revocations:
            delay_seconds = line.time - revocation.acknowledged_at
            time_max = revocation.release_time_max
            if time_max is not None and has_started and line.time > time_max:
                raise InvalidExportError(
                    "it is later than every release that preceded a revocation which covers it "
                    f"({delay_seconds:+.3f} s from the acknowledgment)"
                )
            if delay_seconds > CLOCK_SKEW_SECONDS_MAX:
                raise InvalidExportError(
                    f"its time is {delay_seconds:.0f} s after the acknowledgment of a revocation, "
                    "which only a wrong clock at one of the member's nodes could explain"
                )

    def _verify_attempt(self, attempt_id: str) -> _VerifiedAttempt:
        # 1. The permit set describes this attempt.
        permit_set = self._get_evidence(f"permit_set/{attempt_id}", PermitSet)
        attempt = permit_set.attempt
        if attempt.attempt_id != attempt_id:
            raise InvalidExportError("the permit set is for another attempt")
        # 2. The requester signed the contract that the attempt names, and it lists the escrow.
        signed_contract = self._get_evidence(f"contract/{attempt.contract_id}", Signed)
        contract = self._open_document(signed_contract, Contract)
        if (signed_contract.digest, signed_contract.member) != (
            attempt.contract_id,
            contract.requester,
        ):
            raise InvalidExportError("the contract differs from the one that the permits name")
        if attempt.escrow not in contract.escrows:
            raise InvalidExportError(f"{attempt.escrow} is not an escrow of the contract")
        # 3. Every approver signed a permit for this attempt.
        signed_permits = {signed.member: signed for signed in permit_set.permits}
        permits = {
            approver: self._open_document(signed_permits[approver], Permit)
            for approver in contract.approvers
            if approver in signed_permits
        }
        for approver in (*contract.owners, *contract.approvers):
            if approver not in permits or permits[approver].attempt_id != attempt_id:
                raise InvalidExportError(f"{approver} granted no permit for the attempt")
        if self._member not in contract.approvers:
            return attempt, contract, (), {}
        # 4. The exporter recorded its own permit and its approval.
        permit_key = f"permit/{attempt_id}/{permits[self._member].variant}"
        scopes = self._get_evidence(permit_key, PermitRecord).scopes
        keys = (
            f"closed/{item.revocation_key}" for item in scopes if item.scope.kind != "retention"
        )
        revocations = [item for key in keys for item in self._revocations.get(key, ())]
        self._attempt_revocations[attempt_id] = revocations
        decision_key = get_sequence_key(f"decision/{attempt.contract_id}/", 0)
        decision = self._get_evidence(decision_key, DecisionRecord)
        if not decision.is_approved:
            raise InvalidExportError(f"{self._member} did not approve the contract")
        snapshots = get_permitted_snapshots(attempt, self._member, permits[self._member])
        return attempt, contract, decision.officers or (f"rule:{decision.rule}",), snapshots

    def _verify_fragment(
        self,
        release: ReleaseRecord,
        attempt: Attempt,
        contract: Contract,
        snapshots: dict[str, str],
    ) -> None:
        if attempt.kind != "execution" or attempt.escrow != attempt.holder.member:
            raise InvalidExportError("the permits are not for an execution at the destination")
        frames = [(item.table_name, item.frame_id) for item in contract.attached_frames]
        if self._member == contract.requester and (release.table, release.snapshot_id) in frames:
            return
        if not any(
            fragment.table == release.table
            and set(release.columns) <= set(fragment.source_columns)
            and _keeps_filter(release.row_filter, fragment.row_filter)
            for fragment in contract.get_fragments(self._member)
        ):
            raise InvalidExportError(
                f"no flow of the contract covers table={release.table}, "
                f"columns={list(release.columns)}, row_filter={release.row_filter}"
            )
        if release.snapshot_id != snapshots.get(release.table or ""):
            raise InvalidExportError("the permits are for another snapshot of the table")

    def _verify_join_keys(
        self, release: ReleaseRecord, attempt: Attempt, contract: Contract
    ) -> None:
        if attempt.kind != "execution" or attempt.escrow != self._member:
            raise InvalidExportError(f"the permits are not for an execution at {self._member}")
        if not any(
            contract.flows.get_fragment(flow.source_fragment).table == release.table
            and release.columns == (flow.source_column.name,)
            and release.destination.member in contract.get_key_receivers(flow)
            for flow in contract.flows.key_flows
        ):
            raise InvalidExportError(
                f"no key flow of the contract covers table={release.table}, "
                f"columns={list(release.columns)}, destination={release.destination.member}"
            )

    def _verify_key_check(
        self, release: ReleaseRecord, attempt: Attempt, contract: Contract
    ) -> None:
        if attempt.kind != "execution" or attempt.escrow != self._member:
            raise InvalidExportError(f"the permits are not for an execution at {self._member}")
        targets = contract.get_fragments(release.destination.member)
        if not any(
            (target.name, target.table) == (check.target_fragment, release.table)
            and release.columns == (check.target_key,)
            for check in contract.flows.key_checks
            for target in targets
        ):
            raise InvalidExportError(
                f"no key check of the contract covers table={release.table}, "
                f"columns={list(release.columns)}, destination={release.destination.member}"
            )

    def _get_evidence(self, key: str, value_type: type[ValueT]) -> ValueT:
        if key not in self._evidence:
            raise InvalidExportError(f"the record {key} is missing")
        return msgspec.json.decode(self._evidence[key], type=value_type)

    def _open_document(self, signed: Signed, document_type: type[DocumentT]) -> DocumentT:
        if signed.member in self._signers:
            return _verify_document(signed, document_type, self._signers)
        self.unverified_members.add(signed.member)
        return decode(signed.payload, document_type)
