# Checks that 0.6.0 had weakened

A model-run reading of the history from 0.5.0 to 0.6.0 found seven checks that had become weaker, and a set of deleted queries. Only one change had a review.

| Check | How it was weakened | Now |
|---|---|---|
| P2 in the fault run | It accepted that a renewal adds a once revoked escrow | The [product was fixed](bugs/reinstated_escrow_joins_old_approval.md), and the exemption is gone |
| A new run behind a backlog, in `test_congestion.py` | It could take 4 s instead of 1.5 s | 1.1 s, for three seeds, of which the computation takes 1 s |
| "Histogram bin list cannot be NULL" in the query generator | It counts as an error on a row | Kept. A test shows that it is accepted only if a plan of DuckDB fails too |
| Runs that wait for a roster entry, on real nodes | The file was overwritten by another test | Restored unchanged as `test_roster_resumption.py`. It passes |
| The fault run's 60 s for a delivery | Windows of schedules were exempt | A window is due 60 s after its end |
| A transfer may exceed its record by 160 bytes per retained output | The record omitted those bytes | It has them, and the allowance is at most what it states |
| Deliveries of an attached run's schema | Any number | Exactly one, without a fault |
| Queries that a group size must refuse | 355 of 393 were deleted with the general check | All are in `disclosing_queries.sql` (4f578f44) |

## The backlog

The old limit of 1.5 s fails today with its seed: the run takes 2.15 s. The guess was that the backlog delays it. But the simulator makes a random share of all
work take up to 0.4 s longer, and the test had come to depend on that draw. Over six seeds the run took 1.04 to 1.29 s without a backlog and 1.05 to 2.15 s with one, and waited in no queue.
So the test now turns those delays off, which allows a far tighter limit. Restoring 1.5 s with another seed was rejected, since that only selects a passing draw.

## The histogram

Without the message in the pattern, both seeds 610000236 and 93002844 are reported as differing. In both, a NULL list reaches the aggregate under another plan of DuckDB itself.
That is the rule for every other error on a row, so reverting it would report a correct run.

## Windows

Counting delivered windows among the analyses would raise the share of deliveries: 200 schedules add 2,000 small runs in ten minutes. So only a late window counts, as for second runs.
A first window that a stop cancels is excused, like any cancelled run.
