# The memory of an idle node

## Problem

After load, an idle node of a 1,000-node local alliance took 28.8 MB of PSS. An earlier version took
21.7 MB, and the target is 25. The redo log was suspected, but the causes had not been separated.

Figures here are private memory (USS) in MB on small alliances of five-node banks, on a shared machine.
PSS adds a node's share of the common pages, which depends on the number of nodes.

## Causes

After 700 analyses on six banks, each node freed one thing after another, and called `malloc_trim` after
each step. Node 0 coordinates for its bank.

| | Node 0 | Node 1 | Mean of all five |
|---|--:|--:|--:|
| After the start and the first table load | 20.1 | 17.9 | 18.3 |
| After the analyses | 45.1 | 25.3 | 30.3 |
| Free pages that glibc kept | 1.4 | 1.2 | 1.5 |
| Cyclic garbage | 0 | 0 | 0 |
| Rows of the redo log | 0.3 | 0.1 | 0.2 |
| The ledger's key caches | 0.1 | 0.1 | 0.1 |
| Fingerprints, which only newer records displaced | 0.6 | 0.6 | 0.6 |
| SQLite's page caches | 0.4 | 0.5 | 0.5 |
| The reading connection and its statements | 0 | 0.2 | 0.3 |
| Caches of contracts, permit sets, runs and snapshots | 4.4 | 0 | 0.8 |
| Connections | 1.5 | 0.5 | 0.8 |
| What remained | 36.4 | 22.2 | 25.6 |

**The guess was wrong: no single cause is large.** Most of what load adds cannot be freed afterwards.

- Python's small-object allocator returns only arenas of 1 MiB that are entirely free. Node 0 ended with
  9.7 MB of free blocks and no free arena. Only a lower peak helps, so the table understates every cache.
- The checkpoint thread had a glibc arena of its own, of 1.4 MB.
- Reference counts, and allocations in the parent's partly used pages, unshare pages after the fork.
  Parsing the configuration alone costs 1.9 MB. The garbage collector does not add to that: the
  inherited objects are frozen, and a full collection cost under 0.1 MB.

## Changes

| Change | Load | Before | After |
|---|---|--:|--:|
| One glibc arena | 3 banks, 40 analyses, one run | 21.5 | 20.5 |
| That, key caches of 1,024 instead of 4,096, and freeing SQLite's write cache after each checkpoint | 4 banks, 400 analyses, at their end | 27.5 | 25.5 |
| And after 20 s without a write: a checkpoint, and all ledger caches freed. `malloc_trim` every 30 s | The same run, 100 s later | 27.6 | 23.5 |
| All of these, with the other changes of the same day | 8 banks, 130 analyses, 100 s later | 23.3 | 20.7 |
| The launcher initializes CEL and OpenSSL before it forks | 3 banks, 40 analyses, three runs | 20.3, 20.2, 20.1 | 19.3, 19.3, 19.2 |

Each pair ran at the same time. The last change helps only local alliances. A node that is started by
itself shares nothing, and [its imports alone](redo-log.md#memory) exceed the target.

Fingerprints may be dropped after 20 s because every notification follows its record within 17 s. An
earlier drop would be safe too, but would make the peers list keys.

## Not kept

| Option, in the launcher before the fork | Gain, one run | Reason |
|---|--:|---|
| Fill the holes of glibc's heap | 1.1 | Leaks memory on purpose, and relies on the allocator's internals |
| Fill the holes of Python's pools | 0 | |
| `malloc_trim` | 0.1 | |

Node 0's caches of contracts, permit sets and runs remain the largest part that load adds.
