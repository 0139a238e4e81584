# Costs that grew with history, retries or memory

A reading of 0.6.0 listed the places where a request read everything, a retry added to running work, or follow-up work lived only in memory.
This is the state of each that 40 banks, 15,000 proposals a day and a year of history can reach. Paths are under `src/consentry`.
A hash names the fix, or the commit that documents it. "Simulated" is the CPU time of one node in the simulator, on a busy machine.

## The guards

| Test | It fails for |
|---|---|
| `test_request_costs.py` | A route or peer request without a case or an exemption. A case that reads more rows, or more in one callback, at ten times the history. 34 of 77 routes have a case; tables, tokens and health are exempt, by reading |
| `test_concurrency_limits.py`, `test_slow_escrow.py` | A peer request without a limit or an exemption. A limited one whose handler takes three timeouts, with 39 callers, and that piles up or never ends |
| `test_record_kinds.py` | A kind of record that is neither archived nor exempt. It caught two new kinds within half an hour |

## Listings

| Site | Grew with | Verdict |
|---|---|---|
| `escrow/executions.py`, `store/hosted.py`: quota and pages | All results | Fixed, 54472aa5 |
| `escrow/store/requests.py`: dependencies | All results, per caller | Fixed, 54472aa5: one paged scan for all callers, with pauses |
| The same: holdings | All results, per page | Fixed, 54472aa5. **Open:** for a purge, or an owner with few holdings, it still reads all unexpired results, in pages |
| `escrow/store/object_store.py`: steps and retained inputs | All of them, per batch | Concurrent batches share one read, 54472aa5. Harmless: listing 10,000 open records of 600 bytes takes 13 ms, or 230 ms the first time (simulated), and the quotas bound their number |
| Sweeps of results, receipts and blobs | All of each | Fixed, 54472aa5 and 048d99b4: an index, or pages |
| `approval/contract_states.py`, `listing.py`, `inbox.py`, `node/metrics.py` | Reviews | Fixed, d95ae5f1 and 829b2a10 |
| `approval/reviews.py`, `runs/withdrawals.py`: sweeps | Reviews | Fixed, e0b9b19f and 829b2a10: pages |
| `invalidation/coverage.py`: a revocation's report, and the check of its name | Reviews, approvals | Fixed, d95ae5f1. The check read many archive files until df1cff73 |
| `node/api/contract_ids.py` | Contracts | Fixed, 54472aa5 |
| `invalidation/holdings.py`, `approval/policy_preview.py` | Unexpired approvals | Paged; they yield since df1cff73, and end with their client. **Open:** a policy's preview takes 0.5 ms per approval (1,000, three nodes), since a rule can end any of them |
| `invalidation/revocations.py`: the list | All revocations | It reads in pages, and ends with its client. **Open:** the response has no pages, and 10,000 take 4.2 s (simulated) |
| `rollback/witnessed_revocations.py` | Revoked scopes, per upsert | Harmless: 9 ms for a full list of 2,500 (simulated). Its storage at peers is fixed, df1cff73 |
| `invalidation/holdings.py`, `reconciliation.py`: escrows | Days times escrows | Fixed, d95ae5f1 |
| `approval/approvals.py`, `runs/sequences.py` | Earlier slots | Fixed, 829b2a10 |
| `runs/listing.py`, `runs/gateway.py` | All runs | Fixed, df1cff73 |
| `approval/changes.py`, `children.py` | All waiters | Fixed, d95ae5f1 |
| `tables/retirement.py`, `retention.py` | Undeleted parts, and results | [Fixed](bugs/scans_block_event_loop.md): pages |
| `tables/purging.py` | Undeleted parts; versions of 65 days | Its record is fixed, df1cff73. **Open:** it lists all parts in one majority read, and reads each version, in pages: 0.8 s per purge after 3,000 appends |
| `escrow/stages/scheduler.py` | Buckets cubed | Fixed, 190e9f22 |
| `node/authentication.py` | Tokens | Fixed, 88474693 |
| A restart | Part files and results | [Their syncs are fixed](bugs/restart_syncs_every_blob.md). **Open:** it still hashes every file, and reads the ledger at 8 s per GB |
| A replacement's catch-up | The ledger, and unexpired results | The ledger is now [bounded](ledger-growth.md) by 37 days. **Open:** it copies all of that before it votes, at [13 MB/s](long-history.md#restart-and-catch-up) |

## Retries

| Site | What accumulated | Verdict |
|---|---|---|
| `invalidation/reconciliation.py` | Listings from every bank; a loop per policy change and escrow | Fixed, 54472aa5 |
| `invalidation/holdings.py` | A loop per revocation and escrow | Fixed, 54472aa5 |
| `escrow/store/requests.py`, `invalidation/erasures.py` | Purges | Fixed, 54472aa5: a limit of their own |
| `invalidation/holdings.py`, `runs/listing.py`, `runs/refusals.py` | Abandoned listings | Fixed, 54472aa5 and 048d99b4: limits per caller |
| `node/api` | Handlers, repeated at each node | Fixed for listings, e4a3c887, for [previews](bugs/scans_block_event_loop.md), and for frames, c1607638. A handler that may write runs to its end |
| `tables/loads.py`, `store.py` | A merge or rewrite per attempt | Fixed, 411b3e79 |
| `escrow/jobs.py` | A run per timed-out copy | Fixed, 4c385b4c |

## Follow-up work

| Site | What was lost | Verdict |
|---|---|---|
| `runs/coordination.py`, `permits/issued.py` | Stopping ended attempts | Fixed, 4c385b4c and 5c988aaf |
| `tables/loads.py`, `retirement.py` | Deleting uncommitted merges | Fixed, 411b3e79 |
| `audit/trail.py`, `resources/peers.py` | Former members | Fixed, 200aabea: a start reads all roster versions |
| `escrow/store/requests.py` | Deleting a late object | [Fixed](bugs/crash_keeps_late_object.md) |
| `escrow/jobs.py` | Deleting a result whose commit failed | Harmless, by reading: after a crash it stays until its contract expires, and holdings and revocations cover it |
| `approval/renewals.py` | Closing a marker | Harmless: 1,000 markers raise a revocation from 9 to 14 ms to 11 to 31 ms (simulated), and each needs a failure during a renewal that adds a rule or an escrow |
| `runs/retries.py` | The count of failed attempts | **Open:** each takeover allows 50 more attempts, within the approved contract |
