# Competing writers of tables

## Problem

A change reads the catalog, writes parts, and proposes the next version. A faster writer at another node
[won every version](bugs/competing_writers_fill_disk.md), and each lost attempt left its parts on every node.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who wins | The oldest change. After three lost attempts, or 2 s of them, it publishes a hint for which all younger changes wait | A sequence per table changes the format, and leaves the contention within a table |
| How long a hint holds | 20 s, doubled after each attempt that exceeds that and loses | Without a limit, one hung attempt stops every node's loads. With a fixed one, a slower attempt never wins |
| A merge after a lost attempt | It is reused while its inputs are consecutive. Otherwise one more is written, of the table's parts only, which later appends cannot outdate | Skipping it: two writers of one table can then defeat each other's merges forever |
| An upsert beside other upserts | It is stale only if it would remove their rows. A stale retry keeps the rewritten parts | |
| Uncommitted parts | Each has an open `NewPart` record. Its change deletes it as soon as it is outdated. After an error with an unknown outcome, or a restart, a sweep decides the pending version first | Searching the history for parts that no version names reads a month of versions |

## Cost

Appends of one row at a bank of three nodes on four shared cores, in three alternated runs:

| | 0.6.0 | Now |
|---|---|---|
| One client: median, ms | 69, 63, 55 | 68, 53, 57 |
| Six clients at three nodes, one table: appends a second | 34, 37, 42 | 31, 41, 31 |
| The same: slowest append, s | 0.34, 0.30, 0.27 | 0.43, 0.33, 0.46 |

Eight large appends, a scattered upsert, a deletion and a replacement of a table of 3 million rows ran beside one and then four feeds of appends and
upserts at the other nodes, once each. A node's parts peaked at 81 MiB both times, which was also their final size. The slowest feed request took 0.7 and 1.8 s.
After a node was paused, the first append waited 1 s for its free space, and later ones did not.

A node of 0.6.0 delays only its appends for a hint, for 2 s each time, and leaves its own lost parts.
