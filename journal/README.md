# Journal

Each file records one design decision: the problem, the options with their measurements, and what
failed. An entry describes the code of its time, and a later entry may replace parts of its design.
[The architecture](../docs/architecture.md) describes the current one.

[bugs/](bugs/) has one file for each bug that was fixed after 0.4.0, and [fix-costs](fix-costs.md) their cost together.
An entry there that is marked "Superseded" concerns the general group check. A query outside the safe forms now needs a waiver, and
`tests/unit/planner/disclosing_queries.sql` keeps those that had to be refused.
[limits/](limits/) has the limits for which no fix is known, and why.

| Area | Entries | Wholly replaced or removed |
|---|---|---|
| Consent protocol | [permits-and-revocation](permits-and-revocation.md), [closing-permits](closing-permits.md), [delivery-leases](delivery-leases.md), [abandoned-permits](abandoned-permits.md), [delegated-approval](delegated-approval.md), [late-decisions](late-decisions.md), [paused-approver](paused-approver.md), [holds](holds.md), [clean-stops](clean-stops.md), [key-rotation](key-rotation.md), [approved-flows](approved-flows.md), [runs](runs.md), [attachments](attachments.md), [partitioned-results](partitioned-results.md), [pending-runs](pending-runs.md), [short-circuiting](short-circuiting.md), [standing-contracts](standing-contracts.md), [approval-dependencies](approval-dependencies.md), [diverged-member-documents](diverged-member-documents.md) | [permit-macs](permit-macs.md) |
| Ledger | [ledger](ledger.md), [ledger-against-etcd](ledger-against-etcd.md), [fast-quorum](fast-quorum.md), [redo-log](redo-log.md), [ledger-cpu](ledger-cpu.md), [busy-owner-cpu](busy-owner-cpu.md), [ledger-rounds](ledger-rounds.md), [round-trips.md](round-trips.md), [key-index](key-index.md), [clocks-and-syncs](clocks-and-syncs.md), [audit](audit.md), [archive](archive.md), [archive-terms](archive-terms.md), [ledger-growth](ledger-growth.md) | [linger](linger.md) |
| Policy | [policy](policy.md), [column-limits](column-limits.md), [guards](guards.md), [group-size-waivers](group-size-waivers.md), [tokens](tokens.md), [group-size-measure](group-size-measure.md), [quota-reservations](quota-reservations.md) | |
| Planner | [planner](planner.md), [plan-format](plan-format.md), [plan-shapes](plan-shapes.md), [catalog-freshness](catalog-freshness.md), [exact-values](exact-values.md), [stage-planner](stage-planner.md) | [planner-versions](planner-versions.md), [partition-plans](partition-plans.md) |
| Releasing less | [static-inference](static-inference.md), [local-joins](local-joins.md), [join-key-reduction](join-key-reduction.md), [join-key-releases](join-key-releases.md), [reuse](reuse.md), [reuse-speed](reuse-speed.md), [saved-steps](saved-steps.md), [kept-scan-outputs](kept-scan-outputs.md), [object-store](object-store.md), [retained-inputs](retained-inputs.md) | |
| Owner | [tables](tables.md), [loading](loading.md), [export-spellings](export-spellings.md), [load-speed](load-speed.md), [file-sets](file-sets.md), [table-upkeep](table-upkeep.md), [live-tables](live-tables.md), [elapsed-retention](elapsed-retention.md), [verified-reads](verified-reads.md), [part-pruning](part-pruning.md), [table-indexes](table-indexes.md), [scheduling](scheduling.md), [order-of-service](order-of-service.md), [scan-offloading](scan-offloading.md), [lagging-part-ranges](lagging-part-ranges.md), [scan-cpu](scan-cpu.md), [scan-specs](scan-specs.md), [scan-cache](scan-cache.md), [scan-processes](scan-processes.md), [send-first](send-first.md), [encodings](encodings.md), [row-order](row-order.md), [streams](streams.md), [large-streams](large-streams.md), [link-pacing](link-pacing.md), [one-reader-per-format](one-reader-per-format.md), [competing-writers](competing-writers.md), [append-latency](append-latency.md), [expedited-callbacks](expedited-callbacks.md), [part-bounds](part-bounds.md) | [column-cache](column-cache.md) |
| Escrow | [sandbox](sandbox.md), [compute](compute.md), [escrow-rewrites](escrow-rewrites.md), [placement](placement.md), [admission](admission.md), [job-limits](job-limits.md), [memory-budget](memory-budget.md), [exchange](exchange.md), [stage-cpu](stage-cpu.md), [slow-nodes-in-stages](slow-nodes-in-stages.md), [bucket-encoding](bucket-encoding.md) | [escrow-slots](escrow-slots.md), [partitioned-joins](partitioned-joins.md) |
| Nodes and network | [transport](transport.md), [partial-failures](partial-failures.md), [load-is-not-a-fault](load-is-not-a-fault.md), [client-failover](client-failover.md), [overload](overload.md), [run-queue](run-queue.md), [cost-of-waiting](cost-of-waiting.md), [lookup-cost](lookup-cost.md), [control-plane-floors](control-plane-floors.md), [control-plane](control-plane.md), [wave-control-plane](wave-control-plane.md), [submission-bursts](submission-bursts.md), [waiting-runs-at-an-owner](waiting-runs-at-an-owner.md), [cold-members](cold-members.md), [idle-memory](idle-memory.md), [background-calls](background-calls.md), [growth-sites](growth-sites.md), [load-sites](load-sites.md) | |
| Interfaces | [interfaces](interfaces.md), [sqlalchemy-floats](sqlalchemy-floats.md), [webhooks](webhooks.md), [console](console.md), [resumed-downloads](resumed-downloads.md), [reported-states](reported-states.md), [long-history](long-history.md), [local-alliance](local-alliance.md), [acceptance](acceptance.md) | |
| Structure | [source-layout](source-layout.md), [task-graph](task-graph.md), [invalidation](invalidation.md), [data-plane-constants](data-plane-constants.md), [manual](manual.md), [manual-conflicts](manual-conflicts.md) | |
| Correctness | [promises](promises.md), [restored-checks](restored-checks.md), [long-fault-runs](long-fault-runs.md), [old-alliance-limits](old-alliance-limits.md), [fault-testing](fault-testing.md), [simulation](simulation.md), [differential-testing](differential-testing.md), [mechanism-pairs](mechanism-pairs.md), [review](review.md), [second-review](second-review.md), [library-assumptions](library-assumptions.md), [fault-run-coverage](fault-run-coverage.md), [independent-check-0.6](independent-check-0.6.md) | |
| Upgrades | [versions](versions.md), [release-0.6](release-0.6.md), [release-0.7](release-0.7.md), [checks-after-the-fixes](checks-after-the-fixes.md) | |
| Measurements | [full-size-workload](full-size-workload.md), [workload-with-literals](workload-with-literals.md), [full-size-results](full-size-results.md), [full-size-0.6](full-size-0.6.md), [full-size-queues](full-size-queues.md), [one-machine-results](one-machine-results.md), [one-machine-0.6](one-machine-0.6.md), [figures-0.3.0](figures-0.3.0.md), [baseline](baseline.md), [roofline](roofline.md), [data-plane-floors](data-plane-floors.md), [ablations](ablations.md), [removed-mechanisms](removed-mechanisms.md), [real-machines](real-machines.md), [targets](targets.md) | [benchmark-method](benchmark-method.md) |

## Names

| Name | Meaning |
|---|---|
| P1 to P5 | The [five promises](../docs/guarantees.md#the-promises) |
| T1 to T9 | The [speed targets of release 0.3.0](figures-0.3.0.md#targets): 1, paused nodes; 2, a 25-bank analysis; 3, CPU time per analysis; 4, a large join; 5, revocation under load; 6, approvals at one owner; 7, reuse; 8, 1,000 nodes; 9, released bytes and overload. `t1` to `t9` are their benchmarks at `cf38b7c` |
| Wave, steady | The [passes of the reference workload](../docs/benchmarks.md#workload): 300 analyses at once, or one a second |
| Pooled DuckDB | One DuckDB database that has every owner's rows |
| Template | Outside policies, the fork server of a node's workers |
