# Changing a table without reloading it

## The problem

Undoing a load, adding a column, dropping old rows and erasing a customer each meant a replacement. For 70
million rows of 15 columns that takes 88 s once the export exists, and the old rows stay on disk for a month.
Each change is now one version of the catalog, so it is atomic and audited as a load is.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Options | Choice |
|---|---|---|
| Deleting rows | Deletion vectors next to the parts; writing the touched parts again | Rewriting. Vectors would make an erasure instant, but every scan and cache would have to apply them, and a purge has to rewrite anyway. Parts that match entirely or not at all are only counted |
| Finding a load's rows after small parts were merged | A hidden column; never merging; run lengths in the manifest | Run lengths. Merges and deletions keep the order of rows, so a load is one range. The list is cut at 500 loads, because every manifest repeats it |
| Adding a column | Rewriting every part; reading parts with the table's schema | The schema: 0.02 s at any size |
| Evaluating the condition | The planner's list of refused functions; a database that can open only the parts | The confined database. The list refuses `current_date`, which is what "older than 90 days" needs. A rewrite evaluates the condition once, into a mask. Errors on rows report only their class, since DuckDB quotes the cell |
| What a purge deletes | Old parts that match; all of the table's old parts | All. Scanning a month of replaced copies costs more than deleting them, and the condition may not bind to their columns. Unused uploads go too: repeating a load under its key uploads every row again |

Undoing a replacement broke an assumption of [retention](tables.md#retention): that a part never returns
to a table. A restored part would have been deleted 31 days after its first removal, under runs that pinned it
later. The catalog version therefore lists restored snapshots, and records up to when retention has collected.
A deletion forbids the restoration even if it matched no row, because the replaced data may hold the rows.

A purge first only deleted files. A scan that had opened them kept sending, and a run that had pinned the snapshot could
still start from a saved step until the escrow had deleted it. A purge is now a `revoke` of one `purged/<snapshot>` key per
snapshot. Each execution permit has its pinned snapshots' keys in its guard, and the purge closes the open ones.
Guarding only the releases was cheaper to wire, but a run that reuses a step has no release. A new revocation scope would have
reused more code, but would put hundreds of revocations into the audit trail for one command. The simulator detects the
removal of either half.

Rewrites happen before the change takes its turn. If a load wins meanwhile, only its parts are added to the work.

An erasure does not fence running attempts, as a revocation does: a run that has received the rows may finish.
The owner repeats its request to delete saved steps for an hour, to cover a step that such a run saves.

## Differing types

A column whose types cannot be united could be left out of `alliance.<table>`, but `SELECT *` would then lose it
silently and `EXCLUDE` would fail. Giving it the type `"NULL"` would let the binder fold calls on it, and hide
the read. It keeps one owner's type, and the plan's column uses decide. Each owner checks again that the
declared type of every column that is read holds its values.

## Measurements

`python -m bench.upkeep --nodes 3`, one run each, load average 10 to 21 on 32 cores. Three nodes and not five,
because the disk was short. Seconds, as client / CLI:

| Operation | 9,000 rows | 70 million rows | Work in the large table |
|---|---|---|---|
| Load | 0.40 | 88 | 2.4 GB of Parquet |
| Append a day, derived | 0.14 / 1.40 | 1.84 / 3.07 | 777,777 rows |
| History | 0.01 / 0.61 | 0.01 / 0.55 | |
| Undo | 0.02 / 0.50 | 0.01 / 0.62 | 777,777 rows removed |
| Add a column | 0.02 / 0.53 | 0.02 / 0.55 | |
| Delete the oldest day | 0.17 / 0.78 | 0.47 / 1.38 | 777,778 rows removed |
| Erase an account | 0.25 / 0.85 | 35.3 / 34.2 | 70 and 64 rows removed; 55 and 51 parts purged |

An erasure is the worst case: a customer's rows are in most parts, so it costs 40% of a load. Three parts are
rewritten at a time, which leaves one task worker to uploads. Erase many customers with one `IN` list.
