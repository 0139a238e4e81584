# Deterministic simulation

`docs/simulation.md` says what is injected and checked. This file records why, and what it found.

## Problem

The races that matter need a pause between two particular awaits on one node while a revocation
finishes on others. Real processes reach such a point by luck, and cannot repeat it.

## Choices

- **One event loop for all nodes.** A context variable ties each callback to a process, so a pause
  parks its callbacks and a crash drops them. Production code needs no hook. Tasks of a killed process
  stay referenced until the end, since garbage collection would run their `finally` blocks.
- **Faults are placed by callback count, not by time,** so they land inside busy nodes. At first they
  fed on each other, because recovery runs many callbacks: some ledger schedules completed 2 of 120
  operations. A new fault is now less likely for each one that is active, and about 90 complete.
- **The real SQL runs on an in-memory SQLite database.** A sync persists the image that was taken
  when it started. Persisting whatever exists when it ends would hide a reply that is sent too early.
- **The checker observes bytes and users' calls.** An officer's call that has not returned can justify
  a flow but never forbids one. It reads the ledger only for what P1 says about the release log, and
  observes `Ledger.revoke` to know when a revocation counts as recorded.
- **Mutations edit source text in memory.** A copy of the function in test code would silently go
  stale, and a switch in production code would be a way to turn safety off. Only a safety violation
  counts as detection: a mutation that merely hangs or raises proves nothing about the checker.

## Random schedules are not enough

Of the first 23 ledger mutations, 2,000 random schedules missed five, among them both boot-hash rules
and the rule that recovering peers do not count. Each needs three or four particular faults in order.
They now have directed scenarios. Nine of the first 58 alliance mutations survived 360 seeds of their
scenario. That exposed three gaps in the simulator itself:

- A schedule ended when the last call returned, before bytes that were still buffered had left.
- Route 1 of a revocation nearly always won, so fences were hardly exercised. Schedules now also
  delay one message type throughout.
- The dishonest requester's own nodes refused its bad requests before any other member saw them.

## Bugs found in the product

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| Four nodes stayed in recovery for ever | Only they knew the id of a boot that had died, so the active node's hash never matched theirs | A recovery request carries the caller's hash, and a mismatch starts a pull | Ledger schedules |
| A run never ended | A second proposer chose a run record, while the contract appended with it was on no majority | A vote names its appended records, and whoever adopts it stores them first | `adopt_proposal_of_isolated_coordinator` |
| A ready result could never be fetched | The outcome was chosen, but a full disk rolled back the only copy of its record | Replicas finish decisions whose record does not arrive | Ledger schedules check that each decision is stored |
| An acknowledged approval had no contract (P3) | The officer's node had the only copy, from a failed append, and lost it | The decision appends the contract | `approve_contract_that_one_replica_holds` |
| A fetch was refused as revoked, with no revocation | An escrow's officer could decide a contract that it only hosted, which made it an origin approver | Such a decision is refused | `review_hosted_contract` |
| The same message, another cause | A node with a fast clock had deleted the result as expired | The refusal says `expired` | `fetch_result_that_expired_on_another_clock` |
| An assertion failed in `get_contract` | The cached contract came from a write that was rolled back | `NotFoundError` | None; any unexpected exception fails a schedule |

None of them released data without consent. One oddity remains: a node may report a run as running
shortly after another has reported it ready, because the outcome is copied lazily. Clients retry.

## False alarms

Each was traced to its cause before the simulator was changed, and all mutations were run again.

- **P2, twice in the first 5,000 schedules with slow message types.** The network had duplicated a
  chunk request, and the second response left the escrow after a revocation. The gateway already had
  that chunk, and one TLS connection cannot duplicate a request. A response to a call that has
  already succeeded no longer counts as a release.
- **P2, once.** An owner approved a contract without trusting one of its escrows, revoked and
  reinstated that escrow, and then trusted it. The checker assumed that the revocation had withdrawn
  the approval, which never named that escrow. It now uses the escrows in the signed approval.
- **Liveness, twice.** The simulated client gave up after 2 s on a call that waits up to 2.9 s.
- A dishonest requester can stall its own run, or take the one result that an escrow delivers before
  its own analyst does. Neither counts as a violation.

Two P2 checks were narrowed. One excludes a response that
TLS cannot produce, and the other follows the scopes that an approval records.

## Runs

On 12 cores of a shared machine, an alliance schedule takes about 0.2 s of one core.

