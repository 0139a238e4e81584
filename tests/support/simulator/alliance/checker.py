"""Checks the five promises whenever bytes move, from observed traffic and users' calls."""

from collections import Counter, defaultdict

from consentry.consent.messages import (
    PreconditionOutcome,
    ReleaseRequest,
    RequestApproval,
    RequestKey,
    RequestPermit,
    SnapshotComparison,
)
from consentry.escrow.messages import ExecuteRun, ResultChunk
from consentry.model.encoding import decode
from consentry.wire.consent import Approval, Permit
from consentry.wire.contract import Contract
from consentry.wire.records import ScopeRecord
from tests.support.simulator.alliance.consents import NEVER, MemberConsents
from tests.support.simulator.alliance.data import (
    Derived,
    get_partition_index,
    get_result_id,
    is_exact_cover,
)
from tests.support.simulator.alliance.planner import create_plan, list_releasable_specs
from tests.support.simulator.alliance.standing_checker import StandingChecker, get_public_id


def _includes(recipients, name):
    return name in recipients or name.partition("/")[0] in recipients


class Checker:
    def __init__(self, world):
        self._world = world
        self._loop = world.loop
        self._require = world.require
        self.consents = {member.name: MemberConsents(member.name) for member in world.members}
        self.dishonest_member = None  # It can expect nothing, and its consent is not checked.
        self.contracts = {}
        self._standing = StandingChecker(world, self.contracts)
        self.request_secrets = {}  # By key id, also after the owner has deleted the key
        self.purge_steps = {}  # (owner, snapshot id) -> the step at which its purge was confirmed
        self._signing_times = {}  # By contract id
        self._pins = {}  # (contract id, run id, approver) -> snapshots
        self.purged_snapshots = set()  # (owner, snapshot id), from the start of its purge
        self._released_pins = set()  # The keys of `_pins` under which anything left or was read
        self._attempts = {}  # Attempt id -> (attempt, step and time of its first permit request)
        self._issuers = defaultdict(set)  # By attempt id
        self.has_foreign_reference = False  # Some transaction names another owner's account
        self.has_column_limits = False  # Some owner's policy has had them from the start
        self._aggregate_attempt_ids = set()  # Those with a minimum group size
        self._unconfirmed_senders = defaultdict(set)  # By attempt id, from fence receipts
        self._release_counts = Counter()  # (member, attempt id) -> streams that have sent bytes
        self._deliveries = {}  # Stream key -> attempt id
        self._request_steps = {}  # id of a delivery request -> (request, step)
        self._executed_runs = defaultdict(set)  # By contract id
        self._result_ids = {}  # (contract id, run id, escrow) -> the result that it released
        world.network.request_observers.append(self._observe_request)
        world.network.response_observers.append(self._observe_chunk_response)
        world.network.response_observers.append(self._observe_outcome)
        world.network.response_observers.append(self._observe_comparison)
        world.network.response_observers.append(self._observe_request_key)
        world.network.departure_observers.append(self._observe_outcome_departure)
        world.network.departure_observers.append(self._observe_comparison_departure)
        world.network.departure_observers.append(self._observe_chunk_departure)

    def observe_signature(self, signed, document):
        if isinstance(document, Contract):
            self.contracts[signed.digest] = document
            self._signing_times[signed.digest] = self._loop.now
        elif isinstance(document, Approval):
            approvals = self.consents[signed.member].approvals
            earlier_escrows = approvals.get(document.contract_id, ())
            approvals[document.contract_id] = {*earlier_escrows, *document.escrows}
            self._observe_pin(document, signed.member, document.snapshots)
            self._standing.observe_approval(signed.member, document)
        elif isinstance(document, Permit):
            self._issuers[document.attempt_id].add(signed.member)
            if document.snapshots:  # A node that failed may have decided the pin without signing it
                attempt = self._attempts[document.attempt_id][0]
                self._observe_pin(attempt, signed.member, document.snapshots)
            if document.conditions.min_group_size:
                self._aggregate_attempt_ids.add(document.attempt_id)

    def observe_fence(self, receipt):
        self._unconfirmed_senders[receipt.attempt_id].update(receipt.open_senders)

    def _observe_pin(self, run, member, snapshots):
        """`run` is an approval or an attempt."""
        key = run.contract_id, run.run_id, member
        pinned = self._pins.setdefault(key, snapshots)
        if pinned != snapshots:
            # A lagging node may still sign a replaced pin, whose purged rows cannot be released.
            is_replaced = self._is_purged(member, pinned) and key not in self._released_pins
            is_allowed = is_replaced or self._is_purged(member, snapshots)
            self._require(is_allowed, "P4", f"{key} pinned two snapshot sets")
            if is_replaced and _get_snapshot_numbers(snapshots) > _get_snapshot_numbers(pinned):
                self._pins[key] = snapshots
        requester = self.contracts[run.contract_id].requester
        is_started = (*key[:2], requester) in self._pins or requester == self.dishonest_member
        self._require(is_started, "P1", f"{key} names a run that its requester did not start")

    def _mark_pins_used(self, attempt, slices):
        """The rows of a saved step reach a computation without a release."""
        self._released_pins.update((attempt.contract_id, attempt.run_id, s.owner) for s in slices)

    def _is_purged(self, member, snapshots):
        return any((member, name) in self.purged_snapshots for name in snapshots.values())

    def observe_revoke(self, member, record):
        if record.key.startswith("scope/"):
            target = decode(record.value, ScopeRecord).target
            generation = self.consents[member].generations[target.scope, target.generation]
            generation.recorded_step = min(generation.recorded_step, self._loop.step_count)

    def observe_release(self, stream):
        """Rows or estimates leave their owner on a connection that the peer can decrypt."""
        owner, peer = stream.sender.node.member, stream.peer
        attempt = stream.attempt
        contract_id, attempt_id = attempt.contract_id, attempt.attempt_id
        contract = self.contracts[contract_id]
        flow = f"{[slices for _, slices in stream.inputs] or 'an estimate'} of {owner} to {peer}"
        self._world.counts["released batches"] += 1
        self._check_unrevoked(contract_id, peer.member, flow, {owner: stream.start_step})
        sent = [item for _, slices in stream.inputs for item in slices]
        self._check_unpurged(sent, self._loop.step_count, flow)
        if stream.has_released:
            return
        releasable = list_releasable_specs(create_plan(contract.computation))
        approved = [(item.table, item.source_columns) for item in contract.flows.fragments]
        is_covered = (
            owner in contract.owners
            and all(
                spec in releasable and (spec.table, spec.source_columns) in approved
                for spec, _ in stream.inputs
            )
            and peer.member in contract.escrows
        )
        self._require(is_covered, "P1", f"{flow} is not a flow of the contract")
        pins = self._pins.get((contract_id, attempt.run_id, owner), {})
        self._released_pins.add((contract_id, attempt.run_id, owner))
        for spec, slices in stream.inputs:
            is_pinned = all(item.snapshot_id == pins.get(spec.table) for item in slices)
            self._require(is_pinned, "P1", f"{flow}: {pins} was approved")
        self._require(attempt.kind == "execution", "P5", f"{flow} under a delivery permit")
        start_step = self._check_permits(attempt, peer, flow)
        self._check_approved(contract_id, peer.member, start_step, flow)
        self._check_unexpired(contract.expires_at, stream.sender, stream.start_time, flow)
        for _ in decode(stream.request, ReleaseRequest).inputs:
            self._check_logged(owner, attempt_id, flow)
        self._check_run_limit(contract_id, attempt.run_id)

    def observe_frame(self, stream):
        """An attached frame leaves the requester's member."""
        member, peer, attempt = stream.sender.node.member, stream.peer, stream.attempt
        contract, flow = self.contracts[attempt.contract_id], f"a frame of {member} to {peer}"
        for contract_id in (attempt.contract_id, *(r.contract_id for r in contract.attached_runs)):
            self._check_unrevoked(contract_id, peer.member, flow, {})
        if not stream.has_released:
            is_declared = member == contract.requester and contract.attached_frames
            self._require(is_declared, "P1", f"{flow} is not a flow of the contract")
            start_step = self._check_permits(attempt, peer, flow)
            self._check_approved(attempt.contract_id, peer.member, start_step, flow)
            self._check_logged(member, attempt.attempt_id, flow)

    def observe_key_release(self, stream, keys):
        """A pull's request, with join keys, leaves the escrow."""
        holder, owner, attempt = stream.peer, stream.sender.node.member, stream.attempt
        contract_id, derived = attempt.contract_id, self._world.key_sets[keys.data.decode()]
        contract, flow = self.contracts[contract_id], f"join keys from {holder} to {owner}"
        self._world.counts["key releases"] += 1
        is_declared = (
            (derived.contract_id, derived.run_id) == (contract_id, attempt.run_id)
            and contract.computation.shared_join_keys
            and owner in contract.owners
            and attempt.attempt_id not in self._aggregate_attempt_ids
        )
        self._require(is_declared, "P1", f"{flow} are not a flow of the contract")
        # The guard ran before the request was written, so the keys' collection bounds its time.
        self._check_unrevoked(
            contract_id, holder.member, flow, {holder.member: derived.created_step}
        )
        start_step = self._check_permits(attempt, holder, flow)
        self._check_approved(contract_id, holder.member, start_step, flow)
        self._check_logged(holder.member, attempt.attempt_id, flow)

    def observe_key_check(self, stream):
        """A request for a proof, or for matching rows only, leaves the escrow."""
        self._world.counts["requests of key checks"] += 1
        is_allowed = not (
            self.has_column_limits or stream.attempt.attempt_id in self._aggregate_attempt_ids
        )
        self._require(is_allowed, "P1", f"{stream.peer} checks keys despite an approver's limit")
        # The request for a proof depends on no row.
        inputs = decode(stream.request, ReleaseRequest).inputs
        if any(item.is_matched for item in inputs):
            prefix, flow = f"release/{stream.attempt.attempt_id}/", f"a key check of {stream.peer}"
            logged_count = self._count_logged(stream.peer.member, prefix)
            self._require(logged_count > 0, "P1", f"{flow} is not durably logged")

    def observe_disclosure(self, stream):
        """An owner can read a request that has a bucket count or the outcome of a key check."""
        flow = f"a bucket count or key check from {stream.peer} to {stream.sender.node}"
        self._check_unrevoked(stream.attempt.contract_id, stream.peer.member, flow, {})

    def _observe_request_key(self, caller, callee, request, response):
        if isinstance(response, RequestKey):
            self.request_secrets[response.key_id] = response.secret

    def _observe_outcome(self, caller, callee, request, response):
        if isinstance(response, PreconditionOutcome):
            attempt, flow = request.permit_set.attempt, f"a precondition's outcome of {callee}"
            start_step = self._check_permits(attempt, caller, flow)
            self._check_approved(attempt.contract_id, caller.member, start_step, flow)
            self._check_logged(callee.member, attempt.attempt_id, flow)
            self._released_pins.add((attempt.contract_id, attempt.run_id, callee.member))

    def _observe_outcome_departure(self, caller, callee, request, response):
        if isinstance(response, PreconditionOutcome):
            attempt, flow = request.permit_set.attempt, f"a precondition's outcome of {callee}"
            self._check_unrevoked(attempt.contract_id, caller.member, flow, {})

    def _observe_comparison(self, caller, callee, request, response):
        if not isinstance(response, SnapshotComparison):
            return
        attempt, flow = request.permit_set.attempt, f"a snapshot comparison of {callee}"
        self._world.counts["snapshot comparisons"] += 1
        start_step = self._check_permits(attempt, caller, flow)
        self._check_approved(attempt.contract_id, caller.member, start_step, flow)
        is_aggregate = attempt.attempt_id in self._aggregate_attempt_ids
        self._require(not is_aggregate, "P1", f"{flow} despite a min_group_size")
        for _ in request.snapshots:
            self._check_logged(callee.member, attempt.attempt_id, flow)
            self._released_pins.add((attempt.contract_id, attempt.run_id, callee.member))

    def _observe_comparison_departure(self, caller, callee, request, response):
        if not isinstance(response, SnapshotComparison):
            return
        attempt, flow = request.permit_set.attempt, f"a snapshot comparison of {callee}"
        self._check_unrevoked(attempt.contract_id, caller.member, flow, {})
        pins = self._pins.get((attempt.contract_id, attempt.run_id, callee.member), {})
        for table, _ in request.snapshots:
            self._require(table in pins, "P1", f"{flow} reads the unpinned table {table}")
            purge_step = self.purge_steps.get((callee.member, pins[table]), NEVER)
            is_unpurged = self._loop.step_count < purge_step
            self._require(is_unpurged, "purge", f"{flow} follows the purge of {pins[table]}")

    def observe_own_keys(self, slices):
        is_complete = is_exact_cover(slices, slices[0].snapshot_id)
        self._require(is_complete, "P4", f"an owner takes its own keys from only {slices}")

    def observe_exchange(self, stream):
        """Rows of a stage, on which no condition was checked, leave a node of the escrow."""
        sender, peer = stream.sender.node, stream.peer
        self._world.counts["exchanged batches"] += 1
        self._require(
            sender.member == peer.member, "P1", f"{sender} sends a stage's rows to {peer}"
        )

    def observe_task(self, attempt, stage, inputs, machine):
        """`inputs` are the staged rows, by input name."""
        flow = f"a task of {stage.name} of {attempt.run_id}"
        self._world.counts["tasks"] += 1
        self._check_permits(attempt, machine.node, flow)
        shares = set()
        for item in stage.inputs:
            slices = [piece for rows in inputs[item.name] for piece in rows.slices]
            self._mark_pins_used(attempt, slices)
            if item.distribution == "broadcast":
                derived = Derived(attempt.contract_id, attempt.run_id, tuple(slices), (), 0)
                self.check_complete(derived, flow, {piece.table for piece in slices} or ["?"])
            elif item.distribution == "hash":
                shares.add(frozenset(piece.hash_share for piece in slices))
        self._require(len(shares) <= 1, "P4", f"{flow} joins different buckets: {shares}")

    def observe_computation(self, attempt, derived, sources, inputs, machine, start_step):
        contract, escrow = self.contracts[derived.contract_id], machine.node.member
        flow = f"computation of {derived.run_id}"
        self._check_permits(attempt, machine.node, flow)
        self.check_complete(
            derived,
            flow,
            [item.table for item in contract.computation.tables if item.owner != "attached"],
        )
        self._check_unpurged(derived.slices + derived.attached_slices, start_step, flow)
        self._mark_pins_used(attempt, derived.slices)
        is_reduced = any(item.is_matched for item in derived.slices)
        self._world.counts["computations on matching rows"] += is_reduced
        is_exact = not (is_reduced and self.has_foreign_reference)
        self._require(is_exact, "P4", f"{flow} lacks a row that another owner references")
        is_own = all(rows.attempt.run_id == derived.run_id for rows in inputs)
        self._require(is_own, "P4", f"{flow} reads rows of another run")
        self._check_run_limit(derived.contract_id, derived.run_id)
        self._world.counts["computations"] += 1
        self._world.counts["computations with reuse"] += bool(sources)
        self._world.counts["computations with transitive reuse"] += len(derived.origin_ids) > 1
        for contract_id in (derived.contract_id, *derived.origin_ids):
            self._check_approved(contract_id, escrow, start_step, flow)
            for scope, generation in self._find_revocations(contract_id, escrow):
                is_allowed = start_step <= generation.recorded_step
                self._require(is_allowed, "P5", f"{flow} started after {scope[1]} was revoked")
        peers = self._world.list_machines(escrow)
        clock_range = max(item.clock_offset_max for item in peers) - min(
            item.clock_offset_min for item in peers
        )
        for source in sources:
            retention_seconds = self.contracts[source.contract_id].reuse.retention_seconds
            age = self._signing_times[derived.contract_id] - source.created_at - clock_range
            self._require(age < retention_seconds, "reuse", f"{flow} exceeds a step's retention")
        for origin in map(self.contracts.get, derived.origin_ids):
            purposes, recipients = (origin.purpose,), origin.recipients
            if not contract.attached_runs:
                purposes, recipients = origin.reuse.purposes, origin.reuse.recipients
            elif origin.deliver:
                recipients = [contract.requester]
            is_admitted = (
                set(origin.approvers) <= set(contract.approvers)
                and contract.purpose in purposes
                and all(_includes(recipients, name) for name in contract.recipients)
            )
            self._require(is_admitted, "reuse", f"{flow} is outside the terms of an origin")

    def observe_delivery(self, chunk, recipient, start_step):
        """A chunk leaves the gateway on a client connection that was opened at `start_step`."""
        derived = self._world.derived[get_result_id(chunk)]
        contract = self.contracts[derived.contract_id]
        flow = f"result of {derived.run_id} to {recipient}"
        escrow = next(
            key[2] for key, value in self._result_ids.items() if value == get_result_id(chunk)
        )
        self._world.counts["delivered chunks"] += 1
        self._require(_includes(contract.recipients, recipient), "P1", f"{flow}: not a recipient")
        start_steps = dict.fromkeys(self.consents, start_step)
        for contract_id in (derived.contract_id, *derived.origin_ids):
            self._check_unrevoked(contract_id, escrow, flow, start_steps)
            self._check_approved(contract_id, escrow, start_step, flow, derived.row_count)

    def _observe_request(self, caller, callee, request):
        if isinstance(request, RequestPermit):
            attempt = request.attempt
            self._attempts.setdefault(
                attempt.attempt_id, (attempt, self._loop.step_count, self._loop.now)
            )
        elif isinstance(request, RequestApproval | ExecuteRun) and caller.member != callee.member:
            is_approved = request.contract.digest in self.consents[caller.member].approvals
            is_allowed = is_approved or caller.member == self.dishonest_member
            self._require(is_allowed, "P1", f"{caller} disclosed a contract before approving it")
        elif caller.member == self.dishonest_member and hasattr(request, "chunk_index"):
            self._request_steps[id(request)] = request, self._loop.step_count

    def _observe_chunk_response(self, caller, callee, request, response):
        """An escrow node hands a chunk to its transport."""
        if not isinstance(response, ResultChunk):
            return
        result_id = get_result_id(response.data)
        derived = self._world.derived[result_id]
        contract, flow = self.contracts[derived.contract_id], f"result chunk to {caller}"
        index, members = get_partition_index(response.data), contract.recipient_members
        is_own = not contract.deliver or (index is not None and members[index] == caller.member)
        self._require(is_own, "P1", f"{flow} has rows of another member")
        if response.stream_key not in self._deliveries:
            attempt = request.permit_set.attempt
            self._deliveries[response.stream_key] = attempt.attempt_id
            is_recipient = any(name.split("/")[0] == caller.member for name in contract.recipients)
            self._require(is_recipient, "P1", f"{flow}, whose member is not a recipient")
            is_named = (attempt.contract_id, attempt.result_id) == (derived.contract_id, result_id)
            self._require(is_named, "P5", f"{flow} under the permits of another result")
            start_step = self._check_permits(attempt, caller, flow)
            self._check_logged(callee.member, attempt.attempt_id, flow)
            for contract_id in (derived.contract_id, *derived.origin_ids):
                self._check_approved(
                    contract_id, callee.member, start_step, flow, derived.row_count
                )
                limit = self.contracts[contract_id].conditions.max_result_rows
                self._require(
                    derived.row_count <= (limit or NEVER), "P1", f"{flow} exceeds {limit}"
                )
            start_time = self._attempts[attempt.attempt_id][2]
            self._check_unexpired(contract.expires_at, None, start_time, flow)
        expected = self._result_ids.setdefault(
            (derived.contract_id, derived.run_id, callee.member), result_id
        )
        self._require(expected == result_id, "P4", f"{callee.member} released two results of a run")
        if caller.member == self.dishonest_member:
            # Its reset stands in for a sender that did not confirm, so only the chunks that it had
            # already requested from that sender can follow the acknowledgment.
            is_excused = callee in self._unconfirmed_senders[self._deliveries[response.stream_key]]
            step = self._request_steps[id(request)][1] if is_excused else None
            for contract_id in (derived.contract_id, *derived.origin_ids):
                self._check_unrevoked(contract_id, callee.member, flow, {}, step)

    def _observe_chunk_departure(self, caller, callee, request, response):
        if isinstance(response, ResultChunk) and caller.member != self.dishonest_member:
            derived = self._world.derived[get_result_id(response.data)]
            for contract_id in (derived.contract_id, *derived.origin_ids):
                self._check_unrevoked(contract_id, callee.member, f"result chunk to {caller}", {})

    def _list_approvers(self, contract_id):
        contract = self.contracts[contract_id]
        approvers = dict.fromkeys([*contract.approvers, *contract.owners, contract.requester])
        return [member for member in approvers if member != self.dishonest_member]

    def _find_revocations(self, contract_id, escrow):
        contract = self.contracts[contract_id]
        for member in self._list_approvers(contract_id):
            for scope, generation in self.consents[member].find_revocations(
                get_public_id(contract_id, contract), contract, escrow
            ):
                yield (member, scope), generation

    def _check_unrevoked(self, contract_id, escrow, flow, start_steps, step=None):
        """`start_steps` says, by member, when the flow began for the purpose of its guard."""
        step = self._loop.step_count if step is None else step
        for (member, scope), generation in self._find_revocations(contract_id, escrow):
            cause = f"{member} revoked {scope}"
            self._require(step < generation.acknowledged_step, "P2", f"{flow} after {cause}")
            is_allowed = start_steps.get(member, 0) <= generation.recorded_step
            self._require(is_allowed, "P5", f"{flow} started after {cause}")

    def _check_unpurged(self, slices, step, flow):
        for item in slices:
            purge_step = self.purge_steps.get((item.owner, item.snapshot_id), NEVER)
            self._require(step < purge_step, "purge", f"{flow} follows the purge of {item}")

    def _check_approved(self, contract_id, escrow, start_step, flow, row_count=0):
        contract = self.contracts[contract_id]
        for member in self._list_approvers(contract_id):
            is_allowed = self.consents[member].allows_flow(
                get_public_id(contract_id, contract), contract, escrow, start_step, row_count
            )
            self._require(is_allowed, "P1", f"{flow} without the consent of {member}")

    def _check_permits(self, attempt, peer, flow):
        """Return the step at which the holder first asked for the attempt's permits."""
        missing = set(self._list_approvers(attempt.contract_id)) - self._issuers[attempt.attempt_id]
        self._require(not missing, "P5", f"{flow} without a permit of {sorted(missing)}")
        self._require(peer == attempt.holder, "P5", f"{flow} with the permits of {attempt.holder}")
        return self._attempts[attempt.attempt_id][1]

    def _check_unexpired(self, expires_at, machine, start_time, flow):
        """Without `machine`, the slowest clock of the alliance counts, else that of its member."""
        world = self._world
        machines = world.list_machines(machine.node.member) if machine else world.machines.values()
        earliest = start_time + min(item.clock_offset_min for item in machines)
        self._require(earliest < expires_at, "P1", f"{flow} started after the contract expired")

    def _check_logged(self, member, attempt_id, flow):
        """Require one release record for each stream so far, on a majority of synced disks."""
        self._release_counts[member, attempt_id] += 1
        logged_count = self._count_logged(member, f"release/{attempt_id}/")
        is_logged = logged_count >= self._release_counts[member, attempt_id]
        self._require(is_logged, "P1", f"{flow} is not durably logged")

    def _count_logged(self, member, prefix):
        machines = self._world.list_machines(member)
        copies = Counter()
        for machine in machines:
            if not machine.has_lost_data:
                copies.update(machine.disk.image.list_keys(prefix))
        required = len(machines) // 2 + 1 - sum(machine.has_lost_data for machine in machines)
        return sum(count >= required for count in copies.values())

    def _check_run_limit(self, contract_id, run_id):
        runs = self._executed_runs[contract_id]
        runs.add(run_id)
        is_allowed = len(runs) <= self.contracts[contract_id].max_runs
        self._require(is_allowed, "P1", f"{sorted(runs)} exceed the contract's run limit")

    def check_complete(self, derived, flow, tables):
        """Require every row of every pinned snapshot of `tables` exactly once, and no other."""
        contract = self.contracts[derived.contract_id]
        actual = defaultdict(list)
        for item in derived.slices:
            actual[item.owner, item.table].append(item)
        expected_keys = {(owner, table) for owner in contract.owners for table in tables}
        self._require(set(actual) == expected_keys, "P4", f"{flow} reads {sorted(actual)}")
        for (owner, table), slices in actual.items():
            pinned = self._pins.get((derived.contract_id, derived.run_id, owner), {}).get(table)
            read_id = slices[0].snapshot_id  # A saved step can be from an earlier snapshot.
            is_pinned = pinned and self._world.storages[owner].has_same_fragments(read_id, pinned)
            is_complete = is_pinned and is_exact_cover(slices, read_id)
            is_allowed = is_complete or owner == self.dishonest_member
            self._require(is_allowed, "P4", f"{flow} reads {slices}, not all of {pinned}")


def _get_snapshot_numbers(snapshots):
    return [int(snapshots[table].rpartition(".")[2]) for table in sorted(snapshots)]
