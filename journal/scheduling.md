# Scheduling at the owner

## Problem

At full size, release 0.3.0's small analyses waited two minutes in a wave while the hosts were 20% busy. Three of
the causes were at the owner:

- One sender process ran every scan on a thread pool and wrote every stream, first come first served.
- The escrow cut each table into up to 32 slices by its stored size, whatever the filter. Most streams of
  a short window were empty, and each had a connection, a release record and a ledger write.
- The escrow's only size information was the table's size, so a lookup queued with the large joins.

The same process was also a fault: `repeat(memo, 100000000)` grew it to 15 GiB, and nothing could stop that
scan without ending every other stream.

## Who evaluates a scan

| Option | Verdict |
|---|---|
| Keep one process, and send only unbounded SQL to a killable worker | Drafted. It needs a list of bounded SQL forms and two paths, and the one process still stalls on the GIL |
| Several sender processes that each scan and own connections | Not built. TLS state binds a connection to a process, so a small request could land beside a bulk one, and a kill would still end other streams |
| **Scanners that write to a spool file, and one sender that only encrypts** | Chosen. It costs one more copy of the encoded bytes and one more call. CPU and link become separate queues in the node process |

A task is about 0.1 s of work, which bounds the wait of a smaller run without any preemption. Aggregates with
many groups are the exception, since a partial aggregate over one part barely shrinks.

The column cache and its Arrow evaluator of filters ([column-cache.md](column-cache.md)) were removed. Each scanner would have
needed its own copy, and at 4 GB a node the cache held 256 MB of the largest bank's 12 GB. The last commit that has them is cf38b7c.

## Which parts a stripe has

| Option | Verdict |
|---|---|
| Part index modulo the node count | Gives each node a stable fifth of the page cache, and needs no estimate. Rejected: it loses the order of rows, on which `LIMIT` without `ORDER BY` and positional joins depend |
| Equal shares of the parts that survive pruning, computed by each replica | Rejected: if one replica prunes differently, for example after an error, rows are lost or repeated |
| Ranges bounded by blob ids, to hide part indexes | Rejected: a snapshot can hold one part twice |
| **Ranges of part indexes that the first node proposes** | Chosen. Any increasing list covers the table, so a wrong estimate costs only time. The indexes tell the escrow about what the empty slices of 0.3.0 told it |

The estimate travels on the data connection, after the permits and its own log record, so that a revocation resets it like any
stream. A failure in the sample is swallowed: it depends on the rows, and nothing is logged yet.

## Pruning

The filter is rewritten as SQL over each part's bounds, so DuckDB evaluates the constants. That covers aggregates and
`$day - INTERVAL 7 DAY`, which the Arrow evaluator did not. On 8 parts of a million rows (one run, CPU time), a cached estimate takes 2 ms
without a sample and 17 ms with one.

Wrong guess: that `min` and `max` always come from the footer. With `read_parquet(schema = ...)`, which added columns need, DuckDB scans:
18 ms per part against 1.2 ms. The bounds are now read without that option, unless a part lacks the column.

## The link

Priority by writability alone does nothing: the sender is faster than the link, so every socket fills. The number of streams that may write at once must be
bounded. A delay-based scavenger for bulk streams would also yield to other nodes on the host, and to the receiver's other senders. It was not built, because it
needs a control loop tuned on real links. A per-run window of streams at the escrow was rejected: the largest bank's stripes would hold the window while they wait in
its queue. Instead each owner gets a number of stripes in proportion to its bytes.
