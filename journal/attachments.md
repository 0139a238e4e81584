# Attachments

A list of 5,000 suspects had to be a parameter that every owner reads, or a published table. A result that was resubmitted lost its
lineage, so scoring continued after a bank had revoked the training run.

## One task for both

To the planner, `attached` is one more owner. It derives a fragment for it, and an `Attach` task evaluates that fragment at the escrow. Its output
is staged like rows that have arrived, so stages, shared keys and functions needed no change. Key checks skip attachments, since their outcome
would tell owners about those rows.

| Option for a frame | Outcome |
|---|---|
| A hidden table that the requester scans as an owner | Rejected unbuilt. It would send only the columns that are read, but the escrow could not verify a hash of filtered rows, so a requester could send other rows than approvers saw. About 60 places also equate owners with the members behind `alliance.<table>` |
| The whole file in one release | Chosen. It is 64 random bytes and an Arrow stream, so the blob's checksum is the salted hash |

A frame's id is a keyed hash of the idempotency key and the upload. A repeated submission must name the same frame, and a plain hash would let an
approver test guesses.

## Runs

- **Columns.** A function chooses its result's column names, so they are data. Putting them in the run's outcome would have shown them to a
  requester that is no recipient, and after a revocation. The gateway fetches only the schema message, under delivery permits.
- **Expiry.** `FROM attached.x` would have kept a result fetchable after its contract, so the new contract ends with its attachments.
- **Purges.** Each approver copies the attached run's snapshots into its new pin. That is transitive by itself, and the guard, the closing of permits and
  the list of affected results already read pins.
- **Origins** use the ids, permits and deletions of saved steps. The differences: a withdrawn one refuses the permit, its conditions are merged
  and not compared, and the permit has no key share, since the origin's reuse terms need not admit the contract.
- **Saving steps is refused.** A step is identified by table names and snapshots, so `attached.x` of another contract could have matched.
- Carried conditions are strict: a postcondition that names a column of the earlier result refuses a new one without that column.

## Mistakes

- `Attach` subclasses `Fetch`, and was missing from the decoded union. Only a test with stages found that.
- `_owner` was renamed to `owner` before names were made unique, so it took the name of a real column `owner`. An independent test found that.
- DuckDB's sniffer accepted an empty CSV file and renamed repeated names. It also ran once per column: 4.2 s for a million rows, against 1.7 s without it.

## Cost

From the call to the fetched result, for a join with 10,000 rows. 3 banks of 3 nodes on 3 cores of a loaded machine; medians of three. The same
analysis without an attachment takes 0.05 s. The command line includes its start, and the loader's checks of CSV.

| Four columns | 5,000 rows | 1,000,000 rows |
|---|---|---|
| Arrow table, Python | 0.15 s | 1.06 s |
| CSV, HTTP | 0.11 s | 1.69 s |
| CSV, command line | 1.04 s | 4.42 s |
| Attached run | 0.08 s | 0.21 s |

An ordinary analysis (4 banks of 1 node, 300 runs, alternated) took 50.1, 49.9 and 50.0 ms of the node processes' CPU time before, and 48.8, 49.0 and 49.5 ms after.
