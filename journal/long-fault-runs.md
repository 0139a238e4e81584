# The long fault runs after the fixes

On 0.6.0, the 20-minute run missed its delivery target, and the run with 200 schedules had never passed. No seed, limit or load was changed. Every run is listed.

| Run | Commit | Cores | Verdicts | Delivered in time |
|---|---|---|---|---|
| `--duration 1200 --seed 6041` | 36abff0e | 20 of its own, beside a busy disk | `erasure` invalid, through the checker's mistake below | 2,760 of 2,760; at most 42 s |
| The same | 27cfa8be | 10, beside a busy disk | P1, P4, `schedules` and `retention` invalid: **failed**, as below | 754 of 817 |
| The same | 1ee4e093 | 10, shared with profilers and one test process | None: stopped after 7 minutes, as slow as the previous run | |
| The same | With the first two archive fixes, and the purge's | The same | None: stopped after 11 minutes, overloaded | |
| The same | With the [fixes below](#what-overloaded-ten-cores), but without the larger cache, and with longer archive pauses | 10, shared with profilers and tests at a low priority | None: **failed** after the 20 minutes, as below | |
| The same | 02f21180 | 10 of its own, beside a busy disk | All valid, and every analysis ended. **Failed**: after 18 minutes, an erased node did not serve within 60 s, which stopped the load | 1,515 of 1,528: **failed** |
| `--duration 1200 --seed 80539`, a new seed | f8004e56 | 20 of its own, beside a busy disk | All valid | 3,869 of 3,869; at most 36 s |
| `--duration 600 --schedules 200 --rate 0.3 --wave 0 --banks 5` | e259c870 | 14, shared | All valid | 333 of 334: **failed**, by [one window](bugs/slow_approvals_put_windows_in_backlog.md) |
| The same, with each run's timings logged, to find that cause | Before that fix | 12, shared | All valid | 367 of 367 |
| The first of these again | 1ee4e093 | 20 | All valid | 440 of 440 |
| `--upgrade-from c3416d7 --duration 180 --seed 71336` | c97f17ba | 7, saturated | All valid | 627 of 628: **failed** |
| The same, on two commits | 36abff0e, 59097d83 | 16, idle | P2 invalid | All |
| The same, to trace that | 855f920a | 12, shared | P2 invalid | 761 of 770: **failed** |
| The same | bd3e6139 | 22, lightly shared | P1 invalid: **failed**, as below | 989 of 989; at most 15 s |
| The same, with the corrected checker | 8a9da18c | 20, lightly shared | All valid | 952 of 952; at most 15 s |

## Ten cores

The load exceeds what ten cores can serve. From the tenth minute, the median submission took 10 to 15 s and the median revocation 10 to 27 s, with up to 1,181 analyses at once.
After 13 minutes, a purge had been pending for 180 s, and an erased node had not served within 60 s, so the harness stopped the load. Three minutes later, submissions and revocations took under a second.
In those minutes the nodes logged 2,420 second requests for stalled streams, against 1,220 ready runs, so hedging may add to the overload. That was not isolated.
Other tests used the machine's disk and remaining cores from the fifth minute. There is no run of an earlier commit on these ten cores, so it is not known whether the fixes changed the capacity.

| Verdict | What the history shows |
|---|---|
| P1: three transfers without a record | Each matches a fetch between two nodes of one escrow, under every permit. It started 121 to 150 s after the permits, and the checker allows 120. That limit was not changed |
| P4: results that lack a batch | All 173 lack the batch of the purge on which the harness gave up, so that it is not in the history. With that entry added, each equals pooled DuckDB. But 58 analyses were still unfinished at the end |
| `schedules`: two windows without a result, and a stop that timed out | The nodes logged both windows as ready after the harness had given up on them |
| `retention`: two releases with keys of ended outputs | The checker's mistake. The owner had revoked an escrow that its approval omitted, which covers nothing. P2's check knew that rule, and this one now uses it too. A second reader judged that as strict |

## What overloaded ten cores

The node processes used 5 to 7 of the cores, all workers 2 to 3, and the clients and the relay under 1. The guess that hedged pulls mattered was not confirmed: they were not prominent in any profile, and were left unchanged.

| Cause | Evidence |
|---|---|
| [Archive passes and lookups](bugs/archive_passes_repeat_and_fill_the_event_loop.md) | 17% to 30% of the busiest nodes' samples |
| [Repeated deletions](bugs/repeated_deletions_list_settled_contracts.md) | About 13% after broad revocations |
| [A session for each restart](bugs/restarts_starve_a_local_alliance.md) | Nodes that were never restarted waited for a core up to 91% of the time. This is an effect of one machine |
| [A purge's fixed timeouts](bugs/purge_never_completes_at_slow_peers.md) | Five pending reports in a row |

The gain of each was not measured by itself. The median revocation of the half minute from each time, in seconds:

| Run | 300 s | 450 s | 600 s | 630 s | 780 s | 1,080 s |
|---|--:|--:|--:|--:|--:|--:|
| 27cfa8be | 4.0 | 5.8 | 10.0 | 14.2 | 24.4 | Stopped |
| Two archive fixes, and the purge's | 4.2 | 8.1 | 14.0 | 14.8 | Stopped | |
| With most fixes | 7.4 | 5.5 | 4.2 | 2.7 | 3.3 | 3.3 |

The run with most fixes had no harness error during its 1,200 s of load. No revocation timed out, the slowest took 30 s, and no change of a table took over 33 s. Then it failed twice, and the checker never ran:

- Two nodes that were erased at 1,183 s did not serve within 60 s. The load continued meanwhile, with a further wave. On idle cores, such a recovery takes 12 to 14 s and 13 CPU-seconds,
  with either cache: 40% in checkpoints, and 40% in storing the pulled records. The ledger had 82,000 rows, because pauses of up to 0.5 s had kept the archiver from finishing its passes.
  They are now at most 50 ms. The deferred work may also have helped that run.
- One bank's final listing of runs timed out after 30 s, while tests took another 1.2 cores. The larger cache addresses that.

With both changes, 02f21180 ran 8,595 analyses, up to 740 at once. Its median revocation took 1.8 s, and the slowest 31 s. Every verdict was valid, including the three that had failed, and the alliance became idle by itself.
But 13 analyses missed their 60 s, and an erased node again missed its own, after 1,107 s. So the run still fails on ten cores.

## One step at two escrows

The checker reported five pieces of a saved step that a receipt had reported as deleted. The run had saved the step at one escrow, whose majority was then paused, and again at a second.
Both steps have the same id. The first escrow deleted its own and signed the receipt, and its pieces were gone. The checker had looked up the id's latest pieces, which were the second escrow's.
It now requires that the receipt's signer has no piece of any attempt. A second reader judged that as strict.

## P2 in the upgrade

The first guess was an old leak after a policy change. That was wrong: it was a leak of 0.4.0. In the traced history, two contracts had all the violations.
A bank whose nodes all ran 0.6.0 had approved each without a revoked escrow, and added that escrow in a renewal after the reinstatement. No permit or row went to it. That is
[a bug of 0.6.0](bugs/reinstated_escrow_joins_old_approval.md), for which the checker had just lost its exemption, and which no later release can prevent on an old node.

The checker now allows it only in a renewal by 0.6.0, and still reports a permit at that escrow. A second reader judged that narrowly weaker, and stricter than the checker of 0.6.0.
The trace also showed a real gap: the upgrade kept such an escrow. It now drops it.

## P1 in the upgrade

One contract had a `max_result_rows` of its requester, and a recipient at another bank. Its three approvers, whose nodes all still ran 0.6.0, approved it by a rule.
Today's code sends such a contract to review, and the checker expects that of every node. So this is another bug of 0.6.0, which shows only if the load draws such a contract before its approvers have upgraded.
The three approval records name the rule and evaluation version 2, and the last release preceded those banks' first upgraded node by 30 s. The officers approved 3 s after the releases.
The product needed no change: an upgraded node evaluates such an approval again and refuses, even if an officer has endorsed it since. A simulator case and a mutation now show that.

The checker now accepts a rule's approval of such a contract only if its record has version 2 and names the matching rule, the policy had that rule, and a node of the bank may still have run 0.6.0.
It reports a renewal by an upgraded node, and any permit or release once all the bank's nodes have upgraded. A permit's record names no node, so in a bank with both releases only the renewal would show.
A revocation of that rule now covers the contract. The refusal that the checker requires no longer counts as a failed delivery. With these changes, the recorded history passes.
A review found that the first version also excused a release under an earlier permit, and a refusal for another cause. Both are now reported.

## A second pin

Since [a purge lets a run pin again](bugs/purge_refuses_pinned_run.md), a run can have an empty release record for its first snapshot, and the checker reported two snapshots.
The first exemption for that accepted three forbidden histories, as a review showed. It now needs a record without any byte, no transfer that it would have to explain, and a later snapshot from that purge on.
Why the second pin missed that record was not confirmed; a write that reached only a minority would explain it.

The same review found that the checker trusted any `overhead_byte_count` of a release. That count now only lowers the former allowance of 160 bytes per retained output.
