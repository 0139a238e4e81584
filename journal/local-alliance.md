# The local alliance: 1,000 node processes from one command

## Problem

Tests and benchmarks need up to 1,000 real node processes on one machine. Several test runs start
alliances at once, kill and pause their nodes, and must leave nothing behind. Preliminary
measurements put a lean Python node at 18 MB PSS when started alone and 5.5 MB when forked.

## Decisions

**One supervisor forks all nodes.** It imports the node's code, calls `gc.freeze()`, starts one
worker template for all nodes, and forks. Then it only waits for children. It is a subreaper, so a
killed node's pid disappears at once instead of staying a zombie that `kill -0` reports as alive.
It has no control channel: `start-node` starts a second supervisor for that one node, which costs
one interpreter start and removes a protocol.

**A node is a process group, not a session.** The first design gave each node its own session. But
workers are forked by the shared template, and a process can join only a group in its own session.
Workers would have kept streaming while their node was "paused", which makes every pause test
easier than a real pause. Now the nodes and the template share a session, and each worker joins its
node's group.

**The template waits for its workers.** It first ignored `SIGCHLD`. The kernel then discards an
exited child's CPU time, and most compute workers have exited when a benchmark reads the counters.

**Processes are found by an environment marker, plus descent.** A pid in `cluster.json` may since
have been reused, and the file does not list workers. `down` therefore signals processes whose
environment names the alliance's directory, and their descendants (the template clears its
environment). A single node is identified by its pid and its start time in clock ticks.

**Ports come from a locked registry.** Three options were considered, without measurement:

| Option | Why not |
|---|---|
| Bind port 0 and record it | It lies in the ephemeral range, where an outgoing connection can take it while the node is down |
| Probe with `bind` | Two launchers pick the same port between probe and start, or pick a killed node's port |
| Hold a lock per port in the supervisor | It is lost when every process is killed, which is the power-loss test |

The registry is one file per user. A reservation ends with `down` or with the deletion of the
directory, and allocation rotates through 16384 to 32767. Launchers of different users are kept
apart only by the bind probe.

**`start-node` does not always wait until the node serves.** After a whole bank was killed, its
first node cannot recover until the others run, so a script that restarts them one by one would
hang. The command waits for recovery only when the peers' states allow it.

## Synthetic data

NumPy is not a dependency of the product, and DuckDB is. So each value is a DuckDB hash of (seed,
bank, row index), and `COPY` streams it to Parquet. A host can generate its own banks alone. The
receiving side of wire transfers would need every other bank's rows; sending wires to the banks in
rotation lets the receiver enumerate them instead.

Keys follow Zipf laws with exponents 0.7 (payees) and 0.5 (payers), with the busiest payers and
payees at opposite ends of the account range. With exponent 1 and one ranking, the busiest account
would hold several percent of both columns, and a two-hop join would grow quadratically in the table
size. That would measure one account instead of the system.

Wrong guess: cycle and structuring accounts were first planted as new accounts, so the mule analysis
reported them too. Only a ring's own accounts are new now.

Measured on a shared 32-core machine, one run: 56 million transactions over 40 banks (4.9 GB as
Arrow, 2.2 GB of Parquet) in 5.9 s and 53 CPU-seconds, with 1.3 GB of resident memory. 20 million
took 1.2 GB, so memory follows the thread count and not the data. One table of one bank is written
by one thread, so the largest bank bounds the time.
