"""Verifies an audit export offline, against member files."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import BinaryIO, TypeVar

import msgspec
from msgspec import Raw, Struct

from consentry.model.audit_export import (
    EXPORT_FORMAT_VERSION,
    EvidenceLine,
    ExportLine,
    ExportSeal,
    HeaderLine,
    RecordLine,
    SealLine,
    compute_line_hash,
)
from consentry.model.consent import Attempt, Permit, get_permitted_snapshots
from consentry.model.contract import Contract, is_recipient
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, PermissionDeniedError
from consentry.model.identity import MemberInfo, Roster
from consentry.model.records import (
    DecisionRecord,
    PermitRecord,
    PermitSet,
    ReleaseRecord,
    get_sequence_key,
)
from consentry.model.signing import Signed, verify_signature

ValueT = TypeVar("ValueT", bound=Struct)
# With the names of those who approved for the exporter, and the snapshots that it permitted
_VerifiedAttempt = tuple[Attempt, Contract, tuple[str, ...], dict[str, str]]

LINE_BYTES_MAX = 64 * 1024 * 1024
PROBLEM_COUNT_MAX = 100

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
    roster = Roster(members)
    header, last_hash = _verify_integrity(file, roster)
    verifier = _ReleaseVerifier(header.member, roster)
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
            if not line.key.startswith("release/"):
                continue
            release_count += 1
            try:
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
        last_hash = compute_line_hash(data)
        yield line_number, line


def _verify_integrity(file: BinaryIO, roster: Roster) -> tuple[HeaderLine, str]:
    """Return the header and the sealed hash."""
    lines = (line for _, line in _iter_lines(file))
    header = next(lines, None)
    if not isinstance(header, HeaderLine):
        raise InvalidExportError("the file does not start with the header of an audit export")
    if not 1 <= header.format_version <= EXPORT_FORMAT_VERSION:
        raise InvalidExportError(
            f"unsupported export format_version {header.format_version}; "
            f"this version of Consentry reads 1 to {EXPORT_FORMAT_VERSION}"
        )
    if header.member not in roster:
        raise InvalidExportError(f"the member file of the exporter, {header.member}, is required")
    line = next((line for line in lines if isinstance(line, SealLine)), None)
    if line is None:
        raise InvalidExportError("the export is truncated: it does not end with a seal")
    if next(lines, None) is not None:
        raise InvalidExportError("lines were added after the seal")
    try:
        seal = verify_signature(line.seal, ExportSeal, roster)
    except PermissionDeniedError as error:
        raise InvalidExportError(f"the seal does not match the member file: {error}") from None
    if line.seal.member != header.member or seal.last_hash != line.previous_hash:
        raise InvalidExportError(f"the lines differ from those that {header.member} sealed")
    return header, seal.last_hash


class _ReleaseVerifier:
    """Checks the releases of one member against the evidence of the current batch."""

    def __init__(self, member: str, roster: Roster) -> None:
        self._member = member
        self._roster = roster
        self._evidence: dict[str, Raw] = {}
        # The streams of one attempt share its signatures, which dominate the cost.
        self._attempts: dict[str, _VerifiedAttempt] = {}
        self.unverified_members: set[str] = set()

    def add_evidence(self, line: EvidenceLine) -> None:
        self._evidence[line.key] = line.value

    def clear_evidence(self) -> None:
        self._evidence.clear()
        self._attempts.clear()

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
        elif release.kind == "precondition":
            if attempt.kind != "execution" or release.table not in contract.get_tables(
                self._member
            ):
                raise InvalidExportError(f"the permits are not for a run on {release.table!r}")
        elif attempt.kind != "delivery" or attempt.escrow != self._member:
            raise InvalidExportError(f"the permits are not for a delivery by {self._member}")
        elif not is_recipient(attempt.recipient or "", contract.recipients):
            raise InvalidExportError(f"{attempt.recipient} is not a recipient of the contract")
        return ReleaseTrace(line.time, release, approved_by, contract.approvers)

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
        self._get_evidence(f"permit/{attempt_id}/{permits[self._member].variant}", PermitRecord)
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
        if not any(
            fragment.table == release.table and set(release.columns) <= set(fragment.source_columns)
            for fragment in contract.get_fragments(self._member)
        ):
            raise InvalidExportError(
                f"no flow of the contract covers table={release.table}, "
                f"columns={list(release.columns)}"
            )
        if release.snapshot_id != snapshots.get(release.table or ""):
            raise InvalidExportError("the permits are for another snapshot of the table")

    def _verify_join_keys(
        self, release: ReleaseRecord, attempt: Attempt, contract: Contract
    ) -> None:
        if attempt.kind != "execution" or attempt.escrow != self._member:
            raise InvalidExportError(f"the permits are not for an execution at {self._member}")
        if not any(
            contract.plan.get_fragment(flow.source_fragment).table == release.table
            and release.columns == (flow.source_column.name,)
            and release.destination.member in contract.get_key_receivers(flow)
            for flow in contract.plan.key_flows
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
            for check in contract.plan.key_checks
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

    def _open_document(self, signed: Signed, document_type: type[ValueT]) -> ValueT:
        if signed.member in self._roster:
            return verify_signature(signed, document_type, self._roster)
        self.unverified_members.add(signed.member)
        return decode(signed.payload, document_type)
