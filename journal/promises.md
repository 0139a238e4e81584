# What is promised, and what checks it

The list was drawn from `docs/` and the README, not from the code.
It holds the statements whose failure would leak data, lose it, give a wrong result or
block a run. Speed targets are in [targets.md](targets.md).

"Fault run" is `python -m tests.faults`, with the verdict that would turn invalid. Files without a
directory are in `tests/faults`. Those marked † were not in the fault run before this list was first
made. Those marked ‡ were added when it was drawn up again, for release 0.3.0. [The flows of
release 0.4.0](#the-flows-of-release-040) have a table of their own.

## The five promises

| Promise | Fault run | Named cases |
|---|---|---|
| No release without the approval of every owner, the requester's member and each added approver† | P1 | `test_peer_faults.py` |
| A release has only the contract's table, columns and escrow | P1 | `test_peer_faults.py` |
| A release is logged before its first byte, also if the owner is the escrow‡ | P1, by the relay | `test_run_faults.py` |
| A refused `approve` or `reject` never takes effect† | P1 | `test_late_decisions.py` |
| A stricter policy applies to the next permit, also of a result's origins† | P1 | |
| A rule approves a function only by its hash†, and join keys only with `allow_join_keys`† | P1 | |
| Join keys go only to owners, only if declared, never under a minimum group size, and are logged first† | P1, by the relay | `test_large_joins.py` |
| A saved step serves only its purposes†, recipients†, approvers†, conditions† and retention† | P1 | |
| After an acknowledgment, no stream, key flow† or download moves a byte, in any of the six scopes | P2, by the relay and the client's kernel | `test_revocation_races.py`, `test_large_joins.py` |
| The same for a recipient at another bank‡, which need not be an approver | P2 | |
| The same for results that derive from a revoked origin, also under another purpose† | P2 | `test_revocation_races.py` |
| Reinstating a scope, or adding a member again, revives no approval | P2 | `test_roster_changes.py` |
| One paused end does not delay an acknowledgment; two do | | `test_revocation_races.py` |
| Acknowledged approvals, rejections, revocations, loads† and policies† survive a minority, also with old or empty disks | P3 | `test_disk_faults.py` |
| They survive the crash of a whole bank | P3; syncing only on real machines | `test_disk_faults.py` |
| One run per idempotency key, with one outcome, also against a cancellation† | P4 | `test_peer_faults.py` |
| A refused submission starts no run‡ | P4 | `test_late_decisions.py` |
| A finished run is never reported as unfinished† | P4 | |
| A part that is corrupted at any time before or during its scan is not used† | P4 | `test_disk_faults.py` |
| The same if the file's size and times do not change‡, also in a merge | P4 | `test_disk_faults.py` |
| A corrupt result or saved step is neither delivered nor reused, and blocks no run‡ | P4, `delivered` | |
| The result equals pooled DuckDB over whole snapshots, pinned once†, that hold every earlier load | P4 | `test_run_faults.py` |
| The same when the run is partitioned†, reduced by join keys†, or reads pruned parts‡ | P4 | `test_large_joins.py` |
| Every fetch returns the same result; a function runs once | P4 | `test_peer_faults.py` |
| A broken download never looks complete: client, curl and console† | P4 | `test_console_downloads.py` |
| Nothing starts and succeeds while an approver is out | P5 | `test_run_faults.py` |
| A revoked contract with runs left starts none‡, although its approvals were used before | terms | |
| Every stream†, reuse† and fetch† has a new permit of every approver | P5 | |

## The flows of release 0.4.0

| Promise | Fault run | Elsewhere |
|---|---|---|
| An estimate is logged, within the contract, after every permit, and never after an acknowledgment | P1, P2, P5 | The simulation |
| Stripes and buckets cover a snapshot exactly once, also when a replica or an escrow node fails | P4 | `test_large_joins.py` |
| Each stripe and each request for buckets is a logged release | P1, by the relay | |
| The rows of a stage stay in the escrow, between nodes that hold every permit | P1, by the relay | `test_large_joins.py` |
| An owner-local join equals pooled DuckDB, whether its check passes or fails | P4 | `consent/test_reductions.py` |
| No check runs under a minimum group size, or under column limits | P1, for group sizes | `consent/test_reductions.py` |
| Each hop of a trace is a declared and logged release of keys, which a revocation stops | P1, P2, P5, by the relay | `consent/test_reductions.py` |
| Outputs are retained only under the owner's term, and give the result of a fresh release | retention, P4 | `consent/test_retained_inputs.py` |
| No key of a retained output is sent after its expiry, a stricter policy, or the revocation of its term or first contract. Reinstating revives none | retention | The simulation |
| Revoking retention refuses no run | `delivered` | |
| A restored or rolled-back member grants nothing until its hold ends, and its older contracts stay void | operations | `test_restores.py` |
| A witness reveals a rollback of all disks | operations | `test_restores.py` |
| An archived record keeps its effect, and stays in the audit trail | | `operations/test_archive.py`; the ledger's simulation |
| A probe follows the requester's approval, and tells only a load level | | `consent/test_peer_requests.py`; the simulation |

The first fault runs of this release had neither owner-local joins that passed their check nor traces, and never revoked
retention. Their checker also ignored every transfer within one member, although an owner may be its own escrow.

## Failures at scale

| Failure | Check |
|---|---|
| A revocation with 200 dependent flows | `test_revocation_stops_200_flows_in_every_stage` |
| 25 approvers with 1% and 10% of nodes faulty | `test_large_approval.py` |
| 300 analyses at once† | The fault run's waves, under all its faults |
| The same on nodes that were idle‡, and have freed their caches and workers | Every fourth wave |
| Stale reuse under other terms† | The fault run's saved joins, whose terms vary |
| 99.9% of approvable analyses deliver while every bank keeps a majority | The fault run's `delivered` line |

## Other pages

| Page | Promise | Fault run | Elsewhere, in `tests/integration` |
|---|---|---|---|
| Contracts | A condition, also an officer's, refuses a run and never changes its result† | terms, P4 | `consent/test_conditions.py` |
| Contracts | A false precondition releases nothing† | terms | `consent/test_conditions.py` |
| Contracts | No fetch after expiry†, no run past `max_runs`†, no result for a non-recipient† | terms | `consent/test_approval.py` |
| Functions | A read outside the contract ends the run† | terms | `engine/test_functions.py` |
| Functions | No network, files or processes | | `engine/test_functions.py` |
| Operator | A roster change is audited†; a removed member's connections end† | operations | `operations/` |
| Operator | A restored backup revives no revoked contract; nodes are replaced and certificates renewed under load | | `operations/` |
| Auditor | An export verifies†; an edited one does not | operations | `audit/` |
| Loading | A load is atomic and applies once; a corrupt part is not read | P4 | `loading/`; `test_disk_faults.py` |
| Analyst | The client fails over, also within a result | P4, `delivered` | `api/test_node_faults.py` |
| Analyst | An engine error quotes no cell | | `consent/test_conditions.py` |
| Officer | Two officers; nobody approves their own proposal | | `consent/test_approval.py` |
| Policy | Column limits, templates and trusted escrows | | `consent/` |
| Architecture | Escrows delete what derives from a revoked contract‡ | operations, in runs of over 6 minutes | `consent/test_revocation.py` |
| Guarantees | No message of another member causes a release | | `consent/test_peer_requests.py`; the simulation |

## Not checked under faults

- The rows of the last table that name no verdict are tested only on healthy nodes.
- The fault run has 6 banks and at most 4 owners per analysis. Its largest input is about 7 MB, and has
  stages only because the nodes' limit is set to 2 MiB.
- An estimate is too small for the relay to see, so only its record is checked. Probes, witnesses and the bit of a key check have no
  record. The run sees only their effects.
- No record of a fault run is old enough to be archived.
- The relay cannot tell a stage's rows from a release within one member. Such a transfer needs no record if both its
  ends obtained all permits for one run in the previous two minutes, which is usual under load.
- The relay decrypts nothing. That a stream holds only the logged columns and rows rests on its size,
  and on the engine's tests, which search the bytes of a stream for excluded values.
- Silent corruption needs a tmpfs, so it hits only node 0 of each bank, and only parts and results. The
  bytes are restored when the fault ends. Ledger, staging and spill files are never corrupted.
- Real machines get power loss, partitions, pauses, and old or empty disks, but no corruption and no
  full disk, and no relay observes them.
- A deletion is checked by the escrow's list of holdings, not on its disks.
- The data has integers, text and few NULLs. Other types are tested only on healthy nodes, by the
  [differential tests](differential-testing.md).
- No contract of the load has a second successful run, and no table is replaced or dropped under it.
- A member is removed and added again, but no new member joins during a fault run. A removal is checked
  only when the removing bank has no faulty node, since such a node learns of it later.
- The load imitates the console's requests. Only the three named cases use Chromium; one of them
  compares the two request sequences.