| Level | Schedules | Time | Failures |
|---|---|---|---|
| Alliance, seeds from 100,000 | 100,000 | 1,577 s | 4: the failed assertion, and the last P2 and both liveness false alarms above |
| Alliance, seeds from 200,000, after those fixes | 5,000 | 111 s | 0 |
| Ledger, same code | 10,000 | 104 s | 0 |
| Alliance, seeds from 1,000,000, at a189fa4 | 100,000 | 1,512 s | 0 |
| Alliance, seeds from 2,000,000, at d39d842 | 10,000 | 524 s on 4 cores | 0 |

The long run had 522 million callbacks, 173,511 delivered results, 50,999 revocations, 29,009
computations that reused a saved step and 66,149 dishonest actions. All 59 alliance mutations and all
24 ledger mutations are detected, and `pytest tests/simulation` checks that each time.

## 100,000 schedules after delegated approvals and partitions

`run --count 100000 --first-seed 1000000` found two faults, both in the test code.

| Seed | Report | Cause | Change |
|---|---|---|---|
| 1006135 | The schedule crashed | The dishonest requester took an escrow's internal `AwaitJob` for an execution request | It varies only `ExecuteRun` |
| 1093018 | P1: a release of a snapshot that was not approved | The owner's rule had approved, and its ledger had decided the pin, but its nodes crashed before one signed the approval. The dishonest requester then had the escrow ask for permits. The owner's signed permit named the pinned snapshot, but the checker learned pins only from signed approvals | It also learns a pin from a signed permit, and requires that all of a member's statements of it agree |

The consent behind each release is still checked against the officers' own calls.
The same 100,000 seeds then ran without a failure at eb95399, in 1,399 s on 20 cores. They included 46,174
partitions, 64,484 releases of join keys, 48,827 revocations and 74,339 dishonest actions.

## 100,000 schedules after the escrow began to return delivery permits

`run --count 100000 --first-seed 3000000` at 93be7fa had one failure, in the product. In seed 3022837 a
dishonest node was both gateway and escrow, and ended a delivery that it still held. That reached an
assertion. No permit was returned, but a message must get a refusal and not an internal error.
With that refusal, the same 100,000 seeds ran without a failure at c1a9405, in 1,653 s on 16 cores.

## Failures after policy changes

A long run at 0eaaaf3 had three kinds of failure. None involved a delivery after a revocation.
`test_policy_changes.py` has their regression tests.

**P4, seed 531560, in the product: a fetch succeeded after it was refused as revoked.** The schedule has no
revocation. A policy added a row limit, and the approval of a saved step's origin was renewed with it. A node
that still knew the earlier policy compared that approval with the earlier approval of the reusing contract,
which had no limit, and refused. Another node renewed both and granted the permit. A grant detects a stale
policy through its guard, but a refusal appends nothing.

| Change | Why it is as safe |
|---|---|
| An issuer reads the policy from a majority before it refuses a permit, and decides again if it was stale | The second decision runs every check and the guarded append. A grant needs no further read |
| A delivery permit includes the output conditions of the issuer's approval of each origin | The escrow checks the result against each permit's conditions, so a result that violates an origin's is still refused. Those conditions only tighten, so the refusal is final. Execution permits are unchanged |

The first change fixed the seed but not the kind. With current policies only, a limit could be added to the origin,
removed from the policy, and added again: the fetch was refused as revoked, and then succeeded. Now a result
within the limit is delivered each time, and a larger one is refused each time as `policy_violation`.

**P4, seed 431925, in the product: a fetch succeeded after it was refused as `no_trusted_escrow`.** A fetch
asked for permits for an announced result, before the run's commit. An owner had ceased to trust that escrow and
refused. The run then committed the result of its second escrow, which the owner trusted. The gateway now reports a
refusal only once that result is the run's outcome. The regression test was the seed, which any code change could
invalidate. It is now a scenario that delays the first escrow's reply, and it must fail when that wait is removed.

**P3, seeds 431224, 501217 and 530871, in the checker: a decided contract is `suspended`.** A rule approved the
contract first, so the officer's call returned the rule's decision. A later policy removed the rule. The decision is
still stored, which is what P3 promises, and `suspended` is true: the next permit is refused. The checker predated
that state. It now accepts it only if the officers' own calls explain it: the rule decided and the last policy
omits the purpose, or the owner has ceased to trust each escrow.

## The run after those fixes

100,800 new schedules on 2768a71, with 4,924 long outages, had no failure. `python -m tests.simulation mutate` detected all 123 mutations of the alliance level.
